package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;

/** The signatures of the aggregates, each mapped to the name under which the dataflow implements it. */
final class Aggregates {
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
        OVERLOADS.addOverload("every(bool):bool", "bool_and");
        for (String name : List.of("min", "max")) {
            for (String type : Splitter.on(' ')
                    .split(
                            "int2 int4 int8 oid numeric float4 float8 text bpchar date time timestamp timestamptz interval bytea anyarray")) {
                OVERLOADS.addOverload(name + "(" + type + "):" + type, name);
            }
        }
    }

    private Aggregates() {}

    static List<Signature> getSignatures(String name) {
        return OVERLOADS.getSignatures(name);
    }

    static String getFunctionName(String identifier) {
        return OVERLOADS.getImplementation(identifier);
    }
}
