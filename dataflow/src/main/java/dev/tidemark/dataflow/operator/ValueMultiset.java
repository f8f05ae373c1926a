package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Values;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A sorted multiset of non-null values of one type. Equal values with different representations are separate entries. */
interface ValueMultiset {
    /** Adds {@code diff} copies of {@code value}, and returns the multiset that replaces this one, which may be itself. */
    ValueMultiset add(Object value, long diff, Execution memory);

    @Nullable
    Object findExtreme(boolean greatest);

    /** Returns the number of values that differ under SQL equality. */
    long getDistinctCount();

    /** Passes each value and its count in ascending order, which orders equal values by their encoding. */
    void forEach(ObjLongConsumer<Object> consumer);

    /** Passes the first of each set of equal values in ascending order, with a count of 1. */
    default void forEachDistinct(ObjLongConsumer<Object> consumer) {
        @Nullable Object[] previous = {null};
        forEach((value, _) -> {
            if (Values.compare(previous[0], value) != 0) {
                consumer.accept(value, 1);
            }
            previous[0] = value;
        });
    }
}
