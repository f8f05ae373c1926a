/**
 * One client's session, on its own virtual thread. {@code Session} reads messages, {@code StatementStore} holds what Parse and
 * Bind create, {@code StatementExecutor} hands each statement to the transaction state machine, and {@code ResultWriter}
 * sends what comes back.
 */
@NullMarked
package dev.tidemark.gateway.session;

import org.jspecify.annotations.NullMarked;
