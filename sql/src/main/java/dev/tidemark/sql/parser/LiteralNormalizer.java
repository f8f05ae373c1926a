package dev.tidemark.sql.parser;

import com.google.common.base.Ascii;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Replaces literals by parameters, so that statements that differ only in their literals share a plan. It needs only the lexer.
 *
 * <p>A literal stays if its value shapes the plan: in GROUP BY, ORDER BY, DISTINCT ON, LIMIT and the target of ON CONFLICT, and as a type modifier.
 */
public final class LiteralNormalizer {
    /** A longer statement is unlikely to recur, and would only displace others from the plan cache. */
    private static final int MAX_LITERAL_COUNT = 10_000;

    private static final int NO_DEPTH = Integer.MAX_VALUE;
    private static final Set<Integer> INTERVAL_UNITS =
            Set.of(SqlLexer.YEAR, SqlLexer.MONTH, SqlLexer.DAY, SqlLexer.HOUR, SqlLexer.MINUTE, SqlLexer.SECOND);

    private static final Set<String> GROUPING_SET_WORDS = Set.of("rollup", "cube", "sets");

    private LiteralNormalizer() {}

    /**
     * A statement whose literals became parameters. If it fails to parse or plan, the caller must use the original text.
     *
     * @param sourceText the original statement, as in {@code ParsedStatement}
     * @param parameterTypes the declared types; planning infers that of a string literal
     * @param parameterTexts the values, in the text format of the inferred types
     */
    public record Normalized(
            String sourceText, String text, List<SqlType> parameterTypes, List<String> parameterTexts) {}

    /** Returns null unless {@code text} is one SELECT, INSERT, UPDATE, DELETE or MERGE with replaceable literals and no parameters. */
    public static @Nullable Normalized normalize(String text) {
        try {
            StatementSplitter splitter = new StatementSplitter(text);
            List<Token> tokens = splitter.readStatement();
            return switch (StatementSplitter.getType(tokens, 0)) {
                case SqlLexer.SELECT,
                        SqlLexer.INSERT,
                        SqlLexer.UPDATE,
                        SqlLexer.DELETE,
                        SqlLexer.MERGE,
                        SqlLexer.WITH -> splitter.readStatement().isEmpty() ? replaceLiterals(tokens) : null;
                default -> null;
            };
        } catch (SqlException _) {
            // Parsing the original text reports the same error.
            return null;
        }
    }

    private static @Nullable Normalized replaceLiterals(List<Token> tokens) {
        BitSet replaceable = findReplaceableLiterals(tokens);
        if (replaceable.isEmpty() || replaceable.cardinality() > MAX_LITERAL_COUNT || mayRepeatKey(tokens)) {
            return null;
        }
        StringBuilder text = new StringBuilder();
        List<SqlType> types = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.getType() == SqlLexer.PARAMETER) {
                return null;
            }
            if (replaceable.get(index + 1) && isTypedLiteral(tokens, index + 1)) {
                text.append("CAST (");
            } else if (replaceable.get(index)) {
                boolean isString = token.getType() == SqlLexer.STRING;
                values.add(
                        isString
                                ? StringLiterals.decodeString(token)
                                : token.getText().replace("_", ""));
                types.add(
                        isString
                                ? ParsedStatement.STRING_LITERAL_TYPE
                                : Tokens.parseNumber(token.getText(), token.getType() == SqlLexer.INTEGER)
                                        .type());
                text.append('$').append(values.size());
                if (isTypedLiteral(tokens, index)) {
                    text.append(" AS ").append(tokens.get(index - 1).getText()).append(" )");
                }
            } else {
                text.append(token.getText());
            }
            text.append(' ');
        }
        return new Normalized(
                Tokens.getSourceText(tokens.getFirst(), tokens.getLast()), text.toString(), types, values);
    }

    /**
     * A copy of a group key stands for that key, also if GROUP BY names it by its position. With other parameters, that of a set-returning
     * call would multiply the groups, and that of a key of a grouping set would be computed from the other keys.
     */
    private static boolean mayRepeatKey(List<Token> tokens) {
        if (tokens.stream().noneMatch(token -> token.getType() == SqlLexer.GROUP)) {
            return false;
        }
        List<String> words = tokens.stream()
                .map(token -> Ascii.toLowerCase(token.getText()).replace("\"", ""))
                .toList();
        return words.stream().anyMatch(GROUPING_SET_WORDS::contains)
                || words.stream().filter(Functions::isSetReturning).count() > 1;
    }

    /** Returns the indexes of the tokens to replace. */
    private static BitSet findReplaceableLiterals(List<Token> tokens) {
        BitSet replaceable = new BitSet();
        Set<String> keyLiterals = new HashSet<>();
        int depth = 0;
        // The depth at which the enclosing list of grouping or sort keys started.
        int keyListDepth = NO_DEPTH;
        boolean inTypeModifiers = false;
        boolean inConflictTarget = false;
        for (int index = 0; index < tokens.size(); index++) {
            switch (tokens.get(index).getType()) {
                case SqlLexer.OPEN, SqlLexer.OPEN_QUERY -> {
                    depth++;
                    inTypeModifiers = opensTypeModifiers(tokens, index);
                    if (StatementSplitter.getType(tokens, index - 2) == SqlLexer.DISTINCT
                            && StatementSplitter.getType(tokens, index - 1) == SqlLexer.ON) {
                        keyListDepth = Math.min(keyListDepth, depth);
                    }
                }
                case SqlLexer.CLOSE_PARENTHESIS -> {
                    inTypeModifiers = false;
                    keyListDepth = depth-- == keyListDepth ? NO_DEPTH : keyListDepth;
                }
                case SqlLexer.CONFLICT ->
                    inConflictTarget |= StatementSplitter.getType(tokens, index - 1) == SqlLexer.ON;
                case SqlLexer.DO -> inConflictTarget = false;
                case SqlLexer.BY -> keyListDepth = Math.min(keyListDepth, depth);
                case SqlLexer.HAVING,
                        SqlLexer.LIMIT,
                        SqlLexer.OFFSET,
                        SqlLexer.SELECT,
                        SqlLexer.ON,
                        SqlLexer.RETURNING,
                        SqlLexer.OF ->
                    keyListDepth = depth == keyListDepth && StatementSplitter.getType(tokens, index - 1) != SqlLexer.DOT
                            ? NO_DEPTH
                            : keyListDepth;
                case SqlLexer.INTEGER, SqlLexer.DECIMAL, SqlLexer.STRING -> {
                    if (keyListDepth != NO_DEPTH) {
                        keyLiterals.add(tokens.get(index).getText());
                    } else if (!inTypeModifiers
                            && !inConflictTarget
                            && isOperand(tokens, index)
                            && !isNegatedLongInteger(tokens, index)) {
                        replaceable.set(index);
                    }
                }
                default -> {}
            }
        }
        // A key such as date_trunc('hour', at) must still equal its copy in the select list.
        for (int index = replaceable.nextSetBit(0);
                index >= 0 && !keyLiterals.isEmpty();
                index = replaceable.nextSetBit(index + 1)) {
            replaceable.set(index, !keyLiterals.contains(tokens.get(index).getText()));
        }
        return replaceable;
    }

    private static boolean opensTypeModifiers(List<Token> tokens, int index) {
        return switch (StatementSplitter.getType(tokens, index - 1)) {
            case SqlLexer.VARYING,
                    SqlLexer.TIMESTAMP,
                    SqlLexer.CURRENT_TIMESTAMP,
                    SqlLexer.LOCALTIMESTAMP,
                    SqlLexer.LOCALTIME -> true;
            case SqlLexer.VALUES -> false;
            default -> {
                int beforeName = StatementSplitter.getType(tokens, index - 2);
                yield beforeName == SqlLexer.DOUBLE_COLON || beforeName == SqlLexer.AS;
            }
        };
    }

    /** Returns whether the grammar takes a parameter in place of the literal at {@code index}, with the same meaning. */
    private static boolean isOperand(List<Token> tokens, int index) {
        return switch (StatementSplitter.getType(tokens, index - 1)) {
            case SqlLexer.EQUAL,
                    SqlLexer.NOT_EQUAL,
                    SqlLexer.LESS,
                    SqlLexer.LESS_OR_EQUAL,
                    SqlLexer.GREATER,
                    SqlLexer.GREATER_OR_EQUAL,
                    SqlLexer.PLUS,
                    SqlLexer.MINUS,
                    SqlLexer.STAR,
                    SqlLexer.SLASH,
                    SqlLexer.PERCENT,
                    SqlLexer.OPERATOR_SYMBOL,
                    SqlLexer.BETWEEN,
                    SqlLexer.AND,
                    SqlLexer.LIKE,
                    SqlLexer.ILIKE,
                    SqlLexer.FROM,
                    SqlLexer.WHEN,
                    SqlLexer.THEN,
                    SqlLexer.ELSE,
                    SqlLexer.SELECT,
                    SqlLexer.OFFSET,
                    SqlLexer.OF,
                    SqlLexer.COMMA -> true;
            case SqlLexer.OPEN_BRACKET -> StatementSplitter.getType(tokens, index - 2) == SqlLexer.ARRAY;
            case SqlLexer.OPEN ->
                StatementSplitter.getType(tokens, index - 2) != SqlLexer.EXTRACT && !namesSequence(tokens, index);
            default -> isTypedLiteral(tokens, index);
        };
    }

    /** A plan that looked the name up would have the names of all relations, and so change with any DDL. */
    private static boolean namesSequence(List<Token> tokens, int index) {
        return StatementSplitter.getType(tokens, index - 2) == SqlLexer.IDENTIFIER
                && (Ascii.equalsIgnoreCase(tokens.get(index - 2).getText(), "currval")
                        || Ascii.equalsIgnoreCase(tokens.get(index - 2).getText(), "nextval"));
    }

    /** The sign is part of the literal in {@code -(2147483648)}, which is an integer although 2147483648 is a bigint. */
    private static boolean isNegatedLongInteger(List<Token> tokens, int index) {
        Token literal = tokens.get(index);
        if (literal.getType() != SqlLexer.INTEGER
                || literal.getText().length()
                        < String.valueOf(Integer.MAX_VALUE).length()) {
            return false;
        }
        int signIndex = index - 1;
        while (StatementSplitter.getType(tokens, signIndex) == SqlLexer.OPEN) {
            signIndex--;
        }
        return StatementSplitter.getType(tokens, signIndex) == SqlLexer.MINUS;
    }

    /** Returns whether the tokens up to {@code index} are a type name of one word and a string, as in {@code date '2024-03-05'}. */
    private static boolean isTypedLiteral(List<Token> tokens, int index) {
        return tokens.get(index).getType() == SqlLexer.STRING
                && StatementSplitter.getType(tokens, index - 2) != SqlLexer.DOT
                && switch (StatementSplitter.getType(tokens, index - 1)) {
                    case SqlLexer.IDENTIFIER, SqlLexer.TIMESTAMP, SqlLexer.TIME -> true;
                    case SqlLexer.INTERVAL -> !INTERVAL_UNITS.contains(StatementSplitter.getType(tokens, index + 1));
                    default -> false;
                };
    }
}
