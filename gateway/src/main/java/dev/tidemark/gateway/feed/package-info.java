/**
 * A gateway's use of replication slots: {@link dev.tidemark.gateway.feed.SlotClient} creates, advances and drops them, and {@link
 * dev.tidemark.gateway.feed.FeedReader} merges the partitions' histories into numbered transactions. A gateway keeps no durable state.
 */
@NullMarked
package dev.tidemark.gateway.feed;

import org.jspecify.annotations.NullMarked;
