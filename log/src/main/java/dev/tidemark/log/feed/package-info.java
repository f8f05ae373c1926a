/**
 * Delivers accepted entries from log replicas to workers by long poll, filtered by partition.
 *
 * <p>The log's state machine thread adds entries to a {@link dev.tidemark.log.feed.FeedServer}, and any thread may poll it. One thread at a
 * time uses a cursor.
 *
 * <ul>
 * <li>A cursor delivers every accepted entry once and in order, whichever replicas it polls.
 * <li>If the next entry has been discarded or lost, the cursor reports that and never skips it.
 * </ul>
 */
@NullMarked
package dev.tidemark.log.feed;

import org.jspecify.annotations.NullMarked;
