package dev.tidemark.sql.plan;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A chain of filters and projections, collapsed into one filter and one projection over the plan below it.
 *
 * @param conjuncts read the columns of {@code source}, and include the filter of a scan, which {@code source} then lacks
 * @param outputs read the columns of {@code source}
 */
public record LinearPlan(Plan source, List<Expression> conjuncts, List<Expression> outputs) {
    public static LinearPlan collapse(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> collapse(filter.input()).addFilter(filter.predicate());
            case Plan.Project project -> {
                LinearPlan input = collapse(project.input());
                yield new LinearPlan(input.source, input.conjuncts, input.substituteAll(project.expressions()));
            }
            case Plan.Scan scan ->
                new LinearPlan(
                        new Plan.Scan(scan.tableId(), scan.access(), null, scan.types()),
                        Expressions.splitConjuncts(scan.filter()),
                        createColumns(scan.types()));
            default -> new LinearPlan(plan, List.of(), createColumns(plan.types()));
        };
    }

    /** Returns a reference to each column of a row with the given types. */
    public static List<Expression> createColumns(List<SqlType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.Column(index, types.get(index)))
                .toList();
    }

    /** Adds {@code predicate}, which reads the output columns. */
    public LinearPlan addFilter(Expression predicate) {
        List<Expression> combined = new ArrayList<>(conjuncts);
        combined.addAll(substituteAll(Expressions.splitConjuncts(predicate)));
        return new LinearPlan(source, combined, outputs);
    }

    /** Rewrites expressions over the output columns into expressions over the columns of the source. */
    public List<Expression> substituteAll(List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> Expressions.substituteColumns(expression, outputs))
                .toList();
    }

    /**
     * Returns the conjunction, or null if it is empty. Conjuncts that can fail are evaluated only for rows that pass the
     * others, so the errors of a scan do not depend on which index it uses.
     */
    public @Nullable Expression getFilter() {
        Map<Boolean, List<Expression>> byFailure =
                conjuncts.stream().collect(Collectors.partitioningBy(LinearPlan::canFail));
        List<Expression> safe = byFailure.getOrDefault(false, List.of());
        List<Expression> fallible = byFailure.getOrDefault(true, List.of());
        if (safe.isEmpty() || fallible.isEmpty()) {
            return conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts);
        }
        return new Expression.Case(
                List.of(Expressions.combineConjuncts(safe)),
                List.of(Expressions.combineConjuncts(fallible)),
                Expressions.FALSE);
    }

    /**
     * Returns conjuncts of {@code filter}, a result of {@link #getFilter}, that are true for every row for which it is true
     * or fails.
     */
    public static List<Expression> listSafeConjuncts(@Nullable Expression filter) {
        if (filter instanceof Expression.Case guarded
                && guarded.conditions().size() == 1
                && guarded.otherwise().equals(Expressions.FALSE)
                && !canFailForAnyRow(guarded.conditions().getFirst())) {
            List<Expression> conjuncts = new ArrayList<>(
                    Expressions.splitConjuncts(guarded.conditions().getFirst()));
            conjuncts.addAll(listSafeConjuncts(guarded.results().getFirst()));
            return conjuncts;
        }
        return filter == null || canFailForAnyRow(filter) ? List.of() : Expressions.splitConjuncts(filter);
    }

    /** Returns the conjuncts of {@code filter}, a result of {@link #getFilter}, that it evaluates first. */
    public static List<Expression> listGuards(@Nullable Expression filter) {
        return Expressions.splitConjuncts(
                filter instanceof Expression.Case guarded
                                && guarded.conditions().size() == 1
                                && guarded.otherwise().equals(Expressions.FALSE)
                        ? guarded.conditions().getFirst()
                        : filter);
    }

    /** Unlike {@link #canFail}, it counts the calls that read no column, of which a bound filter has only those that were too large to fold. */
    public static boolean canFailForAnyRow(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Expression.Raise
                        || (Expressions.stripRelabeling(node) instanceof Expression.Call call
                                && !Expressions.isPrefixTest(call)));
    }

    /** Returns the source with the filter applied, and without the projection. */
    public Plan getFilteredSource() {
        if (conjuncts.isEmpty()) {
            return source;
        }
        Expression filter = Expressions.combineConjuncts(conjuncts);
        return source instanceof Plan.Scan scan
                ? new Plan.Scan(scan.tableId(), scan.access(), filter, scan.types())
                : new Plan.Filter(source, filter);
    }

    /** Returns whether {@code expression} may throw for some rows and not for others. */
    public static boolean canFail(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Expression.Raise
                        || (Expressions.stripRelabeling(node) instanceof Expression.Call call
                                && !Expressions.isPrefixTest(call)
                                && !Expressions.collectColumns(node).isEmpty()));
    }
}
