package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * A statement in a sequence that is committed in one round.
 *
 * @param transactionId present if this statement is the last of a transaction, which gets its own timestamp and outcome
 * @param commitPoint whether the statements up to this one stay committed if a later one fails
 */
public record Step(Statement statement, @Nullable TransactionId transactionId, boolean commitPoint) {}
