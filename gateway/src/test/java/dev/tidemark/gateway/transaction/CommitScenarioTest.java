package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.StatementResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single situations of the commit path, in simulated time. */
class CommitScenarioTest {
    private static final RequestLimits LIMITS = new RequestLimits(8, 1 << 20, 256);
    private static final TransactionId REQUEST_ID = new TransactionId.Request("resubmitted");

    private final SimulatedPlatform platform = new SimulatedPlatform(1);
    private final SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
    private final SimulatedClient client = createClient("client");
    private int writerCount;

    @BeforeEach
    void createTables() {
        runToCompletion(() -> LedgerModel.SCHEMA.forEach(client::executeDdl));
    }

    @Test
    void firstReservationOutlastsSlowCatchUp() {
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(10));
        assertThat(insertUnderContention(() -> {}).reservationCount()).isEqualTo(1);
    }

    @Test
    void catchUpLongerThanAnyReservationDoesNotReserve() {
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(100));
        CommitReport.Statistics statistics = insertUnderContention(() -> {
            if (cluster.getMetrics().mismatches().count() >= 3) {
                cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
        });
        assertThat(statistics.attemptCount()).isGreaterThan(3);
        assertThat(statistics.reservationCount()).isEqualTo(1);
    }

    /** Its catch-ups are too slow for a reservation of its reads. */
    @Test
    void largeUpsertThatChangesNoRowIsNotOvertakenByStagedUpdates() {
        loadHolds();
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(200));
        CompletableFuture<CommitReport> report = new CompletableFuture<>();
        for (int index = 0; index < 10; index++) {
            SimulatedClient writer = createClient("writer" + index);
            String update = "UPDATE holds SET account_id = account_id + 1 WHERE id > %d AND id <= %d"
                    .formatted(20 * index, 20 * index + 20);
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(70 * index);
            platform.runInBackground(() -> {
                platform.sleep(delayNanos, new Cancellation());
                writer.connect();
                while (!report.isDone()) {
                    assertThat(writer.executeWrite(update).error()).isNull();
                }
            });
        }

        runToCompletion(() -> {
            platform.sleep(TimeUnit.SECONDS.toNanos(3), new Cancellation());
            report.complete(client.executeWrite(
                    "INSERT INTO holds SELECT n, -1 FROM generate_series(1, 200) AS n ON CONFLICT (id) "
                            + "DO UPDATE SET account_id = 0 WHERE holds.account_id < excluded.account_id"));
        });

        assertThat(report.join().error()).isNull();
        assertThat(report.join().results().getFirst().rowCount()).isZero();
        assertThat(report.join().statistics().attemptCount()).isBetween(3, 8);
    }

    @Test
    void slowStagedInsertIsNotOvertakenByStagedUpdates() {
        runToCompletion(() -> {
            client.executeWrite("INSERT INTO audit SELECT n, 0 FROM generate_series(1, 40) AS n");
            client.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(1, 40) AS n");
        });
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(2));
        int insertCount = 10;
        List<Integer> attemptCounts = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            SimulatedClient writer = createClient("writer" + index);
            String update = "UPDATE holds SET account_id = account_id + 1 WHERE id % 3 = " + index;
            platform.runInBackground(() -> {
                writer.connect();
                while (attemptCounts.size() < insertCount) {
                    assertThat(writer.executeWrite(update).error()).isNull();
                }
            });
        }

        runToCompletion(() -> {
            for (int index = 1; index <= insertCount; index++) {
                CommitReport report = client.executeWrite("INSERT INTO holds SELECT branch + " + 10 * index
                        + ", 0 FROM audit ON CONFLICT (id) DO NOTHING");
                assertThat(report.results().getFirst().rowCount()).isEqualTo(10);
                attemptCounts.add(report.statistics().attemptCount());
            }
        });

        assertThat(Collections.max(attemptCounts))
                .as("attempts: %s", attemptCounts)
                .isBetween(2, 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO holds VALUES (2, 3)",
                "INSERT INTO holds VALUES (2, 3) RETURNING id",
                "INSERT INTO holds VALUES (2, 3) RETURNING id, account_id",
                "INSERT INTO holds VALUES (2, 3) RETURNING date '2027-01-01'",
                "INSERT INTO missing VALUES (2, 3) RETURNING id"
            })
    void resubmissionWithAnotherStatementIsRefused(String sql) {
        runToCompletion(() -> {
            CommitReport first = client.executeWrite("INSERT INTO holds VALUES (1, 2) RETURNING id", REQUEST_ID);
            CommitReport second = client.executeWrite(sql, REQUEST_ID);
            assertThat(second.error().state()).isEqualTo(SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS);
            assertThat(second.error().message())
                    .contains("already committed at timestamp "
                            + first.timestamps().getFirst());
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"id <= 200", "id <= 200 + %d", "id IN (SELECT branch FROM audit)"})
    void overlappingLargeUpdatesStageTheirRowsOnce(String condition) {
        loadHolds();
        String update = "UPDATE holds SET account_id = account_id + 1 WHERE ";
        long aloneChunkCount = runConcurrently(1, index -> update + condition.formatted(index))
                .getFirst()
                .statistics()
                .stagedChunkCount();
        List<CommitReport> reports = runConcurrently(8, index -> update + condition.formatted(index));
        assertThat(reports).allSatisfy(report -> {
            assertThat(report.results().getFirst().rowCount()).isEqualTo(200);
            assertThat(report.statistics().caughtUpUpdateCount()).isZero();
            assertThat(report.statistics().stagedChunkCount()).isLessThanOrEqualTo(aloneChunkCount + 1);
        });
        assertThat(runConcurrently(1, _ -> "DELETE FROM holds WHERE account_id = 9")
                        .getFirst()
                        .results()
                        .getFirst()
                        .rowCount())
                .isEqualTo(200);
    }

    @Test
    void disjointLargeUpdatesScanOnce() {
        loadHolds();
        assertThat(runConcurrently(4, index -> "UPDATE holds SET account_id = 1 WHERE id % 4 = " + index))
                .allSatisfy(report ->
                        assertThat(report.statistics().scannedRowCount()).isEqualTo(50));
    }

    /** The report comes either from the one replica that must verify a partition, or from another that answers in time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wrongChecksumPreventsTheCommit(boolean isRequiredReplica) {
        loadHolds();
        cluster.declineRanges();
        cluster.reportWrongChecksums(request -> (request.partition() != null) == isRequiredReplica);
        runToCompletion(() -> {
            assertThat(client.executeWrite("DELETE FROM holds").error().state()).isEqualTo(SqlState.DATA_CORRUPTED);
            assertThat(client.executeWrite("DELETE FROM holds WHERE id IN (1, 100, 200)")
                            .results()
                            .getFirst()
                            .rowCount())
                    .isEqualTo(3);
        });
        assertThat(cluster.getStore().getReferenceCount()).isPositive();
        assertThat(cluster.getState().stages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM holds RETURNING id",
                "DELETE FROM holds WHERE id > 0 AND id % 7 <> 0",
                "UPDATE holds SET account_id = 3"
            })
    void otherLargeWritesAreStagedAsRows(String sql) {
        loadHolds();
        runToCompletion(() -> assertThat(client.executeWrite(sql).statistics().stagedChunkCount())
                .isPositive());
        assertThat(cluster.getStore().getRangeCount()).isZero();
    }

    @Test
    void waitingDeleteThatFindsNoRowsDropsItsStage() {
        loadHolds();
        assertThat(runConcurrently(3, _ -> "DELETE FROM holds WHERE account_id = 0").stream()
                        .map(report -> report.results().getFirst().rowCount()))
                .containsExactlyInAnyOrder(200L, 0L, 0L);
        assertThat(cluster.getState().stages()).isEmpty();
    }

    @Test
    void openTransactionDelaysNoLargeUpdate() {
        loadHolds();
        String update = "UPDATE holds SET account_id = account_id + 1";
        runToCompletion(() -> {
            Transaction transaction = client.runInteractively(update);
            assertThat(client.executeWrite(update).statistics().scannedRowCount())
                    .isEqualTo(200);
            assertThat(client.commitInteractively(transaction).error()).isNull();
        });
    }

    /** The rows exceed what an outcome retains, so it holds only the sequencer's corrections to them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stagedWriteReturnsItsRowsOnlyWhileTheirCorrectionsAreRetained(boolean hasExpired) {
        loadHolds();
        cluster.loseNextResponse(timestamp -> cluster.call(
                SequencerProtocol.SUBMIT,
                new SequencerRequest.Propose(
                        new ControlRecord.RetentionAdvanced(0, 0, hasExpired ? timestamp + 1 : 0, 0)),
                0));
        runToCompletion(() -> {
            StatementResult result = client.executeWrite(
                            "DELETE FROM holds WHERE account_id = 0 RETURNING repeat(id::text, 2000)", REQUEST_ID)
                    .results()
                    .getFirst();
            assertThat(result.rowCount()).isEqualTo(200);
            assertThat(result.unavailableError() != null).isEqualTo(hasExpired);
            result.rows().close();
        });
    }

    private void loadHolds() {
        runToCompletion(() -> {
            client.executeWrite("INSERT INTO audit SELECT n, 0 FROM generate_series(1, 200) AS n");
            client.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(1, 200) AS n");
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
        });
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }

    private List<CommitReport> runConcurrently(int clientCount, IntFunction<String> statements) {
        List<CommitReport> reports = new ArrayList<>();
        IntStream.range(0, clientCount).forEach(index -> {
            SimulatedClient writer = createClient("writer" + ++writerCount);
            platform.runInBackground(() -> {
                writer.connect();
                reports.add(writer.executeWrite(statements.apply(index)));
            });
        });
        runToCompletion(() -> {});
        assertThat(reports)
                .hasSize(clientCount)
                .allSatisfy(report -> assertThat(report.error()).isNull());
        return reports;
    }

    @Test
    void planningErrorOfAnOldCatalogIsNotReported() {
        runToCompletion(() -> {
            SimulatedClient other = createClient("other");
            other.connect();
            client.executeDdl("ALTER TABLE audit ADD COLUMN extra bigint");

            assertThat(other.executeWrite("UPDATE audit SET extra = 1").error()).isNull();
        });
    }

    @ParameterizedTest
    @CsvSource({"100, 4", "400, 2", "1000, 2"})
    void slowWriteCommitsBesideContinuousDdl(int workerDelayMillis, int expectedAttemptCount) {
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(workerDelayMillis));
        CompletableFuture<CommitReport> report = new CompletableFuture<>();
        SimulatedClient migration = createClient("migration");
        platform.runInBackground(() -> {
            for (int index = 0; !report.isDone(); index++) {
                migration.executeDdl("CREATE TABLE unrelated_" + index + " (id bigint PRIMARY KEY)");
                platform.sleep(TimeUnit.MILLISECONDS.toNanos(50), new Cancellation());
            }
        });

        // Each attempt reads the outcome of the request id from a worker.
        runToCompletion(() -> report.complete(client.executeWrite("INSERT INTO audit VALUES (1, 2)", REQUEST_ID)));

        assertThat(report.join().error()).isNull();
        assertThat(report.join().statistics().attemptCount()).isEqualTo(expectedAttemptCount);
    }

    @Test
    void newTimedIdNeedsNoProbe() {
        runToCompletion(() -> {
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
            client.connect();
            int readCount = cluster.getOutcomeReadCount();
            TransactionId id = new TransactionId.Request("timed:" + cluster.getWallMicros() / 1_000 + ":a");

            CommitReport first = client.executeWrite("INSERT INTO audit VALUES (1, 2)", id);

            assertThat(first.statistics().attemptCount()).isEqualTo(1);
            assertThat(cluster.getOutcomeReadCount()).isEqualTo(readCount);
            assertThat(client.executeWrite("INSERT INTO audit VALUES (1, 2)", id)
                            .timestamps())
                    .isEqualTo(first.timestamps());
        });
    }

    /**
     * The second gateway knows nothing of the first commit, and resubmits when the id's time has come. It has run for more than
     * {@link OutcomeHorizon#MAX_ID_LEAD_MICROS}, before which a gateway probes every id.
     */
    @ParameterizedTest
    @ValueSource(longs = {40, 60, 2_000})
    void timedIdFromAClockThatIsAheadCommitsOnce(long leadMillis) {
        SimulatedClient other = createClient("other");
        runToCompletion(other::connect);
        for (int index = 0; index < 2; index++) {
            runToCompletion(() -> platform.sleep(
                    TimeUnit.MICROSECONDS.toNanos(OutcomeHorizon.MAX_ID_LEAD_MICROS / 2), new Cancellation()));
        }
        runToCompletion(() -> {
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
            client.connect();
            other.connect();
            int readCount = cluster.getOutcomeReadCount();
            other.executeWrite(
                    "INSERT INTO audit VALUES (0, 0)",
                    new TransactionId.Request("timed:" + cluster.getWallMicros() / 1_000 + ":b"));
            assertThat(cluster.getOutcomeReadCount())
                    .as("probes of the second gateway")
                    .isEqualTo(readCount);
            TransactionId id =
                    new TransactionId.Request("timed:" + (cluster.getWallMicros() / 1_000 + leadMillis) + ":a");
            CommitReport first = client.executeWrite("INSERT INTO audit VALUES (1, 2)", id);
            platform.sleep(TimeUnit.MILLISECONDS.toNanos(leadMillis), new Cancellation());

            // The first resubmission reads before the first commit, and the second one after it.
            for (int index = 0; index < 2; index++) {
                assertThat(other.executeWrite("INSERT INTO audit VALUES (1, 2)", id)
                                .timestamps())
                        .isEqualTo(first.timestamps());
                other.connect();
            }
        });
    }

    @Test
    void resubmittedSweepScansNothing() {
        runToCompletion(() -> {
            client.executeWrite("INSERT INTO audit SELECT n, 0 FROM generate_series(1, 40) AS n");
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
            CommitReport first = client.executeWrite("DELETE FROM audit WHERE branch > 10", REQUEST_ID);
            client.executeWrite("INSERT INTO audit SELECT n, 1 FROM generate_series(1, 40) AS n");
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());

            CommitReport second = client.executeWrite("DELETE FROM audit WHERE branch > 10", REQUEST_ID);

            assertThat(second.timestamps()).isEqualTo(first.timestamps());
            assertThat(second.results().getFirst().rowCount()).isEqualTo(30);
            assertThat(second.statistics().scannedRowCount())
                    .as("only the outcome is read")
                    .isEqualTo(1);
        });
    }

    @Test
    void largeTransactionReadsTheChangesOfAllItsStatementsAtOnce() {
        int statementCount = 200;
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(1);
        runToCompletion(() -> {
            client.executeWrite(
                    "INSERT INTO accounts SELECT n, 0, 0 FROM generate_series(1, " + statementCount + ") AS n");
            Transaction transaction = client.runInteractively(IntStream.rangeClosed(1, statementCount)
                    .mapToObj(id -> "UPDATE accounts SET balance = balance + 1 WHERE id = " + id)
                    .toArray(String[]::new));
            client.executeWrite("UPDATE accounts SET balance = 5 WHERE id = 100");
            cluster.setWorkerDelayNanos(delayNanos);
            long startNanos = platform.getNanos();

            assertThat(client.commitInteractively(transaction).error()).isNull();

            assertThat(platform.getNanos() - startNanos)
                    .as("simulated time")
                    .isLessThan(statementCount * delayNanos / 2);
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM holds WHERE id = 1",
                "SELECT branch FROM accounts WHERE id = 1",
                "SELECT branch FROM accounts WHERE id = 1 LIMIT 21",
                "SELECT count(*) FROM accounts",
                "SELECT max(account_id) FROM holds",
                "SELECT max(branch) FROM accounts",
                "SELECT id FROM accounts WHERE balance >= 0",
                "SELECT branch FROM accounts ORDER BY balance LIMIT 1",
                "UPDATE accounts SET code = 7 WHERE id = 1 RETURNING code"
            })
    void hotCounterInTransactionBlockNeedsOneAttempt(String otherStatement) {
        String increment = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

        SimulatedClient session =
                new SimulatedClient("session", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        runToCompletion(() -> {
            client.executeWrite("INSERT INTO accounts VALUES (1, 0, 0)");
            session.connect();
            // The first run tells the gateway that a scan is cheap.
            session.runInteractively(otherStatement).close();
            Transaction transaction = session.runInteractively(increment, otherStatement);
            client.executeWrite(increment);

            CommitReport report = session.commitInteractively(transaction);

            assertThat(report.error()).isNull();
            assertThat(report.statistics().attemptCount()).isEqualTo(1);
            assertThat(report.statistics().foldedUpdateCount()).isPositive();
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
                "UPDATE accounts SET balance = balance + 1 WHERE balance >= 0",
                "SELECT id FROM accounts WHERE balance >= 0"
            })
    void transactionOlderThanTheTailCatchesUpWithoutScanning(String statement) {
        runToCompletion(() -> {
            client.executeWrite("INSERT INTO accounts SELECT n, 0, 0 FROM generate_series(1, 40) AS n");
            Transaction transaction = client.runInteractively(statement, "INSERT INTO audit VALUES (1, 1)");
            long scannedRowCount = transaction.getProgress().statistics().scannedRowCount();
            // The tail does not hold the changes of a staged commit.
            client.executeWrite("UPDATE accounts SET balance = balance + 2 WHERE id <= 10");

            CommitReport report = client.commitInteractively(transaction);

            assertThat(report.error()).isNull();
            assertThat(report.statistics().caughtUpUpdateCount()).isPositive();
            assertThat(report.statistics().scannedRowCount()).isEqualTo(scannedRowCount);
        });
    }

    /** The inserts between the snapshots and the commits are more than one evaluation could apply. */
    @ParameterizedTest
    @ValueSource(strings = {"max(id)", "count(*)", "max(id) + min(id) - 1"})
    void writesThatReadAnAggregateAreFoldedAfterManyInserts(String aggregate) {
        int batchSize = 500;
        int initialRowCount = batchSize;
        int rowCount = initialRowCount + 5 * batchSize;
        List<SimulatedClient> sessions = IntStream.range(0, 4)
                .mapToObj(index -> new SimulatedClient(
                        "session" + index, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory()))
                .toList();
        SimulatedClient writer = sessions.getLast();
        IntConsumer insertBatch =
                lastId -> writer.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(%d, %d) AS n"
                        .formatted(lastId - batchSize + 1, lastId));
        runToCompletion(() -> {
            sessions.forEach(SimulatedClient::connect);
            writer.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(1, " + initialRowCount + ") AS n");
            List<Transaction> transactions = sessions.subList(0, 3).stream()
                    .map(session ->
                            session.runInteractively("INSERT INTO audit SELECT 0, " + aggregate + " FROM holds"))
                    .toList();
            IntStream.iterate(initialRowCount + batchSize, lastId -> lastId < rowCount, lastId -> lastId + batchSize)
                    .forEach(insertBatch);
            for (int index = 0; index < transactions.size(); index++) {
                int lastId = rowCount + index * batchSize;
                insertBatch.accept(lastId);

                CommitReport report = sessions.get(index).commitInteractively(transactions.get(index));

                assertThat(report.error()).isNull();
                assertThat(report.statistics().attemptCount()).isEqualTo(1);
                assertThat(writer.executeWrite("DELETE FROM audit WHERE balance = " + lastId)
                                .results()
                                .getFirst()
                                .rowCount())
                        .isEqualTo(1);
            }
        });
    }

    /** The sequencer never folds {@code format}, so every execution needs a reservation, which covers every insert. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 30})
    void writesThatReadTheNewestRowLeaveMostTimeToInserts(long workerDelayMillis) {
        runToCompletion(() -> client.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(1, 40) AS n"));
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(workerDelayMillis));
        int insertCount = 500;
        long[] insertNanos = new long[2];
        CompletableFuture<Void> inserts = new CompletableFuture<>();
        for (int index = 0; index < 2; index++) {
            SimulatedClient reader = new SimulatedClient(
                    "reader" + index, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
            platform.runInBackground(() -> {
                reader.connect();
                while (!inserts.isDone()) {
                    assertThat(reader.executeWrite(
                                            "INSERT INTO audit SELECT 0, length(format('%s', id)) FROM (SELECT id FROM holds ORDER BY id DESC LIMIT 1) AS newest")
                                    .error())
                            .isNull();
                }
            });
        }

        runToCompletion(() -> {
            insertNanos[1] = measureInsertNanos(100, insertCount);
            inserts.complete(null);
        });

        // With the shortest delay, more reservations fit into the limiter's burst.
        double maxReservationCount = workerDelayMillis == 1 ? 33 : insertCount / 20.0;
        assertThat(cluster.getMetrics().reservations().count()).isBetween(2.0, maxReservationCount);
        runToCompletion(() -> insertNanos[0] = measureInsertNanos(1_000, insertCount));
        assertThat((double) insertNanos[1] / insertNanos[0])
                .as("time beside the readers over time alone")
                .isLessThan(1.15);
    }

    /** Returns the simulated time that {@code count} inserts take, one after the other. */
    private long measureInsertNanos(int firstId, int count) {
        long startNanos = platform.getNanos();
        IntStream.range(firstId, firstId + count)
                .forEach(id -> client.executeWrite("INSERT INTO holds VALUES (" + id + ", 0)"));
        return platform.getNanos() - startNanos;
    }

    @Test
    void closedCoordinatorStopsDroppingItsStage() {
        runToCompletion(() -> {
            Transaction transaction =
                    client.bufferWrite("INSERT INTO audit SELECT n, 0 FROM generate_series(1, 40) AS n");
            assertThat(cluster.getState().stages()).hasSize(1);
            cluster.setFaultProbability(1);
            transaction.close();
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
            client.closeCoordinator();
        });
    }

    /** Runs a large statement that cannot be folded, while other clients write one of its keys and then call {@code afterWrite}. */
    private CommitReport.Statistics insertUnderContention(Runnable afterWrite) {
        runToCompletion(() -> client.executeWrite("INSERT INTO audit SELECT n, 0 FROM generate_series(1, 40) AS n"));
        CompletableFuture<CommitReport> report = new CompletableFuture<>();
        for (int index = 0; index < 8; index++) {
            SimulatedClient writer = createClient("writer" + index);
            platform.runInBackground(() -> {
                writer.connect();
                while (!report.isDone()) {
                    writer.executeWrite(
                            "INSERT INTO holds VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET account_id = holds.account_id + 1");
                    afterWrite.run();
                }
            });
        }
        runToCompletion(() -> report.complete(
                client.executeWrite("INSERT INTO holds SELECT branch, 0 FROM audit ON CONFLICT (id) DO NOTHING")));
        assertThat(report.join().error()).isNull();
        return report.join().statistics();
    }

    private SimulatedClient createClient(String name) {
        return new SimulatedClient(name, platform, cluster, LIMITS, new SimulatedHistory());
    }

    /** Fails unless {@code task} and all background work end within a minute of simulated time. */
    private void runToCompletion(Runnable task) {
        platform.runInBackground(task);
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }
}
