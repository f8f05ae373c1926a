package dev.tidemark.sql.catalog;

import com.google.common.base.Splitter;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.TypeNames;
import java.util.List;

/** The name and type of one column of a result or of a system relation. */
public record ResultColumn(String name, SqlType type) {
    /** Parses a list such as {@code "id int4, tags _text"}, in which types have their catalog names. */
    public static List<ResultColumn> parseColumns(String columns) {
        return Splitter.on(", ").omitEmptyStrings().withKeyValueSeparator(' ').split(columns).entrySet().stream()
                .map(column -> new ResultColumn(column.getKey(), TypeNames.resolveType(column.getValue(), List.of())))
                .toList();
    }
}
