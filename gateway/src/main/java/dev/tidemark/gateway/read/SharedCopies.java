package dev.tidemark.gateway.read;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.gateway.cluster.Platform;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Lets the concurrent readers of one gateway share the corrections of a view's hidden table, whatever the view's shape. Each
 * timestamp's {@link CorrectedCopy} is computed once, from the newest earlier one, so the changes of the inputs pass through the
 * view's joins about once per gateway and not once per reader. Any thread may use it.
 */
public final class SharedCopies {
    /** All corrections together may take the gateway's memory divided by this. */
    private static final int MEMORY_DIVISOR = 16;

    /** Corrections start again from newer stored rows this often, which keeps them few. */
    private static final long PERIOD_MICROS = 250_000;

    /** With fewer reads in a period, each reader's own corrections, which are only those of its keys, cost less. */
    private static final int MIN_PERIOD_READ_COUNT = 8;

    private static final long MAX_AGE_MICROS = 4 * PERIOD_MICROS;
    private static final int MAX_TIMESTAMP_COUNT = 8;

    private final Map<Integer, SharedCopy> copies = new ConcurrentHashMap<>();
    private final Platform platform;
    private final MemoryContext memory;
    private final long maxBytes;
    private final LongAdder hitCount = new LongAdder();

    /** Returns the copy at the reader's timestamp from {@code base}, as {@link CorrectedCopy.Corrector} does. */
    @FunctionalInterface
    interface Computation {
        @Nullable
        CorrectedCopy computeCopy(@Nullable CorrectedCopy base);
    }

    SharedCopies(MemoryPool pool, Platform platform) {
        this.platform = platform;
        memory = pool.openNonBlockingContext();
        maxBytes = pool.getCapacityBytes() / MEMORY_DIVISOR;
    }

    /** Returns the copy {@code copyId} as of {@code timestamp}, or null if the reader must do without it. */
    @Nullable
    CorrectedCopy findCopy(int copyId, long timestamp, Cancellation cancellation, Computation computation) {
        SharedCopy shared = copies.computeIfAbsent(copyId, _ -> new SharedCopy());
        CorrectedCopy copy =
                shared.countRead(timestamp) ? shared.awaitCopy(timestamp, cancellation, computation) : null;
        if (copy != null) {
            hitCount.increment();
        }
        return copy;
    }

    /** Returns how long before its own timestamp a reader may read stored rows. */
    public long getMaxAgeMicros() {
        return copies.isEmpty() ? 0 : MAX_AGE_MICROS;
    }

    long getHitCount() {
        return hitCount.sum();
    }

    /** Frees the copies that no reader has used shortly before {@code latestTimestamp}. */
    void discardIdleCopies(long latestTimestamp) {
        copies.values().removeIf(shared -> shared.tryClose(latestTimestamp - MAX_AGE_MICROS));
    }

    /** No thread blocks inside its monitor. */
    private final class SharedCopy {
        private final NavigableMap<Long, CompletableFuture<Optional<CorrectedCopy>>> results = new TreeMap<>();
        private @Nullable CorrectedCopy newest;

        /** The running computation that starts from the stored progress. */
        private @Nullable CompletableFuture<Optional<CorrectedCopy>> restart;

        private long periodStart;
        private int periodReadCount;
        private boolean wasBusy;
        private long pausedUntilTimestamp;
        private boolean isClosed;

        /** Returns whether a reader at {@code timestamp} should share the copy. */
        synchronized boolean countRead(long timestamp) {
            if (timestamp - periodStart > PERIOD_MICROS) {
                boolean isIdle = timestamp - periodStart > MAX_AGE_MICROS;
                wasBusy = !isIdle && periodReadCount >= MIN_PERIOD_READ_COUNT;
                periodStart = timestamp;
                periodReadCount = 0;
            }
            periodReadCount = Math.min(periodReadCount + 1, MIN_PERIOD_READ_COUNT);
            return (wasBusy || periodReadCount == MIN_PERIOD_READ_COUNT)
                    && timestamp > Math.max(pausedUntilTimestamp, periodStart - PERIOD_MICROS);
        }

        @Nullable
        CorrectedCopy awaitCopy(long timestamp, Cancellation cancellation, Computation computation) {
            while (true) {
                CompletableFuture<Optional<CorrectedCopy>> result;
                CorrectedCopy base = null;
                boolean isOwn = false;
                synchronized (this) {
                    if (newest != null && timestamp - newest.storedTimestamp() > MAX_AGE_MICROS) {
                        setNewest(null);
                    }
                    result = results.getOrDefault(timestamp, newest == null ? restart : null);
                    if (result == null) {
                        isOwn = true;
                        result = new CompletableFuture<>();
                        base = registerComputation(timestamp, result);
                    }
                }
                if (isOwn) {
                    return runComputation(timestamp, base, computation, result);
                }
                platform.awaitCompletion(result, cancellation);
                CorrectedCopy copy = result.resultNow().orElse(null);
                if (copy == null || copy.timestamp() == timestamp) {
                    return copy;
                }
            }
        }

        /** Returns the base of the computation, which is null for a restart. */
        private @Nullable CorrectedCopy registerComputation(
                long timestamp, CompletableFuture<Optional<CorrectedCopy>> result) {
            results.put(timestamp, result);
            if (results.size() > MAX_TIMESTAMP_COUNT) {
                results.pollFirstEntry();
            }
            if (restart == null && (newest == null || timestamp - newest.storedTimestamp() > PERIOD_MICROS)) {
                restart = result;
                return null;
            }
            return newest;
        }

        private @Nullable CorrectedCopy runComputation(
                long timestamp,
                @Nullable CorrectedCopy base,
                Computation computation,
                CompletableFuture<Optional<CorrectedCopy>> result) {
            CorrectedCopy copy = null;
            try {
                copy = computation.computeCopy(base);
                return copy;
            } finally {
                finishComputation(timestamp, base == null, copy);
                result.complete(Optional.ofNullable(copy));
            }
        }

        private synchronized void finishComputation(long timestamp, boolean isRestart, @Nullable CorrectedCopy copy) {
            restart = isRestart ? null : restart;
            long freeBytes = maxBytes - memory.getUsedBytes() + (newest == null ? 0 : newest.sizeBytes());
            if (copy == null || copy.sizeBytes() > freeBytes || isClosed) {
                pausedUntilTimestamp = Math.max(pausedUntilTimestamp, timestamp + PERIOD_MICROS);
                results.clear();
                setNewest(null);
            } else if (newest == null
                    || copy.storedTimestamp() > newest.storedTimestamp()
                    || (copy.storedTimestamp() == newest.storedTimestamp() && timestamp > newest.timestamp())) {
                setNewest(copy);
            }
        }

        synchronized boolean tryClose(long idleTimestamp) {
            if (periodStart <= idleTimestamp) {
                setNewest(null);
                isClosed = true;
            }
            return isClosed;
        }

        private void setNewest(@Nullable CorrectedCopy copy) {
            memory.addBytes((copy == null ? 0 : copy.sizeBytes()) - (newest == null ? 0 : newest.sizeBytes()));
            newest = copy;
        }
    }
}
