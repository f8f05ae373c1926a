package dev.tidemark.gateway.view;

import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.read.ClusterSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Fetches the changes of a range of timestamps in one round, and serves them to a dataflow that advances through that
 * range one transaction at a time. Every other read goes to the cluster. One thread uses it.
 */
final class HistoryWindow implements DataSource {
    /** A range with more changes is split. A single transaction with more is streamed from the cluster. */
    private static final int MAX_BUFFERED_UPDATE_COUNT = 50_000;

    private static final int MAX_BUFFERED_BYTES = 24 << 20;

    private final DataSource source;
    private final HistoryReader history;
    private final List<ReadSpec> inputs;

    /** The changes by timestamp and table. */
    private final NavigableMap<Long, Map<Integer, List<Update>>> changes = new TreeMap<>();

    private final MemoryContext memory;
    private int updateCount;
    private long sizeBytes;
    private boolean buffered;

    /** Reads changes with their timestamps. */
    @FunctionalInterface
    interface HistoryReader {
        ClusterSource.HistoryCursor readHistory(ReadSpec spec, long afterTimestamp, long timestamp);
    }

    /** {@code inputs} has one spec per table, which selects at least the rows that the dataflow depends on. */
    HistoryWindow(DataSource source, HistoryReader history, List<ReadSpec> inputs, MemoryContext memory) {
        this.memory = memory;
        this.source = source;
        this.history = history;
        this.inputs = inputs;
    }

    /**
     * Loads a range that starts after {@code afterTimestamp} and ends at or before {@code timestamp}.
     *
     * @return the timestamps in it at which an input changed, ascending, followed by its end
     */
    Deque<Long> loadRange(long afterTimestamp, long timestamp) {
        long end = timestamp;
        while (!tryLoad(afterTimestamp, end) && end > afterTimestamp + 1) {
            end = Math.max(afterTimestamp + 1, findMedianTimestamp() - 1);
        }
        if (!buffered) {
            clearChanges();
        }
        Deque<Long> timestamps = new ArrayDeque<>(changes.headMap(end).keySet());
        timestamps.add(end);
        return timestamps;
    }

    /** Returns whether an input changed in the loaded range. */
    boolean hasChanges() {
        return !buffered || !changes.isEmpty();
    }

    private boolean tryLoad(long afterTimestamp, long timestamp) {
        clearChanges();
        List<ClusterSource.HistoryCursor> cursors = inputs.stream()
                .map(spec -> history.readHistory(spec, afterTimestamp, timestamp))
                .toList();
        try {
            for (int index = 0; index < cursors.size(); index++) {
                bufferChanges(inputs.get(index).tableId(), cursors.get(index));
            }
        } finally {
            cursors.forEach(UpdateCursor::close);
        }
        buffered = !isOverfull();
        return buffered;
    }

    private void clearChanges() {
        changes.clear();
        memory.addBytes(-sizeBytes);
        sizeBytes = 0;
        updateCount = 0;
    }

    private boolean isOverfull() {
        return updateCount > MAX_BUFFERED_UPDATE_COUNT || sizeBytes > MAX_BUFFERED_BYTES;
    }

    /** Stops once the buffer is overfull. */
    private void bufferChanges(int tableId, ClusterSource.HistoryCursor cursor) {
        for (List<Update> batch; !isOverfull() && (batch = cursor.next()) != null; ) {
            long batchBytes = UpdateBatch.estimateHeapBytes(batch);
            updateCount += batch.size();
            sizeBytes += batchBytes;
            memory.reserveBytes(batchBytes);
            for (int index = 0; index < batch.size(); index++) {
                changes.computeIfAbsent(cursor.getTimestamps().get(index), _ -> new HashMap<>(2))
                        .computeIfAbsent(tableId, _ -> new ArrayList<>(2))
                        .add(batch.get(index));
            }
        }
    }

    private long findMedianTimestamp() {
        int remaining = updateCount / 2;
        for (Map.Entry<Long, Map<Integer, List<Update>>> entry : changes.entrySet()) {
            remaining -= entry.getValue().values().stream().mapToInt(List::size).sum();
            if (remaining <= 0) {
                return entry.getKey();
            }
        }
        return changes.lastKey();
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return source.read(spec, timestamp);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        if (!buffered) {
            return source.readChanges(spec, afterTimestamp, timestamp);
        }
        RowSelector selector = RowSelector.compile(spec);
        UpdateCursor selected = UpdateCursor.of(changes.subMap(afterTimestamp, false, timestamp, true).values().stream()
                .flatMap(tables -> tables.getOrDefault(spec.tableId(), List.of()).stream())
                .filter(update -> selector.matches(update.row()))
                .toList());
        return spec.reduction() instanceof ReadSpec.Accumulate reduction
                ? new Accumulator(reduction).accumulate(selected)
                : selected;
    }
}
