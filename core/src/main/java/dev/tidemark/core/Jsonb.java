package dev.tidemark.core;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.tidemark.core.codec.KeyCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value of type {@code jsonb}. Its text keeps the scale of numbers, so values that SQL considers equal, such as {@code
 * 1.0} and {@code 1}, are equal only in their {@link #getSortKey sort keys}. Any thread may use it.
 */
public final class Jsonb {
    /** The limits on size and nesting were checked when the text was created. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** The order of the JSON types in PostgreSQL. */
    private enum Rank {
        NULL,
        STRING,
        NUMBER,
        BOOLEAN,
        ARRAY,
        OBJECT;

        Row createRow(@Nullable Object value) {
            return Row.of((long) ordinal(), value);
        }

        Row createContainerRow(List<Row> children) {
            return Row.of((long) ordinal(), (long) children.size(), Row.of(children.toArray()));
        }
    }

    private final String text;
    private volatile @Nullable Bytes sortKey;

    /** {@code text} must be canonical: valid JSON whose object keys are unique and sorted. */
    public Jsonb(String text) {
        this.text = text;
    }

    public String getText() {
        return text;
    }

    /** Returns bytes that compare as {@code jsonb} values do in PostgreSQL, where an empty top-level array is the least. */
    public Bytes getSortKey() {
        Bytes result = sortKey;
        if (result == null) {
            result = text.equals("[]") ? Bytes.EMPTY : KeyCodec.encodeRow(parseSortRow());
            sortKey = result;
        }
        return result;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Jsonb jsonb && text.equals(jsonb.text);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        return text;
    }

    private Row parseSortRow() {
        try (JsonParser parser = FACTORY.createParser(text)) {
            parser.nextToken();
            return readSortRow(parser);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Row readSortRow(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> Rank.OBJECT.createContainerRow(readChildren(parser));
            case START_ARRAY -> Rank.ARRAY.createContainerRow(readChildren(parser));
            case FIELD_NAME -> {
                String name = parser.currentName();
                parser.nextToken();
                yield Row.of(name, readSortRow(parser));
            }
            case VALUE_STRING -> Rank.STRING.createRow(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Rank.NUMBER.createRow(parser.getDecimalValue());
            case VALUE_TRUE, VALUE_FALSE -> Rank.BOOLEAN.createRow(parser.getBooleanValue());
            default -> Rank.NULL.createRow(null);
        };
    }

    private static List<Row> readChildren(JsonParser parser) throws IOException {
        List<Row> children = new ArrayList<>();
        for (JsonToken token = parser.nextToken(); !token.isStructEnd(); token = parser.nextToken()) {
            children.add(readSortRow(parser));
        }
        return children;
    }
}
