package dev.tidemark.gateway.pipeline;

import com.google.common.collect.Lists;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.WriteOptions;
import dev.tidemark.gateway.wire.MessageWriter.Severity;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates, commits and answers the queued statements of a session, when its {@link TransactionMachine} says so. */
final class StatementRunner {
    private static final SqlError BLIND_WRITES_COMMITTED = SqlError.of(
                    SqlState.WARNING,
                    "this statement committed the earlier writes of its pipeline, and a later error cannot roll them back;"
                            + " use atomic mode to commit a pipeline as one unit")
            .withHint("SET tidemark.pipeline_mode = 'atomic'");

    private final SessionResources resources;
    private final StatementQueue queue;
    private final PipelineHistory history;
    private final DeferredError deferredError;
    private final UnorderedWrites unorderedWrites;
    private final Savepoints savepoints;
    private @Nullable OpenTransaction transaction;
    private long sessionTransactionCount;

    /** The {@link #sessionTransactionCount} before the current pipeline, or after its last round. */
    private long endedTransactionCount;

    private boolean commitEnded;

    /** How a commit round ends. */
    enum Ending {
        /** With the last queued statement, which the client takes as the acknowledgment. */
        IMPLICIT_COMMIT,
        /** With a COMMIT statement. */
        EXPLICIT_COMMIT,
        /** Just before the current statement. */
        DDL
    }

    StatementRunner(
            SessionResources resources,
            StatementQueue queue,
            PipelineHistory history,
            DeferredError deferredError,
            UnorderedWrites unorderedWrites,
            Savepoints savepoints) {
        this.savepoints = savepoints;
        this.unorderedWrites = unorderedWrites;
        this.deferredError = deferredError;
        this.resources = resources;
        this.queue = queue;
        this.history = history;
    }

    int getBufferedCount() {
        return transaction == null ? 0 : transaction.getBufferedCount();
    }

    Optional<OpenTransaction> findTransaction() {
        return Optional.ofNullable(transaction);
    }

    boolean hasOpenTransaction() {
        return transaction != null;
    }

    /** Returns whether the transaction needs a commit timestamp in {@code mode}, because it has a write or something that counts as one. */
    boolean needsCommit(WriteOptions.Mode mode) {
        return queue.hasWrites() || (transaction != null && transaction.needsCommit(mode));
    }

    /** Returns whether the open transaction repeats a committed one, and could not return one of its results. */
    boolean isTransactionUnanswered() {
        return transaction != null && transaction.isUnanswered();
    }

    /** Returns whether the open transaction is known to repeat a committed one. */
    boolean isTransactionResubmitted() {
        return transaction != null && transaction.findKnownResubmission() != null;
    }

    /** Returns whether the last round reached its commit, as opposed to failing in one of its statements. */
    boolean hasCommitEnded() {
        return commitEnded;
    }

    StatementResult runBoundQuery(BoundSnapshot snapshot, Statement statement) {
        return snapshot.runQuery(statement, transaction);
    }

    /** Runs a query that shares its snapshot with no other statement. */
    StatementResult runSingleQuery(Statement statement, @Nullable Long asOfTimestamp, WriteOptions.Mode mode) {
        boolean mayBeResubmitted = asOfTimestamp == null && resources.settings().peekRequestId() != null;
        AdmittedExecution single = statement.locking() == null && !mayBeResubmitted
                ? AdmittedExecution.beginDirect(resources, asOfTimestamp)
                : OpenTransaction.begin(resources, asOfTimestamp);
        try {
            return mayBeResubmitted && single instanceof OpenTransaction open
                    ? open.runQuery(statement, createWriteOptions(mode))
                    : single.runQuery(statement);
        } finally {
            single.end();
        }
    }

    /** Answers the queue from the snapshot and the buffered writes, without committing. */
    void bufferQueue(WriteOptions.Mode mode) {
        bufferQueue(mode, false);
    }

    /** See {@link WriteOptions#precedesRollback}. */
    void bufferQueue(WriteOptions.Mode mode, boolean precedesRollback) {
        List<QueuedStatement> statements = queue.getPrefix(queue.getSize());
        if (statements.isEmpty()) {
            return;
        }
        List<OutcomeSignature.UndoneWrite> earlierWrites = unorderedWrites.listWrites();
        queue.answerPrefix(statements.size(), index -> {
            QueuedStatement queued = statements.get(index);
            WriteOptions options = new WriteOptions(
                    mode,
                    resources.settings().peekRequestId(),
                    earlierWrites,
                    queued.number() < history.getStatementCount(),
                    precedesRollback);
            StatementResult result;
            try {
                result = evaluateQueued(statements, index, options);
            } catch (SqlException e) {
                recordTransientFailure(queued, e.getError());
                throw findCommittedPrefix(e.getError(), List.of(queued)) instanceof SqlError prefix
                        ? prefix.toException()
                        : e;
            }
            if (queued.kind() == StatementKind.QUERY) {
                reportUnavailableQuery(result);
            } else {
                deferError(result.unavailableError());
                reportUnconfirmedQueries();
            }
            queued.receiver().receiveResult(result, null);
        });
    }

    /**
     * Defers the error of an unavailable {@code result}. Inside a savepoint it throws it instead, because the first submission of the query may have
     * failed and skipped the statements after it.
     */
    void reportUnavailableQuery(StatementResult result) {
        if (result.unavailableError() != null && !savepoints.isEmpty()) {
            result.rows().close();
            throw result.unavailableError().toException();
        }
        deferError(result.unavailableError());
    }

    /** Returns whether the queue succeeds at the snapshot, in which case its commit must follow. It answers nothing. */
    boolean tryEvaluateQueue() {
        List<QueuedStatement> statements = queue.getPrefix(queue.getSize());
        try {
            return getTransaction()
                    .tryEvaluateLastStatements(
                            statements.stream()
                                    .flatMap(queued -> queued.parts().stream())
                                    .toList(),
                            createWriteOptions(WriteOptions.Mode.ATOMIC));
        } catch (SqlException e) {
            recordTransientFailure(statements.getFirst(), e.getError());
            queue.answerPrefix(1, _ -> {
                throw e;
            });
            throw e;
        }
    }

    WriteOptions createWriteOptions(WriteOptions.Mode mode) {
        return new WriteOptions(mode, resources.settings().peekRequestId(), unorderedWrites.listWrites(), false, false);
    }

    private StatementResult evaluateQueued(List<QueuedStatement> statements, int index, WriteOptions options) {
        QueuedStatement queued = statements.get(index);
        if (index == 0 && statements.size() > 1 && queue.hasWrites()) {
            getTransaction()
                    .prefetchKeys(
                            Lists.transform(
                                    statements, statement -> statement.parts().getFirst()),
                            options);
        }

        // A TRUNCATE has one part for each table, and no result but its tag.
        for (Statement part : queued.parts().subList(0, queued.parts().size() - 1)) {
            getTransaction().bufferWrite(part, 0, options).rows().close();
        }
        Statement statement = queued.parts().getLast();
        return queued.kind() == StatementKind.QUERY
                ? getTransaction().runQuery(statement, options)
                : getTransaction().bufferWrite(statement, queued.getBufferedBytes(), options);
    }

    /** The coordinator records the failures that follow from the data. The rest of a failed COPY may never arrive. */
    private void recordTransientFailure(QueuedStatement failed, SqlError error) {
        if (failed.kind() == StatementKind.QUERY || resources.settings().peekRequestId() == null) {
            return;
        }
        Statement write = failed.parts().getLast();
        if (write.input() != null) {
            unorderedWrites.addFailedWrite(write.digest().hashText(), error);
        } else if (error.state().isRetryable()
                || error.state() == SqlState.OUT_OF_MEMORY
                || error.state() == SqlState.DISK_FULL
                || resources.activity().getCancellation().isCancelled()) {
            unorderedWrites.addFailedWrite(write.digest().getAsLong(), error);
        }
    }

    /** Commits the buffered writes and the first {@code count} queued statements in one round, and answers the latter. */
    void commitPrefix(int count, boolean split, Ending ending) {
        int bufferedCount = getBufferedCount();
        // A statement that fails before COMMIT leaves its block open, and the next outcome must list the writes of that
        // block.
        OpenTransaction open = ending == Ending.EXPLICIT_COMMIT ? getTransaction() : transaction;
        AdmittedExecution execution = open != null ? open : AdmittedExecution.beginDirect(resources, null);
        transaction = null;
        try {
            int lastNumber = history.getStatementCount() - (ending == Ending.DDL ? 1 : 0);
            PipelineRound round = new PipelineRound(
                    execution,
                    bufferedCount,
                    queue.getPrefix(count),
                    split,
                    lastNumber,
                    createIdSupplier(),
                    unorderedWrites.listWrites());
            endSessionTransactions(round.getReport().error());
            commitEnded = !round.hasFailedStatement();
            if (open != null && ending == Ending.EXPLICIT_COMMIT && !commitEnded) {
                recordUndoneBlock(open);
            }
            answerRound(round, count, ending);
        } finally {
            execution.end();
        }
    }

    /** Commits the buffered writes because DDL follows them, with the warning that a read-dependent write would send. */
    void commitBufferedWritesBeforeDdl() {
        commitPrefix(0, true, Ending.DDL);
        resources.sendNotice(Severity.WARNING, BLIND_WRITES_COMMITTED);
    }

    /** Records that the buffered writes have committed at {@code timestamp}, through {@link DdlCommitter}. */
    void recordCommitBeforeDdl(long timestamp, @Nullable SqlError unavailableError) {

        closeTransaction();
        recordCommit(history.getStatementCount() - 1, timestamp);
        deferError(unavailableError);
        sendCommitNotice(timestamp);
        resources.sendNotice(Severity.WARNING, BLIND_WRITES_COMMITTED);
    }

    private void answerRound(PipelineRound round, int count, Ending ending) {
        // The history comes first, because sending a result can fail.
        Queue<PendingNotice> notices = new ArrayDeque<>(1);
        CommitReport report = round.getReport();
        SqlError unconfirmedError = report.timestamps().isEmpty() ? null : takeUnconfirmedError();
        resources
                .sequences()
                .settleValues(report.statistics().attemptCount() > 1
                        || report.statistics().countConflictingUpdates() > 0);
        for (long timestamp : report.timestamps()) {
            int lastNumber = round.getLastNumber(notices.size());
            recordCommit(lastNumber, timestamp);
            notices.add(new PendingNotice(lastNumber, timestamp));
        }
        recordErrorTimestamp(report);
        List<QueuedStatement> statements = queue.getPrefix(count);
        SqlError error =
                findCommittedPrefix(report.error(), statements) instanceof SqlError prefix ? prefix : report.error();

        SqlError bufferedError = unconfirmedError != null ? unconfirmedError : round.findUnavailableBufferedResult();
        if (error != null && error.state() == SqlState.QUERY_CANCELED) {
            // It has ended its statement, and must not cut the results of the earlier ones.
            resources.activity().getCancellation().resetReason(error);
        }
        try {
            queue.answerPrefix(count, index -> {
                sendCommitNotices(notices, statements.get(index).number());
                if (error != null
                        && (!round.hasResult(index) || (index == count - 1 && ending == Ending.IMPLICIT_COMMIT))) {
                    throw error.toException();
                }
                deferError(bufferedError != null ? bufferedError : round.findUnavailableResult(index));
                if (round.hasCommittedBlindWrites(index)) {
                    resources.sendNotice(Severity.WARNING, BLIND_WRITES_COMMITTED);
                }
                round.sendResult();
            });
        } finally {
            round.closeUnsentResults();
        }
        sendCommitNotices(notices, Integer.MAX_VALUE);
        if (error != null) {
            throw error.toException();
        }
        deferError(bufferedError);
    }

    /** Returns TM004 if {@code error} says that the outcome of the request id ends at one of {@code statements}, and no COMMIT has delimited it. */
    private @Nullable SqlError findCommittedPrefix(@Nullable SqlError error, List<QueuedStatement> statements) {
        if (error == null || resources.settings().getRequestScope().isIdOfOpenBlock()) {
            return null;
        }
        for (QueuedStatement queued : statements) {
            long seed = queued.parts().getLast().context().seed();
            if (OutcomeErrors.isFurtherWrite(error, seed, false)) {
                return OutcomeErrors.createCommittedPrefix(queued.number());
            } else if (OutcomeErrors.isFurtherWrite(error, seed, true)) {
                return OutcomeErrors.createCommittedPrefix(queued.number() + 1);
            }
        }
        return null;
    }

    void recordErrorTimestamp(CommitReport report) {
        if (report.errorTimestamp() != 0) {
            resources.settings().setCommitTimestamp(report.errorTimestamp());
        }
    }

    private void deferError(@Nullable SqlError error) {
        if (error != null) {
            deferredError.start(error);
        }
    }

    private record PendingNotice(int lastNumber, long timestamp) {}

    private void sendCommitNotices(Queue<PendingNotice> notices, int maxNumber) {
        while (!notices.isEmpty() && notices.element().lastNumber() <= maxNumber) {
            sendCommitNotice(notices.remove().timestamp());
        }
    }

    void sendCommitNotice(long timestamp) {
        if (resources.settings().getValues().reportCommits()) {
            SqlError notice = SqlError.of(SqlState.SUCCESSFUL_COMPLETION, "committed at timestamp " + timestamp);
            deferredError.sendNotice(() -> resources.writer().writeDiagnostic(Severity.NOTICE, notice));
        }
    }

    /** Defers the {@linkplain RequestQueries#takeUnconfirmedError error of a result} that no commit has confirmed, if any. No earlier statement may be unanswered. */
    void reportUnconfirmedQueries() {
        deferError(takeUnconfirmedError());
    }

    private @Nullable SqlError takeUnconfirmedError() {
        return resources.settings().getRequestScope().findQueries() instanceof RequestQueries queries
                ? queries.takeUnconfirmedError()
                : null;
    }

    void recordCommit(int lastNumber, long timestamp) {
        reportUnconfirmedQueries();
        // A commit with DDL does not report its catch-up.
        resources.sequences().settleValues(true);
        history.addCommit(lastNumber, timestamp, resources.settings().peekRequestId() != null);
        resources.settings().recordCommit(timestamp);
        resources.metrics().recordTransaction();
    }

    /** Names the transactions of one round. Only a commit uses up a request id, because a look-up stops at the first gap. */
    private Supplier<TransactionId> createIdSupplier() {
        int[] count = {0};
        return () -> {
            TransactionId requestId = resources.settings().peekRequestId(count[0]++);
            return requestId == null ? allocateSessionTransactionId() : requestId;
        };
    }

    TransactionId allocateSessionTransactionId() {
        return new TransactionId.Session(resources.activity().getSessionId(), ++sessionTransactionCount);
    }

    /** Records that the transactions whose ids were allocated since the previous call have ended, with {@code error} if any. */
    void endSessionTransactions(@Nullable SqlError error) {
        if (error != null && error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            resources.activity().addUnresolvedTransactions(endedTransactionCount, sessionTransactionCount);
        }
        endedTransactionCount = sessionTransactionCount;
    }

    /** Returns an id for a step that only prepares or undoes a statement, and that no look-up of the session must list. */
    TransactionId allocateInternalTransactionId() {
        return new TransactionId.Session("step:" + resources.activity().getSessionId(), ++sessionTransactionCount);
    }

    void rollBackTo(int bufferedCount) {
        if (transaction != null) {
            transaction.rollBackTo(bufferedCount);
        }
    }

    /** Closes a transaction that records no outcome, and leaves its writes to the next outcome of the request id. */
    void abandonTransaction() {
        if (transaction != null) {
            recordUndoneBlock(transaction);
        }
        closeTransaction();
    }

    private void recordUndoneBlock(OpenTransaction undone) {
        if (resources.settings().peekRequestId() != null) {
            undone.undoAllWrites().forEach(unorderedWrites::addWriteOfUndoneBlock);
        }
    }

    List<OutcomeSignature.UndoneWrite> listUnorderedWrites() {
        return unorderedWrites.listWrites();
    }

    /** Discards the buffered writes and the snapshot. */
    void closeTransaction() {
        commitEnded = false;

        if (transaction != null) {
            transaction.end();
            transaction = null;
        }
    }

    /** Returns the open transaction, and begins one first if necessary. */
    OpenTransaction getTransaction() {
        if (transaction == null) {
            transaction = OpenTransaction.beginForSession(resources);
        }
        return transaction;
    }
}
