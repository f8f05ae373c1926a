package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.TaskGroup;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Sessions that send requests at scheduled times, whatever the server's latency. Controlled by one thread. */
final class OpenLoop {
    /** How long after {@link #stopSessions} a backlog is still sent. */
    private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final TaskGroup tasks = new TaskGroup();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final LongAdder unsentCount = new LongAdder();
    private final LatencyRecorder recorder;
    private final Violations violations;
    private volatile long endNanos = Long.MAX_VALUE;

    OpenLoop(LatencyRecorder recorder, Violations violations) {
        this.recorder = recorder;
        this.violations = violations;
    }

    /** Starts a session, which owns {@code client} and {@code random} until the sessions are stopped. */
    void startSession(RetryingClient client, ArrivalSchedule schedule, RequestSource source, RandomGenerator random) {
        tasks.startTask(() -> {
            threads.add(Thread.currentThread());
            while (true) {
                RequestSource.Request request = source.createRequest();
                long intendedNanos = schedule.claimArrivalNanos(random);
                if (!sleepUntil(intendedNanos)) {
                    return;
                }
                sendRequest(client, request);
                recorder.recordLatency(request.kind(), intendedNanos, System.nanoTime());
            }
        });
    }

    /** Returns false if the sessions were stopped before {@code intendedNanos}. */
    private boolean sleepUntil(long intendedNanos) {
        long nowNanos = System.nanoTime();
        boolean idle = nowNanos < intendedNanos;
        for (; intendedNanos <= endNanos; nowNanos = System.nanoTime()) {
            if (nowNanos >= intendedNanos) {
                if (idle) {
                    recorder.recordWakeUpDelay(intendedNanos, nowNanos);
                }
                return true;
            }
            LockSupport.parkNanos(intendedNanos - nowNanos);
        }
        return false;
    }

    /** A request dropped after the drain timeout still enters the histograms, with the time that it had waited. */
    private void sendRequest(RetryingClient client, RequestSource.Request request) {
        if (System.nanoTime() - DRAIN_TIMEOUT_NANOS > endNanos) {
            unsentCount.increment();
            return;
        }
        try {
            request.action().send(client);
        } catch (SQLException e) {
            if (ErrorClass.classifyError(e) != ErrorClass.RETRYABLE) {
                violations.report("unexpected_error", "%s: %s", request.kind().getLabel(), ErrorClass.describeError(e));
            }
        }
    }

    /** Ends the schedules, waits for the backlog, and returns the number of scheduled requests that were not sent. */
    long stopSessions() throws SQLException {
        endNanos = System.nanoTime();
        threads.forEach(LockSupport::unpark);
        tasks.awaitTasks();
        return unsentCount.sum();
    }
}
