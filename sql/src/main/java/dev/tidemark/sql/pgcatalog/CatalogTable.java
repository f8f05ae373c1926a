package dev.tidemark.sql.pgcatalog;

import com.google.common.base.Splitter;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table of {@code pg_catalog}, and the function that computes its rows. */
public record CatalogTable(SystemObject.Table definition, Function<Catalog, List<Row>> reader) {
    static final String SCHEMA = "pg_catalog";

    /**
     * Defines a table whose rows are those of {@code generator}, followed by columns that are the same in every row.
     *
     * @param columns as for {@link ResultColumn#parseColumns}
     * @param constantColumns the same, with {@code =text} after each type whose value is not NULL
     * @param generator returns the leading values of each row, in which any integer class stands for a {@link Long}
     */
    static CatalogTable defineTable(
            String name,
            String columns,
            String constantColumns,
            Function<Catalog, Stream<@Nullable Object[]>> generator) {
        List<ResultColumn> allColumns = new ArrayList<>(ResultColumn.parseColumns(columns));
        List<@Nullable Object> constants = new ArrayList<>();
        for (String declaration :
                Splitter.on(',').trimResults().omitEmptyStrings().split(constantColumns)) {
            List<String> parts = Splitter.on('=').splitToList(declaration);
            allColumns.addAll(ResultColumn.parseColumns(parts.getFirst()));
            constants.add(
                    parts.size() == 1
                            ? null
                            : ValueFormats.parseText(
                                    parts.getLast(), allColumns.getLast().type(), ZoneOffset.UTC));
        }
        Row suffix = Row.of(constants.toArray());
        return new CatalogTable(
                new SystemObject.Table(SCHEMA, name, List.copyOf(allColumns)),
                catalog -> generator
                        .apply(catalog)
                        .map(values -> createRow(Arrays.stream(values)).concat(suffix))
                        .toList());
    }

    /** Defines the table of a feature that Tidemark does not have. */
    static CatalogTable defineEmptyTable(String name, String columns) {
        return defineTable(name, columns, "", _ -> Stream.of());
    }

    static @Nullable Object[] listValues(@Nullable Object... values) {
        return values;
    }

    static Row createRow(Stream<? extends @Nullable Object> values) {
        return Row.of(values.map(value -> value instanceof Integer number ? Long.valueOf(number) : value)
                .toArray());
    }
}
