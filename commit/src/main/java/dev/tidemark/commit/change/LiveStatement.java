package dev.tidemark.commit.change;

import dev.tidemark.commit.reference.ReferenceEnforcer;
import dev.tidemark.commit.reference.ReferenceRules;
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
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement of a {@link LiveTransaction}, with its dataflow and its change set. Not thread-safe. */
public final class LiveStatement implements AutoCloseable {
    private final @Nullable ExecutablePlan plan;
    private final StatementInputs inputs;
    private Evaluation evaluation;
    private ChangeSet changeSet = new ChangeSet.InMemory();
    private EffectBuilder effect;
    private ResultRows rows = new ResultRows();
    private ChangeListener listener = ChangeListener.NONE;
    private @Nullable List<ReadSpec> initialReads;
    private @Nullable ReceivedResult received;
    private @Nullable UncommittedSchema schema;
    private @Nullable ReferenceRules referenceRules;

    /** Present while a statement with {@link #referenceRules} is hydrated. */
    private @Nullable ReferenceEnforcer references;

    /** Whether the next updates come from a cascade, which may cancel those of the statement itself. */
    private boolean hasCascades;

    /** Present only if the client receives the result before the commit. */
    private @Nullable ResultHasher hasher;

    private sealed interface Evaluation {

        record Pending() implements Evaluation {}

        /** The dataflow is producing its first result, or with {@code isCatchingUp} has begun to correct it. */
        record Live(Dataflow dataflow, boolean isCatchingUp) implements Evaluation {}

        /** No later update changes the result, which is {@code error} if the statement fails. */
        record Finished(@Nullable SqlError error) implements Evaluation {}
    }

    private LiveStatement(@Nullable ExecutablePlan plan, StatementInputs inputs, Evaluation evaluation) {
        this.plan = plan;
        this.inputs = inputs;
        this.evaluation = evaluation;
        referenceRules = plan == null ? null : plan.getReferenceRules();
        effect = createEffectBuilder();
    }

    public static LiveStatement create(ExecutablePlan plan, StatementContext context, @Nullable UpdateCursor input) {
        return createWithInputOpener(plan, context, input == null ? null : () -> input);
    }

    /** Returns a statement that calls {@code inputOpener} once for each evaluation. */
    public static LiveStatement createWithInputOpener(
            ExecutablePlan plan, StatementContext context, @Nullable Supplier<UpdateCursor> inputOpener) {
        return new LiveStatement(
                plan, new StatementInputs(context, inputOpener, new ArrayList<>(0)), new Evaluation.Pending());
    }

    /** Returns a statement that repeats an evaluation which drew {@code sequenceValues}. */
    public static LiveStatement createRepeated(
            ExecutablePlan plan, StatementContext context, List<DrawnValue> sequenceValues) {
        return new LiveStatement(plan, new StatementInputs(context, null, sequenceValues), new Evaluation.Pending());
    }

    /** Returns a statement that reads no table and was evaluated elsewhere. Only its keys remain to be checked. */
    public static LiveStatement createFixed(Effect effect) {
        LiveStatement statement = createFinished(null);
        statement.changeSet = new ChangeSet.Fixed(effect);
        return statement;
    }

    /** As {@link #createFixed(Effect)}, with the checks of the foreign keys of {@code catalog}. The effect must only insert rows. */
    public static LiveStatement createFixed(Effect effect, Catalog catalog) {
        LiveStatement statement = createFixed(effect);
        for (TableChanges table : effect.changes()) {
            if (ReferenceRules.findInsertRules(catalog.getTable(table.tableId()), catalog)
                    instanceof ReferenceRules rules) {
                statement.referenceRules = rules;
                ReferenceEnforcer enforcer = statement.createEnforcer(rules, DataflowLimits.DEFAULT);
                table.changes().forEach(change -> enforcer.addChange(table.tableId(), null, change.newRow(), 1));
                statement.references = enforcer;
            }
        }
        return statement;
    }

    /** Returns a statement that fails at every timestamp. */
    public static LiveStatement createFailed(SqlError error) {
        return createFinished(error);
    }

    private static LiveStatement createFinished(@Nullable SqlError error) {
        return new LiveStatement(
                null, new StatementInputs(StatementContext.EMPTY, null, List.of()), new Evaluation.Finished(error));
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
        return inputs.getContext();
    }

    public List<DrawnValue> copySequenceValues() {
        return inputs.copySequenceValues();
    }

    public boolean readsTables() {
        return plan != null && plan.readsTables();
    }

    /** Returns null unless the statement can violate a foreign key, or trigger its actions. */
    public @Nullable ReferenceRules getReferenceRules() {
        return referenceRules;
    }

    @Nullable
    ReferenceEnforcer findReferences() {
        return references;
    }

    /** Returns whether the statement or its foreign keys read the changes of earlier statements. */
    boolean readsOverlay() {
        return readsTables() || referenceRules != null;
    }

    DataSource getSource() {
        return inputs.getSource();
    }

    /** See {@link ExecutablePlan#listWrittenTables}. */
    public List<TableDefinition> listWrittenTables() {
        return plan == null ? List.of() : plan.listWrittenTables();
    }

    boolean isCopy() {
        return inputs.hasInput() && !readsTables();
    }

    boolean isPointAccess() {
        return plan == null || plan.isPointAccess();
    }

    public boolean isQuery() {
        return plan != null && plan.getTargetTable() == null;
    }

    /** Returns whether the statement is a query or has a RETURNING clause. */
    public boolean returnsRows() {
        return plan != null && plan.returnsRows();
    }

    public boolean isHydrated() {
        return !(evaluation instanceof Evaluation.Pending);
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
        return evaluation instanceof Evaluation.Finished finished ? finished.error() : null;
    }

    /** Returns the changes and the output of a statement whose change set is in memory. */
    public Effect getEffect() {
        return changeSet instanceof ChangeSet.Fixed fixed
                ? fixed.effect()
                : new Effect(getChanges(), createOutput(isDiscarded() ? List.of() : rows.toList()));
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
        if (evaluation instanceof Evaluation.Live live) {
            live.dataflow().close();
            evaluation = new Evaluation.Finished(null);
        }
        if (references != null) {
            references.close();
            references = null;
        }
        rows.close();
    }

    /** Returns the key and index reads that every evaluation makes. */
    public List<ReadSpec> getInitialReads() {
        if (initialReads == null) {
            initialReads = readsTables() && schema == null
                    ? Objects.requireNonNull(plan).getDataflow().getInitialReads(getContext())
                    : List.of();
        }
        return initialReads;
    }

    /** Sets what the statement reads from. The overlay of the earlier statements is different in every pass. */
    void setSource(DataSource newSource) {
        inputs.setSource(adaptSource(newSource));
    }

    /** Returns {@code source} with the tables that the plan expects. */
    DataSource adaptSource(DataSource source) {
        return schema == null ? source : schema.adaptSource(source);
    }

    /** Sets the catalog whose tables the source has, and the updates belong to. */
    void setStoredCatalog(Catalog catalog) {
        schema = plan == null ? null : plan.findUncommittedSchema(catalog);
    }

    /** Returns whether other nodes may lack definitions that the plan depends on. */
    boolean hasUncommittedSchema() {
        return schema != null;
    }

    @Nullable
    UncommittedSchema findUncommittedSchema() {
        return schema;
    }

    /** See {@link EffectBuilder#listOperations}. */
    Set<Publication.Operation> listOperations(int tableId) {
        return effect.listOperations(tableId);
    }

    /** Returns the rows that the statement inserts into the table {@code tableId} and its own cascade deletes. */
    List<Row> listCascadedInsertions(int tableId) {
        return references == null ? List.of() : references.listCascadedInsertions(tableId);
    }

    public @Nullable TableDefinition getTargetTable() {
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
        DataflowPlan dataflowPlan = Objects.requireNonNull(plan).getDataflow();
        // A resumed join catches up on all rows of its tables. One that starts from keys finds out which it needs by
        // reading them again.
        if (dataflowPlan.isIndexed() && !dataflowPlan.isLinear()) {
            Dataflow loaded = dataflowPlan.start(createEnvironment(host), DataflowPlan.Mode.LIVE);
            evaluation = new Evaluation.Live(loaded, true);
            loaded.hydrate(timestamp).drain(_ -> {});
            if (loaded.getErrors().isEmpty()) {
                return;
            }
            loaded.close();
        }
        evaluation = new Evaluation.Live(dataflowPlan.resume(createEnvironment(host), timestamp), true);
    }

    void hydrate(long timestamp, TransactionHost host, ChangeListener newListener) {
        listener = newListener;
        DataflowPlan.Mode mode = readsTables() ? DataflowPlan.Mode.LIVE : DataflowPlan.Mode.ONE_SHOT;
        Dataflow started = Objects.requireNonNull(plan).getDataflow().start(createEnvironment(host), mode);
        evaluation = new Evaluation.Live(started, false);
        references = referenceRules == null ? null : createEnforcer(referenceRules, host.getDataflowLimits());
        SqlError error = null;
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
            error = e.getError();
        }
        if (!readsTables()) {
            evaluation =
                    new Evaluation.Finished(error == null ? started.getErrors().findFirst() : error);
            started.close();
        }
    }

    private ReferenceEnforcer createEnforcer(ReferenceRules rules, DataflowLimits limits) {
        return new ReferenceEnforcer(rules, getContext(), limits, (table, oldRow, newRow, diff) -> {
            hasCascades = true;
            effect.addSideChange(table, oldRow, newRow, diff);
        });
    }

    private void addOutput(Update output) {
        Row row = output.row();
        TableDefinition partTable = Objects.requireNonNull(plan).findPartTable(row);
        if (partTable == null) {
            effect.addOutput(row, output.diff());
        } else {
            effect.addSideChange(
                    partTable,
                    (Row) row.get(StatementPlan.Write.OLD_ROW),
                    (Row) row.get(StatementPlan.Write.NEW_ROW),
                    output.diff());
        }
        TableDefinition table = partTable != null ? partTable : getTargetTable();
        if (table != null
                && plan.writesTableTwice(table.id())
                && row.get(StatementPlan.Write.NEW_ROW) == null
                && row.get(StatementPlan.Write.OLD_ROW) instanceof Row oldRow) {
            listener.addOwnDeletion(this, table, oldRow, output.diff());
        }
        if (references != null) {
            references.addChange(
                    Objects.requireNonNull(table).id(),
                    (Row) row.get(StatementPlan.Write.OLD_ROW),
                    (Row) row.get(StatementPlan.Write.NEW_ROW),
                    output.diff());
        }
    }

    /** Adds the changes that foreign keys derive from those of the dataflow, unless that has failed. */
    void deriveCascades(long timestamp, TransactionHost host) {
        if (references != null && evaluation instanceof Evaluation.Live && findDataflowError() == null) {
            references.deriveCascades(getSource(), timestamp, host.getCancellation());
        }
    }

    /** Advances the dataflow and what its foreign keys have read. Neither may have changes to read up to {@code previousTimestamp}. */
    void advanceTimestamp(long previousTimestamp, long timestamp, ChangeListener newListener) {
        listener = newListener;
        advanceReads(previousTimestamp, timestamp, this::addOutput);
    }

    /** Makes the reads of changes that the next catch-up starts with from {@code emptySource}, which must have none. */
    void repeatTimestamp(long timestamp, DataSource emptySource) {
        setSource(emptySource);
        advanceReads(timestamp, timestamp, output -> {
            throw new IllegalStateException("a statement has the output " + output + " although nothing has changed");
        });
    }

    private void advanceReads(long previousTimestamp, long timestamp, Consumer<Update> outputConsumer) {
        if (references != null) {
            references.advanceTimestamp(getSource(), previousTimestamp, timestamp);
        }
        if (evaluation instanceof Evaluation.Live live) {
            evaluation = new Evaluation.Live(live.dataflow(), true);
            live.dataflow().advance(previousTimestamp, timestamp).drain(outputConsumer);
        }
    }

    /** Counts {@code staged}, which a worker has computed in place of the dataflow. */
    void addEncodedChanges(EncodedChanges staged) {
        effect.addStagedChanges(staged);
    }

    /** Discards what it has read, and the change set if that depends on it, so that the statement can be evaluated again. */
    void reset() {
        if (!readsTables()) {
            if (references != null) {
                references.forgetReads();
            }
            return;
        }
        close();
        evaluation = new Evaluation.Pending();
        changeSet = new ChangeSet.InMemory();
        effect = createEffectBuilder();
        if (hasher != null) {
            enableDigest();
        }
        rows = new ResultRows();
    }

    /** Returns the error that the change set holds at the current timestamp, not counting collisions with other rows. */
    @Nullable
    SqlError resolveChanges(Catalog catalog) {
        SqlError error = findEvaluationError();
        if (error != null || !(changeSet instanceof ChangeSet.InMemory inMemory)) {
            return error;
        }
        try {
            inMemory.resolveChanges(catalog);
            return null;
        } catch (SqlException e) {
            if (!readsTables()) {
                evaluation = new Evaluation.Finished(e.getError());
            }
            return e.getError();
        }
    }

    @Nullable
    SqlError findEvaluationError() {
        SqlError error = evaluation instanceof Evaluation.Live ? findDataflowError() : getFixedError();
        return error != null || references == null
                ? error
                : references.findCascadeError(received == null ? null : received.error());
    }

    /** Returns the changes as of the last successful {@link #resolveChanges}, or none if they are only in the stage. */
    List<TableChanges> getChanges() {
        return changeSet.getChanges();
    }

    /** Returns the changes that the next statement sees. */
    List<TableChanges> getVisibleChanges() {
        return hasReceivedError() ? List.of() : getChanges();
    }

    /** Returns one of the errors of the dataflow, if any, and preferably the one that the client received. */
    @Nullable
    SqlError findDataflowError() {
        Multiset<SqlError> errors = ((Evaluation.Live) evaluation).dataflow().getErrors();
        SqlError expected = received == null ? null : received.error();
        return expected != null && errors.getCount(expected) > 0 ? expected : errors.findFirst();
    }

    /** Returns how many rows fail with {@code error}, or for a resumed dataflow the change of that number. */
    long countError(SqlError error) {
        return ((Evaluation.Live) evaluation).dataflow().getErrors().getCount(error);
    }

    /** Returns whether further updates correct those of the first result. */
    boolean isCatchingUp() {
        return evaluation instanceof Evaluation.Live live && live.isCatchingUp();
    }

    /** Returns whether the updates are in the stage and not in memory. */
    boolean isOnlyStaged() {
        return changeSet instanceof ChangeSet.Staged;
    }

    /** Returns the updates that are in memory. */
    List<TableUpdate> getUpdates() {
        return changeSet.getUpdates();
    }

    /** See {@link ChangeSet.InMemory#consolidateUpdates}. */
    boolean consolidateUpdates() {
        return changeSet instanceof ChangeSet.InMemory inMemory && inMemory.consolidateUpdates();
    }

    /** Frees the updates, which are in the stage. */
    void releaseUpdates() {
        changeSet = new ChangeSet.Staged();
    }

    private Environment createEnvironment(TransactionHost host) {
        return inputs.createEnvironment(
                host,
                () -> readsTables() && !isOnlyStaged(),
                Objects.requireNonNull(plan).numbersStoredRows());
    }

    private EffectBuilder createEffectBuilder() {
        return new EffectBuilder(
                getTargetTable(),
                this::addResultRow,
                this::addTableUpdate,
                (table, oldRow, newRow, diff) -> listener.addRowUpdate(this, table, oldRow, newRow, diff));
    }

    private void addTableUpdate(TableUpdate planned) {
        TableUpdate update = schema == null ? planned : schema.trimUpdate(planned);
        if (changeSet instanceof ChangeSet.InMemory inMemory) {
            inMemory.addUpdate(update, isCatchingUp() || hasCascades);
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
}
