package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts conflicts per row, for operators. Thread-safe. */
final class ContentionTracker {
    private static final int MAX_KEY_COUNT = 4096;

    /** The limit on the sum of the lengths of the keys. */
    private static final int MAX_KEY_BYTES = 2 * Limits.MAX_ROW_BYTES;

    private static final int REPORTED_KEY_COUNT = 100;

    /** Beyond this many conflicts between two calls of {@link #decayCounts}, it counts a sample, because each count misses the cache. */
    private static final int MAX_EXACT_COUNT = 4096;

    private static final int SAMPLE_WEIGHT = 16;

    private final Map<Key, Counter> counters = new ConcurrentHashMap<>();
    private long keyBytes;

    /** Updated without synchronization, because it only decides when sampling starts. */
    private int exactCount;

    /** Every fold looks one up, and the derived methods of a record are slower. */
    private record Key(int tableId, Bytes primaryKey) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && tableId == key.tableId && primaryKey.equals(key.primaryKey);
        }

        @Override
        public int hashCode() {
            return tableId + primaryKey.hashCode();
        }
    }

    /** {@code values} are those of the primary key. */
    private record Counter(Row values, AtomicLong count) {}

    /** Counts a conflict on the row with {@code primaryKey}, of which {@code row} is any version. */
    void recordConflict(TableDefinition table, Bytes primaryKey, Row row) {
        int weight = 1;
        if (exactCount < MAX_EXACT_COUNT) {
            exactCount++;
        } else if (ThreadLocalRandom.current().nextInt(SAMPLE_WEIGHT) == 0) {
            weight = SAMPLE_WEIGHT;
        } else {
            return;
        }
        Key key = new Key(table.id(), primaryKey);
        if (counters.get(key) instanceof Counter counter) {
            counter.count().addAndGet(weight);
        } else {
            addKey(key, table, row, weight);
        }
    }

    private synchronized void addKey(Key key, TableDefinition table, Row row, int weight) {
        while (counters.size() >= MAX_KEY_COUNT || keyBytes > MAX_KEY_BYTES) {
            halveCounts();
        }
        keyBytes += key.primaryKey().getLength();
        @Nullable Object[] values = new Object[table.primaryKey().size()];
        Arrays.setAll(values, index -> row.get(table.primaryKey().get(index)));
        counters.put(key, new Counter(Row.of(values), new AtomicLong(weight)));
    }

    /** Halves every count, so that old conflicts fade. */
    synchronized void decayCounts() {
        exactCount = 0;
        halveCounts();
    }

    private void halveCounts() {
        counters.values().removeIf(counter -> counter.count().updateAndGet(value -> value / 2) == 0);
        keyBytes = counters.keySet().stream()
                .mapToLong(key -> key.primaryKey().getLength())
                .sum();
    }

    SequencerProtocol.ContendedKeys getMostContended() {
        return new SequencerProtocol.ContendedKeys(counters.entrySet().stream()
                .map(entry -> new SequencerProtocol.ContendedKey(
                        entry.getKey().tableId(),
                        entry.getValue().values(),
                        entry.getValue().count().get()))
                .sorted(Comparator.comparingLong(SequencerProtocol.ContendedKey::conflictCount)
                        .reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList());
    }
}
