package dev.tidemark.workload.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload run feed}: one consumer of all tables, beside another workload. It needs the same clock as the log leader. */
@Command(
        name = "feed",
        sortOptions = false,
        description = "Follow the changes of all tables, and measure how long after its commit each transaction ends.")
public final class RunFeedCommand implements Callable<Integer> {
    /** That of the publication and of the slot. */
    private static final String NAME = "workload_feed";

    private static final Instant PROTOCOL_EPOCH = Instant.parse("2000-01-01T00:00:00Z");
    private static final int COMMIT_TIME_OFFSET = 18;
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Option(names = "--periods", description = "Periods to measure (default: ${DEFAULT-VALUE}).")
    int periodCount = 6;

    @Option(names = "--period", paramLabel = "SECONDS", description = "Their length (default: ${DEFAULT-VALUE}).")
    int periodSeconds = 10;

    private final Violations violations = new Violations();
    private long lastCommitPosition;

    /** The changes that arrived in one period, and the lag of its transactions. */
    public record Period(long changesPerSecond, long p50LagMillis, long p99LagMillis, long maxLagMillis) {}

    /** The periods of a run, in order. */
    public record FeedReport(List<Period> periods, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            output.println(" changes/s  lag in ms: p50     p99     max");
            periods.forEach(period -> output.printf(
                    "%10d %15d %7d %7d%n",
                    period.changesPerSecond(), period.p50LagMillis(), period.p99LagMillis(), period.maxLagMillis()));
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        checkArgument(periodCount > 0 && periodSeconds > 0, "--periods and --period must be positive");
        ClusterUrl cluster = url.connectToDatabase().getUrl();
        Properties properties = new Properties();
        properties.putAll(cluster.credentials());
        properties.put("replication", "database");
        properties.put("assumeMinServerVersion", "10");
        properties.put("preferQueryMode", "simple");
        List<Period> periods = new ArrayList<>();
        try (Connection connection =
                        DriverManager.getConnection(cluster.jdbcUrls().getLast(), properties);
                Statement statement = connection.createStatement()) {
            dropObjects(statement);
            statement.execute("CREATE PUBLICATION " + NAME + " FOR ALL TABLES");
            statement.execute("SELECT pg_create_logical_replication_slot('" + NAME + "', 'pgoutput')");
            try (PGReplicationStream stream = startStream(connection)) {
                while (periods.size() < periodCount) {
                    periods.add(measurePeriod(stream));
                }
            }
            dropObjects(statement);
        }
        return new FeedReport(periods, violations.getMessages()).printReport(System.out, common.json);
    }

    private static void dropObjects(Statement statement) throws SQLException {
        boolean hasSlot;
        try (ResultSet slots =
                statement.executeQuery("SELECT FROM pg_replication_slots WHERE slot_name = '" + NAME + "'")) {
            hasSlot = slots.next();
        }
        if (hasSlot) {
            statement.execute("DROP_REPLICATION_SLOT " + NAME + " WAIT");
        }
        statement.execute("DROP PUBLICATION IF EXISTS " + NAME);
    }

    private static PGReplicationStream startStream(Connection connection) throws SQLException {
        return connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(NAME)
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", NAME)
                .withStatusInterval(1, TimeUnit.SECONDS)
                .start();
    }

    private Period measurePeriod(PGReplicationStream stream) throws SQLException {
        Histogram lagMillis = new Histogram(SIGNIFICANT_DIGITS);
        long changeCount = 0;
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(periodSeconds);
        while (System.nanoTime() - endNanos < 0) {
            if (!(stream.readPending() instanceof ByteBuffer message)) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                continue;
            }
            byte type = message.get(message.position());
            if (type == 'I' || type == 'U' || type == 'D') {
                changeCount++;
            } else if (type == 'C') {
                Instant commitTime = PROTOCOL_EPOCH.plus(
                        message.getLong(message.position() + COMMIT_TIME_OFFSET), ChronoUnit.MICROS);
                lagMillis.recordValue(Math.max(0, System.currentTimeMillis() - commitTime.toEpochMilli()));
                confirmCommit(stream);
            }
        }
        return new Period(
                changeCount / periodSeconds,
                lagMillis.getValueAtPercentile(50),
                lagMillis.getValueAtPercentile(99),
                lagMillis.getMaxValue());
    }

    private void confirmCommit(PGReplicationStream stream) {
        long position = stream.getLastReceiveLSN().asLong();
        if (position <= lastCommitPosition) {
            violations.report("commit_order", "the commit at %d follows that at %d", position, lastCommitPosition);
        }
        lastCommitPosition = position;
        stream.setFlushedLSN(stream.getLastReceiveLSN());
    }
}
