package dev.tidemark.sql.binder;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ResultColumn.Origin;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The bound columns of a select list or RETURNING list. */
record SelectList(List<String> names, List<Expression> outputs, List<Origin> origins) {
    static SelectList bindItems(List<QueryNode.SelectItem> items, ExpressionBinder binder) {
        List<String> names = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>();
        List<Origin> origins = new ArrayList<>();
        for (QueryNode.SelectItem item : items) {
            switch (item) {
                case QueryNode.SingleColumn column -> {
                    names.add(ColumnNames.getName(column));
                    outputs.add(binder.bind(column.expression()));
                    origins.add(
                            column.expression() instanceof ExpressionNode.ColumnReference reference
                                    ? binder.getScope().resolveField(reference).origin()
                                    : Origin.NONE);
                }
                case QueryNode.AllColumns all -> {
                    binder.getContext().getSchemaTracker().noteImplicitColumns(all);
                    binder.getScope().expandStar(all.relationName()).forEach(field -> {
                        binder.getContext().noteStarColumn(field.column());
                        names.add(field.name());
                        outputs.add(field.column());
                        origins.add(field.origin());
                    });
                }
            }
            checkColumnCount(outputs.size());
        }
        return new SelectList(names, outputs, origins);
    }

    static void checkColumnCount(int count) {
        if (count > Limits.MAX_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + Limits.MAX_COLUMN_COUNT + " entries");
        }
    }

    SelectList withOutputs(List<Expression> newOutputs) {
        return new SelectList(names, newOutputs, origins);
    }

    /** Binds an item of {@code clauseName}, which may be the position or name of an output, or else an expression over the input,
     * which {@code interner} may replace by one that it repeats. */
    Expression bindKey(
            ExpressionNode node,
            String clauseName,
            boolean prefersInput,
            ExpressionBinder binder,
            UnaryOperator<Expression> interner) {
        int index = findOutputIndex(node, clauseName, prefersInput, binder);
        return binder.getContext().resolveUnknown(index >= 0 ? outputs.get(index) : interner.apply(binder.bind(node)));
    }

    /** Returns the index of the output whose position or name the item {@code node} of {@code clauseName} is, or -1. */
    int findOutputIndex(ExpressionNode node, String clauseName, boolean prefersInput, ExpressionBinder binder) {
        int index = -1;
        if (node instanceof ExpressionNode.Literal literal) {
            if (!literal.type().equals(SqlType.INT4) || !(literal.value() instanceof Long position)) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName);
            }
            if (position < 1 || position > outputs.size()) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        clauseName + " position " + position + " is not in select list");
            }
            index = position.intValue() - 1;
            binder.getContext().notePositionalUse(outputs.subList(0, position.intValue()));
        } else if (node instanceof ExpressionNode.ColumnReference column && column.relationName() == null) {
            binder.getContext()
                    .getImplicitReferences()
                    .noteName(column.name(), hasSeveralMeanings(column.name(), binder.getScope()));
            if (!(prefersInput && binder.getScope().hasOwnColumn(column.name()))) {
                index = findNamedOutput(column.name(), clauseName);
            }
        }
        if (index >= 0 && outputs.get(index) instanceof Expression.Column output) {
            binder.getContext().noteReference(output);
        }
        return index;
    }

    /** Returns whether {@code name} belongs to an output and to another column of {@code scope}. */
    private boolean hasSeveralMeanings(String name, Scope scope) {
        int index = names.indexOf(name);
        return index >= 0 && scope.hasOtherColumn(name, outputs.get(index));
    }

    List<AggregateCall.Ordering> bindOrder(
            List<QueryNode.SortItem> items, ExpressionBinder binder, UnaryOperator<Expression> interner) {
        checkColumnCount(items.size());
        return items.stream()
                .map(item -> new AggregateCall.Ordering(
                        bindKey(item.expression(), "ORDER BY", false, binder, interner),
                        item.descending(),
                        item.nullsFirst()))
                .toList();
    }

    private int findNamedOutput(String name, String clauseName) {
        List<Expression> matches = IntStream.range(0, names.size())
                .filter(index -> names.get(index).equals(name))
                .mapToObj(outputs::get)
                .distinct()
                .toList();
        if (matches.size() > 1) {
            throw new SqlException(SqlState.AMBIGUOUS_COLUMN, clauseName + " \"" + name + "\" is ambiguous");
        }
        return names.indexOf(name);
    }
}
