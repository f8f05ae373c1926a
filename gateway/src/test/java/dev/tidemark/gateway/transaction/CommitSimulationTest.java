package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.gateway.view.SimulatedMaintainer;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import io.micrometer.core.instrument.Counter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs real coordinators and the real sequencer under a seeded schedule of faults. The store checks every entry, the
 * history must equal a serial replay, and after the faults end every transaction must finish.
 *
 * <p>{@code -Dsimulation.seed=N} replays one seed, and {@code -Dsimulation.seeds=N} sets how many run.
 */
class CommitSimulationTest {
    private static final int CLIENT_COUNT = 5;
    private static final int FAULTY_TRANSACTION_COUNT = 8;
    private static final int HEALED_TRANSACTION_COUNT = 3;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    @Test
    void historiesAreSerializableAndMakeProgress() {
        List<SequencerMetrics> metrics =
                SimulationSeeds.runSeeds(2_000, seed -> runSimulation(seed).getMetrics());

        if (!SimulationSeeds.isReplay()) {
            List<Function<SequencerMetrics, Counter>> paths = List.of(
                    SequencerMetrics::folds,
                    SequencerMetrics::mismatches,
                    SequencerMetrics::reservations,
                    SequencerMetrics::deferrals,
                    SequencerMetrics::chunks,
                    SequencerMetrics::shardedCommits,
                    SequencerMetrics::shardRollbacks);
            assertThat(paths)
                    .as("every commit path is exercised")
                    .allMatch(path -> metrics.stream()
                                    .mapToDouble(run -> path.apply(run).count())
                                    .sum()
                            > metrics.size());
        }
    }

    /** The small tables here have several pages only if most pages are short. */
    @Test
    void writesThatWorkersEvaluateAreSerializable() {
        List<SimulatedCluster> clusters = LongStream.range(0, 400)
                .parallel()
                .mapToObj(seed -> SimulationSeeds.runSeed(seed, _ -> simulate(new SimulatedPlatform(seed), 0.9, false)))
                .toList();

        assertThat(clusters.stream()
                        .mapToInt(SimulatedCluster::getEncodedPageCount)
                        .sum())
                .isGreaterThan(100);
        assertThat(clusters.stream()
                        .mapToInt(cluster -> cluster.getStore().getReferenceCount())
                        .sum())
                .isGreaterThan(100);
    }

    /** Each result must hold at the snapshot and at the commit, and each 40001 needs a result that does not hold. */
    @Test
    void interactiveTransactionsAreSerializableAndAbortOnlyForChangedResults() {
        SimulationSeeds.runSeeds(
                1_000, seed -> simulate(new SimulatedPlatform(seed), 0.3, true).getMetrics());
    }

    /** From 0.6.0 on, long lists of keys are hashed, in read sets and in staged commits. Every fourth cluster stays below that version. */
    @Test
    void batchesOfKeysAreSerializable() {
        LongAdder hashedReadCount = new LongAdder();
        LongAdder hashedStageCount = new LongAdder();
        SimulationSeeds.runSeeds(400, seed -> {
            SimulatedPlatform platform = new SimulatedPlatform(seed);
            SplittableRandom random = platform.getRandom();
            boolean raisesVersion = seed % 4 != 0;
            SimulatedCluster cluster =
                    SimulatedCluster.createWithRandomShards(platform, random.nextBoolean() ? 1 << 20 : 8_000);
            cluster.setShortPageProbability(random.nextBoolean() ? 0.1 : 0.9);
            cluster.setCommitListener(request -> {
                boolean hashesReads = request.listDependencies().stream()
                        .anyMatch(spec -> spec.condition() instanceof KeyCondition.Hashed);
                boolean hashesStage = request.stage() != null
                        && !request.stage().changedKeys().isEmpty();
                hashedReadCount.add(hashesReads ? 1 : 0);
                hashedStageCount.add(hashesStage ? 1 : 0);
                assertThat(raisesVersion || !(hashesReads || hashesStage))
                        .as("no hashes below version 0.6")
                        .isTrue();
            });
            RequestLimits limits = new RequestLimits(random.nextInt(1, 12), 1 << 20, random.nextInt(16, 256));
            runClients(platform, cluster, limits, new KeyedBatches(), random.nextBoolean(), raisesVersion);
            return cluster.getMetrics();
        });

        if (!SimulationSeeds.isReplay()) {
            assertThat(List.of(hashedReadCount.sum(), hashedStageCount.sum())).allMatch(count -> count > 1_000);
        }
    }

    @Test
    void seedDeterminesTheLog() {
        for (long seed = 0; seed < 10; seed++) {
            assertThat(runSimulation(seed).getLogDigest())
                    .isEqualTo(runSimulation(seed).getLogDigest())
                    .isNotEqualTo(runSimulation(seed + 1).getLogDigest());
        }
    }

    private static SimulatedCluster runSimulation(long seed) {
        return simulate(new SimulatedPlatform(seed), 0.1, false);
    }

    private static SimulatedCluster simulate(
            SimulatedPlatform platform, double shortPageProbability, boolean isInteractive) {
        SplittableRandom random = platform.getRandom();
        SimulatedCluster cluster =
                SimulatedCluster.createWithRandomShards(platform, random.nextBoolean() ? 1 << 20 : 8_000);
        cluster.setShortPageProbability(shortPageProbability);
        RequestLimits limits = platform.drawChance(0.3)
                ? RequestLimits.DEFAULT
                : new RequestLimits(random.nextInt(2, 24), 1 << 20, random.nextInt(16, 256));
        runClients(platform, cluster, limits, OperationSource.TABLES, isInteractive, false);
        return cluster;
    }

    private static void runClients(
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            RequestLimits limits,
            OperationSource source,
            boolean isInteractive,
            boolean raisesVersion) {
        SplittableRandom random = platform.getRandom();
        SimulatedHistory history = new SimulatedHistory();
        List<SimulatedClient> clients = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> new SimulatedClient(
                        "client" + index,
                        platform,
                        cluster,
                        new SimulatedGateway(platform, cluster, limits, SimulatedClient.PLANS),
                        history,
                        source))
                .toList();
        SimulatedClient administrator = new SimulatedClient("administrator", platform, cluster, limits, history);
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(administrator::executeDdl);
            if (raisesVersion) {
                administrator.raiseVersion();
            }
            clients.forEach(SimulatedClient::connect);
        });
        platform.runUntilIdle(TIMEOUT_NANOS);

        BiFunction<SimulatedClient, Boolean, SqlError> runner =
                (client, mayCancel) -> isInteractive && platform.drawChance(0.6)
                        ? client.runInteractiveTransaction()
                        : client.runTransaction(mayCancel);
        cluster.setFaultProbability(random.nextInt(3) * 0.02);
        clients.forEach(client -> platform.runInBackground(
                () -> IntStream.range(0, FAULTY_TRANSACTION_COUNT).forEach(_ -> runner.apply(client, true))));
        platform.runInBackground(() -> {
            platform.sleep(random.nextLong(100_000_000), new Cancellation());
            administrator.executeDdl("CREATE TABLE unrelated (id int)");
        });
        platform.runUntilIdle(TIMEOUT_NANOS);

        cluster.setFaultProbability(0);
        clients.forEach(client -> platform.runInBackground(() -> IntStream.range(0, HEALED_TRANSACTION_COUNT)
                .forEach(_ -> {
                    SqlError error = runner.apply(client, false);
                    assertThat(error == null
                                    || error.equals(ReceivedResult.CONFLICT)
                                    || error.equals(LockRequest.DEADLOCK))
                            .as("after healing: %s", error)
                            .isTrue();
                })));
        platform.runUntilIdle(TIMEOUT_NANOS);

        verifyFinalState(cluster, history);
    }

    static void verifyFinalState(SimulatedCluster cluster, SimulatedHistory history) {
        history.verify()
                .listRows()
                .forEach((name, expectedRows) -> assertThat(listVisibleRows(
                                cluster, name, cluster.getStore().getLastTimestamp()))
                        .as(name)
                        .containsExactlyInAnyOrderElementsOf(expectedRows));
        assertThat(streamCommittedOutcomes(cluster)
                        .filter(outcome -> !(outcome.id() instanceof TransactionId.Session session
                                && session.sessionId().startsWith(SimulatedMaintainer.SESSION_PREFIX))))
                .as("committed outcomes")
                .hasSize(history.getCommitCount());
    }

    static List<Row> listVisibleRows(SimulatedCluster cluster, String tableName, long timestamp) {
        TableDefinition table = cluster.getState().catalog().tables().values().stream()
                .filter(candidate -> candidate.name().equals(tableName))
                .findAny()
                .orElseThrow();
        int[] visibleColumns = IntStream.range(0, table.columns().size())
                .filter(index -> !table.columns().get(index).hidden())
                .toArray();
        return cluster.getStore().listRows(table.id(), timestamp).stream()
                .map(row ->
                        Row.of(Arrays.stream(visibleColumns).mapToObj(row::get).toArray()))
                .toList();
    }

    static Stream<Outcome> streamCommittedOutcomes(SimulatedCluster cluster) {
        SimulatedStore store = cluster.getStore();
        return Stream.of(SystemTables.PERMANENT_OUTCOMES, SystemTables.EXPIRING_OUTCOMES)
                .flatMap(table -> store.listRows(table.id(), store.getLastTimestamp()).stream()
                        .filter(row -> TransactionId.fromKeyColumns(row)
                                .getOutcomeTable()
                                .equals(table)))
                .flatMap(row -> OutcomeRow.decode(row).stream())
                .filter(Outcome::committed);
    }
}
