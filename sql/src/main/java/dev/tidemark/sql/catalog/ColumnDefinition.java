package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import org.jspecify.annotations.Nullable;

/**
 * One column.
 *
 * @param missingValue the value of this column in rows that were stored before it was added
 * @param sequenceId the sequence of an identity column
 * @param hidden whether {@code *} omits the column, as it does the row id of a table without a primary key
 * @param generatedAlways whether an identity column refuses explicit values
 */
public record ColumnDefinition(
        String name,
        SqlType type,
        boolean notNull,
        @Nullable Expression defaultValue,
        @Nullable Object missingValue,
        @Nullable Integer sequenceId,
        boolean hidden,
        boolean generatedAlways) {
    public static ColumnDefinition of(String name, SqlType type) {
        return new ColumnDefinition(name, type, false, null, null, null, false, false);
    }

    public ColumnDefinition withName(String newName) {
        return new ColumnDefinition(
                newName, type, notNull, defaultValue, missingValue, sequenceId, hidden, generatedAlways);
    }

    public ColumnDefinition withNotNull(boolean isNotNull) {
        return new ColumnDefinition(
                name, type, isNotNull, defaultValue, missingValue, sequenceId, hidden, generatedAlways);
    }

    public ColumnDefinition withDefault(@Nullable Expression value) {
        return new ColumnDefinition(name, type, notNull, value, missingValue, sequenceId, hidden, generatedAlways);
    }

    public ColumnDefinition withMissingValue(@Nullable Object value) {
        return new ColumnDefinition(name, type, notNull, defaultValue, value, sequenceId, hidden, generatedAlways);
    }
}
