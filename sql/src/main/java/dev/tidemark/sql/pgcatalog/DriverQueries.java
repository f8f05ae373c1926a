package dev.tidemark.sql.pgcatalog;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Rewrites the catalog queries of drivers that use SQL which Tidemark lacks: a recursive CTE, a whole row or a field
 * of a record. Each replacement gives the same rows, because there are no composite types, and no parameter, result or view has a domain as its type.
 * A query is recognized by how it starts, so the same text inside a user's literal is never changed.
 */
public final class DriverQueries {
    private static final String ASYNCPG_TYPES = """
            SELECT t.oid, t.typnamespace::regnamespace::name AS ns, t.typname AS name, t.typtype AS kind, NULL::oid AS basetype, t.typelem AS elemtype,
                CASE WHEN t.typelem <> 0 THEN t.typdelim END AS elemdelim, NULL::oid AS range_subtype, NULL::oid[] AS attrtypoids,
                NULL::text[] AS attrnames, CASE WHEN t.oid = requested.oid THEN 0 ELSE 1 END AS depth, NULL::text AS basetype_name,
                t.typelem::regtype::text AS elemtype_name, NULL::text AS range_subtype_name
            FROM pg_catalog.pg_type requested JOIN pg_catalog.pg_type t ON t.oid IN (requested.oid, requested.typelem)
            WHERE requested.oid = ANY ($1::oid[])
            ORDER BY depth DESC""";
    private static final String JOOQ_DOMAINS = """
            SELECT 'public'::name AS nspname, d.typname, d.typnotnull, d.typdefault, t.typname,
                information_schema._pg_char_max_length(t.oid, v.valuetypmod) AS character_maximum_length,
                information_schema._pg_numeric_precision(t.oid, v.valuetypmod) AS numeric_precision,
                information_schema._pg_numeric_scale(t.oid, v.valuetypmod) AS numeric_scale, nullif(v.checks, '{}') AS src
            FROM pg_catalog.pg_domain v JOIN pg_catalog.pg_type d ON d.oid = v.domainid JOIN pg_catalog.pg_type t ON t.oid = v.valuetypid
            ORDER BY d.typname""";
    private static final String EXPAND = "information_schema._pg_expandarray";
    private static final List<Rewrite> REWRITES = List.of(
            // pgJDBC: getPrimaryKeys, getIndexInfo and getBestRowIdentifier.
            new Rewrite(
                    "SELECT\\s+result.TABLE_CAT\\b",
                    Map.of(
                            "(" + EXPAND + "(con.conkey)).n",
                            "array_position(con.conkey, a.attnum)",
                            EXPAND + "(con.conkey) AS KEYS",
                            "unnest(con.conkey) AS KEYS",
                            "(" + EXPAND + "(i.indkey)).n",
                            "array_position(i.indkey, a.attnum)",
                            EXPAND + "(i.indkey) AS KEYS",
                            "unnest(i.indkey) AS KEYS",
                            "(result.KEYS).x",
                            "result.KEYS")),
            new Rewrite(
                    "SELECT\\s+tmp.TABLE_CAT\\b",
                    Map.of("(" + EXPAND + "(i.indkey)).n", "generate_series(1, i.indnatts)")),
            new Rewrite(
                    "SELECT a.attname, a.atttypid, atttypmod FROM pg_catalog.pg_class ct\\b",
                    Map.of(EXPAND + "(i.indkey) AS keys", "unnest(i.indkey) AS keys", "(i.keys).x", "i.keys")),
            // psql: the triggers of a table, which has no partition ancestors.
            new Rewrite(
                    "SELECT t.tgname, pg_catalog.pg_get_triggerdef\\(",
                    Map.of("pg_catalog.pg_partition_ancestors(t.tgrelid)", "unnest(NULL::oid[])")),
            // jOOQ's code generator: the columns of a materialized view.
            new Rewrite(
                    "select \\(a.attname\\)::varchar as column_name,",
                    Map.of(
                            "information_schema._pg_truetypid(a.*, t.*)",
                            "a.atttypid",
                            "information_schema._pg_truetypmod(a.*, t.*)",
                            "a.atttypmod")));

    private record Rewrite(Pattern start, Map<String, String> replacements) {
        Rewrite(String start, Map<String, String> replacements) {
            this(Pattern.compile(start), replacements);
        }
    }

    private DriverQueries() {}

    /** Returns {@code text} itself unless it is one of the known queries. */
    public static String rewriteQuery(String text) {
        if (text.startsWith("WITH RECURSIVE typeinfo_tree(") && text.contains("pg_catalog.pg_type AS t")) {
            return ASYNCPG_TYPES;
        }
        if (text.startsWith(
                "with recursive domains(domain_id, base_id, typbasetype, conname, src) as (select d.oid,")) {
            return JOOQ_DOMAINS;
        }
        String result = text;
        for (Rewrite rewrite : REWRITES) {
            if (rewrite.start.matcher(text).lookingAt()) {
                for (Map.Entry<String, String> replacement : rewrite.replacements.entrySet()) {
                    result = result.replace(replacement.getKey(), replacement.getValue());
                }
            }
        }
        return result;
    }
}
