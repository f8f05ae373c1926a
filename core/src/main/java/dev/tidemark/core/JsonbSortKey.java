package dev.tidemark.core;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Computes the sort key of a {@link Jsonb} from its tokens, without a tree of them. The key of a scalar is its rank and its
 * value. That of a container is its rank, its number of children, and a row with one row for each child. Not thread-safe.
 */
final class JsonbSortKey {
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
        NULL(0),
        STRING(1),
        NUMBER(2),
        BOOLEAN(3),
        ARRAY(4),
        OBJECT(5);

        private final long position;

        Rank(long position) {
            this.position = position;
        }
    }

    private final ByteWriter key = new ByteWriter(64);

    /** The number of children of each container, in the order of their starts. */
    private final IntArrayList childCounts = new IntArrayList();

    private int writtenContainerCount;

    private JsonbSortKey() {}

    static Bytes encodeText(String text) {
        JsonbSortKey encoder = new JsonbSortKey();
        try (JsonParser firstPass = FACTORY.createParser(text);
                JsonParser secondPass = FACTORY.createParser(text)) {
            firstPass.nextToken();
            encoder.countChildren(firstPass);
            secondPass.nextToken();
            encoder.writeNode(secondPass);
        } catch (IOException e) {
            throw new IllegalArgumentException("the text of a jsonb value cannot be parsed", e);
        }
        return Bytes.wrap(encoder.key.toByteArray());
    }

    private void countChildren(JsonParser parser) throws IOException {
        if (parser.currentToken() == JsonToken.FIELD_NAME) {
            parser.nextToken();
        }
        if (parser.currentToken().isStructStart()) {
            int index = childCounts.size();
            childCounts.add(0);
            while (!parser.nextToken().isStructEnd()) {
                childCounts.set(index, childCounts.getInt(index) + 1);
                countChildren(parser);
            }
        }
    }

    private void writeNode(JsonParser parser) throws IOException {
        switch (parser.currentToken()) {
            case START_OBJECT -> writeContainer(Rank.OBJECT, parser);
            case START_ARRAY -> writeContainer(Rank.ARRAY, parser);
            case FIELD_NAME -> {
                KeyCodec.writeValue(key, parser.currentName());
                parser.nextToken();
                writeChild(parser);
            }
            case VALUE_STRING -> writePair(Rank.STRING, parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> writePair(Rank.NUMBER, parser.getDecimalValue());
            case VALUE_TRUE, VALUE_FALSE -> writePair(Rank.BOOLEAN, parser.getBooleanValue());
            default -> writePair(Rank.NULL, null);
        }
    }

    private void writeContainer(Rank rank, JsonParser parser) throws IOException {
        writePair(rank, (long) childCounts.getInt(writtenContainerCount++));
        KeyCodec.startRow(key);
        while (!parser.nextToken().isStructEnd()) {
            writeChild(parser);
        }
        KeyCodec.finishRow(key);
    }

    private void writeChild(JsonParser parser) throws IOException {
        KeyCodec.startRow(key);
        writeNode(parser);
        KeyCodec.finishRow(key);
    }

    private void writePair(Rank rank, @Nullable Object value) {
        KeyCodec.writeValue(key, rank.position);
        KeyCodec.writeValue(key, value);
    }
}
