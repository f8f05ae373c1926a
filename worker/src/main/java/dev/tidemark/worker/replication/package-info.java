/**
 * Keeps replicas current. Each recovers by itself, from its own checkpoint or from a peer's, and replays the log on its
 * own cursor. Once it has caught up it joins the one cursor and apply thread that the serving replicas share.
 *
 * <p>Each replica recovers on a thread of its own. The shared apply thread may divide a large entry among further threads, by partition.
 *
 * <ul>
 * <li>A replica applies every entry once and in order, and one thread at a time applies to it.
 * <li>A replica serves no read until an entry of the log has continued its checkpoint.
 * </ul>
 */
@NullMarked
package dev.tidemark.worker.replication;

import org.jspecify.annotations.NullMarked;
