package dev.tidemark.sql.logical;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Removes the correlation of a relation by lifting the predicates that read outer columns to its top. */
final class PredicateLifter {
    private final PlanningContext context;
    private final BitSet outerIds;

    PredicateLifter(PlanningContext context, BitSet outerIds) {
        this.context = context;
        this.outerIds = outerIds;
    }

    /** A relation that reads no outer column, and is equivalent to the original once it is filtered by {@code predicates}. */
    record Lifted(Relation relation, List<Expression> predicates) {}

    /** Returns null if an outer column is read in a place from which it cannot be lifted. */
    @Nullable
    Lifted liftPredicates(Relation relation) {
        return switch (relation) {
            case Relation.Filter filter -> {
                Lifted input = liftPredicates(filter.input());
                yield input == null
                        ? null
                        : new Lifted(
                                Relations.createFilter(input.relation(), selectPredicates(filter.predicates(), false)),
                                Relations.concat(input.predicates(), selectPredicates(filter.predicates(), true)));
            }
            case Relation.Join join when join.kind() == JoinKind.INNER -> liftThroughInnerJoin(join);
            case Relation.Join join
            when join.kind() != JoinKind.FULL -> {
                Lifted left = readsOuter(join)
                                || Relations.collectAllIds(join.right()).intersects(outerIds)
                        ? null
                        : liftPredicates(join.left());
                yield left == null
                        ? null
                        : new Lifted(
                                new Relation.Join(join.kind(), left.relation(), join.right(), join.conditions()),
                                left.predicates());
            }
            case Relation.Extend _, Relation.FlatMap _, Relation.Ordinal _, Relation.Sort _ -> {
                Lifted input = readsOuter(relation)
                        ? null
                        : liftPredicates(Relations.getInputs(relation).getFirst());
                yield input == null
                        ? null
                        : new Lifted(Relations.mapInputs(relation, _ -> input.relation()), input.predicates());
            }
            case Relation.Aggregate aggregate when !aggregate.keys().isEmpty() -> liftThroughAggregate(aggregate);
            case Relation.TopK topK -> {
                List<Column> groupColumns = new ArrayList<>(topK.groupColumns());
                Lifted input = readsOuter(topK) ? null : liftAsGroups(topK.input(), groupColumns);
                yield input == null
                        ? null
                        : new Lifted(
                                new Relation.TopK(
                                        input.relation(), groupColumns, topK.order(), topK.limit(), topK.offset()),
                                input.predicates());
            }
            default -> Relations.collectAllIds(relation).intersects(outerIds) ? null : new Lifted(relation, List.of());
        };
    }

    /** For an aggregate without keys, the result lacks the row that stands for an empty input. */
    @Nullable
    Lifted liftThroughAggregate(Relation.Aggregate aggregate) {
        List<Column> keys = new ArrayList<>(aggregate.keys());
        Lifted input = readsOuter(aggregate) ? null : liftAsGroups(aggregate.input(), keys);
        return input == null
                ? null
                : new Lifted(
                        new Relation.Aggregate(input.relation(), keys, aggregate.columns(), aggregate.calls()),
                        input.predicates());
    }

    private @Nullable Lifted liftThroughInnerJoin(Relation.Join join) {
        Lifted left = liftPredicates(join.left());
        Lifted right = left == null ? null : liftPredicates(join.right());
        if (left == null || right == null) {
            return null;
        }
        return new Lifted(
                new Relation.Join(
                        JoinKind.INNER, left.relation(), right.relation(), selectPredicates(join.conditions(), false)),
                Relations.concat(
                        Relations.concat(left.predicates(), right.predicates()),
                        selectPredicates(join.conditions(), true)));
    }

    /** Lifts predicates that accept or reject whole groups, after adding the inner side of each equality to {@code groupColumns}. */
    private @Nullable Lifted liftAsGroups(Relation input, List<Column> groupColumns) {
        Lifted lifted = liftPredicates(input);
        if (lifted == null) {
            return null;
        }
        Relation relation = lifted.relation();
        BitSet innerIds = Relations.getOutputIds(relation);
        BitSet ungroupedIds = (BitSet) innerIds.clone();
        ungroupedIds.andNot(ColumnSets.collectIds(groupColumns));
        List<Expression> predicates = new ArrayList<>();
        for (Expression predicate : lifted.predicates()) {
            if (!ColumnSets.readsAny(predicate, ungroupedIds) && !EqualValues.canDistinguish(predicate, innerIds)) {
                predicates.add(predicate);
                continue;
            }
            EquiCondition condition = EquiCondition.match(predicate, innerIds);
            if (condition == null) {
                return null;
            }
            Projection key = context.materialize(relation, List.of(condition.inner()));
            relation = context.checkRelation(key.relation());
            Column keyColumn = key.columns().getFirst();
            if (!groupColumns.contains(keyColumn)) {
                groupColumns.add(keyColumn);
            }
            predicates.add(new EquiCondition(keyColumn, condition.outer(), condition.nullsMatch()).toPredicate());
        }
        return new Lifted(relation, predicates);
    }

    private List<Expression> selectPredicates(List<Expression> predicates, boolean correlated) {
        return predicates.stream()
                .filter(predicate -> ColumnSets.readsAny(predicate, outerIds) == correlated)
                .toList();
    }

    private boolean readsOuter(Relation relation) {
        return Relations.collectOwnIds(relation).intersects(outerIds);
    }
}
