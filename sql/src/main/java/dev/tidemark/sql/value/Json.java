package dev.tidemark.sql.value;

import com.google.common.base.Utf8;
import dev.tidemark.core.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A parsed JSON value. {@link JsonText} converts it from and to the stored text. */
public sealed interface Json {
    Json NULL = new Scalar(null);
    /** The order of object keys in {@code jsonb}: by length in UTF-8, then by code point. */
    Comparator<String> KEY_ORDER =
            Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(Values::compare);

    /** {@code value} is a {@link String}, {@link BigDecimal}, {@link Boolean} or null. */
    record Scalar(@Nullable Object value) implements Json {}

    record Array(List<Json> elements) implements Json {}

    /** A JSON object. {@code members} iterates in {@link #KEY_ORDER}. */
    record Mapping(Map<String, Json> members) implements Json {}

    /** Returns a mutable map for {@link Mapping#members}. */
    static Map<String, Json> createMembers(Map<String, Json> initialMembers) {
        Map<String, Json> members = new TreeMap<>(KEY_ORDER);
        members.putAll(initialMembers);
        return members;
    }

    /** Returns the result of {@code jsonb_typeof}. As a default method it would make the initialization of {@link #NULL} cyclic. */
    static String getTypeName(Json json) {
        return switch (json) {
            case Mapping _ -> "object";
            case Array _ -> "array";
            case Scalar scalar ->
                switch (scalar.value()) {
                    case null -> "null";
                    case String _ -> "string";
                    case Boolean _ -> "boolean";
                    default -> "number";
                };
        };
    }
}
