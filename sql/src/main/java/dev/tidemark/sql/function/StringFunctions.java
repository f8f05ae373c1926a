package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueMeter;
import dev.tidemark.sql.value.WorkMeter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions on text. Positions are 1-based and count code points. */
final class StringFunctions {
    private static final Pattern FORMAT_SPECIFIER = Pattern.compile("%(?:(\\d{1,4})\\$)?(-?)(\\d{0,6})(.?)");

    private StringFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define("||(text,text):text", (String left, String right) -> {
            Texts.checkLength((long) left.length() + right.length());
            return left.concat(right);
        });
        registry.define(
                "length char_length character_length(text):int4", (String text) -> (long) Texts.countCharacters(text));
        registry.define("octet_length(text):int4", (String text) -> (long) Utf8.encodedLength(text));
        registry.defineVariadic("octet_length(bpchar):int4", arguments ->
                (long) Utf8.encodedLength(Objects.requireNonNull(arguments.formatText(0))));
        registry.define("bit_length(text):int4", (String text) -> (long) Byte.SIZE * Utf8.encodedLength(text));
        registry.define("lower(text):text", StringFunctions::convertToLowerCase);
        registry.define(
                "upper(text):text",
                (String text) -> collectCodePoints(text.codePoints().map(Character::toUpperCase)));
        registry.define("initcap(text):text", StringFunctions::capitalizeWords);
        registry.define(
                "reverse(text):text",
                (String text) -> new StringBuilder(text).reverse().toString());
        registry.define("ascii(text):int4", (String text) -> text.isEmpty() ? 0L : text.codePointAt(0));
        registry.define("chr(int4):text", StringFunctions::convertCodePoint);
        registry.define("strpos position(text,text):int4", (String text, String part) -> {
            int index = new TextSearch(part).findIndex(text, 0);
            return index < 0 ? 0L : text.codePointCount(0, index) + 1L;
        });
        registry.define("starts_with ^@(text,text):bool", (String text, String prefix) -> text.startsWith(prefix));
        registry.define("repeat(text,int4):text", (String text, Long count) -> {
            Texts.checkLength(text.length() * count);
            return text.repeat((int) Math.max(0, count));
        });
        registry.define(
                "replace(text,text,text):text",
                (String text, String from, String to) -> from.isEmpty() ? text : replaceText(text, from, to));
        registry.define("translate(text,text,text):text", StringFunctions::translateCharacters);
        registry.define("split_part(text,text,int4):text", StringFunctions::selectPart);
        defineSlicing(registry);
        defineFormatting(registry);
    }

    private static void defineSlicing(FunctionRegistry registry) {
        registry.defineWithOptional(
                "substr substring(text,int4%s):text",
                List.of("int4"),
                arguments -> Texts.sliceCharacters(
                        arguments.getText(0), arguments.getLong(1) - 1, getSubstringEnd(arguments)));
        registry.define(
                "left(text,int4):text",
                (String text, Long count) ->
                        Texts.sliceCharacters(text, 0, count < 0 ? Texts.countCharacters(text) + count : count));
        registry.define(
                "right(text,int4):text",
                (String text, Long count) -> Texts.sliceCharacters(
                        text, count < 0 ? -count : Texts.countCharacters(text) - count, Long.MAX_VALUE));
        registry.defineWithOptional(
                "overlay(text,text,int4%s):text",
                List.of("int4"), arguments -> {
                    long start = checkSubstringLength(arguments.getLong(2) - 1);
                    long length = arguments.getOrDefault(3, (long) Texts.countCharacters(arguments.getText(1)));
                    return Texts.sliceCharacters(arguments.getText(0), 0, start)
                            + arguments.getText(1)
                            + Texts.sliceCharacters(arguments.getText(0), start + length, Long.MAX_VALUE);
                });
        List<String> optionalText = List.of("text");
        registry.defineWithOptional(
                "btrim trim(text%s):text", optionalText, arguments -> trimCharacters(arguments, true, true));
        registry.defineWithOptional(
                "ltrim(text%s):text", optionalText, arguments -> trimCharacters(arguments, true, false));
        registry.defineWithOptional(
                "rtrim(text%s):text", optionalText, arguments -> trimCharacters(arguments, false, true));
        registry.defineWithOptional("lpad(text,int4%s):text", optionalText, arguments -> padText(arguments, true));
        registry.defineWithOptional("rpad(text,int4%s):text", optionalText, arguments -> padText(arguments, false));
    }

    private static void defineFormatting(FunctionRegistry registry) {
        registry.defineNullable("concat(any...,$zone):text", arguments -> joinArguments("", arguments, 0));
        registry.defineNullable(
                "concat_ws(text,any...,$zone):text",
                arguments -> arguments.getNullable(0) instanceof String separator
                        ? joinArguments(separator, arguments, 1)
                        : null);
        registry.defineNullable("format(text,$zone):text", StringFunctions::formatArguments);
        registry.defineNullable("format(text,any...,$zone):text", StringFunctions::formatArguments);
        registry.define("quote_ident(text):text", Texts::quoteIdentifier);
        registry.defineVariadic("quote_literal(any,$zone):text", StringFunctions::quoteArgument);
        registry.defineNullable("quote_nullable(any,$zone):text", StringFunctions::quoteArgument);
    }

    /** Maps each code point by itself, as the C.UTF-8 locale does. */
    static String convertToLowerCase(String text) {
        return CharMatcher.ascii().matchesAllOf(text)
                ? Ascii.toLowerCase(text)
                : collectCodePoints(text.codePoints().map(Character::toLowerCase));
    }

    /** Counts each of {@code parts} before it computes the next, because the text of a padded value or a number is far larger than the value. */
    static String joinTexts(String separator, Stream<String> parts) {
        StringJoiner result = new StringJoiner(separator);
        parts.forEachOrdered(part -> Texts.checkLength((long) result.add(part).length() + separator.length()));
        return result.toString();
    }

    /** Returns the 0-based exclusive end of {@code substring(value, start[, length])}. */
    static long getSubstringEnd(Arguments arguments) {
        return arguments.getCount() > 2
                ? arguments.getLong(1) - 1 + checkSubstringLength(arguments.getLong(2))
                : Long.MAX_VALUE;
    }

    private static long checkSubstringLength(long length) {
        if (length < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return length;
    }

    private static String collectCodePoints(IntStream codePoints) {
        StringBuilder result = new StringBuilder();
        codePoints.forEachOrdered(result::appendCodePoint);
        return result.toString();
    }

    private static String replaceText(String text, String from, String to) {
        long matchCount = Iterables.size(new TextSearch(from).splitText(text)) - 1L;
        Texts.checkLength(text.length() + matchCount * (to.length() - from.length()));
        return Joiner.on(to).join(new TextSearch(from).splitText(text));
    }

    private static String capitalizeWords(String text) {
        StringBuilder result = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            boolean continuesWord = index > 0 && Character.isLetterOrDigit(text.codePointBefore(index));
            result.appendCodePoint(
                    continuesWord
                            ? Character.toLowerCase(text.codePointAt(index))
                            : Character.toUpperCase(text.codePointAt(index)));
        }
        return result.toString();
    }

    private static String convertCodePoint(Long codePoint) {
        if (codePoint < 0) {
            throw ValueErrors.createInvalidArgument("character number must be positive");
        }
        if (codePoint == 0
                || codePoint > Character.MAX_CODE_POINT
                || Character.getType(codePoint.intValue()) == Character.SURROGATE) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + codePoint);
        }
        return Character.toString(codePoint.intValue());
    }

    private static String translateCharacters(String text, String from, String to) {
        ValueMeter.reserveBytes(Integer.BYTES * ((long) from.length() + to.length()));
        int[] sources = from.codePoints().toArray();
        int[] targets = to.codePoints().toArray();
        Map<Integer, Integer> replacements = new HashMap<>();
        for (int index = 0; index < sources.length; index++) {
            replacements.putIfAbsent(sources[index], index < targets.length ? targets[index] : -1);
        }
        return collectCodePoints(text.codePoints()
                .map(codePoint -> replacements.getOrDefault(codePoint, codePoint))
                .filter(codePoint -> codePoint >= 0));
    }

    private static String selectPart(String text, String delimiter, Long position) {
        if (position == 0) {
            throw ValueErrors.createInvalidArgument("field position must not be zero");
        }
        Iterable<String> parts = delimiter.isEmpty() ? List.of(text) : new TextSearch(delimiter).splitText(text);
        long index = position > 0 ? position - 1 : Iterables.size(parts) + position;
        return index < 0 ? "" : Iterables.get(parts, (int) index, "");
    }

    private static String trimCharacters(Arguments arguments, boolean trimsStart, boolean trimsEnd) {
        String text = arguments.getText(0);
        String characters = arguments.getOrDefault(1, " ");
        int start = 0;
        int end = text.length();
        WorkMeter meter = new WorkMeter();
        while (trimsStart && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
            meter.addSteps(characters.length() / TextSearch.CHARACTERS_PER_STEP);
        }
        while (trimsEnd && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
            meter.addSteps(characters.length() / TextSearch.CHARACTERS_PER_STEP);
        }
        return text.substring(start, end);
    }

    private static String padText(Arguments arguments, boolean padsStart) {
        long length = arguments.getLong(1);
        Texts.checkLength(length);
        String text = Texts.sliceCharacters(arguments.getText(0), 0, length);
        String fill = arguments.getOrDefault(2, " ");
        int missingCount = (int) Math.max(0, length - Texts.countCharacters(text));
        String padding = fill.isEmpty()
                ? ""
                : Texts.sliceCharacters(
                        fill.repeat(Math.ceilDiv(missingCount, Texts.countCharacters(fill))), 0, missingCount);
        return padsStart ? padding + text : text + padding;
    }

    private static String joinArguments(String separator, Arguments arguments, int firstIndex) {
        return joinTexts(
                separator,
                IntStream.range(firstIndex, arguments.getCount() - 1)
                        .mapToObj(arguments::formatText)
                        .filter(Objects::nonNull));
    }

    /** Quotes the cast to text, which spells out a boolean and does not pad a {@code char(n)}. */
    private static String quoteArgument(Arguments arguments) {
        return quoteNullable(
                switch (arguments.getNullable(0)) {
                    case Boolean flag -> flag.toString();
                    case String text when arguments.getType(0).userType() == null -> text;
                    case PaddedText padded -> padded.text();
                    case null, default -> arguments.formatText(0);
                });
    }

    private static String quoteNullable(@Nullable String text) {
        return text == null ? "NULL" : Texts.quoteLiteral(text);
    }

    private static @Nullable String formatArguments(Arguments arguments) {
        if (!(arguments.getNullable(0) instanceof String template)) {
            return null;
        }
        StringBuilder result = new StringBuilder();
        Matcher specifier = FORMAT_SPECIFIER.matcher(template);
        int argumentIndex = 0;
        while (specifier.find()) {
            String text = "%";
            if (!specifier.group().equals("%%")) {
                argumentIndex = specifier.group(1) == null ? argumentIndex + 1 : Integer.parseInt(specifier.group(1));
                text = formatArgument(arguments, argumentIndex, specifier.group(4));
            }
            String padding =
                    " ".repeat(Math.max(0, Integer.parseInt("0" + specifier.group(3)) - Texts.countCharacters(text)));
            specifier.appendReplacement(
                    result, Matcher.quoteReplacement(specifier.group(2).isEmpty() ? padding + text : text + padding));
            Texts.checkLength(result.length());
        }
        return specifier.appendTail(result).toString();
    }

    private static String formatArgument(Arguments arguments, int index, String conversion) {
        if (index < 1 || index >= arguments.getCount() - 1) {
            throw ValueErrors.createInvalidArgument("too few arguments for format()");
        }
        String text = arguments.formatText(index);
        return switch (conversion) {
            case "s" -> Objects.requireNonNullElse(text, "");
            case "L" -> quoteNullable(text);
            case "*", "-" -> throw SqlException.createUnsupported("a width argument or a repeated flag in format()");
            case "I" -> {
                if (text == null) {
                    throw new SqlException(
                            SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield Texts.quoteIdentifier(text);
            }
            default ->
                throw ValueErrors.createInvalidArgument("unrecognized format() type specifier \"" + conversion + "\"");
        };
    }
}
