package dev.tidemark.gateway.transaction;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the work of large writes whose calls to the workers are slow, in simulated time. */
class SlowSweepTest {
    private static final RequestLimits LIMITS = new RequestLimits(8, 1 << 20, 256);

    private final SimulatedPlatform platform = new SimulatedPlatform(1);
    private final SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
    private final SimulatedClient client =
            new SimulatedClient("client", platform, cluster, LIMITS, new SimulatedHistory());

    @BeforeEach
    void loadHolds() {
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(client::executeDdl);
            client.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(1, 200) AS n");
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(150));
    }

    @Test
    void executionsOfOneUpdateStageTheirRowsOnce() {
        assertThat(countCaughtUpUpdates("id <= 200", "id <= 200")).isZero();
    }

    @Test
    void differentUpdatesOfTheSameRowsStageThemOnce() throws Exception {
        long updateCount = countCaughtUpUpdates("id <= 200", "id <= 201");

        expectFailure(
                "K560", () -> assertThat(updateCount).as("updates caught up").isZero());
    }

    /** They bound the rate of an expiry. It needs one each to count its rows, to stage them, to prepare the stage and to commit. */
    @Test
    void rangeDeletionTakesFourSequentialRoundTrips() throws Exception {
        List<Class<?>> rounds = new ArrayList<>();
        cluster.setCallListener(request -> {
            if (rounds.isEmpty() || rounds.getLast() != request.getClass()) {
                rounds.add(request.getClass());
            }
        });

        platform.runInBackground(() -> assertThat(
                        client.executeWrite("DELETE FROM holds WHERE id <= 100").error())
                .isNull());
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));

        assertThat(rounds).contains(WorkerProtocol.CountRange.class);
        expectFailure("K552", () -> assertThat(rounds).hasSizeLessThanOrEqualTo(4));
    }

    /** Runs one UPDATE for each of {@code conditions} at once. Each takes over 10 s. */
    private long countCaughtUpUpdates(String... conditions) {
        cluster.setShortPageProbability(1);
        List<CommitReport> reports = new ArrayList<>();
        for (int index = 0; index < conditions.length; index++) {
            String sql = "UPDATE holds SET account_id = account_id + 1 WHERE " + conditions[index];
            SimulatedClient writer =
                    new SimulatedClient("writer" + index, platform, cluster, LIMITS, new SimulatedHistory());
            platform.runInBackground(() -> {
                writer.connect();
                reports.add(writer.executeWrite(sql));
            });
        }
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(2));
        assertThat(reports).hasSameSizeAs(conditions).allMatch(report -> report.error() == null);
        return reports.stream()
                .mapToLong(report -> report.statistics().caughtUpUpdateCount())
                .sum();
    }
}
