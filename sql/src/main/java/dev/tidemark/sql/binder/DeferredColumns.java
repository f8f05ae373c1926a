package dev.tidemark.sql.binder;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.function.SequenceFunctions;
import dev.tidemark.sql.function.SetFunctions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Decorrelator;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one query level's expressions that need a relational operator: subqueries, set-returning functions, row identities and row numbers.
 * An expression refers to each by a column, and the operator is attached to the input only when and where that column is needed.
 */
final class DeferredColumns {
    private static final Expression ZERO = new Constant(0L, SqlType.INT8);

    private final BindContext context;
    private final Map<Integer, Producer> producersById = new HashMap<>();

    /** The results of {@link #computeShape} for columns, which stay valid after those are attached. */
    private final Map<Integer, Expression> shapesById = new HashMap<>();

    private final SubqueryShapes subqueryShapes;

    /** How to add the columns of {@code relation} to an input. If it {@code catchesErrors}, the last of {@code columns} holds its error. */
    private record Producer(Kind kind, Relation relation, List<Column> columns, boolean catchesErrors) {
        Producer(Kind kind, Relation relation, List<Column> columns) {
            this(kind, relation, columns, false);
        }

        boolean isSubquery() {
            return kind == Kind.SINGLE_ROW || kind == Kind.OPTIONAL_ROW || kind == Kind.EXISTS;
        }
    }

    private enum Kind {
        /** The relation is one operator over {@link Relation#UNIT}, which the input replaces. */
        OPERATOR,
        /** The relation has exactly one row for each input row. */
        SINGLE_ROW,
        /** The relation has at most one row for each input row. */
        OPTIONAL_ROW,
        /** The column tells whether the relation has a row. */
        EXISTS,
        /** The column is that of {@link RowOrders#addRowIdentity}. */
        ROW_IDENTITY,
        /** The columns are those of {@link #addRowNumber}. */
        ROW_NUMBER
    }

    DeferredColumns(BindContext context) {
        this.context = context;
        subqueryShapes = new SubqueryShapes(context.getPlanning());
    }

    /** Defers {@code operator}, whose input is {@link Relation#UNIT}, and returns its first column. */
    Column addOperator(Relation operator) {
        return addProducer(new Producer(Kind.OPERATOR, operator, Relations.getDefinedColumns(operator)))
                .getFirst();
    }

    /** Defers a call of {@code function} and returns its columns. Equal calls share them, so a key that repeats a call of the select list is that call. */
    List<Column> addSetFunction(String function, List<Expression> arguments, List<SqlType> types) {
        return listSetFunctions().stream()
                .filter(known ->
                        known.function().equals(function) && known.arguments().equals(arguments))
                .map(Relation.FlatMap::columns)
                .findFirst()
                .orElseGet(() -> {
                    List<Column> columns = context.getPlanning().createColumns(types);
                    addOperator(new Relation.FlatMap(Relation.UNIT, function, arguments, false, columns));
                    return columns;
                });
    }

    Column addOrdinal(@Nullable Integer sequenceId) {
        return addOperator(new Relation.Ordinal(
                Relation.UNIT, sequenceId, context.getPlanning().createColumn(SqlType.INT8)));
    }

    Expression addSequenceValue(SequenceDefinition sequence) {
        return SequenceFunctions.createValue(
                sequence, addOrdinal(sequence.counter().id()));
    }

    Column addRowIdentity() {
        return addProducer(new Producer(
                        Kind.ROW_IDENTITY,
                        Relation.UNIT,
                        List.of(context.getPlanning().createColumn(SqlType.RECORD))))
                .getFirst();
    }

    /** Returns a bigint that ascends with the rows if they have an order, and a record that tells the rows with equal numbers apart. */
    List<Column> addRowNumber() {
        return addProducer(new Producer(
                Kind.ROW_NUMBER,
                Relation.UNIT,
                context.getPlanning().createColumns(List.of(SqlType.INT8, SqlType.RECORD))));
    }

    boolean hasPendingRowNumber() {
        return producersById.values().stream().anyMatch(producer -> producer.kind() == Kind.ROW_NUMBER);
    }

    /** Takes over the columns of {@code other}. */
    void addAll(DeferredColumns other) {
        producersById.putAll(other.producersById);
    }

    /** Returns an expression with the value of {@code expression} that a subquery can repeat: a column, constant or parameter. */
    Expression addComputed(Expression expression) {
        return Expressions.getChildren(expression).isEmpty()
                ? expression
                : addOperator(new Relation.Extend(
                        Relation.UNIT,
                        List.of(context.getPlanning().createColumn(expression.type())),
                        List.of(expression)));
    }

    /** Defers a subquery that has at most one row, and exactly one unless {@code isOptional}. */
    void addRow(Projection subquery, boolean isOptional) {
        addProducer(new Producer(
                isOptional ? Kind.OPTIONAL_ROW : Kind.SINGLE_ROW,
                subquery.relation(),
                Relations.removeDuplicates(subquery.columns())));
    }

    void addRow(Relation.Aggregate subquery) {
        addRow(new Projection(subquery, subquery.columns()), false);
    }

    Column addExists(Relation subquery) {
        return addProducer(new Producer(
                        Kind.EXISTS, subquery, List.of(context.getPlanning().createColumn(SqlType.BOOLEAN))))
                .getFirst();
    }

    private List<Column> addProducer(Producer producer) {
        producer.columns().forEach(column -> producersById.put(column.index(), producer));
        return producer.columns();
    }

    /**
     * Returns a rewrite for expressions that not every row evaluates. After it, a subquery's error is raised only where its value is read.
     * It must be applied to every expression that reads such a subquery, except for the subqueries that {@code unconditional} reads.
     */
    UnaryOperator<Expression> createErrorDeferral(Expression unconditional) {
        Map<Integer, Expression> replacements = new HashMap<>();
        Expressions.visitNodes(unconditional, node -> {
            if (node instanceof Column column) {
                replacements.put(column.index(), column);
            }
        });
        return expression -> deferErrors(expression, replacements);
    }

    private Expression deferErrors(Expression expression, Map<Integer, Expression> replacements) {
        BitSet ids = Expressions.collectColumns(expression);
        for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
            Producer producer = producersById.get(id);
            if (producer != null && !producer.catchesErrors() && !replacements.containsKey(id)) {
                deferProducerErrors(producer.columns().getFirst(), replacements);
            }
        }
        return context.getPlanning().substitute(expression, replacements);
    }

    private void deferProducerErrors(Column column, Map<Integer, Expression> replacements) {
        rewriteProducer(column, expression -> deferErrors(expression, replacements));
        Producer producer = Objects.requireNonNull(producersById.get(column.index()));
        boolean canFail = Relations.containsNode(producer.relation(), DeferredColumns::canFail);
        if (canFail && producer.isSubquery()) {
            Column error = context.getPlanning().createColumn(SqlType.BYTEA);
            producer.columns()
                    .forEach(value -> replacements.put(value.index(), DeferredErrors.checkError(error, value)));
            addProducer(new Producer(
                    producer.kind(), producer.relation(), Relations.concat(producer.columns(), List.of(error)), true));
        } else if (canFail && producer.relation() instanceof Relation.Extend computed) {
            // As a column, the operand of IN would be evaluated outside of the subquery that compares it.
            replacements.put(column.index(), computed.expressions().getFirst());
        } else {
            producer.columns().forEach(value -> replacements.put(value.index(), value));
        }
    }

    private static boolean canFail(Relation operator) {
        return operator instanceof Relation.FlatMap
                || Relations.listOwnExpressions(operator).stream()
                        .map(ConstantFolder::foldConstants)
                        .anyMatch(LinearPlan::canFail);
    }

    /** Returns whether {@code expression} has a subquery or a volatile call, so that a copy of its text would be bound to other values. */
    boolean hasOwnValues(Expression expression) {
        return isReadBy(expression) || Expressions.containsNode(expression, node -> Entropy.match(node) != null);
    }

    /** Returns a form of {@code expression} that is equal for all copies of its text. It is only for comparisons. */
    Expression computeShape(Expression expression) {
        if (Entropy.match(expression) != null) {
            return Entropy.UNSEEDED;
        }
        if (DeferredErrors.findCheckedValue(expression) instanceof Expression value) {
            return computeShape(value);
        }
        if (!(expression instanceof Column column)) {
            return Expressions.mapChildren(expression, this::computeShape);
        }
        if (!shapesById.containsKey(column.index()) && producersById.get(column.index()) instanceof Producer producer) {
            addShapes(producer);
        }
        return shapesById.getOrDefault(column.index(), column);
    }

    private void addShapes(Producer producer) {
        List<Column> values =
                producer.columns().subList(0, producer.columns().size() - (producer.catchesErrors() ? 1 : 0));
        if (producer.isSubquery()) {
            shapesById.putAll(ColumnSets.mapById(
                    values,
                    subqueryShapes.findFirstColumns(
                            producer.kind(), new Projection(producer.relation(), values), this::computeShape)));
        } else if (producer.relation() instanceof Relation.Extend computed) {
            shapesById.putAll(ColumnSets.mapById(values, Relations.mapAll(computed.expressions(), this::computeShape)));
        }
    }

    boolean isReadBy(Expression expression) {
        return !producersById.isEmpty()
                && Expressions.containsNode(
                        expression, node -> node instanceof Column column && producersById.containsKey(column.index()));
    }

    /** Returns the ids of all columns that the operators which are not attached yet read or define. */
    BitSet collectPendingIds() {
        BitSet ids = new BitSet();
        producersById.values().forEach(producer -> ids.or(Relations.collectAllIds(producer.relation())));
        return ids;
    }

    /** Applies {@code mapper} to the expressions that produce all deferred columns. */
    void rewriteProducers(UnaryOperator<Expression> mapper) {
        producersById.values().stream()
                .map(producer -> producer.columns().getFirst())
                .distinct()
                .toList()
                .forEach(column -> rewriteProducer(column, mapper));
    }

    boolean isSubquery(Column column) {
        return producersById.get(column.index()) instanceof Producer producer && producer.isSubquery();
    }

    /** Applies {@code mapper} to the expressions that produce {@code column}, if it is deferred. */
    void rewriteProducer(Column column, UnaryOperator<Expression> mapper) {
        Producer producer = producersById.get(column.index());
        if (producer != null) {
            // While it is absent, the mapper does not come back here for the producer's own columns.
            removeProducer(producer);
            addProducer(new Producer(
                    producer.kind(),
                    Relations.mapExpressions(producer.relation(), mapper),
                    producer.columns(),
                    producer.catchesErrors()));
        }
    }

    /** Returns {@code input} with the deferred columns that {@code expressions} read. */
    Relation attachColumns(Relation input, List<? extends Expression> expressions) {
        if (producersById.isEmpty()) {
            return input;
        }
        BitSet ids = ColumnSets.collectIds(expressions);
        if (context.getCatalog().hasReached(ClusterVersion.V0_6)) {
            ids.stream().forEach(id -> restrictSequenceCall(id, expressions));
        }
        return attachIds(input, ids);
    }

    /** If the column {@code id} takes values of a sequence, makes it do so only for the rows in which {@code readers}, which are all that have it, read it. */
    private void restrictSequenceCall(int id, List<? extends Expression> readers) {
        if (producersById.get(id) instanceof Producer(Kind _, Relation.Ordinal ordinal, List<Column> _, boolean _)
                && ordinal.sequenceId() != null) {
            Expression condition = EvaluationConditions.deriveCondition(readers, ordinal.column());
            if (!condition.equals(Expressions.TRUE)) {
                addOperator(new Relation.Ordinal(Relation.UNIT, ordinal.sequenceId(), ordinal.column(), (Column)
                        addComputed(context.getPlanning().checkExpression(condition))));
            }
        }
    }

    /** Returns the set-returning functions that are not attached yet. Each changes the row count, whether or not it is read. */
    List<Relation.FlatMap> listSetFunctions() {
        return producersById.values().stream()
                .filter(producer -> producer.kind() == Kind.OPERATOR && producer.relation() instanceof Relation.FlatMap)
                .map(producer -> (Relation.FlatMap) producer.relation())
                .distinct()
                .toList();
    }

    /** Returns those of {@link #listSetFunctions} that {@code expressions} read, directly or through other deferred columns. */
    List<Relation.FlatMap> findSetFunctions(List<Expression> expressions) {
        BitSet ids = collectReadIds(expressions);
        return listSetFunctions().stream()
                .filter(call -> ids.intersects(ColumnSets.collectIds(call.columns())))
                .toList();
    }

    /** Returns whether {@code expression} is volatile or reads one of {@code rowIds}, directly or through deferred columns. */
    boolean variesByRow(Expression expression, BitSet rowIds) {
        return collectReadIds(List.of(expression)).intersects(rowIds)
                || Expressions.containsNode(expression, node -> Entropy.match(node) != null);
    }

    private BitSet collectReadIds(List<Expression> expressions) {
        BitSet ids = ColumnSets.collectIds(expressions);
        for (int knownCount = 0; knownCount < ids.cardinality(); ) {
            knownCount = ids.cardinality();
            producersById.forEach((id, producer) -> {
                if (ids.get(id)) {
                    ids.or(Relations.collectAllIds(producer.relation()));
                }
            });
        }
        return ids;
    }

    /** Returns {@code input} with the rows of the deferred {@code calls} side by side. */
    Relation attachSetFunctions(Relation input, List<Relation.FlatMap> calls) {
        List<Column> columns =
                calls.stream().flatMap(call -> call.columns().stream()).toList();
        if (calls.size() > 1) {
            List<Expression> arguments = calls.stream()
                    .<Expression>map(call -> new Expression.Tuple(call.arguments(), SqlType.RECORD))
                    .toList();
            if (ColumnSets.collectIds(arguments).intersects(ColumnSets.collectIds(columns))) {
                throw SqlException.createUnsupported("a set-returning function in the arguments of another");
            }
            addOperator(new Relation.FlatMap(
                    Relation.UNIT,
                    SetFunctions.zipIdentifiers(
                            calls.stream().map(Relation.FlatMap::function).toList()),
                    arguments,
                    false,
                    columns));
        }
        return attachColumns(input, columns);
    }

    /** Returns the rows of {@code input} that satisfy {@code predicate}. A conjunct that tests only for existence becomes a semi or anti join. */
    Relation applyFilter(Relation input, Expression predicate) {
        if (!isReadBy(predicate)) {
            return Relations.createFilter(input, Predicates.normalize(predicate));
        }
        BitSet notNullIds = RelationProperties.findNotNullColumns(input);
        notNullIds.and(Relations.getOutputIds(input));
        List<Expression> conjuncts = Predicates.normalize(Expressions.rewrite(
                predicate,
                node -> node instanceof Expression.IsNull test
                                && test.operand() instanceof Column column
                                && notNullIds.get(column.index())
                        ? Expressions.FALSE
                        : node));
        Map<Boolean, List<Expression>> conjunctsByDeferral =
                conjuncts.stream().collect(Collectors.partitioningBy(this::isReadBy));
        Relation result = Relations.createFilter(input, conjunctsByDeferral.getOrDefault(false, List.of()));
        for (Expression conjunct : conjunctsByDeferral.getOrDefault(true, List.of())) {
            result = context.getPlanning().checkRelation(applyConjunct(result, conjunct));
        }
        return result;
    }

    private Relation applyConjunct(Relation input, Expression conjunct) {
        boolean isNegated = conjunct instanceof Expression.Not;
        Expression tested = conjunct instanceof Expression.Not not ? not.operand() : conjunct;
        if (tested instanceof Column column
                && producersById.get(column.index()) instanceof Producer producer
                && producer.kind() == Kind.EXISTS) {
            Relation left = attachDependencies(input, producer);
            addOperator(new Relation.Extend(
                    Relation.UNIT, producer.columns(), List.of(isNegated ? Expressions.FALSE : Expressions.TRUE)));
            return context.getDecorrelator()
                    .createJoin(
                            isNegated ? JoinKind.ANTI : JoinKind.SEMI,
                            left,
                            limitIfUncorrelated(left, producer.relation()),
                            List.of());
        }
        return new Relation.Filter(attachColumns(input, List.of(conjunct)), List.of(conjunct));
    }

    /** Returns {@code input} with those of the columns {@code ids} that are deferred. */
    Relation attachIds(Relation input, BitSet ids) {
        Relation result = input;
        for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
            Producer producer = producersById.get(id);
            if (producer != null) {
                result = context.getPlanning()
                        .checkRelation(attachProducer(attachDependencies(result, producer), producer));
            }
        }
        return result;
    }

    private Relation attachDependencies(Relation input, Producer producer) {
        removeProducer(producer);
        return attachIds(input, Relations.collectAllIds(producer.relation()));
    }

    private Relation attachProducer(Relation input, Producer producer) {
        if (producer.catchesErrors()) {
            return attachCatchingErrors(input, producer);
        }
        Decorrelator decorrelator = context.getDecorrelator();
        return switch (producer.kind()) {
            case OPERATOR -> {
                boolean takesSequenceValues =
                        producer.relation() instanceof Relation.Ordinal ordinal && ordinal.sequenceId() != null;
                yield Relations.mapInputs(
                        producer.relation(),
                        _ -> takesSequenceValues ? context.getRowOrders().sortForNumbering(input) : input);
            }
            case ROW_IDENTITY ->
                context.getRowOrders().addRowIdentity(input, producer.columns().getFirst());
            case ROW_NUMBER ->
                attachRowNumber(
                        input, producer.columns().getFirst(), producer.columns().getLast());
            case SINGLE_ROW -> decorrelator.createCrossJoin(input, producer.relation());
            case OPTIONAL_ROW -> decorrelator.createJoin(JoinKind.LEFT, input, producer.relation(), List.of());
            case EXISTS -> {
                Column count = context.getPlanning().createColumn(SqlType.INT8);
                Relation counted = new Relation.Aggregate(
                        limitIfUncorrelated(input, producer.relation()),
                        List.of(),
                        List.of(count),
                        List.of(AggregateCall.COUNT_ROWS));
                yield new Relation.Extend(
                        decorrelator.createCrossJoin(input, counted),
                        producer.columns(),
                        List.of(new Comparison(ComparisonOperator.GREATER, count, ZERO)));
            }
        };
    }

    private Relation attachCatchingErrors(Relation input, Producer producer) {
        List<Column> values = producer.columns().subList(0, producer.columns().size() - 1);
        Projection subquery = context.getPlanning().renumberColumns(new Projection(producer.relation(), values));
        List<Column> innerValues =
                producer.kind() == Kind.EXISTS ? context.getPlanning().createColumnsFor(values) : subquery.columns();
        return context.getDecorrelator()
                .joinCatchingErrors(
                        input,
                        subquery.relation(),
                        (left, right) -> new Projection(
                                attachProducer(left, new Producer(producer.kind(), right, innerValues)), innerValues),
                        producer.columns());
    }

    private Relation attachRowNumber(Relation input, Column number, Column identity) {
        RowOrders orders = context.getRowOrders();
        return RowOrders.getKind(input) == RowOrders.Kind.UNSPECIFIED
                ? new Relation.Extend(orders.addRowIdentity(input, identity), List.of(number), List.of(ZERO))
                : new Relation.Extend(
                        new Relation.Ordinal(orders.sortForNumbering(input), null, number),
                        List.of(identity),
                        List.of(BoundWrite.createRow(List.of())));
    }

    private static Relation limitIfUncorrelated(Relation input, Relation subquery) {
        return Relations.collectAllIds(subquery).intersects(Relations.getOutputIds(input))
                ? subquery
                : Relations.keepFirstRow(subquery, List.of(), List.of());
    }

    private void removeProducer(Producer producer) {
        producer.columns().forEach(column -> producersById.remove(column.index()));
    }
}
