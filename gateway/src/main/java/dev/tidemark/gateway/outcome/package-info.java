/**
 * Reads the outcomes of transaction ids, fences ids, and answers a resubmission from the outcome of its id.
 *
 * <p>Any thread may call an {@link dev.tidemark.gateway.outcome.OutcomeStore}. A reader or a replay belongs to one transaction's thread.
 *
 * <ul>
 * <li>A look-up reports an id as not committed only once a fence in the log makes that final.
 * <li>A replay returns a recorded result only to a write with the recorded user, text and parameters.
 * <li>An id whose outcome may have been discarded is reported as unknown, and is refused.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.outcome;

import org.jspecify.annotations.NullMarked;
