package dev.tidemark.gateway.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The planner's statistics. They are measured when a statement needs them, in one partition, which is a uniform sample of its
 * table, and are kept for a short time. So none are stored, and none are far out of date. Any thread may use it.
 */
public final class RowEstimates {
    private static final long MAX_BYTES = 2 << 20;
    private static final int ENTRY_BYTES = 256;

    /** The ages are differences of commit timestamps. The size of a typical key changes more slowly than that of one range. */
    private static final long MAX_COUNT_AGE_MICROS = 1_000_000;

    private static final long MAX_KEY_SIZE_AGE_MICROS = 5_000_000;

    private final Cache<ReadSpec, Entry> entries = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<ReadSpec, Entry>weigher((read, _) -> Ints.saturatedCast(ENTRY_BYTES + read.estimateHeapBytes()))
            .executor(Runnable::run)
            .build();

    private record Entry(long rowCount, long expiryTimestamp) {}

    /** Returns the result of each of {@code reads}, which have a {@link ReadSpec.Estimate}, for the whole table. */
    public Map<ReadSpec, Long> estimateRows(
            Collection<ReadSpec> reads, Supplier<ClusterSource> source, ClusterSnapshot snapshot) {
        int partitionCount = snapshot.topology().getPartitionCount();
        Map<ReadSpec, Long> rowCounts = new HashMap<>();
        Map<ReadSpec, UpdateCursor> cursors = new LinkedHashMap<>();
        try {
            for (ReadSpec read : reads) {
                if (entries.getIfPresent(read) instanceof Entry entry
                        && snapshot.timestamp() < entry.expiryTimestamp()) {
                    rowCounts.put(read, entry.rowCount());
                } else {
                    int partition =
                            Math.floorMod(read.tableId() + read.condition().hashCode(), partitionCount);
                    cursors.computeIfAbsent(
                            read, _ -> source.get().readPartition(read, snapshot.timestamp(), partition));
                }
            }
            cursors.forEach((read, cursor) -> {
                long[] partitionRowCount = {0};
                cursor.drain(update -> partitionRowCount[0] =
                        (Long) Objects.requireNonNull(update.row().get(0)));
                boolean perKey = read.reduction() instanceof ReadSpec.Estimate estimate && estimate.perKey();
                // A partition lists only the keys of which it has a row, so that row stands for no others.
                long rowCount = perKey
                        ? (partitionRowCount[0] - 1) * partitionCount + 2
                        : partitionRowCount[0] * Math.max(2, partitionCount) + 1;
                entries.put(
                        read,
                        new Entry(
                                rowCount,
                                snapshot.timestamp() + (perKey ? MAX_KEY_SIZE_AGE_MICROS : MAX_COUNT_AGE_MICROS)));
                rowCounts.put(read, rowCount);
            });
        } finally {
            cursors.values().forEach(UpdateCursor::close);
        }
        return rowCounts;
    }

    public void discardAll() {
        entries.invalidateAll();
    }
}
