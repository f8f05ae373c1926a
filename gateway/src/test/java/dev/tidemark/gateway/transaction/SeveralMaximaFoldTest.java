package dev.tidemark.gateway.transaction;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that read several maxima are folded from their refills, while others replace the top rows, in simulated time. */
class SeveralMaximaFoldTest {
    private static final int STATEMENT_COUNT = 60;
    private static final String INSERT_REPORT = """
            INSERT INTO reports
            SELECT %d, (SELECT bid FROM prices ORDER BY bid DESC LIMIT 1), (SELECT ask FROM prices ORDER BY ask DESC LIMIT 1)""";

    /** By commit timestamp, the steps that replay the writes on a model and compare each report with it. */
    private final SortedMap<Long, Consumer<SimulatedClient>> replaySteps = new TreeMap<>();

    private boolean usesTimedIds;

    /** A refill holds the whole table for the lesser row counts, and a range of it for the greater ones. */
    @ParameterizedTest
    @CsvSource({"30, false", "31, false", "700, false", "701, false", "30, true", "31, true", "700, true", "701, true"})
    void reportsHoldTheMaximaAtTheirCommits(int rowCount, boolean usesTimedIds) {
        this.usesTimedIds = usesTimedIds;
        SimulatedPlatform platform = new SimulatedPlatform(rowCount);
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        SimulatedClient owner =
                new SimulatedClient("owner", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        platform.runInBackground(() -> createTables(owner, rowCount));
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        int[] bids = IntStream.range(0, rowCount).toArray();
        int[] asks = bids.clone();
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(2));

        for (int index = 0; index < 24; index++) {
            SimulatedClient client = new SimulatedClient(
                    "client" + index, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
            IntStream reportIds = IntStream.range(index * STATEMENT_COUNT, (index + 1) * STATEMENT_COUNT);
            platform.runInBackground(() -> {
                client.connect();
                reportIds.forEach(reportId -> {
                    if (platform.drawChance(0.15)) {
                        insertReport(client, reportId, bids, asks);
                    } else {
                        updatePrice(
                                client,
                                platform.getRandom()
                                        .ints(3, rowCount - 25, rowCount)
                                        .toArray(),
                                bids,
                                asks);
                    }
                });
            });
        }
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        // Timed ids add mismatches, because a simulated gateway does not poll for the ids that are ahead of the log.
        if (!usesTimedIds) {
            assertThat(cluster.getMetrics().mismatches().count()).isBetween(1.0, 24.0);
        }

        platform.runInBackground(() -> replaySteps.values().forEach(step -> step.accept(owner)));
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }

    /** An open block stands for a request that waits at the sequencer while every row that it carries is lowered. */
    @Test
    void oneRetryMakesTheOtherStaleWritesFoldable() {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        List<SimulatedClient> sessions = IntStream.range(0, 9)
                .mapToObj(index -> new SimulatedClient(
                        "session" + index, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory()))
                .toList();
        SimulatedClient writer = sessions.getLast();
        platform.runInBackground(() -> {
            createTables(writer, 2_000);
            sessions.forEach(SimulatedClient::connect);
            List<Transaction> transactions = IntStream.range(0, 8)
                    .mapToObj(index -> sessions.get(index).runInteractively(INSERT_REPORT.formatted(index)))
                    .toList();
            for (int index = 0; index < transactions.size(); index++) {
                int maximum = 1_900 - 20 * index;
                writer.executeWrite("UPDATE prices SET bid = 0, ask = 0 WHERE id > " + maximum);

                CommitReport report = sessions.get(index).commitInteractively(transactions.get(index));

                assertThat(report.statistics().attemptCount()).isEqualTo(index == 0 ? 2 : 1);
                assertReport(writer, index, maximum, maximum);
            }
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }

    @Test
    void writeReadsOnlyTheMaximaOfAViewThatItUses() {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        SimulatedClient reporter =
                new SimulatedClient("reporter", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        SimulatedClient writer =
                new SimulatedClient("writer", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        platform.runInBackground(() -> {
            createTables(writer, 2_000);
            writer.executeDdl("ALTER TABLE prices ADD COLUMN region int DEFAULT 7");
            writer.executeDdl("CREATE MATERIALIZED VIEW maxima AS"
                    + " SELECT region, max(bid) AS bid, max(ask) AS ask FROM prices GROUP BY region");
            reporter.connect();
            Transaction transaction =
                    reporter.runInteractively("INSERT INTO reports SELECT region, bid, 0 FROM maxima");
            // No carried row would show the new maximum of ask.
            writer.executeWrite("UPDATE prices SET ask = 0 WHERE id > 1900");

            assertThat(reporter.commitInteractively(transaction).statistics().attemptCount())
                    .isOne();
            assertReport(writer, 7, 1_999, 0);
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }

    /** A simulated gateway has no estimates, so it assumes large groups. */
    @Test
    void readsOfLargeGroupsDoNotGrowWithTheirMaxima() throws Exception {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        SimulatedClient reporter =
                new SimulatedClient("reporter", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        List<Integer> callCounts = new ArrayList<>();
        platform.runInBackground(() -> {
            createTables(reporter, 2_000);
            reporter.executeDdl("ALTER TABLE prices ADD COLUMN region int DEFAULT 7");
            reporter.executeDdl("CREATE MATERIALIZED VIEW extremes AS SELECT region, max(bid) a, min(bid) b,"
                    + " max(ask) c, min(ask) d, max(id) e, min(id) f FROM prices GROUP BY region");
            for (String values : List.of("1, a, 0", "2, a + b + c + d + e + f, 0")) {
                int earlierCount = cluster.getWorkerCallCount();
                assertThat(reporter.executeWrite("INSERT INTO reports SELECT " + values + " FROM extremes")
                                .error())
                        .isNull();
                callCounts.add(cluster.getWorkerCallCount() - earlierCount);
            }
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));

        assertThat(callCounts).hasSize(2);
        expectFailure("K112", () -> assertThat(callCounts.getLast()).isLessThanOrEqualTo(2 * callCounts.getFirst()));
    }

    private static void createTables(SimulatedClient owner, int rowCount) {
        owner.executeDdl("CREATE TABLE prices (id int PRIMARY KEY, bid int, ask int)");
        owner.executeDdl("CREATE TABLE reports (id int PRIMARY KEY, bid int, ask int)");
        owner.executeWrite("INSERT INTO prices SELECT n, n, n FROM generate_series(0, %d) n".formatted(rowCount - 1));
    }

    private static void assertReport(SimulatedClient checker, int reportId, int bid, int ask) {
        String sql = "DELETE FROM reports WHERE id = %d AND bid = %d AND ask = %d".formatted(reportId, bid, ask);
        assertThat(checker.executeWrite(sql).results().getFirst().rowCount())
                .as(sql)
                .isOne();
    }

    /** {@code values} are the id, the bid and the ask. */
    private void updatePrice(SimulatedClient client, int[] values, int[] bids, int[] asks) {
        CommitReport report = commitWrite(
                client,
                "UPDATE prices SET bid = %d, ask = %d WHERE id = %d".formatted(values[1], values[2], values[0]));
        replaySteps.put(report.timestamps().getFirst(), _ -> {
            bids[values[0]] = values[1];
            asks[values[0]] = values[2];
        });
    }

    private void insertReport(SimulatedClient client, int reportId, int[] bids, int[] asks) {
        CommitReport report = commitWrite(client, INSERT_REPORT.formatted(reportId));
        replaySteps.put(
                report.timestamps().getFirst(),
                checker -> assertReport(
                        checker,
                        reportId,
                        Arrays.stream(bids).max().orElseThrow(),
                        Arrays.stream(asks).max().orElseThrow()));
    }

    private CommitReport commitWrite(SimulatedClient client, String sql) {
        return client.executeWrite(sql, client.createId(usesTimedIds));
    }
}
