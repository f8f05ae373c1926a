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
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/**
 * Searches for the stale commits that the apply thread cannot see, because the change or the row that it replaces is in a
 * sorted run. Apply thread only. See journal/stale-commit-signal.md.
 */
final class BackgroundChecks {
    /** A stale change is preceded by a write that it missed. The two are compared if they are at most this far apart. */
    private static final long WINDOW_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final ReplicaTasks tasks;
    private final ObjLongConsumer<StoredTable> staleCommitListener;

    private final List<Stage> uncheckedStages = new ArrayList<>();

    /** The first staged commit of each table whose successors have yet to be checked. */
    private final Map<Integer, Long> stageTimestampsByTableId = new HashMap<>();

    private record Stage(int tableId, long timestamp) {}

    /** A background thread calls {@code staleCommitListener} with the table and the timestamp of a stale commit. */
    BackgroundChecks(ReplicaTasks tasks, ObjLongConsumer<StoredTable> staleCommitListener) {
        this.tasks = tasks;
        this.staleCommitListener = staleCommitListener;
    }

    /** Checks all changes of {@code table} in {@code (since, lastTimestamp]}. */
    void checkHistory(StoredTable table, long since, long lastTimestamp) {
        startCheck(table, check -> check.findInvalidChange(since, lastTimestamp, Long.MAX_VALUE));
    }

    void recordStage(StoredTable table, long timestamp) {
        uncheckedStages.add(new Stage(table.getId(), timestamp));
        stageTimestampsByTableId.putIfAbsent(table.getId(), timestamp);
    }

    /** Checks the row count of {@code deletion}, and the corrections of its {@code stage} if the history from its snapshot on is after {@code since}. */
    void checkRangeDeletion(StoredTable table, RangeDeletion deletion, Manifest.RangeEntry stage, long since) {
        RangeRows rows = new RangeRows(table, deletion, deletion.timestamp() - 1);
        HistoryCheck check = new HistoryCheck(table);
        tasks.executeThrottled(tasks.pools().checks, () -> {
            try (rows;
                    check) {
                if ((stage.snapshotTimestamp() >= since
                                && check.hasMissedCorrection(
                                        deletion, stage.snapshotTimestamp(), stage.correctionHash()))
                        || rows.countRows() != deletion.rowCount()) {
                    staleCommitListener.accept(table, deletion.timestamp());
                }
            }
        });
        if (deletion.rowCount() > HistoryCheck.MAX_WINDOW_CHANGE_COUNT) {
            stageTimestampsByTableId.putIfAbsent(table.getId(), deletion.timestamp());
        }
    }

    /** Checks each new stage against the writes before it, and the writes after a stage once its window has ended. */
    void startDueChecks(Map<Integer, StoredTable> tables, long since, long lastTimestamp) {
        if (stageTimestampsByTableId.isEmpty()) {
            return;
        }
        for (Stage stage : uncheckedStages) {
            long windowStart = Math.max(since, stage.timestamp() - WINDOW_MICROS);
            if (windowStart < stage.timestamp() && tables.get(stage.tableId()) instanceof StoredTable table) {
                startCheck(table, check -> check.findInvalidStage(windowStart, stage.timestamp()));
            }
        }
        uncheckedStages.clear();
        stageTimestampsByTableId.entrySet().removeIf(stage -> {
            long stageTimestamp = stage.getValue();
            boolean isDue = lastTimestamp - stageTimestamp >= WINDOW_MICROS;
            if (isDue && tables.get(stage.getKey()) instanceof StoredTable table) {
                startCheck(
                        table,
                        check -> check.findInvalidChange(
                                Math.max(since, stageTimestamp), lastTimestamp, HistoryCheck.MAX_WINDOW_CHANGE_COUNT));
            }
            return isDue;
        });
    }

    private void startCheck(StoredTable table, Function<HistoryCheck, OptionalLong> search) {
        if (table.hasExactChanges()) {
            HistoryCheck check = new HistoryCheck(table);
            tasks.executeThrottled(tasks.pools().checks, () -> {
                try (check) {
                    search.apply(check).ifPresent(timestamp -> staleCommitListener.accept(table, timestamp));
                }
            });
        }
    }
}
