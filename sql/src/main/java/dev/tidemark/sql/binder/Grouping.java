package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the aggregates of one SELECT, and rewrites the expressions that are evaluated after grouping. */
final class Grouping {
    private static final Set<SqlType> INTEGER_TYPES = Set.of(SqlType.INT2, SqlType.INT4, SqlType.INT8);

    private final BindContext context;
    private final DeferredColumns deferred;
    private final FromBinder.Source source;
    private final Map<AggregateCall, Column> aggregates = new LinkedHashMap<>();
    private final Map<Expression, Column> keysByExpression = new LinkedHashMap<>();
    private final Map<List<Expression>, Column> groupingCalls = new LinkedHashMap<>();
    private final Map<Expression, Expression> keysByGroupingArgument = new HashMap<>();
    private final RepeatedKeys repeatedKeys;

    /** The keys that a copy inside an expression stands for. As in PostgreSQL, an uncorrelated subquery counts as a constant. */
    private final Set<Expression> varyingKeys = new HashSet<>();

    /** The column of each constant key of a grouping set, by that constant and the index of its output. */
    private final Map<Map.Entry<Expression, Integer>, Column> constantKeys = new LinkedHashMap<>();

    private List<List<Expression>> sets = List.of();
    private final Set<Integer> rewrittenIds = new HashSet<>();
    private Relation input = Relation.UNIT;
    private BitSet inputIds = new BitSet();
    private List<Relation.FlatMap> keySetFunctions = List.of();
    private List<AggregateCall.Ordering> inputOrder = List.of();

    Grouping(BindContext context, DeferredColumns deferred, FromBinder.Source source) {
        this.context = context;
        this.deferred = deferred;
        this.source = source;
        repeatedKeys = new RepeatedKeys(deferred);
    }

    DeferredColumns getDeferred() {
        return deferred;
    }

    BitSet getAggregateIds() {
        return ColumnSets.collectIds(
                Relations.concat(List.copyOf(aggregates.values()), List.copyOf(groupingCalls.values())));
    }

    BitSet collectSourceIds() {
        return ColumnSets.collectIds(
                source.fields().stream().map(Scope.Field::column).toList());
    }

    boolean hasAggregates() {
        return !aggregates.isEmpty() || !groupingCalls.isEmpty();
    }

    Column addAggregate(AggregateCall call) {
        return aggregates.computeIfAbsent(call, _ -> context.getPlanning().createColumn(call.type()));
    }

    /** Returns the value of {@code GROUPING(keys)}. */
    Column addGroupingCall(List<Expression> keys) {
        return groupingCalls.computeIfAbsent(keys, _ -> context.getPlanning().createColumn(SqlType.INT4));
    }

    /** Returns a column with the value {@code key}, which is NULL in the sets that omit it. {@code outputIndex} is -1 unless it is selected. */
    Column addConstantKey(Expression key, int outputIndex) {
        return constantKeys.computeIfAbsent(
                Map.entry(key, outputIndex), _ -> context.getPlanning().createColumn(key.type()));
    }

    /** Returns the key that {@code argument} of GROUPING names. */
    private Expression resolveKey(Expression argument) {
        Expression key = findOriginalKey(resolveConstantKey(argument));
        return keysByGroupingArgument.getOrDefault(key, key);
    }

    /** Makes {@code argument} of GROUPING name {@code key}, which is one of several keys that equal it. */
    void setGroupingArgument(Expression argument, Expression key) {
        if (!key.equals(argument)) {
            keysByGroupingArgument.put(argument, key);
        }
    }

    /** Returns the column of the constant key that the sort or partition key {@code argument} repeats, or else {@code argument}. */
    Expression resolveConstantKey(Expression argument) {
        return constantKeys.entrySet().stream()
                .filter(entry -> entry.getKey().getKey().equals(argument))
                .<Expression>map(Map.Entry::getValue)
                .findFirst()
                .orElse(argument);
    }

    private Expression findOriginalKey(Expression expression) {
        return Objects.requireNonNullElse(repeatedKeys.findOriginal(expression), expression);
    }

    /** Sets the rows to group and the keys of each grouping set, after all aggregates have been added. */
    void setInput(Relation rows, List<List<Expression>> keySets) {
        sets = keySets;
        List<Expression> keys = sets.size() == 1
                ? sets.getFirst()
                : sets.stream().flatMap(List::stream).distinct().toList();
        keys.forEach(repeatedKeys::intern);
        BitSet rowIds = Relations.getOutputIds(rows);
        keys.stream().filter(key -> deferred.variesByRow(key, rowIds)).forEach(varyingKeys::add);
        if (!groupingCalls.keySet().stream()
                .flatMap(List::stream)
                .map(this::resolveKey)
                .allMatch(keys::contains)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        BitSet aggregateIds = getAggregateIds();
        keySetFunctions = deferred.findSetFunctions(keys);
        Relation expanded = deferred.attachSetFunctions(
                Relations.createExtend(
                        rows,
                        List.copyOf(constantKeys.values()),
                        constantKeys.keySet().stream().map(Map.Entry::getKey).toList()),
                keySetFunctions);
        RowOrders.Ordered ordered = aggregates.keySet().stream().anyMatch(AggregateCall::followsInputOrder)
                ? context.getRowOrders().deriveTotalOrder(expanded)
                : new RowOrders.Ordered(expanded, List.of());
        inputOrder = ordered.order();

        List<Expression> operands = new ArrayList<>(keys);
        aggregates.keySet().forEach(call -> operands.addAll(call.getOperands()));
        Projection projection =
                context.getPlanning().materialize(deferred.attachColumns(ordered.relation(), operands), keys);
        // Attaching the subqueries of the operands has brought their references to aggregates into the input.
        if (Relations.collectAllIds(projection.relation()).intersects(aggregateIds)
                || ColumnSets.collectIds(operands).intersects(aggregateIds)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "aggregate functions are not allowed in GROUP BY or in the arguments of another one");
        }
        for (int index = 0; index < keys.size(); index++) {
            keysByExpression.put(keys.get(index), projection.columns().get(index));
        }
        input = projection.relation();
        inputIds = Relations.getOutputIds(input);
    }

    /** Returns {@code expression} over the group keys and aggregates. */
    Expression rewrite(Expression expression) {
        Expression original = findOriginalKey(expression);
        Column key = keysByExpression.get(varyingKeys.contains(original) ? original : expression);
        if (key == null && sets.size() > 1) {
            key = findEquivalentKey(expression);
        }
        if (key != null && !ColumnSets.readsNoColumn(expression)) {
            return key;
        }
        if (!(expression instanceof Column column)) {
            return Expressions.mapChildren(expression, this::rewrite);
        }
        if (inputIds.get(column.index()) && !keysByExpression.containsValue(column)) {
            for (Relation.FlatMap call : keySetFunctions) {
                if (call.columns().contains(column)) {
                    // The call is only a part of a key, so this copy of it is evaluated for the groups.
                    List<SqlType> types =
                            call.columns().stream().map(Column::type).toList();
                    return rewrite(deferred.addSetFunction(call.function(), call.arguments(), types)
                            .get(call.columns().indexOf(column)));
                }
            }
            if (!isDeterminedByKeys(input, column)) {
                throw createUngroupedError(column);
            }
            keysByExpression.put(column, column);
            sets = sets.stream()
                    .map(set -> Relations.<Expression>concat(set, List.of(column)))
                    .toList();
        } else if (rewrittenIds.add(column.index())) {
            deferred.rewriteProducer(
                    column, sets.size() > 1 && deferred.isSubquery(column) ? this::rewriteInSubquery : this::rewrite);
        }
        return column;
    }

    /** PostgreSQL takes {@code NOT a = b} for {@code a <> b}, and an implicit conversion of an integer for the explicit one. */
    private @Nullable Column findEquivalentKey(Expression expression) {
        Expression normalized = normalizeKey(expression);
        return keysByExpression.entrySet().stream()
                .filter(entry -> normalizeKey(entry.getKey()).equals(normalized))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }

    private Expression normalizeKey(Expression expression) {
        return switch (expression) {
            case Expression.Not(Expression.Comparison test)
            when !keysByExpression.containsKey(test) -> Expressions.combineConjuncts(Predicates.normalize(expression));
            case Expression.Call call
            when Casts.isCast(call)
                    && INTEGER_TYPES.contains(call.arguments().getFirst().type())
                    && !INTEGER_TYPES.contains(call.type()) ->
                new Expression.Call("", call.arguments().subList(0, 1), call.type());
            default -> expression;
        };
    }

    /**
     * Returns the HAVING condition {@code having} over the groups. PostgreSQL evaluates a conjunct without a subquery before grouping if
     * every set has its keys, and then takes the one of several equal keys that GROUPING names.
     */
    Expression rewriteFilter(Expression having) {
        Expression filter = rewrite(having);
        Map<Integer, Expression> replacements = new HashMap<>();
        keysByGroupingArgument.forEach((argument, key) -> {
            if (repeatedKeys.findOriginal(argument) == null) {
                replacements.put(getKeyColumn(argument).index(), getKeyColumn(key));
            }
        });
        if (replacements.isEmpty()) {
            return filter;
        }
        return Expressions.combineConjuncts(Relations.mapAll(Expressions.splitConjuncts(filter), conjunct -> {
            Expression replaced = ColumnSets.substituteColumns(conjunct, replacements);
            return sets.stream()
                            .allMatch(set -> !Expressions.containsNode(
                                    replaced,
                                    node -> node instanceof Column column
                                            && !getKeyColumns(set).contains(column)))
                    ? replaced
                    : conjunct;
        }));
    }

    /** As in PostgreSQL, a subquery reads the keys that are columns, and not a key that it computes from those. */
    private Expression rewriteInSubquery(Expression expression) {
        boolean readsUngroupedColumn = Expressions.containsNode(
                expression,
                node -> node instanceof Column column
                        && inputIds.get(column.index())
                        && !keysByExpression.containsKey(column));
        return expression instanceof Column || readsUngroupedColumn
                ? rewrite(expression)
                : Expressions.mapChildren(expression, this::rewriteInSubquery);
    }

    /** Returns the groups, after all expressions have been rewritten. */
    Relation buildRelation() {
        List<Column> keys = Relations.removeDuplicates(List.copyOf(keysByExpression.values()));
        List<Column> groupingColumns = List.copyOf(groupingCalls.values());
        if (sets.size() == 1) {
            return Relations.createExtend(
                    createAggregate(input, keys), groupingColumns, evaluateGroupingCalls(sets.getFirst()));
        }
        // Each set aggregates its own copy of the input, so replicas and views can do its work as for any GROUP BY.
        PlanningContext planning = context.getPlanning();
        Relation rows = Repeatability.makeRepeatable(planning, input);
        List<Projection> branches = new ArrayList<>();
        for (List<Expression> set : sets) {
            List<Column> setKeys = getKeyColumns(set);
            List<Expression> values = new ArrayList<>();
            keys.forEach(key -> values.add(setKeys.contains(key) ? key : new Expression.Constant(null, key.type())));
            values.addAll(aggregates.values());
            values.addAll(evaluateGroupingCalls(set));
            branches.add(planning.copy(planning.materialize(createAggregate(rows, setKeys), values)));
        }
        return planning.checkRelation(new Relation.Union(
                branches.stream().map(Projection::relation).toList(),
                branches.stream().map(Projection::columns).toList(),
                Relations.concat(keys, Relations.concat(List.copyOf(aggregates.values()), groupingColumns))));
    }

    private List<Column> getKeyColumns(List<Expression> set) {
        return set.stream().map(this::getKeyColumn).distinct().toList();
    }

    private Column getKeyColumn(Expression key) {
        return Objects.requireNonNull(keysByExpression.get(key));
    }

    /** Each result has one bit for each argument, which is 1 unless that is among the keys of {@code set}. */
    private List<Expression> evaluateGroupingCalls(List<Expression> set) {
        return groupingCalls.keySet().stream()
                .<Expression>map(arguments -> new Expression.Constant(
                        arguments.stream()
                                .mapToLong(key -> set.contains(resolveKey(key)) ? 0 : 1)
                                .reduce(0, (mask, bit) -> 2 * mask + bit),
                        SqlType.INT4))
                .toList();
    }

    private Relation createAggregate(Relation rows, List<Column> keys) {
        return new Relation.Aggregate(
                rows,
                keys,
                List.copyOf(aggregates.values()),
                aggregates.keySet().stream()
                        .map(call -> call.withInputOrder(inputOrder))
                        .toList());
    }

    /** Returns whether {@code column} belongs to a table whose primary key is among the keys of every grouping set. */
    private boolean isDeterminedByKeys(Relation relation, Column column) {
        if (relation instanceof Relation.Scan scan) {
            List<Integer> key = scan.table().uniqueConstraints().stream()
                    .filter(TableDefinition.UniqueConstraint::primary)
                    .map(TableDefinition.UniqueConstraint::columns)
                    .findFirst()
                    .orElse(scan.table().primaryKey());
            boolean isDetermined = scan.columns().contains(column)
                    && sets.stream().allMatch(set -> getKeyColumns(set).containsAll(scan.getColumns(key)));
            if (isDetermined) {
                context.getSchemaTracker().notePrimaryKey(scan.table().id());
            }
            return isDetermined;
        }
        return Relations.getInputs(relation).stream().anyMatch(child -> isDeterminedByKeys(child, column));
    }

    private SqlException createUngroupedError(Column column) {
        String name = source.fields().stream()
                .filter(field -> field.column().equals(column))
                .map(field -> (field.relationName() == null ? "" : field.relationName() + ".") + field.name())
                .findFirst()
                .orElse("?column?");
        return new SqlException(
                SqlState.GROUPING_ERROR,
                "column \"" + name + "\" must appear in the GROUP BY clause or be used in an aggregate function");
    }
}
