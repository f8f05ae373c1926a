package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins a relation with one that reads its columns, and returns operators that no longer do.
 *
 * <p>Where it can, it lifts the correlated predicates into the join condition, which gives the simple semi, anti and left joins.
 * Otherwise it evaluates the right input once over the <em>domain</em>, the non-identical values of the correlated columns, and joins the result back.
 * Nested subqueries are handled from the inside out, so a column of a query further out is treated as a constant.
 */
public final class Decorrelator {
    private static final Expression ZERO = new Constant(0L, SqlType.INT8);

    private static final int MAX_COPIED_OPERATOR_COUNT = 24;

    private final PlanningContext context;

    public Decorrelator(PlanningContext context) {
        this.context = context;
    }

    public Relation createCrossJoin(Relation left, Relation right) {
        return createJoin(JoinKind.INNER, left, right, List.of());
    }

    /** A full join must not be correlated. */
    public Relation createJoin(JoinKind kind, Relation left, Relation right, List<Expression> conditions) {
        Relation join =
                context.checkRelation(context.runNested(() -> removeCorrelation(kind, left, right, conditions)));
        assert RelationValidator.validateSubtree(join);
        return join;
    }

    /**
     * Joins {@code left} with a subquery that has at most one row, and turns the subquery's errors into values.
     *
     * @param join joins a relation with the subquery that it is given, and returns the subquery's values
     * @param columns those that get the values, followed by the one that gets the encoded error or NULL
     */
    public Relation joinCatchingErrors(
            Relation left, Relation subquery, BiFunction<Relation, Relation, Projection> join, List<Column> columns) {
        BitSet correlatedIds = Relations.collectAllIds(subquery);
        correlatedIds.and(Relations.getOutputIds(left));
        if (correlatedIds.isEmpty()) {
            return new Relation.Join(
                    JoinKind.LEFT,
                    left,
                    catchErrors(join.apply(Relation.UNIT, subquery), List.of(), columns),
                    List.of());
        }
        if (Repeatability.hasUnrepeatableNumbers(findDomainSource(left, correlatedIds))) {
            Column rowNumber = context.createColumn(SqlType.INT8);
            return catchErrors(
                    join.apply(new Relation.Ordinal(left, null, rowNumber), subquery), List.of(rowNumber), columns);
        }
        Domain domain = createDomain(left, subquery);
        Projection values = join.apply(domain.values().relation(), domain.dependent());
        return new Relation.Join(
                JoinKind.LEFT,
                domain.outer(),
                catchErrors(values, domain.values().columns(), columns),
                domain.conditions());
    }

    /** Keeps one row for each value of {@code keys}, which is one with an error if there is any. */
    private static Relation catchErrors(Projection values, List<Column> keys, List<Column> columns) {
        List<Expression> arguments = List.of(
                new Expression.Tuple(List.copyOf(keys), SqlType.RECORD),
                new Expression.Tuple(List.copyOf(values.columns()), SqlType.RECORD));
        return Relations.keepFirstRow(
                new Relation.FlatMap(values.relation(), DeferredErrors.CATCH_FUNCTION, arguments, false, columns),
                keys,
                List.of(new AggregateCall.Ordering(columns.getLast(), false, false)));
    }

    private Relation removeCorrelation(JoinKind kind, Relation left, Relation right, List<Expression> conditions) {
        PredicateLifter.Lifted lifted =
                new PredicateLifter(context, Relations.getOutputIds(left)).liftPredicates(right);
        if (lifted != null) {
            return new Relation.Join(kind, left, lifted.relation(), Relations.concat(lifted.predicates(), conditions));
        }
        Relation applied = kind == JoinKind.INNER ? applyToEachRow(left, right) : null;
        if (applied != null) {
            return Relations.createFilter(applied, conditions);
        }
        Domain domain = createDomain(left, right);
        Relation result = applyToEachRow(domain.values().relation(), domain.dependent());
        return new Relation.Join(
                kind,
                domain.outer(),
                result != null ? result : applyToDomain(domain.values(), domain.dependent()),
                Relations.concat(domain.conditions(), conditions));
    }

    /** Moves the top operator of {@code right} above the join, or returns null if that is only valid for a left input without duplicates. */
    private @Nullable Relation applyToEachRow(Relation left, Relation right) {
        return switch (right) {
            case Relation.Filter _, Relation.Extend _, Relation.FlatMap _, Relation.Ordinal _ ->
                Relations.mapInputs(right, input -> createCrossJoin(left, input));
            case Relation.Join join
            when join.kind() != JoinKind.FULL ->
                createJoin(join.kind(), createCrossJoin(left, join.left()), join.right(), join.conditions());
            case Relation.Aggregate aggregate when aggregate.keys().isEmpty() -> applyScalarAggregate(left, aggregate);
            case Relation.Values values -> applyValues(left, values);
            default -> null;
        };
    }

    private Relation applyValues(Relation left, Relation.Values values) {
        if (values.rows().size() == 1) {
            return Relations.createExtend(left, values.columns(), values.rows().getFirst());
        }
        Column rowIndex = context.createColumn(SqlType.INT8);
        List<Expression> indexes = LongStream.range(0, values.rows().size())
                .<Expression>mapToObj(index -> new Constant(index, SqlType.INT8))
                .toList();
        List<Expression> conditions =
                EquiCondition.equateAll(Collections.nCopies(indexes.size(), rowIndex), indexes, false);
        List<Expression> expressions = IntStream.range(0, values.columns().size())
                .<Expression>mapToObj(position -> new Expression.Case(
                        conditions,
                        values.rows().stream().map(row -> row.get(position)).toList(),
                        new Constant(null, values.columns().get(position).type())))
                .toList();
        Relation rows = new Relation.Values(
                List.of(rowIndex), indexes.stream().map(List::of).toList());
        return Relations.createExtend(createCrossJoin(left, rows), values.columns(), expressions);
    }

    /** A left row without a group gets the aggregates of no rows: 0 for a count and NULL for the others. */
    private Relation applyScalarAggregate(Relation left, Relation.Aggregate aggregate) {
        List<Column> groupedColumns = context.createColumnsFor(aggregate.columns());
        Relation.Aggregate renamed =
                new Relation.Aggregate(aggregate.input(), List.of(), groupedColumns, aggregate.calls());
        PredicateLifter.Lifted grouped =
                new PredicateLifter(context, Relations.getOutputIds(left)).liftThroughAggregate(renamed);
        Relation outer = left;
        if (grouped == null) {
            Domain domain = createDomain(left, renamed);
            outer = domain.outer();
            grouped =
                    new PredicateLifter.Lifted(applyToDomain(domain.values(), domain.dependent()), domain.conditions());
        }
        List<Expression> results = new ArrayList<>();
        for (int index = 0; index < groupedColumns.size(); index++) {
            Column column = groupedColumns.get(index);
            results.add(
                    aggregate.calls().get(index).function().equals("count")
                            ? new Expression.Coalesce(List.of(column, ZERO), SqlType.INT8)
                            : column);
        }
        return Relations.createExtend(
                new Relation.Join(JoinKind.LEFT, outer, grouped.relation(), grouped.predicates()),
                aggregate.columns(),
                results);
    }

    /** Returns the rows of {@code right} for each row of {@code domain}, together with the domain's columns. */
    private Relation applyToDomain(Projection domain, Relation right) {
        return switch (right) {
            case Relation.Aggregate aggregate ->
                new Relation.Aggregate(
                        createCrossJoin(domain.relation(), aggregate.input()),
                        Relations.concat(aggregate.keys(), domain.columns()),
                        aggregate.columns(),
                        aggregate.calls());
            case Relation.TopK topK ->
                new Relation.TopK(
                        createCrossJoin(domain.relation(), topK.input()),
                        Relations.concat(topK.groupColumns(), domain.columns()),
                        topK.order(),
                        topK.limit(),
                        topK.offset());
            case Relation.Union union -> {
                List<Relation> inputs = new ArrayList<>();
                List<List<Column>> inputColumns = new ArrayList<>();
                for (int index = 0; index < union.inputs().size(); index++) {
                    Projection input = applyToDomainCopy(domain, union.inputs().get(index));
                    inputs.add(input.relation());
                    inputColumns.add(Relations.concat(union.inputColumns().get(index), input.columns()));
                }
                yield new Relation.Union(inputs, inputColumns, Relations.concat(union.columns(), domain.columns()));
            }
            case Relation.Sort sort ->
                new Relation.Sort(createCrossJoin(domain.relation(), sort.input()), sort.order());
            case Relation.Join join -> applyFullJoin(domain, join);
            default -> throw SqlException.createUnsupported("a system function whose arguments read columns");
        };
    }

    private Relation applyFullJoin(Projection domain, Relation.Join join) {
        Projection left = applyToDomainCopy(domain, join.left());
        Projection right = applyToDomainCopy(domain, join.right());
        Map<Integer, Column> renaming = ColumnSets.mapById(domain.columns(), left.columns());
        List<Expression> conditions = Relations.concat(
                EquiCondition.equateAll(left.columns(), right.columns(), true),
                Relations.mapAll(join.conditions(), condition -> context.substitute(condition, renaming)));
        List<Expression> merged = IntStream.range(0, domain.columns().size())
                .<Expression>mapToObj(index -> new Expression.Coalesce(
                        List.of(left.columns().get(index), right.columns().get(index)),
                        domain.columns().get(index).type()))
                .toList();
        return Relations.createExtend(
                new Relation.Join(JoinKind.FULL, left.relation(), right.relation(), conditions),
                domain.columns(),
                merged);
    }

    private Projection applyToDomainCopy(Projection domain, Relation right) {
        Projection copy = context.copy(domain);
        return new Projection(
                createCrossJoin(
                        copy.relation(),
                        Relations.renameColumns(right, ColumnSets.mapById(domain.columns(), copy.columns()))),
                copy.columns());
    }

    private Domain createDomain(Relation original, Relation right) {
        Relation left = Repeatability.breakAllTies(context, original);
        BitSet readIds = Relations.collectAllIds(right);
        List<Column> correlated = Relations.getOutputs(left).stream()
                .filter(column -> readIds.get(column.index()))
                .toList();
        Relation source = findDomainSource(left, ColumnSets.collectIds(correlated));
        if (Repeatability.hasUnrepeatableNumbers(source)) {
            left = Repeatability.rankRows(context, left);
            source = findDomainSource(left, ColumnSets.collectIds(correlated));
        }
        if (Repeatability.hasUnrepeatableNumbers(source)) {
            throw SqlException.createUnsupported("this correlated subquery over the new values of an identity column");
        }
        // Equal values, such as '1 mon' and '30 days', may give different results.
        List<Expression> keys = EqualValues.appendRepresentations(correlated);
        Projection sourceKeys = context.materialize(source, keys);
        List<Column> sourceColumns = Relations.getOutputs(source);
        Projection copy = context.copy(new Projection(
                Relations.createDistinct(sourceKeys.relation(), sourceKeys.columns()),
                Relations.concat(sourceKeys.columns(), sourceColumns)));
        Projection values =
                new Projection(copy.relation(), List.copyOf(copy.columns().subList(0, keys.size())));
        if (!keys.isEmpty()) {
            context.addDomain(
                    values.columns().getFirst(),
                    ColumnSets.mapById(
                            sourceColumns,
                            copy.columns().subList(keys.size(), copy.columns().size())));
        }
        BitSet notNullIds = RelationProperties.findNotNullColumns(left);
        List<Expression> conditions = IntStream.range(0, keys.size())
                .mapToObj(index -> new EquiCondition(
                                values.columns().get(index),
                                keys.get(index),
                                !ColumnSets.readsOnly(keys.get(index), notNullIds))
                        .toPredicate())
                .toList();
        return new Domain(
                left,
                values,
                Relations.renameColumns(right, ColumnSets.mapById(correlated, values.columns())),
                conditions);
    }

    /**
     * Returns a part of {@code relation} that has at least its values of the columns {@code ids}. Without this, each subquery would
     * copy all earlier ones. An operator that may be selective is kept, unless the tree below it is large or cannot be copied.
     */
    private static Relation findDomainSource(Relation relation, BitSet ids) {
        boolean isSkippable = switch (relation) {
            case Relation.Extend _, Relation.Ordinal _, Relation.Sort _ -> true;
            case Relation.Join join when join.kind() == JoinKind.FULL -> false;
            case Relation.Join join
            when join.kind() == JoinKind.LEFT
                    || join.kind() == JoinKind.ANTI
                    || (join.conditions().isEmpty() && RelationProperties.hasExactlyOneRow(join.right())) -> true;
            default ->
                Relations.countOperators(relation) > MAX_COPIED_OPERATOR_COUNT
                        || Repeatability.hasUnrepeatableNumbers(relation);
        };
        List<Relation> inputs = isSkippable ? Relations.getInputs(relation) : List.of();
        for (Relation input : relation instanceof Relation.Join join && join.kind() != JoinKind.INNER
                ? inputs.stream().limit(1).toList()
                : inputs) {
            BitSet missingIds = (BitSet) ids.clone();
            missingIds.andNot(Relations.getOutputIds(input));
            if (missingIds.isEmpty()) {
                return findDomainSource(input, ids);
            }
        }
        return relation;
    }

    /** The left input in a form that its copy agrees with, its distinct correlated {@code values}, the right input rewritten to read them, and the {@code conditions} that join them back. */
    private record Domain(Relation outer, Projection values, Relation dependent, List<Expression> conditions) {}
}
