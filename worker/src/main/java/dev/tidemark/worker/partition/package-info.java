/**
 * One partition replica: a deterministic function of the log, with its tables, open stages and checkpoints.
 *
 * <p>The <em>apply thread</em> is whichever thread currently feeds a replica its log entries. It touches only memory.
 * Sorting staged chunks, writing checkpoints, compaction and index builds run on {@link
 * dev.tidemark.worker.partition.BackgroundPools}.
 *
 * <ul>
 * <li>Replicas that have applied the same timestamp hold the same rows, whatever their checkpoints and merges.
 * <li>Any thread may read. The changes of a transaction become visible together, when the applied timestamp reaches it.
 * <li>A checkpoint syncs its runs before it replaces the manifest, and includes the open stages.
 * </ul>
 */
@NullMarked
package dev.tidemark.worker.partition;

import org.jspecify.annotations.NullMarked;
