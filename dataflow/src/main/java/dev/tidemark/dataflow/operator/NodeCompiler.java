package dev.tidemark.dataflow.operator;

import com.google.common.base.Suppliers;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.CorrelatedAccess;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.ExtremeLookups;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.PlanValidator;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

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
        return compile(plan, List.of());
    }

    /** Compiles {@code plan} for loading by {@code keyColumns}, a result of {@link PlanAnalysis#findKeyColumns}. */
    Node compile(Plan plan, List<Integer> keyColumns) {
        return compile(plan, keyColumns, false);
    }

    /** {@code inConstant} tells whether an ancestor reads no table. */
    private Node compile(Plan plan, List<Integer> keyColumns, boolean inConstant) {
        boolean startsConstant = !inConstant && PlanAnalysis.isConstant(plan);
        Node node = compileOperator(plan, keyColumns, inConstant || startsConstant);
        return startsConstant ? ConstantNode.wrap(node) : node;
    }

    private Node compileOperator(Plan plan, List<Integer> keyColumns, boolean constant) {
        Supplier<Node> input = () -> compile(Plans.getInputs(plan).getFirst(), mapToInput(plan, keyColumns), constant);
        return switch (plan) {
            case Plan.Values values -> ConstantNode.compileValues(values);
            case Plan.Input _ ->
                new ConstantNode(execution -> execution.getEnvironment().openInput());
            case Plan.SystemScan scan -> ConstantNode.compileSystemScan(scan);
            case Plan.Scan scan -> compileScan(scan, keyColumns, ScanNode::createForRows);
            case Plan.Filter filter ->
                new FilterNode(input.get(), filter.predicate(), plan.types().size());
            case Plan.Project project
            when project.input() instanceof Plan.FlatMap flatMap ->
                compileProject(
                        project,
                        keyColumns,
                        new FlatMapNode(
                                compile(
                                        flatMap.input(),
                                        mapToInput(flatMap, mapToInput(project, keyColumns)),
                                        constant),
                                flatMap,
                                project));
            case Plan.Project project -> compileProject(project, keyColumns, input.get());
            case Plan.FlatMap flatMap -> new FlatMapNode(input.get(), flatMap, flatMap);
            case Plan.Ordinal(Plan.TopK sort, Integer sequenceId)
            when sort.isSort() && !constant ->
                new AscendingOrdinalNode(
                        input.get(), sort.order(), sequenceId, sort.types().size());
            case Plan.Ordinal ordinal ->
                new OrdinalNode(
                        input.get(),
                        ordinal.sequenceId(),
                        ordinal.input().types().size());
            case Plan.Union union ->
                new UnionNode(union.inputs().stream()
                        .map(branch -> compile(branch, keyColumns, constant))
                        .toList());
            case Plan.Join join -> compileJoin(join, keyColumns, constant);
            case Plan.Aggregate aggregate -> makeResumable(plan, compileAggregate(aggregate, keyColumns, input));
            case Plan.TopK topK when topK.isSort() -> new SortNode(input.get(), topK.order());
            case Plan.TopK topK ->
                PlanRewrites.pushTopKToScan(topK) instanceof Plan pushed
                        ? compileRewrite(plan, pushed, keyColumns, constant)
                        : makeResumable(plan, new TopKCompiler(this, catalog, topK).compile(keyColumns, input));
            case Plan.ViewScan scan -> {
                ViewFragment fragment = catalog.getFragment(scan.fragmentId());
                Node node = new ViewScanCompiler(this, catalog, scan, fragment).compile(keyColumns);
                yield fragment.layout() == null ? node : makeResumable(plan, node);
            }
        };
    }

    private Node compileRewrite(Plan original, Plan rewritten, List<Integer> keyColumns, boolean constant) {
        assert PlanValidator.validateRewrite(original, rewritten);
        return compile(rewritten, keyColumns, constant);
    }

    private Node compileProject(Plan.Project project, List<Integer> keyColumns, Node input) {
        Node rows = new ProjectNode(
                input, project.expressions(), project.input().types().size());
        List<Integer> columns =
                project.expressions().stream().map(Expressions::findColumn).toList();
        return keyColumns.isEmpty()
                        && project.input() instanceof Plan.Scan scan
                        && !(scan.access() instanceof AccessPath.Equal)
                        && !columns.contains(-1)
                        && columns.size() < scan.types().size()
                ? new ColumnScanNode(createAccess(scan, keyColumns), columns, rows)
                : rows;
    }

    private Node makeResumable(Plan grouping, Node stateful) {
        return new ResumableGroupsNode(stateful, Suppliers.memoize(() -> {
            List<Integer> keyColumns = analysis.findKeyColumns(grouping, PlanAnalysis.listColumns(grouping), false);
            return new ResumableGroupsNode.Lookup(
                    compile(Plans.getInputs(grouping).getFirst()),
                    compile(grouping, keyColumns),
                    mapToInput(grouping, keyColumns));
        }));
    }

    private static List<Integer> mapToInput(Plan plan, List<Integer> keyColumns) {
        return keyColumns.stream()
                .map(column -> Plans.findInputColumn(plan, column))
                .toList();
    }

    TableAccess createAccess(Plan.Scan scan, List<Integer> keyColumns) {
        return new TableAccess(
                catalog.getTable(scan.tableId()),
                scan.access(),
                LinearPlan.collapse(scan).getFilter(),
                keyColumns);
    }

    /** Returns the node that {@code reader} creates, followed by the scan's filter. */
    Node compileScan(Plan.Scan scan, List<Integer> keyColumns, Function<TableAccess, Node> reader) {
        Expression filter = LinearPlan.collapse(scan).getFilter();
        Node rows = reader.apply(createAccess(scan, keyColumns));
        return filter == null ? rows : new FilterNode(rows, filter, scan.types().size());
    }

    private Node compileJoin(Plan.Join join, List<Integer> keyColumns, boolean constant) {
        if (join.kind() == Plan.JoinKind.FULL) {
            return compileRewrite(join, PlanRewrites.expandFullJoin(join), keyColumns, constant);
        }
        if (!keyColumns.isEmpty()
                && keyColumns.getFirst() >= join.left().types().size()) {
            return compileRewrite(join, PlanRewrites.commuteInnerJoin(join), keyColumns, constant);
        }
        return compileJoinOver(join, constant).apply(compile(join.left(), keyColumns, constant));
    }

    /** Compiles everything of {@code join} but its left input. */
    UnaryOperator<Node> compileJoinOver(Plan.Join join, boolean constant) {
        CorrelatedAccess correlated = CorrelatedAccess.find(join, catalog);
        JoinMatcher matcher = new JoinMatcher(correlated == null ? join : correlated.join());
        Supplier<JoinInput> leftLookup = Suppliers.memoize(
                () -> compileJoinInput(join.left(), PlanAnalysis.listKeyColumns(join, true), constant));
        JoinInput byKeys = compileJoinInput(join.right(), PlanAnalysis.listKeyColumns(join, false), constant);
        JoinInput right = correlated == null ? byKeys : byKeys.withCorrelatedNode(compileCorrelatedInput(correlated));
        boolean opensRightEarly =
                correlated == null && right.keyPositions().isEmpty() && PlanAnalysis.isSelective(join.right());
        boolean rightConstant = PlanAnalysis.isConstant(join.right());
        return left -> new JoinNode(matcher, left, leftLookup, right, opensRightEarly, rightConstant);
    }

    private Node compileCorrelatedInput(CorrelatedAccess correlated) {
        LinearPlan rows = LinearPlan.collapse(correlated.join().right());
        Plan.Scan scan = (Plan.Scan) rows.getFilteredSource();
        return new ProjectNode(
                compileScan(scan, List.of(), access -> new CorrelatedScanNode(access, correlated)),
                rows.outputs(),
                scan.types().size());
    }

    private JoinInput compileJoinInput(Plan plan, List<Integer> joinColumns, boolean constant) {
        List<Integer> indexedColumns = analysis.findKeyColumns(plan, joinColumns, true);
        boolean indexed = !indexedColumns.isEmpty();
        List<Integer> keyColumns = indexed ? indexedColumns : analysis.findKeyColumns(plan, joinColumns, false);
        return new JoinInput(
                keyColumns.isEmpty() && !PlanAnalysis.isConstant(plan)
                        ? compileCounted(plan)
                        : compile(plan, keyColumns, constant),
                keyColumns.stream().map(joinColumns::indexOf).toList(),
                indexed,
                indexed && analysis.isResumable(plan),
                analysis.isStreaming(plan),
                null);
    }

    private Node compileAggregate(Plan.Aggregate aggregate, List<Integer> keyColumns, Supplier<Node> compiledInput) {
        AggregateLayout layout = AggregateLayout.of(aggregate);
        LinearPlan input = LinearPlan.collapse(aggregate.input());
        if (!(input.source() instanceof Plan.Scan scan) || isPrimaryKeyScan(scan)) {
            List<Expression> columns = new ArrayList<>(layout.keys());
            columns.add(new Expression.Constant(1L, SqlType.INT8));
            columns.addAll(layout.sums());
            Node rows = keyColumns.isEmpty() && !PlanAnalysis.isConstant(aggregate)
                    ? compileCounted(aggregate.input())
                    : compiledInput.get();
            Node additiveRows = new ProjectNode(rows, columns, input.outputs().size());
            boolean isParallel = keyColumns.isEmpty()
                    && input.source() instanceof Plan.Join
                    && analysis.isDrivenByScan(input.source());
            return new ReduceNode(
                    isParallel
                            ? ParallelJoinNode.create(
                                    additiveRows, layout, analysis.isResumableJoinOfTables(input.source()))
                            : additiveRows,
                    layout,
                    layout.keys().size(),
                    true);
        }
        if (aggregate.keys().isEmpty()
                && !ExtremeLookups.listExtremes(aggregate).isEmpty()) {
            return compileRewrite(aggregate, ExtremeLookups.replaceExtremes(aggregate, rest -> rest), List.of(), false);
        }
        List<Expression> keys = input.substituteAll(layout.keys());
        List<Integer> scanColumns =
                keyColumns.stream().map(keys::get).map(Expressions::findColumn).toList();
        Node additiveRows = ScanNode.createForAccumulation(
                createAccess((Plan.Scan) input.getFilteredSource(), scanColumns),
                new Accumulation(input.getFilter(), keys, input.substituteAll(layout.sums())),
                layout.countExtremeOnlyKeys());
        return new ReduceNode(
                additiveRows,
                new AggregateLayout(layout.groupWidth(), keys, layout.sums(), layout.outputs()),
                keys.size(),
                true);
    }

    /**
     * Compiles {@code plan} for loading all rows, and lets the replicas merge equal rows of the scan that drives its joins.
     * Each row then crosses the network and the joins once, with its count as the diff.
     */
    private Node compileCounted(Plan plan) {
        if (plan instanceof Plan.Join join && join.kind() != Plan.JoinKind.FULL && !PlanAnalysis.isConstant(join)) {
            return compileJoinOver(join, false).apply(compileCounted(join.left()));
        }
        LinearPlan rows = LinearPlan.collapse(plan);
        if (!mayRepeatRows(rows)) {
            return compile(plan);
        }
        Node counted = ScanNode.createForAccumulation(
                createAccess((Plan.Scan) rows.getFilteredSource(), List.of()),
                new Accumulation(rows.getFilter(), rows.outputs(), List.of()),
                0);
        return new RepeatRowsNode(counted, rows.outputs().size(), rows.outputs().size());
    }

    /** Returns whether {@code rows} are some columns, without the primary key, of a large selection that cannot fail. */
    private boolean mayRepeatRows(LinearPlan rows) {
        List<Integer> columns =
                rows.outputs().stream().map(Expressions::findColumn).toList();
        return rows.source() instanceof Plan.Scan scan
                && !(scan.access() instanceof AccessPath.Equal)
                && !columns.contains(-1)
                && !columns.containsAll(catalog.getTable(scan.tableId()).primaryKey())
                && rows.conjuncts().stream().noneMatch(LinearPlan::canFail);
    }

    /** Such a scan reads few rows, and reading them unreduced lets the sequencer re-evaluate the statement. */
    boolean isPrimaryKeyScan(Plan.Scan scan) {
        return TableAccess.isPrimaryKeyAccess(catalog.getTable(scan.tableId()), scan.access());
    }
}
