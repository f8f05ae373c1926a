package dev.tidemark.sql.plan;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.Sleep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Inspects and rewrites plan trees. The input of a {@link Plan.ViewScan} is the plan that computes its rows. */
public final class Plans {
    private Plans() {}

    public static List<Plan> getInputs(Plan plan) {
        return switch (plan) {
            case Plan.Values _, Plan.Input _, Plan.Scan _, Plan.SystemScan _ -> List.of();
            case Plan.ViewScan scan -> List.of(scan.rows());
            case Plan.Filter filter -> List.of(filter.input());
            case Plan.Project project -> List.of(project.input());
            case Plan.FlatMap flatMap -> List.of(flatMap.input());
            case Plan.Join join -> List.of(join.left(), join.right());
            case Plan.Aggregate aggregate -> List.of(aggregate.input());
            case Plan.TopK topK -> List.of(topK.input());
            case Plan.Union union -> union.inputs();
            case Plan.Ordinal ordinal -> List.of(ordinal.input());
        };
    }

    /** Returns whether any node, the root included, satisfies {@code predicate}. */
    public static boolean containsNode(Plan plan, Predicate<Plan> predicate) {
        return predicate.test(plan) || getInputs(plan).stream().anyMatch(input -> containsNode(input, predicate));
    }

    /** Passes every node to {@code visitor}, parents first. */
    public static void visitNodes(Plan plan, Consumer<Plan> visitor) {
        visitor.accept(plan);
        getInputs(plan).forEach(input -> visitNodes(input, visitor));
    }

    public static Set<Integer> collectTableIds(Plan plan) {
        Set<Integer> tableIds = new TreeSet<>();
        visitNodes(plan, node -> {
            if (node instanceof Plan.Scan scan) {
                tableIds.add(scan.tableId());
            }
        });
        return tableIds;
    }

    /**
     * Returns whether evaluating {@code plan} may read a stored table. A view scan reads its stored copy even if its filter
     * has reduced its definition to no rows.
     */
    public static boolean readsTables(Plan plan) {
        return containsNode(plan, node -> node instanceof Plan.Scan || node instanceof Plan.ViewScan);
    }

    /** Returns whether an expression or a set-returning function of {@code plan} may throw for some rows and not for others. */
    public static boolean canFail(Plan plan) {
        return containsNode(
                plan,
                node -> (node instanceof Plan.FlatMap flatMap
                                && !flatMap.function().startsWith("unnest("))
                        || listOwnExpressions(node).stream().anyMatch(LinearPlan::canFail));
    }

    public static boolean callsSleep(Plan plan) {
        return containsNode(
                plan,
                node -> listOwnExpressions(node).stream()
                        .anyMatch(expression -> Expressions.containsNode(expression, Sleep::isCall)));
    }

    /** Passes every expression of every node to {@code visitor}. */
    public static void visitExpressions(Plan plan, Consumer<Expression> visitor) {
        visitNodes(plan, node -> listOwnExpressions(node).forEach(visitor));
    }

    /** Returns the union of {@link Expressions#collectSettings} over the expressions of {@code plan}. */
    public static Set<String> collectSettings(Plan plan) {
        Set<String> names = new TreeSet<>();
        visitExpressions(plan, expression -> names.addAll(Expressions.collectSettings(expression)));
        return names;
    }

    public static List<String> listSystemRelationNames(Plan plan) {
        List<String> names = new ArrayList<>();
        visitNodes(plan, node -> {
            if (node instanceof Plan.SystemScan scan) {
                names.add(scan.name());
            }
        });
        return List.copyOf(names);
    }

    public static Set<Integer> collectSequenceIds(Plan plan) {
        Set<Integer> sequenceIds = new HashSet<>();
        visitNodes(plan, node -> {
            if (node instanceof Plan.Ordinal ordinal && ordinal.sequenceId() != null) {
                sequenceIds.add(ordinal.sequenceId());
            }
        });
        return Set.copyOf(sequenceIds);
    }

    /** Refuses {@code plan} for {@code purpose}, which follows its changes, if its result can change without a write. */
    public static void checkIndependentOfTime(Plan plan, String purpose) {
        visitExpressions(plan, expression -> {
            if (Expressions.collectSettings(expression).contains(Intrinsics.SEQUENCE_VALUES_SETTING)) {
                throw SqlException.createUnsupported(purpose + " that depends on currval or lastval");
            }
            if (Expressions.containsNode(expression, Intrinsics::readsTimeOrSeed)) {
                throw SqlException.createUnsupported(purpose + " that depends on now() or random values")
                        .getError()
                        .withHint(
                                "Select the time as a column and filter by it when reading, or compare it with a constant.")
                        .toException();
            }
        });
    }

    /** Returns whether the output of the root of {@code plan} depends on the order in which its input rows arrive. */
    public static boolean dependsOnArrivalOrder(Plan plan) {
        return plan instanceof Plan.Ordinal
                || (plan instanceof Plan.TopK topK
                        && topK.order().isEmpty()
                        && topK.groupColumns().isEmpty()
                        && !topK.types().isEmpty());
    }

    /** Returns the expressions of the root of {@code plan}. */
    public static List<Expression> listOwnExpressions(Plan plan) {
        List<Expression> expressions = new ArrayList<>();
        mapNode(plan, UnaryOperator.identity(), expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    /** Returns the input column such that selecting on it is the same as selecting on the output {@code column}, or -1. */
    public static int findInputColumn(Plan plan, int column) {
        return switch (plan) {
            case Plan.Project project ->
                Expressions.findColumn(project.expressions().get(column));
            case Plan.FlatMap flatMap -> column < flatMap.input().types().size() ? column : -1;
            case Plan.Aggregate aggregate ->
                column < aggregate.keys().size()
                        ? Expressions.findColumn(aggregate.keys().get(column))
                        : -1;
            case Plan.TopK topK -> topK.groupColumns().contains(column) ? column : -1;
            case Plan.ViewScan scan -> column < scan.groupWidth() ? column : -1;
            case Plan.Filter _, Plan.Union _ -> column;
            case Plan.Values _, Plan.Input _, Plan.Scan _, Plan.SystemScan _, Plan.Join _, Plan.Ordinal _ -> -1;
        };
    }

    /** Returns a copy of the root of {@code plan} with each input and each of its own expressions replaced. */
    public static Plan mapNode(Plan plan, UnaryOperator<Plan> inputs, UnaryOperator<Expression> expressions) {
        UnaryOperator<List<Expression>> lists =
                list -> list.stream().map(expressions).toList();
        return switch (plan) {
            case Plan.Input _ -> plan;
            case Plan.Values values ->
                new Plan.Values(values.rows().stream().map(lists).toList(), values.types());
            case Plan.Scan scan ->
                new Plan.Scan(
                        scan.tableId(),
                        mapAccessPath(scan.access(), expressions),
                        mapOptional(scan.filter(), expressions),
                        scan.types());
            case Plan.ViewScan scan ->
                new Plan.ViewScan(
                        scan.fragmentId(),
                        mapAccessPath(scan.access(), expressions),
                        mapOptional(scan.filter(), expressions),
                        inputs.apply(scan.rows()),
                        scan.groupWidth(),
                        scan.types());
            case Plan.SystemScan scan -> new Plan.SystemScan(scan.name(), lists.apply(scan.arguments()), scan.types());
            case Plan.Filter filter ->
                new Plan.Filter(inputs.apply(filter.input()), expressions.apply(filter.predicate()));
            case Plan.Project project ->
                new Plan.Project(inputs.apply(project.input()), lists.apply(project.expressions()));
            case Plan.FlatMap flatMap ->
                new Plan.FlatMap(
                        inputs.apply(flatMap.input()),
                        flatMap.function(),
                        lists.apply(flatMap.arguments()),
                        flatMap.withOrdinality(),
                        flatMap.types());
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(),
                        inputs.apply(join.left()),
                        inputs.apply(join.right()),
                        join.keys(),
                        mapOptional(join.residual(), expressions));
            case Plan.Aggregate aggregate ->
                new Plan.Aggregate(
                        inputs.apply(aggregate.input()),
                        lists.apply(aggregate.keys()),
                        aggregate.aggregates().stream()
                                .map(call -> AggregateCall.mapCall(call, expressions))
                                .toList());
            case Plan.TopK topK ->
                new Plan.TopK(
                        inputs.apply(topK.input()),
                        topK.groupColumns(),
                        topK.order(),
                        mapOptional(topK.limit(), expressions),
                        mapOptional(topK.offset(), expressions));
            case Plan.Union union ->
                new Plan.Union(union.inputs().stream().map(inputs).toList());
            case Plan.Ordinal ordinal ->
                new Plan.Ordinal(inputs.apply(ordinal.input()), ordinal.sequenceId(), ordinal.conditionColumn());
        };
    }

    public static Plan mapInputs(Plan plan, UnaryOperator<Plan> mapper) {
        return mapNode(plan, mapper, UnaryOperator.identity());
    }

    public static AccessPath mapAccessPath(AccessPath path, UnaryOperator<Expression> mapper) {
        return switch (path) {
            case AccessPath.Full _ -> path;
            case AccessPath.Computed computed ->
                new AccessPath.Computed(computed.keys(), mapAccessPath(computed.keyPath(), mapper));
            case AccessPath.Equal equal ->
                new AccessPath.Equal(
                        equal.columns(), equal.candidates().stream().map(mapper).toList());
            case AccessPath.Range range ->
                new AccessPath.Range(
                        range.columns(),
                        range.prefix().stream().map(mapper).toList(),
                        mapBound(range.lower(), mapper),
                        mapBound(range.upper(), mapper),
                        mapOptional(range.textPrefix(), mapper));
        };
    }

    private static AccessPath.@Nullable Bound mapBound(
            AccessPath.@Nullable Bound bound, UnaryOperator<Expression> mapper) {
        return bound == null
                ? null
                : new AccessPath.Bound(mapper.apply(bound.value()), bound.inclusive(), mapBound(bound.next(), mapper));
    }

    private static @Nullable Expression mapOptional(@Nullable Expression expression, UnaryOperator<Expression> mapper) {
        return expression == null ? null : mapper.apply(expression);
    }
}
