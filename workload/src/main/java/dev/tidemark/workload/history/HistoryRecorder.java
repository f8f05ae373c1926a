package dev.tidemark.workload.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.load.SnakeCaseJson;
import java.io.IOException;
import java.io.Writer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Passes events from the sessions to the checker, and tracks the timestamp below which no more can arrive. */
final class HistoryRecorder {
    /** How far below the highest received timestamp an AS OF query may read. Replay stays this far behind. */
    private static final long MAX_AS_OF_AGE_MICROS = 2_000_000;

    /** Sessions block when replay is this far behind. */
    private static final int MAX_QUEUED_EVENTS = 100_000;

    private static final Duration REPLAY_INTERVAL = Duration.ofMillis(20);

    private final BlockingQueue<HistoryEvent> queue = new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS);
    private final AtomicLong highestTimestamp = new AtomicLong();

    private final Map<Object, Long> lowerBounds = new ConcurrentHashMap<>();
    private final Stopwatch anchorAge = Stopwatch.createUnstarted();
    private long anchorTimestamp;
    private volatile boolean closed;
    private volatile boolean replayEnded;

    /** Returns the lower bound of a session's next request. The session must have recorded its earlier events. */
    long beginRequest(Object session) {
        // The entry precedes the read of the bound, so that replay cannot pass the bound in between.
        lowerBounds.putIfAbsent(session, 0L);
        long lowerBound = highestTimestamp.get();
        lowerBounds.put(session, lowerBound);
        return lowerBound;
    }

    /** Declares that {@code session} records no more events below {@code timestamp}. */
    void advanceLowerBound(Object session, long timestamp) {
        lowerBounds.put(session, timestamp);
    }

    long getHighestTimestamp() {
        return highestTimestamp.get();
    }

    void endSession(Object session) {
        lowerBounds.remove(session);
    }

    /**
     * Draws an AS OF timestamp at or below a request's {@code lowerBound}. It is never below a timestamp that was
     * current a few seconds ago, so it follows the initial rows, and its versions are retained whatever clocks do.
     */
    synchronized long drawRecentTimestamp(long lowerBound, RandomGenerator random) {
        if (!anchorAge.isRunning() || anchorAge.elapsed(TimeUnit.MICROSECONDS) > MAX_AS_OF_AGE_MICROS) {
            anchorTimestamp = lowerBound;
            anchorAge.reset().start();
        }
        long maxAge = Math.clamp(lowerBound - anchorTimestamp, 0, random.nextBoolean() ? 1 : MAX_AS_OF_AGE_MICROS);
        return lowerBound - random.nextLong(maxAge + 1);
    }

    /** Records an event whose timestamp no later request may precede. */
    void recordEvent(HistoryEvent event) {
        highestTimestamp.accumulateAndGet(event.timestamp(), Math::max);
        queueEvent(event);
    }

    /** Records an event that does not constrain the order of later requests. */
    void queueEvent(HistoryEvent event) {
        try {
            while (!queue.offer(event, 1, TimeUnit.SECONDS)) {
                checkState(!replayEnded, "replay has ended, so no more events can be recorded");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while recording an event", e);
        }
    }

    /** Declares that no more events will be recorded. */
    void closeHistory() {
        closed = true;
    }

    /** Feeds {@code checker} until the history is closed, and writes each event to {@code output} as a JSON line. */
    void runReplay(HistoryChecker checker, @Nullable Writer output) throws SQLException, IOException {
        try {
            boolean lastBatch;
            do {
                lastBatch = closed;
                long highest = highestTimestamp.get();
                long frontier = lowerBounds.values().stream().reduce(highest, Math::min) - MAX_AS_OF_AGE_MICROS;
                List<HistoryEvent> events = new ArrayList<>();
                queue.drainTo(events);
                for (HistoryEvent event : events) {
                    checker.addEvent(event);
                    if (output != null) {
                        output.append(SnakeCaseJson.MAPPER.writeValueAsString(Map.of(
                                        "type", event.response().getClass().getSimpleName(), "event", event)))
                                .append('\n');
                    }
                }
                checker.replayUntil(frontier);
                Uninterruptibles.sleepUninterruptibly(REPLAY_INTERVAL);
            } while (!lastBatch);
            checker.finishReplay();
        } finally {
            replayEnded = true;
        }
    }
}
