package dev.tidemark.sql.function;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Values;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueFormats;
import dev.tidemark.sql.value.ValueMeter;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions on one-dimensional arrays. */
final class ArrayFunctions {
    private static final int MAX_LINEAR_SEARCH_COUNT = 16;
    private static final int STEPS_PER_SORTED_ELEMENT = 16;

    private ArrayFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define(
                "$subscript(anyarray,int4,int4):anyelement",
                (Row array, Long index, Long lowerBound) -> index >= lowerBound && index - lowerBound < array.getWidth()
                        ? array.get((int) (index - lowerBound))
                        : null);
        registry.define("$slice(anyarray,int4,int4):anyarray", (Row array, Long lower, Long upper) -> {
            int start = Math.clamp(lower - 1, 0, array.getWidth());
            return array.slice(start, Math.clamp(upper, start, array.getWidth()));
        });
        registry.define("cardinality(anyarray):int4", (Row array) -> (long) array.getWidth());
        registry.define(
                "array_length array_upper(anyarray,int4):int4",
                (Row array, Long dimension) -> array.getWidth() > 0 && dimension == 1 ? (long) array.getWidth() : null);
        registry.define(
                "array_lower(anyarray,int4):int4",
                (Row array, Long dimension) -> array.getWidth() > 0 && dimension == 1 ? 1L : null);
        registry.define("array_ndims(anyarray):int4", (Row array) -> array.getWidth() > 0 ? 1L : null);
        registry.define("@>(anyarray,anyarray):bool", ArrayFunctions::containsAll);
        registry.define("<@(anyarray,anyarray):bool", (Row inner, Row outer) -> containsAll(outer, inner));
        registry.define(
                "&&(anyarray,anyarray):bool",
                (Row left, Row right) ->
                        Arrays.stream(left.getValues()).anyMatch(createMembershipTest(right, left.getWidth())));
        registry.defineNullable(
                "|| array_cat(anyarray,anyarray):anyarray",
                arguments -> arguments.getNullable(0) == null
                        ? arguments.getNullable(1)
                        : concatenateArrays(arguments.getNullable(0), arguments.getNullable(1)));
        registry.defineNullable(
                "|| array_append(anyarray,anyelement):anyarray",
                arguments -> concatenateArrays(arguments.getNullable(0), Row.of(arguments.getNullable(1))));
        registry.defineNullable(
                "|| array_prepend(anyelement,anyarray):anyarray",
                arguments -> concatenateArrays(Row.of(arguments.getNullable(0)), arguments.getNullable(1)));
        registry.defineNullable("array_position(anyarray,anyelement):int4", arguments -> {
            int index = arguments.getNullable(0) instanceof Row array ? findIndex(array, arguments.getNullable(1)) : -1;
            return index < 0 ? null : index + 1L;
        });
        registry.defineNullable(
                "array_remove(anyarray,anyelement):anyarray",
                arguments -> arguments.getNullable(0) instanceof Row array
                        ? Row.of(Arrays.stream(array.getValues())
                                .filter(element -> Values.compare(element, arguments.getNullable(1)) != 0)
                                .toArray())
                        : null);
        registry.defineVariadic(
                "array_to_string(anyarray,text,$zone):text", arguments -> joinElements(arguments, null));
        registry.defineNullable(
                "array_to_string(anyarray,text,text,$zone):text",
                arguments -> arguments.getNullable(0) == null || arguments.getNullable(1) == null
                        ? null
                        : joinElements(arguments, (String) arguments.getNullable(2)));
        registry.defineNullable(
                "string_to_array(text,text):_text",
                arguments -> arguments.getNullable(0) instanceof String text
                        ? collectElements(splitText(text, (String) arguments.getNullable(1)))
                        : null);
        defineRearrangements(registry);
    }

    private static void defineRearrangements(FunctionRegistry registry) {
        registry.defineNullable(
                "array_replace(anyarray,anyelement,anyelement):anyarray",
                arguments -> arguments.getNullable(0) instanceof Row array
                        ? replaceElements(array, arguments.getNullable(1), arguments.getNullable(2))
                        : null);
        registry.defineNullable(
                "array_positions(anyarray,anyelement):_int4",
                arguments -> arguments.getNullable(0) instanceof Row array
                        ? Row.of(findIndexes(array, arguments.getNullable(1))
                                .mapToObj(index -> index + 1L)
                                .toArray())
                        : null);
        registry.define(
                "array_reverse(anyarray):anyarray",
                (Row array) ->
                        Row.of(Arrays.asList(array.getValues()).reversed().toArray()));
        registry.define("trim_array(anyarray,int4):anyarray", (Row array, Long count) -> {
            if (count < 0 || count > array.getWidth()) {
                throw new SqlException(
                        SqlState.ARRAY_SUBSCRIPT_ERROR,
                        "number of elements to trim must be between 0 and " + array.getWidth());
            }
            return array.slice(0, (int) (array.getWidth() - count));
        });
    }

    /** The result shares one {@code replacement}, but its text or encoding repeats it. */
    private static Row replaceElements(Row array, @Nullable Object target, @Nullable Object replacement) {
        int[] indexes = findIndexes(array, target).toArray();
        ValueMeter.reserveElements(array.getWidth(), indexes.length * Row.estimateValueBytes(replacement));
        @Nullable Object[] elements = array.getValues().clone();
        for (int index : indexes) {
            elements[index] = replacement;
        }
        return Row.of(elements);
    }

    /** Splits lazily, and into characters if {@code delimiter} is null. */
    static Iterator<String> splitText(String text, @Nullable String delimiter) {
        if (text.isEmpty() || delimiter == null) {
            return Iterators.transform(text.codePoints().iterator(), Character::toString);
        }
        return delimiter.isEmpty()
                ? Iterators.singletonIterator(text)
                : new TextSearch(delimiter).splitText(text).iterator();
    }

    static Row collectElements(Iterator<String> parts) {
        List<String> elements = new ArrayList<>();
        long characterCount = 0;
        while (parts.hasNext()) {
            elements.add(parts.next());
            characterCount += elements.getLast().length();
            ValueMeter.reserveElements(elements.size(), characterCount);
        }
        return Row.of(elements.toArray());
    }

    private static Row concatenateArrays(@Nullable Object left, @Nullable Object right) {
        Row result = ((Row) Objects.requireNonNullElse(left, Row.EMPTY))
                .concat((Row) Objects.requireNonNullElse(right, Row.EMPTY));
        Texts.checkLength(result.getWidth());
        return result;
    }

    private static int findIndex(Row array, @Nullable Object element) {
        return findIndexes(array, element).findFirst().orElse(-1);
    }

    private static IntStream findIndexes(Row array, @Nullable Object element) {
        return IntStream.range(0, array.getWidth()).filter(index -> Values.compare(array.get(index), element) == 0);
    }

    private static boolean containsAll(Row outer, Row inner) {
        return Arrays.stream(inner.getValues()).allMatch(createMembershipTest(outer, inner.getWidth()));
    }

    /** Returns a test for the elements of {@code array} that are not NULL, which will be called up to {@code searchCount} times. */
    private static Predicate<@Nullable Object> createMembershipTest(Row array, int searchCount) {
        if (searchCount <= MAX_LINEAR_SEARCH_COUNT) {
            return element -> element != null && findIndex(array, element) >= 0;
        }
        WorkMeter.chargeOperation((long) STEPS_PER_SORTED_ELEMENT * (array.getWidth() + searchCount));
        @Nullable Object[] sorted = array.getValues().clone();
        Arrays.sort(sorted, Values::compare);
        return element -> element != null && Arrays.binarySearch(sorted, element, Values::compare) >= 0;
    }

    private static String joinElements(Arguments arguments, @Nullable String nullText) {
        SqlType elementType = arguments.getType(0).toElementType();
        return StringFunctions.joinTexts(
                arguments.getText(1),
                Arrays.stream(arguments.<Row>getValue(0).getValues())
                        .map(element -> element == null
                                ? nullText
                                : ValueFormats.formatText(element, elementType, arguments.getZone()))
                        .filter(Objects::nonNull));
    }
}
