package dev.tidemark.gateway.stage;

import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.change.WriteExpansion;
import dev.tidemark.commit.protocol.ChangedKeys;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.dataflow.source.KeyHashes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the {@link ChangedKeys} of a stage, for the primary key, the unique constraints and, while they are few, the other indexes of each table. A table with a change
 * that it has not seen, or with too many keys, gets none. Not thread-safe.
 */
final class ChangedKeyCollector {
    /** Past this size of all hashes, the table that grows loses its own. */
    private static final long MAX_HEAP_BYTES = 4L * Long.BYTES * KeyHashes.MAX_COUNT;

    private static final long MAX_SCARCE_HEAP_BYTES = 2 << 20;

    /** Past this many updates of a table, only its unique keys keep their hashes. So large a commit is rare, and costs a reader one catch-up. */
    private static final int MAX_INDEXED_UPDATE_COUNT = 1 << 17;

    private final Int2LongOpenHashMap updateCountsByTableId = new Int2LongOpenHashMap();

    /** The list of a table starts with its primary key, and is empty once its keys are unknown. */
    private final Int2ObjectMap<List<ColumnHashes>> hashesByTableId = new Int2ObjectLinkedOpenHashMap<>();

    private long heapBytes;

    /** Its keys have been added. */
    private @Nullable ReadSpec lastScan;

    /** A list has all unique ones first. */
    private record ColumnHashes(List<Integer> columns, boolean isUnique, KeyHashes.Builder builder) {}

    void addUpdate(TableUpdate update, Catalog catalog) {
        List<ColumnHashes> table = getHashes(update.tableId(), catalog);
        if (updateCountsByTableId.addTo(update.tableId(), 1) == MAX_INDEXED_UPDATE_COUNT) {
            truncateHashes(update.tableId(), (int)
                    table.stream().filter(ColumnHashes::isUnique).count());
        }
        for (int index = 0; index < table.size(); index++) {
            ColumnHashes hashes = table.get(index);
            addKey(hashes, index == 0 ? update.key() : KeyCodec.encodeColumns(update.row(), hashes.columns()));
        }
        limitMemory(update.tableId());
    }

    /**
     * Adds the part of {@code changes} in the table {@code tableId}, which a worker has computed from rows of {@code scan}. If that reads the
     * table by primary keys and they insert no key, then those are the keys that change.
     */
    void addEvaluatedChanges(int tableId, EncodedChanges changes, ReadSpec scan, Catalog catalog) {
        List<ColumnHashes> table = getHashes(tableId, catalog);
        if (table.isEmpty()
                || tableId != scan.tableId()
                || changes.newKeyBounds().containsKey(tableId)
                || !WriteExpansion.hasChosenKeys(catalog.getTable(tableId))
                || !(Updates.findPrimaryKeys(scan, catalog.getTable(tableId)) instanceof Set<Bytes> keys)) {
            addUnknownKeys(tableId);
        } else if (!scan.equals(lastScan)) {
            truncateHashes(tableId, 1);
            keys.forEach(key -> addKey(table.getFirst(), key));
            limitMemory(tableId);
            lastScan = scan;
        }
    }

    /** Adds changes of the table {@code tableId} that may have any keys. */
    void addUnknownKeys(int tableId) {
        truncateHashes(tableId, 0);
    }

    /** Forgets all keys unless they take little memory, and returns how many bytes that frees. */
    long discardLargeHashes() {
        long previousBytes = heapBytes;
        if (heapBytes > MAX_SCARCE_HEAP_BYTES) {
            List.copyOf(hashesByTableId.keySet()).forEach(this::addUnknownKeys);
        }
        return previousBytes - heapBytes;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    List<ChangedKeys> listChangedKeys() {
        List<ChangedKeys> result = new ArrayList<>();
        hashesByTableId.forEach((tableId, table) -> {
            for (int index = 0; index < table.size(); index++) {
                KeyHashes.Builder builder = table.get(index).builder();
                heapBytes -= builder.estimateHeapBytes();
                if (builder.build() instanceof KeyHashes hashes) {
                    result.add(new ChangedKeys(tableId, table.get(index).columns(), index == 0, hashes));
                }
                heapBytes += builder.estimateHeapBytes();
            }
        });
        return result;
    }

    private void addKey(ColumnHashes hashes, Bytes key) {
        heapBytes -= hashes.builder().estimateHeapBytes();
        hashes.builder().addKey(key);
        heapBytes += hashes.builder().estimateHeapBytes();
    }

    /** A unique constraint has about as many keys as the primary key, so they end together. */
    private void limitMemory(int tableId) {
        List<ColumnHashes> table = hashesByTableId.get(tableId);
        if (!table.isEmpty()
                && (heapBytes > MAX_HEAP_BYTES || table.getFirst().builder().hasOverflowed())) {
            addUnknownKeys(tableId);
        }
    }

    private void truncateHashes(int tableId, int count) {
        List<ColumnHashes> table = hashesByTableId.computeIfAbsent(tableId, _ -> new ArrayList<>(0));
        while (table.size() > count) {
            heapBytes -= table.removeLast().builder().estimateHeapBytes();
        }
    }

    private List<ColumnHashes> getHashes(int tableId, Catalog catalog) {
        List<ColumnHashes> table = hashesByTableId.get(tableId);
        if (table == null) {
            table = createHashes(catalog.tables().get(tableId), catalog);
            hashesByTableId.put(tableId, table);
        }
        return table;
    }

    /** No other statement reads tables of other kinds by key, or they also change in ways that are not staged. */
    private static List<ColumnHashes> createHashes(@Nullable TableDefinition table, Catalog catalog) {
        List<ColumnHashes> hashes = new ArrayList<>(1);
        if (table != null
                && (table.kind() == TableKind.BASE || table.kind() == TableKind.UNIQUE_KEYS)
                && catalog.hasReached(ClusterVersion.V0_6)) {
            hashes.add(new ColumnHashes(table.primaryKey(), true, new KeyHashes.Builder()));
            table.uniqueConstraints().stream()
                    .filter(constraint -> !constraint.isComputed())
                    .forEach(constraint ->
                            hashes.add(new ColumnHashes(constraint.columns(), true, new KeyHashes.Builder())));
            // A read by equality usually has all columns of an index, or only the first.
            for (List<Integer> key : table.listKeys()) {
                for (List<Integer> columns :
                        key.isEmpty() ? List.<List<Integer>>of() : List.of(key, key.subList(0, 1))) {
                    if (hashes.stream().noneMatch(other -> other.columns().equals(columns))) {
                        hashes.add(new ColumnHashes(List.copyOf(columns), false, new KeyHashes.Builder()));
                    }
                }
            }
        }
        return hashes;
    }
}
