package dev.tidemark.sql.parser;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;

/** Splits text into the tokens of its statements, enforces the size limits, and resolves what would need unbounded lookahead. */
final class StatementSplitter {
    private final SqlLexer lexer;
    private int tokenCount;

    StatementSplitter(String text) {
        lexer = new SqlLexer(CharStreams.fromString(text));
    }

    /** Returns the tokens of the next statement that is not empty, or no tokens at the end of the text. */
    List<Token> readStatement() {
        List<Token> tokens = new ArrayList<>();
        int selectCount = 0;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            checkLimit(++tokenCount, Limits.MAX_TEXT_TOKENS, "query text has more than %d tokens");
            if (token.getType() == SqlLexer.SELECT) {
                checkLimit(++selectCount, Limits.MAX_OPERATOR_COUNT, "statement has more than %d queries");
            }
            if (token.getType() != SqlLexer.SEMICOLON) {
                tokens.add(token);
                checkLimit(tokens.size(), Limits.MAX_STATEMENT_TOKENS, "statement has more than %d tokens");
            } else if (!tokens.isEmpty()) {
                break;
            }
        }
        classifyTokens(tokens);
        return tokens;
    }

    private static void checkLimit(int count, int limit, String messageFormat) {
        if (count > limit) {
            throw SqlError.of(SqlState.STATEMENT_TOO_COMPLEX, messageFormat.formatted(limit))
                    .withHint("Load large data with COPY, or pass arrays as parameters.")
                    .toException();
        }
    }

    /** Marks the parentheses that open a query, and the keywords that are names because they follow a dot. */
    private static void classifyTokens(List<Token> tokens) {
        Deque<Integer> openIndexes = new ArrayDeque<>();
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.getType() == SqlLexer.OPEN) {
                openIndexes.push(index);
                if (openIndexes.size() > Limits.MAX_NESTING_DEPTH) {
                    throw DepthLimitedParser.createNestingError();
                }
                if (startsQuery(tokens, index + 1)) {
                    setType(token, SqlLexer.OPEN_QUERY);
                }
            } else if (token.getType() == SqlLexer.CLOSE_PARENTHESIS && !openIndexes.isEmpty()) {
                markEnclosingQuery(tokens, openIndexes.pop(), index);
            } else if (getType(tokens, index - 1) == SqlLexer.DOT && Tokens.isKeyword(token)) {
                setType(token, SqlLexer.IDENTIFIER);
            }
        }
    }

    /** Marks the outer parenthesis of {@code ((query) UNION ...)}, unless it belongs to a function call. */
    private static void markEnclosingQuery(List<Token> tokens, int openIndex, int closeIndex) {
        if (getType(tokens, openIndex) != SqlLexer.OPEN_QUERY || getType(tokens, openIndex - 1) != SqlLexer.OPEN) {
            return;
        }
        boolean isQuery = switch (getType(tokens, closeIndex + 1)) {
            case SqlLexer.UNION, SqlLexer.INTERSECT, SqlLexer.EXCEPT, SqlLexer.LIMIT, SqlLexer.OFFSET, SqlLexer.FETCH ->
                true;
            case SqlLexer.ORDER -> getType(tokens, openIndex - 2) != SqlLexer.IDENTIFIER;
            case SqlLexer.CLOSE_PARENTHESIS ->
                switch (getType(tokens, openIndex - 2)) {
                    case SqlLexer.OPEN, SqlLexer.EXISTS, SqlLexer.AS, SqlLexer.LATERAL, SqlLexer.ARRAY -> true;
                    default -> false;
                };
            default -> false;
        };
        if (isQuery) {
            setType(tokens.get(openIndex - 1), SqlLexer.OPEN_QUERY);
        }
    }

    private static boolean startsQuery(List<Token> tokens, int index) {
        return switch (getType(tokens, index)) {
            case SqlLexer.SELECT, SqlLexer.WITH, SqlLexer.TABLE -> true;
            case SqlLexer.VALUES -> getType(tokens, index + 1) == SqlLexer.OPEN;
            default -> false;
        };
    }

    static int getType(List<Token> tokens, int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index).getType() : Token.EOF;
    }

    private static void setType(Token token, int type) {
        ((WritableToken) token).setType(type);
    }
}
