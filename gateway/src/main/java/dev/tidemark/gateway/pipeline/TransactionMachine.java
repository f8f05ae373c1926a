package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.pipeline.StatementRunner.Ending;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.TransactionPosition;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.WriteOptions;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.gateway.wire.MessageWriter.Severity;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the statements of a session commit. For the session's thread only.
 *
 * <pre>
 * state      B       R                     query          Sync              error
 * SPLIT      joins   commits, with the     runs           commits           rolls back
 *                    Bs before it
 * ATOMIC     joins   joins                 joins          commits           rolls back
 * EXPLICIT   joins   joins in atomic mode, runs or joins  answers the       to FAILED
 *                    otherwise 25001                      queue
 * FAILED     25P02   25P02                 25P02          nothing           nothing
 * </pre>
 *
 * <p>A statement that joins waits in the queue. If the commit comes before anything demands its result, it is evaluated at the
 * commit timestamp. Otherwise it is answered from the snapshot, and the commit validates that result.
 *
 * <p>A method that throws {@link SqlException} must be followed by {@link #handleError}.
 */
public final class TransactionMachine {
    /** In split mode, a longer run of queued statements that ends with a read-dependent write is committed at once. */
    private static final int MAX_ROUND_STATEMENTS = 1_000;

    /** Outside atomic mode, a larger queue is evaluated without waiting for the end of its pipeline. */
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    /** SAVEPOINT examines the queue, so it answers a longer one instead. */
    private static final int MAX_QUEUED_BEFORE_SAVEPOINT = 100;

    private static final String ATOMIC_MODE_HINT =
            "Use atomic mode, in which BEGIN ... COMMIT accepts every write: SET tidemark.pipeline_mode = 'atomic',"
                    + " or ALTER USER ... SET tidemark.pipeline_mode = 'atomic' for all new sessions of a user.";

    private final SessionResources resources;
    private final SessionSettings settings;
    private final StatementQueue queue;
    private final StatementRunner runner;
    private final DeferredError deferredError;
    private final UnorderedWrites unorderedWrites;
    private final RequestErrors requestErrors;
    private final PipelineHistory history = new PipelineHistory();
    private final Savepoints savepoints = new Savepoints();
    /** The names that {@link #savepoints} will have after the success actions of the queue, while it has any. */
    private Savepoints queuedSavepoints = new Savepoints();

    private long savepointCount;
    private State state = State.SPLIT;
    /** Whether the open transaction has entered atomic mode. It stays in it, whatever it sets later. */
    private boolean atomic;

    private boolean hasReadInBlock;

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
        this.deferredError = new DeferredError(resources.writer().getOutput(), resources.memory());
        this.queue = new StatementQueue(resources.writer().getOutput(), resources.memory(), deferredError);
        this.unorderedWrites = new UnorderedWrites(settings);
        this.runner = new StatementRunner(resources, queue, history, deferredError, unorderedWrites, savepoints);
        this.requestErrors = new RequestErrors(this, resources, runner, history, deferredError);
    }

    public RequestErrors getRequestErrors() {
        return requestErrors;
    }

    /** Returns whether the session is in neither a block nor an atomic pipeline. */
    boolean isSplitPipeline() {
        return state == State.SPLIT;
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

    public TransactionPosition getPosition() {
        return new TransactionPosition(
                isInTransactionBlock(),
                hasReadInBlock || !savepoints.isEmpty(),
                queue.hasWrites() || runner.getBufferedCount() > 0);
    }

    /** Returns whether a transaction of the current pipeline has committed. */
    public boolean hasCommittedInPipeline() {
        return history.hasCommit();
    }

    public void beginStatement(StatementKind kind) {
        hasReadInBlock |= kind != StatementKind.SESSION && isInTransactionBlock();
        atomic |= kind != StatementKind.SESSION && settings.getValues().atomicMode();
        if (state == State.SPLIT && atomic) {
            state = State.ATOMIC;
        }
        history.addStatement();
    }

    /** A failed block only accepts a rollback, which must not fail by a timeout that it is about to undo. */
    public long getStatementTimeoutMillis() {
        return isFailed() ? 0 : settings.getValues().statementTimeoutMillis();
    }

    /** Queues a write. {@code inputBytes} is the size of its parameters or data. */
    public void submitWrite(StatementKind kind, List<Statement> parts, long inputBytes, ResultReceiver receiver) {
        boolean readDependent = kind == StatementKind.READ_DEPENDENT_WRITE;
        if (readDependent && state == State.EXPLICIT && !atomic) {
            throw createReadDependentRefusal(
                    "a read-dependent write (UPDATE, DELETE, INSERT ... SELECT or ON CONFLICT)");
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
     * Runs a query, or queues it in atomic mode if it may be evaluated at the commit.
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
        boolean joins = state == State.ATOMIC
                ? !lastInPipeline || queue.getSize() > 0 || hasWrites()
                : atomic && queue.hasWrites() && !lastInPipeline;
        if (joins && asOfTimestamp == null) {
            enqueueStatement(StatementKind.QUERY, List.of(statement), inputBytes, receiver);
            return;
        }
        flushResults();
        boolean independent =
                asOfTimestamp != null || (lastInPipeline && !isInTransactionBlock() && !runner.hasOpenTransaction());
        answerQuery(
                independent
                        ? runner.runSingleQuery(statement, asOfTimestamp, getMode())
                        : runner.getTransaction().runQuery(statement, runner.createWriteOptions(getMode())),
                receiver);
    }

    private void answerQuery(StatementResult result, ResultReceiver receiver) {
        runner.reportUnavailableQuery(result);
        receiver.receiveResult(result, null);
    }

    /** Answers the queue, and returns the state after it. Only a split pipeline commits while its portals stay open. */
    public BoundSnapshot bindSnapshot() {
        flushResults();
        if (settings.peekRequestId() != null) {
            var _ = runner.getTransaction().lookUpForQuery(runner.createWriteOptions(getMode()), state == State.SPLIT);
        }
        return runner.getTransaction().bindSnapshot(state == State.SPLIT);
    }

    /** Runs a query that reads {@code snapshot}, whatever has been written since. */
    public void submitBoundQuery(BoundSnapshot snapshot, Statement statement, ResultReceiver receiver) {
        flushResults();
        answerQuery(runner.runBoundQuery(snapshot, statement), receiver);
    }

    private void enqueueStatement(StatementKind kind, List<Statement> parts, long inputBytes, ResultReceiver receiver) {

        Limits.checkStatementCount(queue.getSize() + runner.getBufferedCount() + 1);
        queue.add(history.getStatementCount(), kind, parts, inputBytes, receiver);
        // A block holds its locks from now on, and the sequencer cannot skip rows when it evaluates a query at the
        // commit.
        if (parts.getLast().locking() instanceof LockingClauses locking
                && (state == State.EXPLICIT || locking.skipsRows())) {
            flushResults();
        }
    }

    /** Registers what reverts the current message, in case a queued statement before it fails. */
    public void addUndoAction(Runnable action) {
        queue.addUndoAction(action);
    }

    /** Commits the queued statements that need no further input to commit. */
    public void commitReadDependentWrites() {
        if (state == State.SPLIT && queue.getReadDependentPrefixLength() > 0) {
            runner.commitPrefix(queue.getReadDependentPrefixLength(), true, Ending.IMPLICIT_COMMIT);
        }
    }

    /** Answers the queued statements before one that runs at once. An atomic batch stays queued. */
    public void answerQueue() {
        if (state != State.ATOMIC) {
            flushResults();
        }
    }

    /** Answers all queued statements before the end of the pipeline. */
    public void flushResults() {
        commitReadDependentWrites();
        runner.bufferQueue(getMode());
    }

    /** As {@link Transaction#advanceSnapshot}, unless the snapshot includes {@code timestamp}. It answers no queued statement. */
    public void advanceSnapshotPast(long timestamp) {
        runner.findTransaction().ifPresent(open -> open.advanceSnapshotPast(timestamp));
    }

    /** Evaluates the COPY that was just queued, because it must read its data before the session reads another message. */
    public void bufferCopy() {
        runner.bufferQueue(getMode());
    }

    WriteOptions.Mode getMode() {
        return atomic
                ? WriteOptions.Mode.ATOMIC
                : state == State.SPLIT ? WriteOptions.Mode.SPLIT_PIPELINE : WriteOptions.Mode.SPLIT_BLOCK;
    }

    /** Ends the statements of a pipeline, at Sync or at the end of a simple Query. */
    public void endStatements() {
        if (isInTransactionBlock()) {
            answerQueue();
        } else {
            commitTransaction(Ending.IMPLICIT_COMMIT, false);
        }
        requestErrors.throwDeferredError(false);
    }

    /** Forgets the pipeline, once it has been answered. */
    public void endPipeline() {
        history.clear();
        runner.endSessionTransactions(null);
        if (!isInTransactionBlock()) {
            unorderedWrites.discardWrites();
        }
    }

    /**
     * Returns whether DDL commits by itself, through {@link #runDdl}, and not with other statements.
     *
     * @param isLastInPipeline returns whether the pipeline ends after this statement, and may wait to find out
     */
    public boolean isDdlStandalone(BooleanSupplier isLastInPipeline) {
        return state == State.SPLIT
                || (state == State.ATOMIC
                        && queue.getSize() == 0
                        && !runner.hasOpenTransaction()
                        && isLastInPipeline.getAsBoolean());
    }

    /** Answers DDL that commits with the rest of the transaction. {@code inputBytes} is the size of its statement. */
    public void submitDdl(DdlStatement ddl, long inputBytes, ResultReceiver receiver) {
        if (ddl.derivesRows() && !atomic) {
            throw createReadDependentRefusal("CREATE TABLE AS");
        }
        flushResults();
        TransactionalDdl.Parts planned =
                new TransactionalDdl(resources, runner, ddl, runner.createWriteOptions(getMode())).planParts();
        enqueueStatement(
                StatementKind.BLIND_WRITE, planned.parts(), inputBytes + planned.retainedBytes(), (result, commit) -> {
                    planned.onSuccess().run();
                    receiver.receiveResult(result, commit);
                });
        flushResults();
    }

    /** Runs DDL that ends the implicit transaction like a read-dependent write. */
    public void runDdl(Consumer<DdlCommitter> ddl) {
        flushResults();
        if (!hasWrites()) {
            runner.closeTransaction();
            history.endTransaction(history.getStatementCount() - 1);
        }
        state = State.SPLIT;
        atomic = false;
        DdlCommitter committer = new DdlCommitter(resources, runner, history.getStatementCount());
        ddl.accept(committer);
        // A statement that changes nothing has no commit of its own.
        committer.commitEarlierWrites();
        settings.commit();
        resetTransaction();
    }

    /** BEGIN. As in PostgreSQL, the open implicit transaction becomes part of the explicit one. */
    public void begin() {
        if (state == State.EXPLICIT) {
            sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
            return;
        }
        // If a queued statement fails, this BEGIN is skipped.
        flushResults();
        state = State.EXPLICIT;
    }

    /**
     * COMMIT, which also ends an implicit transaction. Returns false if the transaction had failed and is rolled back.
     *
     * @param chain whether a block follows that continues the request
     */
    public boolean commit(boolean chain) {
        if (state == State.FAILED) {
            rollBack(chain);
            return false;
        }
        // If a queued statement fails, the client may return to a savepoint or continue the chain, so the transaction
        // must still exist.
        boolean mayContinue = chain || mayHaveSavepoint();
        boolean isEvaluated = mayContinue && hasQueuedRead() && runner.tryEvaluateQueue();
        if (mayContinue && !isEvaluated) {
            answerQueue();
        }
        commitReadDependentWrites();
        boolean implicit = !isInTransactionBlock();
        if (!chain
                && runner.isTransactionResubmitted()
                && settings.getRequestScope().isIdOfOpenBlock()) {
            runner.getTransaction().requireRepeatedCommit();
        }
        try {
            commitTransaction(Ending.EXPLICIT_COMMIT, chain);
        } catch (SqlException e) {
            // A failed COMMIT ends the block. A failed statement before it leaves the block open, and COMMIT is
            // skipped.
            if (isEvaluated || runner.hasCommitEnded()) {
                state = State.SPLIT;
            }
            savepoints.clear();
            throw e;
        }
        if (!implicit && !chain) {
            settings.getRequestScope().endChain(true);
        }
        warnIfImplicit(implicit);
        return true;
    }

    /** ROLLBACK, which also ends an implicit transaction. {@code chain} is whether a block follows that continues the request. */
    public void rollBack(boolean chain) {
        boolean implicit = !isInTransactionBlock();
        commitReadDependentWrites();
        runner.bufferQueue(getMode(), true);
        rollBackTransaction();
        if (!chain) {
            settings.getRequestScope().endChain(false);
        }
        warnIfImplicit(implicit);
    }

    public void createSavepoint(String name) {
        checkTransactionBlock("SAVEPOINT");
        // A failure after the savepoint repeats the queued statements, and a large one could not be removed for that.
        if (queue.getSize() > MAX_QUEUED_BEFORE_SAVEPOINT
                || !queue.getPrefix(queue.getSize()).stream()
                        .flatMap(queued -> queued.parts().stream())
                        .allMatch(part -> OpenTransaction.isPointAccess(
                                part, resources.coordinator().getCatalog()))) {
            answerQueue();
        }
        long number = ++savepointCount;
        SessionSettings.Snapshot snapshot = settings.takeSnapshot();
        changeSavepoints(target -> {
            target.add(new Savepoints.Savepoint(name, number, runner.getBufferedCount(), snapshot));
            if (target == savepoints && deferredError.isPresent() && runner.isTransactionResubmitted()) {
                // The client takes this statement for skipped.
                deferredError.addUndoAction(() -> savepoints.remove(number));
            }
        });
    }

    /** Returns the number of the session's latest savepoint, or 0. The numbers only increase. */
    public long getLastSavepointNumber() {
        return savepointCount;
    }

    public void releaseSavepoint(String name) {
        checkTransactionBlock("RELEASE SAVEPOINT");
        changeSavepoints(target -> {
            if (deferredError.isPresent() && runner.isTransactionUnanswered()) {
                // If the block is still open at the error, the client takes this statement for skipped.
                target.truncateAfter(name);
            } else {
                target.release(name);
            }
        });
    }

    /** Applies {@code change} after the queued statements, which stay queued if COMMIT should evaluate them. It fails at once or never. */
    private void changeSavepoints(Consumer<Savepoints> change) {
        if (!hasQueuedRead()) {
            answerQueue();
            change.accept(savepoints);
            return;
        }
        if (!queue.hasSuccessActions()) {
            queuedSavepoints = savepoints.createCopy();
        }
        change.accept(queuedSavepoints);
        queue.addSuccessAction(() -> change.accept(savepoints));
    }

    private boolean mayHaveSavepoint() {
        return !savepoints.isEmpty() || queue.hasSuccessActions();
    }

    /** Returns whether answering the queue of a block from the snapshot could add a conflict. */
    private boolean hasQueuedRead() {
        return atomic
                && queue.hasWrites()
                && queue.getPrefix(queue.getSize()).stream()
                        .anyMatch(queued -> queued.kind() != StatementKind.BLIND_WRITE);
    }

    /** Returns the number of the savepoint. */
    public long rollBackToSavepoint(String name) {
        requireTransactionBlock("ROLLBACK TO SAVEPOINT");
        Savepoints.Savepoint savepoint = savepoints.truncateAfter(name);
        runner.rollBackTo(savepoint.bufferedCount());
        resources.locks().releaseTransactionLocks(savepoint.number());
        settings.restoreSnapshot(savepoint.settings());
        state = State.EXPLICIT;
        return savepoint.number();
    }

    /** Notes that {@code planner} has failed with {@code error}, which COMMIT must validate if a savepoint lets the transaction go on. */
    public void recordPlanningError(SqlError error, Function<Catalog, ?> planner, String text, long parseTreeBytes) {
        runner.findTransaction().ifPresent(open -> open.checkPlanningError(error, planner));
        if (state == State.EXPLICIT && mayHaveSavepoint()) {
            runner.getTransaction().recordPlanningError(error, planner, text, parseTreeBytes);
        }
    }

    /** Notes that a write whose user and text have {@code textDigest} has failed before it could be queued. */
    public void recordUnqueuedWrite(long textDigest, SqlError error) {
        unorderedWrites.addFailedWrite(textDigest, error);
        if (state == State.EXPLICIT
                && mayHaveSavepoint()
                && settings.getValues().atomicMode()
                && settings.peekRequestId() != null) {
            // A resubmission queues a placeholder for it, and both must give the block an outcome.
            atomic = true;
            runner.getTransaction().markWriteAttempted();
        }
    }

    /** As {@link #checkTransactionBlock}, and then answers the queue. */
    public void requireTransactionBlock(String command) {
        checkTransactionBlock(command);
        answerQueue();
    }

    /** Throws 25P01 outside a block. */
    public void checkTransactionBlock(String command) {
        if (!isInTransactionBlock()) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
    }

    /**
     * Fails the transaction. The statements queued before {@code error} are answered first, and read-dependent ones commit.
     *
     * @return the error to send, which is that of a queued statement if one fails
     */
    public SqlError handleError(SqlError error) {
        runner.endSessionTransactions(error);
        SqlError firstError = error;
        try {
            flushResults();
        } catch (SqlException earlier) {
            firstError = earlier.getError();
        }
        SqlError annotated = requestErrors.convertError(firstError);
        if (!isInTransactionBlock()) {
            rollBackTransaction();
            settings.getRequestScope().failPipeline(annotated.equals(MessageWriter.RESULT_TYPE_CHANGED));
        } else {
            state = State.FAILED;
            if (savepoints.isEmpty()) {
                runner.abandonTransaction();
                resources.locks().releaseTransactionLocks(0);
            }
        }
        return annotated;
    }

    public void releaseSessionLocks() {
        resources.locks().releaseSessionLocks();
    }

    /** Rolls back when the session ends. Queued statements are dropped; none of them was acknowledged. */
    public void close() {
        runner.closeTransaction();
        resources.locks().close();
    }

    private void commitTransaction(Ending ending, boolean chain) {
        if (hasWrites()) {
            runner.commitPrefix(queue.getSize(), state == State.SPLIT, ending);
        } else {
            runner.bufferQueue(getMode());
        }
        // The client may take the past for the present, and never send the writes that would report it.
        boolean hasReadPast = !chain && runner.isTransactionResubmitted();
        settings.commit();
        resetTransaction();
        if (hasReadPast) {
            runner.reportUnconfirmedQueries();
        }
        resources.locks().releaseTransactionLocks(0);
    }

    private void rollBackTransaction() {
        settings.rollBack();
        resetTransaction();
        resources.locks().releaseTransactionLocks(0);
    }

    private void resetTransaction() {
        runner.abandonTransaction();
        savepoints.clear();
        history.endTransaction(history.getStatementCount());
        hasReadInBlock = false;
        atomic = false;
        state = State.SPLIT;
    }

    private boolean hasWrites() {
        return runner.needsCommit(getMode());
    }

    private void warnIfImplicit(boolean implicit) {
        if (implicit) {
            sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
    }

    private void sendWarning(SqlState code, String message) {
        resources.sendNotice(Severity.WARNING, SqlError.of(code, message));
    }

    private static SqlException createReadDependentRefusal(String subject) {
        return SqlError.of(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        subject + " cannot run inside a transaction block in split mode")
                .withHint(ATOMIC_MODE_HINT)
                .toException();
    }
}
