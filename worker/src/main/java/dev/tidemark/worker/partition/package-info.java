/**
 * One partition replica: a deterministic function of the log, with its tables, open stages and checkpoints.
 *
 * <p>The <em>apply thread</em> is whichever thread currently feeds a replica its log entries. It touches only memory.
 * Sorting staged chunks, writing checkpoints, compaction and index builds run on {@link
 * dev.tidemark.worker.partition.BackgroundPools}.
 */
@NullMarked
package dev.tidemark.worker.partition;

import org.jspecify.annotations.NullMarked;
