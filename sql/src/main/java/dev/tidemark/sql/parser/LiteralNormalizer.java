package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Replaces literals by parameters, so that statements that differ only in their literals share a plan. It needs only the lexer.
 *
 * <p>A literal is replaced only where it follows an operator, or is an element of an IN list or of VALUES. Ordinals,
 * type modifiers, typed literals and function arguments therefore stay as they are.
 */
public final class LiteralNormalizer {
    /** A longer statement is unlikely to recur, and would only displace others from the plan cache. */
    private static final int MAX_LITERAL_COUNT = 10_000;

    private LiteralNormalizer() {}

    /**
     * A statement whose literals became parameters. If it fails to parse or plan, the caller must use the original text.
     *
     * @param parameterTypes the declared types; that of a string literal is unknown, and planning infers it
     * @param parameterTexts the values, in the text format of the inferred types
     */
    public record Normalized(String text, List<SqlType> parameterTypes, List<String> parameterTexts) {}

    /** Returns null unless {@code text} is one SELECT, INSERT, UPDATE or DELETE with replaceable literals and no parameters. */
    public static @Nullable Normalized normalize(String text) {
        try {
            StatementSplitter splitter = new StatementSplitter(text);
            List<Token> tokens = splitter.readStatement();
            return switch (StatementSplitter.getType(tokens, 0)) {
                case SqlLexer.SELECT, SqlLexer.INSERT, SqlLexer.UPDATE, SqlLexer.DELETE, SqlLexer.WITH ->
                    splitter.readStatement().isEmpty() ? replaceLiterals(tokens) : null;
                default -> null;
            };
        } catch (SqlException _) {
            // Parsing the original text reports the same error.
            return null;
        }
    }

    private static @Nullable Normalized replaceLiterals(List<Token> tokens) {
        StringBuilder text = new StringBuilder();
        List<SqlType> types = new ArrayList<>();
        List<String> values = new ArrayList<>();
        BitSet isValueListByDepth = new BitSet();
        int depth = 0;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            switch (token.getType()) {
                case SqlLexer.PARAMETER -> {
                    return null;
                }
                case SqlLexer.OPEN, SqlLexer.OPEN_QUERY, SqlLexer.OPEN_BRACKET -> {
                    depth++;
                    isValueListByDepth.set(depth, opensValueList(tokens, index, isValueListByDepth.get(depth)));
                }
                case SqlLexer.CLOSE_PARENTHESIS, SqlLexer.CLOSE_BRACKET -> depth = Math.max(depth - 1, 0);
                default -> {}
            }
            if (isReplaceable(tokens, index, isValueListByDepth.get(depth))) {
                boolean isString = token.getType() == SqlLexer.STRING;
                values.add(
                        isString
                                ? StringLiterals.decodeString(token)
                                : token.getText().replace("_", ""));
                types.add(
                        isString
                                ? SqlType.UNKNOWN
                                : Tokens.parseNumber(token.getText(), token.getType() == SqlLexer.INTEGER)
                                        .type());
                text.append('$').append(values.size());
            } else {
                text.append(token.getText());
            }
            text.append(' ');
        }
        return values.isEmpty() || values.size() > MAX_LITERAL_COUNT
                ? null
                : new Normalized(text.toString(), types, values);
    }

    private static boolean opensValueList(List<Token> tokens, int index, boolean followsValueList) {
        return tokens.get(index).getType() == SqlLexer.OPEN
                && switch (StatementSplitter.getType(tokens, index - 1)) {
                    case SqlLexer.VALUES, SqlLexer.IN -> true;
                    case SqlLexer.COMMA ->
                        followsValueList && StatementSplitter.getType(tokens, index - 2) == SqlLexer.CLOSE_PARENTHESIS;
                    default -> false;
                };
    }

    private static boolean isReplaceable(List<Token> tokens, int index, boolean isInValueList) {
        int type = tokens.get(index).getType();
        if ((type != SqlLexer.INTEGER && type != SqlLexer.DECIMAL && type != SqlLexer.STRING)) {
            return false;
        }
        return switch (StatementSplitter.getType(tokens, index - 1)) {
            case SqlLexer.EQUAL,
                    SqlLexer.NOT_EQUAL,
                    SqlLexer.LESS,
                    SqlLexer.LESS_OR_EQUAL,
                    SqlLexer.GREATER,
                    SqlLexer.GREATER_OR_EQUAL,
                    SqlLexer.PLUS,
                    SqlLexer.BETWEEN,
                    SqlLexer.AND -> true;
            // The sign is part of the literal in -2147483648, which is an integer although 2147483648 is a bigint.
            case SqlLexer.MINUS ->
                type != SqlLexer.INTEGER
                        || tokens.get(index).getText().length()
                                < String.valueOf(Integer.MAX_VALUE).length();
            case SqlLexer.OPEN, SqlLexer.COMMA -> isInValueList;
            default -> false;
        };
    }
}
