package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.Json;
import dev.tidemark.sql.value.JsonSlices;
import dev.tidemark.sql.value.JsonText;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions whose result is {@code json} or a part of it. They keep the order, duplicates and spelling of their input. */
final class JsonTextFunctions {
    private JsonTextFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        defineAccessors(registry, "->", "text", (String text, String key) -> JsonSlices.findChild(text, key, null));
        defineAccessors(registry, "->", "int4", (String text, Long index) -> JsonSlices.findChild(text, null, index));
        defineAccessors(registry, "#>", "_text", JsonTextFunctions::findDescendant);
        registry.defineVariadic("to_json(any,#2,$zone):json", arguments -> formatArgument(arguments, 0));
        registry.defineVariadic("array_to_json(anyarray,$zone):json", arguments -> formatArgument(arguments, 0));
        registry.defineVariadic("json_extract_path(json,text...):json", JsonTextFunctions::extractPath);
        registry.defineVariadic(
                "json_extract_path_text(json,text...):text",
                arguments -> extractPath(arguments) instanceof String slice ? JsonSlices.unquote(slice) : null);
        registry.define(
                "$json_member(json,text):json",
                (String object, String key) ->
                        JsonSlices.findChild(object, key, null) instanceof String slice && !slice.equals("null")
                                ? slice
                                : null);
        registry.defineNullable(
                "json_build_array(any...,#2,$zone):json",
                arguments -> enclose(
                        "[",
                        ", ",
                        "]",
                        IntStream.range(0, arguments.getCount() - 1)
                                .mapToObj(index -> formatArgument(arguments, index))));
        registry.defineNullable(
                "json_build_object(any...,#2,$zone):json", arguments -> formatObject(arguments, " : ", ", "));
        registry.defineNullable("$json_row(any...,$zone):json", arguments -> formatObject(arguments, ":", ","));
        // The second argument tells whether the elements are rows, each of which starts a line.
        registry.defineVariadic(
                "$json_agg(anyarray,bool,$zone):json",
                arguments -> enclose(
                        "[",
                        arguments.<Boolean>getValue(1) ? ", \n " : ", ",
                        "]",
                        formatElements(arguments.getValue(0), arguments.getType(0), arguments.getZone())));
        registry.define(
                "$json_merge(_json):json",
                (Row objects) -> enclose(
                        "{ ",
                        ", ",
                        " }",
                        Arrays.stream(objects.getValues())
                                .map(String::valueOf)
                                .map(object -> object.substring(1, object.length() - 1))));
    }

    /** Defines the operator {@code name}, and the one with an additional {@code >} that returns text. */
    private static <K> void defineAccessors(
            FunctionRegistry registry, String name, String keyType, BiFunction<String, K, @Nullable String> accessor) {
        registry.define(name + "(json," + keyType + ",#2):json", (String text, K key) -> accessor.apply(text, key));
        registry.define(
                name + ">(json," + keyType + ",#2):text",
                (String text, K key) ->
                        accessor.apply(text, key) instanceof String slice ? JsonSlices.unquote(slice) : null);
    }

    private static @Nullable String extractPath(Arguments arguments) {
        return findDescendant(arguments.getText(0), JsonFunctions.collectPath(arguments));
    }

    private static @Nullable String findDescendant(String text, Row path) {
        String current = text.strip();
        for (Object step : path.getValues()) {
            if (current == null || !(step instanceof String key)) {
                return null;
            }
            current = JsonSlices.findChild(
                    current, key, JsonOperations.parseIndex(key) instanceof Integer index ? Long.valueOf(index) : null);
        }
        return current;
    }

    private static String formatObject(Arguments arguments, String keySeparator, String memberSeparator) {
        return enclose(
                "{",
                memberSeparator,
                "}",
                IntStream.range(0, JsonFunctions.countKeysAndValues(arguments) / 2)
                        .mapToObj(index ->
                                JsonText.formatJson(new Json.Scalar(JsonFunctions.convertKey(arguments, 2 * index)))
                                        + keySeparator
                                        + formatArgument(arguments, 2 * index + 1)));
    }

    private static String formatArgument(Arguments arguments, int index) {
        return formatValue(arguments.getNullable(index), arguments.getType(index), arguments.getZone());
    }

    private static Stream<String> formatElements(Row array, SqlType arrayType, ZoneId zone) {
        return Arrays.stream(array.getValues()).map(element -> formatValue(element, arrayType.toElementType(), zone));
    }

    private static String formatValue(@Nullable Object value, SqlType type, ZoneId zone) {
        if (value != null && type.isArray()) {
            return enclose("[", ",", "]", formatElements((Row) value, type, zone));
        }
        if (value != null
                && (type.kind() == TypeKind.JSON || (value instanceof Double number && Double.isFinite(number)))) {
            return ValueFormats.formatText(value, type, zone);
        }
        return JsonText.formatJson(JsonFunctions.convertValue(value, type, zone));
    }

    private static String enclose(String prefix, String separator, String suffix, Stream<String> parts) {
        return prefix + StringFunctions.joinTexts(separator, parts) + suffix;
    }
}
