/**
 * Decides when the statements of a session commit. {@link dev.tidemark.gateway.pipeline.TransactionMachine} holds the rules. Only the session's thread uses these classes.
 *
 * <table>
 * <caption>Terms</caption>
 * <tr><td>pipeline<td>the messages up to a Sync, or the statements of one simple Query
 * <tr><td>B, blind write<td>a write whose text reads no table
 * <tr><td>R, read-dependent write<td>any other write
 * <tr><td>queued<td>accepted, but neither evaluated nor answered; queued statements share one commit round
 * <tr><td>buffered<td>evaluated at the snapshot and answered, but not committed; the commit validates its result
 * </table>
 *
 * <p>Queueing is invisible to the client: results, errors and the effects of protocol messages are those of running each
 * statement when it arrived.
 */
@NullMarked
package dev.tidemark.gateway.pipeline;

import org.jspecify.annotations.NullMarked;
