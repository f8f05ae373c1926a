package dev.tidemark.sql.function;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.WorkMeter;

/** LIKE and SIMILAR TO patterns. */
final class LikePatterns {
    private static final char ESCAPE = '\\';

    private static final int CHARACTERS_PER_STEP = 4;

    private LikePatterns() {}

    /** Backtracks only to the latest {@code %}, so the time is at most the product of the two lengths. */
    static boolean matchesPattern(String text, String pattern) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        WorkMeter meter = new WorkMeter();
        while (textIndex < text.length()) {
            int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : -1;
            if (symbol == '%') {
                if (patternIndex == pattern.length()) {
                    return true;
                }
                retryPatternIndex = patternIndex;
                retryTextIndex = textIndex;
            } else if (symbol == '_') {
                textIndex += Character.charCount(text.codePointAt(textIndex));
            } else if (text.charAt(textIndex) == (symbol == ESCAPE ? readEscaped(pattern, patternIndex++) : symbol)) {
                textIndex++;
            } else if (retryPatternIndex < 0) {
                return false;
            } else {
                meter.addSteps((textIndex - retryTextIndex) / CHARACTERS_PER_STEP);
                retryTextIndex += Character.charCount(text.codePointAt(retryTextIndex));
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            }
        }
        return CharMatcher.isNot('%').indexIn(pattern, patternIndex) < 0;
    }

    /** Returns the text that every match of {@code pattern} starts with. */
    static String extractPrefix(String pattern) {
        StringBuilder prefix = new StringBuilder();
        for (int index = 0; index < pattern.length(); index++) {
            char symbol = pattern.charAt(index);
            if (symbol == '%' || symbol == '_' || (symbol == ESCAPE && ++index == pattern.length())) {
                break;
            }
            prefix.append(pattern.charAt(index));
        }
        return prefix.toString();
    }

    private static char readEscaped(String pattern, int index) {
        if (index == pattern.length()) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
        }
        return pattern.charAt(index);
    }

    /** Rewrites {@code pattern} to use the backslash instead of {@code escape}, which is empty if the pattern has none. */
    static String replaceEscape(String pattern, String escape) {
        if (Texts.countCharacters(escape) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
        }
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int symbol : pattern.codePoints().toArray()) {
            boolean startsEscape = !isEscaped && escape.indexOf(symbol) == 0;
            if (startsEscape || (symbol == ESCAPE && !isEscaped)) {
                result.append(ESCAPE);
            }
            if (!startsEscape) {
                result.appendCodePoint(symbol);
            }
            isEscaped = startsEscape;
        }
        return result.toString();
    }

    /** Returns the regular expression that is equivalent to a SIMILAR TO pattern. */
    static String translateSimilar(String similarPattern, String escape) {
        String pattern = replaceEscape(similarPattern, escape);
        StringBuilder result = new StringBuilder("^(?:");
        for (int index = 0; index < pattern.length(); index++) {
            char symbol = pattern.charAt(index);
            if (symbol == ESCAPE) {
                // An escaped double quote separates the parts of the pattern, and a trailing escape is ignored.
                if (++index < pattern.length()) {
                    result.append(pattern.charAt(index) == '"' ? ")(?:" : "\\" + pattern.charAt(index));
                }
            } else if (symbol == '[') {
                int end = RegexSyntax.findBracketEnd(pattern, index);
                result.append(pattern, index, end);
                index = end - 1;
            } else {
                result.append(
                        switch (symbol) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '.', '^', '$' -> "\\" + symbol;
                            default -> String.valueOf(symbol);
                        });
            }
        }
        return result.append(")$").toString();
    }
}
