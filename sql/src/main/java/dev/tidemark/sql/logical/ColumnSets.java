package dev.tidemark.sql.logical;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sets and substitutions of column ids. */
public final class ColumnSets {
    private ColumnSets() {}

    public static BitSet collectIds(List<? extends Expression> expressions) {
        BitSet ids = new BitSet();
        expressions.forEach(expression -> addIds(expression, ids));
        return ids;
    }

    private static void addIds(Expression expression, BitSet ids) {
        Expressions.visitNodes(expression, node -> {
            if (node instanceof Column column) {
                ids.set(column.index());
            }
        });
    }

    public static boolean readsAny(Expression expression, BitSet ids) {
        return Expressions.containsNode(expression, node -> node instanceof Column column && ids.get(column.index()));
    }

    public static boolean readsOnly(Expression expression, BitSet ids) {
        return !Expressions.containsNode(expression, node -> node instanceof Column column && !ids.get(column.index()));
    }

    /** Returns whether {@code expression} has the same value for all rows of one execution. */
    public static boolean readsNoColumn(Expression expression) {
        return !Expressions.containsNode(expression, Column.class::isInstance);
    }

    /** Returns the column that {@code expression} is, apart from casts that keep its value, or null. */
    public static @Nullable Column findPlainColumn(Expression expression) {
        return Expressions.stripRelabeling(expression) instanceof Column column ? column : null;
    }

    public static <T> Map<Integer, T> mapById(List<Column> columns, List<? extends T> values) {
        Map<Integer, T> map = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            map.put(columns.get(index).index(), values.get(index));
        }
        return map;
    }

    /** Replaces the columns whose ids are keys of {@code replacements}. */
    public static Expression substituteColumns(Expression expression, Map<Integer, ? extends Expression> replacements) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Column column
                        ? Objects.requireNonNullElse(replacements.get(column.index()), node)
                        : node);
    }
}
