package dev.tidemark.sql.physical;

import com.google.common.collect.Lists;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.Values;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.CorrelatedAccess;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.ExtremeLookups;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.PlanValidator;
import dev.tidemark.sql.plan.Plans;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the operators for a plan. Equal plans and catalogs give equal choices, so EXPLAIN shows what every node runs. */
public final class PhysicalPlanner {
    private static final Set<String> ADDITIVE_FUNCTIONS = Set.of("count", "sum", "avg");
    private static final Set<TypeKind> SUMMABLE_KINDS = Set.of(
            TypeKind.INT2,
            TypeKind.INT4,
            TypeKind.INT8,
            TypeKind.NUMERIC,
            TypeKind.FLOAT4,
            TypeKind.FLOAT8,
            TypeKind.INTERVAL);

    private final Catalog catalog;
    private final PlanAnalysis analysis;

    public PhysicalPlanner(Catalog catalog) {
        this.catalog = catalog;
        this.analysis = new PlanAnalysis(catalog);
    }

    /**
     * The operators of a whole statement.
     *
     * @param linear whether each output row is a function of at most one stored row, so that advancing needs no other read
     * @param stateless whether it has only linear operators and indexed joins, so that hydration gains it no needed state
     * @param indexed whether hydration reads only by equality on keys and indexes, and scans no range
     * @param parallelWrite whether several threads may compute the rows of a write, which are those of a large indexed join
     */
    public record Result(
            PhysicalPlan root, boolean linear, boolean stateless, boolean indexed, boolean parallelWrite) {}

    public Result planStatement(Plan source) {
        Plan plan = PlanRewrites.replaceOrdinals(source, catalog);
        boolean isLinear = PlanAnalysis.isLinear(plan);
        boolean isIndexed = analysis.isIndexedEvaluation(plan);
        return new Result(
                planLoad(plan, List.of()),
                isLinear,
                isLinear || analysis.isStateless(plan),
                isIndexed,
                !isIndexed && chooseParallelism(plan, findSource(plan)) == PhysicalPlan.Parallelism.QUERIES_AND_WRITES);
    }

    /** Plans the loading of {@code plan} by {@code keyColumns}, a result of {@link PlanAnalysis#findKeyColumns}, or of all its rows if there are none. */
    public PhysicalPlan planLoad(Plan plan, List<Integer> keyColumns) {
        return planLoad(plan, keyColumns, false);
    }

    /** {@code inConstant} tells whether an ancestor reads no table. */
    private PhysicalPlan planLoad(Plan plan, List<Integer> keyColumns, boolean inConstant) {
        boolean startsConstant = !inConstant && PlanAnalysis.isConstant(plan);
        PhysicalPlan operator = planOperator(plan, keyColumns, inConstant || startsConstant);
        return startsConstant ? new PhysicalPlan.Constant(operator) : operator;
    }

    private PhysicalPlan planOperator(Plan plan, List<Integer> keyColumns, boolean constant) {
        Supplier<PhysicalPlan> input =
                () -> planLoad(Plans.getInputs(plan).getFirst(), mapToInput(plan, keyColumns), constant);
        return switch (plan) {
            case Plan.Values values -> new PhysicalPlan.Values(values);
            case Plan.Input rows -> new PhysicalPlan.Input(rows);
            case Plan.SystemScan scan -> new PhysicalPlan.SystemScan(scan);
            case Plan.Scan scan -> new PhysicalPlan.Scan(TableRead.of(scan, keyColumns, catalog));
            case Plan.Filter filter ->
                new PhysicalPlan.Filter(
                        input.get(), filter.predicate(), plan.types().size());
            case Plan.Project project
            when project.input() instanceof Plan.FlatMap flatMap ->
                planProject(
                        project, keyColumns, planFlatMap(flatMap, mapToInput(project, keyColumns), constant, project));
            case Plan.Project project -> planProject(project, keyColumns, input.get());
            case Plan.FlatMap flatMap -> planFlatMap(flatMap, keyColumns, constant, flatMap);
            case Plan.Ordinal ordinal ->
                new PhysicalPlan.Ordinal(
                        input.get(),
                        ordinal,
                        ordinal.input() instanceof Plan.TopK sort && sort.isSort() && !constant ? sort.order() : null);
            case Plan.Union union ->
                new PhysicalPlan.Union(union.inputs().stream()
                        .map(branch -> planLoad(branch, keyColumns, constant))
                        .toList());
            case Plan.Join join -> planJoin(join, keyColumns, constant);
            case Plan.Aggregate aggregate ->
                makeResumable(plan, keyColumns, planAggregate(aggregate, keyColumns, input));
            case Plan.TopK topK when topK.isSort() -> new PhysicalPlan.Sort(input.get(), topK.order());
            case Plan.TopK topK ->
                PlanRewrites.pushTopKToScan(topK) instanceof Plan pushed
                        ? planRewrite(plan, pushed, keyColumns, constant)
                        : makeResumable(
                                plan, keyColumns, new TopKPlanner(this, catalog, topK).planLoad(keyColumns, input));
            case Plan.ViewScan scan -> {
                ViewFragment fragment = catalog.getFragment(scan.fragmentId());
                PhysicalPlan read = new PhysicalPlan.ViewRead(
                        scan,
                        keyColumns,
                        ViewReads.readsInputs(scan, keyColumns, catalog)
                                ? planLoad(ViewReads.createAdditiveRows(fragment, scan.rows()), keyColumns)
                                : null);
                yield fragment.layout() == null ? read : makeResumable(plan, keyColumns, read);
            }
        };
    }

    private PhysicalPlan planFlatMap(Plan.FlatMap flatMap, List<Integer> keyColumns, boolean constant, Plan consumer) {
        return SkipConflictsPlanner.tryPlan(flatMap, this) instanceof PhysicalPlan skip
                ? skip
                : new PhysicalPlan.FlatMap(
                        planLoad(flatMap.input(), mapToInput(flatMap, keyColumns), constant), flatMap, consumer);
    }

    private PhysicalPlan planRewrite(Plan original, Plan rewritten, List<Integer> keyColumns, boolean constant) {
        assert PlanValidator.validateRewrite(original, rewritten);
        return planLoad(rewritten, keyColumns, constant);
    }

    private PhysicalPlan planProject(Plan.Project project, List<Integer> keyColumns, PhysicalPlan input) {
        PhysicalPlan rows = new PhysicalPlan.Project(
                input, project.expressions(), project.input().types().size());
        List<Integer> columns =
                project.expressions().stream().map(Expressions::findColumn).toList();
        return keyColumns.isEmpty()
                        && project.input() instanceof Plan.Scan scan
                        && !scan.access().isEquality()
                        && !columns.contains(-1)
                        && columns.size() < scan.types().size()
                ? new PhysicalPlan.ColumnScan(TableRead.of(scan, keyColumns, catalog), columns, rows)
                : rows;
    }

    private PhysicalPlan makeResumable(Plan grouping, List<Integer> loadColumns, PhysicalPlan stateful) {
        return new PhysicalPlan.ResumableGroups(stateful, () -> {
            List<Integer> keyColumns = analysis.findKeyColumns(grouping, PlanAnalysis.listColumns(grouping), false);
            Plan input = Plans.getInputs(grouping).getFirst();
            boolean isKeyed =
                    !loadColumns.isEmpty() && !(grouping instanceof Plan.ViewScan) && PlanAnalysis.isLinear(input);
            return new PhysicalPlan.GroupLookup(
                    planLoad(input, List.of()),
                    isKeyed ? planLoad(input, mapToInput(grouping, loadColumns)) : null,
                    planLoad(grouping, keyColumns),
                    mapToInput(grouping, keyColumns));
        });
    }

    private static List<Integer> mapToInput(Plan plan, List<Integer> keyColumns) {
        return keyColumns.stream()
                .map(column -> Plans.findInputColumn(plan, column))
                .toList();
    }

    private PhysicalPlan planJoin(Plan.Join join, List<Integer> keyColumns, boolean constant) {
        if (join.kind() == Plan.JoinKind.FULL) {
            return planRewrite(join, PlanRewrites.expandFullJoin(join), keyColumns, constant);
        }
        if (!keyColumns.isEmpty()
                && keyColumns.getFirst() >= join.left().types().size()) {
            return planRewrite(join, PlanRewrites.commuteInnerJoin(join), keyColumns, constant);
        }
        return planJoinOver(planLoad(join.left(), keyColumns, constant), join, constant);
    }

    /** Plans everything of {@code join} but its {@code left} input. */
    PhysicalPlan planJoinOver(PhysicalPlan left, Plan.Join join, boolean constant) {
        CorrelatedAccess correlated = CorrelatedAccess.find(join, catalog);
        PhysicalPlan.JoinSide right = planJoinSide(join.right(), PlanAnalysis.listKeyColumns(join, false), constant);
        return new PhysicalPlan.Join(
                left,
                correlated == null ? join : correlated.join(),
                () -> planJoinSide(join.left(), PlanAnalysis.listKeyColumns(join, true), constant),
                right,
                correlated == null ? null : planCorrelatedInput(correlated),
                correlated == null && right.keyPositions().isEmpty() && PlanAnalysis.isSelective(join.right()),
                PlanAnalysis.isConstant(join.right()));
    }

    private PhysicalPlan planCorrelatedInput(CorrelatedAccess correlated) {
        LinearPlan rows = LinearPlan.collapse(correlated.join().right());
        return new PhysicalPlan.Project(
                new PhysicalPlan.CorrelatedScan(createRead(rows, List.of()), correlated),
                rows.outputs(),
                rows.source().types().size());
    }

    private PhysicalPlan.JoinSide planJoinSide(Plan plan, List<Integer> joinColumns, boolean constant) {
        if (ComputedLookups.planJoinSide(plan, joinColumns, catalog) instanceof PhysicalPlan.JoinSide side) {
            return side;
        }
        List<Integer> indexedColumns = analysis.findKeyColumns(plan, joinColumns, true);
        boolean indexed = !indexedColumns.isEmpty();
        List<Integer> keyColumns = indexed ? indexedColumns : analysis.findKeyColumns(plan, joinColumns, false);
        return new PhysicalPlan.JoinSide(
                keyColumns.isEmpty() && !PlanAnalysis.isConstant(plan)
                        ? planCounted(plan, new BitSet())
                        : planLoad(plan, keyColumns, constant),
                keyColumns.stream().map(joinColumns::indexOf).toList(),
                indexed,
                indexed && analysis.isResumable(plan),
                analysis.isStreaming(plan));
    }

    private PhysicalPlan planAggregate(
            Plan.Aggregate aggregate, List<Integer> keyColumns, Supplier<PhysicalPlan> plannedInput) {
        LinearPlan input = LinearPlan.collapse(aggregate.input());
        if (hasIndexedAmbiguousExtreme(aggregate, input)) {
            return planRewrite(aggregate, ExtremeLookups.replaceExtremes(aggregate, rest -> rest), keyColumns, false);
        }
        if (!(input.source() instanceof Plan.Scan scan) || isPrimaryKeyScan(scan) || Plans.callsSleep(aggregate)) {
            return new PhysicalPlan.Aggregate(
                    keyColumns.isEmpty() && !PlanAnalysis.isConstant(aggregate)
                            ? planCounted(aggregate.input(), findSummedColumns(aggregate))
                            : plannedInput.get(),
                    aggregate,
                    keyColumns.isEmpty()
                            ? chooseParallelism(aggregate, input.source())
                            : PhysicalPlan.Parallelism.NONE);
        }
        if (aggregate.keys().isEmpty()
                && !ExtremeLookups.listExtremes(aggregate).isEmpty()) {
            return planRewrite(aggregate, ExtremeLookups.replaceExtremes(aggregate, rest -> rest), List.of(), false);
        }
        Plan.Aggregate overTable = Objects.requireNonNull(moveToScan(aggregate));
        return new PhysicalPlan.ScanAggregate(createRead(input, mapToInput(overTable, keyColumns)), overTable);
    }

    /** Returns {@code aggregate} with a scan as its direct input, or null if its input is more than a selection. */
    static Plan.@Nullable Aggregate moveToScan(Plan.Aggregate aggregate) {
        LinearPlan input = LinearPlan.collapse(aggregate.input());
        return input.source() instanceof Plan.Scan
                ? (Plan.Aggregate) Plans.mapNode(
                        aggregate,
                        _ -> input.getFilteredSource(),
                        expression -> Expressions.substituteColumns(expression, input.outputs()))
                : null;
    }

    /**
     * Returns whether an index serves a min or max whose equal values can differ, as {@code '1 day'} and {@code '24:00'} do. A materialized
     * view creates that index and takes its first row, so its definition must choose among such values in the same way.
     */
    private boolean hasIndexedAmbiguousExtreme(Plan.Aggregate aggregate, LinearPlan input) {
        if (!(input.source() instanceof Plan.Scan scan)) {
            return false;
        }
        return ExtremeLookups.listExtremes(aggregate).stream()
                .map(call -> input.substituteAll(call.arguments()).getFirst())
                .map(Expressions::findColumn)
                .filter(column -> Values.canDiffer(scan.types().get(column)))
                .anyMatch(column -> TableRead.hasIndexForGroups(
                        catalog.getTable(scan.tableId()),
                        Lists.transform(input.substituteAll(aggregate.keys()), Expressions::findColumn),
                        column));
    }

    /** Unlike {@link LinearPlan#collapse}, it copies no expression. */
    static Plan findSource(Plan plan) {
        return plan instanceof Plan.Filter || plan instanceof Plan.Project
                ? findSource(Plans.getInputs(plan).getFirst())
                : plan;
    }

    /** Calls of {@code pg_sleep} anywhere in {@code consumer} must add up, and need the session's thread to be cancelled. */
    private PhysicalPlan.Parallelism chooseParallelism(Plan consumer, Plan source) {
        if (!(source instanceof Plan.Join) || !analysis.isDrivenByScan(source) || Plans.callsSleep(consumer)) {
            return PhysicalPlan.Parallelism.NONE;
        }
        return analysis.isResumableJoinOfTables(source)
                ? PhysicalPlan.Parallelism.QUERIES_AND_WRITES
                : PhysicalPlan.Parallelism.QUERIES;
    }

    /** Returns the input columns of {@code aggregate} on which its result depends only through their totals and their NULLs. */
    private static BitSet findSummedColumns(Plan.Aggregate aggregate) {
        BitSet summed = new BitSet();
        summed.set(0, aggregate.input().types().size());
        removeColumns(summed, aggregate.keys());
        for (AggregateCall call : aggregate.aggregates()) {
            boolean isAdditive = ADDITIVE_FUNCTIONS.contains(call.function())
                    && !call.distinct()
                    && call.arguments().stream().allMatch(argument -> Expressions.findColumn(argument) >= 0);
            removeColumns(summed, isAdditive ? List.of() : call.arguments());
            removeColumns(summed, Expressions.splitConjuncts(call.filter()));
            removeColumns(summed, Lists.transform(call.order(), AggregateCall.Ordering::key));
        }
        return summed;
    }

    private static void removeColumns(BitSet columns, List<Expression> expressions) {
        expressions.forEach(expression -> columns.andNot(Expressions.collectColumns(expression)));
    }

    /**
     * Plans the loading of all rows of {@code plan}, with a {@link PhysicalPlan.CountedScan} to drive its joins if that can gain anything.
     *
     * @param summedColumns the columns of {@code plan} whose values may be replaced by partial sums
     */
    private PhysicalPlan planCounted(Plan plan, BitSet summedColumns) {
        if (plan instanceof Plan.Join join && join.kind() != Plan.JoinKind.FULL && !PlanAnalysis.isConstant(join)) {
            BitSet leftColumns = summedColumns.get(0, join.left().types().size());
            join.keys().forEach(key -> leftColumns.clear(key.leftColumn()));
            removeColumns(leftColumns, Expressions.splitConjuncts(join.residual()));
            return planJoinOver(planCounted(join.left(), leftColumns), join, false);
        }
        if (plan instanceof Plan.Project project && project.input() instanceof Plan.Join join) {
            BitSet inputColumns = new BitSet();
            inputColumns.set(0, join.types().size());
            for (int index = 0; index < project.expressions().size(); index++) {
                Expression output = project.expressions().get(index);
                boolean staysSummed = summedColumns.get(index) && Expressions.findColumn(output) >= 0;
                removeColumns(inputColumns, staysSummed ? List.of() : List.of(output));
            }
            return planProject(project, List.of(), planCounted(join, inputColumns));
        }
        LinearPlan rows = LinearPlan.collapse(plan);
        List<Integer> summed = summedColumns.stream()
                .filter(column ->
                        SUMMABLE_KINDS.contains(plan.types().get(column).kind())
                                && !plan.types().get(column).isArray())
                .boxed()
                .toList();
        return mayRepeatRows(rows, summed)
                ? new PhysicalPlan.CountedScan(createRead(rows, List.of()), rows.outputs(), summed)
                : planLoad(plan, List.of());
    }

    private TableRead createRead(LinearPlan rows, List<Integer> keyColumns) {
        return TableRead.of((Plan.Scan) rows.getFilteredSource(), keyColumns, catalog);
    }

    /** Returns whether {@code rows} are some columns, without the primary key, of a large selection that cannot fail. */
    private boolean mayRepeatRows(LinearPlan rows, List<Integer> summedColumns) {
        List<Integer> columns =
                rows.outputs().stream().map(Expressions::findColumn).toList();
        List<Integer> keyColumns = IntStream.range(0, columns.size())
                .filter(index -> !summedColumns.contains(index))
                .mapToObj(columns::get)
                .toList();
        return rows.source() instanceof Plan.Scan scan
                && !scan.access().isEquality()
                && !columns.contains(-1)
                && !keyColumns.containsAll(catalog.getTable(scan.tableId()).primaryKey())
                && rows.conjuncts().stream().noneMatch(LinearPlan::canFail);
    }

    /** Such a scan reads few rows, and reading them unreduced lets the sequencer re-evaluate the statement. */
    boolean isPrimaryKeyScan(Plan.Scan scan) {
        return TableRead.isPrimaryKeyAccess(catalog.getTable(scan.tableId()), scan.access());
    }
}
