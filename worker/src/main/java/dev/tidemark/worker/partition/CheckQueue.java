package dev.tidemark.worker.partition;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs the {@link BackgroundChecks} of one replica in order, one at a time. A check only samples for damage, so no write waits for it: a
 * full queue discards its oldest check. Any thread may use it.
 */
final class CheckQueue {
    private static final int MAX_CHECK_COUNT = 1_024;

    private final ReplicaTasks tasks;
    private final Deque<Runnable> checks = new ArrayDeque<>();

    /** Whether the pool has a task that calls {@link #runNextCheck}. */
    private boolean isScheduled;

    CheckQueue(ReplicaTasks tasks) {
        this.tasks = tasks;
    }

    /** {@code check} must retain no layers before it runs, because no budget counts a memtable after its flush. */
    synchronized void addCheck(Runnable check) {
        if (checks.size() == MAX_CHECK_COUNT) {
            checks.removeFirst();
        }
        checks.addLast(check);
        if (!isScheduled) {
            scheduleNextCheck();
        }
    }

    synchronized int getCheckCount() {
        return checks.size();
    }

    private synchronized void scheduleNextCheck() {
        isScheduled = !checks.isEmpty();
        if (isScheduled) {
            tasks.executeThrottled(tasks.pools().getCheckPool(), this::runNextCheck);
        }
    }

    private void runNextCheck() {
        try {
            takeCheck().run();
        } finally {
            scheduleNextCheck();
        }
    }

    private synchronized Runnable takeCheck() {
        return checks.removeFirst();
    }
}
