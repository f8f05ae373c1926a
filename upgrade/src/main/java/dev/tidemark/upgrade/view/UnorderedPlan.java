package dev.tidemark.upgrade.view;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a plan without its sorts, projections and access paths. Release 0.3.0 added sorts and tie-breakers to many plans, and this
 * shows that a new plan computes the rows of a stored one apart from those.
 */
final class UnorderedPlan {
    /** The sort keys of each aggregate and top-k, in the order of the operators. A later release may have appended keys. */
    private final List<List<Object>> orders = new ArrayList<>();

    private final Output output;

    /** Hashes of how an operator selects its rows, and of how it computes each column. */
    private record Output(Object rows, List<Object> columns) {}

    UnorderedPlan(Plan plan) {
        output = describePlan(plan);
    }

    /** Returns whether this plan differs from {@code stored} at most by sorts and by appended sort keys. */
    boolean refinesOrderOf(UnorderedPlan stored) {
        return output.equals(stored.output)
                && Streams.zip(orders.stream(), stored.orders.stream(), UnorderedPlan::startsWith)
                        .allMatch(Boolean::booleanValue);
    }

    private static boolean startsWith(List<Object> keys, List<Object> prefix) {
        return keys.size() >= prefix.size() && keys.subList(0, prefix.size()).equals(prefix);
    }

    private Output describePlan(Plan plan) {
        if (plan instanceof Plan.ViewScan scan) {
            return describeViewScan(scan);
        }
        List<Output> inputs =
                Plans.getInputs(plan).stream().map(this::describePlan).toList();
        List<Object> rows = inputs.stream().map(Output::rows).toList();
        // The index of the input tells the two sides of a self join apart.
        List<Object> columns = inputs.size() == 1
                ? inputs.getFirst().columns()
                : Streams.mapWithIndex(
                                inputs.stream(),
                                (input, index) ->
                                        input.columns().stream().map(column -> hashParts("input", index, column)))
                        .flatMap(inputColumns -> inputColumns)
                        .toList();
        int width = plan.types().size();
        return switch (plan) {
            case Plan.Scan scan ->
                applyFilter(appendColumns(hashParts("scan", scan.tableId()), List.of(), width), scan.filter());
            case Plan.Filter filter -> applyFilter(inputs.getFirst(), filter.predicate());
            case Plan.Project project ->
                new Output(rows.getFirst(), describeExpressions(project.expressions(), columns));
            case Plan.TopK topK when topK.isSort() -> inputs.getFirst();
            case Plan.TopK topK -> {
                orders.add(Lists.transform(topK.order(), key -> columns.get(key.column())));
                yield new Output(
                        hashParts(
                                "top",
                                rows,
                                Lists.transform(topK.groupColumns(), columns::get),
                                describeExpressions(Plans.listOwnExpressions(topK), columns)),
                        columns);
            }
            case Plan.Aggregate aggregate -> {
                List<Object> keys = describeExpressions(aggregate.keys(), columns);
                List<Object> calls = aggregate.aggregates().stream()
                        .map(call -> describeCall(call, columns))
                        .toList();
                yield appendColumns(hashParts("aggregate", rows, keys, calls), keys, width);
            }
            case Plan.FlatMap flatMap ->
                appendColumns(
                        hashParts(flatMap.function(), rows, describeExpressions(flatMap.arguments(), columns)),
                        columns,
                        width);
            case Plan.Join join -> {
                int leftWidth = join.left().types().size();
                List<Object> keys = Lists.transform(
                        join.keys(),
                        key -> hashParts(
                                "key",
                                columns.get(key.leftColumn()),
                                columns.get(leftWidth + key.rightColumn()),
                                key.nullsMatch()));
                yield new Output(
                        hashParts(
                                "join",
                                join.kind(),
                                rows,
                                keys,
                                describeExpressions(Expressions.splitConjuncts(join.residual()), columns)),
                        columns.subList(0, width));
            }
            case Plan.Union _, Plan.Ordinal _ ->
                appendColumns(hashParts(plan.getClass().getSimpleName(), inputs), List.of(), width);
            default -> appendColumns(hashParts("source", plan), List.of(), width);
        };
    }

    /** The rows of a fragment hold the arguments and then the sort keys of each aggregate in one tuple. */
    private Output describeViewScan(Plan.ViewScan scan) {
        Output input;
        if (scan.rows() instanceof Plan.Project project) {
            Output source = describePlan(project.input());
            List<Object> columns = new ArrayList<>(describeExpressions(project.expressions(), source.columns()));
            for (int index = scan.groupWidth(); index < columns.size(); index++) {
                if (project.expressions().get(index) instanceof Expression.Tuple operands) {
                    orders.add(describeExpressions(operands.elements(), source.columns()));
                    columns.set(index, "operands");
                }
            }
            input = new Output(source.rows(), columns);
        } else {
            input = describePlan(scan.rows());
        }
        return applyFilter(
                appendColumns(
                        hashParts("fragment", input, scan.groupWidth()),
                        List.of(),
                        scan.types().size()),
                scan.filter());
    }

    private Object describeCall(AggregateCall call, List<Object> columns) {
        orders.add(describeExpressions(AggregateCall.getSortKeys(call.order()), columns));
        return hashParts(
                call.function(),
                call.distinct(),
                describeExpressions(call.arguments(), columns),
                describeExpressions(Expressions.splitConjuncts(call.filter()), columns));
    }

    private static Output applyFilter(Output input, @Nullable Expression filter) {
        return new Output(
                hashParts(
                        "filter",
                        input.rows(),
                        describeExpressions(Expressions.splitConjuncts(filter), input.columns())),
                input.columns());
    }

    /** Extends {@code columns} to {@code width} by the results of the operator that {@code rows} describes. */
    private static Output appendColumns(Object rows, List<Object> columns, int width) {
        return new Output(rows, PlanTerms.appendColumns(columns, width, "result", List.of(rows)));
    }

    private static List<Object> describeExpressions(List<Expression> expressions, List<Object> columns) {
        return expressions.stream()
                .map(expression -> Casts.toAssignmentCast(Expressions.stripRelabeling(expression)))
                .map(expression -> expression instanceof Expression.Column column
                        ? columns.get(column.index())
                        : hashParts(
                                PlanTerms.describeOperation(expression),
                                expression.type(),
                                describeExpressions(Expressions.getChildren(expression), columns)))
                .toList();
    }

    private static Object hashParts(String operation, Object... parts) {
        return PlanTerms.hashTerm(operation, List.of(parts));
    }
}
