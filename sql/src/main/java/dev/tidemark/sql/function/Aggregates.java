package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ValueMeter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The signatures of the aggregates, each mapped to the name under which the dataflow implements it. */
public final class Aggregates {
    private static final OverloadTable<String> OVERLOADS = new OverloadTable<>();

    static {
        Map<String, String> declarations = Map.of(
                "count", "():int8 (any):int8",
                "sum",
                        "(int2):int8 (int4):int8 (int8):numeric (numeric):numeric (float4):float4 (float8):float8 (interval):interval",
                "avg",
                        "(int2):numeric (int4):numeric (int8):numeric (numeric):numeric (float8):float8 (interval):interval",
                "bool_and", "(bool):bool",
                "bool_or", "(bool):bool",
                "string_agg", "(text,text):text",
                "array_agg", "(anyelement):anyarray");
        declarations.forEach((name, overloads) ->
                Splitter.on(' ').split(overloads).forEach(overload -> OVERLOADS.addOverload(name + overload, name)));
        Map.of(
                        "stddev stddev_samp",
                        "stddev_samp",
                        "stddev_pop",
                        "stddev_pop",
                        "variance var_samp",
                        "var_samp",
                        "var_pop",
                        "var_pop")
                .forEach((names, function) -> {
                    for (String type : List.of("int2", "int4", "int8", "numeric")) {
                        OVERLOADS.addOverload(names + "(" + type + "):numeric", function);
                    }
                    OVERLOADS.addOverload(names + "(float8):float8", function);
                });
        OVERLOADS.addOverload("every(bool):bool", "bool_and");
        for (String name : List.of("min", "max")) {
            for (String type : Splitter.on(' ')
                    .split(
                            "int2 int4 int8 oid numeric float4 float8 text bpchar date time timestamp timestamptz interval bytea anyenum anyarray")) {
                OVERLOADS.addOverload(name + "(" + type + "):" + type, name);
            }
        }
    }

    private Aggregates() {}

    static List<Signature> getSignatures(String name) {
        return OVERLOADS.getSignatures(name);
    }

    /** Returns {@code array_agg} or {@code string_agg} of {@code inputs}, each of which starts with the arguments of one row. */
    public static @Nullable Object collectValues(String function, List<Row> inputs) {
        if (function.equals("string_agg")) {
            return joinStrings(inputs);
        }
        @Nullable Object[] elements = new Object[inputs.size()];
        Arrays.setAll(elements, index -> inputs.get(index).get(0));
        return elements.length == 0 ? null : Row.of(elements);
    }

    private static @Nullable String joinStrings(List<Row> valuesAndDelimiters) {
        StringBuilder result = null;
        for (Row input : valuesAndDelimiters) {
            if (input.get(0) instanceof String value) {
                result = result == null ? new StringBuilder() : result.append(Objects.toString(input.get(1), ""));
                if (result.append(value).length() > Limits.MAX_MESSAGE_BYTES) {
                    throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "result of string_agg exceeds " + Limits.MAX_MESSAGE_BYTES + " characters");
                }
                ValueMeter.reserveBytes(result.length());
            }
        }
        return result == null ? null : result.toString();
    }

    static String getFunctionName(String identifier) {
        return OVERLOADS.getImplementation(identifier);
    }
}
