package dev.tidemark.dataflow.operator;

import com.google.common.base.Suppliers;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.view.AggregateLayout;
import dev.tidemark.sql.view.ExtremeLookups;
import dev.tidemark.sql.view.LinearPlan;
import dev.tidemark.sql.view.ViewFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Chooses the operators for a plan. */
public final class NodeCompiler {
    private final Catalog catalog;
    private final PlanAnalysis analysis;

    public NodeCompiler(Catalog catalog) {
        this.catalog = catalog;
        this.analysis = new PlanAnalysis(catalog);
    }

    /** Returns a node that loads all rows of {@code plan}. */
    public Node compile(Plan plan) {
        return compile(plan, List.of(), false);
    }

    Node compile(Plan plan, List<Integer> keyColumns) {
        return compile(plan, keyColumns, false);
    }

    /**
     * Compiles {@code plan} for loading by {@code keyColumns}, a result of {@link PlanAnalysis#findKeyColumns}.
     *
     * @param inConstant whether an ancestor reads no table
     */
    private Node compile(Plan plan, List<Integer> keyColumns, boolean inConstant) {
        boolean startsConstant = !inConstant && PlanAnalysis.isConstant(plan);
        Node node = compileOperator(plan, keyColumns, inConstant || startsConstant);
        return startsConstant ? ConstantNode.wrap(node) : node;
    }

    private Node compileOperator(Plan plan, List<Integer> keyColumns, boolean constant) {
        return switch (plan) {
            case Plan.Values values -> ConstantNode.compileValues(values);
            case Plan.Input _ ->
                new ConstantNode(execution -> execution.getEnvironment().openInput());
            case Plan.SystemScan scan -> ConstantNode.compileSystemScan(scan);
            case Plan.Scan scan -> compileScan(scan, keyColumns, ScanNode::createForRows);
            case Plan.Filter filter ->
                new FilterNode(
                        compileInput(plan, keyColumns, constant),
                        filter.predicate(),
                        plan.types().size());
            case Plan.Project project ->
                new ProjectNode(
                        compileInput(plan, keyColumns, constant),
                        project.expressions(),
                        project.input().types().size());
            case Plan.FlatMap flatMap -> new FlatMapNode(compileInput(plan, keyColumns, constant), flatMap);
            case Plan.Ordinal ordinal ->
                new OrdinalNode(
                        compileInput(plan, keyColumns, constant),
                        ordinal.sequenceId(),
                        ordinal.input().types().size());
            case Plan.Union union ->
                new UnionNode(union.inputs().stream()
                        .map(input -> compile(input, keyColumns, constant))
                        .toList());
            case Plan.Join join -> compileJoin(join, keyColumns, constant);
            case Plan.Aggregate aggregate -> makeResumable(plan, compileAggregate(aggregate, keyColumns, constant));
            case Plan.TopK topK -> makeResumable(plan, compileTopK(topK, keyColumns, constant));
            case Plan.ViewScan scan -> {
                ViewFragment fragment = catalog.getFragment(scan.fragmentId());
                Node node = new ViewScanCompiler(this, analysis, scan, fragment).compile(keyColumns);
                yield fragment.layout() == null ? node : makeResumable(plan, node);
            }
        };
    }

    private Node makeResumable(Plan grouping, Node stateful) {
        return new ResumableGroupsNode(stateful, Suppliers.memoize(() -> {
            List<Integer> keyColumns = analysis.findKeyColumns(grouping, PlanAnalysis.listColumns(grouping), false);
            List<Integer> inputColumns = mapToInput(grouping, keyColumns);
            return new ResumableGroupsNode.Lookup(
                    compile(Plans.getInputs(grouping).getFirst()), compile(grouping, keyColumns), inputColumns);
        }));
    }

    private Node compileInput(Plan plan, List<Integer> keyColumns, boolean constant) {
        return compile(Plans.getInputs(plan).getFirst(), mapToInput(plan, keyColumns), constant);
    }

    private static List<Integer> mapToInput(Plan plan, List<Integer> keyColumns) {
        return keyColumns.stream()
                .map(column -> Plans.findInputColumn(plan, column))
                .toList();
    }

    private Node compileScan(Plan.Scan scan, List<Integer> keyColumns, Function<TableAccess, Node> reader) {
        Expression filter = LinearPlan.collapse(scan).getFilter();
        Node rows = reader.apply(new TableAccess(catalog.getTable(scan.tableId()), scan.access(), filter, keyColumns));
        return filter == null ? rows : new FilterNode(rows, filter, scan.types().size());
    }

    private Node compileJoin(Plan.Join join, List<Integer> keyColumns, boolean constant) {
        if (join.kind() == Plan.JoinKind.FULL) {
            return compile(PlanRewrites.expandFullJoin(join), keyColumns, constant);
        }
        if (!keyColumns.isEmpty()
                && keyColumns.getFirst() >= join.left().types().size()) {
            return compile(PlanRewrites.commuteInnerJoin(join), keyColumns, constant);
        }
        JoinInput right = compileJoinInput(join.right(), PlanAnalysis.listKeyColumns(join, false), constant);
        return new JoinNode(
                new JoinMatcher(join),
                compile(join.left(), keyColumns, constant),
                Suppliers.memoize(
                        () -> compileJoinInput(join.left(), PlanAnalysis.listKeyColumns(join, true), constant)),
                right,
                right.keyPositions().isEmpty() && PlanAnalysis.isSelective(join.right()),
                PlanAnalysis.isConstant(join.right()));
    }

    private JoinInput compileJoinInput(Plan plan, List<Integer> joinColumns, boolean constant) {
        List<Integer> indexedColumns = analysis.findKeyColumns(plan, joinColumns, true);
        boolean indexed = !indexedColumns.isEmpty();
        List<Integer> keyColumns = indexed ? indexedColumns : analysis.findKeyColumns(plan, joinColumns, false);
        return new JoinInput(
                compile(plan, keyColumns, constant),
                keyColumns.stream().map(joinColumns::indexOf).toList(),
                indexed,
                indexed && analysis.isResumable(plan),
                analysis.isStreaming(plan));
    }

    private Node compileAggregate(Plan.Aggregate aggregate, List<Integer> keyColumns, boolean constant) {
        AggregateLayout layout = AggregateLayout.of(aggregate);
        LinearPlan input = LinearPlan.collapse(aggregate.input());
        Node additiveRows;
        if (input.source() instanceof Plan.Scan scan && !isPrimaryKeyScan(scan)) {
            if (aggregate.keys().isEmpty()
                    && !ExtremeLookups.listExtremes(aggregate).isEmpty()) {
                return compile(ExtremeLookups.replaceExtremes(aggregate, rest -> rest), keyColumns, constant);
            }
            Expression filter = input.getFilter();
            List<Expression> keys = input.substituteAll(layout.keys());
            List<Integer> scanColumns = keyColumns.stream()
                    .map(keys::get)
                    .map(Expressions::findColumn)
                    .toList();
            additiveRows = ScanNode.createForAccumulation(
                    new TableAccess(catalog.getTable(scan.tableId()), scan.access(), filter, scanColumns),
                    new Accumulation(filter, keys, input.substituteAll(layout.sums())));
            layout = new AggregateLayout(layout.groupWidth(), keys, layout.sums(), layout.outputs());
        } else {
            List<Expression> columns = new ArrayList<>(layout.keys());
            columns.add(new Expression.Constant(1L, SqlType.INT8));
            columns.addAll(layout.sums());
            additiveRows = new ProjectNode(
                    compileInput(aggregate, keyColumns, constant),
                    columns,
                    input.outputs().size());
        }
        return new ReduceNode(additiveRows, layout, layout.keys().size(), true);
    }

    private Node compileTopK(Plan.TopK topK, List<Integer> keyColumns, boolean constant) {
        Plan pushed = PlanRewrites.pushTopKToScan(topK);
        if (pushed != null) {
            return compile(pushed, keyColumns, constant);
        }
        int width = topK.types().size();
        RowWindow window = RowWindow.compile(topK);
        boolean ungrouped = topK.groupColumns().isEmpty();
        if (topK.input() instanceof Plan.Scan scan && !isPrimaryKeyScan(scan)) {
            TableDefinition table = catalog.getTable(scan.tableId());
            List<SortKey> order = RowOrder.appendColumns(topK.order(), table.primaryKey());
            Node input = compileScan(scan, keyColumns, access -> {
                TopRowsNode topRows = new TopRowsNode(access, order, window);
                if (ungrouped) {
                    return topRows;
                }
                return TableAccess.hasIndexForGroups(
                                table, topK.groupColumns(), order.getFirst().column())
                        ? new GroupedTopRowsNode(topRows, topK.groupColumns())
                        : ScanNode.createForRows(access);
            });
            return new TopKNode(
                    input,
                    width,
                    topK.groupColumns(),
                    order,
                    window,
                    ungrouped && topK.order().isEmpty(),
                    true);
        }
        return new TopKNode(
                compileInput(topK, keyColumns, constant),
                width,
                topK.groupColumns(),
                RowOrder.appendColumns(topK.order(), PlanAnalysis.listColumns(topK)),
                window,
                ungrouped && topK.order().isEmpty(),
                false);
    }

    /** Such a scan reads few rows, and reading them unreduced lets the sequencer re-evaluate the statement. */
    private boolean isPrimaryKeyScan(Plan.Scan scan) {
        return TableAccess.isPrimaryKeyAccess(catalog.getTable(scan.tableId()), scan.access());
    }
}
