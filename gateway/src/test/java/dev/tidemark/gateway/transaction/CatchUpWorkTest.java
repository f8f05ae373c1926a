package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    private static final String COPY_BY_JOIN =
            "INSERT INTO notes SELECT k, id FROM indexed_# LEFT JOIN events ON id = k";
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
            "WITH gone AS (DELETE FROM events USING # WHERE id = k RETURNING id) INSERT INTO notes SELECT id, NULL FROM gone",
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
                client.executeDdl("CREATE INDEX ON notes (event_id)");
                client.executeDdl(
                        "CREATE TABLE late_notes (id bigint PRIMARY KEY, event_id bigint REFERENCES events ON DELETE CASCADE INITIALLY DEFERRED)");
                client.executeDdl("CREATE TABLE staging (k bigint)");
                client.executeDdl("CREATE TABLE indexed_staging (k bigint PRIMARY KEY)");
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

    /** The other changes are staged, so the sequencer cannot apply the filter to them, and a small write makes a second attempt. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE events SET status = 1 WHERE id % 2 = 0",
                "DELETE FROM events WHERE id > 0 AND code % 2 = 0",
                "INSERT INTO notes SELECT max(id), NULL FROM events WHERE id % 2 = 0 GROUP BY id % 4"
            })
    void scanDoesNotCatchUpOnRowsThatItsFilterRejects(String write) {
        for (int rowCount : new int[] {8, 32, 33, 65}) {
            CommitReport.Statistics work = measureWork(write, rowCount, 0, 500);

            assertThat(work.countConflictingUpdates())
                    .as("updates caught up beside %d rows", rowCount)
                    .isZero();
            assertThat(work.attemptCount())
                    .as("attempts beside %d rows", rowCount)
                    .isLessThanOrEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4_000, 7_000, 17_000})
    void workOfLargeJoinDoesNotGrowWithChangesOfOtherKeys(int keyCount) {
        checkWork(UPDATE, keyCount, 200, 2 * keyCount / 3);
    }

    /** Each {@code #} stands for a table of keys. {@link #COPY_BY_JOIN} restarts as a parallel join after 1,024 rows, because both inputs have an index. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                UPSERT,
                UPDATE,
                "DELETE FROM events USING # WHERE code = k",
                "INSERT INTO events SELECT k, k, 1 FROM # WHERE NOT EXISTS (SELECT FROM events WHERE id = k)",
                "UPDATE events e SET status = o.status FROM # JOIN events o ON o.code = k WHERE e.id = o.id",
                "INSERT INTO notes SELECT sum(status), NULL FROM # JOIN events ON id = k",
                COPY_BY_JOIN,
                "MERGE INTO events USING # ON id = k WHEN MATCHED THEN UPDATE SET status = 1 WHEN NOT MATCHED THEN INSERT VALUES (k, k, 1)"
            })
    void workOfJoinWithStagingTableDoesNotGrowWithChangesOfOtherKeys(String write) {
        for (int keyCount : write.equals(UPDATE) || write.equals(COPY_BY_JOIN)
                ? new int[] {1_000, 1_100, 4_500}
                : new int[] {1_100}) {
            checkWork(write.replace("#", "staging"), keyCount, keyCount, 2 * keyCount);
        }
    }

    /** The right inputs of these joins are more than a scan. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO notes SELECT k, NULL FROM # WHERE (SELECT sum(status) FROM events WHERE code = k) = 0",
                "INSERT INTO notes SELECT k, o.id FROM # LEFT JOIN (events e JOIN events o ON o.code = e.id) ON e.code = k"
            })
    void workOfJoinWithComputedInputDoesNotGrowWithChangesOfOtherKeys(String write) {
        checkWork(write, 6_000, 200, 9_000);
    }

    /** One validation lists up to 2,048 keys. Under ingest, each validation of the whole stage would cause the next one. */
    @Test
    void largeCatchUpValidatesOnlyTheKeysThatItStages() {
        Fixture.runScript(1, 0, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            SimulatedClient writer = fixture.createClient("writer");
            batch.executeDdl("CREATE TABLE scans (id bigint PRIMARY KEY, code bigint)");
            batch.executeDdl("CREATE TABLE codes (code bigint PRIMARY KEY)");
            checkCommit(batch.executeWrite("INSERT INTO scans SELECT k, k FROM " + formatKeys(1, 1, 8_000)));
            Transaction transaction = batch.runInteractively("INSERT INTO codes SELECT code FROM scans");
            checkCommit(writer.executeWrite("UPDATE scans SET code = -code WHERE id <= 2500"));
            List<WorkerProtocol.ValidateStage> validations =
                    fixture.cluster.getStore().getValidations();
            validations.clear();

            checkCommit(batch.commitInteractively(transaction));

            assertThat(validations).allMatch(validation -> validation.afterTimestamp() > 0);
            assertThat(validations.stream()
                            .flatMap(validation -> validation.stagedKeys().stream())
                            .distinct())
                    .hasSize(2_500);
        });
    }

    /** The scan of 6,000 values is summarized, and its changes are so few that the gateway first lists the changed keys. */
    @Test
    void summarizedMaximaByKeySeeConcurrentChanges() {
        Fixture.runScript(1, 300, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            SimulatedClient writer = fixture.createClient("writer");
            checkCommit(
                    writer.executeWrite("INSERT INTO notes SELECT k, 2 + k % 300 * 2 FROM " + formatKeys(0, 1, 6_000)));
            Transaction transaction = batch.runInteractively(
                    "UPDATE events e SET status = (SELECT max(id + 1) FROM notes WHERE event_id = e.id) WHERE id <= 600");
            checkCommit(writer.executeWrite("INSERT INTO notes VALUES (9000, 2)"));
            checkCommit(writer.executeWrite("DELETE FROM notes WHERE id = 5999"));

            checkCommit(batch.commitInteractively(transaction));

            assertThat(writer.executeWrite(
                                    "UPDATE events SET status = 0 WHERE (id, status) IN ((2, 9001), (600, 5700))")
                            .results()
                            .getFirst()
                            .rowCount())
                    .isEqualTo(2);
        });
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
        checkConcurrentBatches(write, 2);
    }

    /** One in {@code storedDivisor} of the keys of the batches is in {@code events}. */
    private static void checkConcurrentBatches(String write, int storedDivisor) {
        int batchCount = 8;
        for (int keyCount : KEY_COUNTS) {
            List<SequencerMetrics> metrics = new ArrayList<>();
            Fixture.runScript(keyCount, batchCount * keyCount / storedDivisor, fixture -> {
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

    @Test
    void batchWithoutConflictCommitsWithoutReadingChanges() {
        Fixture.runScript(1, 100, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            Transaction transaction = batch.runInteractively(UPSERT.replace("#", formatKeys(2, 2, 200)));
            checkCommit(fixture.createClient("writer").executeWrite("INSERT INTO events VALUES (3, 3, 0)"));
            int initialKeyCount = fixture.cluster.getChangeKeyCount();

            checkCommit(batch.commitInteractively(transaction));

            assertThat(fixture.cluster.getChangeKeyCount())
                    .as("keys in reads of changes")
                    .isEqualTo(initialKeyCount);
        });
    }

    /** Each batch reads {@code notes} by an index that is not unique, and inserts keys of it that no other reads. */
    @Test
    void concurrentBatchesWithReadsOfAnIndexDoNotRetry() {
        checkConcurrentBatches(
                "INSERT INTO notes SELECT k, k FROM # WHERE NOT EXISTS (SELECT FROM notes WHERE event_id = k)", 1);
    }

    /** The update changes a row that the query has read, but not its result. */
    @Test
    void queryWithChangedKeyDoesNotCatchUpOnOtherKeys() {
        Fixture.runScript(1, 200, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            SimulatedClient writer = fixture.createClient("writer");
            Transaction transaction = batch.runInteractively(
                    "SELECT code FROM " + formatKeys(2, 2, 200) + " JOIN events ON id = k",
                    "INSERT INTO staging VALUES (1)");
            checkCommit(writer.executeWrite("UPDATE events SET status = 1 WHERE id = 2"));
            checkCommit(writer.executeWrite("INSERT INTO events SELECT k, k, 0 FROM " + formatKeys(1, 2, 1_500)));

            assertThat(checkCommit(batch.commitInteractively(transaction))
                            .statistics()
                            .caughtUpUpdateCount())
                    .isBetween(1L, 10L);
        });
    }

    /** Each {@code #} stands for the even key of one statement. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM events WHERE id = #",
                "UPDATE events SET status = 1 WHERE code = # AND status <> #",
                "UPDATE events SET status = 1 WHERE id BETWEEN # AND # + 1",
                "UPDATE events e SET status = o.status + 1 FROM events o WHERE e.id = # AND o.code = e.id",
                "INSERT INTO notes VALUES (#, #)",
                "INSERT INTO late_notes VALUES (#, #)",
                "SELECT count(*) FROM events WHERE id BETWEEN # AND # + 1"
            })
    void requestsDoNotGrowWithUnaffectedStatements(String statement) {
        for (boolean startsStaged : new boolean[] {false, true}) {
            List<Integer> requestCounts = Stream.of(100, 400)
                    .map(count -> countCommitRequests(
                            count,
                            startsStaged,
                            List.of(),
                            IntStream.rangeClosed(1, count)
                                    .mapToObj(index -> statement.replace("#", Integer.toString(2 * index)))
                                    .toList()))
                    .toList();
            assertThat(requestCounts.getLast())
                    .as("requests with 100 and 400 statements: %s", requestCounts)
                    .isLessThan(requestCounts.getFirst() + 50);
        }
    }

    @Test
    void requestsDoNotGrowWithUnchangedTables() {
        List<Integer> requestCounts = Stream.of(2, 60)
                .map(count -> countCommitRequests(
                        100,
                        true,
                        IntStream.range(0, count)
                                .mapToObj(index ->
                                        "CREATE TABLE codes" + index + " (id bigint PRIMARY KEY, code bigint UNIQUE)")
                                .toList(),
                        IntStream.range(0, count)
                                .mapToObj(index ->
                                        "INSERT INTO codes" + index + " SELECT k, k FROM " + formatKeys(1, 1, 70))
                                .toList()))
                .toList();
        assertThat(requestCounts.getLast())
                .as("requests with 2 and 60 tables: %s", requestCounts)
                .isLessThan(requestCounts.getFirst() + 20);
    }

    @Test
    void catchUpReadsNoDeferredKeyAgain() {
        int keyCount = 3_000;
        List<Long> scannedCounts = new ArrayList<>();
        for (int changeCount = 0; changeCount <= 1; changeCount++) {
            String write = "UPDATE events SET status = 1 WHERE id <= " + 2 * changeCount;
            Fixture.runScript(1, keyCount, fixture -> {
                SimulatedClient batch = fixture.createClient("batch");
                Transaction transaction = batch.runInteractively(
                        "INSERT INTO late_notes SELECT k, k FROM " + formatKeys(2, 2, keyCount),
                        "INSERT INTO notes VALUES (1, 2)");
                checkCommit(fixture.createClient("writer").executeWrite(write));
                scannedCounts.add(checkCommit(batch.commitInteractively(transaction))
                        .statistics()
                        .scannedRowCount());
            });
        }
        assertThat(scannedCounts).as("rows that the commit examines").allMatch(count -> count < keyCount + 100);
    }

    /** Returns the requests to workers that the commit of {@code statements} makes after an update of the event 2, which changes no result. */
    private static int countCommitRequests(
            int storedCount, boolean startsStaged, List<String> definitions, List<String> statements) {
        List<Integer> callCounts = new ArrayList<>();
        Fixture.runScript(1, storedCount, fixture -> {
            SimulatedClient writer = fixture.createClient("writer");
            definitions.forEach(writer::executeDdl);
            SimulatedClient batch = fixture.createClient("batch");
            String firstWrite = "INSERT INTO notes SELECT -k, NULL FROM " + formatKeys(1, 1, startsStaged ? 100 : 1);
            Transaction transaction = batch.runInteractively(
                    Stream.concat(Stream.of(firstWrite), statements.stream()).toArray(String[]::new));
            checkCommit(writer.executeWrite("UPDATE events SET status = 5 WHERE id = 2"));
            int initialCount = fixture.cluster.getWorkerCallCount();
            checkCommit(batch.commitInteractively(transaction));
            callCounts.add(fixture.cluster.getWorkerCallCount() - initialCount);
        });
        return callCounts.getFirst();
    }

    /** A catch-up may list as many changed keys as a quarter of those that it would otherwise send, so the measured changes exceed that. */
    private static void checkWork(String write, int keyCount, int storedCount, int changeCount) {
        String sql = write.replace("#", formatKeys(2, 2, keyCount)).formatted(storedCount);
        int stagedCount = sql.contains("staging") ? keyCount : 0;
        CommitReport.Statistics alone = measureWork(sql, storedCount, stagedCount, 0);
        CommitReport.Statistics beside = measureWork(sql, storedCount, stagedCount, changeCount);

        assertThat(beside.countConflictingUpdates())
                .as("updates that %s catches up on", sql)
                .isZero();
        assertThat(beside.attemptCount()).as("attempts of %s", sql).isEqualTo(1);
        assertThat(beside.scannedRowCount())
                .as("rows that %s examines", sql)
                .isLessThanOrEqualTo(alone.scannedRowCount() + 100);
    }

    /** Commits {@code sql} after the insertion of {@code changeCount} odd keys. Its staging table has {@code stagedCount} even ones. */
    private static CommitReport.Statistics measureWork(String sql, int storedCount, int stagedCount, int changeCount) {
        List<CommitReport> reports = new ArrayList<>();
        Fixture.runScript(sql.hashCode(), storedCount, fixture -> {
            SimulatedClient batch = fixture.createClient("batch");
            String stagingTable = sql.contains("indexed_staging") ? "indexed_staging" : "staging";
            checkCommit(batch.executeWrite(
                    "INSERT INTO " + stagingTable + " SELECT k FROM " + formatKeys(2, 2, stagedCount)));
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
