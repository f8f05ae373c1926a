package dev.tidemark.sql.pgcatalog;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.value.TypeNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The relations and functions of {@code pg_catalog} and {@code information_schema}. */
public final class PgCatalog {
    /** The table behind {@code pg_get_indexdef} and similar functions. PostgreSQL has no such table. */
    static final String DEFINITIONS_TABLE = "pg_definition";

    private static final Pattern DEFINITION =
            Pattern.compile("(?sm)^CREATE (?:VIEW|FUNCTION) (\\w+)\\.(\\w+)(?:\\(([^)]*)\\) RETURN| AS)\\s+(.*?);$");

    private PgCatalog() {}

    /** {@code systemRelations} supplies all built-in relations, including those returned here, for {@code pg_class} to list. */
    public static List<CatalogTable> createTables(Supplier<List<SystemObject.Table>> systemRelations) {
        return Stream.of(
                        RelationTables.createTables(systemRelations),
                        SequenceTables.createTables(),
                        TypeTables.createTables(),
                        PrivilegeTables.createTables(),
                        PublicationTables.createTables(),
                        ServerTables.createTables())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the views and functions, which the planner expands. */
    public static List<SystemObject> loadDefinitions() {
        try {
            String script = Resources.toString(
                    Resources.getResource(PgCatalog.class, "definitions.sql"), StandardCharsets.UTF_8);
            return DEFINITION
                    .matcher(script)
                    .results()
                    .map(PgCatalog::createObject)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SystemObject createObject(MatchResult definition) {
        String parameters = definition.group(3);
        if (parameters == null) {
            return new SystemObject.View(definition.group(1), definition.group(2), definition.group(4));
        }
        List<SqlType> types = Splitter.on(", ")
                .omitEmptyStrings()
                .splitToStream(parameters)
                .map(name -> TypeNames.resolveType(name, List.of()))
                .toList();
        return new SystemObject.Macro(definition.group(1), definition.group(2), types, definition.group(4));
    }
}
