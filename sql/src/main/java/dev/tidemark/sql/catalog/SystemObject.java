package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import java.util.List;

/** A relation or function that is built into the program. Those in {@code pg_catalog} are also found without their schema. */
public sealed interface SystemObject {
    String schema();

    String name();

    default String getQualifiedName() {
        return schema() + "." + name();
    }

    /** A relation that is planned as a {@code SystemScan} of its qualified name. */
    record Table(String schema, String name, List<ResultColumn> columns) implements SystemObject {}

    /**
     * A function in FROM that is planned as a {@code SystemScan} of its qualified name, with at least one argument. The arguments
     * read no columns. It has side effects, so only a statement's direct calls are accepted.
     */
    record TableFunction(String schema, String name, List<SqlType> parameterTypes, List<ResultColumn> columns)
            implements SystemObject {}

    /** A relation that is defined by a query. */
    record View(String schema, String name, String queryText) implements SystemObject {}

    /** A scalar function that is defined by an expression over {@code $1}, {@code $2}..., which may contain subqueries. */
    record Macro(String schema, String name, List<SqlType> parameterTypes, String expressionText)
            implements SystemObject {}
}
