package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.worker.read.PageScheduler.Kind;
import dev.tidemark.worker.store.BackgroundThrottle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each pool has one thread, and a page costs the CPU time that the test assigns to it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PageSchedulerTest {
    private static final long BLOCKER_KEY = 100;
    private static final int NEGLIGIBLE_LEVEL = -24;

    private final BackgroundThrottle throttle = new BackgroundThrottle(8);
    private final BackgroundThrottle writeThrottle = new BackgroundThrottle(8);
    private final ThreadLocal<Long> cpuNanos = ThreadLocal.withInitial(() -> 0L);
    private final PageScheduler scheduler = new PageScheduler(1, throttle, writeThrottle, cpuNanos::get);
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final List<Long> servedKeys = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeScheduler() {
        release.complete(true);
        scheduler.close();
    }

    @Test
    void longScansTakeTurnsWhateverTheirNumberOfPages() {
        makeStatementsLong(1, 2, BLOCKER_KEY);
        blockThread(Kind.SCAN);
        addPages(Kind.SCAN, 1, 4);
        addPages(Kind.SCAN, 2, 2);

        assertThat(runPages(6)).containsExactly(1L, 2L, 1L, 2L, 1L, 1L);
    }

    @Test
    void shortStatementsAndLongCatchUpsAlternate() {
        makeStatementsLong(1, 2, 3);
        blockThread(Kind.PRIORITY);
        List.of(1L, 2L, 3L).forEach(key -> addPages(Kind.PRIORITY, key, 1));
        List.of(11L, 12L, 13L, 14L).forEach(key -> addPages(Kind.WRITE_SCAN, key, 1));

        assertThat(runPages(7)).containsExactly(1L, 11L, 2L, 12L, 3L, 13L, 14L);
    }

    @Test
    void longScanDelaysNeitherShortStatementsNorCatchUps() {
        makeStatementsLong(1, BLOCKER_KEY);
        blockThread(Kind.SCAN);
        addPages(Kind.SCAN, 1, 1);

        runPage(Kind.WRITE_SCAN, 2, 0);
        runPage(Kind.PRIORITY, 1, 0);

        assertThat(servedKeys).isEmpty();
    }

    @Test
    void throttlePausesOnlyLongScansAndStarvesNone() {
        throttle.updateLimit(true, NEGLIGIBLE_LEVEL);
        makeStatementsLong(1);
        runPage(Kind.PRIORITY, 1, PageScheduler.MAX_SHORT_STATEMENT_NANOS);
        runPage(Kind.PRIORITY, 1, PageScheduler.MAX_SHORT_STATEMENT_NANOS);

        Thread bulkThread = runPage(Kind.SCAN, 1, PageScheduler.MAX_SHORT_STATEMENT_NANOS);

        await().until(() -> LockSupport.getBlocker(bulkThread) == throttle);
        assertThat(runPage(Kind.SCAN, 1, 0)).isSameAs(bulkThread);
    }

    @Test
    void scansOfQueriesAndOfWritesShareNeitherThreadsNorThrottle() {
        writeThrottle.updateLimit(true, NEGLIGIBLE_LEVEL);
        makeStatementsLong(1, 2);

        Thread writeThread = runPage(Kind.WRITE_SCAN, 1, PageScheduler.MAX_SHORT_STATEMENT_NANOS);

        await().until(() -> LockSupport.getBlocker(writeThread) == writeThrottle);
        assertThat(runPage(Kind.SCAN, 2, 0)).isNotSameAs(writeThread);
    }

    @Test
    void rejectedPageNeverRuns() {
        blockThread(Kind.PRIORITY);
        addPages(Kind.SCAN, 1, 4096);

        assertThatThrownBy(() -> addPages(Kind.SCAN, 2, 1)).isInstanceOf(RejectedExecutionException.class);

        assertThat(runPages(4096)).containsOnly(1L);
    }

    private void makeStatementsLong(long... keys) {
        for (long key : keys) {
            runPage(Kind.PRIORITY, key, PageScheduler.MAX_SHORT_STATEMENT_NANOS);
        }
        // The thread records the cost of a page before it starts the next.
        runPage(Kind.PRIORITY, 0, 0);
    }

    private Thread runPage(Kind kind, long key, long costNanos) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            cpuNanos.set(cpuNanos.get() + costNanos);
                            return Thread.currentThread();
                        },
                        scheduler.getExecutor(kind, key))
                .join();
    }

    private void blockThread(Kind kind) {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        scheduler.getExecutor(kind, BLOCKER_KEY).execute(() -> {
            start.complete(true);
            release.join();
        });
        start.join();
    }

    private void addPages(Kind kind, long key, int pageCount) {
        IntStream.range(0, pageCount)
                .forEach(_ -> scheduler.getExecutor(kind, key).execute(() -> servedKeys.add(key)));
    }

    private List<Long> runPages(int pageCount) {
        release.complete(true);
        await().until(() -> servedKeys.size() == pageCount);
        return servedKeys;
    }
}
