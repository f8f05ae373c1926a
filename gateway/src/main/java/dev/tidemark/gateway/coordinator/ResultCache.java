package dev.tidemark.gateway.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.operator.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The small results of packed and accumulating equality reads, each at some timestamp. The changes in a {@link ChangeWindow}
 * move one to the timestamp of its next reader, so a read of a busy group costs what changed in it since the previous read. Any
 * thread may use it.
 */
final class ResultCache {
    /** The results may take the gateway's memory divided by this. */
    private static final int MEMORY_DIVISOR = 32;

    private static final int MAX_RESULT_BYTES = 256 << 10;
    private static final int ENTRY_BYTES = 768;
    private static final int KEY_BYTES = 64;

    /** An unchanged result gets a newer timestamp this often, so that it stays inside the window. */
    private static final long RENEWAL_MICROS = 200_000;

    private final Cache<ReadSpec, Result> results;

    private record Result(long timestamp, List<Update> rows) {}

    /** Returns the whole rows that changed in one selection if a window has them, and otherwise null. */
    @FunctionalInterface
    interface ChangeReader {
        @Nullable
        List<Update> findChanges(long afterTimestamp, long timestamp);
    }

    ResultCache(MemoryPool pool) {
        results = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(pool.getCapacityBytes() / MEMORY_DIVISOR)
                .weigher(ResultCache::estimateBytes)
                .build();
    }

    /** Returns the result of {@code spec} at {@code timestamp}: from the cache if possible, and otherwise from {@code opener}. */
    UpdateCursor readResult(ReadSpec spec, long timestamp, ChangeReader changeReader, Supplier<UpdateCursor> opener) {
        Result cached = results.getIfPresent(spec);
        List<Update> changes = cached == null
                ? null
                : changeReader.findChanges(
                        Math.min(cached.timestamp(), timestamp), Math.max(cached.timestamp(), timestamp));
        if (cached == null || changes == null) {
            return readAndCache(spec, timestamp, opener.get());
        }
        List<Update> rows = changes.isEmpty()
                ? cached.rows()
                : Updates.applyChanges(
                        spec,
                        cached.rows(),
                        Updates.accumulate(spec, timestamp > cached.timestamp() ? changes : negate(changes)));
        if (timestamp - cached.timestamp() > (changes.isEmpty() ? RENEWAL_MICROS : 0)) {
            results.put(spec, new Result(timestamp, rows));
        }
        return UpdateCursor.of(rows);
    }

    private UpdateCursor readAndCache(ReadSpec spec, long timestamp, UpdateCursor cursor) {
        return Cursors.defer(cursor, () -> {
            UpdateBatch rows = new UpdateBatch(1);
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                rows.addAll(batch);
                if (UpdateBatch.estimateHeapBytes(rows) > MAX_RESULT_BYTES) {
                    return Cursors.concatenate(List.of(UpdateCursor.of(rows), cursor));
                }
            }
            results.put(spec, new Result(timestamp, rows));
            return UpdateCursor.of(rows);
        });
    }

    private static List<Update> negate(List<Update> updates) {
        return Lists.transform(updates, update -> new Update(update.row(), -update.diff()));
    }

    private static int estimateBytes(ReadSpec spec, Result result) {
        long keyBytes = ((KeyCondition.Equal) spec.condition())
                .keys().stream().mapToLong(key -> KEY_BYTES + key.getLength()).sum();
        return Ints.saturatedCast(ENTRY_BYTES + keyBytes + UpdateBatch.estimateHeapBytes(result.rows()));
    }
}
