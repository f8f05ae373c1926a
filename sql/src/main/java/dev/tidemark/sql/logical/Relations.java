package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds, inspects and rewrites relations. */
public final class Relations {
    private static final Expression ONE = new Constant(1L, SqlType.INT8);

    private Relations() {}

    public static Relation createFilter(Relation input, List<Expression> predicates) {
        return predicates.isEmpty() ? input : new Relation.Filter(input, List.copyOf(predicates));
    }

    public static Relation createExtend(Relation input, List<Column> columns, List<Expression> expressions) {
        return columns.isEmpty() ? input : new Relation.Extend(input, List.copyOf(columns), List.copyOf(expressions));
    }

    /** Returns the distinct values of {@code columns}. */
    public static Relation createDistinct(Relation input, List<Column> columns) {
        return columns.isEmpty()
                ? keepFirstRow(input, List.of(), List.of())
                : new Relation.Aggregate(input, removeDuplicates(columns), List.of(), List.of());
    }

    /** Keeps one row of each group. */
    public static Relation keepFirstRow(Relation input, List<Column> groupColumns, List<AggregateCall.Ordering> order) {
        return new Relation.TopK(input, removeDuplicates(groupColumns), order, ONE, null);
    }

    public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
        List<T> result = new ArrayList<>(first);
        result.addAll(second);
        return result;
    }

    public static <T> List<T> removeDuplicates(List<T> elements) {
        return List.copyOf(new LinkedHashSet<>(elements));
    }

    public static List<Relation> getInputs(Relation relation) {
        return switch (relation) {
            case Relation.Values _, Relation.Input _, Relation.Scan _, Relation.SystemScan _ -> List.of();
            case Relation.Filter filter -> List.of(filter.input());
            case Relation.Extend extend -> List.of(extend.input());
            case Relation.FlatMap flatMap -> List.of(flatMap.input());
            case Relation.Join join -> List.of(join.left(), join.right());
            case Relation.Aggregate aggregate -> List.of(aggregate.input());
            case Relation.TopK topK -> List.of(topK.input());
            case Relation.Sort sort -> List.of(sort.input());
            case Relation.Union union -> union.inputs();
            case Relation.Ordinal ordinal -> List.of(ordinal.input());
        };
    }

    /** Returns the columns that this operator creates. */
    public static List<Column> getDefinedColumns(Relation relation) {
        return switch (relation) {
            case Relation.Filter _, Relation.Join _, Relation.TopK _, Relation.Sort _ -> List.of();
            case Relation.Values values -> values.columns();
            case Relation.Input input -> input.columns();
            case Relation.Scan scan -> scan.columns();
            case Relation.SystemScan scan -> scan.columns();
            case Relation.Extend extend -> extend.columns();
            case Relation.FlatMap flatMap -> flatMap.columns();
            case Relation.Aggregate aggregate -> aggregate.columns();
            case Relation.Union union -> union.columns();
            case Relation.Ordinal ordinal -> List.of(ordinal.column());
        };
    }

    public static List<Column> getOutputs(Relation relation) {
        List<Column> outputs = new ArrayList<>();
        addOutputs(relation, outputs);
        return outputs;
    }

    private static void addOutputs(Relation relation, List<Column> outputs) {
        switch (relation) {
            case Relation.Aggregate aggregate -> outputs.addAll(aggregate.keys());
            case Relation.Union _ -> {}
            case Relation.Join join
            when join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI -> addOutputs(join.left(), outputs);
            default -> getInputs(relation).forEach(input -> addOutputs(input, outputs));
        }
        outputs.addAll(getDefinedColumns(relation));
    }

    public static BitSet getOutputIds(Relation relation) {
        return ColumnSets.collectIds(getOutputs(relation));
    }

    /** Returns the ids that the expressions of this operator mention, without those of its inputs' expressions. */
    public static BitSet collectOwnIds(Relation relation) {
        return ColumnSets.collectIds(listOwnExpressions(relation));
    }

    /** Returns whether the tree reads a column that it does not define. */
    public static boolean isCorrelated(Relation relation) {
        return !collectOuterIds(relation, List.of()).isEmpty();
    }

    /** Returns the ids that the tree or {@code outputs} read and that the tree does not define. */
    public static BitSet collectOuterIds(Relation relation, List<Expression> outputs) {
        BitSet ids = collectAllIds(relation);
        ids.or(ColumnSets.collectIds(outputs));
        visitNodes(relation, node -> getDefinedColumns(node).forEach(column -> ids.clear(column.index())));
        return ids;
    }

    /** Passes every operator to {@code visitor}, parents first. */
    public static void visitNodes(Relation relation, Consumer<Relation> visitor) {
        visitor.accept(relation);
        getInputs(relation).forEach(input -> visitNodes(input, visitor));
    }

    /** Returns the expressions of this operator, column definitions included, without those of its inputs. */
    public static List<Expression> listOwnExpressions(Relation relation) {
        List<Expression> expressions = new ArrayList<>();
        mapParts(relation, UnaryOperator.identity(), expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    /** Returns every id that the tree defines or reads. */
    public static BitSet collectAllIds(Relation relation) {
        BitSet ids = collectOwnIds(relation);
        getInputs(relation).forEach(input -> ids.or(collectAllIds(input)));
        return ids;
    }

    public static int countOperators(Relation relation) {
        return 1
                + getInputs(relation).stream()
                        .mapToInt(Relations::countOperators)
                        .sum();
    }

    public static boolean containsNode(Relation relation, Predicate<Relation> predicate) {
        return predicate.test(relation)
                || getInputs(relation).stream().anyMatch(input -> containsNode(input, predicate));
    }

    public static Relation mapInputs(Relation relation, UnaryOperator<Relation> mapper) {
        return mapParts(relation, mapper, UnaryOperator.identity());
    }

    /** Maps every expression in the tree, column definitions included. {@code mapper} must map a column to a column. */
    public static Relation mapExpressions(Relation relation, UnaryOperator<Expression> mapper) {
        return mapParts(relation, input -> mapExpressions(input, mapper), mapper);
    }

    public static Relation renameColumns(Relation relation, Map<Integer, Column> renaming) {
        return mapExpressions(relation, expression -> ColumnSets.substituteColumns(expression, renaming));
    }

    private static Relation mapParts(
            Relation relation, UnaryOperator<Relation> inputs, UnaryOperator<Expression> mapper) {
        return switch (relation) {
            case Relation.Values values ->
                new Relation.Values(
                        mapColumns(values.columns(), mapper),
                        values.rows().stream().map(row -> mapAll(row, mapper)).toList());
            case Relation.Input input -> new Relation.Input(mapColumns(input.columns(), mapper));
            case Relation.Scan scan -> new Relation.Scan(scan.table(), mapColumns(scan.columns(), mapper));
            case Relation.SystemScan scan ->
                new Relation.SystemScan(
                        scan.name(), mapAll(scan.arguments(), mapper), mapColumns(scan.columns(), mapper));
            case Relation.Filter filter ->
                new Relation.Filter(inputs.apply(filter.input()), mapAll(filter.predicates(), mapper));
            case Relation.Extend extend ->
                new Relation.Extend(
                        inputs.apply(extend.input()),
                        mapColumns(extend.columns(), mapper),
                        mapAll(extend.expressions(), mapper));
            case Relation.FlatMap flatMap ->
                new Relation.FlatMap(
                        inputs.apply(flatMap.input()),
                        flatMap.function(),
                        mapAll(flatMap.arguments(), mapper),
                        flatMap.withOrdinality(),
                        mapColumns(flatMap.columns(), mapper));
            case Relation.Join join ->
                new Relation.Join(
                        join.kind(),
                        inputs.apply(join.left()),
                        inputs.apply(join.right()),
                        mapAll(join.conditions(), mapper));
            case Relation.Aggregate aggregate ->
                new Relation.Aggregate(
                        inputs.apply(aggregate.input()),
                        mapColumns(aggregate.keys(), mapper),
                        mapColumns(aggregate.columns(), mapper),
                        aggregate.calls().stream()
                                .map(call -> AggregateCall.mapCall(call, mapper))
                                .toList());
            case Relation.TopK topK ->
                new Relation.TopK(
                        inputs.apply(topK.input()),
                        mapColumns(topK.groupColumns(), mapper),
                        AggregateCall.mapOrder(topK.order(), mapper),
                        mapOptional(topK.limit(), mapper),
                        mapOptional(topK.offset(), mapper));
            case Relation.Sort sort ->
                new Relation.Sort(inputs.apply(sort.input()), AggregateCall.mapOrder(sort.order(), mapper));
            case Relation.Union union ->
                new Relation.Union(
                        union.inputs().stream().map(inputs).toList(),
                        union.inputColumns().stream()
                                .map(columns -> mapColumns(columns, mapper))
                                .toList(),
                        mapColumns(union.columns(), mapper));
            case Relation.Ordinal ordinal ->
                new Relation.Ordinal(
                        inputs.apply(ordinal.input()),
                        ordinal.sequenceId(),
                        (Column) mapper.apply(ordinal.column()),
                        (Column) mapOptional(ordinal.condition(), mapper));
        };
    }

    /** Returns the ascending order by {@code keys}. */
    public static List<AggregateCall.Ordering> createOrder(List<? extends Expression> keys) {
        return keys.stream()
                .map(key -> new AggregateCall.Ordering(key, false, false))
                .toList();
    }

    public static List<Expression> mapAll(List<? extends Expression> expressions, UnaryOperator<Expression> mapper) {
        return expressions.stream().map(mapper).toList();
    }

    public static List<Column> mapColumns(List<Column> columns, UnaryOperator<Expression> mapper) {
        return columns.stream().map(column -> (Column) mapper.apply(column)).toList();
    }

    private static @Nullable Expression mapOptional(@Nullable Expression expression, UnaryOperator<Expression> mapper) {
        return expression == null ? null : mapper.apply(expression);
    }
}
