package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.VersionRange;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.monitor.SystemRelations;
import dev.tidemark.gateway.plan.PlanCache;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.statement.Planner;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One seed of {@link PipelineSimulationTest}: a cluster, its clients, and the record of their sessions. */
final class PipelineSimulation {
    static final String OTHER_USER = "auditor";

    private static final int CLIENT_COUNT = 4;
    private static final int FAULTY_REQUEST_COUNT = 6;
    private static final int HEALED_REQUEST_COUNT = 2;
    private static final long PLAN_CACHE_BYTES = 64 << 20;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    final SimulatedPlatform platform;
    final SimulatedCluster cluster;
    final List<SessionModel> sessions = new ArrayList<>();
    private final SplittableRandom random;
    private final RequestLimits limits;
    private final UnaryOperator<Coordinator> coordinatorWrapper;
    private PlanCache plans;
    private double clientFaultProbability;
    private boolean usesLatestVersion;

    PipelineSimulation(long seed, UnaryOperator<Coordinator> coordinatorWrapper) {
        this.coordinatorWrapper = coordinatorWrapper;
        platform = new SimulatedPlatform(seed);
        random = platform.getRandom();
        cluster = SimulatedCluster.createWithRandomShards(platform, random.nextBoolean() ? 1 << 20 : 8_000);
        limits = random.nextBoolean()
                ? RequestLimits.DEFAULT
                : new RequestLimits(random.nextInt(2, 24), 1 << 20, random.nextInt(16, 256));
    }

    /** Makes the cluster run at the highest version that this release supports. Call it before {@link #createTables}. */
    void useLatestVersion() {
        usesLatestVersion = true;
    }

    void createTables() {
        platform.runInBackground(() -> {
            PipelineClient administrator = new PipelineClient(this, GatewayOptions.DEFAULT_USER.name(), false);
            LedgerModel.SCHEMA.forEach(administrator::executeDdl);
            administrator.executeDdl("CREATE USER " + OTHER_USER + " SUPERUSER");
            administrator.disconnect();
            replaceRandomUserId();
        });
        platform.runUntilIdle(TIMEOUT_NANOS);
    }

    /** Outcomes hash the id of their user, so a random one would make the log differ between the runs of a seed. */
    private void replaceRandomUserId() {
        Catalog catalog = cluster.getState().catalog();
        Map<String, UserDefinition> users = new TreeMap<>(catalog.users());
        users.put(
                OTHER_USER,
                new UserDefinition(OTHER_USER, UserDefinition.Role.ADMINISTRATOR, null, Map.of(), 1, true, false));
        Catalog changed = catalog.withUsersAndSettings(users, catalog.settings())
                .withRetiredNames(catalog.retiredNames())
                .withNextVersion();
        if (usesLatestVersion) {
            changed = changed.withUsersAndSettings(users, Map.of("tidemark.pooled", "off"))
                    .withRetiredNames(catalog.retiredNames())
                    .withClusterVersion(VersionRange.SUPPORTED.max());
        }
        cluster.call(
                        SequencerProtocol.SUBMIT,
                        new SequencerRequest.Propose(new ControlRecord.CatalogChanged(changed)),
                        0)
                .join();
    }

    /** Runs requests with faults and then without, until all have finished, and checks the history. */
    void runRequests() {
        createTables();
        cluster.setFaultProbability(random.nextInt(3) * 0.02);
        clientFaultProbability = random.nextInt(3) * 0.08;
        runClients("faulty", FAULTY_REQUEST_COUNT);
        cluster.setFaultProbability(0);
        clientFaultProbability = 0;
        runClients("healed", HEALED_REQUEST_COUNT);
        PipelineOracle.verifyHistory(cluster, sessions);
    }

    private void runClients(String phase, int requestCount) {
        IntStream.range(0, CLIENT_COUNT)
                .forEach(clientIndex -> platform.runInBackground(() -> {
                    PipelineClient client =
                            new PipelineClient(this, GatewayOptions.DEFAULT_USER.name(), random.nextBoolean());
                    IntStream.range(0, requestCount)
                            .forEach(index -> client.runRequest(phase + clientIndex + "_" + index));
                    client.disconnect();
                }));
        platform.runUntilIdle(TIMEOUT_NANOS);
    }

    double getClientFaultProbability() {
        return clientFaultProbability;
    }

    SimulatedConnection openConnection(String userName, boolean isAtomic) {
        Map<String, String> settings = new HashMap<>(
                Map.of("tidemark.pipeline_mode", isAtomic ? "atomic" : "split", "tidemark.report_commits", "on"));
        if (platform.drawChance(clientFaultProbability)) {
            settings.put("statement_timeout", Integer.toString(random.nextInt(2, 20)));
        }
        Coordinator coordinator =
                coordinatorWrapper.apply(new SimulatedGateway(platform, cluster, limits, Map.of()).createCoordinator());
        return new SimulatedConnection(
                platform, cluster.getStore(), coordinator, this::getPlanCache, userName, settings);
    }

    boolean isCommitted(String requestId) {
        return CommitSimulationTest.streamCommittedOutcomes(cluster)
                .anyMatch(outcome -> outcome.id().equals(new TransactionId.Request(requestId)));
    }

    SessionModel addSession(SessionModel session) {
        sessions.add(session);
        return session;
    }

    private PlanCache getPlanCache(SystemRelations relations) {
        if (plans == null) {
            plans = new PlanCache(
                    new Planner(relations.getObjects(), UnaryOperator.identity()),
                    PLAN_CACHE_BYTES,
                    new SimpleMeterRegistry());
        }
        return plans;
    }
}
