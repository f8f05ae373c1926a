package dev.tidemark.worker.table;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowReference;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.worker.store.AscendingLookUps;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RetainedLayers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link RowReference} in one replica. It retains their layers, so that no later compaction can discard them. One
 * thread at a time uses it.
 */
public final class ReferencedRows implements AutoCloseable {
    /** Counting each row as at least this size bounds the keys that {@link #sortKeys} holds. */
    private static final int MIN_ROW_BYTES = 32;

    private final StoredTable table;
    private final RowReference reference;
    private final RetainedLayers rowLayers;

    /** Null if the rows are in the order of the primary key, or no index has their order at the timestamp. */
    private final @Nullable RetainedLayers indexLayers;

    /** Apply thread only, while it applies the record of {@code reference}. */
    public ReferencedRows(StoredTable table, RowReference reference) {
        this.table = table;
        this.reference = reference;
        rowLayers = Objects.requireNonNull(table.getKeyspace().retainLayers());
        indexLayers = table.getDerivedKeyspaces().stream()
                .filter(derived -> derived instanceof SecondaryIndex index
                        && index.selector() == null
                        && index.listKeyColumns(table.getDefinition()).equals(reference.keyColumns())
                        && index.keyspace().getCoverage().contains(reference.timestamp()))
                .findFirst()
                .map(index -> index.getKeyspace().retainLayers())
                .orElse(null);
    }

    /** Returns the size of a chunk that takes as much work. */
    public int estimateBytes() {
        return Math.max(reference.byteCount(), MIN_ROW_BYTES * reference.rowCount());
    }

    /** Returns whether the work of deriving the chunk is in proportion to {@link #estimateBytes}. */
    public boolean hasAccessPath() {
        return indexLayers != null
                || reference.keyColumns().equals(table.getDefinition().primaryKey());
    }

    /** Returns the chunks of {@code references}, in no order. Those that have the wrong checksum are missing. */
    public static List<Bytes> deriveChunks(List<ReferencedRows> references) {
        List<Bytes> chunks = new ArrayList<>();
        Map<List<Object>, List<ReferencedRows>> unindexedGroups = new HashMap<>();
        for (ReferencedRows rows : references) {
            RowReference reference = rows.reference;
            if (rows.indexLayers != null) {
                rows.addIndexedChunk(
                        rows.scanEntries(rows.indexLayers, reference.keys(), SecondaryIndex::getPrimaryKey), chunks);
            } else if (rows.hasAccessPath()) {
                rows.addChunk(rows.scanRows(reference.keys()), chunks);
            } else {
                unindexedGroups
                        .computeIfAbsent(List.of(reference.timestamp(), reference.keyColumns()), _ -> new ArrayList<>())
                        .add(rows);
            }
        }
        for (List<ReferencedRows> group : unindexedGroups.values()) {
            NavigableMap<Bytes, byte[]> primaryKeys = group.getFirst()
                    .sortKeys(group.stream().map(rows -> rows.reference).toList());
            for (ReferencedRows rows : group) {
                KeyBounds keys = rows.reference.keys();
                rows.addIndexedChunk(
                        primaryKeys
                                .subMap(keys.minKey(), true, keys.maxKey(), true)
                                .values()
                                .iterator(),
                        chunks);
            }
        }
        return chunks;
    }

    @Override
    public void close() {
        rowLayers.close();
        if (indexLayers != null) {
            indexLayers.close();
        }
    }

    /** Replaces a missing index by one scan for all of {@code group}, which have the timestamp and the key columns of this reference. */
    private NavigableMap<Bytes, byte[]> sortKeys(List<RowReference> group) {
        KeyBounds scanned = reference.primaryKeys();
        for (RowReference other : group) {
            scanned = KeyBounds.extend(
                    KeyBounds.extend(scanned, other.primaryKeys().minKey()),
                    other.primaryKeys().maxKey());
        }
        NavigableMap<Bytes, byte[]> primaryKeys = new TreeMap<>();
        scanRows(scanned).forEachRemaining(encoded -> {
            rowLayers.directory().checkOpen();
            Row row = table.decodeRow(encoded);
            Bytes key = KeyCodec.encodeColumns(row, reference.keyColumns());
            if (group.stream().anyMatch(other -> other.keys().contains(key))) {
                primaryKeys.put(key, table.getDefinition().encodePrimaryKey(row).getArray());
            }
        });
        return primaryKeys;
    }

    private void addIndexedChunk(Iterator<byte[]> primaryKeys, List<Bytes> chunks) {
        AscendingLookUps rows = new AscendingLookUps(rowLayers.openSnapshot(reference.timestamp()));
        // If a damaged index refers to a row that does not exist, the checksum tells whether the chunk is still right.
        addChunk(
                Streams.stream(primaryKeys)
                        .map(rows::get)
                        .filter(Objects::nonNull)
                        .iterator(),
                chunks);
    }

    private void addChunk(Iterator<byte[]> encodedRows, List<Bytes> chunks) {
        Bytes chunk = reference.deriveChunk(Iterators.transform(
                encodedRows, encoded -> table.resizeRow(Row.wrapEncoded(encoded), reference.columnCount())));
        if (chunk != null) {
            chunks.add(chunk);
        }
    }

    private Iterator<byte[]> scanRows(KeyBounds primaryKeys) {
        return scanEntries(rowLayers, primaryKeys, entry -> Objects.requireNonNull(entry.copyValue()));
    }

    /** Returns what {@code extractor} takes from each entry within {@code keys} that exists at the timestamp. */
    private Iterator<byte[]> scanEntries(RetainedLayers layers, KeyBounds keys, Function<Cursor, byte[]> extractor) {
        Cursor cursor = layers.openSnapshot(reference.timestamp()).openCursor();
        return new AbstractIterator<>() {
            private boolean hasEntry = cursor.seek(keys.minKey().getArray());

            @Override
            protected byte @Nullable [] computeNext() {
                while (hasEntry && cursor.compareKey(keys.maxKey().getArray()) <= 0) {
                    byte[] value = cursor.isTombstone() ? null : extractor.apply(cursor);
                    hasEntry = cursor.next();
                    if (value != null) {
                        return value;
                    }
                }
                return endOfData();
            }
        };
    }
}
