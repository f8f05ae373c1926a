package dev.tidemark.sql.parser;

import com.google.common.base.Ascii;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.function.IntPredicate;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.IntStream;
import org.antlr.v4.runtime.Lexer;

/** Scans the tokens that no regular rule describes, and those with arbitrary characters, because the generated lexer caches transitions only for ASCII. Each action runs after its rule has matched the start of the token. */
abstract class LexerActions extends Lexer {
    private static final String STANDARD_OPERATOR_CHARACTERS = "+-*/<>=";
    private static final String OPERATOR_CHARACTERS = STANDARD_OPERATOR_CHARACTERS + "~!@#%^&|`?";

    LexerActions(CharStream input) {
        super(input);
    }

    final void skipLineComment() {
        consumeWhile(character -> character != '\n' && character != '\r');
        skip();
    }

    final void scanIdentifier() {
        consumeWhile(character ->
                character > Ascii.MAX || character == '_' || character == '$' || Character.isLetterOrDigit(character));
        setType(SqlLexer.IDENTIFIER);
    }

    /** Scans a string or quoted identifier, in which a doubled quote is a quote. Two strings that white space with a line break separates are one. After the prefix E, a backslash escapes any character. */
    final void scanQuoted() {
        int quote = _input.LA(-1);
        boolean hasEscapes = _input.index() - _tokenStartCharIndex > 1;
        while (_input.LA(1) != quote || _input.LA(2) == quote || (quote == '\'' && measureContinuation() > 0)) {
            if (_input.LA(1) == quote && _input.LA(2) != quote) {
                _input.seek(_input.index() + measureContinuation() + 2);
                continue;
            }
            boolean isPair = _input.LA(1) == quote || (hasEscapes && _input.LA(1) == '\\');
            if (_input.LA(isPair ? 2 : 1) == IntStream.EOF) {
                throw createError(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string");
            }
            _input.seek(_input.index() + (isPair ? 2 : 1));
        }
        _input.consume();
    }

    /** Returns the length of the white space after the quote at the input position if it continues the string, and otherwise 0. */
    private int measureContinuation() {
        int length = 0;
        boolean hasNewline = false;
        while (" \t\r\n\f".indexOf(_input.LA(2 + length)) >= 0) {
            hasNewline |= _input.LA(2 + length) == '\n';
            length++;
        }
        return hasNewline && _input.LA(2 + length) == '\'' ? length : 0;
    }

    private void consumeWhile(IntPredicate isPart) {
        while (_input.LA(1) != IntStream.EOF && isPart.test(_input.LA(1))) {
            _input.consume();
        }
    }

    /** Skips a comment, which may contain nested comments. */
    final void skipBlockComment() {
        int depth = 1;
        while (depth > 0) {
            if (_input.LA(1) == IntStream.EOF) {
                throw createError("unterminated /* comment");
            }
            int depthChange = isAhead(1, '/', '*') ? 1 : isAhead(1, '*', '/') ? -1 : 0;
            depth += depthChange;
            _input.seek(_input.index() + (depthChange == 0 ? 1 : 2));
        }
        skip();
    }

    final void scanDollarString() {
        int[] delimiter = getText().codePoints().toArray();
        while (!isAhead(1, delimiter)) {
            if (_input.LA(1) == IntStream.EOF) {
                throw createError("unterminated dollar-quoted string");
            }
            _input.consume();
        }
        _input.seek(_input.index() + delimiter.length);
        setType(SqlLexer.STRING);
    }

    /** An operator ends before a comment, and one of standard characters alone does not end in a sign, so that {@code a<-1} has four tokens. */
    final void scanOperator() {
        _input.seek(_tokenStartCharIndex);
        StringBuilder symbol = new StringBuilder();
        boolean isStandard = true;
        for (int offset = 1; isOperatorCharacter(offset); offset++) {
            if (offset > Limits.MAX_NAME_BYTES) {
                throw createError("operator too long");
            }
            symbol.append((char) _input.LA(offset));
            isStandard &= STANDARD_OPERATOR_CHARACTERS.indexOf(_input.LA(offset)) >= 0;
        }
        int length = symbol.length();
        while (isStandard && length > 1 && (symbol.charAt(length - 1) == '+' || symbol.charAt(length - 1) == '-')) {
            length--;
        }
        _input.seek(_tokenStartCharIndex + length);
        setType(getOperatorType(symbol.substring(0, length)));
    }

    private static int getOperatorType(String symbol) {
        return switch (symbol) {
            case "+" -> SqlLexer.PLUS;
            case "-" -> SqlLexer.MINUS;
            case "*" -> SqlLexer.STAR;
            case "/" -> SqlLexer.SLASH;
            case "%" -> SqlLexer.PERCENT;
            case "^" -> SqlLexer.CARET;
            case "=" -> SqlLexer.EQUAL;
            case "<" -> SqlLexer.LESS;
            case ">" -> SqlLexer.GREATER;
            case "!=" -> SqlLexer.NOT_EQUAL;
            default -> SqlLexer.OPERATOR_SYMBOL;
        };
    }

    private boolean isOperatorCharacter(int offset) {
        return OPERATOR_CHARACTERS.indexOf(_input.LA(offset)) >= 0
                && !isAhead(offset, '-', '-')
                && !isAhead(offset, '/', '*');
    }

    private boolean isAhead(int offset, int... characters) {
        for (int index = 0; index < characters.length; index++) {
            if (_input.LA(offset + index) != characters[index]) {
                return false;
            }
        }
        return true;
    }

    private SqlException createError(String message) {
        return SqlError.of(SqlState.SYNTAX_ERROR, message)
                .withPosition(_tokenStartCharIndex + 1)
                .toException();
    }
}
