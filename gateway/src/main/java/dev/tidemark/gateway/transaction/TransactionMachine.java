package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.transaction.StatementRunner.Ending;
import dev.tidemark.gateway.wire.MessageWriter.Severity;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the statements of a session commit. For the session's thread only.
 *
 * <pre>
 * state      B       R                     query          Sync              error
 * SPLIT      joins   commits, with the     runs           commits           rolls back
 *                    Bs before it
 * ATOMIC     joins   joins                 joins          commits           rolls back
 * EXPLICIT   joins   25001                 runs           answers the Bs    to FAILED
 * FAILED     25P02   25P02                 25P02          nothing           nothing
 * </pre>
 *
 * <p>A method that throws {@link SqlException} must be followed by {@link #handleError}.
 */
public final class TransactionMachine {
    /** In split mode, a longer run of queued statements that ends with a read-dependent write is committed at once. */
    private static final int MAX_ROUND_STATEMENTS = 1_000;

    /** Outside atomic mode, a larger queue is evaluated without waiting for the end of its pipeline. */
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private static final String ATOMIC_MODE_HINT =
            "Turn autocommit on and send the statement without BEGIN. To commit several"
                    + " statements as one unit, use atomic mode: SET tidemark.pipeline_mode = 'atomic' and send them in one pipeline.";

    private final SessionResources resources;
    private final SessionSettings settings;
    private final StatementQueue queue;
    private final StatementRunner runner;
    private final PipelineHistory history = new PipelineHistory();
    private final Savepoints savepoints = new Savepoints();
    private State state = State.SPLIT;

    /** Whether the open transaction has attempted a write, which uses up the request id even if it fails. */
    private boolean writeAttempted;

    private enum State {
        SPLIT('I'),
        ATOMIC('I'),
        EXPLICIT('T'),
        FAILED('E');

        private final char status;

        State(char status) {
            this.status = status;
        }
    }

    public TransactionMachine(SessionResources resources) {
        this.resources = resources;
        this.settings = resources.settings();
        this.queue = new StatementQueue(resources.writer().getOutput(), resources.memory());
        this.runner = new StatementRunner(resources, queue, history);
    }

    /** Returns the transaction status of ReadyForQuery. */
    public char getStatus() {
        return state.status;
    }

    public boolean isInTransactionBlock() {
        return state == State.EXPLICIT || state == State.FAILED;
    }

    public boolean isFailed() {
        return state == State.FAILED;
    }

    /** Starts a statement. An implicit transaction that has entered atomic mode stays in it, whatever it sets later. */
    public void beginStatement(StatementKind kind) {
        if (state == State.SPLIT
                && kind != StatementKind.SESSION
                && settings.getValues().atomicMode()) {
            state = State.ATOMIC;
        }
        history.addStatement();
        writeAttempted |= kind == StatementKind.BLIND_WRITE
                || kind == StatementKind.READ_DEPENDENT_WRITE
                || kind == StatementKind.DDL;
    }

    /** Queues a write. {@code inputBytes} is the size of its parameters or data. */
    public void submitWrite(StatementKind kind, List<Statement> parts, long inputBytes, ResultReceiver receiver) {
        boolean readDependent = kind == StatementKind.READ_DEPENDENT_WRITE;
        if (readDependent && state == State.EXPLICIT) {
            throw createReadDependentRefusal();
        }
        if (readDependent && state == State.SPLIT && !hasWrites()) {
            // The earlier queries were a transaction of their own, so the write need not validate what they read.
            runner.closeTransaction();
            history.endTransaction(history.getStatementCount() - 1);
        }
        enqueueStatement(kind, parts, inputBytes, receiver);
        if (state != State.ATOMIC && queue.getRetainedBytes() > MAX_QUEUED_BYTES) {
            answerQueue();
        } else if (readDependent && (queue.getSize() >= MAX_ROUND_STATEMENTS || settings.hasLocalValues())) {
            commitReadDependentWrites();
        }
    }

    /**
     * Runs a query, or queues it if it is part of an atomic batch.
     *
     * @param asOfTimestamp the timestamp of AS OF, which makes the query independent of the transaction
     * @param lastInPipeline whether the pipeline is known to end after this statement
     */
    public void submitQuery(
            Statement statement,
            @Nullable Long asOfTimestamp,
            boolean lastInPipeline,
            long inputBytes,
            ResultReceiver receiver) {
        boolean alone = lastInPipeline && queue.getSize() == 0;
        if (state == State.ATOMIC && asOfTimestamp == null && !alone) {
            enqueueStatement(StatementKind.QUERY, List.of(statement), inputBytes, receiver);
            return;
        }
        demandResults("AS OF");
        boolean independent =
                asOfTimestamp != null || (lastInPipeline && !isInTransactionBlock() && !runner.hasOpenTransaction());
        receiver.receiveResult(
                independent ? runner.runSingleQuery(statement, asOfTimestamp) : runner.runQuery(statement), null);
    }

    private void enqueueStatement(StatementKind kind, List<Statement> parts, long inputBytes, ResultReceiver receiver) {
        Limits.checkStatementCount(queue.getSize() + runner.getBufferedCount() + 1);
        queue.add(history.getStatementCount(), kind, parts, inputBytes, receiver);
    }

    /** Registers what reverts the current message, in case a queued statement before it fails. */
    public void addUndoAction(Runnable action) {
        queue.addUndoAction(action);
    }

    /** Commits the queued statements that need no further input to commit. */
    public void commitReadDependentWrites() {
        if (state == State.SPLIT && queue.getReadDependentPrefixLength() > 0) {
            runner.commitPrefix(queue.getReadDependentPrefixLength(), true, Ending.IMPLICIT_COMMIT);
            writeAttempted = queue.hasWrites();
        }
    }

    /** Answers the queued statements before one that runs at once. An atomic batch stays queued. */
    public void answerQueue() {
        if (state != State.ATOMIC) {
            commitReadDependentWrites();
            runner.bufferQueue();
        }
    }

    /** Answers all queued statements before the end of the pipeline, which an atomic batch with writes refuses. */
    public void demandResults(String cause) {
        if (state == State.ATOMIC && queue.hasWrites()) {
            throw SqlError.of(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            cause
                                    + " after a write is not supported in atomic mode, because results are sent only after the commit at Sync")
                    .withHint("Send Sync before reading results, or use tidemark.pipeline_mode = 'split'.")
                    .toException();
        }
        commitReadDependentWrites();
        runner.bufferQueue();
    }

    /** Evaluates the COPY that was just queued, because it must read its data before the session reads another message. */
    public void bufferCopy() {
        runner.bufferQueue();
    }

    /** Ends the statements of a pipeline, at Sync or at the end of a simple Query. */
    public void endStatements() {
        if (isInTransactionBlock()) {
            answerQueue();
        } else {
            commitTransaction(Ending.IMPLICIT_COMMIT);
        }
    }

    /** Forgets the pipeline, once it has been answered. */
    public void endPipeline() {
        history.clear();
    }

    /**
     * Runs DDL, which ends the implicit transaction like a read-dependent write.
     *
     * @param alone returns whether the pipeline ends after this statement, and may wait to find out
     */
    public void runDdl(BooleanSupplier alone, Consumer<DdlCommitter> ddl) {
        if (state == State.EXPLICIT) {
            throw SqlError.of(SqlState.ACTIVE_SQL_TRANSACTION, "DDL cannot run inside a transaction block")
                    .withHint("Turn autocommit on and send the statement without BEGIN.")
                    .toException();
        }
        if (state == State.ATOMIC && (hasWrites() || !alone.getAsBoolean())) {
            throw SqlError.of(SqlState.ACTIVE_SQL_TRANSACTION, "DDL cannot be part of a batch in atomic mode")
                    .withHint("Send the statement by itself, or use tidemark.pipeline_mode = 'split'.")
                    .toException();
        }
        demandResults("DDL");
        if (hasWrites()) {
            runner.commitBufferedWritesBeforeDdl();
        }
        runner.closeTransaction();
        state = State.SPLIT;
        writeAttempted = true;
        history.endTransaction(history.getStatementCount() - 1);
        ddl.accept(new DdlCommitter(resources, runner, history.getStatementCount()));
        settings.markRequestIdUsed();
        settings.commit();
        resetTransaction();
    }

    /** BEGIN. As in PostgreSQL, the open implicit transaction becomes part of the explicit one. */
    public void begin() {
        if (state == State.EXPLICIT) {
            sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
            return;
        }
        commitReadDependentWrites();
        if (queue.getReadDependentPrefixLength() > 0) {
            throw createReadDependentRefusal();
        }
        // If a queued statement fails, this BEGIN is skipped.
        runner.bufferQueue();
        state = State.EXPLICIT;
    }

    /** COMMIT, which also ends an implicit transaction. Returns false if the transaction had failed and is rolled back. */
    public boolean commit() {
        if (state == State.FAILED) {
            rollBackTransaction();
            return false;
        }
        if (!savepoints.isEmpty()) {
            // If a queued write fails, the client may return to a savepoint, so the transaction must still exist.
            answerQueue();
        }
        commitReadDependentWrites();
        boolean implicit = !isInTransactionBlock();
        try {
            commitTransaction(Ending.EXPLICIT_COMMIT);
        } catch (SqlException e) {
            // A failed COMMIT ends the block. A failed statement before it leaves the block open, and COMMIT is
            // skipped.
            if (runner.hasCommitEnded()) {
                state = State.SPLIT;
            }
            savepoints.clear();
            throw e;
        }
        warnIfImplicit(implicit);
        return true;
    }

    /** ROLLBACK, which also ends an implicit transaction. */
    public void rollBack() {
        boolean implicit = !isInTransactionBlock();
        answerQueueBeforeRollback();
        rollBackTransaction();
        warnIfImplicit(implicit);
    }

    public void createSavepoint(String name) {
        requireTransactionBlock("SAVEPOINT");
        savepoints.add(new Savepoints.Savepoint(name, runner.getBufferedCount(), settings.takeSnapshot()));
    }

    public void releaseSavepoint(String name) {
        requireTransactionBlock("RELEASE SAVEPOINT");
        savepoints.release(name);
    }

    public void rollBackToSavepoint(String name) {
        requireTransactionBlock("ROLLBACK TO SAVEPOINT");
        Savepoints.Savepoint savepoint = savepoints.truncateAfter(name);
        runner.rollBackTo(savepoint.bufferedCount());
        settings.restoreSnapshot(savepoint.settings());
        state = State.EXPLICIT;
    }

    public void requireTransactionBlock(String command) {
        if (!isInTransactionBlock()) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
        answerQueue();
    }

    /**
     * Fails the transaction. The statements queued before {@code error} are answered first, and read-dependent ones commit.
     *
     * @return the error to send, which is that of a queued statement if one fails
     */
    public SqlError handleError(SqlError error) {
        SqlError firstError = error;
        try {
            answerQueueBeforeRollback();
        } catch (SqlException earlier) {
            firstError = earlier.getError();
        }
        SqlError annotated = history.annotateError(firstError);
        if (!isInTransactionBlock()) {
            rollBackTransaction();
        } else {
            state = State.FAILED;
            if (savepoints.isEmpty()) {
                runner.closeTransaction();
            }
        }
        return annotated;
    }

    /** Rolls back when the session ends. Queued statements are dropped; none of them was acknowledged. */
    public void close() {
        runner.closeTransaction();
    }

    private void answerQueueBeforeRollback() {
        if (state == State.ATOMIC && queue.hasWrites()) {
            runner.commitPrefix(queue.getSize(), false, Ending.ROLLBACK);
        } else {
            demandResults("ROLLBACK");
        }
    }

    private void commitTransaction(Ending ending) {
        if (hasWrites()) {
            runner.commitPrefix(queue.getSize(), state == State.SPLIT, ending);
        } else {
            runner.bufferQueue();
        }
        settings.commit();
        resetTransaction();
    }

    private void rollBackTransaction() {
        if (writeAttempted) {
            settings.markRequestIdUsed();
        }
        settings.rollBack();
        resetTransaction();
    }

    private void resetTransaction() {
        runner.closeTransaction();
        savepoints.clear();
        history.endTransaction(history.getStatementCount());
        writeAttempted = false;
        state = State.SPLIT;
    }

    private boolean hasWrites() {
        return queue.hasWrites() || runner.getBufferedCount() > 0;
    }

    private void warnIfImplicit(boolean implicit) {
        if (implicit) {
            sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
    }

    private void sendWarning(SqlState code, String message) {
        resources.sendNotice(Severity.WARNING, SqlError.of(code, message));
    }

    private static SqlException createReadDependentRefusal() {
        return SqlError.of(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "a read-dependent write (UPDATE, DELETE, INSERT ... SELECT or ON CONFLICT) cannot run inside a transaction block")
                .withHint(ATOMIC_MODE_HINT)
                .toException();
    }
}
