package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.outcome.OutcomeReplay;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Answers the writes of a transaction whose request id has committed with their recorded results. Its commit writes nothing. */
final class ReplayedWrites implements Writes {
    private final TransactionState state;
    private final OutcomeReplay replay;
    private int writeCount;

    ReplayedWrites(TransactionState state, OutcomeReplay replay) {
        this.state = state;
        this.replay = replay;
    }

    /** Returns whether the commit of {@code statements} repeats a block that failed before the committed one. */
    boolean expectsFailure(List<Statement> statements) {
        return replay.expectsFailure(statements);
    }

    @Override
    public int getWriteCount() {
        return writeCount;
    }

    @Override
    public StatementResult bufferWrite(Statement statement, WriteOptions options) {
        StatementResult result = replayStatement(statement, options.hasLaterStatement());
        writeCount++;
        return result;
    }

    private StatementResult replayStatement(Statement statement, boolean defersError) {
        StatementResult result = replay.answerStatement(
                statement, statement.createLive(state.getLatestSnapshot().catalog()), defersError);
        return result != null ? result : DirectExecution.repeatQuery(state, statement);
    }

    @Override
    public void rollBackTo(int retainedCount) {
        replay.rollBackTo(retainedCount);
        writeCount = retainedCount;
    }

    @Override
    public List<UndoneWrite> undoAllWrites() {
        return replay.getAnsweredEarlierWrites();
    }

    /** Each later transaction of a split pipeline is replayed if it has an outcome of its own. */
    @Override
    public CommitReport commit(List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        PendingTransaction first = transactions.getFirst();
        if (!replay.expectsFailure(first.statements())) {
            replay.skipEarlierWrites();
        }
        List<StatementResult> results = new ArrayList<>(Collections.nCopies(
                writeCount, new StatementResult(0, UpdateCursor.of(List.of()), replay.findRowCountError())));
        try {
            first.statements().forEach(statement -> results.add(replayStatement(statement, false)));
            replay.checkComplete();
            if (!replay.getOutcome().id().equals(first.id())) {
                throw new SqlException(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "tidemark.request_id was changed after a write had returned the result of its first submission");
            }
        } catch (SqlException e) {
            return CommitReport.createFailed(e.getError(), results);
        }
        return new PipelineCommit(state, transactions, List.of())
                .commitRest(
                        new CommitReport(results, List.of(replay.getOutcome().timestamp()), null, 0));
    }
}
