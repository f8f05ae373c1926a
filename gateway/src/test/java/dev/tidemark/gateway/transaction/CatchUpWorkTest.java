package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the work of writes by key beside changes of other keys of the same table, which lie between theirs. The sizes are on both sides of
 * each threshold: those of {@link #LIMITS} at 8, 64 and 128 keys, that of a join at 4,096, and that of a read set at 16,384.
 */
class CatchUpWorkTest {
    private static final RequestLimits LIMITS = new RequestLimits(64, 1 << 20, 64 << 10);

    /** With this heap a join keeps the rows of 4,096 keys. */
    private static final long HEAP_BYTES = 80 << 20;

    private static final int[] KEY_COUNTS = {8, 9, 64, 65, 128, 129};

    /** Each {@code #} stands for the keys, as a FROM item with the column {@code k}. */
    private static final String UPSERT =
            "INSERT INTO events SELECT k, k, 1 FROM # ON CONFLICT (id) DO UPDATE SET status = events.status + 1";

    private static final String UPDATE = "UPDATE events SET status = 1 FROM # WHERE id = k";

    private static final List<String> WRITES = List.of(
            UPSERT,
            UPDATE,
            "INSERT INTO events SELECT k, k, 1 FROM # ON CONFLICT (id) DO NOTHING",
            "INSERT INTO events SELECT k, k, 1 FROM # ON CONFLICT (code) DO UPDATE SET status = 1",
            "INSERT INTO events SELECT k, k, 1 FROM # WHERE NOT EXISTS (SELECT FROM events WHERE id = k)",
            "INSERT INTO events SELECT -k, -k, 1 FROM #",
            "INSERT INTO notes SELECT k, k FROM # WHERE k <= 2 * %d",
            "UPDATE events SET status = 1 FROM # WHERE code = k",
            "DELETE FROM events WHERE id IN (SELECT k FROM #)",
            "MERGE INTO events USING # ON id = k WHEN MATCHED THEN UPDATE SET status = 1 WHEN NOT MATCHED THEN INSERT VALUES (k, k, 1)");

    /** A simulated cluster of the latest version. Its table has the first {@code storedCount} even keys. */
    private record Fixture(SimulatedPlatform platform, SimulatedCluster cluster) {
        static void runScript(long seed, int storedCount, Consumer<Fixture> script) {
            SimulatedPlatform platform = new SimulatedPlatform(seed);
            Fixture fixture = new Fixture(platform, new SimulatedCluster(platform, 16 << 20));
            fixture.cluster.getStore().enableExactChangeCounts();
            platform.runInBackground(() -> {
                SimulatedClient client = fixture.createClient("administrator");
                client.executeDdl("CREATE TABLE events (id bigint PRIMARY KEY, code bigint UNIQUE, status int)");
                client.executeDdl("CREATE TABLE notes (id bigint PRIMARY KEY, event_id bigint REFERENCES events)");
                client.raiseVersion();
                checkCommit(
                        client.executeWrite("INSERT INTO events SELECT k, k, 0 FROM " + formatKeys(2, 2, storedCount)));
                script.accept(fixture);
            });
            platform.runUntilIdle(TimeUnit.MINUTES.toNanos(10));
        }

        SimulatedClient createClient(String name) {
            SimulatedGateway gateway = new SimulatedGateway(platform, cluster, LIMITS, new HashMap<>());
            gateway.setHeapBytes(HEAP_BYTES);
            SimulatedClient client = new SimulatedClient(
                    name, platform, cluster, gateway, new SimulatedHistory(), OperationSource.TABLES);
            client.connect();
            return client;
        }
    }

    static List<String> listWrites() {
        return WRITES;
    }

    @ParameterizedTest
    @MethodSource("listWrites")
    void workDoesNotGrowWithChangesOfOtherKeys(String write) {
        for (int keyCount : KEY_COUNTS) {
            checkWork(write, keyCount, keyCount / 2, 1_500);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4_000, 7_000, 17_000})
    void workOfLargeJoinDoesNotGrowWithChangesOfOtherKeys(int keyCount) {
        checkWork(UPDATE, keyCount, 200, 2 * keyCount / 3);
    }

    @Test
    void largeJoinCatchesUpOnItsOwnKeys() {
        Fixture.runScript(1, 200, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            SimulatedClient writer = fixture.createClient("writer");
            Transaction transaction = batch.runInteractively(UPDATE.replace("#", formatKeys(2, 2, 17_000)));
            // The first key was loaded, and the last one looked up. The row count stays the same.
            checkCommit(writer.executeWrite("UPDATE events SET id = 34000 WHERE id = 2"));

            CommitReport report = checkCommit(batch.commitInteractively(transaction));

            assertThat(report.statistics().caughtUpUpdateCount()).isPositive();
            assertThat(writer.executeWrite("DELETE FROM events WHERE status = 1")
                            .results()
                            .getFirst()
                            .rowCount())
                    .isEqualTo(200);
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                UPSERT,
                UPDATE,
                "INSERT INTO events SELECT -k, -k, 1 FROM #",
                "INSERT INTO events SELECT k, k, 1 FROM # ON CONFLICT (code) DO UPDATE SET status = 1"
            })
    void concurrentBatchesOfInterleavedKeysNeitherRetryNorWait(String write) {
        int batchCount = 8;
        for (int keyCount : KEY_COUNTS) {
            List<SequencerMetrics> metrics = new ArrayList<>();
            Fixture.runScript(keyCount, batchCount * keyCount / 2, fixture -> {
                metrics.add(fixture.cluster.getMetrics());
                List<SimulatedClient> clients = IntStream.range(0, batchCount)
                        .mapToObj(index -> fixture.createClient("batch" + index))
                        .toList();
                for (int index = 0; index < batchCount; index++) {
                    SimulatedClient client = clients.get(index);
                    String sql = write.replace("#", formatKeys(2 + 2 * index, 2 * batchCount, keyCount));
                    fixture.platform.runInBackground(() -> checkCommit(client.executeWrite(sql)));
                }
            });

            assertThat(List.of(
                            metrics.getFirst().mismatches().count(),
                            metrics.getFirst().deferrals().count()))
                    .as("mismatches and deferrals of batches of %d keys", keyCount)
                    .containsOnly(0.0);
        }
    }

    /** A catch-up may list as many changed keys as a quarter of those that it would otherwise send, so the measured changes exceed that. */
    private static void checkWork(String write, int keyCount, int storedCount, int changeCount) {
        String sql = write.replace("#", formatKeys(2, 2, keyCount)).formatted(storedCount);
        CommitReport.Statistics alone = measureWork(sql, storedCount, 0);
        CommitReport.Statistics beside = measureWork(sql, storedCount, changeCount);

        assertThat(beside.countConflictingUpdates())
                .as("updates that %s catches up on", sql)
                .isZero();
        assertThat(beside.attemptCount()).as("attempts of %s", sql).isEqualTo(1);
        assertThat(beside.scannedRowCount())
                .as("rows that %s examines", sql)
                .isLessThanOrEqualTo(alone.scannedRowCount() + 100);
    }

    /** Commits {@code sql} after the insertion of {@code changeCount} odd keys. */
    private static CommitReport.Statistics measureWork(String sql, int storedCount, int changeCount) {
        List<CommitReport> reports = new ArrayList<>();
        Fixture.runScript(sql.hashCode(), storedCount, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            Transaction transaction = batch.runInteractively(sql);
            checkCommit(fixture.createClient("writer")
                    .executeWrite("INSERT INTO events SELECT k, k, 0 FROM "
                            + formatKeys(-changeCount / 4 * 2 + 1, 2, changeCount)));
            reports.add(checkCommit(batch.commitInteractively(transaction)));
        });
        return reports.getFirst().statistics();
    }

    private static String formatKeys(int firstKey, int step, int count) {
        return "generate_series((%d)::bigint, %d, %d) AS k".formatted(firstKey, firstKey + step * (count - 1), step);
    }

    private static CommitReport checkCommit(CommitReport report) {
        assertThat(report.error()).isNull();
        return report;
    }
}
