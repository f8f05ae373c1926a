package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays. An instance parses one value. */
final class ArrayText {
    private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\u000B");
    private static final CharMatcher NEEDS_QUOTES =
            CharMatcher.anyOf("{},\"\\").or(WHITESPACE).precomputed();

    private final String text;
    private int position;

    private ArrayText(String text) {
        this.text = text;
    }

    static Row parseArray(String text, Function<String, Object> elementParser) {
        ValueMeter.reserveElements(countSeparators(text), 0);
        return new ArrayText(WHITESPACE.trimFrom(text)).readArray(elementParser);
    }

    private static int countSeparators(String text) {
        int separatorCount = 0;
        boolean isQuoted = false;
        boolean isEscaped = false;
        for (int index = 0; index < text.length(); index++) {
            char character = isEscaped ? ' ' : text.charAt(index);
            isEscaped = character == '\\';
            isQuoted ^= character == '"';
            separatorCount += character == ',' && !isQuoted ? 1 : 0;
        }
        return separatorCount;
    }

    static String formatArray(Row array, Function<Object, String> elementFormatter) {
        StringJoiner result = new StringJoiner(",", "{", "}");
        for (Object element : array.getValues()) {
            result.add(element == null ? "NULL" : quoteElement(elementFormatter.apply(element)));
            ValueMeter.reserveBytes(2L * result.length());
        }
        return result.toString();
    }

    static SqlException createUnsupportedShape() {
        return SqlException.createUnsupported("an array with several dimensions or a lower bound other than 1");
    }

    private static String quoteElement(String element) {
        boolean needsQuotes =
                element.isEmpty() || element.equalsIgnoreCase("NULL") || NEEDS_QUOTES.matchesAnyOf(element);
        return needsQuotes ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : element;
    }

    private Row readArray(Function<String, Object> elementParser) {
        if (text.startsWith("[") && text.contains("]=")) {
            throw createUnsupportedShape();
        }
        checkSyntax(consumeIf('{'));
        List<@Nullable Object> elements = new ArrayList<>();
        if (!consumeIf('}')) {
            do {
                String element = consumeIf('"') ? readQuoted() : readUnquoted();
                elements.add(element == null ? null : elementParser.apply(element));
            } while (consumeIf(','));
            checkSyntax(consumeIf('}'));
        }
        checkSyntax(position == text.length());
        return Row.of(elements.toArray());
    }

    private String readQuoted() {
        StringBuilder element = new StringBuilder();
        for (char next = readCharacter(); next != '"'; next = readCharacter()) {
            element.append(next == '\\' ? readCharacter() : next);
        }
        return element.toString();
    }

    private @Nullable String readUnquoted() {
        if (consumeIf('{')) {
            throw createUnsupportedShape();
        }
        StringBuilder element = new StringBuilder();
        int significantLength = 0;
        boolean hasEscape = false;
        for (char next = readCharacter(); next != ',' && next != '}'; next = readCharacter()) {
            checkSyntax(next != '"' && next != '{');
            hasEscape |= next == '\\';
            element.append(next == '\\' ? readCharacter() : next);
            if (!WHITESPACE.matches(next)) {
                significantLength = element.length();
            }
        }
        position--;
        checkSyntax(significantLength > 0);
        String result = element.substring(0, significantLength);
        return !hasEscape && result.equalsIgnoreCase("NULL") ? null : result;
    }

    private char readCharacter() {
        checkSyntax(position < text.length());
        return text.charAt(position++);
    }

    /** Skips whitespace, and then {@code expected} if it follows. */
    private boolean consumeIf(char expected) {
        while (position < text.length() && WHITESPACE.matches(text.charAt(position))) {
            position++;
        }
        boolean matches = position < text.length() && text.charAt(position) == expected;
        position += matches ? 1 : 0;
        return matches;
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: " + ValueErrors.quoteInput(text));
        }
    }
}
