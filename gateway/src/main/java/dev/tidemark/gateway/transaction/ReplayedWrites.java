package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.core.SqlError;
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
import org.jspecify.annotations.Nullable;

/** Answers the statements of a transaction whose request id has committed with their first results. Its commit writes nothing. */
final class ReplayedWrites implements Writes, Resubmission {
    private final TransactionState state;
    private final OutcomeReplay replay;
    private final WriteOptions.Mode mode;
    private int writeCount;

    /** Why no write may confirm the results that the client has received, or null. */
    private @Nullable String contradiction;

    /** With {@code hasQueryBeforeId}, the client has a result that is not its first one, so no write may confirm it. */
    ReplayedWrites(TransactionState state, OutcomeReplay replay, WriteOptions.Mode mode, boolean hasQueryBeforeId) {
        this.mode = mode;
        contradiction =
                hasQueryBeforeId ? "a query has run before the id was set, and may have seen that commit" : null;
        this.state = state;
        this.replay = replay;
    }

    /** Returns whether the commit of {@code statements} repeats a block that failed before the committed one. */
    boolean expectsFailure(List<Statement> statements) {
        return replay.expectsFailure(statements);
    }

    @Override
    public Outcome getOutcome() {
        return replay.getOutcome();
    }

    @Override
    public int getWriteCount() {
        return writeCount;
    }

    @Override
    public StatementResult bufferWrite(Statement statement, WriteOptions options) {
        if (options.precedesRollback()) {
            replay.expectRollback();
        }
        StatementResult result = replayStatement(statement, options.hasLaterStatement());
        writeCount++;
        return result;
    }

    private StatementResult replayStatement(Statement statement, boolean defersError) {
        StatementResult result = replay.answerStatement(
                statement,
                statement.createLive(state.getLatestSnapshot().catalog(), state::holdPastTimestamp),
                defersError);
        if (result != null && contradiction != null) {
            result.rows().close();
            return StatementResult.createUnavailable(result.rowCount(), createUnavailableError(contradiction));
        }
        return result != null ? result : repeatQuery(statement);
    }

    @Override
    public StatementResult replayQuery(Statement query) {
        checkSubmitter(query.digest().hashSubmitter());
        StatementResult recorded = replay.findRecordedQuery(
                query, query.createLive(state.getLatestSnapshot().catalog(), state::holdPastTimestamp));
        return recorded != null ? recorded : repeatQuery(query);
    }

    private StatementResult repeatQuery(Statement query) {
        if (replay.isOfOtherBlock(query)) {
            contradiction = "a query of this block has returned its result in an earlier block of the request";
        }
        return new ResubmittedQueries(state, replay)
                .repeatQuery(query, replay.findQueryTimestamp(query, mode == WriteOptions.Mode.SPLIT_PIPELINE));
    }

    @Override
    public void checkSubmitter(int submitterHash) {
        replay.checkSubmitter(submitterHash);
    }

    @Override
    public int countNextWrites(long digest) {
        return replay.countNextWrites(digest);
    }

    @Override
    public SqlError createUnavailableError(String reason) {
        return OutcomeErrors.createResultsUnavailable(replay.getOutcome(), reason);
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
        if (replay.expectsFailure(first.statements())) {
            replay.expectRollback();
        } else {
            replay.skipEarlierWrites();
        }
        List<StatementResult> results =
                new ArrayList<>(Collections.nCopies(writeCount, new StatementResult(0, UpdateCursor.of(List.of()))));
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
