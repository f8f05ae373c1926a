package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Lets the concurrent readers of one gateway share one pass over the recent changes of a table. A worker can select the changes
 * of a few keys only by passing over all of them, so without it each reader would cost the table's whole write rate.
 *
 * <p>A reader that is ahead of a table's {@link ChangeWindow} extends it, for itself and for those that arrive meanwhile. The
 * window exists only while readers follow each other closely. Any thread may use it.
 */
final class RecentChanges {
    private static final int MAX_TABLE_COUNT = 16;

    /** One table's window may take the gateway's memory divided by this. */
    private static final int MEMORY_DIVISOR = 32;

    /** A window starts with the second of two reads that are at most this far apart. */
    private static final long START_INTERVAL_MICROS = 20_000;

    /** A window that nobody has extended for this long is discarded. */
    private static final long IDLE_MICROS = 250_000;

    /** The progress of a view with idle inputs is up to 2 s old. */
    private static final long MAX_RANGE_MICROS = 2_500_000;

    /** After a range had too many changes to hold, readers do without a window for this long. */
    private static final long OVERFLOW_PAUSE_MICROS = 2_000_000;

    /** A reader waits for the running extension and for the next one, unless the window is replaced meanwhile. */
    private static final int MAX_WAIT_COUNT = 2;

    private final Map<Integer, SharedWindow> windows = new ConcurrentHashMap<>();
    private final MemoryContext memory;
    private final long maxWindowBytes;

    /** Reads the changes of a whole table with their timestamps. */
    @FunctionalInterface
    interface HistoryReader {
        ClusterSource.HistoryCursor readHistory(long afterTimestamp, long timestamp);
    }

    RecentChanges(MemoryPool pool) {
        this.memory = pool.openContext(Cancellation::new, 0);
        this.maxWindowBytes = pool.getCapacityBytes() / MEMORY_DIVISOR;
    }

    /** Returns the updates of {@code table} in {@code (afterTimestamp, timestamp]} that satisfy {@code condition}, or null if the caller must read them. */
    @Nullable
    List<Update> findUpdates(
            TableDefinition table,
            KeyCondition.Equal condition,
            long afterTimestamp,
            long timestamp,
            HistoryReader history,
            Cancellation cancellation) {
        SharedWindow shared = windows.get(table.id());
        if (shared == null && windows.size() < MAX_TABLE_COUNT) {
            shared = windows.computeIfAbsent(table.id(), _ -> new SharedWindow());
        }
        return shared == null
                ? null
                : shared.findUpdates(
                        table.columns().size(), condition, afterTimestamp, timestamp, history, cancellation);
    }

    /** Frees the windows that no reader has used shortly before {@code latestTimestamp}. */
    void discardIdleWindows(long latestTimestamp) {
        windows.values().removeIf(shared -> shared.tryClose(latestTimestamp - OVERFLOW_PAUSE_MICROS));
    }

    private final class SharedWindow {
        private final ReentrantLock lock = new ReentrantLock();
        private @Nullable ChangeWindow window;
        private int windowColumnCount;

        /** Completes when the reader that is extending {@link #window} has finished or failed. */
        private @Nullable CompletableFuture<Boolean> extension;

        /** The newest timestamp that any reader has asked for. */
        private long requestedTimestamp = Long.MIN_VALUE / 2;

        private long pausedUntilTimestamp;

        @Nullable
        List<Update> findUpdates(
                int columnCount,
                KeyCondition.Equal condition,
                long afterTimestamp,
                long timestamp,
                HistoryReader history,
                Cancellation cancellation) {
            for (int waitCount = 0; waitCount <= MAX_WAIT_COUNT; waitCount++) {
                ChangeWindow current;
                CompletableFuture<Boolean> pending;
                boolean extendsWindow;
                long endTimestamp;
                lock.lock();
                try {
                    current = prepareWindow(columnCount, afterTimestamp, timestamp);
                    if (current == null || afterTimestamp < current.getSince()) {
                        return null;
                    }
                    if (timestamp <= current.getFrontier()) {
                        return current.selectUpdates(condition, afterTimestamp, timestamp);
                    }
                    extendsWindow = extension == null;
                    pending = extension == null ? new CompletableFuture<>() : extension;
                    extension = pending;
                    endTimestamp = requestedTimestamp;
                } finally {
                    lock.unlock();
                }
                if (extendsWindow) {
                    extendWindow(current, endTimestamp, history, pending);
                } else {
                    cancellation.await(pending);
                }
            }
            return null;
        }

        /** Returns false if a reader has asked for a later timestamp than {@code idleTimestamp}. */
        boolean tryClose(long idleTimestamp) {
            lock.lock();
            try {
                if (requestedTimestamp > idleTimestamp || extension != null) {
                    return false;
                }
                discardWindow();
                pausedUntilTimestamp = Long.MAX_VALUE;
                return true;
            } finally {
                lock.unlock();
            }
        }

        /** Returns the window to use, after replacing one that is idle or lacks columns. */
        private @Nullable ChangeWindow prepareWindow(int columnCount, long afterTimestamp, long timestamp) {
            long intervalMicros = timestamp - requestedTimestamp;
            requestedTimestamp = Math.max(requestedTimestamp, timestamp);
            boolean isFarBehind = window != null && requestedTimestamp - window.getFrontier() > 2 * MAX_RANGE_MICROS;
            if (extension == null && (intervalMicros > IDLE_MICROS || isFarBehind || columnCount > windowColumnCount)) {
                discardWindow();
            }
            if (window == null
                    && Math.abs(intervalMicros) <= START_INTERVAL_MICROS
                    && timestamp >= pausedUntilTimestamp) {
                window = new ChangeWindow(timestamp - afterTimestamp <= MAX_RANGE_MICROS ? afterTimestamp : timestamp);
                windowColumnCount = columnCount;
            }
            return columnCount == windowColumnCount ? window : null;
        }

        /** While it runs, no other thread changes or replaces {@code extended}. */
        private void extendWindow(
                ChangeWindow extended, long endTimestamp, HistoryReader history, CompletableFuture<Boolean> pending) {
            List<ChangeWindow.Change> changes = null;
            try {
                changes = readChanges(history, extended.getFrontier(), endTimestamp);
            } finally {
                lock.lock();
                try {
                    extension = null;
                    if (changes == null) {
                        discardWindow();
                        pausedUntilTimestamp = endTimestamp + OVERFLOW_PAUSE_MICROS;
                    } else {
                        long previousBytes = extended.getSizeBytes();
                        extended.appendChanges(changes, endTimestamp);
                        extended.discardChanges(endTimestamp - MAX_RANGE_MICROS, maxWindowBytes);
                        memory.addBytes(extended.getSizeBytes() - previousBytes);
                    }
                } finally {
                    lock.unlock();
                    pending.complete(true);
                }
            }
        }

        /** Returns the changes in ascending order of timestamp, or null if they would not fit a window. */
        private @Nullable List<ChangeWindow.Change> readChanges(
                HistoryReader history, long afterTimestamp, long timestamp) {
            List<ChangeWindow.Change> changes = new ArrayList<>();
            long byteCount = 0;
            try (ClusterSource.HistoryCursor cursor = history.readHistory(afterTimestamp, timestamp)) {
                for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                    for (int index = 0; index < batch.size(); index++) {
                        changes.add(
                                ChangeWindow.Change.of(cursor.getTimestamps().get(index), batch.get(index)));
                        byteCount += changes.getLast().sizeBytes();
                    }
                    if (byteCount > maxWindowBytes) {
                        return null;
                    }
                }
            }
            changes.sort(Comparator.comparingLong(ChangeWindow.Change::timestamp));
            return changes;
        }

        private void discardWindow() {
            if (window != null) {
                memory.addBytes(-window.getSizeBytes());
                window = null;
            }
        }
    }
}
