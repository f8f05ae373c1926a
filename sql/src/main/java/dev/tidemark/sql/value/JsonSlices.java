package dev.tidemark.sql.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Extracts parts of a valid {@code json} value as they are written. */
public final class JsonSlices {
    private JsonSlices() {}

    /**
     * Returns the last member named {@code key} of an object, or the element at {@code index} of an array.
     *
     * @param index counts from the end if it is negative
     */
    public static @Nullable String findChild(String text, @Nullable String key, @Nullable Long index) {
        try (JsonParser parser = JsonText.FACTORY.createParser(text)) {
            JsonToken start = parser.nextToken();
            if (start == JsonToken.START_OBJECT) {
                return findMember(parser, text, key);
            }
            if (start != JsonToken.START_ARRAY || index == null) {
                return null;
            }
            return index >= 0 ? findElement(parser, text, index) : findElementFromEnd(parser, text, index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the elements of an array lazily, or throws 22023 for another value. */
    public static Stream<String> streamElements(String text) {
        return streamChildren(text, JsonToken.START_ARRAY, "an array").map(Map.Entry::getValue);
    }

    /** Returns the keys and values of an object lazily, or throws 22023 for another value. */
    public static Stream<Map.Entry<String, String>> streamMembers(String text) {
        return streamChildren(text, JsonToken.START_OBJECT, "an object");
    }

    /** The parser of a string holds no resource, so a stream that is abandoned need not close it. */
    private static Stream<Map.Entry<String, String>> streamChildren(String text, JsonToken start, String typeName) {
        try {
            JsonParser parser = JsonText.FACTORY.createParser(text);
            if (parser.nextToken() != start) {
                throw ValueErrors.createInvalidArgument("the JSON value is not " + typeName);
            }
            return Stream.iterate(readChild(parser, text), Objects::nonNull, _ -> readChild(parser, text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the next member, or the next element with an empty key, or closes {@code parser} and returns null. */
    private static Map.@Nullable Entry<String, String> readChild(JsonParser parser, String text) {
        try {
            if (parser.nextToken().isStructEnd()) {
                parser.close();
                return null;
            }
            String key = "";
            if (parser.currentToken() == JsonToken.FIELD_NAME) {
                key = parser.currentName();
                parser.nextToken();
            }
            return Map.entry(key, readSlice(parser, text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable String findMember(JsonParser parser, String text, @Nullable String key)
            throws IOException {
        String member = null;
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            boolean matches = parser.currentName().equals(key);
            parser.nextToken();
            if (matches) {
                member = readSlice(parser, text);
            } else {
                parser.skipChildren();
            }
        }
        return member;
    }

    private static @Nullable String findElement(JsonParser parser, String text, long index) throws IOException {
        for (long position = 0; parser.nextToken() != JsonToken.END_ARRAY; position++) {
            if (position == index) {
                return readSlice(parser, text);
            }
            parser.skipChildren();
        }
        return null;
    }

    private static @Nullable String findElementFromEnd(JsonParser parser, String text, long index) throws IOException {
        long position = index;
        for (; parser.nextToken() != JsonToken.END_ARRAY; position++) {
            parser.skipChildren();
        }
        return position < 0 ? null : findChild(text, null, position);
    }

    private static String readSlice(JsonParser parser, String text) throws IOException {
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        return text.substring(start, (int) parser.currentLocation().getCharOffset());
    }

    /** Returns a string without its quotes, SQL NULL for a JSON null, and any other value as it is written. */
    public static @Nullable String unquote(String slice) {
        return slice.startsWith("\"") || slice.equals("null")
                ? JsonText.formatUnquoted(JsonText.parseJson(slice))
                : slice;
    }
}
