package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.view.SimulatedMaintainer;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.Planner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One session in atomic mode on a simulated cluster of its own. Its statements are planned again after DDL, as real ones are. */
final class ScriptedSession {
    private static final Planner PLANNER = new Planner(List.of(), UnaryOperator.identity());
    private static final TransactionOptions OPTIONS = new TransactionOptions(null, null, 0, (_, _) -> List.of());

    final SimulatedPlatform platform;
    final SimulatedCluster cluster;
    final TransactionServices services;

    private final ClusterCoordinator coordinator;
    private final SimulatedClient administrator;
    private final Map<PlanKey, CachedPlan> plans = new HashMap<>();
    private final AtomicLong transactionCount;

    private record PlanKey(String sql, long catalogVersion) {}

    private record CachedPlan(PlannedStatement planned, ExecutablePlan executable) {}

    private ScriptedSession(RequestLimits limits, long seed) {
        platform = new SimulatedPlatform(seed);
        cluster = new SimulatedCluster(platform, 1 << 20);
        transactionCount = new AtomicLong();
        services = new SimulatedGateway(platform, cluster, limits, Map.of()).createServices();
        coordinator = new ClusterCoordinator(services);
        administrator = new SimulatedClient("administrator", platform, cluster, limits, new SimulatedHistory());
    }

    /** Creates another session on the cluster of {@code first}, through {@code gateway}. */
    ScriptedSession(ScriptedSession first, SimulatedGateway gateway) {
        platform = first.platform;
        cluster = first.cluster;
        transactionCount = first.transactionCount;
        services = first.services;
        coordinator = gateway.createCoordinator();
        administrator = first.administrator;
        coordinator.refreshCatalog(new Cancellation());
    }

    /** Runs {@code script} in simulated time, and then the background work that it has started. */
    static void runScript(RequestLimits limits, Consumer<ScriptedSession> script) {
        runScript(limits, 1, script);
    }

    static void runScript(RequestLimits limits, long seed, Consumer<ScriptedSession> script) {
        ScriptedSession session = new ScriptedSession(limits, seed);
        session.platform.runInBackground(() -> script.accept(session));
        session.platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }

    /** Commits each of {@code statements} by itself, as another session of the same gateway would. */
    void executeElsewhere(String... statements) {
        for (String sql : statements) {
            if (sql.matches("(CREATE|ALTER|DROP) .*")) {
                executeUnnoticedDdl(sql);
                coordinator.refreshCatalog(new Cancellation());
            } else if (commit(beginTransaction(), sql).error() instanceof SqlError error) {
                throw error.toException();
            }
        }
    }

    /** Commits {@code ddl} on another gateway, so that the session keeps its catalog until it asks the leader. */
    void executeUnnoticedDdl(String ddl) {
        administrator.executeDdl(ddl);
    }

    void raiseVersion() {
        administrator.raiseVersion();
        coordinator.refreshCatalog(new Cancellation());
    }

    /** Builds the storage of the materialized views. */
    void maintainViews() {
        SimulatedMaintainer maintainer = new SimulatedMaintainer(coordinator);
        for (int index = 0; index < 20; index++) {
            maintainer.advanceAnyCopy(platform.getRandom());
        }
    }

    Transaction beginTransaction() {
        return coordinator.beginTransaction(OPTIONS);
    }

    /** Answers {@code pipeline} in {@code transaction} as a Sync does, and returns the rows of all its statements. */
    List<Row> answerPipeline(Transaction transaction, Cancellation cancellation, List<String> pipeline) {
        List<Statement> statements =
                pipeline.stream().map(this::createStatement).toList();
        if (statements.size() > 1) {
            transaction.prefetchKeys(statements, SimulatedClient.ATOMIC, cancellation);
        }
        List<Row> rows = new ArrayList<>();
        for (int index = 0; index < statements.size(); index++) {
            cancellation.throwIfCancelled();
            rows.addAll(SimulatedClient.collectRows(
                    pipeline.get(index).startsWith("SELECT")
                            ? transaction.executeQuery(statements.get(index), cancellation)
                            : transaction
                                    .bufferWrite(statements.get(index), SimulatedClient.ATOMIC, cancellation)
                                    .rows()));
        }
        return rows;
    }

    List<Row> answerPipeline(Transaction transaction, String... pipeline) {
        return answerPipeline(transaction, new Cancellation(), List.of(pipeline));
    }

    List<Row> queryRows(String sql) {
        try (Transaction transaction = beginTransaction()) {
            return answerPipeline(transaction, sql);
        }
    }

    /** Commits and closes {@code transaction}, which ends with {@code lastStatements}. An exception becomes the report's error. */
    CommitReport commit(Transaction transaction, String... lastStatements) {
        List<PipelineStep> steps = List.of(lastStatements).stream()
                .map(sql -> new PipelineStep(createStatement(sql), null, false))
                .toList();
        try (transaction) {
            return PipelineStep.commitSteps(
                    transaction,
                    steps,
                    new TransactionId.Request("transaction" + transactionCount.incrementAndGet()),
                    new Cancellation());
        } catch (SqlException e) {
            return CommitReport.createFailed(e.getError(), List.of());
        }
    }

    Statement createStatement(String sql) {
        Catalog[] lastCatalog = {coordinator.getCatalog()};
        return new Statement(
                catalog -> {
                    lastCatalog[0] = catalog;
                    return planStatement(sql, catalog).executable();
                },
                () -> planStatement(sql, lastCatalog[0]).planned().namedColumns(),
                StatementContext.EMPTY,
                null,
                false,
                sql::hashCode);
    }

    private CachedPlan planStatement(String sql, Catalog catalog) {
        return plans.computeIfAbsent(new PlanKey(sql, catalog.version()), _ -> {
            PlannedStatement planned = PLANNER.plan(StatementParser.parse(sql).getFirst(), catalog, List.of());
            return new CachedPlan(
                    planned,
                    ExecutablePlan.compile(
                            planned.action() instanceof Action.Write write
                                    ? write.plan()
                                    : ((Action.Query) planned.action()).plan(),
                            catalog));
        });
    }
}
