package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Tells PostgreSQL syntax that the grammar omits from a mistake, by the words around the token at which parsing failed. */
final class UnsupportedSyntax {
    private static final int CONTEXT_TOKEN_COUNT = 3;

    private static final Pattern STATEMENT = Pattern.compile(
            "(?:CALL|CHECKPOINT|CLUSTER|COMMENT ON (?:CONSTRAINT|DATABASE|EXTENSION|FUNCTION|SCHEMA|TYPE)|DO|FETCH (?:ABSOLUTE|BACKWARD|FIRST|LAST|PRIOR|RELATIVE)|GRANT|IMPORT|LISTEN|LOAD|LOCK|MERGE|MOVE|NOTIFY|REASSIGN"
                    + "|REINDEX|REVOKE|SECURITY LABEL|PREPARE TRANSACTION|(?:COMMIT|ROLLBACK) PREPARED"
                    + "|SET (?:CONSTRAINTS|ROLE|SCHEMA|SESSION AUTHORIZATION|TRANSACTION SNAPSHOT)|ALTER (?:INDEX|VIEW|MATERIALIZED VIEW)"
                    + "|(?:CREATE|ALTER|DROP) (?:OR REPLACE )?(?:AGGREGATE|CAST|COLLATION|DATABASE|DEFAULT PRIVILEGES|DOMAIN|EXTENSION"
                    + "|FUNCTION|GROUP|LANGUAGE|OPERATOR|OWNED|POLICY|PROCEDURE|PUBLICATION|RULE|SCHEMA|SEQUENCE|SERVER|STATISTICS"
                    + "|SUBSCRIPTION|TABLESPACE|TRIGGER|TYPE|(?:GLOBAL|LOCAL|TEMP|TEMPORARY|FOREIGN|RECURSIVE) \\w+))\\b");

    /** Each pattern is searched in the tokens around the failing one, which is preceded by {@code @}. */
    private static final List<Feature> FEATURES = List.of(
            new Feature("\\) OVER (\\( )?@(?!ROWS|RANGE|GROUPS)\\w|@WINDOW\\b", "a named window"),
            new Feature("@(ROWS|RANGE|GROUPS) (BETWEEN|UNBOUNDED|CURRENT|\\S+ PRECEDING)", "a window frame"),
            new Feature("WITHIN @?GROUP", "WITHIN GROUP"),
            new Feature("WITH RECURSIVE @", "WITH RECURSIVE"),
            new Feature("(AS|MATERIALIZED) @?\\( @?(INSERT|UPDATE|DELETE|MERGE)", "a data-modifying statement in WITH"),
            new Feature("GROUPING @?SETS", "GROUPING SETS"),
            new Feature("@TABLESAMPLE", "TABLESAMPLE"),
            new Feature("@FOREIGN|@REFERENCES", "a foreign key constraint"),
            new Feature("EXCLUDE @|@EXCLUDE", "an exclusion constraint"),
            new Feature("@(NOT )?DEFERRABLE|NOT @DEFERRABLE|@INITIALLY", "a deferrable constraint"),
            new Feature("@?NOT @?(VALID|ENFORCED)", "a constraint that is not validated or not enforced"),
            new Feature("@NULLS (NOT )?DISTINCT", "NULLS [NOT] DISTINCT"),
            new Feature("ALWAYS AS @\\(", "a generated column"),
            new Feature("@(MINVALUE|MAXVALUE|CYCLE|SEQUENCE NAME)", "this sequence option"),
            new Feature("OVERRIDING @USER", "OVERRIDING USER VALUE"),
            new Feature("@PARTITION (BY|OF)", "declarative partitioning"),
            new Feature("@INHERITS", "table inheritance"),
            new Feature("[(,] @LIKE", "CREATE TABLE with LIKE"),
            new Feature("@INCLUDE \\(", "a constraint with INCLUDE"),
            new Feature("@WITH \\(|WITH @\\(|@TABLESPACE", "a storage parameter"),
            new Feature("@COLLATE", "a column collation"),
            new Feature("WITH @?NO @?DATA", "WITH NO DATA"),
            new Feature("WITH @?(CASCADED |LOCAL )?CHECK", "WITH CHECK OPTION"),
            new Feature("@WITH TIES", "WITH TIES"),
            new Feature("CURRENT @OF", "WHERE CURRENT OF"),
            new Feature("@OVERLAPS|\\) OVERLAPS @", "OVERLAPS"),
            new Feature("@VARIADIC", "VARIADIC"),
            new Feature("@PLACING", "OVERLAY with PLACING"),
            new Feature("ROWS @?FROM @?\\(", "ROWS FROM"),
            new Feature("@:", "an array slice"),
            new Feature("\\[ @\\[|\\] @\\[", "a multidimensional array"),
            new Feature("\\) @\\.", "field selection"),
            new Feature("\\. @\\*", "a whole-row reference"),
            new Feature("@([BXN]|U&)'", "a bit, national or Unicode string literal"),
            new Feature("@0[XOB]\\b", "a non-decimal integer literal"),
            new Feature("IS (NOT )?@(JSON|DOCUMENT|NORMALIZED)", "this IS predicate"),
            new Feature("@USING [<>]", "ORDER BY with USING"),
            new Feature("\\) @WHERE", "a WHERE clause in this position"),
            new Feature(
                    "(INTERVAL( \\?)?|YEAR|DAY|HOUR|MINUTE) @(YEAR|MONTH|DAY|HOUR|MINUTE|SECOND|TO)\\b",
                    "an interval with a range of fields"),
            new Feature("AT @LOCAL", "AT LOCAL"),
            new Feature("\\d , @-", "a negative type modifier"),
            new Feature("CONFLICT \\( \\w+ @\\(", "an expression as a conflict target"),
            new Feature("SET \\w+ @[.\\[]", "an assignment to part of a column"),
            new Feature("EXPLAIN( \\w+)? @(EXECUTE|CREATE|DECLARE|MERGE)", "EXPLAIN of this statement"),
            new Feature("\\w @(RE)?SET \\(", "a storage parameter"),
            new Feature("@INTO", "SELECT INTO"));

    private static final Pattern ALTERATION = Pattern.compile(
            "\\b(IDENTITY|EXPRESSION|INCREMENT|START|OWNER|SCHEMA|ENABLE|DISABLE|ATTACH|DETACH|VALIDATE|REPLICA|STATISTICS|STORAGE|GENERATED|RENAME CONSTRAINT)\\b");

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
        for (Feature feature : FEATURES) {
            if (feature.pattern().matcher(context).find()) {
                return feature.name();
            }
        }
        Matcher alteration = ALTERATION.matcher(context.replace("@", ""));
        if (start.startsWith("ALTER TABLE") && alteration.find()) {
            return "ALTER TABLE ... " + alteration.group();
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
