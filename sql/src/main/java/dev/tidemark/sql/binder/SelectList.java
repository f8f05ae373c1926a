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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

    /** Binds an item of {@code clauseName}, which may be the position or name of an output, or else an expression over the input. */
    Expression bindKey(ExpressionNode node, String clauseName, boolean prefersInput, ExpressionBinder binder) {
        Expression key = null;
        if (node instanceof ExpressionNode.Literal literal) {
            if (!literal.type().equals(SqlType.INT4) || !(literal.value() instanceof Long position)) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName);
            }
            if (position < 1 || position > outputs.size()) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        clauseName + " position " + position + " is not in select list");
            }
            key = outputs.get(position.intValue() - 1);
            binder.getContext().notePositionalUse(outputs.subList(0, position.intValue()));
        } else if (node instanceof ExpressionNode.ColumnReference column && column.relationName() == null) {
            binder.getContext()
                    .getImplicitReferences()
                    .noteName(column.name(), hasSeveralMeanings(column.name(), binder.getScope()));
            if (!(prefersInput && binder.getScope().hasOwnColumn(column.name()))) {
                key = findOutput(column.name(), clauseName);
            }
        }
        if (key instanceof Expression.Column output) {
            binder.getContext().noteReference(output);
        }
        return binder.getContext().resolveUnknown(key != null ? key : findEqualOutput(binder.bind(node)));
    }

    /** Returns whether {@code name} belongs to an output and to another column of {@code scope}. */
    private boolean hasSeveralMeanings(String name, Scope scope) {
        int index = names.indexOf(name);
        return index >= 0 && scope.hasOtherColumn(name, outputs.get(index));
    }

    /** A key that repeats the text of an output is that output, also if it is volatile. */
    private Expression findEqualOutput(Expression key) {
        Expression unseeded = VolatileCalls.removeSeeds(key);
        return unseeded == key
                ? key
                : outputs.stream()
                        .filter(output -> VolatileCalls.removeSeeds(output).equals(unseeded))
                        .findFirst()
                        .orElse(key);
    }

    List<AggregateCall.Ordering> bindOrder(List<QueryNode.SortItem> items, ExpressionBinder binder) {
        checkColumnCount(items.size());
        return items.stream()
                .map(item -> new AggregateCall.Ordering(
                        bindKey(item.expression(), "ORDER BY", false, binder), item.descending(), item.nullsFirst()))
                .toList();
    }

    private @Nullable Expression findOutput(String name, String clauseName) {
        List<Expression> matches = IntStream.range(0, names.size())
                .filter(index -> names.get(index).equals(name))
                .mapToObj(outputs::get)
                .distinct()
                .toList();
        if (matches.size() > 1) {
            throw new SqlException(SqlState.AMBIGUOUS_COLUMN, clauseName + " \"" + name + "\" is ambiguous");
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }
}
