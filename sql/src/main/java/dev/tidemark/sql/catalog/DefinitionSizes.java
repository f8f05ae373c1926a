package dev.tidemark.sql.catalog;

import com.google.common.collect.MapMaker;
import dev.tidemark.core.codec.Codec;
import java.util.Map;

/** Estimates the heap of definitions from their encodings, which include every component. Any thread may call it. */
public final class DefinitionSizes {
    /** Names, types and expressions take a few bytes in an encoding, and one or more objects each on the heap. */
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 12;

    /** By the identity of the definition. */
    private static final Map<Object, Integer> ENCODED_SIZES =
            new MapMaker().weakKeys().makeMap();

    private DefinitionSizes() {}

    public static long estimateHeapBytes(TableDefinition table) {
        return estimateHeapBytes(table, TableDefinition.class);
    }

    public static long estimateHeapBytes(ViewDefinition view) {
        return estimateHeapBytes(view, ViewDefinition.class);
    }

    private static <T> long estimateHeapBytes(T definition, Class<T> type) {
        return (long) HEAP_BYTES_PER_ENCODED_BYTE
                * ENCODED_SIZES.computeIfAbsent(definition, _ -> Codec.of(type).encode(definition).length);
    }
}
