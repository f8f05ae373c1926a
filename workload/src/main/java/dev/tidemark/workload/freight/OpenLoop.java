package dev.tidemark.workload.freight;

import com.google.common.collect.Iterators;
import dev.tidemark.workload.client.ClientLoop;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.SessionLoops;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sessions that run until they are stopped, and record their latencies by request kind. Controlled by one thread. */
final class OpenLoop {
    /** How long after {@link #stopSessions} a backlog is still sent. A dropped request counts with the time that it had waited. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    /** At this rate a loop is under half busy, so that requests rarely queue in it. */
    private static final double REQUESTS_PER_SECOND_PER_LOOP = 10_000;

    private final List<ClientLoop> loops = new ArrayList<>();
    private final SessionLoops sessions = new SessionLoops(Long.MAX_VALUE, DRAIN_TIMEOUT);
    private final LatencyRecorder recorder;
    private final Violations violations;

    OpenLoop(LatencyRecorder recorder, Violations violations) {
        this.recorder = recorder;
        this.violations = violations;
    }

    /** Starts enough loops for {@code requestsPerSecond} short requests, and returns a factory that uses them in turn. */
    ThreadFactory startClientLoops(double requestsPerSecond) {
        int loopCount = Math.clamp(
                (long) Math.ceil(requestsPerSecond / REQUESTS_PER_SECOND_PER_LOOP),
                1,
                Runtime.getRuntime().availableProcessors());
        List<ClientLoop> started =
                Stream.generate(ClientLoop::new).limit(loopCount).toList();
        loops.addAll(started);
        Iterator<ClientLoop> cycle = Iterators.cycle(started);
        return task -> cycle.next().newThread(task);
    }

    /** Starts a session, which owns {@code client} and {@code random} until the sessions are stopped. */
    void startSession(
            ThreadFactory threadFactory,
            RetryingClient client,
            ArrivalSchedule schedule,
            RequestSource source,
            RandomGenerator random) {
        sessions.startSession(threadFactory, schedule, random, () -> {
            RequestSource.Request request = source.createRequest();
            return new SessionLoops.Request(
                    () -> sendRequest(client, request), (intendedNanos, wakeUpDelayNanos, responseNanos) -> {
                        recorder.recordLatency(request.kind(), intendedNanos, responseNanos);
                        if (wakeUpDelayNanos > 0) {
                            recorder.recordWakeUpDelay(intendedNanos, intendedNanos + wakeUpDelayNanos);
                        }
                    });
        });
    }

    /** Ends the schedules, waits for the backlog, and returns the number of scheduled requests that were not sent. */
    long stopSessions() throws SQLException {
        try {
            return sessions.stopSessions();
        } finally {
            loops.forEach(ClientLoop::close);
        }
    }

    private void sendRequest(RetryingClient client, RequestSource.Request request) {
        try {
            request.action().send(client);
        } catch (SQLException e) {
            if (ErrorClass.classifyError(e) != ErrorClass.RETRYABLE) {
                violations.report("unexpected_error", "%s: %s", request.kind().getLabel(), ErrorClass.describeError(e));
            }
        }
    }
}
