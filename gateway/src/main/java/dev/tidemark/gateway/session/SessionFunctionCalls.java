package dev.tidemark.gateway.session;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.function.SessionFunctions;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Evaluates the {@link SessionFunctions} of one statement. The session's queue must be answered. */
record SessionFunctionCalls(SessionResources resources, TransactionMachine machine)
        implements SessionFunctions.Handler {
    /** Each row may take a request to the log leader. */
    private static final int MAX_ROW_COUNT = 100_000;

    /** Reads all of {@code rows}, so that their query holds nothing while a call waits. */
    static List<Row> collectRows(UpdateCursor rows, MemoryContext memory) {
        List<Update> updates = Cursors.tryCollect(rows, MAX_ROW_COUNT, memory);
        if (updates == null || updates.stream().mapToLong(Update::diff).sum() > MAX_ROW_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a query that calls an advisory lock function can return at most " + MAX_ROW_COUNT + " rows");
        }
        return updates.stream()
                .flatMap(update -> Collections.nCopies((int) update.diff(), update.row()).stream())
                .toList();
    }

    /** Returns the values of {@code outputs} for each of {@code inputs}, in order. A disconnect ends a wait. */
    List<Row> evaluateRows(List<Expression> outputs, List<Row> inputs, StatementContext context) {
        Evaluator evaluator = ExpressionCompiler.compile(new Expression.Tuple(outputs, SqlType.RECORD));
        return resources
                .activity()
                .runQuery(() -> ScopedValue.where(SessionFunctions.HANDLER, this)
                        .call(() -> inputs.stream()
                                .map(input -> (Row) Objects.requireNonNull(evaluator.evaluate(input, context)))
                                .toList()));
    }

    @Override
    public boolean acquireLock(SessionFunctions.LockKey key, boolean endsWithTransaction, boolean mayWait) {
        long timeoutMillis = resources.settings().getValues().lockTimeoutMillis();
        boolean isAcquired = resources
                .locks()
                .tryAcquire(
                        toLock(key),
                        endsWithTransaction ? machine.getLastSavepointNumber() : null,
                        !mayWait
                                ? 0
                                : timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toMicros(timeoutMillis),
                        machine::advanceSnapshot);
        if (mayWait && !isAcquired) {
            throw new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
        }
        return isAcquired;
    }

    @Override
    public boolean releaseLock(SessionFunctions.LockKey key) {
        boolean wasHeld = resources.locks().release(toLock(key));
        if (!wasHeld) {
            resources.sendNotice(
                    MessageWriter.Severity.WARNING,
                    SqlError.of(
                            SqlState.WARNING,
                            "the session holds no " + (key.isShared() ? "shared" : "exclusive")
                                    + " advisory lock with this key"));
        }
        return wasHeld;
    }

    @Override
    public void releaseAllLocks() {
        resources.locks().releaseSessionLocks();
    }

    private static AdvisoryLock toLock(SessionFunctions.LockKey key) {
        return new AdvisoryLock(key.key(), key.isPair(), key.isShared());
    }
}
