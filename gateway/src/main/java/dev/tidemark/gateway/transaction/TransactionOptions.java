package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.OutcomeSignature.AnsweredQuery;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.gateway.statement.LockingSession;
import dev.tidemark.gateway.statement.SessionSequences;
import dev.tidemark.gateway.statement.SystemRelationReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one transaction.
 *
 * @param asOfTimestamp the snapshot to read at, or null for the latest
 * @param replicaIndex the only replica of each partition to read from, or null for any
 * @param lastCommitTimestamp that of the session, below which no write is evaluated because it would likely conflict
 * @param leaseWaitRunner runs a wait for a {@linkplain JoinedRowLease lease} without the permit of the session; absent if the transaction
 *     belongs to no session, and then takes no lease
 * @param answeredQueries returns the queries that the outcome of an id lists
 */
public record TransactionOptions(
        @Nullable Long asOfTimestamp,
        @Nullable Integer replicaIndex,
        long lastCommitTimestamp,

        SystemRelationReader systemRelations,
        @Nullable Consumer<Runnable> leaseWaitRunner,
        @Nullable LockingSession session,
        @Nullable SessionSequences sequences,
        Function<TransactionId, List<AnsweredQuery>> answeredQueries) {
    /** Creates the options of a transaction that belongs to no session. */
    public TransactionOptions(
            @Nullable Long asOfTimestamp,
            @Nullable Integer replicaIndex,
            long lastCommitTimestamp,
            SystemRelationReader systemRelations) {
        this(asOfTimestamp, replicaIndex, lastCommitTimestamp, systemRelations, null, null, null, _ -> List.of());
    }
}
