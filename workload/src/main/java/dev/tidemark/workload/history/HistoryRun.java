package dev.tidemark.workload.history;

import com.google.common.collect.Maps;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.fault.FullDiskPeriod;
import dev.tidemark.workload.fault.StallMonitor;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The state that the sessions of one history run share. Thread-safe.
 *
 * @param otherUserDatabase the same cluster for the second user of {@link Feature#OTHER_USER}
 * @param starvationTimeout the serving time within which repetitions of an operation must get an answer
 * @param counts operations by kind and ending, for example {@code sweep.ok} or {@code split_pipeline.40001}
 * @param latencies microseconds by operation kind
 */
record HistoryRun(
        Database database,
        Database otherUserDatabase,
        HistoryOptions options,
        Duration starvationTimeout,
        HistoryRecorder recorder,
        LockAttempts lockAttempts,
        DelayQueue<ResolvedRequest> resolvedRequests,
        Violations violations,
        StallMonitor stalls,
        FullDiskPeriod fullDisks,
        Map<String, Long> counts,
        Map<String, Histogram> latencies) {
    static final String DISK_FULL = "53100";

    private static final String OTHER_USER = "history_other_user";

    /** Creates {@link #OTHER_USER} if the options need it. */
    static HistoryRun createRun(Database database, HistoryOptions options, Duration starvationTimeout)
            throws SQLException {
        Database otherUserDatabase = database;
        if (options.hasFeature(Feature.OTHER_USER)) {
            try (RetryingClient client = database.openBulkClient()) {
                client.executeAll(
                        List.of("DROP USER IF EXISTS " + OTHER_USER, "CREATE USER " + OTHER_USER + " READ WRITE"));
            }
            otherUserDatabase = new Database(new ClusterUrl(database.getUrl().jdbcUrls(), Map.of("user", OTHER_USER)));
        }
        return new HistoryRun(
                database,
                otherUserDatabase,
                options,
                starvationTimeout,
                new HistoryRecorder(),
                new LockAttempts(options.getRetryTimeout()),
                new DelayQueue<>(),
                new Violations(),
                new StallMonitor(),
                new FullDiskPeriod(),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>());
    }

    /** Returns whether the outcome of a request that was sent at {@code servingTime} may be past its retention. */
    boolean mayHaveExpired(Duration servingTime) {
        return mayHaveElapsed(options.outcomeRetention(), servingTime);
    }

    /** Allows a factor of 2, because the cluster can serve for longer than its clients see commits. */
    boolean mayHaveElapsed(Duration retention, Duration startServingTime) {
        return stalls.getServingTime().minus(startServingTime).compareTo(retention.dividedBy(2)) > 0;
    }

    void recordOperation(Operation.Kind kind, String ending, Duration latency) {
        String label = kind.name().toLowerCase(Locale.ROOT);
        countEnding(label, ending);
        latencies
                .computeIfAbsent(label, _ -> new ConcurrentHistogram(2))
                .recordValue(TimeUnit.MICROSECONDS.convert(latency));
    }

    /** Reports {@code error}, which {@code request} has just received, if it is a 53100 that no fault explains. */
    void checkDiskRefusal(@Nullable SQLException error, long sendNanos, Object request) {
        if (error != null
                && DISK_FULL.equals(Reply.getCause(error))
                && !fullDisks.explainsRefusal(
                        sendNanos, String.valueOf(error.getMessage()).contains("temporary file"))) {
            violations.report("unexpected_error", "%s: %s", ErrorClass.describeError(error), request);
        }
    }

    /** As {@link #checkDiskRefusal}, also for the errors that savepoints rolled back, whose messages are not kept, and for a 40001 of {@code operation}. */
    void checkTransientErrors(Operation operation, Reply reply, long sendNanos, Object request) {
        if (options.hasFeature(Feature.ERROR_CAUSE) && Conflicts.isSpurious(operation, reply)) {
            violations.report("spurious_conflict", "%s: %s", reply.describeReply(), request);
        }
        checkDiskRefusal(reply.error(), sendNanos, request);
        if (reply.results().stream().map(Statements::getEnding).anyMatch(DISK_FULL::equals)
                && !fullDisks.explainsRefusal(sendNanos, true)) {
            violations.report("unexpected_error", "%s after a savepoint: %s", DISK_FULL, request);
        }
    }

    void countEnding(String label, String ending) {
        counts.merge(label + "." + ending, 1L, Long::sum);
    }

    Map<String, LatencySummary> summarizeLatencies(double seconds) {
        return new TreeMap<>(
                Maps.transformValues(latencies, histogram -> LatencySummary.summarize(histogram, seconds)));
    }
}
