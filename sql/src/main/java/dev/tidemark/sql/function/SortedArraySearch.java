package dev.tidemark.sql.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.StatementContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@code value = ANY (array)} for a long array that depends only on the statement's context, such as a parameter. It sorts
 * the array once for each context, because a linear search for each row would take quadratic time. Any thread may use it.
 */
final class SortedArraySearch {
    static final int MIN_ELEMENT_COUNT = 1024;

    /** Created on first use. The values are soft, because a cached plan outlives its statements and does not count them. */
    private volatile @Nullable Cache<StatementContext, @Nullable Object[]> elementsByContext;

    /** Returns the result of {@link #sortElements} for the same {@code context} object, or null. */
    @Nullable
    Object @Nullable [] findElements(StatementContext context) {
        Cache<StatementContext, @Nullable Object[]> cache = elementsByContext;
        return cache == null ? null : cache.getIfPresent(context);
    }

    @Nullable
    Object[] sortElements(Row array, StatementContext context) {
        @Nullable Object[] elements = array.getValues().clone();
        Arrays.sort(elements, Values::compare);
        Cache<StatementContext, @Nullable Object[]> cache = elementsByContext;
        if (cache == null) {
            cache = CacheBuilder.newBuilder().weakKeys().softValues().build();
            elementsByContext = cache;
        }
        cache.put(context, elements);
        return elements;
    }

    /** Returns null if {@code value} is NULL, or if it is absent and an element is NULL. */
    static @Nullable Boolean searchValue(@Nullable Object[] sortedElements, @Nullable Object value) {
        if (value == null) {
            return null;
        }
        if (Arrays.binarySearch(sortedElements, value, Values::compare) >= 0) {
            return true;
        }
        return Arrays.binarySearch(sortedElements, null, Values::compare) >= 0 ? null : false;
    }
}
