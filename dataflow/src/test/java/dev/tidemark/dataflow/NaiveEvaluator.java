package dev.tidemark.dataflow;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Evaluates a plan from its definition with lists and nested loops, using no operator and no access path.
 *
 * <p>It evaluates every row, records each error, and continues with a substitute for the value that failed. A dataflow
 * may omit an error only if the result is the same for every substitute.
 */
final class NaiveEvaluator {
    private final FakeDatabase database;
    private final Long substitute;
    private final Set<SqlError> errors = new HashSet<>();

    NaiveEvaluator(FakeDatabase database, Long substitute) {
        this.database = database;
        this.substitute = substitute;
    }

    Set<SqlError> getErrors() {
        return errors;
    }

    Map<Row, Long> countRows(Plan plan) {
        return evaluate(plan).stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    private List<Row> evaluate(Plan plan) {
        return switch (plan) {
            case Plan.Values values ->
                values.rows().stream().map(row -> evaluateAll(row, Row.EMPTY)).toList();
            case Plan.Scan scan ->
                filterRows(database.listRows(scan.tableId(), database.getTimestamp()), scan.filter());
            case Plan.Filter filter -> filterRows(evaluate(filter.input()), filter.predicate());
            case Plan.Project project ->
                evaluate(project.input()).stream()
                        .map(row -> evaluateAll(project.expressions(), row))
                        .toList();
            case Plan.Union union ->
                union.inputs().stream()
                        .flatMap(input -> evaluate(input).stream())
                        .toList();
            case Plan.Join join -> evaluateJoin(join);
            case Plan.Aggregate aggregate -> evaluateAggregate(aggregate);
            case Plan.TopK topK -> evaluateTopK(topK);
            default -> throw new IllegalArgumentException("unexpected plan " + plan);
        };
    }

    private List<Row> evaluateJoin(Plan.Join join) {
        List<Row> rightRows = evaluate(join.right());
        Set<Row> matchedRight = new HashSet<>();
        List<Row> result = new ArrayList<>();
        for (Row left : evaluate(join.left())) {
            List<Row> matches = rightRows.stream()
                    .filter(right -> isMatch(join, left, right))
                    .toList();
            matchedRight.addAll(matches);
            if (join.kind() == Plan.JoinKind.SEMI || join.kind() == Plan.JoinKind.ANTI) {
                if (matches.isEmpty() == (join.kind() == Plan.JoinKind.ANTI)) {
                    result.add(left);
                }
            } else if (matches.isEmpty() && join.kind() != Plan.JoinKind.INNER) {
                result.add(left.concat(createNullRow(join.right())));
            } else {
                matches.forEach(right -> result.add(left.concat(right)));
            }
        }
        if (join.kind() == Plan.JoinKind.FULL) {
            rightRows.stream()
                    .filter(right -> !matchedRight.contains(right))
                    .forEach(right -> result.add(createNullRow(join.left()).concat(right)));
        }
        return result;
    }

    private static Row createNullRow(Plan plan) {
        return Row.of(new Object[plan.types().size()]);
    }

    private boolean isMatch(Plan.Join join, Row left, Row right) {
        return join.keys().stream()
                        .allMatch(key -> Objects.equals(left.get(key.leftColumn()), right.get(key.rightColumn()))
                                && (key.nullsMatch() || left.get(key.leftColumn()) != null))
                && isTrue(join.residual(), left.concat(right));
    }

    private List<Row> evaluateAggregate(Plan.Aggregate aggregate) {
        Map<Row, List<Row>> groups = new HashMap<>(evaluate(aggregate.input()).stream()
                .collect(Collectors.groupingBy(row -> evaluateAll(aggregate.keys(), row))));
        if (aggregate.keys().isEmpty()) {
            groups.putIfAbsent(Row.EMPTY, List.of());
        }
        List<Row> result = new ArrayList<>();
        groups.forEach((key, rows) -> result.add(key.concat(Row.of(aggregate.aggregates().stream()
                .map(call -> evaluateCall(call, rows))
                .toArray()))));
        return result;
    }

    private Object evaluateCall(AggregateCall call, List<Row> rows) {
        Stream<Long> arguments = filterRows(rows, call.filter()).stream()
                .map(row -> call.arguments().isEmpty()
                        ? Long.valueOf(1)
                        : (Long) evaluateExpression(call.arguments().getFirst(), row))
                .filter(Objects::nonNull);
        List<Long> values = (call.distinct() ? arguments.distinct() : arguments).toList();
        return switch (call.function()) {
            case "count" -> Long.valueOf(values.size());
            case "sum" -> values.stream().reduce(Long::sum).orElse(null);
            case "array_agg" -> Row.of(values.stream().sorted().toArray());
            case "min" -> values.stream().min(Long::compare).orElse(null);
            default -> values.stream().max(Long::compare).orElse(null);
        };
    }

    /** The sort is stable and a table lists its rows by primary key, which breaks the ties over a scan; backward if the order is descending. */
    private List<Row> evaluateTopK(Plan.TopK topK) {
        Comparator<Row> order = (_, _) -> 0;
        for (SortKey key : topK.order()) {
            Comparator<Long> values = key.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
            order = order.thenComparing(
                    row -> (Long) row.get(key.column()),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        long offset = topK.offset() == null ? 0 : (Long) evaluateExpression(topK.offset(), Row.EMPTY);
        long limit = evaluateExpression(topK.limit(), Row.EMPTY) instanceof Long value ? value : Long.MAX_VALUE;
        List<SortKey> keys = topK.order().stream()
                .filter(key -> !topK.groupColumns().contains(key.column()))
                .toList();
        List<Row> rows = evaluate(topK.input());
        return (!keys.isEmpty() && keys.stream().allMatch(SortKey::descending) ? rows.reversed() : rows)
                .stream()
                        .sorted(order)
                        .collect(Collectors.groupingBy(row ->
                                topK.groupColumns().stream().map(row::get).toList()))
                        .values()
                        .stream()
                        .flatMap(group -> group.stream().skip(offset).limit(limit))
                        .toList();
    }

    private List<Row> filterRows(List<Row> rows, Expression predicate) {
        return rows.stream().filter(row -> isTrue(predicate, row)).toList();
    }

    private boolean isTrue(Expression predicate, Row row) {
        return predicate == null || Boolean.TRUE.equals(evaluateExpression(predicate, row));
    }

    private Row evaluateAll(List<Expression> expressions, Row row) {
        return Row.of(expressions.stream()
                .map(expression -> evaluateExpression(expression, row))
                .toArray());
    }

    private Object evaluateExpression(Expression expression, Row row) {
        Expression total = Expressions.rewrite(expression, node -> {
            if (node instanceof Expression.Case choice
                    && choice.results().getFirst() instanceof Expression.Raise raise) {
                if (isTrue(choice.conditions().getFirst(), row)) {
                    errors.add(raise.error());
                    return TestPlans.createConstant(substitute);
                }
                return choice.otherwise();
            }
            return node;
        });
        return ExpressionCompiler.compile(total).evaluate(row, StatementContext.EMPTY);
    }
}
