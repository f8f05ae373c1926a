package dev.tidemark.sql.function;

import static dev.tidemark.sql.value.JsonText.createJsonb;
import static dev.tidemark.sql.value.JsonText.parseJson;
import static dev.tidemark.sql.value.JsonText.parseValue;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.DateTimeFormats;
import dev.tidemark.sql.value.Json;
import dev.tidemark.sql.value.JsonSlices;
import dev.tidemark.sql.value.JsonText;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions on {@code jsonb} and {@code json}. */
final class JsonFunctions {
    /** {@link JsonTextFunctions} replaces those on {@code json} whose results have a layout. These versions serve older stored definitions. */
    private static final List<String> TYPES = List.of("jsonb", "json");

    private JsonFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        defineAccessors(
                registry,
                "->",
                "text",
                (Object document, String key) -> document instanceof Jsonb jsonb && jsonb.isObject()
                        ? findMember(jsonb, key)
                        : parseValue(document) instanceof Json.Mapping mapping
                                ? JsonOperations.getChild(mapping, key)
                                : null);
        defineAccessors(
                registry,
                "->",
                "int4",
                (Object document, Long index) -> JsonOperations.getElement(parseValue(document), index));
        defineAccessors(registry, "#>", "_text", JsonFunctions::findDescendant);
        registry.defineVariadic(
                "jsonb_extract_path(jsonb,text...):jsonb",
                arguments -> extractPath(arguments) instanceof Json json ? createJsonb(json) : null);
        registry.defineVariadic(
                "jsonb_extract_path_text(jsonb,text...):text",
                arguments -> extractPath(arguments) instanceof Json json ? JsonText.formatUnquoted(json) : null);
        registry.define(
                "@>(jsonb,jsonb):bool",
                (Jsonb outer, Jsonb inner) -> JsonOperations.containsValue(parseValue(outer), parseValue(inner)));
        registry.define(
                "<@(jsonb,jsonb):bool",
                (Jsonb inner, Jsonb outer) -> JsonOperations.containsValue(parseValue(outer), parseValue(inner)));
        registry.define(
                "? jsonb_exists(jsonb,text):bool",
                (Jsonb document, String key) -> document.isObject()
                        ? document.findMember(quoteKey(key)) != null
                        : JsonOperations.collectKeys(parseValue(document)).contains(key));
        registry.define(
                "?| jsonb_exists_any(jsonb,_text):bool",
                (Jsonb document, Row keys) ->
                        testKeys(parseValue(document), keys).contains(true));
        registry.define(
                "?& jsonb_exists_all(jsonb,_text):bool",
                (Jsonb document, Row keys) ->
                        !testKeys(parseValue(document), keys).contains(false));
        for (String type : TYPES) {
            registry.define(
                    "%1$s_typeof(%1$s):text".formatted(type),
                    (Object document) -> Json.getTypeName(parseValue(document)));
            registry.define(
                    "%1$s_array_length(%1$s):int4".formatted(type),
                    (Object document) -> JsonSlices.streamElements(
                                    document instanceof Jsonb jsonb ? jsonb.getText() : (String) document)
                            .count());
            defineConstructors(registry, type);
        }
        defineModifiers(registry);
        JsonTextFunctions.defineAll(registry);
    }

    /** Defines the operator {@code name}, and the one with an additional {@code >} that returns text. */
    private static <K> void defineAccessors(
            FunctionRegistry registry, String name, String keyType, BiFunction<Object, K, @Nullable Json> accessor) {
        for (String type : TYPES) {
            registry.define(
                    name + "(" + type + "," + keyType + "):" + type,
                    (Object document, K key) ->
                            accessor.apply(document, key) instanceof Json json ? createValue(json, type) : null);
            registry.define(
                    name + ">(" + type + "," + keyType + "):text",
                    (Object document, K key) ->
                            accessor.apply(document, key) instanceof Json json ? JsonText.formatUnquoted(json) : null);
        }
    }

    /** Parses only that member of {@code object}. */
    private static @Nullable Json findMember(Jsonb object, String key) {
        return object.findMember(quoteKey(key)) instanceof Jsonb member ? parseValue(member) : null;
    }

    private static String quoteKey(String key) {
        return JsonText.formatJson(new Json.Scalar(key));
    }

    /** Parses only the part of {@code document} below the objects that {@code path} starts with. */
    private static @Nullable Json findDescendant(Object document, Row path) {
        Object current = document;
        int depth = 0;
        while (depth < path.getWidth()
                && current instanceof Jsonb jsonb
                && jsonb.isObject()
                && path.get(depth) instanceof String key) {
            current = jsonb.findMember(quoteKey(key));
            depth++;
        }
        return current == null
                ? null
                : JsonOperations.getDescendant(parseValue(current), path.slice(depth, path.getWidth()));
    }

    private static void defineModifiers(FunctionRegistry registry) {
        registry.define(
                "||(jsonb,jsonb):jsonb",
                (Jsonb left, Jsonb right) ->
                        createJsonb(JsonOperations.concatenate(parseValue(left), parseValue(right))));
        registry.define(
                "-(jsonb,text):jsonb",
                (Jsonb document, String key) ->
                        createJsonb(JsonOperations.removeKeys(parseValue(document), Set.of(key))));
        registry.define(
                "-(jsonb,_text):jsonb",
                (Jsonb document, Row keys) -> createJsonb(JsonOperations.removeKeys(
                        parseValue(document), new HashSet<>(Arrays.asList(keys.getValues())))));
        registry.define(
                "-(jsonb,int4):jsonb",
                (Jsonb document, Long index) -> createJsonb(JsonOperations.updatePath(
                        new Json.Array(getElements(document)), Row.of(index.toString()), null, false)));
        registry.define(
                "#-(jsonb,_text):jsonb",
                (Jsonb document, Row path) ->
                        createJsonb(JsonOperations.updatePath(parseValue(document), path, null, false)));
        registry.defineWithOptional(
                "jsonb_set(jsonb,_text,jsonb%s):jsonb",
                List.of("bool"),
                arguments -> createJsonb(JsonOperations.updatePath(
                        parseValue(arguments.getValue(0)),
                        arguments.getValue(1),
                        parseValue(arguments.getValue(2)),
                        arguments.getOrDefault(3, true))));
        registry.define("$jsonb_merge(_jsonb):jsonb", (Row objects) -> {
            // Parsed values take many times the heap of their texts, so it holds one at a time.
            Map<String, String> texts = new TreeMap<>(Json.KEY_ORDER);
            for (Object object : objects.getValues()) {
                getMembers(Objects.requireNonNull(object))
                        .forEach((key, value) -> texts.put(key, JsonText.formatJson(value)));
            }
            return createJsonb(new Json.Mapping(Maps.transformValues(texts, JsonText::parseJson)));
        });
        registry.define("jsonb_pretty(jsonb):text", (Jsonb document) -> JsonText.formatIndented(parseValue(document)));
        registry.define(
                "jsonb_strip_nulls(jsonb):jsonb",
                (Object document) -> createJsonb(JsonOperations.stripNulls(parseValue(document))));
    }

    private static void defineConstructors(FunctionRegistry registry, String type) {
        registry.defineVariadic(
                "to_" + type + "(any,$zone):" + type, arguments -> createValue(convertArgument(arguments, 0), type));
        registry.defineConstant(type + "_build_array():" + type, createValue(new Json.Array(List.of()), type));
        registry.defineConstant(type + "_build_object():" + type, createValue(new Json.Mapping(Map.of()), type));
        registry.defineNullable(
                type + "_build_array(any...,$zone):" + type,
                arguments -> createValue(
                        createLazyArray(arguments.getCount() - 1, index -> convertArgument(arguments, index)), type));
        registry.defineNullable(
                type + "_build_object(any...,$zone):" + type, arguments -> createValue(buildObject(arguments), type));
    }

    private static List<Json> getElements(Object document) {
        if (parseValue(document) instanceof Json.Array array) {
            return array.elements();
        }
        throw ValueErrors.createInvalidArgument("the jsonb value is not an array");
    }

    private static Map<String, Json> getMembers(Object document) {
        if (parseValue(document) instanceof Json.Mapping mapping) {
            return mapping.members();
        }
        throw ValueErrors.createInvalidArgument("the jsonb value is not an object");
    }

    private static List<Boolean> testKeys(Json json, Row keys) {
        return Arrays.stream(keys.getValues())
                .filter(Objects::nonNull)
                .map(JsonOperations.collectKeys(json)::contains)
                .toList();
    }

    private static @Nullable Json extractPath(Arguments arguments) {
        return findDescendant(arguments.getValue(0), collectPath(arguments));
    }

    /** Returns the arguments after the document. */
    static Row collectPath(Arguments arguments) {
        return Row.of(IntStream.range(1, arguments.getCount())
                .mapToObj(arguments::getText)
                .toArray());
    }

    static int countKeysAndValues(Arguments arguments) {
        int count = arguments.getCount() - 1;
        if (count % 2 != 0) {
            throw ValueErrors.createInvalidArgument("argument list must have even number of elements");
        }
        return count;
    }

    private static Json buildObject(Arguments arguments) {
        int count = countKeysAndValues(arguments);
        Map<String, Integer> valueIndexes = new TreeMap<>(Json.KEY_ORDER);
        long keyLength = 0;
        for (int index = 0; index < count; index += 2) {
            String key = convertKey(arguments, index);
            if (valueIndexes.put(key, index + 1) == null) {
                keyLength += key.length();
                Texts.checkLength(keyLength);
            }
        }
        return new Json.Mapping(Maps.transformValues(valueIndexes, index -> convertArgument(arguments, index)));
    }

    /** Converts each element when {@link JsonText#formatJson} reaches it, which has counted the earlier ones by then. */
    private static Json createLazyArray(int elementCount, IntFunction<Json> converter) {
        return new Json.Array(
                Lists.transform(ContiguousSet.closedOpen(0, elementCount).asList(), converter::apply));
    }

    static String convertKey(Arguments arguments, int index) {
        TypeKind kind = arguments.getType(index).kind();
        if (kind == TypeKind.JSON
                || kind == TypeKind.JSONB
                || !(convertArgument(arguments, index) instanceof Json.Scalar scalar
                        && JsonText.formatUnquoted(scalar) instanceof String key)) {
            throw ValueErrors.createInvalidArgument(
                    "argument " + (index + 1) + ": key must be a scalar that is not null");
        }
        // A JSON number has no exponent, but a key keeps the text of its value.
        return arguments.getNullable(index) instanceof Double number
                ? ValueFormats.formatText(number, arguments.getType(index), arguments.getZone())
                : key;
    }

    /** Returns {@code json} as a value of {@code type}, one of {@link #TYPES}. */
    private static Object createValue(Json json, String type) {
        return type.equals("jsonb") ? createJsonb(json) : JsonText.formatJson(json);
    }

    private static Json convertArgument(Arguments arguments, int index) {
        return convertValue(arguments.getNullable(index), arguments.getType(index), arguments.getZone());
    }

    static Json convertValue(@Nullable Object value, SqlType type, ZoneId zone) {
        if (value == null) {
            return Json.NULL;
        }
        if (type.isArray()) {
            Row array = (Row) value;
            return createLazyArray(
                    array.getWidth(), index -> convertValue(array.get(index), type.toElementType(), zone));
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
