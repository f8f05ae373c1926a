package dev.tidemark.sql.function;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Values;
import dev.tidemark.sql.value.Json;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Navigation, containment and modification of parsed JSON values. */
final class JsonOperations {
    private static final int STEPS_PER_COMPARISON = 2;

    private JsonOperations() {}

    /** Returns the member or element at {@code key}. A negative index counts from the end. */
    static @Nullable Json getChild(Json parent, String key) {
        return switch (parent) {
            case Json.Mapping mapping -> mapping.members().get(key);
            case Json.Array array -> parseIndex(key) instanceof Integer index ? getElement(array, index) : null;
            case Json.Scalar _ -> null;
        };
    }

    /** Returns null unless {@code key} is an integer, which may have leading white space and a sign. */
    static @Nullable Integer parseIndex(String key) {
        String digits = key.stripLeading();
        return Ints.tryParse(digits.startsWith("+") && !digits.startsWith("+-") ? digits.substring(1) : digits);
    }

    /** As in PostgreSQL, a scalar acts as an array of one element. */
    static @Nullable Json getElement(Json parent, long index) {
        List<Json> elements = parent instanceof Json.Mapping ? List.of() : toElements(parent);
        long position = index < 0 ? index + elements.size() : index;
        return position >= 0 && position < elements.size() ? elements.get((int) position) : null;
    }

    static @Nullable Json getDescendant(Json root, Row path) {
        Json current = root;
        for (Object key : path.getValues()) {
            current = current == null || key == null ? null : getChild(current, (String) key);
        }
        return current;
    }

    /** Implements {@code @>}, for which a top-level array also contains its scalar elements. */
    static boolean containsValue(Json outer, Json inner) {
        return containsStructure(
                outer,
                outer instanceof Json.Array && inner instanceof Json.Scalar ? new Json.Array(List.of(inner)) : inner,
                new WorkMeter());
    }

    private static boolean containsStructure(@Nullable Json outer, Json inner, WorkMeter meter) {
        meter.addSteps(STEPS_PER_COMPARISON);
        return switch (inner) {
            case Json.Mapping expected ->
                outer instanceof Json.Mapping actual
                        && expected.members().entrySet().stream()
                                .allMatch(member -> containsStructure(
                                        actual.members().get(member.getKey()), member.getValue(), meter));
            case Json.Array expected ->
                outer instanceof Json.Array actual
                        && expected.elements().stream()
                                .allMatch(element -> actual.elements().stream()
                                        .anyMatch(candidate -> containsStructure(candidate, element, meter)));
            case Json.Scalar expected ->
                outer instanceof Json.Scalar actual
                        && Json.getTypeName(actual).equals(Json.getTypeName(expected))
                        && Values.compare(actual.value(), expected.value()) == 0;
        };
    }

    /** Returns the names of the members, or the string elements. */
    static Set<String> collectKeys(Json json) {
        if (json instanceof Json.Mapping mapping) {
            return mapping.members().keySet();
        }
        Set<String> keys = new HashSet<>();
        for (Json element : toElements(json)) {
            if (element instanceof Json.Scalar(String text)) {
                keys.add(text);
            }
        }
        return keys;
    }

    static Json concatenate(Json left, Json right) {
        if (left instanceof Json.Mapping first && right instanceof Json.Mapping second) {
            Map<String, Json> members = Json.createMembers(first.members());
            members.putAll(second.members());
            return new Json.Mapping(members);
        }
        return new Json.Array(Stream.concat(toElements(left).stream(), toElements(right).stream())
                .toList());
    }

    /** Removes the members, or the string elements, that {@code keys} names. */
    static Json removeKeys(Json json, Set<?> keys) {
        if (checkContainer(json) instanceof Json.Mapping mapping) {
            Map<String, Json> members = Json.createMembers(mapping.members());
            members.keySet().removeIf(keys::contains);
            return new Json.Mapping(members);
        }
        return new Json.Array(toElements(json).stream()
                .filter(element -> !(element instanceof Json.Scalar(String text) && keys.contains(text)))
                .toList());
    }

    /** Replaces the value at {@code path}, or removes it if {@code replacement} is null. */
    static Json updatePath(Json root, Row path, @Nullable Json replacement, boolean createsMissing) {
        checkContainer(root);
        boolean isEmpty = root.equals(new Json.Array(List.of())) || root.equals(new Json.Mapping(Map.of()));
        return path.getWidth() == 0 || (isEmpty && !createsMissing)
                ? root
                : updateChild(root, path, 0, replacement, createsMissing);
    }

    private static Json updateChild(
            Json parent, Row path, int depth, @Nullable Json replacement, boolean createsMissing) {
        if (!(path.get(depth) instanceof String key)) {
            throw new SqlException(
                    SqlState.NULL_VALUE_NOT_ALLOWED, "path element at position " + (depth + 1) + " is null");
        }
        Integer index = parseIndex(key);
        if (parent instanceof Json.Array && index == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "path element at position " + (depth + 1) + " is not an integer: " + ValueErrors.quoteInput(key));
        }
        Json child = getChild(parent, key);
        boolean isLast = depth == path.getWidth() - 1;
        if (parent instanceof Json.Scalar || (child == null && !(isLast && createsMissing))) {
            return parent;
        }
        Json updated = isLast || child == null
                ? replacement
                : updateChild(child, path, depth + 1, replacement, createsMissing);
        if (parent instanceof Json.Mapping mapping) {
            Map<String, Json> members = Json.createMembers(mapping.members());
            members.compute(key, (_, _) -> updated);
            return new Json.Mapping(members);
        }
        List<Json> elements = new ArrayList<>(toElements(parent));
        int position =
                Math.clamp(Objects.requireNonNull(index) < 0 ? index + elements.size() : index, 0, elements.size());
        if (child != null) {
            elements.remove(position);
        }
        if (updated != null) {
            elements.add(position, updated);
        }
        return new Json.Array(elements);
    }

    static Json stripNulls(Json json) {
        return switch (json) {
            case Json.Mapping mapping -> {
                Map<String, Json> members = Json.createMembers(mapping.members());
                members.values().removeIf(Json.NULL::equals);
                members.replaceAll((_, value) -> stripNulls(value));
                yield new Json.Mapping(members);
            }
            case Json.Array array ->
                new Json.Array(array.elements().stream()
                        .map(JsonOperations::stripNulls)
                        .toList());
            case Json.Scalar _ -> json;
        };
    }

    private static List<Json> toElements(Json json) {
        return json instanceof Json.Array array ? array.elements() : List.of(json);
    }

    private static Json checkContainer(Json json) {
        if (json instanceof Json.Scalar) {
            throw ValueErrors.createInvalidArgument("cannot modify a jsonb scalar by key or path");
        }
        return json;
    }
}
