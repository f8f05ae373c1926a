package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSizeLimit;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the additive rows that a maintainer adds to one stored copy of a view fragment. Any thread may use it. */
public final class FragmentChanges {
    /** The keys leave room for a count of up to 63, which takes two bytes. */
    private static final int MAX_STORED_KEY_BYTES = Limits.MAX_ROW_BYTES - 2;

    /** The encoding of a value is at most this many times its {@link RowSizeLimit#measureValue size}. */
    private static final int MAX_ENCODING_FACTOR = 32;

    /** {@link #requiresRecomputation} holds for this. */
    private static final SqlError RETRACTED_ERROR =
            SqlError.of(SqlState.SNAPSHOT_TOO_OLD, "a row that fails an input of the view's join has changed");

    private final ViewFragment fragment;
    private final Plan plan;
    private final TableDefinition.Index copy;
    private final Node rows;
    private final List<SqlType> rowTypes;

    /** Whether {@link #rows} yields additive rows that the replicas of the input have summed, and not the input rows. */
    private final boolean isAccumulatedByReplicas;

    private final Set<Integer> divisibleTableIds = new HashSet<>();

    public FragmentChanges(ViewFragment fragment, TableDefinition.Index copy, Catalog catalog) {
        this.fragment = fragment;
        this.copy = copy;
        this.rowTypes = fragment.rows().types();
        NodeCompiler compiler = new NodeCompiler(catalog);
        this.plan = Optimizer.replan(fragment.rows(), catalog);
        LinearPlan linear = LinearPlan.collapse(plan);
        // Replicas would count an error in its group, while readers look for errors in one row.
        this.isAccumulatedByReplicas = linear.source() instanceof Plan.Scan
                && fitsTableRow(linear.outputs().subList(0, fragment.keyWidth()))
                && Stream.concat(linear.conjuncts().stream(), linear.outputs().stream())
                        .noneMatch(LinearPlan::canFail);
        this.rows = isAccumulatedByReplicas
                ? ScanNode.createForAccumulation(
                        compiler.createAccess((Plan.Scan) linear.getFilteredSource(), List.of()),
                        fragment.createAccumulation(copy, linear.getFilter(), linear.outputs()),
                        0)
                : compiler.compile(plan);
        // A look-up in another view reads changes too, and needs all of them.
        if (!isAccumulatedByReplicas && !Plans.containsNode(plan, Plan.ViewScan.class::isInstance)) {
            Set<Integer> indivisibleIds = new HashSet<>();
            classifyTables(plan, divisibleTableIds, indivisibleIds);
            divisibleTableIds.removeAll(indivisibleIds);
        }
    }

    /** Adds the tables in whose rows {@code plan} is linear to {@code linearIds}, and the others to {@code otherIds}. */
    private static void classifyTables(Plan plan, Set<Integer> linearIds, Set<Integer> otherIds) {
        switch (plan) {
            case Plan.Scan scan -> linearIds.add(scan.tableId());
            case Plan.Join join
            when join.kind() != Plan.JoinKind.FULL -> {
                classifyTables(join.left(), linearIds, otherIds);
                classifyTables(join.right(), join.kind() == Plan.JoinKind.INNER ? linearIds : otherIds, otherIds);
            }
            case Plan.Filter _, Plan.Project _, Plan.FlatMap _, Plan.Union _ ->
                Plans.getInputs(plan).forEach(input -> classifyTables(input, linearIds, otherIds));
            default -> Plans.getInputs(plan).forEach(input -> classifyTables(input, otherIds, otherIds));
        }
    }

    /**
     * Returns the tables whose changes may be divided among several calls of {@link #computeChanges}. The results add up, if one
     * of the calls also gets all changes of the other tables.
     */
    public Set<Integer> getDivisibleTableIds() {
        return Collections.unmodifiableSet(divisibleTableIds);
    }

    /** Returns the tables whose rows determine those of the fragment, including the inputs of the views that it reads. */
    public Set<Integer> collectInputTableIds() {
        Set<Integer> tableIds = new TreeSet<>();
        Plans.visitNodes(plan, node -> {
            if (node instanceof Plan.Scan scan) {
                tableIds.add(scan.tableId());
            }
        });
        return tableIds;
    }

    /**
     * Returns whether {@code failure} means that a range of changes is no longer retained, too large to hold, or not enough to go by, or
     * has a row that overflows the stack and may have been corrected since.
     */
    public static boolean requiresRecomputation(Throwable failure) {
        SqlState state = SqlError.fromFailure(failure).state();
        return state == SqlState.SNAPSHOT_TOO_OLD
                || state == SqlState.OUT_OF_MEMORY
                || state == SqlState.STATEMENT_TOO_COMPLEX;
    }

    /** Returns what brings a copy that reflects {@code progress} to {@code timestamp}. */
    public UpdateCursor computeChanges(Environment environment, long progress, long timestamp) {
        Execution execution = new Execution(environment, true);
        Operator operator = rows.start(execution);
        operator.resume();
        return accumulate(
                refuseRetractedErrors(operator.advance(progress, timestamp), fragment, rowTypes.size(), execution),
                execution);
    }

    /**
     * Returns {@code changes}, which have {@code width} columns, but requires a recomputation if one retracts an error that the copy may
     * never have counted. That would cancel the error of a row that still fails.
     */
    static UpdateCursor refuseRetractedErrors(
            UpdateCursor changes, ViewFragment fragment, int width, Execution execution) {
        return execution.mapUpdates(changes, (update, output) -> {
            if (update.diff() < 0 && ErrorRows.isError(update.row(), width) && doErrorsDependOnJoinOrder(fragment)) {
                throw SqlException.createAbort(RETRACTED_ERROR);
            }
            output.add(update);
        });
    }

    /** A join counts the error of a left row once, and that of a right row once per match. Indexes and a read's keys decide the order. */
    private static boolean doErrorsDependOnJoinOrder(ViewFragment fragment) {
        return Plans.containsNode(fragment.rows(), Plan.Join.class::isInstance)
                && (ViewScanCompiler.canInputFail(fragment.rows())
                        || Plans.containsNode(fragment.rows(), Plan.ViewScan.class::isInstance));
    }

    /** Returns whether the copy has errors that another join order than this one may have counted, so that no change would retract them. */
    public boolean hasErrorsOfAnotherPlan(@Nullable FragmentChanges previous, DataSource source, long timestamp) {
        return (previous == null || !previous.plan.equals(plan))
                && doErrorsDependOnJoinOrder(fragment)
                && StoredErrors.open(source, copy.id(), fragment.keyWidth(), timestamp)
                        .hasErrors();
    }

    /** Returns what brings the copy, whatever it holds at {@code timestamp}, to that timestamp. It needs no history. */
    public UpdateCursor computeRebuild(Environment environment, long timestamp) {
        Execution execution = new Execution(environment, false);
        UpdateCursor retractions = execution.mapUpdates(
                environment.getSource().read(ReadSpec.of(copy.id(), KeyCondition.ALL), timestamp),
                (update, output) ->
                        output.add(new Update(AdditiveRows.multiply(update.row(), -1, fragment.keyWidth()), 1)));
        return Cursors.concatenate(
                List.of(retractions, accumulate(rows.start(execution).loadRows(null, timestamp), execution)));
    }

    /** Returns whether {@code keys} repeat no column, and so are about as large as the row that they come from at most. */
    private static boolean fitsTableRow(List<Expression> keys) {
        List<Integer> columns =
                keys.stream().flatMap(FragmentChanges::listCopiedColumns).toList();
        return Set.copyOf(columns).size() == columns.size();
    }

    private static Stream<Integer> listCopiedColumns(Expression value) {
        if (value instanceof Expression.Column column) {
            return Stream.of(column.index());
        }
        return value.type().equals(SqlType.BOOLEAN)
                ? Stream.empty()
                : Expressions.getChildren(value).stream().flatMap(FragmentChanges::listCopiedColumns);
    }

    private boolean isStorable(Row row) {
        long byteCount = RowSizeLimit.measureColumns(row, fragment.keyWidth());
        return byteCount <= MAX_STORED_KEY_BYTES / MAX_ENCODING_FACTOR
                || (byteCount <= MAX_STORED_KEY_BYTES
                        && row.slice(0, fragment.keyWidth()).getEncoded().length <= MAX_STORED_KEY_BYTES);
    }

    private UpdateCursor accumulate(UpdateCursor updates, Execution execution) {
        if (isAccumulatedByReplicas) {
            return Cursors.withCloseAction(updates, execution::close);
        }
        Accumulator accumulator =
                new Accumulator(fragment.createAccumulation(copy, null, LinearPlan.createColumns(rowTypes)));
        UpdateCursor validRows = execution.mapUpdates(updates, (update, output) -> {
            if (ErrorRows.isError(update.row(), rowTypes.size())) {
                accumulator.addUngroupedError(ErrorRows.getError(update.row()), update.diff());
            } else if (!isStorable(update.row())) {
                // Readers evaluate the definition of a copy that has errors, so they never report this one.
                accumulator.addUngroupedError(RowSizeLimit.VIEW.createError(), update.diff());
            } else {
                output.add(update);
            }
        });
        return Cursors.withCloseAction(accumulator.accumulate(validRows), execution::close);
    }
}
