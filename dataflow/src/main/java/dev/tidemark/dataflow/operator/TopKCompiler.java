package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Chooses how much of its input a {@link Plan.TopK} reads. */
final class TopKCompiler {
    private final NodeCompiler compiler;
    private final Catalog catalog;
    private final Plan.TopK topK;
    private final RowWindow window;

    TopKCompiler(NodeCompiler compiler, Catalog catalog, Plan.TopK topK) {
        this.compiler = compiler;
        this.catalog = catalog;
        this.topK = topK;
        this.window = RowWindow.compile(topK);
    }

    /** {@code wholeInput} compiles the input for the case that all of it is needed. */
    Node compile(List<Integer> keyColumns, Supplier<Node> wholeInput) {
        if (topK.input() instanceof Plan.Scan scan) {
            TableDefinition table = catalog.getTable(scan.tableId());
            List<SortKey> order = createScanOrder(table);
            return compiler.isPrimaryKeyScan(scan)
                    ? createNode(wholeInput.get(), order, 0)
                    : createNode(
                            compiler.compileScan(scan, keyColumns, access -> compileScanReader(access, order)),
                            order,
                            order.size());
        }
        List<SortKey> order = RowOrder.appendColumns(topK.order(), PlanAnalysis.listColumns(topK));
        Plan.Scan driver = findDrivingScan(topK.input());
        List<SortKey> scanOrder = order.stream()
                .map(key ->
                        new SortKey(findDrivingColumn(topK.input(), key.column()), key.descending(), key.nullsFirst()))
                .takeWhile(key -> key.column() >= 0)
                .toList();
        if (driver == null
                || scanOrder.isEmpty()
                || !topK.groupColumns().isEmpty()
                || !isReadInOrder(driver, scanOrder.getFirst())) {
            return createNode(reduceOnReplicas(wholeInput.get(), order), order, 0);
        }
        UnaryOperator<Node> pipeline = compilePipeline(topK.input(), topK);
        return createNode(
                new TopRowsNode(compiler.createAccess(driver, List.of()), scanOrder, window, pipeline),
                order,
                scanOrder.size());
    }

    /** Breaks ties by the primary key, in the direction in which an index yields it, so that a read ends at the limit and not after all ties. */
    private List<SortKey> createScanOrder(TableDefinition table) {
        List<SortKey> order = topK.order().stream()
                .filter(key -> !topK.groupColumns().contains(key.column()))
                .toList();
        return RowOrder.appendColumns(
                order, table.primaryKey(), !order.isEmpty() && order.stream().allMatch(SortKey::descending));
    }

    /** Lets the replicas rank the rows of a query that sorts by expressions over one table. */
    private Node reduceOnReplicas(Node wholeInput, List<SortKey> order) {
        if (!topK.groupColumns().isEmpty()
                || topK.order().isEmpty()
                || !(topK.input() instanceof Plan.Project(Plan.Scan scan, List<Expression> projection))
                || compiler.isPrimaryKeyScan(scan)) {
            return wholeInput;
        }
        Node topRows = compiler.compileScan(
                scan, List.of(), access -> ScanNode.createForTopRows(access, projection, order, window));
        return new SnapshotChoiceNode(
                wholeInput, new ProjectNode(topRows, projection, scan.types().size()));
    }

    private Node createNode(Node input, List<SortKey> order, int errorRankWidth) {
        boolean unordered = topK.groupColumns().isEmpty() && topK.order().isEmpty();
        return new TopKNode(input, topK.types().size(), topK.groupColumns(), order, window, unordered, errorRankWidth);
    }

    private Node compileScanReader(TableAccess access, List<SortKey> order) {
        TopRowsNode topRows = new TopRowsNode(access, order, window, null);
        if (topK.groupColumns().isEmpty()) {
            return topRows;
        }
        return TableAccess.hasIndexForGroups(
                        access.getTable(), topK.groupColumns(), order.getFirst().column())
                ? new GroupedTopRowsNode(topRows, topK.groupColumns())
                : ScanNode.createForRows(access);
    }

    /** Returns whether an index yields the rows of {@code scan} in the order of {@code key}, so that hints cost no scan. */
    private boolean isReadInOrder(Plan.Scan scan, SortKey key) {
        return TableAccess.hasIndexForGroups(
                catalog.getTable(scan.tableId()), scan.access().getEqualityColumns(), key.column());
    }

    /** Returns the input of which each output row extends exactly one row, or null. */
    private static @Nullable Plan findDrivingInput(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> filter.input();
            case Plan.Project project -> project.input();
            case Plan.FlatMap flatMap -> flatMap.input();
            case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> join.left();
            default -> null;
        };
    }

    private static Plan.@Nullable Scan findDrivingScan(Plan plan) {
        Plan input = findDrivingInput(plan);
        return input != null ? findDrivingScan(input) : plan instanceof Plan.Scan scan ? scan : null;
    }

    /** Returns the column of the driving scan that the output {@code column} copies, or -1. */
    private static int findDrivingColumn(Plan plan, int column) {
        Plan input = findDrivingInput(plan);
        if (input == null || column < 0) {
            return column;
        }
        int inputColumn = plan instanceof Plan.Join ? column : Plans.findInputColumn(plan, column);
        return inputColumn < input.types().size() ? findDrivingColumn(input, inputColumn) : -1;
    }

    /** Compiles the operators from the driving scan up to {@code plan}, as a function of the node that reads the scan. */
    private UnaryOperator<Node> compilePipeline(Plan plan, Plan consumer) {
        Plan input = findDrivingInput(plan);
        if (input == null) {
            Expression filter = LinearPlan.collapse(plan).getFilter();
            return filter == null
                    ? UnaryOperator.identity()
                    : scan -> new FilterNode(scan, filter, plan.types().size());
        }
        UnaryOperator<Node> below = compilePipeline(input, plan);
        int inputWidth = input.types().size();
        UnaryOperator<Node> operator = switch (plan) {
            case Plan.Join join -> compiler.compileJoinOver(join, false);
            case Plan.FlatMap flatMap -> node -> new FlatMapNode(node, flatMap, consumer);
            case Plan.Project project -> node -> new ProjectNode(node, project.expressions(), inputWidth);
            default -> node -> new FilterNode(node, ((Plan.Filter) plan).predicate(), inputWidth);
        };
        return scan -> operator.apply(below.apply(scan));
    }
}
