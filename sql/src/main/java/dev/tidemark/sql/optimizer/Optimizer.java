package dev.tidemark.sql.optimizer;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Barriers;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EqualValues;
import dev.tidemark.sql.logical.PlanImporter;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationValidator;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.PlanValidator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Optimizes the relations of one statement. */
public final class Optimizer {
    private final PlanningContext context;
    private final CatchKeys catchKeys = new CatchKeys();
    private final Statistics statistics;
    private final CostModel costs;
    private final GroupLimits groupLimits;

    /** Creates an optimizer for a plan that is stored or runs indefinitely. */
    public Optimizer(PlanningContext context) {
        this(context, Statistics.createDisabled(), null);
    }

    /** {@code targetTableId} is the table of a write, or null for a query, which is normally evaluated once, and not caught up. */
    public Optimizer(PlanningContext context, Statistics statistics, @Nullable Integer targetTableId) {
        this.context = context;
        this.statistics = statistics;
        this.costs = new CostModel(statistics, targetTableId);
        this.groupLimits = new GroupLimits(context, statistics, targetTableId == null && statistics.isEnabled());
    }

    /** Plans {@code plan} anew, for the indexes and columns of {@code catalog}. */
    public static Plan replan(Plan plan, Catalog catalog) {
        PlanningContext context = new PlanningContext();
        Projection imported = new PlanImporter(context, catalog).importPlan(plan);
        return new Optimizer(context).createPlan(imported.relation(), imported.columns());
    }

    /** Returns a plan whose columns are {@code outputs}, evaluated over the rows of {@code relation}. */
    public Plan createPlan(Relation relation, List<? extends Expression> outputs) {
        context.checkRelation(relation);
        assert RelationValidator.validateStatement(relation, outputs);
        Relation rewritten = relation;
        if (statistics.isEnabled()) {
            rewritten = new PredicateRewriter(context, statistics).rewriteTree(relation);
            groupLimits.analyzeStatement(rewritten, outputs);
        }
        Relation optimized = context.checkRelation(optimize(rewritten, List.of()));
        assert RelationValidator.validateStatement(optimized, outputs);
        Plan plan = new PlanEmitter(context, costs).emitPlan(optimized, outputs);
        assert PlanValidator.validatePlan(plan);
        return plan;
    }

    /** Returns an optimized relation that is equivalent to {@code relation} filtered by {@code predicates}. */
    Relation optimize(Relation relation, List<Expression> predicates) {
        JoinGraph graph = new JoinGraph(context, relation, predicates, statistics.isEnabled());
        for (Relation.Extend extension : graph.getExtensions()) {
            catchKeys.traceOperator(extension);
            Streams.forEachPair(extension.columns().stream(), extension.expressions().stream(), (alias, source) -> {
                if (costs.findRowGoal(alias) instanceof Double goal
                        && ColumnSets.findPlainColumn(source) instanceof Column column) {
                    costs.setRowGoal(column, goal);
                    costs.setDescending(column, costs.isDescending(alias));
                }
            });
        }
        return new JoinOrderer(context, graph, this, catchKeys).buildRelation();
    }

    CostModel getCosts() {
        return costs;
    }

    GroupLimits getGroupLimits() {
        return groupLimits;
    }

    /** As {@link #optimize}, for an operator that a {@link JoinGraph} does not take apart. */
    Relation optimizeLeaf(Relation relation, List<Expression> predicates) {
        if (predicates.contains(Expressions.FALSE)) {
            return new Relation.Values(Relations.getOutputs(relation), List.of());
        }
        catchKeys.traceOperator(relation);
        if (!passesRowGoal(relation)) {
            Relations.getOutputs(relation).forEach(column -> costs.setRowGoal(column, null));
        }
        return switch (relation) {
            case Relation.Scan scan
            when statistics.isEnabled() ->
                PartialIndexes.filterScan(
                        scan, ComputedIndex.restoreConstants(List.of(scan), predicates, statistics), statistics);
            case Relation.FlatMap flatMap -> {
                BitSet definedIds = ColumnSets.collectIds(flatMap.columns());
                Predicate<Expression> isBlocked =
                        Barriers.isBarrier(flatMap) ? Barriers.createFailureTest(flatMap) : _ -> false;
                yield pushIntoInputs(
                        statistics.isEnabled() && WindowLimits.match(flatMap) instanceof WindowLimits window
                                ? window.limitByRowNumber(predicates)
                                : flatMap,
                        predicates,
                        predicate -> !ColumnSets.readsAny(predicate, definedIds) && !isBlocked.test(predicate));
            }
            case Relation.Aggregate aggregate -> optimizeAggregate(aggregate, predicates);
            case Relation.TopK topK -> optimizeTopK(topK, predicates);
            case Relation.Union union -> pushIntoUnion(union, predicates);
            // The operators evaluate each input of a full join twice.
            case Relation.Join join -> pushIntoInputs(Repeatability.rankRows(context, join), predicates, _ -> false);
            default -> pushIntoInputs(relation, predicates, _ -> false);
        };
    }

    /** Returns whether the first rows of {@code leaf} in the order of a column stem from about as many first rows of its scan. */
    private boolean passesRowGoal(Relation leaf) {
        if (leaf instanceof Relation.Aggregate aggregate) {
            return aggregate.keys().stream()
                    .filter(key -> costs.findRowGoal(key) != null)
                    .allMatch(key -> LimitOrders.findScan(aggregate, key) instanceof Relation.Scan scan
                            && aggregate
                                    .keys()
                                    .containsAll(scan.getColumns(scan.table().primaryKey())));
        }
        return leaf instanceof Relation.Scan || leaf instanceof Relation.FlatMap;
    }

    private Relation optimizeAggregate(Relation.Aggregate aggregate, List<Expression> predicates) {
        if (aggregate.keys().isEmpty()) {
            Relation optimized =
                    groupLimits.limitViewExtreme((Relation.Aggregate) pushIntoInputs(aggregate, List.of(), _ -> false));
            boolean hasOnlyExtremes = aggregate.calls().stream()
                    .allMatch(call -> Set.of("min", "max").contains(call.function()) && call.filter() == null);
            List<Expression> operands = Relations.removeDuplicates(aggregate.calls().stream()
                    .flatMap(call -> call.arguments().stream())
                    .toList());
            Relation input = Relations.getInputs(optimized).getFirst();
            if (hasOnlyExtremes
                    && operands.size() == 1
                    && ScanSelection.match(input) != null
                    && LimitOrders.resolveAlias(input, operands.getFirst()) instanceof Column column) {
                costs.setRowGoal(column, 1.0);
                costs.setDescending(
                        column, aggregate.calls().getFirst().function().equals("max"));
            }
            return Relations.createFilter(optimized, predicates);
        }
        Relation.Aggregate limited = statistics.isEnabled() ? groupLimits.limitCorrelatedExtreme(aggregate) : aggregate;
        return mapFiltered(
                pushIntoGroups(limited, aggregate.keys(), predicates),
                optimized -> groupLimits.limitAllGroups((Relation.Aggregate) optimized));
    }

    private Relation optimizeTopK(Relation.TopK topK, List<Expression> predicates) {
        if (topK.limit() == null) {
            return pushIntoGroups(topK, topK.groupColumns(), predicates);
        }
        Relation.TopK limited = topK;
        if (topK.groupColumns().isEmpty() && !topK.order().isEmpty()) {
            if (ColumnSets.findPlainColumn(topK.order().getFirst().key()) instanceof Column column) {
                costs.setRowGoal(column, costs.estimateLimit(topK));
                costs.setDescending(column, topK.order().getFirst().descending());
            }
            Expression limit = RowLimits.addOffset(topK.limit(), topK.offset());
            limited = statistics.isEnabled()
                    ? (Relation.TopK) Relations.mapInputs(topK, input -> limitWindow(input, topK.order(), limit))
                    : topK;
        } else if (statistics.isEnabled()
                && !topK.groupColumns().isEmpty()
                && context.findDomain(topK.groupColumns().getFirst()) != null) {
            // Each row of the domain can then read only its first matches.
            catchKeys.addColumns(topK.groupColumns());
        }
        Relation optimized = pushIntoGroups(limited, topK.groupColumns(), predicates);
        return statistics.isEnabled() ? mapFiltered(optimized, rows -> completeOrder((Relation.TopK) rows)) : optimized;
    }

    private Relation completeOrder(Relation.TopK topK) {
        List<AggregateCall.Ordering> order = LimitOrders.completeOrder(topK);
        if (topK.groupColumns().isEmpty()
                && topK.order().isEmpty()
                && ScanSelection.match(topK.input()) instanceof ScanSelection selection) {
            Relation.Scan scan = selection.scan();
            costs.setRowGoal(
                    order.isEmpty()
                            ? scan.columns().get(scan.table().primaryKey().getFirst())
                            : (Column) order.getFirst().key(),
                    costs.estimateLimit(topK));
        }
        return new Relation.TopK(topK.input(), topK.groupColumns(), order, topK.limit(), topK.offset());
    }

    private static Relation limitWindow(Relation relation, List<AggregateCall.Ordering> order, Expression limit) {
        if (relation instanceof Relation.Extend extend) {
            Relation aliases = new Relation.Extend(Relation.UNIT, extend.columns(), extend.expressions());
            List<AggregateCall.Ordering> inputOrder =
                    AggregateCall.mapOrder(order, key -> LimitOrders.resolveAlias(aliases, key));
            return Relations.mapInputs(extend, input -> limitWindow(input, inputOrder, limit));
        }
        if (relation instanceof Relation.Sort) {
            return Relations.mapInputs(relation, input -> limitWindow(input, order, limit));
        }
        return WindowLimits.match(relation) instanceof WindowLimits window
                ? window.limitByOrder(order, limit)
                : relation;
    }

    /** Applies {@code mapper} to the operator of a result of {@link #pushIntoInputs}, below the predicates that it kept. */
    private static Relation mapFiltered(Relation relation, UnaryOperator<Relation> mapper) {
        return relation instanceof Relation.Filter ? Relations.mapInputs(relation, mapper) : mapper.apply(relation);
    }

    private Relation pushIntoGroups(Relation relation, List<Column> groupColumns, List<Expression> predicates) {
        BitSet groupIds = ColumnSets.collectIds(groupColumns);
        return pushIntoInputs(
                relation,
                predicates,
                predicate ->
                        ColumnSets.readsOnly(predicate, groupIds) && !EqualValues.canDistinguish(predicate, groupIds));
    }

    private Relation pushIntoInputs(Relation relation, List<Expression> predicates, Predicate<Expression> isPushable) {
        List<Expression> pushed = predicates.stream().filter(isPushable).toList();
        return Relations.createFilter(
                Relations.mapInputs(relation, input -> optimize(input, pushed)),
                predicates.stream().filter(isPushable.negate()).toList());
    }

    private Relation pushIntoUnion(Relation.Union union, List<Expression> predicates) {
        List<Relation> inputs = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            Map<Integer, Column> sources =
                    ColumnSets.mapById(union.columns(), union.inputColumns().get(index));
            inputs.add(optimize(
                    union.inputs().get(index),
                    Relations.mapAll(predicates, predicate -> context.substitute(predicate, sources))));
        }
        return new Relation.Union(inputs, union.inputColumns(), union.columns());
    }

    /**
     * Returns the read of the output rows of {@code fragment} that satisfy {@code filter}. The same key conjuncts choose its access
     * path and are pushed into its definition, so the path omits no stored group that the definition yields.
     */
    public static Plan.ViewScan createViewScan(ViewFragment fragment, @Nullable Expression filter, Catalog catalog) {
        List<Expression> keyConjuncts = fragment.selectKeyConjuncts(filter);
        List<SqlType> types = fragment.table().getColumnTypes();
        Relation.Scan stored = new Relation.Scan(
                fragment.table(), Lists.transform(LinearPlan.createColumns(types), Column.class::cast));
        return new Plan.ViewScan(
                fragment.table().id(),
                new AccessPathSelector(stored).selectRead(keyConjuncts).path(),
                filter,
                replan(new Plan.Filter(fragment.rows(), Expressions.combineConjuncts(keyConjuncts)), catalog),
                fragment.getGroupWidth(),
                types);
    }
}
