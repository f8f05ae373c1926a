package dev.tidemark.gateway.view;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.coordinator.ClusterSource;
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

    private final DataSource source;
    private final HistoryReader history;
    private final List<ReadSpec> inputs;

    /** The changes by timestamp and table. */
    private final NavigableMap<Long, Map<Integer, List<Update>>> changes = new TreeMap<>();

    private boolean buffered;

    /** Reads changes with their timestamps. */
    @FunctionalInterface
    interface HistoryReader {
        ClusterSource.HistoryCursor readHistory(ReadSpec spec, long afterTimestamp, long timestamp);
    }

    /** {@code inputs} has one spec per table, which selects at least the rows that the dataflow depends on. */
    HistoryWindow(DataSource source, HistoryReader history, List<ReadSpec> inputs) {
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
            changes.clear();
        }
        Deque<Long> timestamps = new ArrayDeque<>(changes.headMap(end).keySet());
        timestamps.add(end);
        return timestamps;
    }

    private boolean tryLoad(long afterTimestamp, long timestamp) {
        changes.clear();
        List<ClusterSource.HistoryCursor> cursors = inputs.stream()
                .map(spec -> history.readHistory(spec, afterTimestamp, timestamp))
                .toList();
        int updateCount = 0;
        try {
            for (int index = 0; index < cursors.size() && updateCount <= MAX_BUFFERED_UPDATE_COUNT; index++) {
                updateCount += bufferChanges(
                        inputs.get(index).tableId(), cursors.get(index), MAX_BUFFERED_UPDATE_COUNT - updateCount);
            }
        } finally {
            cursors.forEach(UpdateCursor::close);
        }
        buffered = updateCount <= MAX_BUFFERED_UPDATE_COUNT;
        return buffered;
    }

    /** Stops after more than {@code maxCount} updates, and returns their number. */
    private int bufferChanges(int tableId, ClusterSource.HistoryCursor cursor, int maxCount) {
        int count = 0;
        for (List<Update> batch; count <= maxCount && (batch = cursor.next()) != null; count += batch.size()) {
            for (int index = 0; index < batch.size(); index++) {
                changes.computeIfAbsent(cursor.getTimestamps().get(index), _ -> new HashMap<>(2))
                        .computeIfAbsent(tableId, _ -> new ArrayList<>(2))
                        .add(batch.get(index));
            }
        }
        return count;
    }

    private long findMedianTimestamp() {
        int remaining = MAX_BUFFERED_UPDATE_COUNT / 2;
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
                ? new Accumulator(reduction.accumulation()).accumulate(selected)
                : selected;
    }
}
