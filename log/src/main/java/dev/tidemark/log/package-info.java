/**
 * The replicated log: one Raft group that orders entries without knowing what they contain.
 *
 * <p>Entries form a chain of timestamps. An entry is <em>accepted</em> only if it was proposed in the term that
 * replicates it and continues the chain; state machines and followers see accepted entries only.
 *
 * <p>Any thread may call a {@link dev.tidemark.log.ReplicatedLog}, and no call blocks. The log calls its state machine from one thread at a
 * time. docs/log.md has the safety arguments.
 *
 * <ul>
 * <li>A committed entry is synced on a majority of the log replicas.
 * <li>An append ends as committed, as a mismatch that is never accepted, or as indeterminate. An indeterminate entry may still be accepted.
 * <li>No safety rule uses a clock.
 * </ul>
 */
@NullMarked
package dev.tidemark.log;

import org.jspecify.annotations.NullMarked;
