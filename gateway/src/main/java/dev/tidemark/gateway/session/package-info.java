/**
 * One client's session, on its own virtual thread. {@code Session} reads messages, {@code StatementStore} holds what Parse and
 * Bind create, {@code StatementExecutor} hands each statement to the transaction state machine, and {@code ResultWriter}
 * sends what comes back.
 *
 * <p>Only that thread uses the state of a session. Other threads may cancel or terminate it, and may encode the rows of a large result.
 *
 * <ul>
 * <li>Responses leave in the order of their messages, however the statements are queued.
 * <li>After an error, the messages up to the next Sync are skipped.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.session;

import org.jspecify.annotations.NullMarked;
