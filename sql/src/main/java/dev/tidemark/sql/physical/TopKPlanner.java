package dev.tidemark.sql.physical;

import com.google.common.collect.Lists;
import dev.tidemark.core.Values;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.LateralAccess;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.ExtremeLookups;
import dev.tidemark.sql.plan.LinearPlan;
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
        if (planLateralRows(keyColumns) instanceof PhysicalPlan rows) {
            return new PhysicalPlan.TopK(rows, topK, order, 0);
        }
        if (topK.groupColumns().isEmpty() && findDriver(topK.input()) instanceof Plan.ViewScan view) {
            return new PhysicalPlan.TopK(planViewPage(view, wholeInput.get()), topK, order, 0);
        }
        Plan.Scan driver = findDrivingScan(topK.input());
        List<SortKey> scanOrder = order.stream()
                .map(key ->
                        new SortKey(findDrivingColumn(topK.input(), key.column()), key.descending(), key.nullsFirst()))
                .takeWhile(key -> key.column() >= 0)
                .toList();
        if (driver == null
                || scanOrder.isEmpty()
                || !topK.groupColumns().isEmpty()
                || !isReadInOrder(driver, scanOrder.getFirst())
                || !canRunInOrder(topK.input())) {
            return new PhysicalPlan.TopK(rankOnReplicas(wholeInput.get(), order), topK, order, 0);
        }
        PhysicalPlan.OrderedScan scan = createOrderedScan(topK.input(), scanOrder);
        return new PhysicalPlan.TopK(
                new PhysicalPlan.OrderedSteps(planSteps(topK.input(), topK, scan), scan, topK),
                topK,
                order,
                scanOrder.size());
    }

    /** Returns null unless the groups are left rows of a join, whose matches an index has in a total order. */
    private @Nullable PhysicalPlan planLateralRows(List<Integer> keyColumns) {
        LinearPlan input = LinearPlan.collapse(topK.input());
        if (topK.groupColumns().isEmpty()
                || topK.limit() == null
                || !input.conjuncts().isEmpty()
                || !(input.source() instanceof Plan.Join join)) {
            return null;
        }
        int leftWidth = join.left().types().size();
        List<Expression> pair = LateralAccess.listJoinColumns(join);
        List<Expression> outputs =
                Relations.mapAll(input.outputs(), output -> Expressions.substituteColumns(output, pair));
        List<Integer> sources = Lists.transform(outputs, Expressions::findColumn);
        List<SortKey> order = topK.order().stream()
                .filter(key -> !topK.groupColumns().contains(key.column()))
                .map(key -> new SortKey(sources.get(key.column()) - leftWidth, key.descending(), key.nullsFirst()))
                .takeWhile(key -> key.column() >= 0)
                .toList();
        if (order.isEmpty()
                || !topK.groupColumns().stream().map(sources::get).allMatch(column -> column >= 0 && column < leftWidth)
                || !(LateralAccess.find(join, order.getFirst().column(), catalog) instanceof LateralAccess access)
                || !Lists.transform(order, SortKey::column)
                        .containsAll(access.table().primaryKey())) {
            return null;
        }
        int width = leftWidth + access.tableWidth();
        PhysicalPlan left = planner.planLoad(
                join.left(), keyColumns.stream().map(sources::get).toList());
        PhysicalPlan pairs = new PhysicalPlan.LateralTopRows(left, access, order, topK);
        return new PhysicalPlan.Project(
                new PhysicalPlan.Filter(pairs, Expressions.combineConjuncts(access.conjuncts()), width),
                outputs,
                width);
    }

    /** Returns {@code allRows} unless a stored copy of the view has the order of the first sort key, or any rows will do. */
    private PhysicalPlan planViewPage(Plan.ViewScan scan, PhysicalPlan allRows) {
        if (topK.limit() == null || !(scan.access() instanceof AccessPath.Full) || hasAggregateStep(topK.input())) {
            return allRows;
        }
        SortKey first = topK.order().isEmpty() ? null : topK.order().getFirst();
        SortKey key = first == null
                ? new SortKey(0, false, false)
                : new SortKey(findDrivingColumn(topK.input(), first.column()), first.descending(), first.nullsFirst());
        return catalog.getFragment(scan.fragmentId()).table().indexes().stream()
                .filter(copy -> copy.columns().indexOf(key.column()) == 0)
                .findFirst()
                .<PhysicalPlan>map(copy -> new PhysicalPlan.ViewPage(topK, scan, copy, key, allRows))
                .orElse(allRows);
    }

    private static boolean hasAggregateStep(Plan plan) {
        return plan instanceof Plan.Aggregate
                || (findDrivingInput(plan) instanceof Plan input && hasAggregateStep(input));
    }

    private PhysicalPlan.OrderedScan createOrderedScan(Plan plan, List<SortKey> order) {
        if (plan instanceof Plan.Aggregate aggregate
                && PhysicalPlanner.moveToScan(aggregate) instanceof Plan.Aggregate overTable) {
            return new PhysicalPlan.OrderedScan(
                    TableRead.of((Plan.Scan) overTable.input(), List.of(), catalog), order, overTable);
        }
        return findDrivingInput(plan) instanceof Plan input
                ? createOrderedScan(input, order)
                : new PhysicalPlan.OrderedScan(TableRead.of((Plan.Scan) plan, List.of(), catalog), order, null);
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
        return topK.groupColumns().isEmpty() || read.hasOrderedGroups(topK.groupColumns(), order)
                ? new PhysicalPlan.TopRowsScan(read, order, topK)
                : new PhysicalPlan.Scan(read);
    }

    /** Plans the operators from the driving {@code scan} up to {@code plan}. */
    private PhysicalPlan planSteps(Plan plan, Plan consumer, PhysicalPlan.OrderedScan scan) {
        Plan input = findDrivingInput(plan);
        if (input == null
                || (plan instanceof Plan.Aggregate aggregate && PhysicalPlanner.moveToScan(aggregate) != null)) {
            return scan;
        }
        PhysicalPlan below = planSteps(input, plan, scan);
        int inputWidth = input.types().size();
        return switch (plan) {
            case Plan.Join join -> planner.planJoinOver(below, join, false);
            case Plan.Aggregate aggregate ->
                new PhysicalPlan.Aggregate(below, aggregate, PhysicalPlan.Parallelism.NONE);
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
        return (scan.access() instanceof AccessPath.Range range
                        && range.isUnbounded()
                        && range.columns().getLast() == key.column())
                || TableRead.hasIndexForGroups(
                        TableRead.getTable(scan, catalog), scan.access().getEqualityColumns(), key.column());
    }

    /**
     * Returns whether {@code aggregate} can be computed for one range of a group key after another. Above a join, that loses
     * the partial sums of the replicas, so each group must then stem from one row of the scan.
     */
    private boolean canAggregateInOrder(Plan.Aggregate aggregate) {
        Plan.Scan scan = findDrivingScan(aggregate.input());
        if (scan == null
                || Plans.callsSleep(aggregate)
                || ExtremeLookups.listExtremes(aggregate).stream().anyMatch(call -> Values.canDiffer(call.type()))) {
            return false;
        }
        return PhysicalPlanner.moveToScan(aggregate) != null
                || aggregate.keys().stream()
                        .map(key -> findDrivingColumn(aggregate.input(), Expressions.findColumn(key)))
                        .toList()
                        .containsAll(catalog.getTable(scan.tableId()).primaryKey());
    }

    private boolean canRunInOrder(Plan plan) {
        return (!(plan instanceof Plan.Aggregate aggregate) || canAggregateInOrder(aggregate))
                && (!(findDrivingInput(plan) instanceof Plan input) || canRunInOrder(input));
    }

    /** Returns the input of which each output row extends exactly one row or group, or null. */
    private static @Nullable Plan findDrivingInput(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> filter.input();
            case Plan.Aggregate aggregate -> aggregate.input();
            case Plan.Project project -> project.input();
            case Plan.FlatMap flatMap -> flatMap.input();
            case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> join.left();
            default -> null;
        };
    }

    private static Plan findDriver(Plan plan) {
        return findDrivingInput(plan) instanceof Plan input ? findDriver(input) : plan;
    }

    private static Plan.@Nullable Scan findDrivingScan(Plan plan) {
        return findDriver(plan) instanceof Plan.Scan scan ? scan : null;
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
