package dev.tidemark.systemtests.sql;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a sqllogictest file into the records that apply to PostgreSQL. */
final class CorpusFile {
    private static final String ENGINE_NAME = "postgresql";

    private CorpusFile() {}

    /** One record of the file. */
    sealed interface Entry {
        String text();
    }

    record Command(String text, boolean succeeds) implements Entry {}

    /** {@code types} has a letter per column. {@code expected} has a line per value, or one line with their count and hash. */
    record Query(String text, String types, String sortMode, List<String> expected) implements Entry {
        /** Returns whether {@code rows} are the expected ones. */
        boolean matches(List<List<@Nullable String>> rows) {
            List<String> values = formatValues(rows);
            if (expected.size() == 1 && expected.getFirst().contains(" values hashing to ")) {
                return expected.getFirst().equals(values.size() + " values hashing to " + computeHash(values));
            }
            return expected.equals(values);
        }

        List<String> formatValues(List<List<@Nullable String>> rows) {
            Stream<List<String>> formatted = rows.stream()
                    .map(row -> IntStream.range(0, row.size())
                            .mapToObj(index ->
                                    formatValue(row.get(index), types.charAt(Math.min(index, types.length() - 1))))
                            .toList());
            if (sortMode.equals("rowsort")) {
                formatted = formatted.sorted(Comparators.lexicographical(Comparator.<String>naturalOrder()));
            }
            Stream<String> values = formatted.flatMap(List::stream);
            return (sortMode.equals("valuesort") ? values.sorted() : values).toList();
        }
    }

    static List<Entry> parseEntries(String content) {
        List<Entry> entries = new ArrayList<>();
        for (String block : content.replace("\r", "").split("\n\\s*\n")) {
            List<String> lines = new ArrayList<>(block.lines()
                    .filter(line -> !line.startsWith("#") && !line.isEmpty())
                    .toList());
            boolean applies = true;
            while (!lines.isEmpty() && lines.getFirst().matches("(skipif|onlyif) .*")) {
                String[] condition = lines.removeFirst().split(" ");
                applies &= condition[0].equals("onlyif") == condition[1].equals(ENGINE_NAME);
            }
            if (!applies || lines.isEmpty()) {
                continue;
            }
            String[] header = lines.removeFirst().split(" ");
            int separator = lines.contains("----") ? lines.indexOf("----") : lines.size();
            String text = String.join("\n", lines.subList(0, separator));
            switch (header[0]) {
                case "statement" -> entries.add(new Command(text, header[1].equals("ok")));
                case "query" ->
                    entries.add(new Query(
                            text,
                            header[1],
                            header.length > 2 ? header[2] : "nosort",
                            lines.subList(Math.min(separator + 1, lines.size()), lines.size())));
                case "halt" -> {
                    return entries;
                }
                default -> {}
            }
        }
        return entries;
    }

    private static String formatValue(@Nullable String value, char type) {
        if (value == null) {
            return "NULL";
        }
        boolean isNumber = Doubles.tryParse(value) != null && value.matches(".*\\d");
        return switch (type) {
            case 'I' -> isNumber ? new BigDecimal(value).toBigInteger().toString() : value.equals("t") ? "1" : "0";
            case 'R' -> String.format(Locale.ROOT, "%.3f", isNumber ? Double.parseDouble(value) : 0);
            default -> value.isEmpty() ? "(empty)" : value;
        };
    }

    /** The corpus records MD5 hashes. */
    @SuppressWarnings("deprecation")
    private static String computeHash(List<String> values) {
        return Hashing.md5()
                .hashString(
                        values.stream().map(value -> value + "\n").collect(Collectors.joining()),
                        StandardCharsets.UTF_8)
                .toString();
    }
}
