package dev.tidemark.workload.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.SessionLoops;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload run logins}: opens many sessions at once, as clients do after a restart, while a few others keep working. */
@Command(
        name = "logins",
        sortOptions = false,
        description = "Open many sessions at once, and measure the UPDATEs of existing sessions meanwhile.")
public final class RunLoginsCommand implements Callable<Integer> {
    private static final int WRITER_COUNT = 12;
    private static final double UPDATES_PER_SECOND = 200;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int SIGNIFICANT_DIGITS = 2;

    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Option(names = "--sessions", description = "Sessions to open (default: ${DEFAULT-VALUE}).")
    int sessionCount = 2500;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "UPDATEs before the logins (default: ${DEFAULT-VALUE}).")
    int warmupSeconds = 15;

    private final Violations violations = new Violations();

    /** A login lasts from the start of all logins to the result of its first query, and {@code updates} are those sent meanwhile. */
    public record LoginReport(LatencySummary logins, LatencySummary updates, List<String> violations)
            implements Report {
        @Override
        public void printFigures(PrintStream output) {
            output.println(LatencySummary.HEADER);
            output.println(logins.formatRow("login"));
            output.println(updates.formatRow("existing sessions"));
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        checkArgument(
                sessionCount > 0 && warmupSeconds >= 0,
                "--sessions must be positive, and --warmup must not be negative");
        Database database = url.connectToDatabase();
        Recorder updateMicros = new Recorder(SIGNIFICANT_DIGITS);
        try (ClientPool pool = new ClientPool(database, TIMEOUT)) {
            SessionLoops writers = startWriters(pool.openClients(WRITER_COUNT, false), updateMicros);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(warmupSeconds));
            updateMicros.reset();
            List<ClientSession> sessions = Stream.generate(() -> database.openSession(TIMEOUT, List.of()))
                    .limit(sessionCount)
                    .toList();
            long startNanos = System.nanoTime();
            Histogram loginMicros = connectSessions(sessions, startNanos);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            writers.stopSessions();
            sessions.forEach(ClientSession::close);
            return new LoginReport(
                            LatencySummary.summarize(loginMicros, seconds),
                            LatencySummary.summarize(updateMicros.getIntervalHistogram(), seconds),
                            violations.getMessages())
                    .printReport(System.out, common.json);
        }
    }

    private SessionLoops startWriters(List<RetryingClient> clients, Recorder micros) throws SQLException {
        clients.getFirst()
                .executeAll(List.of(
                        "DROP TABLE IF EXISTS login_counters",
                        "CREATE TABLE login_counters (id int PRIMARY KEY, total bigint NOT NULL)",
                        "INSERT INTO login_counters SELECT id, 0 FROM generate_series(0, %d) id"
                                .formatted(clients.size() - 1)));
        SessionLoops writers = new SessionLoops(Long.MAX_VALUE, TIMEOUT);
        ArrivalSchedule schedule = ArrivalSchedule.createPoisson(System.nanoTime(), UPDATES_PER_SECOND);
        for (int index = 0; index < clients.size(); index++) {
            RetryingClient client = clients.get(index);
            Sql update = Sql.of("UPDATE login_counters SET total = total + 1 WHERE id = ?", index);
            SessionLoops.Request request = new SessionLoops.Request(
                    () -> violations.checkEquals(
                            "row_count", update, 1, client.write(update).rowCount()),
                    (intendedNanos, _, responseNanos) ->
                            micros.recordValue(TimeUnit.NANOSECONDS.toMicros(responseNanos - intendedNanos)));
            writers.startSession(schedule, new SplittableRandom(common.seed + index), () -> request);
        }
        return writers;
    }

    /** Uses virtual threads, so that the client's share of the handshakes does not keep the writers' threads from a processor. */
    private Histogram connectSessions(List<ClientSession> sessions, long startNanos) {
        Recorder micros = new Recorder(SIGNIFICANT_DIGITS);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (ClientSession session : sessions) {
                threads.execute(() -> {
                    try {
                        session.connectToNextHost(TIMEOUT);
                        session.execute(Sql.of("SELECT 1"));
                        micros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                    } catch (SQLException e) {
                        violations.report("login", "%s (%s)", ErrorClass.describeError(e), e.getCause());
                    }
                });
            }
        }
        return micros.getIntervalHistogram();
    }
}
