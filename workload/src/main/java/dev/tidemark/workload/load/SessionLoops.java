package dev.tidemark.workload.load;

import dev.tidemark.workload.client.ClientLoop;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sessions that each send one request at a time, at the times of an {@link ArrivalSchedule}. Controlled by one thread. */
public final class SessionLoops {
    private final TaskGroup tasks = new TaskGroup();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final LongAdder unsentCount = new LongAdder();
    private final long drainTimeoutNanos;
    private volatile long endNanos;

    /** Sends a request and checks its response. An exception ends all sessions. */
    public interface Action {
        void send() throws SQLException;
    }

    /** Receives the times of a request, also of one that was dropped after the drain timeout. */
    public interface TimingListener {
        /** {@code wakeUpDelayNanos} is how late an idle session woke up, or 0 if the session had a backlog. */
        void recordTiming(long intendedNanos, long wakeUpDelayNanos, long responseNanos);
    }

    /** A generated request. Generation precedes the intended send time, so it is not part of the latency. */
    public record Request(Action action, TimingListener listener) {}

    /** The schedules end at {@code endNanos}, and their backlog is still sent for {@code drainTimeout}. */
    public SessionLoops(long endNanos, Duration drainTimeout) {
        this.endNanos = endNanos;
        this.drainTimeoutNanos = drainTimeout.toNanos();
    }

    /** Starts a session, whose thread owns {@code requests} and {@code random} until the sessions have ended. */
    public void startSession(ArrivalSchedule schedule, RandomGenerator random, Supplier<Request> requests) {
        startSession(TaskGroup.PLATFORM_THREADS, schedule, random, requests);
    }

    /** Starts a session on a thread from {@code threadFactory}. */
    public void startSession(
            ThreadFactory threadFactory, ArrivalSchedule schedule, RandomGenerator random, Supplier<Request> requests) {
        tasks.startTask(threadFactory, () -> {
            threads.add(Thread.currentThread());
            while (!tasks.hasFailed()) {
                Request request = requests.get();
                long intendedNanos = schedule.claimArrivalNanos(random);
                boolean isIdle = System.nanoTime() < intendedNanos;
                if (!sleepUntil(intendedNanos)) {
                    return;
                }
                long sendNanos = System.nanoTime();
                if (sendNanos - drainTimeoutNanos > endNanos) {
                    unsentCount.increment();
                } else {
                    request.action().send();
                }
                request.listener()
                        .recordTiming(intendedNanos, isIdle ? sendNanos - intendedNanos : 0, System.nanoTime());
            }
        });
    }

    /** Ends the schedules now, and then does the same as {@link #awaitSessions}. */
    public long stopSessions() throws SQLException {
        endNanos = System.nanoTime();
        threads.forEach(LockSupport::unpark);
        return awaitSessions();
    }

    /** Waits for the schedules and their backlog to end, and returns the number of scheduled requests that were not sent. */
    public long awaitSessions() throws SQLException {
        tasks.awaitTasks();
        return unsentCount.sum();
    }

    /** Returns false if the schedules end before {@code intendedNanos}. */
    private boolean sleepUntil(long intendedNanos) {
        while (intendedNanos <= endNanos) {
            if (intendedNanos <= System.nanoTime()) {
                return true;
            }
            ClientLoop.parkUntil(intendedNanos);
        }
        return false;
    }
}
