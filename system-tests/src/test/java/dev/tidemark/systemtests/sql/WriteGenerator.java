package dev.tidemark.systemtests.sql;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates random writes whose effects do not depend on an order that the statement leaves open. */
final class WriteGenerator {
    static final List<String> TABLE_NAMES = List.of("keyed", "composite", "heap", "constrained");

    static final List<String> SCHEMA = List.of(
            "CREATE TABLE keyed (id int PRIMARY KEY, x int, y bigint, s text)",
            "CREATE INDEX ON keyed (x)",
            "CREATE INDEX ON keyed (y, x)",
            "CREATE INDEX ON keyed (s)",
            "CREATE TABLE composite (id bigint, x smallint, y int, s varchar(4), PRIMARY KEY (id, x))",
            "CREATE INDEX ON composite (y)",
            "CREATE INDEX ON composite (y, s)",
            "CREATE TABLE heap (id int, x int, y int DEFAULT 3, s text)",
            "CREATE TABLE constrained (id int PRIMARY KEY, x int UNIQUE, y int NOT NULL DEFAULT 0 CHECK (y <> 6), s text)");

    private final QueryGenerator queries;

    WriteGenerator(QueryGenerator queries) {
        this.queries = queries;
    }

    String generateWrite() {
        String table = queries.chooseFrom(TABLE_NAMES);
        String alias = queries.createAlias();
        QueryGenerator.Scope scope = QueryGenerator.Scope.of(alias);
        String target = table + " AS " + alias;
        String write = switch (queries.choose(
                "values",
                "values",
                "values",
                "select",
                "upsert",
                "filtered upsert",
                "update",
                "update",
                "update from",
                "key",
                "delete",
                "delete using")) {
            case "values" ->
                "INSERT INTO " + target + " VALUES " + generateRows(queries.choose(1, 1, 2, 4))
                        + generateConflictClause(table, scope);
            case "select" ->
                "INSERT INTO %s SELECT id %% 8, x %% 8, y %% 8, s FROM (%s) q%s LIMIT 3"
                        .formatted(
                                target,
                                queries.generateQuery(QueryGenerator.Scope.EMPTY, 2),
                                queries.generateTotalOrder());
            case "upsert" ->
                "INSERT INTO %s SELECT * FROM (SELECT abs(id) %% 8 id, x %% 8 x, y %% 8 y, s FROM %s) q WHERE id + x IS NOT NULL AND y <> 6%s LIMIT %s%s"
                        .formatted(
                                target,
                                queries.chooseFrom(TABLE_NAMES),
                                queries.generateTotalOrder(),
                                queries.choose(2, 3, 9),
                                generateConflictClause(table, scope));
            // The rows that the condition removes may violate constraints.
            case "filtered upsert" ->
                "INSERT INTO %s SELECT id, id, y, s FROM keyed WHERE %s ON CONFLICT DO NOTHING"
                        .formatted(target, queries.choose("id IN (SELECT id FROM keyed WHERE y <> 6)", "abs(y) <> 6"));
            case "update" ->
                "UPDATE " + target + generateAssignments(table, scope, 1)
                        + queries.generateWhere(scope, QueryGenerator.Scope.EMPTY, 2);
            case "update from" -> {
                String other = queries.createAlias();
                QueryGenerator.Scope both = scope.plus(QueryGenerator.Scope.of(other));
                yield queries.isChosen(50)
                        ? "UPDATE %s%s FROM keyed %s WHERE %s.id = %s"
                                .formatted(
                                        target,
                                        generateAssignments(table, both, 1),
                                        other,
                                        other,
                                        queries.chooseFrom(scope.integers()))
                        : "UPDATE " + target + generateAssignments(table, scope, 1) + " FROM " + generateJoin(scope);
            }
            // One row at a time, because PostgreSQL checks uniqueness after each row and not after the statement.
            case "key" ->
                "UPDATE %s SET id = %s, x = %s WHERE id = %s AND x = %s"
                        .formatted(
                                target,
                                queries.generateIntegerLiteral(),
                                queries.generateIntegerLiteral(),
                                queries.generateIntegerLiteral(),
                                queries.generateIntegerLiteral());
            case "delete" ->
                "DELETE FROM %s WHERE id %% 3 = %s AND %s"
                        .formatted(target, queries.choose(0, 1, 2), queries.generatePredicate(scope, 2));
            default ->
                "DELETE FROM " + target + " USING " + generateJoin(scope) + " AND " + alias + ".id % 4 = "
                        + queries.choose(0, 1, 2, 3);
        };
        return write
                + (queries.isChosen(50)
                        ? " RETURNING " + alias + ".*, " + queries.generateInteger(scope, 0) + " AS extra"
                                + queries.choose("", "", ", to_jsonb(old), to_jsonb(new)")
                        : "");
    }

    String generateRows(int rowCount) {
        return Stream.generate(() -> "(%s, %s, %s, %s)"
                        .formatted(
                                queries.choose(0, 1, 2, 3, 4, 5, 6, 7),
                                queries.generateIntegerLiteral(),
                                queries.isChosen(15) ? "DEFAULT" : queries.generateIntegerLiteral(),
                                queries.generateTextLiteral()))
                .limit(rowCount)
                .collect(Collectors.joining(", "));
    }

    private String generateJoin(QueryGenerator.Scope scope) {
        QueryGenerator.Source source = queries.generateFrom(QueryGenerator.Scope.EMPTY, 1);
        return source.text() + " WHERE " + queries.generateComparison(scope, source.scope()) + " AND "
                + queries.generatePredicate(scope.plus(source.scope()), 1);
    }

    private String generateAssignments(String table, QueryGenerator.Scope scope, int depth) {
        String x = table.equals("keyed") || table.equals("heap")
                ? ", x = " + queries.generateInteger(scope, depth) + " % 8"
                : "";
        return " SET y = " + queries.generateInteger(scope, depth) + " % 8"
                + (queries.isChosen(50) ? x : ", s = " + queries.generateText(scope));
    }

    private String generateConflictClause(String table, QueryGenerator.Scope scope) {
        if (table.equals("heap") || queries.isChosen(35)) {
            return queries.isChosen(60) ? " ON CONFLICT DO NOTHING" : "";
        }
        String key =
                table.equals("composite") ? "x, id" : table.equals("constrained") ? queries.choose("id", "x") : "id";
        QueryGenerator.Scope both = scope.plus(QueryGenerator.Scope.of("excluded"));
        // PostgreSQL checks a changed key at once, but a later row that releases it would fail here too.
        String keyAssignment = key.equals("x") && queries.isChosen(60)
                ? ", x = " + queries.choose("NULL", "excluded.id", "excluded.y")
                : "";
        return " ON CONFLICT (" + key + ") DO "
                + (queries.isChosen(30)
                        ? "NOTHING"
                        : "UPDATE" + generateAssignments(table, both, 0) + keyAssignment
                                + (queries.isChosen(30) ? " WHERE " + queries.generatePredicate(both, 0) : ""));
    }
}
