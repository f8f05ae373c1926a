package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes the reads of a view fragment's stored copies for one {@link Plan.ViewScan}. Any thread may use it. */
final class FragmentCopies {
    private final ViewFragment fragment;
    private final TableDefinition.Index copy;
    private final TableAccess access;

    /** The position in the copy's rows of each column of an additive row. */
    private final List<Integer> positions;

    /** The conjuncts that select whole groups, over the copy's key columns. */
    private final @Nullable Expression storedFilter;

    FragmentCopies(ViewFragment fragment, Plan.ViewScan scan, List<Integer> keyColumns) {
        this.fragment = fragment;
        this.access = new TableAccess(fragment.table(), scan.access(), null, keyColumns);
        List<Integer> prefix = keyColumns.isEmpty()
                ? scan.access().getColumns()
                : TableRead.findIndexPrefix(fragment.table(), scan.access(), keyColumns);
        List<TableDefinition.Index> copies = fragment.table().indexes();
        this.copy = copies.stream()
                .filter(index -> startsWith(index, prefix))
                .findFirst()
                .orElse(copies.getFirst());
        List<Integer> keyOrder = fragment.getKeyOrder(copy);
        this.positions = IntStream.range(0, fragment.getAdditiveWidth())
                .mapToObj(column -> column < keyOrder.size() ? keyOrder.indexOf(column) : column)
                .toList();
        List<Expression> conjuncts = fragment.selectKeyConjuncts(scan.filter());
        this.storedFilter = conjuncts.isEmpty()
                ? null
                : Expressions.remapColumns(Expressions.combineConjuncts(conjuncts), positions::get);
    }

    TableDefinition.Index getCopy() {
        return copy;
    }

    /** Returns an additive row of the copy with its keys in the fragment's own order. */
    Row restoreKeyOrder(Row storedRow) {
        return copy == fragment.table().indexes().getFirst()
                ? storedRow
                : Row.of(positions.stream().map(storedRow::get).toArray());
    }

    /** The inverse of {@link #restoreKeyOrder}. */
    Row toStoredOrder(Row additiveRow) {
        if (copy == fragment.table().indexes().getFirst()) {
            return additiveRow;
        }
        @Nullable Object[] values = new Object[positions.size()];
        for (int column = 0; column < values.length; column++) {
            values[positions.get(column)] = additiveRow.get(column);
        }
        return Row.of(values);
    }

    /** Returns the read of the table that holds the copy of a fragment that is not local, for {@code keys} or for all rows. */
    ReadSpec createTableSpec(@Nullable List<Row> keys, StatementContext context) {
        KeyCondition condition = keys == null ? access.evaluateAccessPath(context) : access.createLookup(keys, context);
        return new ReadSpec(copy.id(), toStoredCondition(condition), bindFilter(context), null);
    }

    /**
     * Returns the scan of the additive rows of a local fragment. Each read also describes the same rows in terms of the
     * base table, for read sets and for replicas that are still building the copy.
     */
    Node createLocalScan(Plan.ViewScan scan) {
        LinearPlan rows = LinearPlan.collapse(scan.rows());
        LinearPlan allRows = LinearPlan.collapse(fragment.rows());
        LinearPlan selected =
                allRows.addFilter(Expressions.combineConjuncts(fragment.selectKeyConjuncts(scan.filter())));
        Accumulation accumulation = fragment.createAccumulation(copy, selected.getFilter(), allRows.outputs());
        int tableId = ((Plan.Scan) allRows.source()).tableId();
        AccessPathEvaluator baseAccess = new AccessPathEvaluator(
                rows.source() instanceof Plan.Scan base ? base.access() : new AccessPath.Full());
        List<Integer> outputColumns =
                allRows.outputs().stream().map(Expressions::findColumn).toList();
        Node additiveRows = new ScanNode(access, (condition, context) -> {
            Accumulation bound = ScanNode.bindAccumulation(accumulation, context);
            List<Integer> baseColumns = mapColumns(condition.getColumns(), outputColumns);
            return new ReadSpec(
                    tableId,
                    baseColumns.isEmpty() || baseColumns.contains(-1)
                            ? baseAccess.evaluate(context)
                            : condition.withColumns(baseColumns),
                    bound.filter(),
                    new ReadSpec.Accumulate(
                            bound,
                            new ReadSpec.StoredAccumulation(
                                    copy.id(), toStoredCondition(condition), bindFilter(context))));
        });
        if (copy == fragment.table().indexes().getFirst()) {
            return additiveRows;
        }
        return new LinearNode(additiveRows) {
            @Override
            UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
                return execution.mapUpdates(
                        updates,
                        (update, output) -> output.add(new Update(restoreKeyOrder(update.row()), update.diff())));
            }
        };
    }

    private KeyCondition toStoredCondition(KeyCondition condition) {
        return condition.withColumns(mapColumns(condition.getColumns(), positions));
    }

    private static List<Integer> mapColumns(List<Integer> columns, List<Integer> mapping) {
        return columns.size() == 1
                ? List.of(mapping.get(columns.getFirst()))
                : columns.stream().map(mapping::get).toList();
    }

    private @Nullable Expression bindFilter(StatementContext context) {
        return storedFilter == null ? null : ConstantFolder.bindContext(storedFilter, context);
    }

    private static boolean startsWith(TableDefinition.Index index, List<Integer> prefix) {
        return Collections.indexOfSubList(index.columns(), prefix) == 0;
    }
}
