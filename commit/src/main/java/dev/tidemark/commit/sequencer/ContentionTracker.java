package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts conflicts per row, for operators. The sequencer's thread records, and any thread may read. */
final class ContentionTracker {
    private static final int MAX_KEY_COUNT = 4096;
    private static final int REPORTED_KEY_COUNT = 100;

    private final Map<Key, AtomicLong> counts = new ConcurrentHashMap<>();

    private record Key(int tableId, Row values) {}

    void recordConflict(TableDefinition table, Row row) {
        if (counts.size() >= MAX_KEY_COUNT) {
            decay();
        }
        Row values = Row.of(table.primaryKey().stream().map(row::get).toArray());
        counts.computeIfAbsent(new Key(table.id(), values), _ -> new AtomicLong())
                .incrementAndGet();
    }

    /** Halves every count, so that old conflicts fade. */
    void decay() {
        counts.values().removeIf(count -> count.updateAndGet(value -> value / 2) == 0);
    }

    SequencerProtocol.ContendedKeys getMostContended() {
        return new SequencerProtocol.ContendedKeys(counts.entrySet().stream()
                .map(entry -> new SequencerProtocol.ContendedKey(
                        entry.getKey().tableId(),
                        entry.getKey().values(),
                        entry.getValue().get()))
                .sorted(Comparator.comparingLong(SequencerProtocol.ContendedKey::conflictCount)
                        .reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList());
    }
}
