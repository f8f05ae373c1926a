package dev.tidemark.systemtests.sql;

import dev.tidemark.systemtests.sql.QueryGenerator.Scope;
import dev.tidemark.systemtests.sql.QueryGenerator.Source;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates scalar subqueries whose integer result reveals how they were evaluated: in which order rows arrived, and for which rows a
 * volatile function was called. PostgreSQL gives the same result under every plan.
 */
final class EvaluationGenerator {
    private final QueryGenerator queries;

    EvaluationGenerator(QueryGenerator queries) {
        this.queries = queries;
    }

    String generateSubquery(Scope outer, int depth, boolean mayBeVolatile) {
        return "("
                + switch (queries.choose(
                        "order",
                        "order",
                        "order",
                        "alignment",
                        "equal values",
                        "full join",
                        "select list",
                        mayBeVolatile ? "volatile" : "order")) {
                    case "order" -> generateOrderTest(outer, depth);
                    case "alignment" -> generateAlignmentTest(outer, depth);
                    case "equal values" -> generateEqualValuesTest(outer, depth);
                    case "full join" -> generateFullJoinTest(outer, depth, mayBeVolatile);
                    case "select list" -> generateSelectListTest(outer, depth);
                    default -> generateVolatileTest(outer, depth);
                }
                + ")::int";
    }

    private String generateOrderTest(Scope outer, int depth) {
        return queries.choose(
                        "SELECT (ARRAY(<rows>))[<index>]",
                        "SELECT v FROM (<rows>) q OFFSET <index> - 1 LIMIT 1",
                        "SELECT (array_agg(v))[<index>] FROM (<rows>) q",
                        "SELECT strpos(string_agg(v::text, ''), '<index>') FROM (<rows>) q",
                        "SELECT jsonb_agg(v) ->> <index> FROM (<rows>) q",
                        "SELECT sum(v * n) % 8 FROM (SELECT v, row_number() OVER () n FROM (<rows>) q) r",
                        "SELECT count(*) FROM (SELECT v, lag(v) OVER () n FROM (<rows>) q) r WHERE v > n",
                        "WITH c AS (<rows>) SELECT (ARRAY(TABLE c))[<index>] + (SELECT v FROM c LIMIT 1)")
                .replace("<index>", queries.choose("1", "2", "3"))
                .replace("<rows>", generateSequence(outer, depth, 2));
    }

    /** Returns a query with the integer column {@code v}, whose rows have a certain order. */
    private String generateSequence(Scope outer, int depth, int nesting) {
        String alias = queries.createAlias();
        Scope inner = outer.plus(new Scope(List.of(alias + ".v"), List.of()));
        return switch (queries.chooseIndex(nesting > 0 ? 13 : 7)) {
            case 0 -> "SELECT unnest(ARRAY[%s]) AS v".formatted(generateIntegers(outer, ", "));
            case 1 -> "SELECT %s AS v FROM unnest(ARRAY[%s]) %1$s".formatted(alias, generateIntegers(outer, ", "));
            case 2 ->
                "SELECT v FROM generate_series(%s::int %% 5, 0, -1) v".formatted(queries.generateInteger(outer, 0));
            case 3 -> "SELECT v FROM (VALUES (%s)) %s (v)".formatted(generateIntegers(outer, "), ("), alias);
            case 4 ->
                "SELECT (%s ->> 'k')::int AS v FROM jsonb_array_elements(jsonb_build_array(jsonb_build_object('k', %s))) %1$s"
                        .formatted(alias, generateIntegers(outer, "), jsonb_build_object('k', "));
            case 5, 6 -> {
                Source source = queries.generateFrom(outer, depth);
                yield "SELECT %s AS v FROM %s%s ORDER BY 1%s"
                        .formatted(
                                queries.generateInteger(source.scope(), 0),
                                source.text(),
                                queries.generateWhere(source.scope(), outer, depth),
                                queries.choose("", " DESC", " DESC NULLS LAST"));
            }
            case 7 ->
                "(%s) UNION ALL (%s)"
                        .formatted(
                                generateSequence(outer, depth, nesting - 1),
                                generateSequence(outer, depth, nesting - 1));
            case 8 ->
                "SELECT %s AS v FROM (%s) %s WHERE %s"
                        .formatted(
                                queries.generateInteger(inner, 0),
                                generateSequence(outer, depth, nesting - 1),
                                alias,
                                queries.generatePredicate(inner, 0));
            case 9 ->
                "SELECT v FROM (%s) %s LIMIT %s OFFSET %s"
                        .formatted(
                                generateSequence(outer, depth, nesting - 1),
                                alias,
                                queries.choose(1, 2, 3),
                                queries.choose(0, 0, 1));
            case 10 ->
                "SELECT unnest(ARRAY[%s.v + 1, %s]) AS v FROM (%s) %1$s"
                        .formatted(alias, generateIntegers(inner, ", "), generateSequence(outer, depth, nesting - 1));
            // OFFSET keeps the reference to the left row inside the subquery, so that no other join order is possible.
            case 11 ->
                "SELECT l.v FROM (%s) %s %sJOIN LATERAL (SELECT v + %2$s.v AS v FROM (%s) r OFFSET 0) l ON true"
                        .formatted(
                                generateSequence(outer, depth, nesting - 1),
                                alias,
                                queries.choose("", "LEFT "),
                                generateSequence(inner, 0, nesting - 1));
            default ->
                "SELECT v + sum(v) OVER () AS v FROM (%s) %s"
                        .formatted(generateSequence(outer, depth, nesting - 1), alias);
        };
    }

    private String generateIntegers(Scope scope, String separator) {
        return Stream.generate(() -> queries.generateInteger(queries.isChosen(50) ? scope : Scope.EMPTY, 0))
                .limit(queries.choose(2, 3, 4))
                .collect(Collectors.joining(separator));
    }

    /** The result does not depend on the order of two arrays, as long as they have the same one. */
    private String generateAlignmentTest(Scope outer, int depth) {
        Source source = queries.generateFrom(outer, depth);
        String key = queries.chooseFrom(source.scope().integers());
        String call = queries.choose(
                "array_agg(#)", "array_agg(# ORDER BY " + key + ")", "array_agg(#) OVER (PARTITION BY " + key + ")");
        return "SELECT sum(u.a * u.b) %% 8 FROM (SELECT %s a, %s b FROM %s%s) q, unnest(q.a, q.b) u (a, b)"
                .formatted(
                        call.replace("#", queries.generateInteger(source.scope(), 0) + " + " + key),
                        call.replace("#", queries.chooseFrom(source.scope().integers())),
                        source.text(),
                        queries.generateWhere(source.scope(), outer, depth));
    }

    /** A subquery must tell outer values apart that are equal but differ. */
    private String generateEqualValuesTest(Scope outer, int depth) {
        Source source = queries.generateFrom(outer, depth);
        String value = queries.choose(
                        "round(1, #::int % 3)",
                        "CASE WHEN # > 2 THEN interval '1 mon' ELSE '30 days' END",
                        "to_jsonb(round(1, #::int % 3))",
                        "ARRAY[round(1, #::int % 3)]",
                        "0::float8 * (# - 3)")
                .replace("#", queries.chooseFrom(source.scope().integers()));
        String test = queries.choose(
                "(SELECT max(length(q.v::text) + k.id) FROM keyed k)",
                "(SELECT k.id FROM keyed k WHERE k.id >= length(q.v::text) - 3 ORDER BY 1 LIMIT 1)");
        return "SELECT sum(%s) %% 8 FROM (SELECT %s AS v FROM %s%s) q"
                .formatted(test, value, source.text(), queries.generateWhere(source.scope(), outer, depth));
    }

    /** Each row of one input occurs once, whichever keys the other one has. */
    private String generateFullJoinTest(Scope outer, int depth, boolean mayBeVolatile) {
        Source source = queries.generateFrom(outer, depth);
        String keys = queries.choose(
                "SELECT id FROM keyed LIMIT " + queries.choose(1, 2, 4),
                "SELECT DISTINCT %s AS id FROM %s%s"
                        .formatted(
                                queries.chooseFrom(source.scope().integers()),
                                source.text(),
                                mayBeVolatile ? " WHERE random() < 0.3" : " LIMIT 2"));
        return queries.choose(
                        "SELECT count(b.id) FROM (%s) a FULL JOIN %s b USING (id)",
                        "SELECT count(b.id) FROM %2$s b FULL JOIN (%1$s) a USING (id)")
                .formatted(keys, queries.chooseFrom(WriteGenerator.TABLE_NAMES));
    }

    /** Reveals at which step set-returning functions are evaluated, and how records and merged columns of a subquery compare. */
    private String generateSelectListTest(Scope outer, int depth) {
        Source source = queries.generateFrom(outer, depth);
        String rows = "(SELECT %s::int %% 4 AS a, %s::int %% 4 AS b FROM %s%s)"
                .formatted(
                        queries.chooseFrom(source.scope().integers()),
                        queries.chooseFrom(source.scope().integers()),
                        source.text(),
                        queries.generateWhere(source.scope(), outer, depth));
        return queries.choose(
                        "SELECT sum(v) % 8 FROM (SELECT DISTINCT ON (a) generate_series(a, b) v FROM <rows> q ORDER BY a, b DESC) r",
                        "SELECT sum(v * w * n) % 8 FROM (SELECT generate_series(1, a) v, generate_series(1, b) w, count(*) n FROM <rows> q GROUP BY 1, 2) r",
                        "SELECT sum((p IS NULL)::int + 2 * (p IS NOT NULL)::int) % 8 FROM (SELECT (a, nullif(b, 1)) p FROM <rows> q) r",
                        "SELECT count(*) % 8 FROM (SELECT a / 10.0 AS k FROM <rows> q) r JOIN (VALUES (0.1::real), (0)) s (k) USING (k)")
                .replace("<rows>", rows);
    }

    /** Counts the evaluations of a volatile function, whose values never repeat. */
    private String generateVolatileTest(Scope outer, int depth) {
        Source source = queries.generateFrom(outer, depth);
        Source inner = queries.generateFrom(source.scope(), 0);
        String column = queries.chooseFrom(source.scope().integers());
        String call = queries.choose("random()::text", "gen_random_uuid()::text", "uuidv7()::text");
        String value = queries.choose(
                        "<call>",
                        "(SELECT <call>)",
                        "(SELECT <call> || <column>)",
                        "(SELECT <call> WHERE <column> > 1)",
                        "(SELECT (SELECT <call>) || <column>)",
                        "(SELECT max(<call> || <column>)<inner>)",
                        "(SELECT <call> || <column><inner> ORDER BY random() LIMIT 1)")
                .replace("<inner>", " FROM " + inner.text() + queries.generateWhere(inner.scope(), source.scope(), 0));
        return queries.choose(
                        "SELECT count(DISTINCT <value>) FROM <from><where>",
                        "SELECT count(DISTINCT l.v) FROM <from>, LATERAL (SELECT <call> || <column> AS v) l<where>",
                        "WITH c AS (SELECT <value> AS v FROM <from><where>) SELECT count(*) FROM c a JOIN c b USING (v)",
                        "SELECT count(*) FROM (SELECT random() AS v FROM <from><where>) a WHERE v = (SELECT max(a.v + 0 * id) FROM keyed WHERE id > a.v - 9)")
                .replace("<value>", value)
                .replace("<call>", call)
                .replace("<column>", column)
                .replace("<from>", source.text())
                .replace("<where>", queries.generateWhere(source.scope(), outer, 0));
    }
}
