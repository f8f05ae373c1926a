package dev.tidemark.gateway.read;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the concurrent readers of one gateway share one pass over the recent changes of a table. A reader that is ahead of a
 * table's {@link ChangeWindow} extends it, for itself and for those that arrive meanwhile.
 *
 * <p>A window costs the table's whole write rate, so it exists only while it saves more than that. Each table has a
 * <em>balance</em>, in fetched updates: a read that the window serves adds its cost, one that it might have served adds a
 * fraction of that, and an extension subtracts its own. Any thread may use it.
 */
final class RecentChanges {
    /** One table's window may take the gateway's memory divided by this. */
    private static final int MEMORY_DIVISOR = 32;

    /** All windows together may take the memory of this many. */
    private static final int MAX_FULL_WINDOW_COUNT = 4;

    /** Windows that turn out not to pay cost at most the reads themselves divided by this. */
    private static final int MISS_DIVISOR = 8;

    private static final long OPENING_BALANCE = 512;
    private static final long MAX_BALANCE = 65_536;

    /** Readers wait for an extension, so a larger one, such as over a sweep, ends the window. */
    private static final long MAX_EXTENSION_UPDATE_COUNT = 32_768;

    /** A window that nobody has extended for this long is discarded. */
    private static final long IDLE_MICROS = 250_000;

    /** A reader waits for the running extension and for the next one, unless the window is replaced meanwhile. */
    private static final int MAX_WAIT_COUNT = 2;

    private final Map<Integer, SharedWindow> windows = new ConcurrentHashMap<>();
    private final MemoryContext memory;
    private final long maxWindowBytes;

    /** One statement's access to the history of one table. */
    interface Reader {
        int getTableId();

        long getCatalogVersion();

        /** Returns the cost, in fetched updates, of a request to all partitions that returns nothing. */
        long getRequestCost();

        /** Waits for the extension that another statement runs, or until this one is cancelled. */
        void awaitCompletion(CompletableFuture<?> extension);

        /** Reads the changes of the whole table with their timestamps. */
        ClusterSource.HistoryCursor readHistory(long afterTimestamp, long timestamp);
    }

    RecentChanges(MemoryPool pool) {
        this.memory = pool.openNonBlockingContext();
        this.maxWindowBytes = pool.getCapacityBytes() / MEMORY_DIVISOR;
    }

    /** Returns false if {@link #findUpdates} would find no window of {@code tableId}, unless one opens meanwhile. */
    boolean hasWindow(int tableId) {
        return windows.get(tableId) instanceof SharedWindow shared && shared.window != null;
    }

    /** Notes a read with {@code readCost} that goes to the workers, and returns whether a window covers what follows it. */
    boolean recordMiss(Reader reader, long timestamp, long readCost) {
        SharedWindow shared = windows.get(reader.getTableId());
        shared = shared != null ? shared : windows.computeIfAbsent(reader.getTableId(), _ -> new SharedWindow());
        shared.addToBalance(Math.ceilDiv(readCost, MISS_DIVISOR));
        ChangeWindow window = shared.prepareWindow(reader.getCatalogVersion(), timestamp);
        return window != null && timestamp >= window.getSince();
    }

    /**
     * Returns the updates in {@code (afterTimestamp, timestamp]} that satisfy {@code condition}, in place of a read with {@code
     * readCost}. It returns null if no window has them, or if they are more than {@code maxCount}.
     */
    @Nullable
    List<Update> findUpdates(
            Reader reader,
            KeyCondition.Equal condition,
            long afterTimestamp,
            long timestamp,
            long maxCount,
            long readCost) {
        SharedWindow shared = windows.get(reader.getTableId());
        ChangeWindow window = shared == null ? null : shared.awaitWindow(reader, afterTimestamp, timestamp);
        List<Update> updates =
                window == null ? null : window.selectUpdates(condition, afterTimestamp, timestamp, maxCount);
        if (shared != null && updates != null) {
            shared.addToBalance(readCost);
        }
        return updates;
    }

    /** Frees the windows that no reader has used shortly before {@code latestTimestamp}. */
    void discardIdleWindows(long latestTimestamp) {
        windows.values().removeIf(shared -> shared.tryClose(latestTimestamp - IDLE_MICROS));
    }

    /** Its monitor guards the replacement of the window and the start and end of an extension. No thread blocks inside it. */
    private final class SharedWindow {
        private volatile @Nullable ChangeWindow window;

        /** The newest timestamp that any reader has asked for. */
        private volatile long requestedTimestamp;

        /** Updated without synchronization, because a lost update only shifts a decision about costs. */
        private volatile long balance;

        /** Completes when the reader that is extending {@link #window} has finished or failed. */
        private @Nullable CompletableFuture<Boolean> extension;

        private boolean isClosed;

        void addToBalance(long amount) {
            long current = balance;
            if (amount < 0 || current < MAX_BALANCE) {
                balance = Math.clamp(current + amount, -MAX_BALANCE, MAX_BALANCE);
            }
        }

        /** Returns the window for readers of that catalog, after opening or replacing it if that is due. */
        @Nullable
        ChangeWindow prepareWindow(long catalogVersion, long timestamp) {
            ChangeWindow current = window;
            if (timestamp > requestedTimestamp
                    || (current == null ? balance >= OPENING_BALANCE : current.getCatalogVersion() < catalogVersion)) {
                current = updateWindow(catalogVersion, timestamp);
            }
            return current != null && current.getCatalogVersion() == catalogVersion ? current : null;
        }

        private synchronized @Nullable ChangeWindow updateWindow(long catalogVersion, long timestamp) {
            if (timestamp - requestedTimestamp > IDLE_MICROS) {
                addToBalance(-Math.max(0, balance));
            }
            requestedTimestamp = Math.max(requestedTimestamp, timestamp);
            ChangeWindow current = window;
            if (current != null
                    && extension == null
                    && (requestedTimestamp - current.getFrontier() > IDLE_MICROS
                            || current.getCatalogVersion() < catalogVersion)) {
                discardWindow();
            }
            if (window == null && balance >= OPENING_BALANCE && !isClosed) {
                window = new ChangeWindow(requestedTimestamp, catalogVersion);
            }
            return window;
        }

        /** Returns a window that has reached {@code timestamp}, or null if there is none that starts by {@code afterTimestamp}. */
        @Nullable
        ChangeWindow awaitWindow(Reader reader, long afterTimestamp, long timestamp) {
            for (int waitCount = 0; ; waitCount++) {
                ChangeWindow current = prepareWindow(reader.getCatalogVersion(), timestamp);
                if (current == null || afterTimestamp < current.getSince()) {
                    return null;
                }
                if (timestamp <= current.getFrontier()) {
                    return current;
                }
                if (waitCount == MAX_WAIT_COUNT) {
                    return null;
                }
                awaitExtension(current, timestamp, reader);
            }
        }

        @SuppressWarnings("ReferenceEquality") // The window must not have been replaced.
        private void awaitExtension(ChangeWindow current, long timestamp, Reader reader) {
            CompletableFuture<Boolean> pending;
            boolean isRunning;
            synchronized (this) {
                if (window != current || timestamp <= current.getFrontier()) {
                    return;
                }
                isRunning = extension != null;
                pending = extension != null ? extension : new CompletableFuture<>();
                extension = pending;
            }
            if (isRunning) {
                reader.awaitCompletion(pending);
                return;
            }
            boolean isExtended = false;
            try {
                isExtended = tryExtend(current, requestedTimestamp, reader);
            } finally {
                finishExtension(isExtended);
                pending.complete(true);
            }
        }

        private synchronized void finishExtension(boolean isExtended) {
            extension = null;
            if (!isExtended) {
                addToBalance(-Math.max(0, balance));
                discardWindow();
            }
        }

        /** Returns false if the changes are too many or no longer retained. While it runs, no other thread changes or replaces {@code extended}. */
        private boolean tryExtend(ChangeWindow extended, long endTimestamp, Reader reader) {
            List<ChangeWindow.Change> changes = new ArrayList<>();
            long byteCount = 0;
            addToBalance(-reader.getRequestCost());
            try (ClusterSource.HistoryCursor cursor = reader.readHistory(extended.getFrontier(), endTimestamp)) {
                for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                    for (int index = 0; index < batch.size(); index++) {
                        changes.add(
                                ChangeWindow.Change.of(cursor.getTimestamps().get(index), batch.get(index)));
                        byteCount += changes.getLast().sizeBytes();
                    }
                    addToBalance(-batch.size());
                    if (balance < 0 || changes.size() > MAX_EXTENSION_UPDATE_COUNT || byteCount > maxWindowBytes) {
                        return false;
                    }
                }
            } catch (SqlException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                return false;
            }
            changes.sort(Comparator.comparingLong(ChangeWindow.Change::timestamp));
            long previousBytes = extended.getSizeBytes();
            long availableBytes = MAX_FULL_WINDOW_COUNT * maxWindowBytes - memory.getUsedBytes() + previousBytes;
            extended.appendChanges(changes, endTimestamp, Math.min(maxWindowBytes, availableBytes));
            memory.addBytes(extended.getSizeBytes() - previousBytes);
            return true;
        }

        /** Returns false if a reader has asked for a later timestamp than {@code idleTimestamp}. */
        synchronized boolean tryClose(long idleTimestamp) {
            if (requestedTimestamp <= idleTimestamp && extension == null) {
                discardWindow();
                isClosed = true;
            }
            return isClosed;
        }

        private void discardWindow() {
            ChangeWindow current = window;
            if (current != null) {
                memory.addBytes(-current.getSizeBytes());
                window = null;
            }
        }
    }
}
