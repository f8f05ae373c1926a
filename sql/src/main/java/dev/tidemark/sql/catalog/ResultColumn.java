package dev.tidemark.sql.catalog;

import com.google.common.base.Splitter;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.TypeNames;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One column of a result or of a system relation. */
public record ResultColumn(String name, SqlType type, Origin origin) {
    /** The column of a table or view that a result shows unchanged, as {@code pg_attribute} identifies it. */
    public record Origin(int relationId, int attributeNumber) {
        public static final Origin NONE = new Origin(0, 0);
    }

    public ResultColumn(String name, SqlType type) {
        this(name, type, Origin.NONE);
    }

    /** Returns whether two results have the same names and types. Null stands for a statement that returns no rows. */
    public static boolean areCompatible(@Nullable List<ResultColumn> left, @Nullable List<ResultColumn> right) {
        return Objects.equals(removeOrigins(left), removeOrigins(right));
    }

    private static @Nullable List<ResultColumn> removeOrigins(@Nullable List<ResultColumn> columns) {
        return columns == null
                ? null
                : columns.stream()
                        .map(column -> new ResultColumn(column.name, column.type))
                        .toList();
    }

    /** Parses a list such as {@code "id int4, tags _text"}, in which types have their catalog names. */
    public static List<ResultColumn> parseColumns(String columns) {
        return Splitter.on(", ").omitEmptyStrings().withKeyValueSeparator(' ').split(columns).entrySet().stream()
                .map(column -> new ResultColumn(column.getKey(), TypeNames.resolveType(column.getValue(), List.of())))
                .toList();
    }
}
