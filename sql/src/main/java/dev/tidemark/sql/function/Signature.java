package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.value.TypeNames;
import java.util.ArrayList;
import java.util.List;

/**
 * The declaration of one overload, written as {@code name(type,...):result}.
 *
 * <p>Types have their catalog names, or are {@code any}, {@code anyelement}, {@code anyenum} or {@code anyarray}. A last type that ends in
 * {@code ...} repeats at least once. The trailing pseudo-parameters {@code $zone}, {@code $now}, {@code $values} and {@code $entropy} are
 * supplied by resolution. A token such as {@code #2} among them is a version: it replaces the earlier overload for new
 * statements, while stored definitions keep the earlier results. A set-returning function may list several results as {@code name type}.
 *
 * @param identifier the declaration without its result, which plans and the catalog store
 */
record Signature(
        String identifier,
        String name,
        List<Formal> parameters,
        boolean isVariadic,
        List<Expression> hiddenArguments,
        List<Formal> results,
        List<String> resultNames) {
    private static final String VARIADIC_SUFFIX = "...";
    private static final Splitter COMMA = Splitter.on(',').omitEmptyStrings();

    /** How a formal type constrains an argument. */
    enum Polymorphism {
        NONE,
        ANY,
        ANY_ELEMENT,
        ANY_ENUM,
        ANY_ARRAY
    }

    /** A declared type. {@code type} is UNKNOWN if it is polymorphic. */
    record Formal(Polymorphism polymorphism, SqlType type) {
        static Formal parseFormal(String name) {
            return switch (name) {
                case "any" -> new Formal(Polymorphism.ANY, SqlType.UNKNOWN);
                case "anyelement" -> new Formal(Polymorphism.ANY_ELEMENT, SqlType.UNKNOWN);
                case "anyenum" -> new Formal(Polymorphism.ANY_ENUM, SqlType.UNKNOWN);
                case "anyarray" -> new Formal(Polymorphism.ANY_ARRAY, SqlType.UNKNOWN);
                default -> new Formal(Polymorphism.NONE, TypeNames.resolveType(name, List.of()));
            };
        }

        SqlType instantiateType(SqlType elementType) {
            return switch (polymorphism) {
                case NONE, ANY -> type;
                case ANY_ELEMENT, ANY_ENUM -> elementType;
                case ANY_ARRAY -> elementType.toArrayType();
            };
        }
    }

    static Signature parseDeclaration(String declaration) {
        int open = declaration.indexOf('(');
        int close = declaration.indexOf("):");
        String name = declaration.substring(0, open);
        List<Formal> parameters = new ArrayList<>();
        List<Expression> hiddenArguments = new ArrayList<>();
        for (String parameter : COMMA.split(declaration.substring(open + 1, close))) {
            switch (parameter) {
                case "$zone" -> hiddenArguments.add(Intrinsics.TIME_ZONE);
                case "$now" -> hiddenArguments.add(Intrinsics.NOW);
                case "$entropy" -> hiddenArguments.add(Entropy.UNSEEDED);
                case "$values" -> hiddenArguments.add(Intrinsics.createSetting(Intrinsics.SEQUENCE_VALUES_SETTING));
                case "#2" -> {}
                default -> parameters.add(Formal.parseFormal(parameter.replace(VARIADIC_SUFFIX, "")));
            }
        }
        List<String> results = COMMA.splitToList(declaration.substring(close + 2));
        return new Signature(
                declaration.substring(0, close + 1),
                name,
                parameters,
                declaration.contains(VARIADIC_SUFFIX),
                hiddenArguments,
                results.stream()
                        .map(result -> Formal.parseFormal(result.substring(result.indexOf(' ') + 1)))
                        .toList(),
                results.stream()
                        .map(result -> result.contains(" ") ? result.substring(0, result.indexOf(' ')) : name)
                        .toList());
    }

    boolean acceptsArgumentCount(int count) {
        return isVariadic ? count >= parameters.size() : count == parameters.size();
    }

    Formal getParameter(int index) {
        return parameters.get(Math.min(index, parameters.size() - 1));
    }
}
