package dev.tidemark.dataflow.operator;

import com.google.common.base.Suppliers;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.physical.PhysicalPlanner;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates the node of each operator of a {@link PhysicalPlan}, and compiles its expressions. It makes no choice of its own. */
final class NodeCompiler {
    private final Catalog catalog;

    /** Only the joins of a write keep an {@link OperandIndex}. In a dataflow that runs indefinitely it would grow to a copy of its table. */
    private final boolean isWrite;

    private final @Nullable PlanProfile profile;

    NodeCompiler(Catalog catalog) {
        this(catalog, false, null);
    }

    NodeCompiler(Catalog catalog, boolean isWrite, @Nullable PlanProfile profile) {
        this.profile = profile;
        this.catalog = catalog;
        this.isWrite = isWrite;
    }

    /** Returns a node that loads all rows of {@code plan}, which is a part of a view's definition. */
    Node compile(Plan plan) {
        return compile(plan, List.of());
    }

    /** As {@link #compile(Plan)}, for loading by {@code keyColumns}. */
    Node compile(Plan plan, List<Integer> keyColumns) {
        return compile(new PhysicalPlanner(catalog).planLoad(plan, keyColumns));
    }

    Node compile(PhysicalPlan plan) {
        return measureNode(plan, compileOperator(plan));
    }

    /** Only the plan of an EXPLAIN ANALYZE has a profile, so no other has nodes that count. */
    private Node measureNode(Object operator, Node node) {
        return profile == null ? node : profile.measureNode(operator, node);
    }

    private Node compileOperator(PhysicalPlan plan) {
        return switch (plan) {
            case PhysicalPlan.Project project ->
                compileStep(project).apply(compileForConsumers(project.input(), project.expressions()));
            case PhysicalPlan.Step step -> compileStep(step).apply(compile(step.input()));
            case PhysicalPlan.Values values -> ConstantNode.compileValues(values.plan());
            case PhysicalPlan.Input _ ->
                new ConstantNode(execution -> execution.getEnvironment().openInput());
            case PhysicalPlan.SystemScan scan -> ConstantNode.compileSystemScan(scan.plan());
            case PhysicalPlan.Constant constant -> ConstantNode.wrap(compile(constant.input()));
            case PhysicalPlan.Scan(TableRead read) -> addFilter(read, ScanNode.createForRows(new TableAccess(read)));
            case PhysicalPlan.ComputedLookup lookup -> addFilter(lookup.read(), ScanNode.createForComputedKeys(lookup));
            case PhysicalPlan.ColumnScan scan ->
                new ColumnScanNode(new TableAccess(scan.read()), scan.columns(), compile(scan.wholeRows()));
            case PhysicalPlan.CountedScan scan -> compileCountedScan(scan);
            case PhysicalPlan.CorrelatedScan scan ->
                addFilter(scan.read(), new CorrelatedScanNode(new TableAccess(scan.read()), scan.access()));
            case PhysicalPlan.TopRowsScan scan -> compileTopRows(scan);
            case PhysicalPlan.RankedScan scan -> compileRankedScan(scan);
            case PhysicalPlan.OrderedSteps ordered ->
                new TopRowsNode(
                        new TableAccess(ordered.scan().read()),
                        ordered.scan().order(),
                        RowWindow.compile(ordered.topK()),
                        compileSteps(ordered.steps()),
                        ordered.scan().aggregate() == null
                                ? null
                                : createAccumulation(
                                        ordered.scan().read(), ordered.scan().aggregate()));
            case PhysicalPlan.LateralTopRows lateral -> new LateralTopRowsNode(compile(lateral.left()), lateral);
            case PhysicalPlan.OrderedScan _ ->
                throw new IllegalArgumentException("an OrderedScan must be below an OrderedSteps");
            case PhysicalPlan.ViewRead read ->
                new ViewScanCompiler(
                                this,
                                catalog,
                                read.scan(),
                                catalog.getFragment(read.scan().fragmentId()))
                        .compile(read);
            case PhysicalPlan.ViewPage page ->
                new ViewPageNode(page, RowWindow.compile(page.topK()), compile(page.allRows()), catalog, this::compile);
            case PhysicalPlan.Union union ->
                new UnionNode(union.inputs().stream().map(this::compile).toList());
            case PhysicalPlan.Ordinal ordinal -> compileOrdinal(ordinal);
            case PhysicalPlan.SkipConflicts skip ->
                new SkipConflictsNode(compile(skip.input()), skip.order(), skip.keys(), skip.width());
            case PhysicalPlan.Sort sort -> new SortNode(compile(sort.input()), sort.order());
            case PhysicalPlan.TopK topK -> compileTopK(topK);
            case PhysicalPlan.Aggregate aggregate -> compileAggregate(aggregate);
            case PhysicalPlan.ScanAggregate aggregate -> compileScanAggregate(aggregate);
            case PhysicalPlan.ResumableGroups groups ->
                new ResumableGroupsNode(compile(groups.stateful()), Suppliers.memoize(() -> {
                    PhysicalPlan.GroupLookup lookup = groups.lookup().get();
                    return new ResumableGroupsNode.Lookup(
                            compile(lookup.input()),
                            lookup.keyedInput() == null ? null : compile(lookup.keyedInput()),
                            compile(lookup.groups()),
                            lookup.keyColumns());
                }));
        };
    }

    TableAccess createAccess(Plan.Scan scan, List<Integer> keyColumns) {
        return new TableAccess(TableRead.of(scan, keyColumns, catalog));
    }

    /** Replicas may return rows that the filter rejects; see {@link ScanNode}. */
    private static Node addFilter(TableRead read, Node rows) {
        return read.filter() == null ? rows : new FilterNode(rows, read.filter(), read.width());
    }

    /** Compiles {@code step} as a function of the node of its input. */
    private UnaryOperator<Node> compileStep(PhysicalPlan.Step step) {
        return switch (step) {
            case PhysicalPlan.Filter filter -> input -> new FilterNode(input, filter.predicate(), filter.width());
            case PhysicalPlan.Project project ->
                input -> new ProjectNode(input, project.expressions(), project.inputWidth());
            case PhysicalPlan.FlatMap flatMap -> input -> new FlatMapNode(input, flatMap.plan(), flatMap.consumer());
            case PhysicalPlan.Join join ->
                compileJoin(join, () -> LinearPlan.createColumns(join.plan().types()));
        };
    }

    /** Compiles {@code plan} for a projection, so that it may omit changes that cancel in the values of {@code consumers}. */
    private Node compileForConsumers(PhysicalPlan plan, List<Expression> consumers) {
        return switch (plan) {
            case PhysicalPlan.Filter filter -> {
                List<Expression> expressions = new ArrayList<>(consumers);
                expressions.add(filter.predicate());
                yield measureNode(plan, compileStep(filter).apply(compileForConsumers(filter.input(), expressions)));
            }
            case PhysicalPlan.Join join ->
                measureNode(plan, compileJoin(join, () -> consumers).apply(compile(join.input())));
            default -> compile(plan);
        };
    }

    private UnaryOperator<Node> compileJoin(PhysicalPlan.Join join, Supplier<List<Expression>> consumers) {
        JoinMatcher matcher = new JoinMatcher(join.plan());
        Supplier<JoinInput> leftLookup =
                Suppliers.memoize(() -> compileJoinSide(join.leftLookup().get(), null));
        JoinInput right = compileJoinSide(join.right(), join.correlatedRight());
        // Whether a left row has any match depends on all right rows.
        Supplier<@Nullable JoinThresholds> leftThresholds = () ->
                isWrite && !matcher.testsExistence() ? JoinThresholds.create(join.plan(), consumers.get(), true) : null;
        Supplier<@Nullable JoinThresholds> rightThresholds =
                () -> isWrite ? JoinThresholds.create(join.plan(), consumers.get(), false) : null;
        return left -> new JoinNode(
                join.plan(),
                matcher,
                left,
                leftLookup,
                right,
                join.opensRightEarly(),
                join.rightConstant(),
                isWrite,
                leftThresholds,
                rightThresholds);
    }

    /** Compiles {@code plan} as a function of the node that stands for its {@link PhysicalPlan.OrderedScan}. */
    private UnaryOperator<Node> compileSteps(PhysicalPlan plan) {
        UnaryOperator<Node> steps = compileLastStep(plan);
        return profile == null ? steps : scan -> measureNode(plan, steps.apply(scan));
    }

    private UnaryOperator<Node> compileLastStep(PhysicalPlan plan) {
        if (plan instanceof PhysicalPlan.OrderedScan scan) {
            return rows -> scan.aggregate() == null ? addFilter(scan.read(), rows) : reduceRows(rows, scan.aggregate());
        }
        if (plan instanceof PhysicalPlan.Aggregate aggregate) {
            UnaryOperator<Node> input = compileSteps(aggregate.input());
            List<Expression> columns = listAdditiveColumns(AggregateLayout.of(aggregate.plan()));
            int inputWidth = aggregate.plan().input().types().size();
            return scan -> reduceRows(new ProjectNode(input.apply(scan), columns, inputWidth), aggregate.plan());
        }
        PhysicalPlan.Step step = (PhysicalPlan.Step) plan;
        UnaryOperator<Node> below = compileSteps(step.input());
        UnaryOperator<Node> operator = compileStep(step);
        return scan -> operator.apply(below.apply(scan));
    }

    private JoinInput compileJoinSide(PhysicalPlan.JoinSide side, @Nullable PhysicalPlan correlated) {
        return new JoinInput(
                compile(side.plan()),
                side.keyPositions(),
                side.indexed(),
                side.resumable(),
                side.streaming(),
                correlated == null ? null : compile(correlated));
    }

    private static Node compileCountedScan(PhysicalPlan.CountedScan scan) {
        List<Expression> keys = new ArrayList<>(scan.outputs());
        List<Expression> sums = new ArrayList<>();
        for (int column : scan.summedColumns()) {
            sums.add(keys.set(column, new Expression.IsNull(keys.get(column))));
        }
        Node additiveRows = ScanNode.createForAccumulation(
                new TableAccess(scan.read()), new Accumulation(scan.read().filter(), keys, sums), 0);
        return new RepeatRowsNode(additiveRows, keys.size(), keys.size(), scan.summedColumns());
    }

    private static Node compileTopRows(PhysicalPlan.TopRowsScan scan) {
        TopRowsNode topRows =
                new TopRowsNode(new TableAccess(scan.read()), scan.order(), RowWindow.compile(scan.topK()));
        List<Integer> groupColumns = scan.topK().groupColumns();
        if (!groupColumns.isEmpty()) {
            return addFilter(scan.read(), new GroupedTopRowsNode(topRows, groupColumns));
        }
        if (scan.read().findOrderedColumns(scan.order()).isEmpty()) {
            return addFilter(scan.read(), topRows);
        }
        Node firstRows = addFilter(scan.read(), topRows.useHintsForLongWindows());
        return scan.topK().offset() == null ? firstRows : new OffsetSkipNode(topRows, firstRows);
    }

    private Node compileRankedScan(PhysicalPlan.RankedScan scan) {
        Node topRows = ScanNode.createForTopRows(
                new TableAccess(scan.read()), scan.projection(), scan.order(), RowWindow.compile(scan.topK()));
        return new SnapshotChoiceNode(
                compile(scan.allRows()),
                new ProjectNode(
                        addFilter(scan.read(), topRows),
                        scan.projection(),
                        scan.read().width()));
    }

    private Node compileOrdinal(PhysicalPlan.Ordinal ordinal) {
        Node input = compile(ordinal.input());
        int inputWidth = ordinal.plan().input().types().size();
        Integer sequenceId = ordinal.plan().sequenceId();
        OrdinalSelection selection =
                new OrdinalSelection(inputWidth, ordinal.plan().conditionColumn());
        return ordinal.order() == null
                ? new OrdinalNode(input, sequenceId, selection)
                : new AscendingOrdinalNode(input, ordinal.order(), sequenceId, selection);
    }

    private Node compileTopK(PhysicalPlan.TopK topK) {
        Plan.TopK plan = topK.plan();
        boolean unordered = plan.groupColumns().isEmpty() && plan.order().isEmpty();
        TopKNode node = new TopKNode(
                compile(topK.input()),
                plan.types().size(),
                plan.groupColumns(),
                topK.order(),
                RowWindow.compile(plan),
                unordered,
                topK.errorRankWidth());
        // A scan by primary key has no errorRankWidth, and is small.
        return topK.input() instanceof PhysicalPlan.Scan scan
                        && !plan.groupColumns().isEmpty()
                        && topK.errorRankWidth() > 0
                        && catalog.hasReached(ClusterVersion.V0_6)
                ? SummarizedScans.createTopRows(
                        node, scan.read(), plan.types(), summaries -> measureNode(scan, summaries), isWrite)
                : node;
    }

    private Node compileAggregate(PhysicalPlan.Aggregate aggregate) {
        AggregateLayout layout = AggregateLayout.of(aggregate.plan());
        List<Expression> columns = listAdditiveColumns(layout);
        Node rows = new ProjectNode(
                compileForConsumers(aggregate.input(), columns),
                columns,
                aggregate.plan().input().types().size());
        Node additiveRows = switch (aggregate.parallelism()) {
            case NONE -> rows;
            case QUERIES -> ParallelJoinNode.create(rows, layout, false);
            case QUERIES_AND_WRITES -> ParallelJoinNode.create(rows, layout, true);
        };
        return reduceRows(additiveRows, aggregate.plan());
    }

    private static List<Expression> listAdditiveColumns(AggregateLayout layout) {
        List<Expression> columns = new ArrayList<>(layout.keys());
        columns.add(new Expression.Constant(1L, SqlType.INT8));
        columns.addAll(layout.sums());
        return columns;
    }

    private static Accumulation createAccumulation(TableRead read, Plan.Aggregate aggregate) {
        AggregateLayout layout = AggregateLayout.of(aggregate);
        return new Accumulation(read.filter(), layout.keys(), layout.sums(), layout.countExtremeOnlyKeys());
    }

    private static Node reduceRows(Node additiveRows, Plan.Aggregate aggregate) {
        AggregateLayout layout = AggregateLayout.of(aggregate);
        return new ReduceNode(additiveRows, layout, layout.keys().size(), true);
    }

    private Node compileScanAggregate(PhysicalPlan.ScanAggregate aggregate) {
        AggregateLayout layout = AggregateLayout.of(aggregate.plan());
        TableRead read = aggregate.read();
        TableAccess access = new TableAccess(read);
        Node additiveRows = measureNode(
                read,
                ScanNode.createForAccumulation(
                        access,
                        new Accumulation(read.filter(), layout.keys(), layout.sums()),
                        layout.countExtremeOnlyKeys()));
        return layout.countExtremeOnlyKeys() > 0 && catalog.hasReached(ClusterVersion.V0_6)
                ? SummarizedScans.createAggregate(
                        access, read.filter(), layout, additiveRows, scan -> measureNode(read, scan), isWrite)
                : reduceRows(additiveRows, aggregate.plan());
    }
}
