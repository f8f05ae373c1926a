package dev.tidemark.worker.partition;

import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.table.HistoryCheck;
import dev.tidemark.worker.table.RangeRows;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Searches for the stale commits that the apply thread cannot see, because the change or the row that it replaces is in a
 * sorted run. A check retains its layers only while it runs, and omits the changes that have expired by then. Apply thread only. See journal/stale-commit-signal.md.
 */
final class BackgroundChecks {
    /** A stale change is preceded by a write that it missed. The two are compared if they are at most this far apart. */
    private static final long WINDOW_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final ReplicaTasks tasks;
    private final CheckQueue queue;
    private final LongSupplier sinceSupplier;
    private final ObjLongConsumer<StoredTable> staleCommitListener;

    private final List<Stage> uncheckedStages = new ArrayList<>();

    /** The first staged commit of each table whose successors have yet to be checked. */
    private final Map<Integer, Long> stageTimestampsByTableId = new HashMap<>();

    private record Stage(int tableId, long timestamp) {}

    private interface Search {
        /** Returns the timestamp of a stale commit. The layers of {@code check} are complete from {@code since} on. */
        OptionalLong findStaleCommit(HistoryCheck check, long since);
    }

    /**
     * Background threads call both arguments.
     *
     * @param sinceSupplier returns the oldest readable timestamp
     * @param staleCommitListener receives the table and the timestamp of a stale commit
     */
    BackgroundChecks(ReplicaTasks tasks, LongSupplier sinceSupplier, ObjLongConsumer<StoredTable> staleCommitListener) {
        this.tasks = tasks;
        this.queue = new CheckQueue(tasks);
        this.sinceSupplier = sinceSupplier;
        this.staleCommitListener = staleCommitListener;
    }

    /** Any thread may call it. */
    int getQueuedCheckCount() {
        return queue.getCheckCount();
    }

    /**
     * Checks all retained changes of {@code table} up to {@code lastTimestamp}. They may expire at once, so this check retains its layers while
     * it is queued. A replica does that for one entry only.
     */
    void checkHistory(StoredTable table, long lastTimestamp) {
        if (table.hasExactChanges()) {
            HistoryCheck check = new HistoryCheck(table);
            long since = sinceSupplier.getAsLong();
            tasks.executeThrottled(tasks.pools().getCheckPool(), () -> {
                try (check) {
                    check.findInvalidChange(since, lastTimestamp, Long.MAX_VALUE)
                            .ifPresent(timestamp -> staleCommitListener.accept(table, timestamp));
                }
            });
        }
    }

    void recordStage(StoredTable table, long timestamp) {
        uncheckedStages.add(new Stage(table.getId(), timestamp));
        stageTimestampsByTableId.putIfAbsent(table.getId(), timestamp);
    }

    /** Checks the row count of {@code deletion}, and the corrections of its {@code stage} if the history from its snapshot on is retained. */
    void checkRangeDeletion(StoredTable table, RangeDeletion deletion, Manifest.RangeEntry stage) {
        queue.addCheck(() -> {
            try (RangeRows rows = new RangeRows(table, deletion, deletion.timestamp() - 1);
                    HistoryCheck check = new HistoryCheck(table)) {
                long since = sinceSupplier.getAsLong();
                if ((since <= stage.snapshotTimestamp()
                                && check.hasMissedCorrection(
                                        deletion, stage.snapshotTimestamp(), stage.correctionHash()))
                        || (since < deletion.timestamp() && rows.countRows() != deletion.rowCount())) {
                    staleCommitListener.accept(table, deletion.timestamp());
                }
            }
        });
        if (deletion.rowCount() > HistoryCheck.MAX_WINDOW_CHANGE_COUNT) {
            stageTimestampsByTableId.putIfAbsent(table.getId(), deletion.timestamp());
        }
    }

    /** Checks each new stage against the writes before it, and the writes after a stage once its window has ended. */
    void startDueChecks(Map<Integer, StoredTable> tables, long lastTimestamp) {
        if (stageTimestampsByTableId.isEmpty()) {
            return;
        }
        for (Stage stage : uncheckedStages) {
            if (tables.get(stage.tableId()) instanceof StoredTable table) {
                queueSearch(
                        table,
                        (check, since) -> since < stage.timestamp()
                                ? check.findInvalidStage(
                                        Math.max(since, stage.timestamp() - WINDOW_MICROS), stage.timestamp())
                                : OptionalLong.empty());
            }
        }
        uncheckedStages.clear();
        stageTimestampsByTableId.entrySet().removeIf(stage -> {
            long stageTimestamp = stage.getValue();
            boolean isDue = lastTimestamp - stageTimestamp >= WINDOW_MICROS;
            if (isDue && tables.get(stage.getKey()) instanceof StoredTable table) {
                queueSearch(
                        table,
                        (check, since) -> check.findInvalidChange(
                                Math.max(since, stageTimestamp), lastTimestamp, HistoryCheck.MAX_WINDOW_CHANGE_COUNT));
            }
            return isDue;
        });
    }

    private void queueSearch(StoredTable table, Search search) {
        if (table.hasExactChanges()) {
            queue.addCheck(() -> {
                // Compaction never runs ahead of since, so it is read after the layers.
                try (HistoryCheck check = new HistoryCheck(table)) {
                    search.findStaleCommit(check, sinceSupplier.getAsLong())
                            .ifPresent(timestamp -> staleCommitListener.accept(table, timestamp));
                }
            });
        }
    }
}
