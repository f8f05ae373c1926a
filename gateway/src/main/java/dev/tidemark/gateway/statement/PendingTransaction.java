package dev.tidemark.gateway.statement;

import dev.tidemark.commit.outcome.TransactionId;
import java.util.List;

/**
 * The statements that commit at one timestamp, with one outcome. In a {@link Transaction}, the first one continues the buffered writes.
 *
 * @param isCommitPoint whether it stays committed if a later transaction fails
 */
public record PendingTransaction(TransactionId id, List<Statement> statements, boolean isCommitPoint) {}
