/**
 * The replicated state of the change feed.
 *
 * <p>A <em>slot</em> is a durable position of one consumer. It <em>holds</em> the history of its published tables on the workers. {@link
 * dev.tidemark.commit.slot.FeedState} is part of the cluster state, and changes with the catalog and with each {@link
 * dev.tidemark.commit.slot.SlotChange}. The sequencer logs the resulting holds in the same entry.
 */
@NullMarked
package dev.tidemark.commit.slot;

import org.jspecify.annotations.NullMarked;
