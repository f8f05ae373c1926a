package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.view.SimulatedMaintainer;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.Planner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * A materialized view equals its definition under random predicates: cold, from the caches of a gateway, and after a transaction's
 * own writes. A wider read follows each predicate, because a wrong cache entry shows only there.
 */
class ViewPredicateSimulationTest {
    private static final int ROUND_COUNT = 24;
    private static final int POLL_COUNT = 4;
    private static final int HUB_COUNT = 4;
    private static final int TRUCK_COUNT = 8;
    private static final int SHIPMENT_COUNT = 48;
    private static final TransactionOptions OPTIONS = new TransactionOptions(null, null, 0, (_, _) -> List.of());
    private static final Planner PLANNER = new Planner(List.of(), UnaryOperator.identity());
    private static final Map<String, String> SETTINGS = Map.of("app.hub", "1", "app.status", "s1");
    private static final String JOIN = " FROM trucks t JOIN shipments s ON s.truck_id = t.id";

    /** Each has the columns {@code hub}, {@code status} and {@code amount}. */
    private static final List<String> DEFINITIONS = List.of(
            "SELECT t.hub, s.status, count(*) AS amount" + JOIN + " GROUP BY 1, 2",
            "SELECT t.hub, s.status, max(s.weight) AS amount" + JOIN + " GROUP BY 1, 2",
            "SELECT t.hub, s.status, sum(s.weight + t.id) AS amount" + JOIN + " GROUP BY 1, 2",
            "SELECT t.hub, s.status, s.weight AS amount" + JOIN + " WHERE s.weight > 0",
            "SELECT t.hub, s.status, count(s.id) AS amount FROM trucks t LEFT JOIN shipments s ON s.truck_id = t.id GROUP BY 1, 2",
            "SELECT truck_id AS hub, status, count(*) AS amount FROM shipments GROUP BY 1, 2",
            "SELECT truck_id % 4 AS hub, status || '' AS status, sum(weight) AS amount FROM shipments GROUP BY 1, 2",
            "SELECT truck_id % 4 AS hub, status, weight AS amount FROM shipments WHERE weight > 0");

    @Test
    void viewsEqualTheirDefinitionsUnderRandomPredicates() {
        assertThat(SimulationSeeds.runSeeds(32, seed -> new Scenario(seed).runRounds()))
                .as("reads that the cache answered")
                .anyMatch(count -> count > 0);
    }

    private static final class Scenario {
        private final SimulatedPlatform platform;
        private final SplittableRandom random;
        private final SimulatedGateway gateway;
        private final SimulatedClient writer;
        private final ClusterCoordinator coordinator;
        private final String definition;
        private final Map<String, ExecutablePlan> plans = new HashMap<>();
        private long transactionCount;

        Scenario(long seed) {
            platform = new SimulatedPlatform(seed);
            random = platform.getRandom();
            SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
            gateway = new SimulatedGateway(platform, cluster, RequestLimits.DEFAULT, new HashMap<>());
            writer = new SimulatedClient(
                    "writer", platform, cluster, gateway, new SimulatedHistory(), OperationSource.TABLES);
            coordinator = gateway.createCoordinator();
            definition = DEFINITIONS.get((int) (seed % DEFINITIONS.size()));
        }

        /** Returns the number of hits of the result cache. */
        long runRounds() {
            platform.runInBackground(() -> {
                createSchema();
                SimulatedMaintainer maintainer = new SimulatedMaintainer(gateway.createCoordinator());
                for (int round = 0; round < ROUND_COUNT; round++) {
                    if (random.nextBoolean()) {
                        maintainer.advanceAnyCopy(random);
                    }
                    runRound();
                }
            });
            platform.runUntilIdle(TimeUnit.SECONDS.toNanos(600));
            return gateway.getCacheHitCount();
        }

        private void createSchema() {
            writer.executeDdl("CREATE TABLE trucks (id bigint PRIMARY KEY, hub bigint)");
            writer.executeDdl(
                    "CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint, status text, weight bigint)");
            writer.executeDdl("CREATE TABLE results (hub bigint, status text, amount bigint)");
            writer.executeWrite("INSERT INTO trucks SELECT n, n %% %d FROM generate_series(0, %d) n"
                    .formatted(HUB_COUNT, TRUCK_COUNT - 1));
            writer.executeWrite(
                    "INSERT INTO shipments SELECT n, n %% %d, 's' || n %% 3, n %% 5 FROM generate_series(0, %d) n"
                            .formatted(TRUCK_COUNT, SHIPMENT_COUNT - 1));
            writer.executeDdl("CREATE MATERIALIZED VIEW stored AS " + definition);
            if (random.nextInt(3) == 0) {
                writer.executeDdl("CREATE INDEX ON stored (status)");
            }
            // A join of the tables also gives the simulated maintainer a copy for every definition.
            writer.executeDdl(
                    "CREATE MATERIALIZED VIEW hub_pairs AS SELECT a.id FROM trucks a JOIN trucks b USING (hub)");
            coordinator.refreshCatalog(new Cancellation());
        }

        private void runRound() {
            String widerPredicate = random.nextInt(4) == 0 ? "true" : "hub = " + random.nextInt(HUB_COUNT);
            String predicate = widerPredicate + " AND " + drawPredicate(2);
            for (int poll = 0; poll < POLL_COUNT; poll++) {
                if (random.nextBoolean()) {
                    writer.executeWrite(drawWrite());
                }
                compareAutocommitReads(predicate);
            }
            compareAutocommitReads(widerPredicate);
            try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
                for (String selection : List.of(predicate, widerPredicate)) {
                    if (random.nextBoolean()) {
                        runStatement(transaction, drawWrite());
                    }
                    compareReads(
                            transaction, random.nextBoolean() ? "%s" : "INSERT INTO results %s RETURNING *", selection);
                }
                if (random.nextInt(4) == 0) {
                    PipelineStep.commitSteps(
                            transaction,
                            List.of(),
                            new TransactionId.Session("reader", ++transactionCount),
                            new Cancellation());
                }
            }
        }

        private void compareAutocommitReads(String predicate) {
            try (ClusterExecution transaction = coordinator.beginDirectExecution(OPTIONS)) {
                compareReads(transaction, "%s", predicate);
            }
        }

        /** {@code template} is the statement around the query. */
        private void compareReads(ClusterExecution transaction, String template, String predicate) {
            String query = "SELECT hub, status, amount::bigint FROM %s v WHERE %s";
            String viewRead = template.formatted(query.formatted("stored", predicate));
            List<Row> actual = runStatement(transaction, viewRead);
            List<Row> expected = runStatement(transaction, query.formatted("(" + definition + ")", predicate));
            assertThat(actual).as("%s, over %s", viewRead, definition).containsExactlyInAnyOrderElementsOf(expected);
        }

        private String drawPredicate(int depth) {
            return switch (depth == 0 ? 0 : random.nextInt(8)) {
                case 0, 1 -> drawComparison();
                case 2 -> "NOT " + drawPredicate(depth - 1);
                case 3 -> "(%s AND %s)".formatted(drawPredicate(depth - 1), drawPredicate(depth - 1));
                case 4 -> "(%s OR %s)".formatted(drawPredicate(depth - 1), drawPredicate(depth - 1));
                default -> {
                    boolean isByHub = random.nextBoolean();
                    yield "(%s AND %s OR %s AND %s)"
                            .formatted(
                                    drawEquality(isByHub),
                                    drawPredicate(depth - 1),
                                    drawEquality(isByHub),
                                    drawPredicate(depth - 1));
                }
            };
        }

        private String drawEquality(boolean isByHub) {
            if (random.nextInt(4) == 0) {
                return isByHub ? "hub = current_setting('app.hub')::int" : "status = current_setting('app.status')";
            }
            return isByHub ? "hub = " + random.nextInt(HUB_COUNT) : "status = 's" + random.nextInt(3) + "'";
        }

        private String drawComparison() {
            int value = random.nextInt(HUB_COUNT);
            List<String> comparisons = List.of(
                    drawEquality(true),
                    drawEquality(false),
                    "amount > " + value,
                    "amount <= " + value,
                    "amount > hub",
                    "hub > " + value,
                    "hub <= current_setting('app.hub')::int",
                    "hub IN (0, " + value + ")",
                    "hub + 1 = " + value,
                    "(hub, status) >= (" + value + ", 's1')",
                    "(hub, status, amount) < (" + value + ", 's1', 3)",
                    "status IS NULL",
                    "status IS NOT DISTINCT FROM current_setting('app.status')",
                    "status = ANY (ARRAY['s0', current_setting('app.status')])",
                    "status LIKE 's" + value + "%'",
                    "status LIKE current_setting('app.status') || '%'",
                    "hub IN (SELECT hub FROM trucks WHERE id = " + value + ")");
            return "(" + comparisons.get(random.nextInt(comparisons.size())) + ")";
        }

        private String drawWrite() {
            int id = random.nextInt(SHIPMENT_COUNT);
            return switch (random.nextInt(8)) {
                case 0 ->
                    "UPDATE trucks SET hub = %d WHERE id = %d".formatted(random.nextInt(HUB_COUNT), id % TRUCK_COUNT);
                case 1, 2, 3 -> "DELETE FROM shipments WHERE id = " + id;
                default -> """
                    INSERT INTO shipments VALUES (%d, %d, nullif('s%d', 's3'), %d) ON CONFLICT (id)
                    DO UPDATE SET truck_id = excluded.truck_id, status = excluded.status, weight = excluded.weight""".formatted(id, random.nextInt(TRUCK_COUNT), random.nextInt(4), random.nextInt(5));
            };
        }

        private List<Row> runStatement(ClusterExecution transaction, String sql) {
            Statement statement = new Statement(
                    catalog -> plans.computeIfAbsent(sql, _ -> {
                        Action action = PLANNER.plan(StatementParser.parse(sql).getFirst(), catalog, List.of())
                                .action();
                        return ExecutablePlan.compile(
                                action instanceof Action.Write write ? write.plan() : ((Action.Query) action).plan(),
                                catalog);
                    }),
                    new StatementContext(Row.EMPTY, 0, random.nextLong(), SETTINGS),
                    null);
            try {
                return SimulatedClient.collectRows(
                        sql.startsWith("SELECT")
                                ? transaction.executeQuery(statement, new Cancellation())
                                : ((Transaction) transaction)
                                        .bufferWrite(statement, SimulatedClient.ATOMIC, new Cancellation())
                                        .rows());
            } catch (SqlException e) {
                throw new AssertionError(sql + " fails, over " + definition, e);
            }
        }
    }
}
