package dev.tidemark.sql.physical;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses how much of its input a {@link Plan.TopK} reads. */
final class TopKPlanner {
    private final PhysicalPlanner planner;
    private final Catalog catalog;
    private final Plan.TopK topK;

    TopKPlanner(PhysicalPlanner planner, Catalog catalog, Plan.TopK topK) {
        this.planner = planner;
        this.catalog = catalog;
        this.topK = topK;
    }

    /** {@code wholeInput} plans the input for the case that all of it is needed. */
    PhysicalPlan planLoad(List<Integer> keyColumns, Supplier<PhysicalPlan> wholeInput) {
        if (topK.input() instanceof Plan.Scan scan) {
            TableRead read = TableRead.of(scan, keyColumns, catalog);
            List<SortKey> order = createScanOrder(read.table());
            return planner.isPrimaryKeyScan(scan)
                    ? new PhysicalPlan.TopK(wholeInput.get(), topK, order, 0)
                    : new PhysicalPlan.TopK(planScan(read, order), topK, order, order.size());
        }
        List<SortKey> order = SortKey.appendColumns(topK.order(), PlanAnalysis.listColumns(topK));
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
            return new PhysicalPlan.TopK(rankOnReplicas(wholeInput.get(), order), topK, order, 0);
        }
        PhysicalPlan.OrderedScan scan =
                new PhysicalPlan.OrderedScan(TableRead.of(driver, List.of(), catalog), scanOrder);
        return new PhysicalPlan.TopK(
                new PhysicalPlan.OrderedSteps(planSteps(topK.input(), topK, scan), scan, topK),
                topK,
                order,
                scanOrder.size());
    }

    /** Lets the replicas rank the rows of a query that sorts by expressions over one table. */
    private PhysicalPlan rankOnReplicas(PhysicalPlan wholeInput, List<SortKey> order) {
        if (!topK.groupColumns().isEmpty()
                || topK.order().isEmpty()
                || !(topK.input() instanceof Plan.Project(Plan.Scan scan, List<Expression> projection))
                || planner.isPrimaryKeyScan(scan)) {
            return wholeInput;
        }
        return new PhysicalPlan.RankedScan(TableRead.of(scan, List.of(), catalog), projection, order, topK, wholeInput);
    }

    private PhysicalPlan planScan(TableRead read, List<SortKey> order) {
        return topK.groupColumns().isEmpty()
                        || TableRead.hasIndexForGroups(
                                read.table(),
                                topK.groupColumns(),
                                order.getFirst().column())
                ? new PhysicalPlan.TopRowsScan(read, order, topK)
                : new PhysicalPlan.Scan(read);
    }

    /** Plans the operators from the driving {@code scan} up to {@code plan}. */
    private PhysicalPlan planSteps(Plan plan, Plan consumer, PhysicalPlan.OrderedScan scan) {
        Plan input = findDrivingInput(plan);
        if (input == null) {
            return scan;
        }
        PhysicalPlan below = planSteps(input, plan, scan);
        int inputWidth = input.types().size();
        return switch (plan) {
            case Plan.Join join -> planner.planJoinOver(below, join, false);
            case Plan.FlatMap flatMap -> new PhysicalPlan.FlatMap(below, flatMap, consumer);
            case Plan.Project project -> new PhysicalPlan.Project(below, project.expressions(), inputWidth);
            default -> new PhysicalPlan.Filter(below, ((Plan.Filter) plan).predicate(), inputWidth);
        };
    }

    /** Breaks ties by the primary key, in the direction in which an index yields it, so that a read ends at the limit and not after all ties. */
    private List<SortKey> createScanOrder(TableDefinition table) {
        List<SortKey> order = topK.order().stream()
                .filter(key -> !topK.groupColumns().contains(key.column()))
                .toList();
        return SortKey.appendColumns(
                order, table.primaryKey(), !order.isEmpty() && order.stream().allMatch(SortKey::descending));
    }

    /** Returns whether an index yields the rows of {@code scan} in the order of {@code key}, so that hints cost no scan. */
    private boolean isReadInOrder(Plan.Scan scan, SortKey key) {
        return TableRead.hasIndexForGroups(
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
}
