package dev.tidemark.core;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Consolidates diffs: sums those of equal elements and drops the zeros. Iterates in insertion order. Not thread-safe. */
public final class Multiset<T> {
    private final Object2LongLinkedOpenHashMap<T> counts = new Object2LongLinkedOpenHashMap<>(2);

    /** Adds {@code diff} to the multiplicity of {@code element} and returns the new multiplicity. */
    public long add(T element, long diff) {
        long count = counts.addTo(element, diff) + diff;
        if (count == 0) {
            counts.removeLong(element);
        }
        return count;
    }

    public long getCount(T element) {
        return counts.getLong(element);
    }

    public int getDistinctCount() {
        return counts.size();
    }

    public boolean isEmpty() {
        return counts.isEmpty();
    }

    /** Returns the oldest element with a non-zero multiplicity, or null if there is none. */
    public @Nullable T findFirst() {
        return counts.isEmpty() ? null : counts.firstKey();
    }

    public void forEach(ObjLongConsumer<T> consumer) {
        counts.object2LongEntrySet().fastForEach(entry -> consumer.accept(entry.getKey(), entry.getLongValue()));
    }
}
