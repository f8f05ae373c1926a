package dev.tidemark.gateway.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The small results of reads that reduce the rows of some keys, each at some timestamp: aggregates, whether or not a view stores
 * them, first rows, and packed columns. The changes in a {@link ChangeWindow} move one to the timestamp of its next reader, so a
 * read costs what changed in its group since the previous one, and no request. Any thread may use it.
 */
public final class ResultCache {
    /** The results may take the gateway's memory divided by this. */
    private static final int MEMORY_DIVISOR = 16;

    private static final int MAX_RESULT_BYTES = 256 << 10;
    private static final int ENTRY_BYTES = 320;

    private static final int MAX_FIRST_ROW_COUNT = 128;

    /** With more changes than the cost of its read times this, a result is read again. */
    private static final int MAX_MOVE_COST_FACTOR = 16;

    private static final KeyCondition.Equal ALL_ROWS = new KeyCondition.Equal(List.of(), Set.of(Bytes.EMPTY));

    private final Cache<ReadSpec, Entry> entries;
    private final RecentChanges changes;
    private final LongAdder hitCount = new LongAdder();

    /** @param last for first rows, the row up to which {@code rows} are complete, or null if they are the whole selection */
    private record Result(
            long timestamp, List<Update> rows, @Nullable Row last) {}

    /** Its result is replaced in place while it fits {@link #rowBytes}, which spares the cache a write. */
    private static final class Entry {
        private final long catalogVersion;
        private final long keyBytes;
        private final long rowBytes;
        private volatile Result result;

        Entry(long catalogVersion, long keyBytes, Result result) {
            this.catalogVersion = catalogVersion;
            this.keyBytes = keyBytes;
            this.rowBytes = UpdateBatch.estimateHeapBytes(result.rows()) * 3 / 2;
            this.result = result;
        }
    }

    ResultCache(MemoryPool pool, RecentChanges changes) {
        this.changes = changes;
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(pool.getCapacityBytes() / MEMORY_DIVISOR)
                .<ReadSpec, Entry>weigher(
                        (_, entry) -> Ints.saturatedCast(ENTRY_BYTES + entry.keyBytes + entry.rowBytes))
                .build();
    }

    public long getHitCount() {
        return hitCount.sum();
    }

    /** Returns whether changes can move the result of {@code spec}. Its condition must not be a range. */
    static boolean isCacheable(ReadSpec spec) {
        return switch (spec.reduction()) {
            case ReadSpec.Accumulate accumulate -> accumulate.accumulation().extremeKeyCount() == 0;
            case ReadSpec.TopRows top ->
                top.projection() == null
                        && top.groupColumns().isEmpty()
                        && top.limit()
                                <= (top.isHint() ? ReadSpec.TopRows.MAX_EXACT_HINT_ROW_COUNT : MAX_FIRST_ROW_COUNT);
            case ReadSpec.Packed _ -> true;
            case ReadSpec.Columns _, ReadSpec.Estimate _, ReadSpec.CopyEnd _ -> false;
            case null -> false;
        };
    }

    /**
     * Returns the result of {@code spec}, which must be {@link #isCacheable}, at {@code timestamp}.
     *
     * @param readCost that of {@code opener}, in the unit of {@link RecentChanges}
     * @param opener reads {@code spec}, or more first rows than it asks for, if the cache cannot answer
     */
    UpdateCursor readResult(
            ReadSpec spec,
            long timestamp,
            long readCost,
            RecentChanges.Reader reader,
            Function<ReadSpec, UpdateCursor> opener) {
        return new Lookup(spec, timestamp, readCost, reader, opener).openRows();
    }

    /** Returns the rows of {@code spec}, without its reduction, that changed in a range, or null unless a window has them. */
    @Nullable
    List<Update> findChanges(
            ReadSpec spec, long afterTimestamp, long timestamp, long readCost, RecentChanges.Reader reader) {
        List<Update> updates = changes.findUpdates(
                reader,
                spec.condition() instanceof KeyCondition.Equal equal ? equal : ALL_ROWS,
                afterTimestamp,
                timestamp,
                MAX_MOVE_COST_FACTOR * readCost,
                readCost);
        if (updates != null && !updates.isEmpty()) {
            RowSelector selector = RowSelector.compile(spec);
            updates.removeIf(update -> !selector.matchesFilter(update.row()));
        }
        return updates;
    }

    private final class Lookup {
        private final ReadSpec spec;
        private final long timestamp;
        private final long readCost;
        private final RecentChanges.Reader reader;
        private final Function<ReadSpec, UpdateCursor> opener;

        /** For first rows, it is exact and has one more row, so that most deletions leave enough. */
        private final ReadSpec cachedSpec;

        /** For a stored aggregate, it is the much smaller read of the stored rows. */
        private final ReadSpec key;

        Lookup(
                ReadSpec spec,
                long timestamp,
                long readCost,
                RecentChanges.Reader reader,
                Function<ReadSpec, UpdateCursor> opener) {
            this.spec = spec;
            this.timestamp = timestamp;
            this.readCost = readCost;
            this.reader = reader;
            this.opener = opener;
            cachedSpec = spec.reduction() instanceof ReadSpec.TopRows top
                    ? spec.withReduction(new ReadSpec.TopRows(top.order(), top.limit() + 1, false))
                    : spec;
            key = spec.reduction() instanceof ReadSpec.Accumulate accumulate
                            && accumulate.stored() instanceof ReadSpec.StoredAccumulation stored
                    ? new ReadSpec(stored.accumulationId(), stored.condition(), stored.filter(), null)
                    : cachedSpec;
        }

        UpdateCursor openRows() {
            Entry entry = changes.hasWindow(reader.getTableId()) ? entries.getIfPresent(key) : null;
            if (entry == null || entry.catalogVersion != reader.getCatalogVersion()) {
                return readFromWorkers(null);
            }
            // Moving may wait for the window, and opening a cursor must not.
            return Cursors.defer(Cursors.EMPTY, () -> {
                Result result = moveResult(entry.result);
                if (result == null) {
                    return readFromWorkers(entry);
                }
                hitCount.increment();
                storeResult(entry, result);
                return UpdateCursor.of(result.rows());
            });
        }

        private @Nullable Result moveResult(Result cached) {
            List<Update> updates = findChanges(
                    spec,
                    Math.min(cached.timestamp(), timestamp),
                    Math.max(cached.timestamp(), timestamp),
                    readCost,
                    reader);
            if (updates == null) {
                return null;
            }
            Row last = cached.last();
            if (last != null && !updates.isEmpty() && spec.reduction() instanceof ReadSpec.TopRows top) {
                RowOrder order = new RowOrder(top.order());
                updates.removeIf(update -> order.compare(update.row(), last) > 0);
            }
            if (updates.isEmpty()) {
                return new Result(timestamp, cached.rows(), last);
            }
            List<Update> directed = timestamp > cached.timestamp()
                    ? updates
                    : Lists.transform(updates, update -> new Update(update.row(), -update.diff()));
            List<Update> rows = Updates.applyChanges(spec, cached.rows(), Updates.accumulate(spec, directed));
            if (!(spec.reduction() instanceof ReadSpec.TopRows top)) {
                return new Result(timestamp, rows, null);
            }
            return last != null && rows.size() < top.limit() ? null : selectFirstRows(rows, last, top);
        }

        /** {@code rows} include all up to {@code last}, or else all that the result needs. */
        private Result selectFirstRows(List<Update> rows, @Nullable Row last, ReadSpec.TopRows top) {
            List<Update> first = rows.stream()
                    .sorted(Comparator.comparing(Update::row, new RowOrder(top.order())))
                    .limit(top.limit() + 1)
                    .toList();
            return new Result(
                    timestamp,
                    first,
                    first.size() > top.limit() ? first.getLast().row() : last);
        }

        private UpdateCursor readFromWorkers(@Nullable Entry entry) {
            if (!changes.recordMiss(reader, timestamp, readCost)) {
                return opener.apply(spec);
            }
            UpdateCursor cursor = opener.apply(cachedSpec);
            return Cursors.defer(
                    cursor,
                    () -> Cursors.retainIfSmall(cursor, MAX_RESULT_BYTES, rows -> {
                        Result result = switch (spec.reduction()) {
                            case ReadSpec.TopRows top -> selectFirstRows(rows, null, top);
                            case ReadSpec.Accumulate _ ->
                                new Result(timestamp, Updates.applyChanges(spec, rows, List.of()), null);
                            case null, default -> new Result(timestamp, rows, null);
                        };
                        storeResult(entry, result);
                        return result.rows();
                    }));
        }

        /** Concurrent readers may replace a newer result by an older one, which is as exact. */
        private void storeResult(@Nullable Entry entry, Result result) {
            if (entry != null && entry.result.timestamp() >= timestamp) {
                return;
            }
            long rowBytes = UpdateBatch.estimateHeapBytes(result.rows());
            if (entry != null && rowBytes <= entry.rowBytes) {
                entry.result = result;
            } else if (rowBytes <= MAX_RESULT_BYTES) {
                entries.put(key, new Entry(reader.getCatalogVersion(), key.estimateHeapBytes(), result));
            }
        }
    }
}
