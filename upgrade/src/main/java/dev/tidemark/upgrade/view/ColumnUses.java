package dev.tidemark.upgrade.view;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.ddl.PlanTerms.StoredColumn;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How each scan of a plan uses its columns: which output, condition or key a column reaches, after which other column, and as which
 * operand of which operations. A fix that changes one operation changes all {@link PlanTerms} above it, but leaves the other uses intact.
 * Uses do not depend on the order of joins, and their scans tell the sides of a self join apart.
 */
final class ColumnUses {
    private static final String OUTPUT = "output ";
    private static final String CONDITION = "condition";
    private static final String KEY = "key";
    private static final String ORDER = "order";
    private static final String GROUP = "group";

    /** The position that stands for the rows of a scan, which an aggregate or a join reads without a column. */
    private static final int ROWS = -1;

    /** The scan index that stands for all scans together. A fix may have changed the number of scans. */
    private static final int ALL_SCANS = -1;

    private final List<Integer> tableIdsByScan = new ArrayList<>();
    private final List<Set<Use>> usesByScan = new ArrayList<>();
    private final Set<Use> allUses = new HashSet<>();
    private final Set<StoredColumn> joinedColumns = new HashSet<>();

    private enum Kind {
        /** The column reaches the destination. */
        VALUE,
        /** It follows another column among the operands of an expression, or is joined with it. */
        SEQUENCE,
        /** It passes through an operation or meets a constant, either of which a fix may have changed. */
        OPERATION
    }

    private record Use(String destination, StoredColumn column, Kind kind, String detail) {}

    /** A use whose destination is not yet known. */
    private record Operand(int scanIndex, StoredColumn column, Kind kind, String detail) {
        Operand withDetail(Kind newKind, String newDetail) {
            return new Operand(scanIndex, column, newKind, newDetail);
        }
    }

    /** What a column of an operator is computed from. A record, or an array of records, also has the sources of its {@code fields}. */
    private record Source(List<Operand> operands, List<Source> fields) {
        List<Operand> listValues() {
            return operands.stream()
                    .filter(operand -> operand.kind() == Kind.VALUE)
                    .toList();
        }
    }

    private record ScanUse(int scanIndex, Use use) {}

    /** The uses of a stored plan that a reading of its text lacks. Those that only the reading has may come from a fix. */
    static final class MissingUses {
        /** Outputs count first, because a fix may have changed the column of a sort key. */
        static final Comparator<MissingUses> FEWEST_FIRST = Comparator.<MissingUses>comparingLong(
                        missing -> missing.outputCount)
                .thenComparingInt(missing -> missing.uses.size());

        private final Set<ScanUse> uses;
        private final long outputCount;

        private MissingUses(Set<ScanUse> uses) {
            this.uses = uses;
            outputCount = uses.stream()
                    .filter(missing -> missing.scanIndex() == ALL_SCANS
                            && missing.use().kind() == Kind.VALUE
                            && missing.use().destination().startsWith(OUTPUT))
                    .count();
        }

        boolean isEmpty() {
            return uses.isEmpty();
        }

        /** Returns whether every stored column has the same destinations and the same order, in a corresponding scan. */
        boolean hasOnlyOperations() {
            return uses.stream().allMatch(missing -> missing.use().kind() == Kind.OPERATION);
        }

        /** Returns the columns that lack a use. Changed operations count only if nothing else is missing. */
        Set<StoredColumn> listColumns() {
            boolean includesOperations = hasOnlyOperations();
            return uses.stream()
                    .map(ScanUse::use)
                    .filter(use -> includesOperations || use.kind() != Kind.OPERATION)
                    .map(Use::column)
                    .collect(Collectors.toSet());
        }

        /** Returns whether a condition differs, or a use has moved to another scan. */
        boolean affectsJoins() {
            return uses.stream()
                    .anyMatch(missing -> missing.use().destination().equals(CONDITION)
                            || !uses.contains(new ScanUse(ALL_SCANS, missing.use())));
        }

        boolean isSubsetOf(MissingUses other) {
            return other.uses.containsAll(uses);
        }
    }

    ColumnUses(Plan plan) {
        List<Source> outputs = addPlan(plan);
        for (int index = 0; index < outputs.size(); index++) {
            addUses(OUTPUT + index, outputs.get(index).operands());
        }
    }

    /** Returns whether a condition of the plan reads {@code column}. */
    boolean isInCondition(StoredColumn column) {
        return allUses.contains(new Use(CONDITION, column, Kind.VALUE, ""));
    }

    /** Compares each scan of {@code stored} with the most similar scan of this plan. */
    MissingUses findMissingUses(ColumnUses stored) {
        Set<ScanUse> missing = new HashSet<>();
        Sets.difference(stored.selectRequiredUses(stored.allUses), allUses)
                .forEach(use -> missing.add(new ScanUse(ALL_SCANS, use)));
        for (int index = 0; index < stored.usesByScan.size(); index++) {
            Set<Use> storedUses = stored.selectRequiredUses(stored.usesByScan.get(index));
            if (usesByScan.stream().anyMatch(uses -> uses.containsAll(storedUses))) {
                continue;
            }
            Set<Use> scanMissing = usesByScan.stream()
                    .<Set<Use>>map(uses -> Sets.difference(storedUses, uses).immutableCopy())
                    .min(Comparator.comparingInt(Set::size))
                    .orElse(storedUses);
            for (Use use : scanMissing) {
                missing.add(new ScanUse(index, use));
            }
        }
        return new MissingUses(missing);
    }

    /** A correlated subquery is grouped by either side of its join key, depending on the release. */
    private Set<Use> selectRequiredUses(Set<Use> uses) {
        return Sets.filter(
                uses,
                use -> !(joinedColumns.contains(use.column())
                        && (use.destination().equals(KEY) || use.detail().equals(GROUP))));
    }

    /** Returns the source of each output column. */
    private List<Source> addPlan(Plan plan) {
        if (plan instanceof Plan.Union union && SplitScans.mergeScans(union) instanceof Plan.Scan scan) {
            return addPlan(scan);
        }
        int firstScanIndex = usesByScan.size();
        int lastInputScanIndex = firstScanIndex;
        List<List<Source>> inputs = new ArrayList<>();
        for (Plan input : Plans.getInputs(plan)) {
            lastInputScanIndex = usesByScan.size();
            inputs.add(addPlan(input));
        }
        List<Source> columns = inputs.stream().flatMap(List::stream).toList();
        int width = plan.types().size();
        return switch (plan) {
            case Plan.Scan scan -> addCondition(scan.filter(), addScan(scan));
            case Plan.ViewScan scan -> {
                List<Source> keys = columns.subList(0, scan.groupWidth());
                Source sums = applyOperation("sums", columns.subList(keys.size(), columns.size()));
                yield addCondition(scan.filter(), appendResults(keys, width, addRows(sums, firstScanIndex, "sums")));
            }
            case Plan.Filter filter -> addCondition(filter.predicate(), columns);
            case Plan.Project project ->
                project.expressions().stream()
                        .map(expression -> expression instanceof Expression.Constant
                                ? addRows(
                                        traceExpression(expression, columns),
                                        firstScanIndex,
                                        PlanTerms.describeOperation(expression))
                                : traceExpression(expression, columns))
                        .toList();
            case Plan.Join join -> {
                for (Plan.JoinKey key : join.keys()) {
                    Source left = inputs.getFirst().get(key.leftColumn());
                    Source right = inputs.getLast().get(key.rightColumn());
                    addUses(CONDITION, concatSources(List.of(left, right)));
                    addUses(CONDITION, concatSources(List.of(right, left)));
                    Relations.concat(left.listValues(), right.listValues())
                            .forEach(value -> joinedColumns.add(value.column()));
                }
                if (join.kind() != Plan.JoinKind.INNER) {
                    addUses(CONDITION, listRows(lastInputScanIndex, join.kind().name()));
                }
                yield addCondition(join.residual(), columns).subList(0, width);
            }
            case Plan.Aggregate aggregate -> {
                List<Source> keys = traceExpressions(aggregate.keys(), columns);
                Source group = applyOperation(KEY, keys, false);
                addUses(KEY, group.operands());
                yield Relations.concat(
                        keys,
                        Lists.transform(
                                aggregate.aggregates(),
                                call -> addRows(traceCall(call, group, columns), firstScanIndex, call.function())));
            }
            case Plan.TopK topK -> {
                topK.groupColumns()
                        .forEach(column -> addUses(KEY, columns.get(column).operands()));
                addUses(
                        ORDER,
                        applyOperation(ORDER, Lists.transform(topK.order(), key -> columns.get(key.column())))
                                .operands());
                topK.order()
                        .forEach(key -> addUses(
                                ORDER, markValues(columns.get(key.column()), "descending " + key.descending())));
                yield columns;
            }
            case Plan.Union _ ->
                IntStream.range(0, width)
                        .mapToObj(column ->
                                applyOperation("union", Lists.transform(inputs, input -> input.get(column)), false))
                        .toList();
            case Plan.FlatMap flatMap -> traceFlatMap(flatMap, columns);
            case Plan.Ordinal _, Plan.Values _, Plan.Input _, Plan.SystemScan _ ->
                appendResults(columns, width, new Source(List.of(), List.of()));
        };
    }

    private List<Source> addScan(Plan.Scan scan) {
        int scanIndex = usesByScan.size();
        usesByScan.add(new HashSet<>());
        tableIdsByScan.add(scan.tableId());
        return IntStream.range(0, scan.types().size())
                .mapToObj(
                        position -> new Operand(scanIndex, new StoredColumn(scan.tableId(), position), Kind.VALUE, ""))
                .map(operand -> new Source(List.of(operand), List.of()))
                .toList();
    }

    private List<Source> addCondition(@Nullable Expression condition, List<Source> columns) {
        traceExpressions(Expressions.splitConjuncts(condition), columns)
                .forEach(conjunct -> addUses(CONDITION, conjunct.operands()));
        return columns;
    }

    private void addUses(String destination, List<Operand> operands) {
        for (Operand operand : operands) {
            Use use = new Use(destination, operand.column(), operand.kind(), operand.detail());
            usesByScan.get(operand.scanIndex()).add(use);
            allUses.add(use);
        }
    }

    /** Returns the rows of the scans from {@code firstScanIndex} on, as operands of {@code operation}. */
    private List<Operand> listRows(int firstScanIndex, String operation) {
        return IntStream.range(firstScanIndex, usesByScan.size())
                .mapToObj(index -> new Operand(
                        index, new StoredColumn(tableIdsByScan.get(index), ROWS), Kind.OPERATION, operation))
                .toList();
    }

    private Source addRows(Source source, int firstScanIndex, String operation) {
        return new Source(Relations.concat(source.operands(), listRows(firstScanIndex, operation)), source.fields());
    }

    /** The array of a window's partition has the columns that the window passes on in its first field. */
    private static List<Source> traceFlatMap(Plan.FlatMap flatMap, List<Source> columns) {
        List<Source> arguments = traceExpressions(flatMap.arguments(), columns);
        int width = flatMap.types().size();
        if (flatMap.function().equals(WindowFunctions.FUNCTION)
                && !arguments.getFirst().fields().isEmpty()) {
            List<Source> fields = arguments.getFirst().fields();
            Source group = new Source(
                    arguments.getFirst().operands().stream()
                            .filter(operand -> operand.detail().equals(GROUP))
                            .toList(),
                    List.of());
            return appendResults(
                    Relations.concat(columns, fields.getFirst().fields()),
                    width,
                    applyOperation(
                            flatMap.function(), Relations.concat(fields.subList(1, fields.size()), List.of(group))));
        }
        return appendResults(columns, width, applyOperation(flatMap.function(), arguments));
    }

    /** The sort keys are the last operands, because a later release may have appended some. */
    private static Source traceCall(AggregateCall call, Source group, List<Source> columns) {
        List<Source> arguments = traceExpressions(call.arguments(), columns);
        Source result = applyOperation(
                call.function(),
                List.of(
                        applyOperation("filter", traceExpressions(Expressions.splitConjuncts(call.filter()), columns)),
                        applyOperation("argument", arguments),
                        applyOperation(ORDER, traceExpressions(AggregateCall.getSortKeys(call.order()), columns))));
        return new Source(
                Relations.concat(result.operands(), markValues(group, GROUP)),
                arguments.isEmpty() ? List.of() : arguments.getFirst().fields());
    }

    private static List<Source> traceExpressions(List<Expression> expressions, List<Source> columns) {
        return expressions.stream()
                .map(expression -> traceExpression(expression, columns))
                .toList();
    }

    private static Source traceExpression(Expression original, List<Source> columns) {
        Expression expression = Expressions.stripRelabeling(original);
        if (expression instanceof Expression.Column column) {
            return columns.get(column.index());
        }
        List<Expression> children = Expressions.getChildren(expression);
        List<Source> sources = traceExpressions(children, columns);
        List<Operand> operands = new ArrayList<>(
                applyOperation(PlanTerms.describeOperation(expression), sources).operands());
        for (int index = 1; index < children.size(); index++) {
            if (children.get(index) instanceof Expression.Constant constant) {
                operands.addAll(markValues(sources.get(index - 1), "before " + constant.value()));
            }
            if (children.get(index - 1) instanceof Expression.Constant constant) {
                operands.addAll(markValues(sources.get(index), "after " + constant.value()));
            }
        }
        return new Source(operands, expression instanceof Expression.Tuple ? sources : List.of());
    }

    private static Source applyOperation(String operation, List<Source> sources) {
        return applyOperation(operation, sources, true);
    }

    /** {@code isOrdered} is false if the optimizer may have chosen the order of {@code sources}. */
    private static Source applyOperation(String operation, List<Source> sources, boolean isOrdered) {
        Set<Operand> operands = new LinkedHashSet<>(isOrdered ? concatSources(sources) : List.of());
        for (int index = 0; index < sources.size(); index++) {
            operands.addAll(sources.get(index).operands());
            operands.addAll(markValues(sources.get(index), operation + " " + index));
        }
        return new Source(List.copyOf(operands), List.of());
    }

    /** Returns the operands of {@code sources}, and for the first column of each the column that precedes it. */
    private static List<Operand> concatSources(List<Source> sources) {
        List<Operand> operands = new ArrayList<>();
        StoredColumn previous = null;
        for (Source source : sources) {
            operands.addAll(source.operands());
            List<Operand> values = source.listValues();
            if (!values.isEmpty()) {
                if (previous != null) {
                    operands.add(values.getFirst().withDetail(Kind.SEQUENCE, previous.toString()));
                }
                previous = values.getLast().column();
            }
        }
        return operands;
    }

    private static List<Operand> markValues(Source source, String operation) {
        return source.operands().stream()
                .filter(operand ->
                        operand.kind() == Kind.VALUE || operand.column().position() == ROWS)
                .map(operand -> operand.withDetail(Kind.OPERATION, operation))
                .toList();
    }

    /** Extends {@code columns} to {@code width} by the results of an operation on {@code source}. */
    private static List<Source> appendResults(List<Source> columns, int width, Source source) {
        return Relations.concat(
                columns,
                IntStream.range(0, width - columns.size())
                        .mapToObj(index -> applyOperation("result " + index, List.of(source)))
                        .toList());
    }
}
