package dev.tidemark.sql.explain;

import static dev.tidemark.sql.explain.ExplainNode.formatExpression;
import static dev.tidemark.sql.explain.ExplainNode.formatList;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ReturnedTables;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.physical.PhysicalPlanner;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Renders a physical plan as the indented tree of EXPLAIN. A computed column is named {@code #n} where it is defined. */
public final class PlanPrinter {
    private static final String FIRST_ROWS = "Replicas: first rows only";

    private final Catalog catalog;
    private final @Nullable Measurements measurements;

    /** The columns of the left input of the join whose right input is being described. */
    private List<String> leftColumnNames = List.of();

    private int computedColumnCount;

    /** What a run of a statement has recorded. */
    public interface Measurements {
        /** Returns the operators that ran for {@code plan}, which is the source of the statement or of one of its parts. */
        PhysicalPlanner.Result getPhysicalPlan(Plan plan);

        /** Describes the work of a {@link PhysicalPlan} or of the {@link TableRead} of an aggregate, or returns null if it is part of another's. */
        @Nullable
        String formatWork(Object operator);
    }

    private PlanPrinter(Catalog catalog, @Nullable Measurements measurements) {
        this.catalog = catalog;
        this.measurements = measurements;
    }

    public static List<String> formatPlan(StatementPlan plan, Catalog storedCatalog) {
        return formatPlan(plan, storedCatalog, null);
    }

    public static List<String> formatPlan(
            StatementPlan plan, Catalog storedCatalog, @Nullable Measurements measurements) {
        Catalog catalog = ReturnedTables.extendCatalog(storedCatalog, plan);
        if (plan instanceof StatementPlan.Write write && !write.parts().isEmpty()) {
            List<Integer> tableIds = Relations.concat(
                    Lists.transform(write.parts(), StatementPlan.Part::tableId), List.of(write.tableId()));
            return Streams.zip(
                            Plans.getInputs(plan.source()).stream(),
                            tableIds.stream(),
                            (input, tableId) -> new StatementPlan.Write(input, tableId, List.of()))
                    .flatMap(part -> formatPlan(part, catalog, measurements).stream())
                    .toList();
        }
        PlanPrinter printer = new PlanPrinter(catalog, measurements);
        PhysicalPlanner.Result physical = measurements == null
                ? new PhysicalPlanner(catalog).planStatement(plan.source())
                : measurements.getPhysicalPlan(plan.source());
        PhysicalPlan source = physical.root();
        ExplainNode root = switch (plan) {
            case StatementPlan.Write write ->
                physical.parallelWrite()
                        ? printer.describeWrite(write, source).withDetail("Parallel: the join")
                        : printer.describeWrite(write, source);
            case StatementPlan.Query query -> describeSort(query.order(), printer.describePlan(source));
        };
        List<String> lines = new ArrayList<>();
        root.addLines("", "", lines);
        return lines;
    }

    private ExplainNode describeWrite(StatementPlan.Write write, PhysicalPlan source) {
        if (source instanceof PhysicalPlan.Constant constant) {
            return describeWrite(write, constant.input());
        }
        String title = "Write to " + catalog.getTable(write.tableId()).name();
        if (!(source instanceof PhysicalPlan.Project project)) {
            return ExplainNode.of(title, describePlan(source));
        }
        if (project.expressions().size() > StatementPlan.Write.PART_INDEX
                && project.expressions().stream()
                        .limit(StatementPlan.Write.RETURNING_ROW)
                        .allMatch(row -> row instanceof Constant constant && constant.value() == null)) {
            title = "Result";
        }
        ExplainNode input = describePlan(project.input());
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
        return addWork(source, new ExplainNode(title, details, List.of(input), List.of()));
    }

    private ExplainNode describePlan(PhysicalPlan plan) {
        return addWork(plan, describeOperator(plan));
    }

    /** Several operators can share a line, which then shows the work of the outermost. */
    private ExplainNode addWork(Object operator, ExplainNode node) {
        return measurements != null && measurements.formatWork(operator) instanceof String work
                ? node.withWork(work)
                : node;
    }

    private ExplainNode describeOperator(PhysicalPlan plan) {
        return switch (plan) {
            case PhysicalPlan.Values(Plan.Values values) ->
                describeSource(
                        values.rows().size() == 1
                                ? "Values: ("
                                        + formatList(List.of(), values.rows().getFirst()) + ")"
                                : "Values: " + values.rows().size() + " rows",
                        values);
            case PhysicalPlan.Input input -> describeSource("Input", input.plan());
            case PhysicalPlan.SystemScan scan ->
                describeSource("System scan on " + scan.plan().name(), scan.plan());
            case PhysicalPlan.Constant constant -> describePlan(constant.input());
            case PhysicalPlan.Scan scan -> ScanPrinter.describeRead(scan.read(), List.of());
            case PhysicalPlan.ComputedLookup lookup ->
                ScanPrinter.describeComputedRead(
                        lookup.read(),
                        "Join lookup",
                        lookup.keys(),
                        lookup.keyRead().path());
            case PhysicalPlan.ColumnScan scan -> describePlan(scan.wholeRows());
            case PhysicalPlan.CountedScan scan ->
                describeProject(
                        scan.outputs(),
                        ScanPrinter.describeRead(scan.read(), List.of())
                                .withDetail(
                                        scan.summedColumns().isEmpty()
                                                ? "Replicas: merge equal rows"
                                                : "Replicas: partial sums"));
            case PhysicalPlan.CorrelatedScan scan ->
                ScanPrinter.describeCorrelatedRead(scan.read(), scan.access().paths(), leftColumnNames);
            case PhysicalPlan.TopRowsScan scan ->
                ScanPrinter.describeRead(scan.read(), scan.order()).withDetail(FIRST_ROWS);
            case PhysicalPlan.RankedScan scan ->
                describeProject(
                        scan.projection(),
                        ScanPrinter.describeRead(scan.read(), List.of()).withDetail(FIRST_ROWS));
            case PhysicalPlan.OrderedSteps ordered -> describePlan(ordered.steps());
            case PhysicalPlan.OrderedScan scan -> {
                ExplainNode rows = ScanPrinter.describeRead(scan.read(), scan.order());
                yield scan.aggregate() == null
                        ? rows.withDetail(FIRST_ROWS)
                        : describeAggregate(
                                scan.aggregate(), rows.withDetail("Replicas: partial aggregates of the first groups"));
            }
            case PhysicalPlan.LateralTopRows lateral -> describeLateralJoin(lateral);
            case PhysicalPlan.ViewRead read -> describeViewRead(read);
            case PhysicalPlan.ViewPage page ->
                ExplainNode.of(
                        "First groups of "
                                + catalog.getFragment(page.scan().fragmentId())
                                        .table()
                                        .name() + ": in a query",
                        describePlan(page.allRows()));
            case PhysicalPlan.Filter filter -> describeFilter(filter.predicate(), describePlan(filter.input()));
            case PhysicalPlan.Project project -> describeProject(project.expressions(), describePlan(project.input()));
            case PhysicalPlan.FlatMap flatMap -> describeFlatMap(flatMap.plan(), describePlan(flatMap.input()));
            case PhysicalPlan.Join join -> describeJoin(join);
            case PhysicalPlan.Union union -> {
                List<ExplainNode> inputs =
                        union.inputs().stream().map(this::describePlan).toList();
                yield new ExplainNode(
                        "Union all", List.of(), inputs, inputs.getFirst().columnNames());
            }
            case PhysicalPlan.Ordinal ordinal -> describeOrdinal(ordinal.plan(), describePlan(ordinal.input()));
            case PhysicalPlan.SkipConflicts skip ->
                ExplainNode.of("Skip conflicts", describeSort(skip.order(), describePlan(skip.input())));
            case PhysicalPlan.Sort sort -> describeSort(sort.order(), describePlan(sort.input()));
            case PhysicalPlan.TopK topK -> describeTopK(topK.plan(), describePlan(topK.input()));
            case PhysicalPlan.Aggregate aggregate -> {
                ExplainNode node = describeAggregate(aggregate.plan(), describePlan(aggregate.input()));
                yield switch (aggregate.parallelism()) {
                    case NONE -> node;
                    case QUERIES -> node.withDetail("Parallel: in a query");
                    case QUERIES_AND_WRITES -> node.withDetail("Parallel: in a query or a write");
                };
            }
            case PhysicalPlan.ScanAggregate aggregate ->
                describeAggregate(
                        aggregate.plan(),
                        addWork(
                                aggregate.read(),
                                ScanPrinter.describeRead(aggregate.read(), List.of())
                                        .withDetail("Replicas: partial aggregates")));
            case PhysicalPlan.ResumableGroups groups -> describePlan(groups.stateful());
        };
    }

    private ExplainNode describeLateralJoin(PhysicalPlan.LateralTopRows lateral) {
        ExplainNode left = describePlan(lateral.left());
        ExplainNode right = ScanPrinter.describeLateralRead(lateral.access()).withDetail(FIRST_ROWS);
        return new ExplainNode(
                "Lateral join",
                List.of(),
                List.of(left, right),
                Relations.concat(left.columnNames(), right.columnNames()));
    }

    private ExplainNode describeSource(String title, Plan source) {
        return new ExplainNode(
                title, List.of(), List.of(), createNames(source.types().size()));
    }

    private ExplainNode describeViewRead(PhysicalPlan.ViewRead read) {
        Plan.ViewScan scan = read.scan();
        ViewFragment fragment = catalog.getFragment(scan.fragmentId());
        TableRead rows = new TableRead(
                fragment.table(),
                scan.access(),
                scan.filter(),
                read.keyColumns(),
                scan.types().size());
        if (read.inputs() == null) {
            return ScanPrinter.describeRead(rows, List.of())
                    .withDetail(fragment.local() ? "Stored: in each partition" : "Stored: in a hidden table");
        }
        return ScanPrinter.describeRows(
                rows, "Evaluate view " + fragment.table().name(), List.of(), List.of(describePlan(read.inputs())));
    }

    private static ExplainNode describeFilter(Expression predicate, ExplainNode input) {
        return ExplainNode.of("Filter: " + formatExpression(input.columnNames(), predicate), input);
    }

    /** A projection that only selects columns gets no line. */
    private ExplainNode describeProject(List<Expression> expressions, ExplainNode input) {
        List<String> definitions = new ArrayList<>();
        List<String> names = expressions.stream()
                .map(expression -> nameExpression(expression, input, definitions))
                .toList();
        return definitions.isEmpty()
                ? input.withColumnNames(names)
                : new ExplainNode("Compute: " + String.join(", ", definitions), List.of(), List.of(input), names);
    }

    private ExplainNode describeFlatMap(Plan.FlatMap flatMap, ExplainNode input) {
        List<String> names =
                createNames(flatMap.types().size() - input.columnNames().size());
        return new ExplainNode(
                "Expand: " + String.join(", ", names) + " := "
                        + flatMap.function().replaceAll("\\(.*|\\$", "") + "("
                        + formatList(input.columnNames(), flatMap.arguments()) + ")",
                List.of(),
                List.of(input),
                Relations.concat(input.columnNames(), names));
    }

    private ExplainNode describeOrdinal(Plan.Ordinal ordinal, ExplainNode input) {
        List<String> names = createNames(1);
        return new ExplainNode(
                (ordinal.sequenceId() == null ? "Row number: " : "Sequence value: ") + names.getFirst(),
                List.of(),
                List.of(input),
                Relations.concat(input.columnNames(), names));
    }

    private ExplainNode describeJoin(PhysicalPlan.Join operator) {
        Plan.Join join = operator.plan();
        ExplainNode left = describePlan(operator.input());
        leftColumnNames = left.columnNames();
        ExplainNode right = describePlan(Objects.requireNonNullElse(
                operator.correlatedRight(), operator.right().plan()));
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
        return new ExplainNode(
                kind + " join" + (keys.isEmpty() ? "" : " on " + keys),
                details,
                List.of(left, right),
                join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI ? left.columnNames() : names);
    }

    private static ExplainNode describeSort(List<SortKey> order, ExplainNode input) {
        return order.isEmpty() ? input : ExplainNode.of("Sort by " + formatOrder(order, input), input);
    }

    private static ExplainNode describeTopK(Plan.TopK topK, ExplainNode input) {
        return ExplainNode.of(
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

    private ExplainNode describeAggregate(Plan.Aggregate aggregate, ExplainNode input) {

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
        return new ExplainNode(
                keyNames.isEmpty() ? "Aggregate" : "Group by " + String.join(", ", keyNames),
                details,
                List.of(input),
                Relations.concat(keyNames, callNames));
    }

    private static String formatOrder(List<SortKey> order, ExplainNode input) {
        return order.stream()
                .map(key -> input.columnNames().get(key.column())
                        + SortKey.formatDirection(key.descending(), key.nullsFirst()))
                .collect(Collectors.joining(", "));
    }

    /** Returns the name of a column, or else a new name whose definition it adds to {@code definitions}. */
    private String nameExpression(Expression expression, ExplainNode input, List<String> definitions) {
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
}
