package dev.tidemark.sql.explain;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.ExpressionPrinter;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.CorrelatedAccess;
import dev.tidemark.sql.optimizer.LookupPaths;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Renders a plan as the indented tree of EXPLAIN. A computed column is named {@code #n} where it is defined. */
public final class PlanPrinter {
    private static final int MAX_EXPRESSION_LENGTH = 500;

    private final Catalog catalog;

    /** For each scan that a join above it narrows, the columns that the join's keys determine. */
    private final Map<Plan, List<Integer>> joinKeysByScan = new IdentityHashMap<>();

    private final Map<Plan, CorrelatedPath> correlatedPathsByScan = new IdentityHashMap<>();

    private int computedColumnCount;

    private record CorrelatedPath(List<AccessPath> paths, List<String> leftColumnNames) {}

    /** One operator: its first line, its further lines, its inputs and the names of its output columns. */
    private record Node(String title, List<String> details, List<Node> inputs, List<String> columnNames) {}

    private PlanPrinter(Catalog catalog) {
        this.catalog = catalog;
    }

    public static List<String> formatPlan(StatementPlan plan, Catalog catalog) {
        PlanPrinter printer = new PlanPrinter(catalog);
        List<String> lines = new ArrayList<>();
        addLines(
                switch (plan) {
                    case StatementPlan.Write write -> printer.describeWrite(write);
                    case StatementPlan.Query query -> {
                        Node source = printer.describePlan(query.source());
                        yield query.order().isEmpty()
                                ? source
                                : createNode("Sort by " + formatOrder(query.order(), source), source);
                    }
                },
                "",
                "",
                lines);
        return lines;
    }

    private static void addLines(Node node, String titlePrefix, String indentation, List<String> lines) {
        lines.add(titlePrefix + node.title());
        node.details().forEach(detail -> lines.add(indentation + "  " + detail));
        node.inputs().forEach(input -> addLines(input, indentation + "  -> ", indentation + "     ", lines));
    }

    private Node describeWrite(StatementPlan.Write write) {
        String title = "Write to " + catalog.getTable(write.tableId()).name();
        if (!(write.source() instanceof Plan.Project project)) {
            return createNode(title, describePlan(write.source()));
        }
        Node input = describePlan(project.input());
        List<String> details = new ArrayList<>();
        Map<String, Integer> positionsByLabel = new TreeMap<>(
                Map.of("New row: ", StatementPlan.Write.NEW_ROW, "Returning: ", StatementPlan.Write.RETURNING_ROW));
        positionsByLabel.forEach((label, position) -> {
            Expression row = project.expressions().get(position);
            while (row instanceof Expression.Case checked
                    && checked.results().stream().allMatch(Expression.Raise.class::isInstance)) {
                row = checked.otherwise();
            }
            if (!(row instanceof Constant constant && constant.value() == null)) {
                details.add(label + formatExpression(input.columnNames(), row));
            }
        });
        return new Node(title, details, List.of(input), List.of());
    }

    private Node describePlan(Plan plan) {
        return switch (plan) {
            case Plan.Values values ->
                new Node(
                        "Values: "
                                + (values.rows().size() == 1
                                        ? "("
                                                + formatList(
                                                        List.of(), values.rows().getFirst()) + ")"
                                        : values.rows().size() + " rows"),
                        List.of(),
                        List.of(),
                        createNames(values.types().size()));
            case Plan.Input input ->
                new Node(
                        "Input", List.of(), List.of(), createNames(input.types().size()));
            case Plan.SystemScan scan ->
                new Node(
                        "System scan on " + scan.name(),
                        List.of(),
                        List.of(),
                        createNames(scan.types().size()));
            case Plan.Scan scan -> describeScan(scan, catalog.getTable(scan.tableId()), scan.access(), scan.filter());
            case Plan.ViewScan scan ->
                describeScan(scan, catalog.getFragment(scan.fragmentId()).table(), scan.access(), scan.filter());
            case Plan.Filter filter -> {
                Node input = describePlan(filter.input());
                yield createNode("Filter: " + formatExpression(input.columnNames(), filter.predicate()), input);
            }
            case Plan.Project project -> describeProject(project);
            case Plan.FlatMap flatMap -> {
                Node input = describePlan(flatMap.input());
                List<String> names =
                        createNames(flatMap.types().size() - input.columnNames().size());
                yield new Node(
                        "Expand: " + String.join(", ", names) + " := "
                                + flatMap.function().replaceAll("\\(.*|\\$", "") + "("
                                + formatList(input.columnNames(), flatMap.arguments()) + ")",
                        List.of(),
                        List.of(input),
                        Relations.concat(input.columnNames(), names));
            }
            case Plan.Join join -> describeJoin(join);
            case Plan.Aggregate aggregate -> describeAggregate(aggregate);
            case Plan.TopK topK -> describeTopK(topK);
            case Plan.Union union -> {
                List<Node> inputs =
                        union.inputs().stream().map(this::describePlan).toList();
                yield new Node("Union all", List.of(), inputs, inputs.getFirst().columnNames());
            }
            case Plan.Ordinal ordinal -> {
                Node input = describePlan(ordinal.input());
                List<String> names = createNames(1);
                yield new Node(
                        (ordinal.sequenceId() == null ? "Row number: " : "Sequence value: ") + names.getFirst(),
                        List.of(),
                        List.of(input),
                        Relations.concat(input.columnNames(), names));
            }
        };
    }

    private Node describeScan(Plan scan, TableDefinition table, AccessPath access, @Nullable Expression filter) {
        List<String> names =
                table.columns().stream().map(ColumnDefinition::name).toList();
        List<String> details = new ArrayList<>(formatAccessPath(access, names, List.of()));
        List<Integer> keyColumns = access.getColumns();
        String method = keyColumns.equals(access.getEqualityColumns()) ? "Key lookup" : "Range scan";
        List<Integer> lookupColumns =
                findLookupColumns(table, access, filter, joinKeysByScan.getOrDefault(scan, List.of()));
        CorrelatedPath correlated = correlatedPathsByScan.get(scan);
        if (correlated != null) {
            lookupColumns = correlated.paths().getFirst().getColumns();
            details = new ArrayList<>();
            for (int index = 0; index < correlated.paths().size(); index++) {
                AccessPath path = correlated.paths().get(index);
                if (index > 0) {
                    details.add("Or using " + findIndexName(table, path.getColumns()));
                }
                details.addAll(formatAccessPath(path, names, correlated.leftColumnNames()));
            }
        }
        if (!lookupColumns.isEmpty()) {
            method = "Join lookup";
            keyColumns = lookupColumns;
        }
        if (filter != null) {
            details.add("Filter: " + formatExpression(names, filter));
        }
        return new Node(
                keyColumns.isEmpty()
                        ? "Full scan on " + table.name()
                        : method + " on " + table.name() + " using " + findIndexName(table, keyColumns),
                details,
                List.of(),
                names.stream().map(name -> table.name() + "." + name).toList());
    }

    /** Returns the best index prefix that join keys complete, or no columns if the access path is used as it is. */
    private static List<Integer> findLookupColumns(
            TableDefinition table, AccessPath access, @Nullable Expression filter, List<Integer> joinColumns) {
        List<Integer> fixed = access.getEqualityColumns();
        return !fixed.isEmpty() && fixed.equals(table.primaryKey())
                ? List.of()
                : table.findKeyPrefix(
                        LookupPaths.addFilterEqualities(table, access, filter, joinColumns)
                                .getEqualityColumns(),
                        joinColumns);
    }

    private void traceJoinKeys(Plan plan, List<Integer> columns) {
        if (plan instanceof Plan.Scan || plan instanceof Plan.ViewScan) {
            joinKeysByScan.put(plan, columns);
        } else if (plan instanceof Plan.Join join && join.kind() != JoinKind.FULL) {
            int leftWidth = join.left().types().size();
            traceJoinKeys(
                    join.left(),
                    columns.stream().filter(column -> column < leftWidth).toList());
        } else {
            List<Integer> inputColumns = columns.stream()
                    .map(column -> Plans.findInputColumn(plan, column))
                    .filter(column -> column >= 0)
                    .toList();
            Plans.getInputs(plan).forEach(input -> traceJoinKeys(input, inputColumns));
        }
    }

    /** Returns no line or one. {@code operandNames} are the columns that the expressions of {@code path} read. */
    private static List<String> formatAccessPath(AccessPath path, List<String> names, List<String> operandNames) {
        List<String> keyNames = Lists.transform(path.getColumns(), names::get);
        return switch (path) {
            case AccessPath.Full _ -> List.of();
            case AccessPath.Equal equal ->
                List.of(IntStream.range(0, keyNames.size())
                        .mapToObj(index -> keyNames.get(index)
                                + formatCandidates(equal.candidates().get(index), operandNames))
                        .collect(Collectors.joining(" AND ", "Key: ", "")));
            case AccessPath.Range range ->
                List.of((range.prefix().size() == keyNames.size() ? "Key: " : "Range: ")
                        + formatRange(range, keyNames, operandNames));
        };
    }

    private static String formatCandidates(Expression array, List<String> operandNames) {
        return switch (array) {
            case Expression.Tuple tuple
            when tuple.elements().size() == 1 ->
                " = " + formatExpression(operandNames, tuple.elements().getFirst());
            case Constant constant
            when constant.value() instanceof Row row && row.getWidth() == 1 ->
                " = "
                        + formatExpression(
                                operandNames,
                                new Constant(row.get(0), array.type().toElementType()));
            default -> " = ANY (" + formatExpression(operandNames, array) + ")";
        };
    }

    private static String formatRange(AccessPath.Range range, List<String> keyNames, List<String> operandNames) {
        List<String> conditions = new ArrayList<>();
        for (Expression value : range.prefix()) {
            conditions.add(keyNames.get(conditions.size())
                    + (value instanceof Constant constant && constant.value() == null
                            ? " IS NULL"
                            : " = " + formatExpression(operandNames, value)));
        }
        List<String> boundedNames = keyNames.subList(range.prefix().size(), keyNames.size());
        if (range.lower() != null) {
            conditions.add(formatBound(range.lower(), ">", boundedNames, operandNames));
        }
        if (range.upper() != null) {
            conditions.add(formatBound(range.upper(), "<", boundedNames, operandNames));
        }
        if (range.textPrefix() != null) {
            conditions.add(boundedNames.getFirst() + " ^@ " + formatExpression(operandNames, range.textPrefix()));
        }
        return String.join(" AND ", conditions);
    }

    private static String formatBound(
            AccessPath.Bound bound, String operator, List<String> names, List<String> operandNames) {
        List<Expression> values = bound.listValues();
        return (values.size() == 1 ? "%s %s %s" : "(%s) %s (%s)")
                .formatted(
                        String.join(", ", names.subList(0, values.size())),
                        bound.includesEndpoint() ? operator + "=" : operator,
                        formatList(operandNames, values));
    }

    private static String findIndexName(TableDefinition table, List<Integer> columns) {
        int position = Iterables.indexOf(table.listKeyOrders(), key -> Collections.indexOfSubList(key, columns) == 0);
        return position < 0
                ? "no index"
                : position == 0
                        ? table.primaryKeyName()
                        : table.indexes().get(position - 1).name();
    }

    /** A projection that only selects columns gets no line. */
    private Node describeProject(Plan.Project project) {
        Node input = describePlan(project.input());
        List<String> definitions = new ArrayList<>();
        List<String> names = project.expressions().stream()
                .map(expression -> nameExpression(expression, input, definitions))
                .toList();
        return definitions.isEmpty()
                ? new Node(input.title(), input.details(), input.inputs(), names)
                : new Node("Compute: " + String.join(", ", definitions), List.of(), List.of(input), names);
    }

    private Node describeJoin(Plan.Join join) {
        if (join.kind() != JoinKind.FULL) {
            traceJoinKeys(
                    join.right(),
                    join.keys().stream().map(Plan.JoinKey::rightColumn).toList());
        }
        Node left = describePlan(join.left());
        if (CorrelatedAccess.find(join, catalog) instanceof CorrelatedAccess access) {
            Plans.visitNodes(
                    join.right(),
                    node -> correlatedPathsByScan.put(node, new CorrelatedPath(access.paths(), left.columnNames())));
        }
        Node right = describePlan(join.right());
        List<String> names = Relations.concat(left.columnNames(), right.columnNames());
        String keys = join.keys().stream()
                .map(key -> left.columnNames().get(key.leftColumn())
                        + (key.nullsMatch() ? " IS NOT DISTINCT FROM " : " = ")
                        + right.columnNames().get(key.rightColumn()))
                .collect(Collectors.joining(" AND "));
        String kind =
                join.kind().name().charAt(0) + join.kind().name().substring(1).toLowerCase(Locale.ROOT);
        List<String> details =
                join.residual() == null ? List.of() : List.of("Condition: " + formatExpression(names, join.residual()));
        return new Node(
                kind + " join" + (keys.isEmpty() ? "" : " on " + keys),
                details,
                List.of(left, right),
                join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI ? left.columnNames() : names);
    }

    private Node describeAggregate(Plan.Aggregate aggregate) {
        Node input = describePlan(aggregate.input());

        List<String> details = new ArrayList<>();
        List<String> keyNames = aggregate.keys().stream()
                .map(key -> nameExpression(key, input, details))
                .toList();
        List<String> callNames = createNames(aggregate.aggregates().size());
        for (int index = 0; index < callNames.size(); index++) {
            AggregateCall call = aggregate.aggregates().get(index);
            details.add(callNames.get(index) + " := " + call.function() + "(" + (call.distinct() ? "DISTINCT " : "")
                    + (call.arguments().isEmpty() ? "*" : formatList(input.columnNames(), call.arguments())) + ")"
                    + (call.filter() == null
                            ? ""
                            : " FILTER (WHERE " + formatExpression(input.columnNames(), call.filter()) + ")"));
        }
        return new Node(
                keyNames.isEmpty() ? "Aggregate" : "Group by " + String.join(", ", keyNames),
                details,
                List.of(input),
                Relations.concat(keyNames, callNames));
    }

    private Node describeTopK(Plan.TopK topK) {
        Node input = describePlan(topK.input());
        if (topK.isSort()) {
            return createNode("Sort by " + formatOrder(topK.order(), input), input);
        }
        return createNode(
                "Limit " + (topK.limit() == null ? "ALL" : formatExpression(List.of(), topK.limit()))
                        + (topK.offset() == null ? "" : " offset " + formatExpression(List.of(), topK.offset()))
                        + (topK.groupColumns().isEmpty()
                                ? ""
                                : topK.groupColumns().stream()
                                        .map(input.columnNames()::get)
                                        .collect(Collectors.joining(", ", " per ", "")))
                        + (topK.order().isEmpty() ? "" : " ordered by " + formatOrder(topK.order(), input)),
                input);
    }

    private static String formatOrder(List<SortKey> order, Node input) {
        return order.stream()
                .map(key -> input.columnNames().get(key.column())
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() == key.descending()
                                ? ""
                                : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    /** Returns the name of a column, or else a new name whose definition it adds to {@code definitions}. */
    private String nameExpression(Expression expression, Node input, List<String> definitions) {
        String text = formatExpression(input.columnNames(), expression);
        if (Expressions.stripRelabeling(expression) instanceof Column) {
            return text;
        }
        String name = createNames(1).getFirst();
        definitions.add(name + " := " + text);
        return name;
    }

    private List<String> createNames(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> "#" + ++computedColumnCount)
                .toList();
    }

    private static String formatExpression(List<String> columnNames, Expression expression) {
        return Ascii.truncate(
                ExpressionPrinter.printExpression(expression, columnNames::get), MAX_EXPRESSION_LENGTH, "...");
    }

    private static String formatList(List<String> columnNames, List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> formatExpression(columnNames, expression))
                .collect(Collectors.joining(", "));
    }

    private static Node createNode(String title, Node input) {
        return new Node(title, List.of(), List.of(input), input.columnNames());
    }
}
