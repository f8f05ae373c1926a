package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.ResolvedCall;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Expresses the order of a relation's rows as sort keys, adding the columns that this needs. Operators work on multisets, so whatever
 * depends on the order of its input, such as {@code array_agg}, LIMIT or ON CONFLICT, must sort by these keys.
 *
 * <p>The order is that of nested loops: a join follows its left input and then its right one, a set-returning function its input and then its
 * own rows, and UNION ALL its branches. A table counts as ordered by its primary key, and groups by their keys. The keys of a total order depend
 * on the data alone, so they also identify a row in every evaluation.
 */
public final class RowOrders {
    private static final Expression ONE = new Constant(1L, SqlType.INT8);

    private final PlanningContext context;

    /** Whether a total order also tells the identical rows of a view fragment apart, which takes an aggregate over all of them. */
    private final boolean numbersDuplicates;

    /** What a statement says about the order of a relation's rows. */
    public enum Kind {
        UNSPECIFIED,
        /** The rows have an order, in which the first evaluation of the operators yields them. */
        STREAMED,
        /** The rows have an order that only a sort produces. */
        SORTED
    }

    /** A relation that has at least the columns of the original one, and an {@code order} whose keys are columns. */
    public record Ordered(Relation relation, List<AggregateCall.Ordering> order) {}

    public RowOrders(PlanningContext context) {
        this(context, true);
    }

    private RowOrders(PlanningContext context, boolean numbersDuplicates) {
        this.context = context;
        this.numbersDuplicates = numbersDuplicates;
    }

    public static Kind getKind(Relation relation) {
        return switch (relation) {
            case Relation.Scan _, Relation.SystemScan _, Relation.Aggregate _ -> Kind.UNSPECIFIED;
            case Relation.Input _ -> Kind.STREAMED;
            case Relation.Values values -> values.rows().size() > 1 ? Kind.STREAMED : Kind.UNSPECIFIED;
            case Relation.Sort _ -> Kind.SORTED;
            case Relation.TopK topK when isSort(topK) -> Kind.STREAMED;
            case Relation.FlatMap flatMap ->
                flatMap.function().equals(WindowFunctions.FUNCTION) ? Kind.SORTED : getStreamedKind(flatMap);
            case Relation.Union union -> getStreamedKind(union);
            case Relation.Join join when join.kind() == JoinKind.FULL -> Kind.UNSPECIFIED;
            case Relation.Join join ->
                getKind(
                        RelationProperties.hasExactlyOneRow(join.left()) && outputsPairs(join)
                                ? join.right()
                                : join.left());
            case Relation.Filter _, Relation.Extend _, Relation.TopK _, Relation.Ordinal _ ->
                getKind(Relations.getInputs(relation).getFirst());
        };
    }

    private static Kind getStreamedKind(Relation relation) {
        return Relations.getInputs(relation).stream().anyMatch(input -> getKind(input) == Kind.SORTED)
                ? Kind.SORTED
                : Kind.STREAMED;
    }

    /** Returns whether {@code topK} keeps all rows. */
    public static boolean isSort(Relation.TopK topK) {
        return topK.groupColumns().isEmpty() && topK.limit() == null && topK.offset() == null;
    }

    private static boolean outputsPairs(Relation.Join join) {
        return join.kind() != JoinKind.SEMI && join.kind() != JoinKind.ANTI;
    }

    /** Returns whether the operators yield the rows in order in every evaluation, because the rows are constant and need no sort. */
    public static boolean arrivesInOrder(Relation relation) {
        return !needsSort(relation) && !RelationProperties.dependsOnTables(relation);
    }

    /** Returns whether the rows have an order that even the first evaluation of the operators may not yield. */
    private static boolean needsSort(Relation relation) {
        Kind kind = getKind(relation);
        return kind == Kind.SORTED
                || (kind == Kind.STREAMED && Relations.containsNode(relation, RowOrders::mayLoseOrder));
    }

    /** The optimizer may swap the inputs of a join, and a join that spills sorts its left rows by key. */
    private static boolean mayLoseOrder(Relation operator) {
        return operator instanceof Relation.Join join
                && getKind(join) != Kind.UNSPECIFIED
                && !isConstantRow(join.right())
                && !(join.kind() == JoinKind.INNER && isConstantRow(join.left()));
    }

    private static boolean isConstantRow(Relation relation) {
        return relation instanceof Relation.Extend extend
                ? isConstantRow(extend.input())
                : relation instanceof Relation.Values values && values.rows().size() == 1;
    }

    /** Returns {@code relation} in a form whose first evaluation yields the rows in their order. */
    public Relation sortRows(Relation relation) {
        return needsSort(relation) ? addSort(deriveOrder(relation)) : relation;
    }

    /** As {@link #sortRows}, and also sorts if later changes of tables may arrive out of order. That sort has no ties, so all numberings of the rows agree. */
    public Relation sortForNumbering(Relation relation) {
        return mayChangeOutOfOrder(relation) ? addSort(deriveTotalOrder(relation)) : sortRows(relation);
    }

    /** Returns whether the rows have an order, and a change of a table may add a row anywhere in it. */
    public static boolean mayChangeOutOfOrder(Relation relation) {
        return getKind(relation) != Kind.UNSPECIFIED && RelationProperties.dependsOnTables(relation);
    }

    private static Relation addSort(Ordered rows) {
        return new Relation.TopK(rows.relation(), List.of(), rows.order(), null, null);
    }

    /** Returns the order that the statement specifies, which may have ties or no keys at all. */
    public Ordered deriveOrder(Relation relation) {
        return derive(relation, false);
    }

    /** Returns an order without ties that agrees with {@link #deriveOrder}. */
    public Ordered deriveTotalOrder(Relation relation) {
        return derive(relation, true);
    }

    /** As {@link #deriveTotalOrder}, except that identical rows may tie. */
    static Ordered deriveKeyOrder(PlanningContext context, Relation relation) {
        return new RowOrders(context, false).deriveTotalOrder(relation);
    }

    /** Returns {@code relation} with the record {@code identity}, which differs between any two rows and is the same in every evaluation. */
    public Relation addRowIdentity(Relation relation, Column identity) {
        Ordered rows = deriveTotalOrder(relation);
        return new Relation.Extend(
                rows.relation(),
                List.of(identity),
                List.of(new Expression.Tuple(AggregateCall.getSortKeys(rows.order()), SqlType.RECORD)));
    }

    private Ordered derive(Relation relation, boolean isTotal) {
        context.chargeSteps(1);
        if (!isTotal && getKind(relation) == Kind.UNSPECIFIED) {
            return new Ordered(relation, List.of());
        }
        return switch (relation) {
            case Relation.Scan scan when context.findKey(scan) instanceof List<Column> key -> orderBy(scan, key);
            case Relation.Scan scan -> numbersDuplicates ? numberDuplicates(scan) : orderBy(scan, scan.columns());
            case Relation.Input _, Relation.SystemScan _ -> {
                Column number = context.createColumn(SqlType.INT8);
                yield orderBy(new Relation.Ordinal(relation, null, number), List.of(number));
            }
            case Relation.Values values -> values.rows().size() > 1 ? numberValues(values) : orderBy(values, List.of());
            case Relation.Aggregate aggregate -> orderBy(aggregate, aggregate.keys());
            case Relation.Sort sort -> {
                Ordered input = isTotal ? deriveTotalOrder(sort.input()) : orderBy(sort.input(), List.of());
                yield new Ordered(
                        new Relation.Sort(input.relation(), sort.order()),
                        AggregateCall.appendOrder(sort.order(), input.order()));
            }
            case Relation.FlatMap flatMap -> deriveFromFlatMap(flatMap);
            case Relation.Join join -> deriveFromJoin(join, isTotal);
            case Relation.Union union -> deriveFromUnion(union);
            case Relation.Filter _, Relation.Extend _, Relation.TopK _, Relation.Ordinal _ -> {
                Ordered input = derive(Relations.getInputs(relation).getFirst(), isTotal);
                yield new Ordered(Relations.mapInputs(relation, _ -> input.relation()), input.order());
            }
        };
    }

    private static Ordered orderBy(Relation relation, List<Column> columns) {
        return new Ordered(relation, Relations.createOrder(columns));
    }

    private Ordered numberValues(Relation.Values values) {
        List<List<Expression>> rows = IntStream.range(0, values.rows().size())
                .mapToObj(index -> Relations.<Expression>concat(
                        values.rows().get(index), List.of(new Constant((long) index, SqlType.INT8))))
                .toList();
        Column number = context.createColumn(SqlType.INT8);
        return orderBy(new Relation.Values(Relations.concat(values.columns(), List.of(number)), rows), List.of(number));
    }

    /** Counts the identical rows of {@code scan}, and repeats each with the numbers up to its count. */
    private Ordered numberDuplicates(Relation.Scan scan) {
        Projection keys = context.materialize(scan, EqualValues.appendRepresentations(scan.columns()));
        Column count = context.createColumn(SqlType.INT8);
        ResolvedCall series = Functions.BUILT_IN.resolveSetFunction("generate_series", List.of(ONE, count));
        return deriveFromFlatMap(new Relation.FlatMap(
                new Relation.Aggregate(
                        keys.relation(), keys.columns(), List.of(count), List.of(AggregateCall.COUNT_ROWS)),
                series.function(),
                series.arguments(),
                false,
                context.createColumns(series.types())));
    }

    private Ordered deriveFromFlatMap(Relation.FlatMap flatMap) {
        Ordered input = deriveTotalOrder(flatMap.input());
        List<Column> columns = flatMap.withOrdinality()
                ? flatMap.columns()
                : Relations.concat(flatMap.columns(), List.of(context.createColumn(SqlType.INT8)));
        return new Ordered(
                new Relation.FlatMap(input.relation(), flatMap.function(), flatMap.arguments(), true, columns),
                Relations.concat(input.order(), Relations.createOrder(List.of(columns.getLast()))));
    }

    private Ordered deriveFromJoin(Relation.Join join, boolean isTotal) {
        Ordered left = derive(join.left(), isTotal);
        Ordered right = orderBy(join.right(), List.of());
        if (join.kind() == JoinKind.FULL) {
            // A key may be NULL, like the padding of a row without a match.
            Column isPresent = context.createColumn(SqlType.BOOLEAN);
            left = new Ordered(
                    new Relation.Extend(left.relation(), List.of(isPresent), List.of(Expressions.TRUE)),
                    Relations.concat(Relations.createOrder(List.of(isPresent)), left.order()));
            right = deriveTotalOrder(join.right());
        } else if (outputsPairs(join)
                && (isTotal || RelationProperties.hasExactlyOneRow(join.left()))
                && !matchesAtMostOnce(join)) {
            right = derive(join.right(), isTotal);
        }
        return new Ordered(
                new Relation.Join(join.kind(), left.relation(), right.relation(), join.conditions()),
                Relations.concat(left.order(), right.order()));
    }

    private static boolean matchesAtMostOnce(Relation.Join join) {
        return RelationProperties.isUniqueOn(
                join.right(), RelationProperties.findEquatedColumns(join.right(), join.conditions()));
    }

    /** A sort key of some branches of a union: the key at {@code index} of each, if it has this type and direction. It is NULL in the others. */
    private record BranchKey(int index, SqlType type, boolean descending, boolean nullsFirst) {}

    private Ordered deriveFromUnion(Relation.Union union) {
        List<Ordered> branches =
                union.inputs().stream().map(this::deriveTotalOrder).toList();
        List<Map<BranchKey, Expression>> keysByBranch = IntStream.range(0, branches.size())
                .mapToObj(index -> mapBranchKeys(index, branches.get(index).order()))
                .toList();
        List<BranchKey> keys = keysByBranch.stream()
                .flatMap(map -> map.keySet().stream())
                .distinct()
                .sorted(Comparator.comparingInt(BranchKey::index))
                .toList();
        List<Projection> inputs = new ArrayList<>();
        for (int index = 0; index < branches.size(); index++) {
            Map<BranchKey, Expression> values = keysByBranch.get(index);
            Projection input = context.materialize(
                    branches.get(index).relation(),
                    keys.stream()
                            .map(key -> values.getOrDefault(key, new Constant(null, key.type())))
                            .toList());
            inputs.add(new Projection(
                    input.relation(), Relations.concat(union.inputColumns().get(index), input.columns())));
        }
        List<AggregateCall.Ordering> order = keys.stream()
                .map(key -> new AggregateCall.Ordering(
                        context.createColumn(key.type()), key.descending(), key.nullsFirst()))
                .toList();
        List<Column> columns = Relations.concat(
                union.columns(),
                order.stream().map(ordering -> (Column) ordering.key()).toList());
        return new Ordered(Projection.createUnion(inputs, columns).relation(), order);
    }

    private static Map<BranchKey, Expression> mapBranchKeys(int branchIndex, List<AggregateCall.Ordering> order) {
        Map<BranchKey, Expression> keys = new LinkedHashMap<>();
        keys.put(new BranchKey(0, SqlType.INT8, false, false), new Constant((long) branchIndex, SqlType.INT8));
        order.forEach(ordering -> keys.put(
                new BranchKey(keys.size(), ordering.key().type(), ordering.descending(), ordering.nullsFirst()),
                ordering.key()));
        return keys;
    }
}
