package dev.tidemark.workload.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * SQL text with {@code ?} placeholders and their values. Text with several statements is sent as one pipeline.
 *
 * @param parameters {@code Long}, {@code Integer}, {@code String} or {@code OffsetDateTime} values, or null
 */
public record Sql(String text, List<@Nullable Object> parameters) {
    /** Creates a statement from its text and parameter values. */
    public static Sql of(String text, @Nullable Object... parameters) {
        return new Sql(text, Arrays.<@Nullable Object>asList(parameters));
    }

    /** Concatenates statements into one pipeline that ends with a single Sync. */
    public static Sql joinStatements(List<Sql> statements) {
        if (statements.size() == 1) {
            return statements.getFirst();
        }
        StringJoiner text = new StringJoiner("; ");
        List<@Nullable Object> parameters = new ArrayList<>();
        for (Sql statement : statements) {
            text.add(statement.text);
            parameters.addAll(statement.parameters);
        }
        return new Sql(text.toString(), parameters);
    }

    /** Repeats a parenthesized row of placeholders for a multi-row VALUES list. */
    public static String repeatRow(String row, int rowCount) {
        return String.join(", ", Collections.nCopies(rowCount, row));
    }

    /** Substitutes literals for the placeholders. Every {@code ?} in the text must be a placeholder. */
    public Sql inlineParameters() {
        Iterator<@Nullable Object> values = parameters.iterator();
        StringBuilder inlined = new StringBuilder(text.length() + 8 * parameters.size());
        int start = 0;
        for (int end = text.indexOf('?'); end >= 0; end = text.indexOf('?', start)) {
            inlined.append(text, start, end).append(formatLiteral(values.next()));
            start = end + 1;
        }
        return Sql.of(inlined.append(text, start, text.length()).toString());
    }

    private static String formatLiteral(@Nullable Object value) {
        return switch (value) {
            case null -> "NULL";
            case Number number -> number.longValue() < 0 ? "(" + number + ")" : number.toString();
            default -> "'" + value.toString().replace("'", "''") + "'";
        };
    }

    @Override
    public String toString() {
        return inlineParameters().text;
    }
}
