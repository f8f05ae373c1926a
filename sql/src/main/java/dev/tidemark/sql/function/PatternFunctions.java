package dev.tidemark.sql.function;

import com.google.common.collect.AbstractIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueMeter;
import dev.tidemark.sql.value.WorkMeter;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions that match text against LIKE patterns and regular expressions. */
final class PatternFunctions {
    private static final Map<String, BiPredicate<String, String>> MATCH_OPERATORS = Map.of(
            "~~", LikePatterns::matchesPattern,
            "~~*",
                    (text, pattern) -> LikePatterns.matchesPattern(
                            StringFunctions.convertToLowerCase(text), StringFunctions.convertToLowerCase(pattern)),
            "~",
                    (text, pattern) ->
                            RegularExpressions.createMatcher(text, pattern, "").findNext(),
            "~*",
                    (text, pattern) ->
                            RegularExpressions.createMatcher(text, pattern, "i").findNext());

    private PatternFunctions() {}

    static boolean isMatchOperator(String name) {
        return MATCH_OPERATORS.containsKey(name.startsWith("!") ? name.substring(1) : name);
    }

    static void defineAll(FunctionRegistry registry) {
        MATCH_OPERATORS.forEach((name, test) -> {
            defineMatchOperator(registry, name, test);
            defineMatchOperator(registry, "!" + name, test.negate());
        });
        List<String> optionalText = List.of("text");
        for (String name : List.of("~~", "!~~")) {
            registry.define(
                    name + "(bytea,bytea):bool",
                    (Bytes bytes, Bytes pattern) -> name.equals("~~")
                            == LikePatterns.matchesPattern(
                                    new String(bytes.getArray(), StandardCharsets.ISO_8859_1),
                                    new String(pattern.getArray(), StandardCharsets.ISO_8859_1)));
        }
        registry.define("like_escape(text,text):text", LikePatterns::replaceEscape);
        registry.defineWithOptional(
                "similar_to_escape(text%s):text",
                optionalText,
                arguments -> LikePatterns.translateSimilar(arguments.getText(0), arguments.getOrDefault(1, "\\")));
        registry.defineWithOptional(
                "regexp_like(text,text%s):bool",
                optionalText,
                arguments -> RegularExpressions.createMatcher(
                                arguments.getText(0),
                                arguments.getText(1),
                                RegularExpressions.checkNotGlobal(arguments.getOrDefault(2, "")))
                        .findNext());
        registry.defineWithOptional(
                "regexp_match(text,text%s):_text",
                optionalText,
                arguments -> findMatches(
                                arguments.getText(0),
                                arguments.getText(1),
                                RegularExpressions.checkNotGlobal(arguments.getOrDefault(2, "")))
                        .findFirst()
                        .orElse(null));
        registry.defineWithOptional(
                "regexp_split_to_array(text,text%s):_text",
                optionalText,
                arguments -> ArrayFunctions.collectElements(splitText(
                        arguments.getText(0),
                        arguments.getText(1),
                        RegularExpressions.checkNotGlobal(arguments.getOrDefault(2, "")))));
        registry.defineWithOptional(
                "regexp_replace(text,text,text%s):text",
                optionalText,
                arguments -> replaceMatches(
                        arguments.getText(0),
                        arguments.getText(1),
                        arguments.getText(2),
                        arguments.getOrDefault(3, "")));
        registry.define("regexp_count(text,text):int4", (String text, String pattern) -> {
            RegexMatcher matcher = RegularExpressions.createMatcher(text, pattern, "");
            long matchCount = 0;
            while (matcher.findNext()) {
                matchCount++;
            }
            return matchCount;
        });
        registry.define(
                "substring(text,text):text",
                (String text, String pattern) -> findMatches(text, pattern, "")
                        .findFirst()
                        .map(groups -> groups.get(0))
                        .orElse(null));
        registry.defineVariadic("substring(text,text,text):text", _ -> {
            throw SqlException.createUnsupported("substring with a SIMILAR TO pattern");
        });
        registry.define("regexp_substr(text,text):text", (String text, String pattern) -> {
            RegexMatcher matcher = RegularExpressions.createMatcher(text, pattern, "");
            return matcher.findNext() ? matcher.getGroup(0) : null;
        });
    }

    private static void defineMatchOperator(FunctionRegistry registry, String name, BiPredicate<String, String> test) {
        registry.define(name + "(text,text):bool", (String text, String pattern) -> test.test(text, pattern));
        registry.defineVariadic(
                name + "(bpchar,text):bool",
                arguments -> test.test(Objects.requireNonNull(arguments.formatText(0)), arguments.getText(1)));
        registry.defineNullable(
                "$any" + name + "(text,_text):bool", arguments -> quantifyMatches(arguments, test, true));
        registry.defineNullable(
                "$all" + name + "(text,_text):bool", arguments -> quantifyMatches(arguments, test, false));
    }

    /** {@code absorbing} is the result of one test that decides the whole: true for ANY, false for ALL. */
    private static @Nullable Boolean quantifyMatches(
            Arguments arguments, BiPredicate<String, String> test, boolean absorbing) {
        if (!(arguments.getNullable(1) instanceof Row patterns)) {
            return null;
        }
        boolean hasNull = false;
        for (Object element : patterns.getValues()) {
            if (!(arguments.getNullable(0) instanceof String text && element instanceof String pattern)) {
                hasNull = true;
            } else if (test.test(text, pattern) == absorbing) {
                return absorbing;
            }
        }
        return hasNull ? null : !absorbing;
    }

    /** Returns the groups of the first match, or of every match with flag {@code g}. A pattern without groups counts as one group. */
    static Stream<Row> findMatches(String text, String pattern, String flags) {
        RegexMatcher matcher = RegularExpressions.createMatcher(text, pattern, flags);
        return Stream.generate(() -> matcher)
                .limit(flags.contains("g") ? Long.MAX_VALUE : 1)
                .takeWhile(_ -> matcher.findNext())
                .map(_ -> {
                    // Nested groups copy the same characters.
                    ValueMeter.reserveBytes((long) matcher.getGroupCount() * (matcher.getEnd() - matcher.getStart()));
                    return Row.of(IntStream.rangeClosed(Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
                            .mapToObj(matcher::getGroup)
                            .toArray());
                });
    }

    /** Splits lazily. It ignores an empty match at either end of {@code text} or directly after another match. */
    static Iterator<String> splitText(String text, String pattern, String flags) {
        RegexMatcher matcher = RegularExpressions.createMatcher(text, pattern, flags);
        return new AbstractIterator<>() {
            private int start;
            private boolean hasEnded;

            @Override
            protected @Nullable String computeNext() {
                if (hasEnded) {
                    return endOfData();
                }
                while (matcher.findNext()) {
                    if (matcher.getEnd() > start && matcher.getStart() < text.length()) {
                        String part = text.substring(start, matcher.getStart());
                        start = matcher.getEnd();
                        return part;
                    }
                }
                hasEnded = true;
                return text.substring(start);
            }
        };
    }

    private static String replaceMatches(String text, String pattern, String replacement, String flags) {
        RegexMatcher matcher = RegularExpressions.createMatcher(text, pattern, flags);
        StringBuilder result = new StringBuilder();
        WorkMeter meter = new WorkMeter();
        int start = 0;
        for (boolean continues = true; continues && matcher.findNext(); continues = flags.contains("g")) {
            meter.addSteps(replacement.length());
            appendReplacement(result.append(text, start, matcher.getStart()), replacement, matcher);
            start = matcher.getEnd();
        }
        return result.append(text, start, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder result, String replacement, RegexMatcher matcher) {
        for (int index = 0; index < replacement.length(); index++) {
            char symbol = replacement.charAt(index);
            int escapeIndex = symbol == '\\' && index + 1 < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(index + 1))
                    : -1;
            if (escapeIndex < 0 || replacement.charAt(++index) == '\\') {
                result.append(symbol);
            } else if (escapeIndex <= matcher.getGroupCount()) {
                result.append(Objects.requireNonNullElse(matcher.getGroup(escapeIndex), ""));
            }
            Texts.checkLength(result.length());
        }
    }
}
