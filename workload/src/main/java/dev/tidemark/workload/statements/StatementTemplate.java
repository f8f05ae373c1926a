package dev.tidemark.workload.statements;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** One statement of {@code statements.sql}, whose header describes the placeholders in {@code text}. */
record StatementTemplate(String name, String text) {
    private static final Pattern DEFINITION = Pattern.compile("^-- (\\w+)\\n([^;]+);$", Pattern.MULTILINE);
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(?:'([^']*)'|(@?)(?:N(?:/(\\d+))?)?([+-]?\\d*))}");
    private static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

    static List<StatementTemplate> loadTemplates() throws IOException {
        return DEFINITION
                .matcher(readResource("statements.sql"))
                .results()
                .map(match -> new StatementTemplate(match.group(1), match.group(2)))
                .toList();
    }

    static List<String> loadSchema(long shipmentCount) throws IOException {
        return Splitter.on(";\n")
                .omitEmptyStrings()
                .splitToList(readResource("schema.sql").replace("{N}", Long.toString(shipmentCount)));
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(StatementTemplate.class, name), StandardCharsets.UTF_8);
    }

    String formatWithLiterals(long shipmentCount) {
        return PLACEHOLDER.matcher(text).replaceAll(match -> {
            Object value = evaluatePlaceholder(match, shipmentCount);
            return value instanceof String ? "'" + value + "'" : value.toString();
        });
    }

    String formatWithParameters() {
        return PLACEHOLDER.matcher(text).replaceAll("?");
    }

    /** Returns an {@link Integer} or a {@link String} for each parameter. */
    List<Object> listParameters(long shipmentCount) {
        return PLACEHOLDER
                .matcher(text)
                .results()
                .map(match -> evaluatePlaceholder(match, shipmentCount))
                .toList();
    }

    private static Object evaluatePlaceholder(MatchResult match, long shipmentCount) {
        if (match.group(1) != null) {
            return match.group(1);
        }
        long base = match.group().contains("N")
                ? shipmentCount / (match.group(3) == null ? 1 : Long.parseLong(match.group(3)))
                : 0;
        long number = base + (match.group(4).isEmpty() ? 0 : Long.parseLong(match.group(4)));
        return match.group(2).isEmpty()
                ? (Object) Math.toIntExact(number)
                : START_TIME.plusSeconds(number).toString();
    }
}
