package dev.tidemark.sql.function;

import static dev.tidemark.sql.value.JsonText.formatJson;
import static dev.tidemark.sql.value.JsonText.parseJson;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.DateTimeFormats;
import dev.tidemark.sql.value.Json;
import dev.tidemark.sql.value.JsonText;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions on {@code jsonb} and {@code json}. */
final class JsonFunctions {
    /** A function on {@code json} shares the body of its {@code jsonb} counterpart, so its result has the canonical text too. */
    private static final List<String> TYPES = List.of("jsonb", "json");

    private JsonFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        defineAccessors(
                registry,
                "->",
                "text",
                (Json json, String key) -> json instanceof Json.Mapping ? JsonOperations.getChild(json, key) : null);
        defineAccessors(registry, "->", "int4", (Json json, Long index) -> JsonOperations.getElement(json, index));
        defineAccessors(registry, "#>", "_text", JsonOperations::getDescendant);
        registry.defineVariadic(
                "jsonb_extract_path(jsonb,text...):jsonb",
                arguments -> extractPath(arguments) instanceof Json json ? formatJson(json) : null);
        registry.defineVariadic(
                "jsonb_extract_path_text(jsonb,text...):text",
                arguments -> extractPath(arguments) instanceof Json json ? JsonText.formatUnquoted(json) : null);
        registry.define(
                "@>(jsonb,jsonb):bool",
                (String outer, String inner) -> JsonOperations.containsValue(parseJson(outer), parseJson(inner)));
        registry.define(
                "<@(jsonb,jsonb):bool",
                (String inner, String outer) -> JsonOperations.containsValue(parseJson(outer), parseJson(inner)));
        registry.define(
                "? jsonb_exists(jsonb,text):bool",
                (String text, String key) -> JsonOperations.containsKey(parseJson(text), key));
        registry.define(
                "?| jsonb_exists_any(jsonb,_text):bool",
                (String text, Row keys) -> testKeys(parseJson(text), keys).contains(true));
        registry.define(
                "?& jsonb_exists_all(jsonb,_text):bool",
                (String text, Row keys) -> !testKeys(parseJson(text), keys).contains(false));
        for (String type : TYPES) {
            registry.define(
                    "%1$s_typeof(%1$s):text".formatted(type), (String text) -> Json.getTypeName(parseJson(text)));
            registry.define("%1$s_array_length(%1$s):int4".formatted(type), (String text) ->
                    (long) getElements(text).size());
            defineConstructors(registry, type);
        }
        registry.define("$jsonb_sort_key(jsonb):bytea", (String text) -> JsonOperations.createSortKey(parseJson(text)));
        registry.define(
                "$jsonb_sort_key(_jsonb):_bytea",
                (Row array) -> Row.of(Arrays.stream(array.getValues())
                        .map(element ->
                                element instanceof String text ? JsonOperations.createSortKey(parseJson(text)) : null)
                        .toArray()));
        defineModifiers(registry);
    }

    /** Defines the operator {@code name}, and the one with an additional {@code >} that returns text. */
    private static <K> void defineAccessors(
            FunctionRegistry registry, String name, String keyType, BiFunction<Json, K, @Nullable Json> accessor) {
        for (String type : TYPES) {
            registry.define(
                    name + "(" + type + "," + keyType + "):" + type,
                    (String text, K key) ->
                            accessor.apply(parseJson(text), key) instanceof Json json ? formatJson(json) : null);
            registry.define(
                    name + ">(" + type + "," + keyType + "):text",
                    (String text, K key) -> accessor.apply(parseJson(text), key) instanceof Json json
                            ? JsonText.formatUnquoted(json)
                            : null);
        }
    }

    private static void defineModifiers(FunctionRegistry registry) {
        registry.define(
                "||(jsonb,jsonb):jsonb",
                (String left, String right) ->
                        formatJson(JsonOperations.concatenate(parseJson(left), parseJson(right))));
        registry.define(
                "-(jsonb,text):jsonb",
                (String text, String key) -> formatJson(JsonOperations.removeKeys(parseJson(text), List.of(key))));
        registry.define(
                "-(jsonb,_text):jsonb",
                (String text, Row keys) ->
                        formatJson(JsonOperations.removeKeys(parseJson(text), Arrays.asList(keys.getValues()))));
        registry.define(
                "-(jsonb,int4):jsonb",
                (String text, Long index) -> formatJson(JsonOperations.updatePath(
                        new Json.Array(getElements(text)), Row.of(index.toString()), null, false)));
        registry.define(
                "#-(jsonb,_text):jsonb",
                (String text, Row path) -> formatJson(JsonOperations.updatePath(parseJson(text), path, null, false)));
        registry.defineWithOptional(
                "jsonb_set(jsonb,_text,jsonb%s):jsonb",
                List.of("bool"),
                arguments -> formatJson(JsonOperations.updatePath(
                        parseJson(arguments.getText(0)),
                        arguments.getValue(1),
                        parseJson(arguments.getText(2)),
                        arguments.getOrDefault(3, true))));
        registry.define("$jsonb_merge(_jsonb):jsonb", (Row objects) -> {
            Map<String, Json> members = Json.createMembers(Map.of());
            Arrays.stream(objects.getValues()).forEach(object -> members.putAll(getMembers(String.valueOf(object))));
            return formatJson(new Json.Mapping(members));
        });
        registry.define(
                "jsonb_strip_nulls(jsonb):jsonb",
                (String text) -> formatJson(JsonOperations.stripNulls(parseJson(text))));
    }

    private static void defineConstructors(FunctionRegistry registry, String type) {
        registry.defineVariadic(
                "to_" + type + "(any,$zone):" + type, arguments -> formatJson(convertArgument(arguments, 0)));
        registry.defineConstant(type + "_build_array():" + type, "[]");
        registry.defineConstant(type + "_build_object():" + type, "{}");
        registry.defineNullable(
                type + "_build_array(any...,$zone):" + type,
                arguments -> formatJson(new Json.Array(IntStream.range(0, arguments.getCount() - 1)
                        .mapToObj(index -> convertArgument(arguments, index))
                        .toList())));
        registry.defineNullable(type + "_build_object(any...,$zone):" + type, JsonFunctions::buildObject);
    }

    static List<Json> getElements(String text) {
        if (parseJson(text) instanceof Json.Array array) {
            return array.elements();
        }
        throw ValueErrors.createInvalidArgument("the jsonb value is not an array");
    }

    static Map<String, Json> getMembers(String text) {
        if (parseJson(text) instanceof Json.Mapping mapping) {
            return mapping.members();
        }
        throw ValueErrors.createInvalidArgument("the jsonb value is not an object");
    }

    private static List<Boolean> testKeys(Json json, Row keys) {
        return Arrays.stream(keys.getValues())
                .filter(Objects::nonNull)
                .map(key -> JsonOperations.containsKey(json, (String) key))
                .toList();
    }

    private static @Nullable Json extractPath(Arguments arguments) {
        return JsonOperations.getDescendant(
                parseJson(arguments.getText(0)),
                Row.of(IntStream.range(1, arguments.getCount())
                        .mapToObj(arguments::getText)
                        .toArray()));
    }

    private static String buildObject(Arguments arguments) {
        int count = arguments.getCount() - 1;
        if (count % 2 != 0) {
            throw ValueErrors.createInvalidArgument("argument list must have even number of elements");
        }
        Map<String, Json> members = Json.createMembers(Map.of());
        for (int index = 0; index < count; index += 2) {
            if (!(convertArgument(arguments, index) instanceof Json.Scalar scalar
                    && JsonText.formatUnquoted(scalar) instanceof String key)) {
                throw ValueErrors.createInvalidArgument(
                        "argument " + (index + 1) + ": key must be a scalar that is not null");
            }
            members.put(key, convertArgument(arguments, index + 1));
        }
        return formatJson(new Json.Mapping(members));
    }

    private static Json convertArgument(Arguments arguments, int index) {
        return convertValue(arguments.getNullable(index), arguments.getType(index), arguments.getZone());
    }

    private static Json convertValue(@Nullable Object value, SqlType type, ZoneId zone) {
        if (value == null) {
            return Json.NULL;
        }
        if (type.isArray()) {
            return new Json.Array(Arrays.stream(((Row) value).getValues())
                    .map(element -> convertValue(element, type.toElementType(), zone))
                    .toList());
        }
        String text = ValueFormats.formatText(value, type, zone);
        return switch (type.kind()) {
            case JSON, JSONB, INT2, INT4, INT8, NUMERIC -> parseJson(text);
            case FLOAT4, FLOAT8 -> Double.isFinite((Double) value) ? parseJson(text) : new Json.Scalar(text);
            case BOOLEAN -> new Json.Scalar(value);
            case TIMESTAMP, TIMESTAMPTZ ->
                new Json.Scalar(DateTimeFormats.formatTimestamp(
                        (Long) value, type.kind() == TypeKind.TIMESTAMP ? null : zone, true));
            default -> new Json.Scalar(text);
        };
    }
}
