/**
 * Transaction ids and their recorded outcomes.
 *
 * <p>The classes are immutable values and their encodings, which any thread may use.
 *
 * <ul>
 * <li>An outcome is a row of a system table, and commits in the same log entry as its transaction.
 * <li>An id has at most one outcome: its commit, or a <em>fence</em>, which prevents that commit.
 * <li>A row is discarded only once the {@link dev.tidemark.commit.outcome.OutcomeHorizon} or the marker of a purge refuses its id.
 * </ul>
 */
@NullMarked
package dev.tidemark.commit.outcome;

import org.jspecify.annotations.NullMarked;
