package dev.tidemark.gateway.monitor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The totals of the statements that one gateway has completed, by user and text. The rarest are evicted. Any thread may call it. */
public final class StatementStatistics {
    private static final int MAX_TEXT_LENGTH = 8192;
    private static final int ENTRY_OVERHEAD_BYTES = 512;
    private static final long MAX_SIZE_BYTES = 4 << 20;

    private final Cache<Key, Counters> countersByKey = Caffeine.newBuilder()
            .maximumWeight(MAX_SIZE_BYTES)
            // Without a capacity, the cache records frequencies only once it is half full.
            .initialCapacity((int) (MAX_SIZE_BYTES / ENTRY_OVERHEAD_BYTES))
            .<Key, Counters>weigher(
                    (key, _) -> ENTRY_OVERHEAD_BYTES + key.text().length())
            .executor(Runnable::run)
            .build();

    private record Key(String userName, long userId, String text) {}

    private static final class Counters {
        final LongAdder callCount = new LongAdder();
        final LongAdder totalNanos = new LongAdder();
        final LongAccumulator minNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
        final LongAccumulator maxNanos = new LongAccumulator(Math::max, 0);
        final LongAdder rowCount = new LongAdder();
        final LongAdder scannedRowCount = new LongAdder();
        final LongAdder conflictCount = new LongAdder();
        final LongAdder caughtUpUpdateCount = new LongAdder();
    }

    /** {@code conflictCount} is the number of calls that had to catch up with a concurrent write. */
    public record Totals(
            int nodeId,
            String userName,
            long userId,
            String text,
            long callCount,
            long totalNanos,
            long minNanos,
            long maxNanos,
            long rowCount,
            long scannedRowCount,
            long conflictCount,
            long caughtUpUpdateCount) {}

    public void recordCall(Login login, String text, long durationNanos, long rowCount, CommitReport.Statistics work) {
        Counters counters = countersByKey.get(
                new Key(login.userName(), login.userId(), Ascii.truncate(text, MAX_TEXT_LENGTH, "...")),
                _ -> new Counters());
        counters.totalNanos.add(durationNanos);
        counters.minNanos.accumulate(durationNanos);
        counters.maxNanos.accumulate(durationNanos);
        counters.rowCount.add(rowCount);
        counters.scannedRowCount.add(work.scannedRowCount());
        if (work.countConflictingUpdates() > 0) {
            counters.conflictCount.increment();
            counters.caughtUpUpdateCount.add(work.countConflictingUpdates());
        }
        counters.callCount.increment();
    }

    /** {@code userName} is null for all users. */
    List<Totals> listTotals(int nodeId, @Nullable String userName) {
        return countersByKey.asMap().entrySet().stream()
                .filter(entry ->
                        userName == null || userName.equals(entry.getKey().userName()))
                .map(entry -> sumCounters(nodeId, entry.getKey(), entry.getValue()))
                .filter(totals -> totals.callCount() > 0)
                .toList();
    }

    private static Totals sumCounters(int nodeId, Key key, Counters counters) {
        return new Totals(
                nodeId,
                key.userName(),
                key.userId(),
                key.text(),
                counters.callCount.sum(),
                counters.totalNanos.sum(),
                counters.minNanos.get(),
                counters.maxNanos.get(),
                counters.rowCount.sum(),
                counters.scannedRowCount.sum(),
                counters.conflictCount.sum(),
                counters.caughtUpUpdateCount.sum());
    }

    void clear() {
        countersByKey.invalidateAll();
    }
}
