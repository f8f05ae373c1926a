package dev.tidemark.sql.optimizer;

import com.google.common.base.Verify;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns an optimized relation into a plan: column ids become positions, and columns that nothing reads are dropped. */
final class PlanEmitter {
    /** A larger expression is computed by a projection of its own before another one reads it. */
    private static final int MAX_INLINED_NODE_COUNT = 32;

    private static final Plan UNIT = new Plan.Values(List.of(List.of()), List.of());

    private final PlanningContext context;

    private final CostModel costs;

    PlanEmitter(PlanningContext context, CostModel costs) {
        this.context = context;
        this.costs = costs;
    }

    /** A plan, and the value of each column id as an expression over its output. Projections stay pending here until an operator needs them. */
    private record Emitted(Plan plan, Map<Integer, Expression> bindings) {
        static Emitted of(Plan plan, List<Column> columns) {
            return new Emitted(plan, new HashMap<>()).appendColumns(plan, 0, columns);
        }

        Emitted appendColumns(Plan extended, int firstPosition, List<Column> columns) {
            for (int index = 0; index < columns.size(); index++) {
                bindings.put(
                        columns.get(index).index(),
                        new Column(firstPosition + index, columns.get(index).type()));
            }
            return new Emitted(extended, bindings);
        }
    }

    Plan emitPlan(Relation relation, List<? extends Expression> outputs) {
        return projectOutputs(emitRelation(relation, ColumnSets.collectIds(outputs)), outputs);
    }

    /** The result binds at least the columns {@code neededIds} that {@code relation} outputs. */
    private Emitted emitRelation(Relation relation, BitSet neededIds) {
        return switch (relation) {
            case Relation.Values values -> emitValues(values, neededIds);
            case Relation.Input input -> Emitted.of(new Plan.Input(getTypes(input.columns())), input.columns());
            case Relation.SystemScan scan ->
                Emitted.of(
                        new Plan.SystemScan(scan.name(), scan.arguments(), getTypes(scan.columns())), scan.columns());
            case Relation.Scan scan -> emitScan(scan, List.of());
            case Relation.Filter filter
            when filter.input() instanceof Relation.Scan scan -> emitScan(scan, filter.predicates());
            case Relation.Filter filter -> {
                Emitted input = emitRelation(filter.input(), addIds(neededIds, filter.predicates()));
                yield new Emitted(
                        new Plan.Filter(
                                input.plan(), resolveColumns(input, Expressions.combineConjuncts(filter.predicates()))),
                        input.bindings());
            }
            case Relation.Extend extend -> emitExtend(extend, neededIds);
            case Relation.FlatMap flatMap -> emitFlatMap(flatMap, neededIds);
            case Relation.Join join -> emitJoin(join, neededIds);
            case Relation.Aggregate aggregate -> emitAggregate(aggregate, neededIds);
            case Relation.TopK topK -> emitTopK(topK, neededIds);
            case Relation.Sort sort -> emitRelation(sort.input(), neededIds);
            case Relation.Union union -> {
                List<Integer> positions = findNeededPositions(union.columns(), neededIds);
                List<Plan> inputs = IntStream.range(0, union.inputs().size())
                        .mapToObj(index -> emitPlan(
                                union.inputs().get(index),
                                selectElements(union.inputColumns().get(index), positions)))
                        .toList();
                yield Emitted.of(new Plan.Union(inputs), selectElements(union.columns(), positions));
            }
            case Relation.Ordinal ordinal -> emitOrdinal(ordinal, neededIds);
        };
    }

    private static Emitted emitValues(Relation.Values values, BitSet neededIds) {
        List<Integer> positions = findNeededPositions(values.columns(), neededIds);
        List<Column> columns = selectElements(values.columns(), positions);
        return Emitted.of(
                new Plan.Values(
                        values.rows().stream()
                                .map(row ->
                                        Relations.mapAll(selectElements(row, positions), ConstantFolder::foldConstants))
                                .toList(),
                        getTypes(columns)),
                columns);
    }

    private Emitted emitScan(Relation.Scan scan, List<Expression> predicates) {
        Emitted layout = Emitted.of(UNIT, scan.columns());
        List<Plan> reads = new AccessPathSelector(scan, costs)
                .selectReads(predicates).stream()
                        .map(read -> createScanPlan(
                                scan.table(), read.path(), resolveConjunction(layout, read.predicates())))
                        .toList();
        return new Emitted(reads.size() == 1 ? reads.getFirst() : new Plan.Union(reads), layout.bindings());
    }

    private Emitted emitExtend(Relation.Extend extend, BitSet neededIds) {
        List<Integer> positions = findNeededPositions(extend.columns(), neededIds);
        List<Expression> expressions = selectElements(extend.expressions(), positions);
        BitSet inputIds = addIds(neededIds, expressions);
        Emitted input = emitRelation(extend.input(), inputIds);
        if (readsLargeBinding(input, expressions)) {
            List<Column> columns = findNeededOutputs(extend.input(), inputIds);
            input = Emitted.of(projectOutputs(input, columns), columns);
        }
        for (int position : positions) {
            input.bindings()
                    .put(
                            extend.columns().get(position).index(),
                            resolveColumns(input, extend.expressions().get(position)));
        }
        return input;
    }

    private static boolean readsLargeBinding(Emitted input, List<Expression> expressions) {
        return ColumnSets.collectIds(expressions).stream()
                .anyMatch(
                        id -> countNodes(Objects.requireNonNull(input.bindings().get(id))) > MAX_INLINED_NODE_COUNT);
    }

    private static int countNodes(Expression expression) {
        return 1
                + Expressions.getChildren(expression).stream()
                        .mapToInt(PlanEmitter::countNodes)
                        .sum();
    }

    private Emitted emitFlatMap(Relation.FlatMap flatMap, BitSet neededIds) {
        Emitted input = emitRelation(flatMap.input(), addIds(neededIds, flatMap.arguments()));
        List<SqlType> inputTypes = input.plan().types();
        Plan plan = new Plan.FlatMap(
                input.plan(),
                flatMap.function(),
                resolveAll(input, flatMap.arguments()),
                flatMap.withOrdinality(),
                Relations.concat(inputTypes, getTypes(flatMap.columns())));
        Emitted expanded = input.appendColumns(plan, inputTypes.size(), flatMap.columns());
        if (flatMap.arguments().stream().allMatch(argument -> ColumnSets.readsOnly(argument, neededIds))) {
            return expanded;
        }
        // Each row would otherwise carry the whole array or partition that it stems from.
        List<Column> columns = findNeededOutputs(flatMap, neededIds);
        return Emitted.of(projectOutputs(expanded, columns), columns);
    }

    private Emitted emitJoin(Relation.Join join, BitSet neededIds) {
        BitSet rightIds = Relations.getOutputIds(join.right());
        if (costs.getStatistics().isEnabled()
                && join.kind() == Plan.JoinKind.LEFT
                && !neededIds.intersects(rightIds)
                && matchesOneTableRow(join)) {
            return emitRelation(join.left(), neededIds);
        }
        boolean hasLargeGroups = costs.hasLargeGroupsWithRanges(join);
        List<EquiCondition> keys = new ArrayList<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression condition : join.conditions()) {
            if (EquiCondition.match(condition, rightIds) instanceof EquiCondition key) {
                keys.add(key);
            } else {
                residual.add(condition);
            }
        }
        if (costs.prefersOwnPath(join)) {
            // No index serves a computed key.
            keys.replaceAll(key -> new EquiCondition(
                    new Expression.Coalesce(List.of(key.inner()), key.inner().type()), key.outer(), key.nullsMatch()));
        }
        List<Expression> leftKeys = keys.stream().map(EquiCondition::outer).toList();
        List<Expression> rightKeys = keys.stream().map(EquiCondition::inner).toList();
        BitSet inputIds = addIds(
                addIds(neededIds, residual),
                Relations.concat(leftKeys, rightKeys).stream()
                        .filter(Column.class::isInstance)
                        .toList());
        List<Column> leftColumns = findNeededOutputs(join.left(), inputIds);
        List<Column> rightColumns = findNeededOutputs(join.right(), inputIds);
        List<Expression> leftOutputs = Relations.removeDuplicates(Relations.concat(leftColumns, leftKeys));
        List<Expression> rightOutputs = Relations.removeDuplicates(Relations.concat(rightColumns, rightKeys));
        Emitted layout = Emitted.of(UNIT, leftColumns).appendColumns(UNIT, leftOutputs.size(), rightColumns);
        List<Plan.JoinKey> joinKeys = keys.stream()
                .map(key -> new Plan.JoinKey(
                        leftOutputs.indexOf(key.outer()),
                        rightOutputs.indexOf(key.inner()),
                        key.nullsMatch(),
                        hasLargeGroups))
                .distinct()
                .toList();
        return new Emitted(
                new Plan.Join(
                        join.kind(),
                        emitPlan(join.left(), leftOutputs),
                        emitPlan(join.right(), rightOutputs),
                        joinKeys,
                        resolveConjunction(layout, residual)),
                layout.bindings());
    }

    /** The row is that of a primary key, or the first of a group, as for each min and max of a materialized view. */
    private static boolean matchesOneTableRow(Relation.Join join) {
        Relation rows = join.right();
        while (rows instanceof Relation.Extend || (rows instanceof Relation.TopK topK && isLimitOfOne(topK))) {
            rows = Relations.getInputs(rows).getFirst();
        }
        return ScanSelection.match(rows) != null
                && RelationProperties.isUniqueOn(
                        join.right(), RelationProperties.findEquatedColumns(join.right(), join.conditions()));
    }

    private static boolean isLimitOfOne(Relation.TopK topK) {
        return topK.offset() == null
                && topK.limit() instanceof Expression.Constant limit
                && Long.valueOf(1).equals(limit.value());
    }

    private Emitted emitAggregate(Relation.Aggregate aggregate, BitSet neededIds) {
        List<Integer> positions = findNeededPositions(aggregate.columns(), neededIds);
        Relation.Aggregate pruned = new Relation.Aggregate(
                aggregate.input(),
                aggregate.keys(),
                selectElements(aggregate.columns(), positions),
                selectElements(aggregate.calls(), positions));

        Emitted input = emitRelation(pruned.input(), Relations.collectOwnIds(pruned));
        List<AggregateCall> calls = pruned.calls().stream()
                .map(call -> AggregateCall.mapCall(call, expression -> resolveColumns(input, expression)))
                .toList();
        return Emitted.of(
                new Plan.Aggregate(input.plan(), resolveAll(input, pruned.keys()), calls),
                Relations.concat(pruned.keys(), pruned.columns()));
    }

    private Emitted emitTopK(Relation.TopK topK, BitSet neededIds) {
        List<Expression> sortKeys = AggregateCall.getSortKeys(topK.order());

        List<Column> columns = findNeededOutputs(
                topK.input(),
                addIds(
                        addIds(neededIds, topK.groupColumns()),
                        sortKeys.stream().filter(Column.class::isInstance).toList()));
        if (costs.getStatistics().isEnabled()) {
            // The columns break ties, so their order must not follow the join order.
            columns = columns.stream()
                    .sorted(Comparator.comparingInt(Column::index))
                    .toList();
        }
        List<Expression> outputs = Relations.removeDuplicates(Relations.concat(columns, sortKeys));
        List<SortKey> order = topK.order().stream()
                .map(ordering ->
                        new SortKey(outputs.indexOf(ordering.key()), ordering.descending(), ordering.nullsFirst()))
                .toList();
        return Emitted.of(
                new Plan.TopK(
                        emitPlan(topK.input(), outputs),
                        topK.groupColumns().stream().map(outputs::indexOf).toList(),
                        order,
                        topK.limit(),
                        topK.offset()),
                columns);
    }

    private Emitted emitOrdinal(Relation.Ordinal ordinal, BitSet neededIds) {
        if (!neededIds.get(ordinal.column().index())) {
            return emitOrdinalInput(ordinal, neededIds);
        }
        Column condition = ordinal.condition();
        Emitted input =
                emitOrdinalInput(ordinal, condition == null ? neededIds : addIds(neededIds, List.of(condition)));
        Integer conditionColumn = condition == null ? null : ((Column) resolveColumns(input, condition)).index();
        return input.appendColumns(
                new Plan.Ordinal(input.plan(), ordinal.sequenceId(), conditionColumn),
                input.plan().types().size(),
                List.of(ordinal.column()));
    }

    /** Drops unused columns of stored rows, so that a concurrent change to one does not give its row another sequence value. */
    private Emitted emitOrdinalInput(Relation.Ordinal ordinal, BitSet neededIds) {
        if (ordinal.sequenceId() == null
                || (ordinal.input() instanceof Relation.TopK topK && RowOrders.isSort(topK))
                || (ordinal.condition() == null && !Relations.containsNode(ordinal, Relation.Scan.class::isInstance))) {
            return emitRelation(ordinal.input(), neededIds);
        }
        List<Column> columns = findNeededOutputs(ordinal.input(), neededIds);
        return Emitted.of(emitPlan(ordinal.input(), columns), columns);
    }

    private Plan projectOutputs(Emitted input, List<? extends Expression> outputs) {
        List<Expression> expressions = resolveAll(input, outputs);
        if (input.plan().equals(UNIT)) {
            return new Plan.Values(List.of(expressions), getTypes(expressions));
        }
        boolean isIdentity = expressions.size() == input.plan().types().size()
                && IntStream.range(0, expressions.size())
                        .allMatch(index -> expressions.get(index) instanceof Column column && column.index() == index);
        return isIdentity ? input.plan() : new Plan.Project(input.plan(), expressions);
    }

    private Expression resolveColumns(Emitted input, Expression expression) {
        Expression resolved = Expressions.rewrite(
                expression,
                node -> node instanceof Column column
                        ? Verify.verifyNotNull(input.bindings().get(column.index()), "column %s is not defined", column)
                        : node);
        return ConstantFolder.foldConstants(context.checkExpression(resolved));
    }

    private List<Expression> resolveAll(Emitted input, List<? extends Expression> expressions) {
        return Relations.mapAll(expressions, expression -> resolveColumns(input, expression));
    }

    private @Nullable Expression resolveConjunction(Emitted input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? null : resolveColumns(input, Expressions.combineConjuncts(conjuncts));
    }

    private static BitSet addIds(BitSet ids, List<? extends Expression> expressions) {
        BitSet result = ColumnSets.collectIds(expressions);
        result.or(ids);
        return result;
    }

    private static List<Column> findNeededOutputs(Relation relation, BitSet neededIds) {
        return Relations.getOutputs(relation).stream()
                .filter(column -> neededIds.get(column.index()))
                .toList();
    }

    private static List<Integer> findNeededPositions(List<Column> columns, BitSet neededIds) {
        return IntStream.range(0, columns.size())
                .filter(position -> neededIds.get(columns.get(position).index()))
                .boxed()
                .toList();
    }

    private static <T> List<T> selectElements(List<T> elements, List<Integer> positions) {
        return positions.stream().map(elements::get).toList();
    }

    private static List<SqlType> getTypes(List<? extends Expression> expressions) {
        return expressions.stream().map(Expression::type).toList();
    }

    /** Returns the plan that reads {@code table}, which is a stored table or a fragment of a materialized view. */
    private Plan createScanPlan(TableDefinition table, AccessPath access, @Nullable Expression filter) {
        if (table.kind() != TableKind.VIEW_FRAGMENT) {
            return new Plan.Scan(table.id(), access, filter, table.getColumnTypes());
        }
        Catalog catalog = context.getViewCatalog();
        return context.runNested(() -> Optimizer.createViewScan(catalog.getFragment(table.id()), filter, catalog));
    }
}
