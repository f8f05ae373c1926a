package dev.tidemark.commit.change;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One statement of a {@link LiveTransaction}, with its dataflow and its change set. Not thread-safe. */
public final class LiveStatement implements AutoCloseable {
    private final @Nullable ExecutablePlan plan;
    private final StatementContext context;
    private final @Nullable UpdateCursor input;
    /** Every sequence value drawn so far. A new evaluation reuses them, on the gateway and in the sequencer. */
    private final List<DrawnValue> sequenceValues;

    private @Nullable List<ReadSpec> initialReads;
    private @Nullable Dataflow dataflow;
    private @Nullable DataSource source;
    private boolean hydrated;
    /** Null once the updates are only in the stage. */
    private @Nullable List<TableUpdate> updates = new ArrayList<>(2);

    private boolean hasCorrections;
    private ChangeListener listener = ChangeListener.NONE;
    private EffectBuilder effect;
    private ResultRows rows = new ResultRows();
    private @Nullable List<TableChanges> changes;
    private @Nullable Effect fixedEffect;
    private @Nullable SqlError fixedError;
    private @Nullable ReceivedResult received;
    /** Present only if the client receives the result before the commit. */
    private @Nullable ResultHasher hasher;
    /** What the first evaluation read of system relations, which are not validated. */
    private @Nullable Map<Row, List<Row>> systemRows;

    private LiveStatement(
            @Nullable ExecutablePlan plan,
            StatementContext context,
            @Nullable UpdateCursor input,
            List<DrawnValue> sequenceValues) {
        this.plan = plan;
        this.context = context;
        this.input = input;
        this.sequenceValues = sequenceValues;
        effect = createEffectBuilder();
    }

    public static LiveStatement create(ExecutablePlan plan, StatementContext context, @Nullable UpdateCursor input) {
        return new LiveStatement(plan, context, input, new ArrayList<>(0));
    }

    /** Returns a statement that repeats an evaluation which drew {@code sequenceValues}. */
    public static LiveStatement createRepeated(
            ExecutablePlan plan, StatementContext context, List<DrawnValue> sequenceValues) {
        return new LiveStatement(plan, context, null, sequenceValues);
    }

    /** Returns a statement that reads no table and was evaluated elsewhere. Only its keys remain to be checked. */
    public static LiveStatement createFixed(Effect effect) {
        LiveStatement statement = new LiveStatement(null, StatementContext.EMPTY, null, List.of());
        statement.hydrated = true;
        statement.fixedEffect = effect;
        statement.changes = effect.changes();
        return statement;
    }

    /** Returns a statement that fails at every timestamp. */
    public static LiveStatement createFailed(SqlError error) {
        LiveStatement statement = new LiveStatement(null, StatementContext.EMPTY, null, List.of());
        statement.hydrated = true;
        statement.fixedError = error;
        return statement;
    }

    /** Returns a ROLLBACK TO SAVEPOINT at {@code index}. It ends the visibility of the statements with that discard index. */
    static LiveStatement createRollback(int index) {
        LiveStatement statement = createFixed(new Effect(List.of(), new StatementOutput(0, List.of(), false, 0)));
        statement.received = new ReceivedResult(null, null, index);
        return statement;
    }

    /** Makes the evaluations from the next one on compute a digest, so that {@link #markReceived} includes the result. */
    public void enableDigest() {
        hasher = readsTables() ? new ResultHasher(Objects.requireNonNull(plan).getPlan()) : null;
    }

    /** Requires the current result of a write that succeeds at every later timestamp. */
    public void markReceived() {
        received = new ReceivedResult(getDigest(), null, null);
    }

    /** Requires {@code result} of the evaluations of a statement that is not hydrated yet, or that reads no table. */
    public void setReceived(@Nullable ReceivedResult result) {
        received = result;
        if (result != null && result.digest() != null) {
            enableDigest();
        }
    }

    public @Nullable ReceivedResult getReceived() {
        return received;
    }

    /** Returns whether the statement commits nothing, and is only validated. */
    public boolean isDiscarded() {
        return getDiscardIndex() != null;
    }

    public @Nullable ExecutablePlan getPlan() {
        return plan;
    }

    public StatementContext getContext() {
        return context;
    }

    public List<DrawnValue> copySequenceValues() {
        return List.copyOf(sequenceValues);
    }

    public boolean readsTables() {
        return plan != null && plan.readsTables();
    }

    public boolean isQuery() {
        return plan != null && plan.getTargetTable() == null;
    }

    /** Returns whether the statement is a query or has a RETURNING clause. */
    public boolean returnsRows() {
        return plan != null && plan.returnsRows();
    }

    public boolean isHydrated() {
        return hydrated;
    }

    /** Returns whether the statement inserts keys that could collide with those of other rows. */
    public boolean insertsKeys() {
        return effect.insertsKeys();
    }

    public long getRowCount() {
        return effect.getRowCount();
    }

    /** Returns the error of a statement that fails at every timestamp. */
    public @Nullable SqlError getFixedError() {
        return fixedError;
    }

    /** Returns the changes and the output of a statement whose change set is in memory. */
    public Effect getEffect() {
        if (fixedEffect != null) {
            return fixedEffect;
        }
        return isDiscarded()
                ? new Effect(getChanges(), createOutput(List.of()))
                : new Effect(Objects.requireNonNull(changes), createOutput(rows.toList()));
    }

    /** Returns the output with the current row count and {@code resultRows}. */
    public StatementOutput createOutput(List<Update> resultRows) {
        return new StatementOutput(getRowCount(), resultRows, isQuery(), plan == null ? 0 : plan.getResultTypeHash());
    }

    /** Returns the output of a staged statement, with all of its result rows if {@code budget} has room for them, or else none. */
    public StatementOutput createStagedOutput(ResultBudget budget) {
        StatementOutput output = createOutput(rows.toListIfAdmitted(budget));
        return output.hasAllRows() ? output : createOutput(List.of());
    }

    /** Hands over the result rows, which the caller then closes. */
    public ResultRows takeRows() {
        ResultRows result = rows;
        rows = new ResultRows();
        return result;
    }

    @Override
    public void close() {
        closeDataflow();
        rows.close();
    }

    /** Returns the key and index reads that every evaluation makes. */
    public List<ReadSpec> getInitialReads() {
        if (initialReads == null) {
            initialReads =
                    readsTables() ? Objects.requireNonNull(plan).getDataflow().getInitialReads(context) : List.of();
        }
        return initialReads;
    }

    /** Sets what the statement reads from. The overlay of the earlier statements is different in every pass. */
    void setSource(DataSource newSource) {
        source = newSource;
    }

    @Nullable
    TableDefinition getTargetTable() {
        return plan == null ? null : plan.getTargetTable();
    }

    @Nullable
    Integer getDiscardIndex() {
        return received == null ? null : received.discardIndex();
    }

    public boolean hasReceivedError() {
        return received != null && received.error() != null;
    }

    /** Keeps the statement only to validate its current result, which is {@code error} if it fails. */
    void markDiscarded(int discardIndex, @Nullable SqlError error) {
        received = new ReceivedResult(error == null ? getDigest() : null, error, discardIndex);
    }

    /** Returns whether the current result, which is {@code error} if the statement fails, is what the client received. */
    boolean givesReceivedResult(@Nullable SqlError error) {
        ReceivedResult expected = Objects.requireNonNull(received);
        return Objects.equals(error, expected.error())
                && (expected.digest() == null || expected.digest().equals(getDigest()));
    }

    /** Starts a dataflow that yields only the changes after {@code timestamp}. The plan must be stateless. */
    void resume(long timestamp, TransactionHost host) {
        dataflow = Objects.requireNonNull(plan).getDataflow().resume(new StatementEnvironment(host), timestamp);
        hydrated = true;
    }

    void hydrate(long timestamp, TransactionHost host, ChangeListener newListener) {
        listener = newListener;
        DataflowPlan.Mode mode = readsTables() ? DataflowPlan.Mode.LIVE : DataflowPlan.Mode.ONE_SHOT;
        Dataflow started = Objects.requireNonNull(plan).getDataflow().start(new StatementEnvironment(host), mode);
        dataflow = started;
        hydrated = true;
        // The rows outlive the evaluation.
        rows = new ResultRows(host.getDataflowLimits().memory().getRoot(), plan.getPlan());
        try (UpdateCursor cursor = started.hydrate(timestamp)) {
            // No later update can retract the error of a blind statement, so the rest of its input is not needed.
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {

                batch.forEach(this::addOutput);

                if (!readsTables() && !started.getErrors().isEmpty()) {
                    break;
                }
            }
        } catch (SqlException e) {
            if (readsTables()) {
                throw e;
            }
            fixedError = e.getError();
        }
        if (!readsTables()) {
            fixedError = fixedError == null ? started.getErrors().findFirst() : fixedError;
            closeDataflow();
        }
    }

    void advanceTimestamp(long timestamp, ChangeListener newListener) {
        listener = newListener;
        if (dataflow != null) {
            dataflow.advance(timestamp).drain(update -> {
                hasCorrections = true;
                addOutput(update);
            });
        }
    }

    /** Counts {@code staged}, which a worker has computed in place of the dataflow. */
    void addEncodedChanges(EncodedChanges staged) {
        effect.addStagedChanges(staged);
    }

    /** Discards the change set of a statement that reads tables, so that it can be hydrated again. */
    void reset() {
        close();
        hydrated = false;
        updates = new ArrayList<>(2);
        hasCorrections = false;
        effect = createEffectBuilder();
        if (hasher != null) {
            enableDigest();
        }
        rows = new ResultRows();
        changes = null;
    }

    /** Returns the error that the change set holds at the current timestamp, not counting collisions with other rows. */
    @Nullable
    SqlError resolveChanges(Catalog catalog) {
        SqlError error = dataflow == null ? fixedError : findDataflowError();
        if (error != null || changes != null || updates == null) {
            return error;
        }
        try {
            changes = ChangeResolver.resolveChanges(updates, hasCorrections, catalog);
            return null;
        } catch (SqlException e) {
            fixedError = readsTables() ? null : e.getError();
            return e.getError();
        }
    }

    /** Returns the changes as of the last successful {@link #resolveChanges}, or none if they are only in the stage. */
    List<TableChanges> getChanges() {
        return changes == null ? List.of() : changes;
    }

    /** Returns the changes that the next statement sees. */
    List<TableChanges> getVisibleChanges() {
        return hasReceivedError() ? List.of() : getChanges();
    }

    /** Returns one of the errors of the dataflow, if any, and preferably the one that the client received. */
    @Nullable
    SqlError findDataflowError() {
        Multiset<SqlError> errors = Objects.requireNonNull(dataflow).getErrors();
        SqlError expected = received == null ? null : received.error();
        return expected != null && errors.getCount(expected) > 0 ? expected : errors.findFirst();
    }

    @Nullable
    List<TableUpdate> getUpdates() {
        return updates;
    }

    /** Frees the updates, which are in the stage. */
    void releaseUpdates() {
        updates = null;
        changes = null;
    }

    private EffectBuilder createEffectBuilder() {
        return new EffectBuilder(getTargetTable(), this::addResultRow, this::addTableUpdate);
    }

    private void addOutput(Update update) {
        changes = null;
        effect.addOutput(update.row(), update.diff());
    }

    private void addTableUpdate(TableUpdate update) {
        if (updates != null) {
            updates.add(update);
        }
        listener.addUpdate(this, update);
    }

    private void addResultRow(Row row, long diff) {
        if (hasher != null) {
            hasher.addRow(row, diff);
        }
        if (!isDiscarded()) {
            rows.add(row, diff);
            listener.countResultRow(row);
        }
    }

    private @Nullable ResultDigest getDigest() {
        return hasher == null ? null : hasher.computeDigest(getRowCount());
    }

    private void closeDataflow() {
        if (dataflow != null) {
            dataflow.close();
            dataflow = null;
        }
    }

    /** Observes the growth of a change set. */
    interface ChangeListener {
        ChangeListener NONE = _ -> {};

        default void addUpdate(LiveStatement statement, TableUpdate update) {}

        void countResultRow(Row row);
    }

    private final class StatementEnvironment implements Environment, DataSource {
        private final TransactionHost host;
        private final @Nullable ReusableValues earlierValues =
                sequenceValues.isEmpty() ? null : new ReusableValues(sequenceValues);

        StatementEnvironment(TransactionHost host) {
            this.host = host;
        }

        @Override
        public DataSource getSource() {
            return this;
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            return Objects.requireNonNull(source).read(spec, timestamp);
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
            return Objects.requireNonNull(source).read(spec, timestamp, shortcut);
        }

        @Override
        public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
            return Objects.requireNonNull(source).readPacked(spec, columns, timestamp);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            return Objects.requireNonNull(source).readChanges(spec, afterTimestamp, timestamp);
        }

        @Override
        public @Nullable DataSource openViewSource(long timestamp) {
            return Objects.requireNonNull(source).openViewSource(timestamp);
        }

        @Override
        public StatementContext getContext() {
            return context;
        }

        @Override
        public Cancellation getCancellation() {
            return host.getCancellation();
        }

        @Override
        public DataflowLimits getLimits() {
            return host.getDataflowLimits();
        }

        @Override
        public UpdateCursor openInput() {
            return Objects.requireNonNull(input);
        }

        @Override
        public List<Row> readSystemRelation(String name, Row arguments) {
            systemRows = systemRows == null ? new HashMap<>() : systemRows;
            return systemRows.computeIfAbsent(Row.of(name, arguments), _ -> host.readSystemRelation(name, arguments));
        }

        @Override
        public long allocateSequenceValue(int sequenceId) {
            return host.allocateSequenceValue(sequenceId);
        }

        @Override
        public long allocateSequenceValue(int sequenceId, Row row, long lowerBound) {
            if (!readsTables() || updates == null) {
                return allocateSequenceValue(sequenceId);
            }
            DrawnValue drawn =
                    earlierValues == null ? null : earlierValues.takeValue(sequenceId, row.hashCode(), lowerBound);
            if (drawn == null) {
                drawn = new DrawnValue(sequenceId, row.hashCode(), allocateSequenceValue(sequenceId));
                sequenceValues.add(drawn);
            }
            return drawn.value();
        }
    }
}
