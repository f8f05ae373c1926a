package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Tells PostgreSQL syntax that the grammar omits from a mistake, by the words around the token at which parsing failed. */
final class UnsupportedSyntax {
    private static final int CONTEXT_TOKEN_COUNT = 3;

    private static final Pattern STATEMENT = Pattern.compile(
            "(?:CALL|CREATE UNLOGGED SEQUENCE|CHECKPOINT|CLUSTER|DO|FETCH (?:ABSOLUTE|BACKWARD|FIRST|LAST|PRIOR|RELATIVE)|IMPORT|LISTEN|LOAD|LOCK|MOVE|NOTIFY|REASSIGN"
                    + "|COMMENT ON (?!TABLE |COLUMN |INDEX |VIEW |MATERIALIZED |SEQUENCE |TYPE |DOMAIN |CONSTRAINT )\\w+|COPY BINARY|COPY \\( (?:INSERT|UPDATE|DELETE|MERGE)"
                    + "|REINDEX|SECURITY LABEL|PREPARE TRANSACTION|(?:COMMIT|ROLLBACK) PREPARED"
                    + "|SET (?:LOCAL |SESSION )?(?:SCHEMA|SESSION AUTHORIZATION|XML OPTION|NAMES)"
                    + "|ALTER (?:INDEX|VIEW|MATERIALIZED VIEW|TABLE ALL|(?:USER|ROLE) (?:ALL|CURRENT_USER|CURRENT_ROLE|SESSION_USER))"
                    + "|(?:CREATE|ALTER|DROP) (?:OR REPLACE )?(?:UNLOGGED )?(?:ACCESS METHOD|AGGREGATE|CAST|COLLATION|CONSTRAINT TRIGGER|CONVERSION"
                    + "|DATABASE|DEFAULT \\w+|EVENT TRIGGER|EXTENSION|FUNCTION|GROUP|LANGUAGE|LARGE OBJECT|OPERATOR|OWNED|POLICY|PROCEDURE"
                    + "|ROUTINE|RULE|SCHEMA|SERVER|STATISTICS|SUBSCRIPTION|TABLESPACE|TEXT SEARCH|TRANSFORM|TRIGGER"
                    + "|USER MAPPING|(?:GLOBAL|LOCAL|TEMP|TEMPORARY|FOREIGN|RECURSIVE|TRUSTED|PROCEDURAL) \\w+))\\b");

    /** Words of PostgreSQL's grammar that this grammar lacks. One of them at or just before the failure names the feature. */
    private static final Set<String> MISSING_KEYWORDS = Set.of("""
ACCESS ASYMMETRIC ATTACH BYPASSRLS CLUSTER COLLATION COMPRESSION CONNECTION CREATEDB CREATEROLE CURRENT DETACH DISABLE \
ENABLE ENFORCED EXPRESSION FORCE FREEZE INHERIT LOGGED NATIONAL NFC NFD NFKC NFKD NOBYPASSRLS NOCREATEDB \
NOCREATEROLE NOINHERIT NOLOGIN NOSUPERUSER OIDS OWNER SCHEMA SETOF STATISTICS STORAGE SYSID \
TABLESPACE VALID""".split(" "));

    /** The functions that have a syntax of their own between their parentheses. */
    private static final Pattern SPECIAL_FUNCTION = Pattern.compile(
            "XML[A-Z]+|JSON(_(ARRAY|OBJECT)(AGG)?|_EXISTS|_QUERY|_SERIALIZE|_TABLE|_VALUE)?|TREAT|NORMALIZE|OVERLAY");

    /** Each pattern is searched in the tokens around the failing one, which is preceded by {@code @}. */
    private static final List<Feature> FEATURES = List.of(
            new Feature("(ROW|PRECEDING|FOLLOWING) @EXCLUDE", "a window frame with EXCLUDE"),
            new Feature("@TABLES IN SCHEMA|PUBLICATION \\S+ @RENAME", "this form of a publication"),
            new Feature("WITH RECURSIVE @", "WITH RECURSIVE"),
            new Feature(
                    "(AS|MATERIALIZED) @?\\( @?(INSERT|UPDATE|DELETE|MERGE)|^.* \\) @(INSERT INTO|UPDATE \\w+ SET|DELETE FROM)",
                    "a write with its own WITH clause in this position"),
            new Feature("@TABLESAMPLE", "TABLESAMPLE"),
            new Feature("EXCLUDE @|@EXCLUDE", "an exclusion constraint"),
            new Feature(
                    "@(NOT )?DEFERRABLE|NOT @DEFERRABLE|@INITIALLY",
                    "a deferrable constraint other than a foreign key"),
            new Feature("@?NOT @?(VALID|ENFORCED)", "a constraint that is not validated or not enforced"),
            new Feature("@NULLS (NOT )?DISTINCT", "NULLS [NOT] DISTINCT"),
            new Feature("OVERRIDING @USER", "OVERRIDING USER VALUE"),
            new Feature("@PARTITION (BY|OF)", "declarative partitioning"),
            new Feature("@INHERITS", "table inheritance"),
            new Feature("[(,] @LIKE", "CREATE TABLE with LIKE"),
            new Feature("@INCLUDE \\(", "a constraint with INCLUDE"),
            new Feature("@WITH \\(|WITH @\\(|@TABLESPACE", "a storage parameter"),
            new Feature("@COLLATE", "a column collation"),
            new Feature("WITH @?(CASCADED |LOCAL )?CHECK", "WITH CHECK OPTION"),
            new Feature("@WITH TIES", "WITH TIES"),
            new Feature("CURRENT @OF", "WHERE CURRENT OF"),
            new Feature("@OVERLAPS|OVERLAPS @ROW", "OVERLAPS with ROW"),
            new Feature("@VARIADIC", "VARIADIC"),
            new Feature("@PLACING", "OVERLAY with PLACING"),
            new Feature("ROWS @?FROM @?\\(", "ROWS FROM"),
            new Feature("JSON_OBJECT(AGG)? \\( . @:", "the standard's syntax of JSON objects"),
            new Feature("\\[ @\\[|\\] @?\\[ @?[\\]\\[]|\\] @\\[", "a multidimensional array"),
            new Feature("\\) @\\.", "field selection"),
            new Feature("\\. @\\*", "a whole-row reference"),
            new Feature("@([BXN]|U&)['\"]", "a bit, national or Unicode string literal"),
            new Feature("@0[XOB]\\b", "a non-decimal integer literal"),
            new Feature("IS (NOT )?@(JSON|DOCUMENT|NORMALIZED)", "this IS predicate"),
            new Feature("@USING ([<>~]|OPERATOR)", "ORDER BY with USING"),
            new Feature("\\) @WHERE", "a WHERE clause in this position"),
            new Feature(
                    "(INTERVAL( \\?)?|YEAR|DAY|HOUR|MINUTE) @(YEAR|MONTH|DAY|HOUR|MINUTE|SECOND|TO)\\b",
                    "an interval with a range of fields"),
            new Feature("AT @LOCAL", "AT LOCAL"),
            new Feature("SECOND @\\(|INTERVAL @\\(", "an interval precision in this position"),
            new Feature("(BIT|NCHAR) @?VARYING|NATIONAL @?CHAR", "this type"),
            new Feature("@OPERATOR \\(|OPERATOR \\( @|OPERATOR \\( \\w+ \\. @", "OPERATOR() as a prefix"),
            new Feature("\\) @(::|\\|\\|)", "an operator on the result of IN without parentheses"),
            new Feature(
                    "[\\w)?] @(ALL|ASC|CHECK|COLUMN|DEFAULT|DESC|END|FULL|LEFT|RIGHT|TABLE|UNIQUE|USER)( ,| FROM|$)",
                    "a reserved word as an alias without AS"),
            new Feature("@SIMILAR \\?|SIMILAR @\\?|FOR \\S+ @FROM", "this form of SUBSTRING"),
            new Feature("GROUP BY (@DISTINCT|@?ALL)", "this form of GROUP BY"),
            new Feature("\\w \\) (@AS|AS @(?!OF\\b))", "an alias in this position"),
            new Feature("FOR @READ ONLY", "FOR READ ONLY"),
            new Feature("COLLATION FOR", "COLLATION FOR"),
            new Feature("@ONLY\\b|ONLY @\\(|(FROM|JOIN|TABLE|UPDATE|TRUNCATE|INTO) \\w+ @\\*", "table inheritance"),
            new Feature(
                    "(FROM|JOIN|,) (@(CAST \\(|CURRENT_\\w+|LOCALTIME|SESSION_USER|USER\\b)|(TRIM|SUBSTRING|EXTRACT|POSITION) @\\()",
                    "this function in FROM"),
            new Feature("\\. \\* @?AS", "an alias of all columns"),
            new Feature("@OF\\b|\\bOF @|@BETWEEN( |$)", "OF or BETWEEN in this position"),
            new Feature("\\d , @-", "a negative type modifier"),
            new Feature("(SET|[,(]) \\w+ @[.\\[]", "an assignment to part of a column"),
            new Feature(
                    "(EXPLAIN|ANALYZE|VERBOSE|\\)) @(EXECUTE|CREATE|DECLARE|REFRESH)\\b", "EXPLAIN of this statement"),
            new Feature("\\w @?(RE)?SET @?\\(", "a storage parameter"),
            new Feature("@INTO", "SELECT INTO"));

    /** Clauses that are recognized only in one kind of statement. Each pattern matches its start and then, after a line break, the context. */
    private static final List<Feature> CLAUSES = List.of(
            new Feature("^(CREATE|ALTER) (TYPE|DOMAIN)\\b", "this form of a type or domain"),
            new Feature("^(GRANT|REVOKE).*\\n.*@\\S", "this form of GRANT or REVOKE"),
            new Feature(
                    "^ALTER TABLE.*\\n.*\\b(IDENTITY|INCREMENT|START|GENERATED)\\b",
                    "this change of an IDENTITY column"),
            new Feature(
                    "^ALTER TABLE.*\\n.*\\b(ALTER @?CONSTRAINT|SET @?(UNLOGGED|WITHOUT))\\b",
                    "this form of ALTER TABLE"),
            new Feature(
                    "^(ALTER|CREATE).*\\n.*(@USING \\w|@WITHOUT|@ON COMMIT|@AS\\b|AS @EXECUTE|\\( @\\)|START @\\+|@RESTART|\\w @\\. \\w+ =|DEFAULT \\S+ @([<>=]|IS\\b))",
                    "this clause of a definition"),
            new Feature(
                    "^(ALTER|CREATE|DROP) (USER|ROLE).*\\n.*@(IN\\b|RENAME|ADMIN\\b|ROLE\\b|USER\\b|ALL\\b|, \\w)",
                    "this option of a user"),
            new Feature("^(VACUUM|ANALY[SZ]E).*\\n.*\\w @\\(", "a column list in VACUUM or ANALYZE"),
            new Feature("^COPY.*\\n.*@(WHERE|USING)", "this clause of COPY"));

    private UnsupportedSyntax() {}

    /** Returns the error for a statement whose parsing failed at {@code failure}, which may be the end of input. */
    static SqlException createError(List<Token> tokens, Token failure) {
        String feature = findFeature(tokens, failure.getType() == Token.EOF ? tokens.size() : tokens.indexOf(failure));
        if (feature != null) {
            return SqlException.createUnsupported(feature)
                    .getError()
                    .withPosition(Tokens.getPosition(failure))
                    .toException();
        }
        String problem = failure.getType() == SqlLexer.NUMBER_WITH_SUFFIX
                ? "trailing junk after numeric literal"
                : "syntax error";
        return Tokens.createSyntaxError(problem, failure);
    }

    private static @Nullable String findFeature(List<Token> tokens, int failureIndex) {
        String start = joinTokens(tokens, 0, 2 * CONTEXT_TOKEN_COUNT);
        Matcher statement = STATEMENT.matcher(start);
        if (statement.lookingAt()) {
            return statement.group();
        }
        String context = joinTokens(tokens, failureIndex - CONTEXT_TOKEN_COUNT, failureIndex) + " @"
                + joinTokens(tokens, failureIndex, failureIndex + CONTEXT_TOKEN_COUNT);
        return Stream.concat(
                        Stream.concat(
                                        FEATURES.stream()
                                                .filter(feature -> feature.pattern()
                                                        .matcher(context)
                                                        .find()),
                                        CLAUSES.stream()
                                                .filter(clause -> clause.pattern()
                                                        .matcher(start + "\n" + context)
                                                        .find()))
                                .map(Feature::name),
                        Stream.of(joinTokens(tokens, failureIndex - 1, failureIndex + 2)
                                        .split(" "))
                                .filter(MISSING_KEYWORDS::contains)
                                .map(keyword -> "a clause with " + keyword))
                .findFirst()
                .orElseGet(() -> findSpecialFunction(tokens, failureIndex));
    }

    /** Returns the name of a {@link #SPECIAL_FUNCTION} whose parentheses enclose or start at {@code failureIndex}. */
    private static @Nullable String findSpecialFunction(List<Token> tokens, int failureIndex) {
        int depth = 0;
        for (int index = Math.min(failureIndex, tokens.size() - 1); index > 0; index--) {
            int type = tokens.get(index).getType();
            if (type == SqlLexer.CLOSE_PARENTHESIS && index < failureIndex) {
                depth++;
            } else if ((type == SqlLexer.OPEN || type == SqlLexer.OPEN_QUERY) && depth-- == 0) {
                depth = 0;
                String name = joinTokens(tokens, index - 1, index);
                if (SPECIAL_FUNCTION.matcher(name).matches()) {
                    return name;
                }
            }
        }
        return null;
    }

    private static String joinTokens(List<Token> tokens, int fromIndex, int toIndex) {
        return tokens.subList(Math.max(fromIndex, 0), Math.min(toIndex, tokens.size())).stream()
                .map(token -> token.getType() == SqlLexer.STRING || token.getType() == SqlLexer.QUOTED_IDENTIFIER
                        ? "?"
                        : token.getText().toUpperCase(Locale.ROOT))
                .collect(Collectors.joining(" "));
    }

    private record Feature(Pattern pattern, String name) {
        Feature(String pattern, String name) {
            this(Pattern.compile(pattern), name);
        }
    }
}
