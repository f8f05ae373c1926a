/**
 * Keeps replicas current. Each recovers by itself, from its own checkpoint or from a peer's, and replays the log on its
 * own cursor. Once it has caught up it joins the one cursor and apply thread that the serving replicas share.
 */
@NullMarked
package dev.tidemark.worker.replication;

import org.jspecify.annotations.NullMarked;
