package dev.tidemark.sql.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.CharMatcher;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses JSON, and prints it in the canonical form of {@code jsonb}. */
public final class JsonText {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Limits.MAX_NESTING_DEPTH)
                    .maxNumberLength(Numerics.MAX_TEXT_LENGTH)
                    .maxStringLength(Limits.MAX_MESSAGE_BYTES)
                    .build())
            .build();
    private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t";
    private static final String ESCAPE_LETTERS = "\"\\bfnrt";

    private static final int MAX_UNMETERED_LENGTH = 16 << 10;

    /** One of these precedes every key and every value but the outermost. */
    private static final CharMatcher ELEMENT_SEPARATORS =
            CharMatcher.anyOf(",:[{").precomputed();

    private JsonText() {}

    public static Json parseJson(String text) {
        if (text.length() > MAX_UNMETERED_LENGTH) {
            ValueMeter.reserveElements(ELEMENT_SEPARATORS.countIn(text), text.length());
        }
        try (JsonParser parser = FACTORY.createParser(text)) {
            if (parser.nextToken() == null) {
                throw createInvalidJson("The input string ended unexpectedly.");
            }
            Json value = readValue(parser);
            if (parser.nextToken() != null) {
                throw createInvalidJson("Expected end of input.");
            }
            return value;
        } catch (StreamConstraintsException e) {
            throw SqlError.of(SqlState.PROGRAM_LIMIT_EXCEEDED, "JSON value exceeds a limit")
                    .withDetail(e.getOriginalMessage())
                    .toException();
        } catch (JsonProcessingException e) {
            throw createInvalidJson(e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses {@code value}, which is of type {@code jsonb} or {@code json}. */
    public static Json parseValue(Object value) {
        return parseJson(value instanceof Jsonb jsonb ? jsonb.getText() : (String) value);
    }

    private static Json readValue(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, Json> members = Json.createMembers(Map.of());
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String key = checkString(parser.currentName());
                    parser.nextToken();
                    members.put(key, readValue(parser));
                }
                yield new Json.Mapping(members);
            }
            case START_ARRAY -> {
                List<Json> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser));
                }
                yield new Json.Array(elements);
            }
            case VALUE_STRING -> new Json.Scalar(checkString(parser.getText()));
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Json.Scalar(Numerics.parseText(parser.getText()));
            case VALUE_TRUE, VALUE_FALSE -> new Json.Scalar(parser.getBooleanValue());
            default -> Json.NULL;
        };
    }

    /** Refuses the escapes that denote no character of a text value. */
    private static String checkString(String text) {
        if (text.indexOf(0) >= 0) {
            throw SqlError.of(SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
                    .withDetail("\\u0000 cannot be converted to text.")
                    .toException();
        }
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))
                    && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
                throw createInvalidJson("Unicode surrogates must occur in pairs.");
            }
        }
        return text;
    }

    private static SqlException createInvalidJson(String detail) {
        return SqlError.of(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
                .withDetail(detail)
                .toException();
    }

    public static Jsonb createJsonb(Json json) {
        return new Jsonb(formatJson(json));
    }

    public static String formatJson(Json json) {
        StringBuilder text = new StringBuilder();
        appendValue(text, json, 1);
        return text.toString();
    }

    /** Returns the layout of {@code jsonb_pretty}, which starts a line for each element, member and closing bracket. */
    public static String formatIndented(Json json) {
        StringBuilder text = new StringBuilder();
        appendIndented(text, json, "\n");
        return text.toString();
    }

    private static void appendIndented(StringBuilder text, Json json, String lineStart) {
        Texts.checkLength(text.length());
        String childLineStart = lineStart + "    ";
        String separator = "";
        switch (json) {
            case Json.Scalar _ -> appendValue(text, json, 1);
            case Json.Array array -> {
                text.append('[');
                for (Json element : array.elements()) {
                    appendIndented(text.append(separator).append(childLineStart), element, childLineStart);
                    separator = ",";
                }
                text.append(lineStart).append(']');
            }
            case Json.Mapping mapping -> {
                text.append('{');
                for (Map.Entry<String, Json> member : mapping.members().entrySet()) {
                    appendString(text.append(separator).append(childLineStart), member.getKey());
                    appendIndented(text.append(": "), member.getValue(), childLineStart);
                    separator = ",";
                }
                text.append(lineStart).append('}');
            }
        }
    }

    /** Returns a string without its quotes, SQL NULL for a JSON null, and any other value as JSON. */
    public static @Nullable String formatUnquoted(Json json) {
        if (json instanceof Json.Scalar scalar && (scalar.value() == null || scalar.value() instanceof String)) {
            return (String) scalar.value();
        }
        return formatJson(json);
    }

    private static void appendValue(StringBuilder text, Json json, int depth) {
        if (depth > Limits.MAX_NESTING_DEPTH && !(json instanceof Json.Scalar)) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "JSON value is nested deeper than " + Limits.MAX_NESTING_DEPTH + " levels");
        }
        Texts.checkLength(text.length());
        String separator = "";
        switch (json) {
            case Json.Scalar(String string) -> appendString(text, string);
            case Json.Scalar(BigDecimal number) -> {
                Numerics.chargeConversion(number.precision());
                text.append(number.toPlainString());
            }
            case Json.Scalar scalar -> text.append(scalar.value());
            case Json.Array array -> {
                text.append('[');
                for (Json element : array.elements()) {
                    appendValue(text.append(separator), element, depth + 1);
                    separator = ", ";
                }
                text.append(']');
            }
            case Json.Mapping mapping -> {
                text.append('{');
                for (Map.Entry<String, Json> member : mapping.members().entrySet()) {
                    appendString(text.append(separator), member.getKey());
                    appendValue(text.append(": "), member.getValue(), depth + 1);
                    separator = ", ";
                }
                text.append('}');
            }
        }
    }

    private static void appendString(StringBuilder text, String string) {
        text.append('"');
        for (int index = 0; index < string.length(); index++) {
            char character = string.charAt(index);
            int escapeIndex = ESCAPED_CHARACTERS.indexOf(character);
            if (escapeIndex >= 0) {
                Texts.checkLength(text.append('\\')
                        .append(ESCAPE_LETTERS.charAt(escapeIndex))
                        .length());
            } else if (character < ' ') {
                Texts.checkLength(text.append("\\u")
                        .append(HexFormat.of().toHexDigits(character))
                        .length());
            } else {
                text.append(character);
            }
        }
        text.append('"');
    }
}
