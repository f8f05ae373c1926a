package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The most recent changes, including those that are still being replicated, bounded in bytes.
 *
 * <p>A read by primary key costs one hash look-up per key. Any other read scans the table's changes since its timestamp,
 * which are few for a request that is nearly caught up. A read that the tail cannot answer throws {@link TooLargeException}.
 */
final class Tail {
    /** Bounds the time for which one read can delay other commits. */
    private static final int MAX_SCANNED_COUNT = 16_384;

    /** The heap that a change takes beyond its encoded rows, including their decoded values. */
    private static final int OVERHEAD_BYTES = 320;

    private final Int2ObjectOpenHashMap<TableTail> tables = new Int2ObjectOpenHashMap<>();
    private final ArrayDeque<Version> versions = new ArrayDeque<>();
    private final long startTimestamp;
    private final long maxBytes;
    private long bytes;

    Tail(long startTimestamp, long maxBytes) {
        this.startTimestamp = startTimestamp;
        this.maxBytes = maxBytes;
    }

    void append(long timestamp, TableChanges changes) {
        TableTail table = getTable(changes.tableId());
        for (RowChange change : changes.changes()) {
            Version version = new Version(table, timestamp, change);
            version.previous = table.latestByKey.put(change.key(), version);
            table.versions.addLast(version);
            versions.addLast(version);
            bytes += version.bytes;
        }
        while (bytes > maxBytes) {
            evictOldest();
        }
    }

    /** Notes that the table changed at {@code timestamp} in ways that the tail does not hold. */
    void invalidate(int tableId, long timestamp) {
        getTable(tableId).horizon = timestamp;
    }

    /** Returns whether the row with {@code key} may have changed after {@code afterTimestamp}. */
    boolean mayHaveChanged(int tableId, Bytes key, long afterTimestamp) {
        TableTail table = getTable(tableId);
        Version latest = table.latestByKey.get(key);
        return afterTimestamp < table.horizon || (latest != null && latest.timestamp > afterTimestamp);
    }

    /** Returns the retractions and insertions after {@code afterTimestamp} that {@code spec} selects, ignoring its reduction. */
    List<Update> select(ReadSpec spec, TableDefinition definition, long afterTimestamp) {
        TableTail table = getTable(spec.tableId());
        if (afterTimestamp < table.horizon) {
            throw new TooLargeException();
        }
        Version newest = table.versions.peekLast();
        if (newest == null || newest.timestamp <= afterTimestamp) {
            return List.of();
        }
        Set<Bytes> keys = Updates.findPrimaryKeys(spec, definition);
        return keys == null ? scan(table, spec, afterTimestamp) : lookUp(table, spec, keys, afterTimestamp);
    }

    private static List<Update> lookUp(TableTail table, ReadSpec spec, Set<Bytes> keys, long afterTimestamp) {
        List<Update> updates = new ArrayList<>(0);
        RowSelector selector = null;
        for (Bytes key : keys) {
            Version latest = table.latestByKey.get(key);
            if (latest != null && latest.timestamp > afterTimestamp) {
                Version earliest = latest;
                while (earliest.previous != null && earliest.previous.timestamp > afterTimestamp) {
                    earliest = earliest.previous;
                }
                selector = selector == null ? RowSelector.compile(spec) : selector;
                Updates.addMatches(
                        new RowChange(key, earliest.change.oldRow(), latest.change.newRow()),
                        selector::matchesFilter,
                        updates);
            }
        }
        return updates;
    }

    private static List<Update> scan(TableTail table, ReadSpec spec, long afterTimestamp) {
        List<Update> updates = new ArrayList<>(0);
        Predicate<Row> selector = RowSelector.compile(spec)::matches;
        KeyCondition.Equal equal = spec.condition() instanceof KeyCondition.Equal condition ? condition : null;
        int scannedCount = 0;
        for (Version version : table.versions.reversed()) {
            if (version.timestamp <= afterTimestamp) {
                break;
            }
            if (++scannedCount > MAX_SCANNED_COUNT) {
                throw new TooLargeException();
            }
            if (equal == null || version.hasKeyIn(equal)) {
                Updates.addMatches(version.change, selector, updates);
            }
        }
        return updates;
    }

    private void evictOldest() {
        Version version = versions.removeFirst();
        TableTail table = version.table;
        table.versions.removeFirst();
        table.latestByKey.remove(version.change.key(), version);
        table.horizon = Math.max(table.horizon, version.timestamp);
        version.previous = null;
        bytes -= version.bytes;
    }

    private TableTail getTable(int tableId) {
        return tables.computeIfAbsent(tableId, _ -> new TableTail(startTimestamp));
    }

    private static final class TableTail {
        private final ArrayDeque<Version> versions = new ArrayDeque<>();
        private final Map<Bytes, Version> latestByKey = new HashMap<>();
        /** The tail holds every change after this timestamp. */
        private long horizon;

        TableTail(long horizon) {
            this.horizon = horizon;
        }
    }

    private static final class Version {
        private final TableTail table;
        private final long timestamp;
        private final RowChange change;
        private final int bytes;
        private @Nullable Version previous;
        /** The columns of {@link #oldKey} and {@link #newKey}, which the first scan by those columns computes for later ones. */
        private List<Integer> keyColumns = List.of();

        private @Nullable Bytes oldKey;
        private @Nullable Bytes newKey;

        Version(TableTail table, long timestamp, RowChange change) {
            this.table = table;
            this.timestamp = timestamp;
            this.change = change;
            bytes = OVERHEAD_BYTES + getLength(change.oldRow()) + getLength(change.newRow());
        }

        boolean hasKeyIn(KeyCondition.Equal condition) {
            if (!keyColumns.equals(condition.columns())) {
                keyColumns = condition.columns();
                oldKey = encodeKey(change.oldRow());
                newKey = encodeKey(change.newRow());
            }
            return (oldKey != null && condition.keys().contains(oldKey))
                    || (newKey != null && condition.keys().contains(newKey));
        }

        private @Nullable Bytes encodeKey(@Nullable Row row) {
            return row == null ? null : KeyCodec.encodeColumns(row, keyColumns);
        }

        private static int getLength(@Nullable Row row) {
            return row == null ? 0 : row.getEncoded().length;
        }
    }
}
