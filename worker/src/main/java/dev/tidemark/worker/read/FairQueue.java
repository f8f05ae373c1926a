package dev.tidemark.worker.read;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A queue whose keys take turns, so that a key with many elements delays another by only one. Not thread-safe. */
final class FairQueue<E> {
    private final SequencedMap<Long, Queue<E>> elementsByKey = new LinkedHashMap<>();

    void add(long key, E element) {
        elementsByKey.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(element);
    }

    @Nullable
    E peek() {
        return elementsByKey.isEmpty()
                ? null
                : elementsByKey.firstEntry().getValue().peek();
    }

    @Nullable
    E poll() {
        Map.Entry<Long, Queue<E>> first = elementsByKey.pollFirstEntry();
        if (first == null) {
            return null;
        }
        E element = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            elementsByKey.put(first.getKey(), first.getValue());
        }
        return element;
    }
}
