package dev.tidemark.gateway.session;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.SequenceClient;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionDirectory;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.ddl.SequenceValue;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.function.SequenceFunctions;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.statement.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Evaluates the {@link SessionFunctions} of one statement. The session's queue must be answered. */
final class SessionFunctionCalls implements SessionFunctions.Handler {
    /** Each row may take a request to the log leader. */
    private static final int MAX_ROW_COUNT = 100_000;

    private final SessionResources resources;
    private final TransactionMachine machine;
    private final AccessControl access;
    private final StatementContext context;
    private final Map<Row, SequenceCounts> countsByRelation = new HashMap<>();
    private final List<SequenceValue> sequenceValues = new ArrayList<>();
    private int remainingRowCount;

    /** The counts of {@code sequence} that the statement has reserved. Each request is for as many as it has used, so few stay unused. */
    private final class SequenceCounts {
        private final SequenceDefinition sequence;
        private long nextCount;
        private long endCount;
        private int usedCount;

        SequenceCounts(SequenceDefinition sequence) {
            this.sequence = sequence;
        }

        long takeValue() {
            SequenceClient client = resources.coordinator().getSequences();
            Cancellation cancellation = resources.activity().getCancellation();
            if (sequence.cacheSize() > 0) {
                int size = Math.clamp(sequence.cacheSize(), 1, SequenceClient.MAX_BLOCK_SIZE);
                return sequence.computeValue(
                        client.getCache().allocateValue(sequence.counter().id(), size, cancellation));
            }
            if (nextCount == endCount) {
                int size = Math.clamp(Math.min(usedCount, remainingRowCount), 1, SequenceClient.MAX_BLOCK_SIZE);
                nextCount = client.allocateBlock(sequence.counter().id(), size, cancellation);
                endCount = nextCount + size;
            }
            usedCount++;
            return sequence.computeValue(nextCount++);
        }
    }

    SessionFunctionCalls(
            SessionResources resources, TransactionMachine machine, AccessControl access, StatementContext context) {
        this.context = context;
        this.resources = resources;
        this.machine = machine;
        this.access = access;
    }

    /** Returns whether {@code statement} calls {@code setval}, which is DDL. */
    static boolean changesCatalog(CompiledStatement statement) {
        return statement.getAction() instanceof Action.Query query
                && query.sessionOutputs() instanceof List<Expression> outputs
                && outputs.stream().anyMatch(output -> Expressions.containsNode(output, SequenceFunctions::isSetValue));
    }

    /** Reads all of {@code rows}, so that their query holds nothing while a call waits. */
    static List<Row> collectRows(UpdateCursor rows, MemoryContext memory) {
        List<Update> updates = Cursors.tryCollect(rows, MAX_ROW_COUNT, memory);
        if (updates == null || updates.stream().mapToLong(Update::diff).sum() > MAX_ROW_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a query that calls a function with an effect on sessions or sequences can return at most "
                            + MAX_ROW_COUNT + " rows");
        }
        return updates.stream()
                .flatMap(update -> Collections.nCopies((int) update.diff(), update.row()).stream())
                .toList();
    }

    /** Returns the values of {@code outputs} for each of {@code inputs}, in order. A disconnect ends a wait. */
    List<Row> evaluateRows(List<Expression> outputs, List<Row> inputs) {
        Evaluator evaluator = ExpressionCompiler.compile(new Expression.Tuple(outputs, SqlType.RECORD));
        remainingRowCount = inputs.size();
        return resources
                .activity()
                .runQuery(() -> ScopedValue.where(SessionFunctions.HANDLER, this)
                        .call(() -> inputs.stream()
                                .map(input -> {
                                    Row output = (Row) Objects.requireNonNull(evaluator.evaluate(input, context));
                                    remainingRowCount--;
                                    return output;
                                })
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
                        machine::advanceSnapshotPast);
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

    @Override
    public boolean interruptSession(int processId, boolean terminates) {
        SessionActivity activity = resources.activity();
        return resources
                .directory()
                .interruptSession(
                        new SessionDirectory.Interrupt.ByProcessId(
                                processId, access.isAdministrator() ? null : activity.getUserName(), terminates),
                        activity.getCancellation());
    }

    @Override
    public void resetStatementStatistics() {
        if (!access.isAdministrator()) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for function pg_stat_statements_reset");
        }
        resources
                .directory()
                .gatherStatistics(
                        new SessionDirectory.StatisticsRequest(null, true),
                        resources.activity().getCancellation());
    }

    @Override
    public long takeNextValue(Row relation) {
        if (!sequenceValues.isEmpty()) {
            throw SqlException.createUnsupported("nextval after setval in one statement");
        }
        long value = countsByRelation
                .computeIfAbsent(relation, _ -> {
                    access.checkSequenceUsage((int) relation.getLong(0));
                    return new SequenceCounts(Sequences.getSequence(
                            resources
                                    .catalog()
                                    .resolveCatalog(resources.coordinator().getCatalog()),
                            relation));
                })
                .takeValue();
        resources.sequences().recordValue(context.startMicros(), (int) relation.getLong(0), value, true);
        return value;
    }

    @Override
    public String formatLastValues() {
        if (!sequenceValues.isEmpty()) {
            throw SqlException.createUnsupported("currval or lastval after setval in one statement");
        }
        return resources.sequences().formatValues(context.startMicros(), Set.of(), access::mayReadSequence);
    }

    /** Must be called once the calls of {@code setval} have succeeded. */
    void recordSetValues() {
        sequenceValues.stream()
                .filter(SequenceValue::isUsed)
                .forEach(change -> resources
                        .sequences()
                        .recordValue(
                                context.startMicros(), (int) change.relation().getLong(0), change.value(), false));
    }

    @Override
    public void setValue(Row relation, long value, boolean isUsed) {
        sequenceValues.add(new SequenceValue(relation, value, isUsed));
    }

    /** Returns the calls of {@code setval} so far, which have no effect yet. */
    List<SequenceValue> getSequenceValues() {
        return sequenceValues;
    }

    private static AdvisoryLock toLock(SessionFunctions.LockKey key) {
        return new AdvisoryLock(key.key(), key.isPair(), key.isShared());
    }
}
