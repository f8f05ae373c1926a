package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkThrottleTest {
    private static final int PROCESSOR_COUNT = 8;
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final BulkThrottle throttle = new BulkThrottle(PROCESSOR_COUNT, 1, 0);
    private long nowNanos;

    @Test
    void thereIsNoLimitWithoutForegroundLoad() {
        throttle.updateLimit(true, 1, INTERVAL_NANOS);
        throttle.updateLimit(false, 1, 2 * INTERVAL_NANOS);

        assertThat(throttle.getProcessorLimit()).isInfinite();
    }

    /** With an {@code overcommitFactor}, several workers on one machine count the same processors as their own. */
    @ParameterizedTest
    @CsvSource({"0.1, 1, 4", "0.4, 1, 1.6", "0.2, 2, 1.6", "0.9, 1, 1"})
    void limitSettlesAtTheSpareProcessorsOrTheGuaranteedShare(
            double foregroundUtilization, int overcommitFactor, double expectedLimit) {
        updateLimit(foregroundUtilization);
        for (int count = 0; count < 100; count++) {
            double usedCount = throttle.getProcessorLimit();
            throttle.recordCost((long) (usedCount * INTERVAL_NANOS));
            updateLimit(foregroundUtilization + overcommitFactor * usedCount / PROCESSOR_COUNT);
        }

        assertThat(throttle.getProcessorLimit()).isBetween(0.99 * expectedLimit, 1.01 * expectedLimit);
    }

    @ParameterizedTest
    @CsvSource({"2, 1.5", "8, 1.5", "32, 6"})
    void smallWorkerHasTheGuaranteeOfOneWithEightProcessors(int processorCount, double expectedLimit) {
        BulkThrottle scans = new BulkThrottle(processorCount, 1.5, 0);

        scans.updateLimit(true, 1, INTERVAL_NANOS);

        assertThat(scans.getProcessorLimit()).isEqualTo(expectedLimit);
    }

    @Test
    void lastingDemandRaisesTheGuaranteedShareToAQuarter() throws InterruptedException {
        updateLimit(1);
        Thread task = Thread.ofPlatform().daemon().start(() -> {
            Thread thread = Thread.currentThread();
            throttle.pauseAfterSlice(System.nanoTime() + TimeUnit.HOURS.toNanos(1), 0, thread::isInterrupted);
        });
        await().until(throttle::hasPausedTasks);
        for (int count = 0; count < 10_000; count++) {
            updateLimit(1);
        }
        task.interrupt();
        task.join();

        assertThat(throttle.getProcessorLimit()).isEqualTo(PROCESSOR_COUNT / 4.0);
    }

    private void updateLimit(double utilization) {
        nowNanos += INTERVAL_NANOS;
        throttle.updateLimit(true, utilization, nowNanos);
    }
}
