package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Binds one SELECT. Its clauses apply in the order FROM, WHERE, GROUP BY, HAVING, window functions, set-returning functions, DISTINCT and LIMIT. */
final class SelectBinder {
    private final BindContext context;
    private final QueryNode.Select select;
    private final DeferredColumns deferred;
    private final FromBinder.Source source;
    private final Scope scope;
    private final Scope groupedScope;
    private final Grouping grouping;
    private final Windows windows;
    private final RepeatedKeys repeatedKeys;
    private final GroupingSetKeys setKeys = new GroupingSetKeys();
    private final boolean hasGroupingSets;
    private Relation relation;
    private List<Expression> outputs = List.of();
    private List<Expression> distinctKeys = List.of();
    private List<AggregateCall.Ordering> order = List.of();

    SelectBinder(BindContext context, QueryNode.Select select, Scope outer) {
        this.context = context;
        this.select = select;
        deferred = new DeferredColumns(context);
        repeatedKeys = new RepeatedKeys(deferred);
        hasGroupingSets = select.groupBy() != null && select.groupBy().stream().anyMatch(GroupingSets::isConstruct);
        if (hasGroupingSets) {
            context.getSchemaTracker().noteGroupingSets();
        }
        FromBinder.Source from = new FromBinder(context, outer).bindFromList(select.from());
        source = hasGroupingSets ? GroupingSets.separateFields(context.getPlanning(), from) : from;
        scope = outer.createChild(source.fields());
        grouping = new Grouping(context, deferred, source);
        windows = new Windows(context, deferred, repeatedKeys);
        groupedScope = outer.createGroupedChild(source.fields(), grouping).withGroupingSets(hasGroupingSets);
        relation = source.relation();
    }

    /** Subqueries that only the select list reads are evaluated after {@code limiter}, for the rows that it keeps. */
    BoundQuery bindSelect(List<QueryNode.SortItem> orderItems, UnaryOperator<BoundQuery> limiter) {
        if (select.from().isEmpty() && select.items().contains(new QueryNode.AllColumns(null))) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        ExpressionBinder binder =
                new ExpressionBinder(context, groupedScope, new Clause("a select list", deferred, true, null, windows));
        SelectList items = SelectList.bindItems(select.items(), binder);
        boolean hasKeys = !orderItems.isEmpty()
                || !select.distinctOn().isEmpty()
                || select.groupBy() != null
                || windows.hasCalls();
        outputs = hasKeys ? repeatedKeys.internOutputs(items.outputs()) : items.outputs();
        // Grouping sets and windows would take values for each copy of the input.
        if (context.getSessionCalls().mayExpandCalls(select) && !hasGroupingSets && !windows.hasCalls()) {
            expandSequenceKeys(items.withOutputs(outputs), orderItems, binder);
        }
        if (select.where() != null) {
            relation = deferred.applyFilter(
                    relation,
                    new ExpressionBinder(context, scope, Clause.createRowClause("WHERE", deferred))
                            .bindCondition(select.where(), "WHERE"));
        }
        Expression having = select.having() == null
                ? Expressions.TRUE
                : new ExpressionBinder(context, groupedScope, Clause.createRowClause("HAVING", deferred))
                        .bindCondition(select.having(), "HAVING");
        // Grouping sets can replace a constant output, which ORDER BY may name.
        List<List<Expression>> sets = hasGroupingSets ? bindGroupBy(items) : null;
        SelectList list = items.withOutputs(outputs);
        UnaryOperator<Expression> interner = key -> grouping.resolveConstantKey(repeatedKeys.intern(key));
        order = list.bindOrder(orderItems, binder, interner);
        distinctKeys = select.distinctOn().stream()
                .map(node -> list.bindKey(node, "DISTINCT ON", false, binder, interner))
                .toList();
        if (distinctKeys.isEmpty()) {
            order = AggregateCall.mapOrder(order, setKeys::resolveSortKey);
        }
        if (select.groupBy() != null || select.having() != null || grouping.hasAggregates()) {
            applyGrouping(sets != null ? sets : bindGroupBy(list), having);
        }
        relation = windows.attachWindows(
                relation, Relations.concat(outputs, Relations.concat(AggregateCall.getSortKeys(order), distinctKeys)));
        if (!expandsAfterDistinctOn()) {
            relation = deferred.attachSetFunctions(relation, deferred.listSetFunctions());
        }
        relation = deferred.attachColumns(relation, AggregateCall.getSortKeys(order));
        if (select.distinct()) {
            applyDistinct();
        } else if (!distinctKeys.isEmpty()) {
            applyDistinctOn();
            relation = deferred.attachSetFunctions(relation, deferred.listSetFunctions());
        }
        BoundQuery limited = limiter.apply(new BoundQuery(relation, list.names(), outputs, order, list.origins()));
        Relation rows = deferred.hasPendingRowNumber()
                ? limited.moveOrderToRelation(context).relation()
                : limited.relation();
        return new BoundQuery(deferred.attachColumns(rows, outputs), list.names(), outputs, order, list.origins());
    }

    /** Takes the sequence values of the outputs that are keys before the rows are grouped or sorted. Other outputs take theirs last. */
    private void expandSequenceKeys(SelectList list, List<QueryNode.SortItem> orderItems, ExpressionBinder binder) {
        Set<Integer> indexes = new TreeSet<>();
        orderItems.forEach(item -> indexes.add(list.findOutputIndex(item.expression(), "ORDER BY", false, binder)));
        select.distinctOn().forEach(node -> indexes.add(list.findOutputIndex(node, "DISTINCT ON", false, binder)));
        Objects.requireNonNullElse(select.groupBy(), List.<ExpressionNode>of())
                .forEach(node -> indexes.add(list.findOutputIndex(node, "GROUP BY", true, binder)));
        outputs = new ArrayList<>(outputs);
        for (int index = 0; index < outputs.size(); index++) {
            if (select.distinct() || indexes.contains(index)) {
                outputs.set(
                        index, context.getSessionCalls().expandSequenceCalls(outputs.get(index), context, deferred));
            }
        }
    }

    FromBinder.Source getSource() {
        return source;
    }

    private List<List<Expression>> bindGroupBy(SelectList items) {
        ExpressionBinder binder = new ExpressionBinder(
                context, scope.withGroupingSets(hasGroupingSets), Clause.createRowClause("GROUP BY", deferred));
        SelectList list = items.withOutputs(outputs);
        List<List<GroupingSetKeys.Key>> sets = new GroupingSets(node -> bindGroupKey(node, list, binder))
                .expandClause(Objects.requireNonNullElse(select.groupBy(), List.of()));
        outputs = setKeys.separateOutputs(outputs, grouping);
        return sets.stream()
                .map(set -> set.stream()
                        .map(key -> key.outputIndex() < 0 ? key.value() : outputs.get(key.outputIndex()))
                        .toList())
                .toList();
    }

    private GroupingSetKeys.Key bindGroupKey(ExpressionNode node, SelectList list, ExpressionBinder binder) {
        Expression key = list.bindKey(node, "GROUP BY", true, binder, repeatedKeys::intern);
        if (!hasGroupingSets) {
            return new GroupingSetKeys.Key(key, -1);
        }
        int namedIndex = list.findOutputIndex(node, "GROUP BY", true, binder);
        if (ColumnSets.readsNoColumn(key)) {
            return new GroupingSetKeys.Key(replaceConstantKey(key, list, namedIndex), -1);
        }
        int index = namedIndex >= 0 ? namedIndex : list.outputs().indexOf(key);
        if (index >= 0) {
            setKeys.addKey(repeatedKeys.intern(key), index);
        }
        return new GroupingSetKeys.Key(key, index);
    }

    /**
     * Returns a column for the constant {@code key}. As in PostgreSQL, it replaces only the output at {@code namedIndex} or, if that is
     * -1, the first equal one. Other equal constants stay constant.
     */
    private Expression replaceConstantKey(Expression key, SelectList list, int namedIndex) {
        int index = namedIndex >= 0
                ? namedIndex
                : Relations.mapAll(
                                list.outputs(),
                                output -> output.type().equals(SqlType.UNKNOWN) && output instanceof Expression.Constant
                                        ? context.resolveUnknown(output)
                                        : output)
                        .indexOf(key);
        Expression column = grouping.addConstantKey(key, index);
        if (index >= 0) {
            outputs = new ArrayList<>(outputs);
            outputs.set(index, column);
        }
        return column;
    }

    private void applyGrouping(List<List<Expression>> sets, Expression having) {
        sets.forEach(keys -> windows.checkNotReadBy(keys, "GROUP BY"));
        grouping.setInput(relation, sets);
        windows.mapOperands(key -> grouping.rewrite(grouping.resolveConstantKey(key)), grouping::rewrite);
        outputs = Relations.mapAll(outputs, grouping::rewrite);
        order = AggregateCall.mapOrder(order, grouping::rewrite);
        distinctKeys = Relations.mapAll(distinctKeys, grouping::rewrite);
        Expression groupFilter = grouping.rewriteFilter(having);
        relation = deferred.applyFilter(grouping.buildRelation(), groupFilter);
    }

    /** With ORDER BY, PostgreSQL evaluates set-returning functions only for the rows that DISTINCT ON keeps, unless a key reads one. */
    private boolean expandsAfterDistinctOn() {
        return !distinctKeys.isEmpty()
                && !order.isEmpty()
                && deferred.findSetFunctions(Relations.concat(AggregateCall.getSortKeys(order), distinctKeys))
                        .isEmpty();
    }

    private void applyDistinct() {
        context.notePositionalUse(outputs);
        List<Expression> keys = Relations.mapAll(outputs, context::resolveUnknown);
        Projection projection = context.getPlanning().materialize(deferred.attachColumns(relation, keys), keys);
        order = AggregateCall.mapOrder(order, key -> {
            if (!keys.contains(key)) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            return projection.columns().get(keys.indexOf(key));
        });
        outputs = List.copyOf(projection.columns());
        relation = Relations.createDistinct(projection.relation(), projection.columns());
    }

    private void applyDistinctOn() {
        List<Expression> sortKeys = AggregateCall.getSortKeys(order);
        List<Expression> leadingKeys =
                sortKeys.stream().takeWhile(distinctKeys::contains).toList();
        if (leadingKeys.size() < sortKeys.size() && !leadingKeys.containsAll(distinctKeys)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        RowOrders.Ordered input = context.getRowOrders().deriveOrder(relation);
        Projection groups =
                context.getPlanning().materialize(deferred.attachColumns(input.relation(), distinctKeys), distinctKeys);
        BitSet readIds = ColumnSets.collectIds(outputs);
        deferred.listSetFunctions().forEach(call -> readIds.or(ColumnSets.collectIds(call.arguments())));
        // The selected columns break ties, so the choice does not depend on which of them an enclosing query reads.
        // Where keys will follow them, those of a * are left out, because ADD COLUMN extends it.
        boolean omitsStars = context.getPlanning().breaksTiesByKey();
        List<Column> selected = Relations.getOutputs(groups.relation()).stream()
                .filter(column -> readIds.get(column.index()) && !(omitsStars && context.isStarColumn(column)))
                .toList();
        relation = Relations.keepFirstRow(
                groups.relation(),
                groups.columns(),
                Repeatability.breakTies(AggregateCall.appendOrder(order, input.order()), selected));
        order = AggregateCall.appendOrder(order, Relations.createOrder(distinctKeys));
    }
}
