package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import java.util.List;

/** The writes of a {@link ClusterTransaction}, which either run or repeat a committed submission. The methods are those of {@link Transaction}. */
sealed interface Writes permits LiveWrites, ReplayedWrites {
    /** Returns the number of answered writes that are not undone. */
    int getWriteCount();

    default void prefetchKeys(List<Statement> statements, WriteOptions options) {}

    default boolean tryEvaluateLastStatements(List<Statement> statements, WriteOptions options) {
        return false;
    }

    StatementResult bufferWrite(Statement statement, WriteOptions options);

    void rollBackTo(int writeCount);

    List<UndoneWrite> undoAllWrites();

    CommitReport commit(List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites);
}
