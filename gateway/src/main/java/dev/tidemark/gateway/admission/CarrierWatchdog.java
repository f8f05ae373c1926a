package dev.tidemark.gateway.admission;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Keeps long computations from starving other sessions. Virtual threads are not preempted, so as many CPU-bound statements
 * as there are carrier threads would stop all other work, cancel requests included. While a probe thread cannot run, the
 * watchdog adds carriers, which the operating system does preempt. See journal/session-threads.md.
 */
public final class CarrierWatchdog implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 10;

    /** After this many checks without starvation, one added carrier is withdrawn. */
    private static final int CHECKS_PER_DECREMENT = 50;

    /** The scheduler's default maximum pool size. */
    private static final int MAX_PARALLELISM = 256;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("carrier-watchdog").daemon().factory());
    private final AtomicBoolean probeRan = new AtomicBoolean(true);

    // Only the timer's thread uses these.
    private int addedCount;
    private int healthyCheckCount;

    public CarrierWatchdog(MeterRegistry meters) {
        Gauge.builder("tidemark.gateway.carriers", scheduler, VirtualThreadSchedulerMXBean::getParallelism)
                .register(meters);
        timer.scheduleWithFixedDelay(
                this::checkProbe, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkProbe() {
        int parallelism = scheduler.getParallelism();
        int mountedCount = scheduler.getMountedVirtualThreadCount();
        if (!probeRan.getAndSet(false)) {
            healthyCheckCount = 0;
            // With an idle carrier the probe only lacked a core, and more carriers would not help.
            if (mountedCount >= parallelism && parallelism < MAX_PARALLELISM) {
                changeParallelism(1);
            }
        } else if (addedCount > 0 && ++healthyCheckCount >= CHECKS_PER_DECREMENT && mountedCount < parallelism - 1) {
            healthyCheckCount = 0;
            changeParallelism(-1);
        }
        // Submitting a thread also makes the scheduler start the carriers that it may now have.
        Thread.startVirtualThread(() -> probeRan.set(true));
    }

    private void changeParallelism(int difference) {
        scheduler.setParallelism(scheduler.getParallelism() + difference);
        addedCount += difference;
    }

    @Override
    public void close() {
        timer.execute(() -> changeParallelism(-addedCount));
        timer.close();
    }
}
