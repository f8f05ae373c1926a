package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.Planner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The writes of the freight workload on the peak day, as the steps of one commit each. */
final class FreightMix {
    static final List<String> SCHEMA = List.of(
            "CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint NOT NULL, depot_id int NOT NULL, dock int,"
                    + " status text NOT NULL, destination text NOT NULL, eta timestamptz, version bigint NOT NULL)",
            "CREATE TABLE shipment_events (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, depot_id int NOT NULL,"
                    + " kind text NOT NULL, recorded_at bigint NOT NULL)",
            "CREATE TABLE holds (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, reason text NOT NULL,"
                    + " created_at timestamptz NOT NULL)",
            "CREATE TABLE reroutes (shipment_id bigint NOT NULL, from_depot_id int NOT NULL, to_depot_id int NOT NULL)",
            "CREATE TABLE dispatch_orders (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, depot_id int NOT NULL)",
            "CREATE INDEX ON shipments (truck_id)",
            "CREATE INDEX ON shipment_events (recorded_at)",
            "CREATE INDEX ON holds (shipment_id)");
    static final long SHIPMENT_COUNT = 300_000_000;
    static final long TRUCK_COUNT = SHIPMENT_COUNT / 20;
    static final long EPOCH_MICROS = 850_000_000_000_000L;
    static final int EXPIRED_EVENT_COUNT = 200_000;

    private static final Planner PLANNER = new Planner(List.of(), UnaryOperator.identity());
    private static final String SET_DOCK = "UPDATE shipments SET dock = $1, version = version + 1 WHERE id = $2";
    private static final int INGEST_BATCH_SIZE = 200;

    /** Ten seconds before the recording starts. The ids are timed, as those of the workload are. */
    private static final long ID_TIME_MILLIS = 1_799_999_990_000L;

    private static final double ZIPF_POWER = 1 - 0.99;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, ExecutablePlan> plans = new HashMap<>();
    private final String insertEvents =
            "INSERT INTO shipment_events VALUES " + repeatRow("(?, ?, ?, 'scanned', ?)", INGEST_BATCH_SIZE);
    private final String insertHolds =
            "INSERT INTO holds VALUES " + repeatRow("(?, ?, 'customs', now())", INGEST_BATCH_SIZE / 100);
    private final String upsertShipments = "INSERT INTO shipments VALUES "
            + repeatRow("(?, ?, ?, 1, 'in_transit', 'city-1234', now(), 1)", INGEST_BATCH_SIZE / 10)
            + " ON CONFLICT (id) DO UPDATE SET depot_id = excluded.depot_id, status = excluded.status,"
            + " eta = excluded.eta, version = shipments.version + 1";
    private long lastRowId = SHIPMENT_COUNT;
    private long requestCount;

    /** The kinds of commit, with their rates on the peak day. The last three are microbenchmarks. */
    enum Kind {
        BY_KEY(40_000),
        BY_INDEX(5_000),
        SUBQUERY(2_500),
        INSERT_SELECT(2_500),
        BLIND_PIPELINE(333),
        SPLIT_PIPELINE(333),
        ATOMIC_PIPELINE(333),
        INGEST(2_000),
        UPSERT(2_000),
        EXPIRY(4),
        HOT_ROW(0),
        UNIFORM_ATOMIC(0),
        UNIFORM_SPLIT(0);

        private final int peakRate;

        Kind(int peakRate) {
            this.peakRate = peakRate;
        }
    }

    /** Returns the commits per second at {@code scale} times the peak day. The number of expiries does not depend on the load. */
    static Map<Kind, Long> computeRates(double scale) {
        Map<Kind, Long> rates = new EnumMap<>(Kind.class);
        for (Kind kind : Kind.values()) {
            rates.put(kind, kind == Kind.EXPIRY ? kind.peakRate : Math.round(scale * kind.peakRate));
        }
        return rates;
    }

    static List<DdlStep> planDdl(String sql, Catalog catalog) {
        return ((Action.Ddl) PLANNER.plan(StatementParser.parse(sql).getFirst(), catalog, List.of())
                        .action())
                .plan()
                .steps();
    }

    List<PipelineStep> drawSteps(Kind kind) {
        requestCount++;
        long depotId = random.nextLong(500);
        return switch (kind) {
            case BY_KEY -> createSingleStep(SET_DOCK + " RETURNING version", random.nextLong(40), drawZipfKey());
            case BY_INDEX ->
                createSingleStep(
                        "UPDATE shipments SET depot_id = $1, version = version + 1 WHERE truck_id = $2 AND status <> 'delivered'",
                        depotId,
                        drawZipfKey() % TRUCK_COUNT);
            case SUBQUERY ->
                createSingleStep(
                        "UPDATE shipments s SET status = 'released', version = version + 1"
                                + " WHERE id = $1 AND NOT EXISTS (SELECT 1 FROM holds h WHERE h.shipment_id = s.id)",
                        drawZipfKey());
            case INSERT_SELECT ->
                createSingleStep(
                        "INSERT INTO reroutes SELECT id, depot_id, $1 FROM shipments WHERE truck_id = $2",
                        depotId,
                        drawZipfKey() % TRUCK_COUNT);
            case BLIND_PIPELINE -> drawPipeline(random.nextInt(20, 51), _ -> true, false, this::drawZipfKey);
            case SPLIT_PIPELINE ->
                drawPipeline(random.nextInt(20, 51), index -> index % 5 < 2, true, this::drawZipfKey);
            case ATOMIC_PIPELINE ->
                drawPipeline(random.nextInt(20, 51), index -> index % 5 < 2, false, this::drawZipfKey);
            case INGEST -> drawIngest();
            case UPSERT -> drawUpsert();
            case EXPIRY -> createSingleStep("DELETE FROM shipment_events WHERE recorded_at < $1", EPOCH_MICROS);
            case HOT_ROW -> createSingleStep(SET_DOCK, random.nextLong(40), 1L);
            case UNIFORM_ATOMIC -> drawPipeline(35, _ -> false, false, this::drawUniformKey);
            case UNIFORM_SPLIT -> drawPipeline(50, _ -> false, true, this::drawUniformKey);
        };
    }

    /** One pipeline in 20 has an INSERT of the key 0, which exists. */
    private List<PipelineStep> drawPipeline(int length, IntPredicate isBlind, boolean isSplit, LongSupplier keys) {
        int failureIndex = random.nextInt(20) == 0 ? random.nextInt(length / 5) * 5 : -1;
        List<PipelineStep> steps = new ArrayList<>();
        int transactionCount = 0;
        for (int index = 0; index < length; index++) {
            Statement statement = isBlind.test(index)
                    ? createStatement(
                            "INSERT INTO dispatch_orders VALUES ($1, $2, $3)",
                            index == failureIndex ? 0 : ++lastRowId,
                            keys.getAsLong(),
                            random.nextLong(500))
                    : createStatement(SET_DOCK, random.nextLong(40), keys.getAsLong());
            boolean isCommitPoint = index == length - 1 || (isSplit && !isBlind.test(index));
            boolean endsTransaction = isCommitPoint || (isSplit && !isBlind.test(index + 1));
            steps.add(
                    new PipelineStep(statement, endsTransaction ? createId(++transactionCount) : null, isCommitPoint));
        }
        return steps;
    }

    private List<PipelineStep> drawIngest() {
        List<Long> holds = new ArrayList<>();
        List<Long> events = new ArrayList<>();
        for (int index = 0; index < INGEST_BATCH_SIZE; index++) {
            events.addAll(List.of(++lastRowId, drawUniformKey(), random.nextLong(500), EPOCH_MICROS + lastRowId));
            if (index % 100 == 0) {
                holds.addAll(List.of(lastRowId, drawUniformKey()));
            }
        }
        return List.of(
                new PipelineStep(createStatement(insertHolds, holds.toArray()), null, false),
                new PipelineStep(createStatement(insertEvents, events.toArray()), createId(1), true));
    }

    private List<PipelineStep> drawUpsert() {
        List<Long> parameters = new ArrayList<>();
        random.longs(0, SHIPMENT_COUNT)
                .distinct()
                .limit(INGEST_BATCH_SIZE / 10)
                .forEach(id -> parameters.addAll(List.of(id, id % TRUCK_COUNT, id % 500)));
        return createSingleStep(upsertShipments, parameters.toArray());
    }

    private long drawUniformKey() {
        return random.nextLong(SHIPMENT_COUNT);
    }

    /** Inverts the continuous approximation of the distribution, and scatters the ranks over the table. */
    private long drawZipfKey() {
        double power = random.nextDouble(Math.pow(0.5, ZIPF_POWER), Math.pow(SHIPMENT_COUNT + 0.5, ZIPF_POWER));
        return Math.round(Math.pow(power, 1 / ZIPF_POWER)) * 2_654_435_761L % SHIPMENT_COUNT;
    }

    private TransactionId createId(int number) {
        return TransactionId.Request.createNumbered("timed:" + ID_TIME_MILLIS + ":3f9k2m1x-" + requestCount, number);
    }

    private List<PipelineStep> createSingleStep(String sql, Object... parameters) {
        return List.of(new PipelineStep(createStatement(sql, parameters), createId(1), true));
    }

    private Statement createStatement(String sql, Object... parameters) {
        return new Statement(
                catalog -> plans.computeIfAbsent(sql, _ -> {
                    List<SqlType> types = Collections.nCopies(parameters.length, SqlType.INT8);
                    Action action = PLANNER.plan(StatementParser.parse(sql).getFirst(), catalog, types)
                            .action();
                    return ExecutablePlan.compile(((Action.Write) action).plan(), catalog);
                }),
                new StatementContext(Row.of(parameters), EPOCH_MICROS, random.nextLong(), Map.of()),
                null);
    }

    /** Returns {@code count} copies of {@code row}, with numbered parameters in place of its question marks. */
    private static String repeatRow(String row, int count) {
        AtomicInteger number = new AtomicInteger();
        return Pattern.compile("\\?")
                .matcher(String.join(", ", Collections.nCopies(count, row)))
                .replaceAll(_ -> "\\$" + number.incrementAndGet());
    }
}
