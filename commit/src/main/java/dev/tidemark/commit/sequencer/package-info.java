/**
 * The sequencer, which gives every transaction its timestamp and does the last step of its catch-up.
 *
 * <p>{@link dev.tidemark.commit.sequencer.Sequencer} is a deterministic state machine without I/O or threads. {@link
 * dev.tidemark.commit.sequencer.SequencerService} runs it on the log leader.
 *
 * <p>A request passes through {@code SubmissionQueue}, {@code CommitScheduler}, which may defer it, {@code FoldEvaluator}, which compares
 * it with the {@code Tail}, and {@code EntryWriter}. See docs/commit-path.md.
 *
 * <p>One thread, the <em>ordering thread</em>, owns the sequencer, its tail, its reservations and its locks. Any thread may submit a
 * request. Other threads only lay out large entries and, if enabled, fold the shards of the tail.
 *
 * <ul>
 * <li>A change set commits only at a timestamp at which it is exact: the tail covers all changes since its read timestamp, and it has been
 *     folded with those that match its read set. Otherwise it gets a mismatch.
 * <li>A response that reports a commit or a data error is sent only after its entry has committed.
 * <li>A sequencer assumes that all its entries commit. After one does not, it is discarded, and its successor starts with an empty tail.
 * <li>At most one transaction commits under an id, because the tail also holds the ids of entries in flight.
 * <li>Reservations, work budgets and the clock decide only when a request commits. Its exactness does not depend on them.
 * </ul>
 */
@NullMarked
package dev.tidemark.commit.sequencer;

import org.jspecify.annotations.NullMarked;
