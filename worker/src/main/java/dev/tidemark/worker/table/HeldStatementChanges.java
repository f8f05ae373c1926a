package dev.tidemark.worker.table;

import com.google.common.collect.MapMaker;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.LayerTasks;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The history of {@link SystemTables#STATEMENT_CHANGES} that is older than the ordinary retention. All published tables share it, so each slot
 * holds all of it but needs only the changes of its own tables. This discards the others, and charges each slot for its own. Any thread may call
 * any method.
 */
public final class HeldStatementChanges {
    /** The id of that history's keyspace. */
    public static final int KEYSPACE_ID = -SystemTables.STATEMENT_CHANGES.id();

    /** A layer is rewritten once no slot needs this share of it. */
    private static final double MIN_GARBAGE_SHARE = 0.25;

    /** The size of the changes by table id, for the layers that have been scanned. */
    private final Map<Layer, Map<Integer, Long>> tableBytesByLayer =
            new MapMaker().weakKeys().makeMap();

    /** Returns the next scan or rewrite of a layer of {@code history}, if one is due. */
    public Keyspace.@Nullable Compaction planTask(Keyspace history, Horizon horizon) {
        for (Layer layer : history.getLayers()) {
            if (layer.getMaxTimestamp() <= horizon.since()
                    && planLayerTask(history, layer, horizon) instanceof Keyspace.Compaction task) {
                return task;
            }
        }
        return null;
    }

    /** Passes {@code consumer} each slot's name and its bytes in each layer of {@code history}. A layer counts once it has been scanned. */
    public void measureSlots(Keyspace history, Horizon horizon, ObjLongConsumer<String> consumer) {
        for (Layer layer : history.getLayers()) {
            if (tableBytesByLayer.get(layer) instanceof Map<Integer, Long> tableBytes) {
                horizon.getHolds().timestampsBySlot().forEach((slotName, timestamps) -> {
                    double share = computeShare(
                            tableBytes,
                            tableId -> timestamps.getOrDefault(tableId, Long.MAX_VALUE) < layer.getMaxTimestamp());
                    consumer.accept(slotName, (long) (share * layer.getByteCount()));
                });
            }
        }
    }

    private Keyspace.@Nullable Compaction planLayerTask(Keyspace history, Layer layer, Horizon horizon) {
        if (!(tableBytesByLayer.get(layer) instanceof Map<Integer, Long> tableBytes)) {
            Map<Integer, Long> counted = new HashMap<>();
            return LayerTasks.planScan(
                    history,
                    layer,
                    entry -> countTableBytes(entry, counted),
                    () -> tableBytesByLayer.put(layer, counted));
        }
        double garbageShare =
                computeShare(tableBytes, tableId -> horizon.getTableSince(tableId) >= layer.getMaxTimestamp());
        return garbageShare < MIN_GARBAGE_SHARE
                ? null
                : LayerTasks.planFilter(
                        history,
                        layer,
                        (long) ((1 - garbageShare) * layer.getByteCount()),
                        entry -> selectNeededRows(entry, horizon));
    }

    /** An entry can have rows of several tables, if one statement has changed equal keys in them. */
    private static byte[] selectNeededRows(Cursor entry, Horizon horizon) {
        ByteWriter needed = new ByteWriter(128);
        DiffList.forEach(entry.readValue(), (row, diff) -> {
            if (horizon.getTableSince(StatementChange.decodeTableId(Row.wrapEncoded(row))) < entry.getTimestamp()) {
                DiffList.write(needed, row, diff);
            }
        });
        return needed.toByteArray();
    }

    private static void countTableBytes(Cursor entry, Map<Integer, Long> tableBytes) {
        DiffList.forEach(
                entry.readValue(),
                (row, _) -> tableBytes.merge(
                        StatementChange.decodeTableId(Row.wrapEncoded(row)), (long) row.length, Long::sum));
    }

    private static double computeShare(Map<Integer, Long> tableBytes, IntPredicate isSelected) {
        long selectedBytes = 0;
        long totalBytes = 0;
        for (Map.Entry<Integer, Long> table : tableBytes.entrySet()) {
            selectedBytes += isSelected.test(table.getKey()) ? table.getValue() : 0;
            totalBytes += table.getValue();
        }
        return (double) selectedBytes / Math.max(1, totalBytes);
    }
}
