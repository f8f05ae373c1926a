package dev.tidemark.commit.slot;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;

/** For each valid slot, the timestamp from which each of its tables must stay readable, even if it has been dropped. */
public record HistoryHolds(Map<String, Map<Integer, Long>> timestampsBySlot) {
    public static final HistoryHolds NONE = new HistoryHolds(Map.of());

    /** Returns the oldest readable timestamp of a table, given that of the tables without a hold. */
    public long getTableSince(int tableId, long since) {
        long tableSince = since;
        for (Map<Integer, Long> timestamps : timestampsBySlot.values()) {
            tableSince = Math.min(tableSince, timestamps.getOrDefault(tableId, since));
        }
        return tableSince;
    }

    public boolean holdsTable(int tableId) {
        return getTableSince(tableId, Long.MAX_VALUE) != Long.MAX_VALUE;
    }

    public HistoryHolds withSlot(String slotName, Map<Integer, Long> timestamps) {
        Map<String, Map<Integer, Long>> changed = new TreeMap<>(timestampsBySlot);
        changed.put(slotName, timestamps);
        return new HistoryHolds(changed);
    }

    /** Returns these holds without the history that {@code previous} has already released at {@code since}. */
    public HistoryHolds limitTo(HistoryHolds previous, long since) {
        Map<String, Map<Integer, Long>> limited = new TreeMap<>();
        timestampsBySlot.forEach((slotName, timestamps) -> limited.put(
                slotName,
                previous.coversHolds(slotName, timestamps)
                        ? timestamps
                        : Map.copyOf(Maps.transformEntries(
                                timestamps,
                                (tableId, timestamp) -> Math.max(timestamp, previous.getTableSince(tableId, since))))));
        return new HistoryHolds(limited);
    }

    /** Returns whether the slot already holds all of {@code timestamps}, as it does after a confirmation. */
    private boolean coversHolds(String slotName, Map<Integer, Long> timestamps) {
        return timestampsBySlot.get(slotName) instanceof Map<Integer, Long> held
                && (held.equals(timestamps)
                        || timestamps.entrySet().stream()
                                .allMatch(hold -> held.getOrDefault(hold.getKey(), Long.MAX_VALUE) <= hold.getValue()));
    }
}
