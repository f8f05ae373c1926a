package dev.tidemark.sql.optimizer;

import com.google.common.collect.Lists;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EqualValues;
import dev.tidemark.sql.logical.PlanImporter;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationValidator;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.PlanValidator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Optimizes the relations of one statement. */
public final class Optimizer {
    private final PlanningContext context;
    private final CatchKeys catchKeys = new CatchKeys();

    public Optimizer(PlanningContext context) {
        this.context = context;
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
        Relation optimized = context.checkRelation(optimize(relation, List.of()));
        assert RelationValidator.validateStatement(optimized, outputs);
        Plan plan = new PlanEmitter(context).emitPlan(optimized, outputs);
        assert PlanValidator.validatePlan(plan);
        return plan;
    }

    /** Returns an optimized relation that is equivalent to {@code relation} filtered by {@code predicates}. */
    Relation optimize(Relation relation, List<Expression> predicates) {
        JoinGraph graph = new JoinGraph(context, relation, predicates);
        graph.getExtensions().forEach(catchKeys::traceOperator);
        return new JoinOrderer(context, graph, this, catchKeys).buildRelation();
    }

    /** As {@link #optimize}, for an operator that a {@link JoinGraph} does not take apart. */
    Relation optimizeLeaf(Relation relation, List<Expression> predicates) {
        if (predicates.contains(Expressions.FALSE)) {
            return new Relation.Values(Relations.getOutputs(relation), List.of());
        }
        catchKeys.traceOperator(relation);
        return switch (relation) {
            case Relation.FlatMap flatMap -> {
                BitSet definedIds = ColumnSets.collectIds(flatMap.columns());
                yield pushIntoInputs(flatMap, predicates, predicate -> !ColumnSets.readsAny(predicate, definedIds));
            }
            case Relation.Aggregate aggregate
            when !aggregate.keys().isEmpty() -> pushIntoGroups(aggregate, aggregate.keys(), predicates);
            case Relation.TopK topK -> pushIntoGroups(topK, topK.groupColumns(), predicates);
            case Relation.Union union -> pushIntoUnion(union, predicates);
            // The operators evaluate each input of a full join twice.
            case Relation.Join join -> pushIntoInputs(Repeatability.rankRows(context, join), predicates, _ -> false);
            default -> pushIntoInputs(relation, predicates, _ -> false);
        };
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
