package dev.tidemark.worker.store;

import java.util.concurrent.TimeUnit;

/**
 * Limits the work of a worker that no statement waits for. While small statements are running, all such tasks together get a fixed share of the
 * processors, which doubles with each level of backlog, and grows slowly for as long as they use all of it. A thread priority does not suffice, because the tasks also compete for caches, memory
 * bandwidth, hyperthreads and the disk. Elapsed time is charged, so a task that waits for a processor or for the disk yields more.
 * See journal/background-throttle.md.
 */
public final class BackgroundThrottle extends Throttle {
    private static final double PROCESSOR_SHARE = 1.0 / 32;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A longer slice was a stall of the process or of the disk, which must not stop all tasks for a multiple of its duration. */
    private static final long MAX_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    // The share doubles in this many updates at which it is used up, and halves in that many others. It thus settles a
    // sixth above a steady demand.
    private static final double UPDATES_PER_DOUBLING = 300;
    private static final double UPDATES_PER_HALVING = 50;

    private final int processorCount;

    /** The binary logarithm of the factor by which lasting demand has raised the share. */
    private double demandLevel;

    public BackgroundThrottle(int processorCount) {
        super(SLICE_NANOS, MAX_CHARGED_NANOS, System::nanoTime);
        this.processorCount = processorCount;
    }

    /** Sets the share. Without {@code hasForegroundLoad} there is no limit. One thread calls it about ten times per second. */
    public void updateLimit(boolean hasForegroundLoad, int backlogLevel) {
        demandLevel =
                Math.max(0, demandLevel + (hasPausedTasks() ? 1 / UPDATES_PER_DOUBLING : -1 / UPDATES_PER_HALVING));
        double limit = PROCESSOR_SHARE * processorCount * Math.pow(2, demandLevel + backlogLevel);
        setProcessorLimit(hasForegroundLoad && limit < processorCount ? limit : Double.POSITIVE_INFINITY);
    }
}
