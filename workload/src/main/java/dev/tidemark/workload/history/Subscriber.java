package dev.tidemark.workload.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sums the changes that SUBSCRIBE sends, and records the sum as a read at the timestamps of the stream. It resumes on
 * another gateway after every error and every few seconds, as the manual describes. Confined to one thread.
 */
final class Subscriber implements AutoCloseable {
    private static final List<String> SOURCES = List.of(
            "history_accounts",
            "history_flags",
            "history_totals",
            "history_flagged",
            "history_stored_flags",
            "history_peaks",
            "history_bulk_totals",
            "history_import_totals",
            "(SELECT id, quantity, carrier FROM history_docks)",
            "(SELECT account_id, amount FROM history_audit WHERE account_id <= 40)",
            "(SELECT id, age FROM history_bulk WHERE account_id <= 8)",
            "(SELECT id, balance FROM history_accounts ORDER BY balance, id LIMIT 10)",
            "(SELECT a.group_id, sum(f.weight) FROM history_accounts a JOIN history_flags f ON f.account_id = a.id GROUP BY a.group_id)");

    private static final int METADATA_COLUMN_COUNT = 3;
    private static final int FETCH_SIZE = 200;
    private static final int MAX_RESUMPTION_COUNT = 12;
    private static final long MAX_STREAM_MICROS = 3_000_000;

    /** Replay evaluates the whole source for each recorded read, so reads are at least this far apart. */
    private static final long MIN_READ_INTERVAL_MICROS = 100_000;

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final HistoryRun run;
    private final RandomGenerator random;
    private final BooleanSupplier running;
    private final ClientSession session;

    /** One source, followed across resumptions. */
    private final class Subscription {
        final String source = SOURCES.get(random.nextInt(SOURCES.size()));
        final long lowerBound = run.recorder().beginRequest(Subscriber.this);

        /** The sum of the changes up to {@link #progressTimestamp}, which is 0 before the first progress row. */
        Multiset<List<@Nullable Object>> confirmedRows = HashMultiset.create();

        long progressTimestamp;
        long recordedTimestamp;

        /** The serving time at which a timestamp at or below {@link #progressTimestamp} was the latest. */
        Duration progressServingTime = run.stalls().getServingTime();

        /** Reads one SUBSCRIBE statement to its end. Rows after the last progress row are discarded. */
        void readStream(Statement statement) throws SQLException {
            Duration servingTime = run.stalls().getServingTime();
            long latestTimestamp = run.recorder().getHighestTimestamp();
            String start = progressTimestamp > 0
                    ? "(snapshot false, progress) AS OF " + progressTimestamp
                    : "(progress)" + (random.nextBoolean() ? "" : " AS OF " + lowerBound);
            long endTimestamp = Math.max(latestTimestamp, progressTimestamp) + random.nextLong(1, MAX_STREAM_MICROS);
            ResultSet stream =
                    statement.executeQuery("SUBSCRIBE " + source + " WITH " + start + " UP TO " + endTimestamp);
            Multiset<List<@Nullable Object>> rows = HashMultiset.create(confirmedRows);
            List<List<@Nullable Object>> removedRows = new ArrayList<>();
            long lastTimestamp = progressTimestamp;
            while (stream.next()) {
                long timestamp = stream.getLong("timestamp");
                boolean isProgress = stream.getBoolean("progress");
                if (timestamp < lastTimestamp || (!isProgress && timestamp <= progressTimestamp)) {
                    reportViolation(
                            "timestamp %d follows %d, with progress at %d",
                            timestamp, lastTimestamp, progressTimestamp);
                }
                if (isProgress || (timestamp > lastTimestamp && lastTimestamp > 0)) {
                    finishTimestamp(isProgress ? timestamp : lastTimestamp, rows, removedRows);
                }
                lastTimestamp = timestamp;
                if (isProgress) {
                    confirmedRows = HashMultiset.create(rows);
                    progressTimestamp = timestamp;
                    progressServingTime = timestamp >= latestTimestamp ? servingTime : progressServingTime;
                    run.recorder().advanceLowerBound(Subscriber.this, timestamp);
                } else {
                    List<@Nullable Object> row = ClientResult.readRow(stream, METADATA_COLUMN_COUNT);
                    int diff = stream.getInt("diff");
                    rows.add(row, Math.max(0, diff));
                    removedRows.addAll(Collections.nCopies(Math.max(0, -diff), row));
                }
            }
            if (progressTimestamp < endTimestamp) {
                reportViolation("UP TO %d ended with progress at %d", endTimestamp, progressTimestamp);
            }
        }

        /** Removals are applied last, because the changes of one timestamp have no order. */
        private void finishTimestamp(
                long timestamp, Multiset<List<@Nullable Object>> rows, List<List<@Nullable Object>> removedRows) {
            for (List<@Nullable Object> row : removedRows) {
                if (!rows.remove(row)) {
                    reportViolation("timestamp %d removes the absent row %s", timestamp, row);
                }
            }
            removedRows.clear();
            if (timestamp - recordedTimestamp >= MIN_READ_INTERVAL_MICROS) {
                recordedTimestamp = timestamp;
                run.recorder()
                        .queueEvent(new HistoryEvent(
                                "SUBSCRIBE",
                                System.nanoTime(),
                                lowerBound,
                                timestamp,
                                List.of(Sql.of("SELECT * FROM " + source)),
                                new Response.Read(List.of(new ClientResult(rows.size(), new ArrayList<>(rows))))));
            }
        }

        /** Returns whether the subscription can be resumed after {@code error}. */
        boolean checkError(SQLException error) {
            Duration age = run.stalls().getServingTime().minus(progressServingTime);
            boolean mayHaveExpired = run.mayHaveElapsed(run.options().historyRetention(), progressServingTime);
            boolean isPermanent = ErrorClass.classifyError(error) == ErrorClass.PERMANENT;
            // Without AS OF, the starting timestamp can be past the UP TO that was drawn.
            boolean isEmptyRange = progressTimestamp == 0
                    && "22023".equals(error.getSQLState())
                    && String.valueOf(error.getMessage()).contains("UP TO timestamp");
            if (isPermanent && !isEmptyRange && !(mayHaveExpired && "72000".equals(error.getSQLState()))) {
                reportViolation(
                        "progress at %d, at most %s of serving time ago, and then %s",
                        progressTimestamp, age, ErrorClass.describeError(error));
            }
            return !isPermanent;
        }

        @FormatMethod
        private void reportViolation(String format, Object... arguments) {
            run.violations().report("subscription", "%s: %s", source, String.format(Locale.ROOT, format, arguments));
        }
    }

    Subscriber(HistoryRun run, RandomGenerator random, BooleanSupplier running) {
        this.run = run;
        this.random = random;
        this.running = running;
        session = run.database().openSession(run.options().getSocketTimeout(), List.of());
    }

    /** Follows one random source after another until the run ends. */
    void followSources() {
        while (running.getAsBoolean()) {
            Subscription subscription = new Subscription();
            for (int remaining = random.nextInt(1, MAX_RESUMPTION_COUNT); remaining > 0 && running.getAsBoolean(); ) {
                String label = subscription.progressTimestamp > 0 ? "subscribe_resumed" : "subscribe";
                try {
                    Connection connection = session.connectToAnyHost();
                    connection.setAutoCommit(false);
                    try (Statement statement = connection.createStatement()) {
                        statement.setFetchSize(FETCH_SIZE);
                        subscription.readStream(statement);
                    }
                    run.countEnding(label, "ok");
                    remaining--;
                } catch (SQLException e) {
                    run.countEnding(label, String.valueOf(e.getSQLState()));
                    remaining = subscription.checkError(e) ? remaining : 0;
                    LockSupport.parkNanos(TimeUnit.NANOSECONDS.convert(RETRY_DELAY));
                }
                session.failOver();
            }
        }
    }

    @Override
    public void close() {
        run.recorder().endSession(this);
        session.close();
    }
}
