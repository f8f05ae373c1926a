package dev.tidemark.gateway.settings;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.slot.SlotSizeLimit;
import dev.tidemark.sql.value.TimeZones;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates setting values. A parser returns the canonical text, or throws {@link IllegalArgumentException} with a hint. */
final class SettingParsers {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,10}(?:\\.\\d{1,10})?)\\s*(us|ms|s|min|h|d)?");
    private static final List<Map.Entry<String, Long>> MILLIS_PER_UNIT = List.of(
            Map.entry("d", 86_400_000L),
            Map.entry("h", 3_600_000L),
            Map.entry("min", 60_000L),
            Map.entry("s", 1_000L),
            Map.entry("ms", 1L));

    private SettingParsers() {}

    static String parseBoolean(String text) {
        return switch (normalizeKeyword(text)) {
            case "on", "true", "yes", "1", "t", "y" -> "on";
            case "off", "false", "no", "0", "f", "n" -> "off";
            default -> throw new IllegalArgumentException("The value must be on or off.");
        };
    }

    static UnaryOperator<String> createChoice(String... choices) {
        List<String> allowed = List.of(choices);
        return text -> {
            Preconditions.checkArgument(
                    allowed.contains(normalizeKeyword(text)), "Available values: %s.", String.join(", ", allowed));
            return normalizeKeyword(text);
        };
    }

    static UnaryOperator<String> createIntegerRange(int minimum, int maximum) {
        return text -> {
            Integer value = Ints.tryParse(normalizeKeyword(text));
            if (value == null || value < minimum || value > maximum) {
                throw new IllegalArgumentException(
                        "The value must be an integer from %d to %d.".formatted(minimum, maximum));
            }
            return value.toString();
        };
    }

    /** Accepts a list whose elements are all among {@code elements}, and stores it as {@code canonical}. */
    static UnaryOperator<String> createFixedList(String canonical, String... elements) {
        return text -> {
            Preconditions.checkArgument(
                    List.of(elements).containsAll(splitList(text)), "Only %s is available.", canonical);
            return canonical;
        };
    }

    /** The tools of PostgreSQL set an empty path, and then qualify every name. */
    static String parseSearchPath(String text) {
        Preconditions.checkArgument(
                text.isEmpty() || splitList(text).contains("public"),
                "All tables are in the schema public, which the path must include.");
        return text;
    }

    /** asyncpg quotes the name, and psql in the C locale asks for SQL_ASCII, which means no conversion. */
    static String parseEncoding(String text) {
        return switch (normalizeKeyword(text).replaceAll("[^a-z0-9]", "")) {
            case "utf8", "unicode" -> "UTF8";
            case "sqlascii" -> "SQL_ASCII";
            default -> throw new IllegalArgumentException("Only UTF8 is available.");
        };
    }

    static String parseSlotSize(String text) {
        SlotSizeLimit.parseBytes(text);
        return text.strip();
    }

    static String parseTimeZone(String text) {
        TimeZones.getZone(text);
        return text;
    }

    static String parseDuration(String text) {
        long millis = getMillis(text);
        return millis == 0
                ? "0"
                : MILLIS_PER_UNIT.stream()
                        .filter(unit -> millis % unit.getValue() == 0)
                        .map(unit -> millis / unit.getValue() + unit.getKey())
                        .findFirst()
                        .orElseThrow();
    }

    static long getMillis(String text) {
        Matcher matcher = DURATION.matcher(text.strip());
        Preconditions.checkArgument(
                matcher.matches(), "The value must be a number with the unit us, ms, s, min, h or d.");
        String unitName = Objects.requireNonNullElse(matcher.group(2), "ms");
        double factor = MILLIS_PER_UNIT.stream()
                .filter(unit -> unit.getKey().equals(unitName))
                .mapToDouble(Map.Entry::getValue)
                .findFirst()
                .orElse(0.001);
        long millis = Math.round(Double.parseDouble(matcher.group(1)) * factor);
        Preconditions.checkArgument(millis <= Integer.MAX_VALUE, "The maximum is %s ms.", Integer.MAX_VALUE);
        return millis;
    }

    private static List<String> splitList(String text) {
        return Splitter.on(',').trimResults(CharMatcher.anyOf(" \"")).splitToList(normalizeKeyword(text));
    }

    private static String normalizeKeyword(String text) {
        return text.strip().toLowerCase(Locale.ROOT);
    }
}
