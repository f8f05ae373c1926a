package dev.tidemark.sql.ddl;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the plan of a view computes from which stored columns, as a set of terms. A term is a column of a table, or the hash of an
 * operation and of the terms of its operands. The set does not depend on access paths, projections or the order of joins.
 */
public final class PlanTerms {
    private static final List<String> OBJECT_FUNCTIONS = List.of("json_build_object", "jsonb_build_object", "json_row");
    private static final int MAX_OPERAND_COLUMN_COUNT = 32;

    private final Set<Object> terms = new HashSet<>();
    private final Set<Object> outputTerms = new HashSet<>();

    /** The subplans without their access paths and storage. Unlike the terms, they tell any two meanings apart, but depend on the order of joins. */
    private final Set<Plan> subplans = new HashSet<>();

    /** The constant keys of each JSON object that the plan builds. For a whole row, they are the names of its columns. */
    private final Set<List<String>> objectKeys = new LinkedHashSet<>();

    /** The stored columns below each term that has at most {@link #MAX_OPERAND_COLUMN_COUNT}, in the order of its operands. */
    private final Map<Object, List<StoredColumn>> columnsByTerm = new LinkedHashMap<>();

    /** Whether a column yields no term where a projection, a union or a window only passes it on. */
    private final boolean ignoresPassedColumns;

    /** The arrays that can be the partition of a window, by their terms. */
    private final Map<Object, WindowPartition> partitionsByTerm = new HashMap<>();

    /** {@code operandTerm} stands for the sort keys and the arguments of the window functions. */
    private record WindowPartition(Object operandTerm, List<Object> passedColumns) {}

    /** The column at {@code position} of the table {@code tableId}. */
    public record StoredColumn(int tableId, int position) {}

    public PlanTerms(ViewDefinition view) {
        this(view.plan(), false);
    }

    private PlanTerms(Plan original, boolean ignoresPassedColumns) {
        this.ignoresPassedColumns = ignoresPassedColumns;
        Plan plan = normalizeCasts(original);
        addSubplan(plan);
        List<Object> outputs = addPlan(plan);
        outputTerms.addAll(outputs);
        for (int index = 0; index < outputs.size(); index++) {
            outputTerms.add(addTerm("output " + index, List.of(outputs.get(index))));
        }
    }

    /** Returns whether two plans of one text have the same terms, apart from their outputs if a {@code *} has changed their number. */
    public static boolean haveSameTerms(Plan first, Plan second) {
        PlanTerms left = new PlanTerms(first, true);
        PlanTerms right = new PlanTerms(second, true);
        return first.types().size() == second.types().size()
                ? left.countDifferences(right) == 0
                : Sets.union(left.outputTerms, right.outputTerms)
                        .containsAll(Sets.symmetricDifference(left.terms, right.terms));
    }

    /** Returns the number of terms that only one of the two plans has. */
    public int countDifferences(PlanTerms other) {
        return Sets.symmetricDifference(terms, other.terms).size();
    }

    /** Returns the number of subplans that only one of the two plans has. Only 0 proves that they have the same meaning. */
    public int countSubplanDifferences(PlanTerms other) {
        return Sets.symmetricDifference(subplans, other.subplans).size();
    }

    /** Returns the keys of each JSON object that this plan builds and {@code other} does not. */
    public Set<List<String>> listOwnObjectKeys(PlanTerms other) {
        return Sets.difference(objectKeys, other.objectKeys);
    }

    /** Returns the stored columns below each term that this plan has and {@code other} does not. */
    public List<List<StoredColumn>> listOwnOperands(PlanTerms other) {
        return Maps.filterKeys(columnsByTerm, term -> !other.terms.contains(term)).values().stream()
                .distinct()
                .toList();
    }

    private static Plan normalizeCasts(Plan plan) {
        return Plans.mapNode(
                plan,
                PlanTerms::normalizeCasts,
                expression -> Expressions.rewrite(expression, Casts::toAssignmentCast));
    }

    private Plan addSubplan(Plan plan) {
        Plan subplan = switch (Plans.mapInputs(plan, this::addSubplan)) {
            case Plan.Scan scan -> new Plan.Scan(scan.tableId(), new AccessPath.Full(), scan.filter(), List.of());
            case Plan.ViewScan scan ->
                new Plan.ViewScan(
                        0, new AccessPath.Full(), scan.filter(), scan.rows(), scan.groupWidth(), scan.types());
            case Plan other -> other;
        };
        subplans.add(subplan);
        return subplan;
    }

    public List<StoredColumn> listColumns() {
        return terms.stream()
                .filter(StoredColumn.class::isInstance)
                .map(StoredColumn.class::cast)
                .toList();
    }

    /** Returns the term of each output column. */
    private List<Object> addPlan(Plan plan) {
        List<List<Object>> inputs =
                Plans.getInputs(plan).stream().map(this::addPlan).toList();
        List<Object> columns = inputs.stream().flatMap(List::stream).toList();
        int width = plan.types().size();
        return switch (plan) {
            case Plan.Scan scan ->
                addFilter(
                        scan.filter(),
                        IntStream.range(0, width)
                                .<Object>mapToObj(position -> new StoredColumn(scan.tableId(), position))
                                .toList());
            case Plan.ViewScan scan ->
                addFilter(scan.filter(), appendColumns(columns.subList(0, scan.groupWidth()), width, "view", columns));
            case Plan.Filter filter -> addFilter(filter.predicate(), columns);
            case Plan.Project project -> passExpressions(project.expressions(), columns);
            case Plan.FlatMap window
            when findPartition(window, columns) instanceof WindowPartition partition ->
                appendColumns(
                        Relations.concat(columns, partition.passedColumns()),
                        width,
                        window.function(),
                        Relations.concat(
                                List.of(partition.operandTerm()),
                                addExpressions(skipFirst(window.arguments()), columns)));
            case Plan.FlatMap flatMap ->
                appendColumns(columns, width, flatMap.function(), addExpressions(flatMap.arguments(), columns));
            case Plan.Join join -> {
                for (Plan.JoinKey key : join.keys()) {
                    Object left = inputs.getFirst().get(key.leftColumn());
                    Object right = inputs.getLast().get(key.rightColumn());
                    addTerm("join", List.of(left, right));
                    addTerm("join", List.of(right, left));
                }
                yield addFilter(join.residual(), columns).subList(0, width);
            }
            case Plan.Aggregate aggregate ->
                Stream.concat(
                                addExpressions(aggregate.keys(), columns).stream(),
                                aggregate.aggregates().stream().map(call -> addAggregate(call, columns)))
                        .toList();
            case Plan.TopK topK -> {
                topK.groupColumns().forEach(column -> addTerm("group", List.of(columns.get(column))));
                addTerm("order", Lists.transform(topK.order(), key -> columns.get(key.column())));
                addExpressions(Plans.listOwnExpressions(topK), columns);
                yield columns;
            }
            case Plan.Union _ ->
                IntStream.range(0, width)
                        .mapToObj(column -> addUnion(Lists.transform(inputs, input -> input.get(column))))
                        .toList();
            case Plan.Ordinal _ -> appendColumns(columns, width, "ordinal", List.of());
            case Plan.Values _, Plan.Input _, Plan.SystemScan _ ->
                appendColumns(columns, width, "rows", addExpressions(Plans.listOwnExpressions(plan), columns));
        };
    }

    /** The optimizer splits a scan with an OR into a union of scans with the same columns. */
    private Object addUnion(List<Object> inputs) {
        if (Set.copyOf(inputs).size() == 1) {
            return inputs.getFirst();
        }
        return ignoresPassedColumns ? hashTerm("union", inputs) : addTerm("union", inputs);
    }

    /** The result stands for the arguments alone, because releases differ in how they order and filter those. */
    private Object addAggregate(AggregateCall call, List<Object> columns) {
        List<Expression> fields = ignoresPassedColumns && call.function().equals("array_agg")
                ? listFields(call.arguments().getFirst())
                : List.of();
        if (!fields.isEmpty()) {
            WindowPartition partition =
                    addPartition(fields, passExpressions(skipFirst(call.getOperands()), columns), columns);
            // Any other reader than a window depends on the passed columns too.
            Object term = hashTerm("array", List.of(partition));
            partitionsByTerm.put(term, partition);
            return term;
        }
        addTerm("operands of " + call.function(), addExpressions(call.getOperands(), columns));
        return addTerm(call.function(), addExpressions(call.arguments(), columns));
    }

    /** An array of constants is not sorted, so {@code order} counts only for the {@code fields} that read columns. */
    private WindowPartition addPartition(List<Expression> fields, List<Object> order, List<Object> columns) {
        List<Expression> operands = skipFirst(fields);
        boolean readsColumns = !ColumnSets.collectIds(operands).isEmpty();
        return new WindowPartition(
                addTerm(
                        "partition",
                        Relations.concat(addExpressions(operands, columns), readsColumns ? order : List.of())),
                passExpressions(listFields(fields.getFirst()), columns).stream()
                        .map(column -> hashTerm("passed", List.of(column, order)))
                        .toList());
    }

    private @Nullable WindowPartition findPartition(Plan.FlatMap flatMap, List<Object> columns) {
        return flatMap.function().equals(WindowFunctions.FUNCTION)
                        && flatMap.arguments().getFirst() instanceof Expression.Column array
                ? partitionsByTerm.get(columns.get(array.index()))
                : null;
    }

    /** Returns the fields of a record constructor, also if it was folded into a constant. Any other value is its own only field. */
    private static List<Expression> listFields(Expression value) {
        return switch (value) {
            case Expression.Tuple tuple -> tuple.elements();
            case Expression.Constant constant
            when constant.value() instanceof Row row ->
                Arrays.stream(row.getValues())
                        .<Expression>map(field -> new Expression.Constant(field, SqlType.UNKNOWN))
                        .toList();
            default -> List.of(value);
        };
    }

    private static List<Expression> skipFirst(List<Expression> expressions) {
        return expressions.subList(1, expressions.size());
    }

    /** Extends {@code columns} to {@code width} by results of {@code operation}. */
    public static List<Object> appendColumns(List<Object> columns, int width, String operation, List<Object> operands) {
        return Relations.concat(
                columns,
                IntStream.range(0, width - columns.size())
                        .mapToObj(index -> hashTerm(operation + index, operands))
                        .toList());
    }

    private List<Object> addFilter(@Nullable Expression filter, List<Object> columns) {
        addExpressions(Expressions.splitConjuncts(filter), columns);
        return columns;
    }

    /** As {@link #addExpressions}, for an operator that only outputs their values. */
    private List<Object> passExpressions(List<Expression> expressions, List<Object> columns) {
        return expressions.stream()
                .map(Expressions::stripRelabeling)
                .map(expression -> ignoresPassedColumns && expression instanceof Expression.Column column
                        ? columns.get(column.index())
                        : addExpression(expression, columns))
                .toList();
    }

    private List<Object> addExpressions(List<Expression> expressions, List<Object> columns) {
        return expressions.stream()
                .map(expression -> addExpression(Expressions.stripRelabeling(expression), columns))
                .toList();
    }

    private Object addExpression(Expression expression, List<Object> columns) {
        if (expression instanceof Expression.Column column) {
            terms.add(columns.get(column.index()));
            return columns.get(column.index());
        }
        if (expression instanceof Expression.Call call
                && OBJECT_FUNCTIONS.stream().anyMatch(call.function()::contains)) {
            objectKeys.add(Lists.partition(call.arguments(), 2).stream()
                    .map(member ->
                            member.getFirst() instanceof Expression.Constant key ? String.valueOf(key.value()) : "")
                    .toList());
        }
        return addTerm(describeOperation(expression), addExpressions(Expressions.getChildren(expression), columns));
    }

    public static String describeOperation(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> "constant " + constant.value();
            case Expression.Call call -> call.function();
            case Expression.Comparison comparison -> comparison.operator().name();
            default -> expression.getClass().getSimpleName();
        };
    }

    private Object addTerm(String operation, List<Object> operands) {
        Object term = hashTerm(operation, operands);
        terms.add(term);
        terms.addAll(operands);
        List<StoredColumn> columns = operands.stream()
                .flatMap(operand -> operand instanceof StoredColumn column
                        ? Stream.of(column)
                        : columnsByTerm.getOrDefault(operand, List.of()).stream())
                .distinct()
                .toList();
        if (columns.size() <= MAX_OPERAND_COLUMN_COUNT) {
            columnsByTerm.put(term, columns);
        }
        return term;
    }

    public static Object hashTerm(String operation, List<Object> operands) {
        return Hashing.farmHashFingerprint64().hashString(operation + operands, StandardCharsets.UTF_8);
    }
}
