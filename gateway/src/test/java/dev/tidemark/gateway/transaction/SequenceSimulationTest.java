package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Identity values are unique, and an INSERT gets higher ones than every INSERT that was answered before it began. */
class SequenceSimulationTest {
    private static final String CREATE_TABLE =
            "CREATE TABLE notices (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int)";
    private static final String INSERT_ONE = "INSERT INTO notices (amount) VALUES (0) RETURNING id";
    private static final int GATEWAY_COUNT = 2;
    private static final int SESSIONS_PER_GATEWAY = 3;
    private static final int TRANSACTION_COUNT = 10;

    /** The values of one round trip of a client, between two moments of simulated time. */
    private record Answer(long startNanos, long endNanos, List<Long> values) {}

    @Test
    void valuesFollowRealTimeAcrossGatewaysAndLeaders() {
        assertThat(SimulationSeeds.runSeeds(200, SequenceSimulationTest::runSimulation))
                .as("calls that reached a deposed leader")
                .anyMatch(count -> count > 0);
    }

    @Test
    void statementsAndPipelinesLeaveNoGapsAndTakeOneCallEach() {
        ScriptedSession.runScript(RequestLimits.DEFAULT, session -> {
            session.executeElsewhere(CREATE_TABLE);
            List<String[]> pipelines = List.of(
                    new String[] {INSERT_ONE},
                    new String[] {"INSERT INTO notices (amount) VALUES (1), (2), (3) RETURNING id"},
                    Collections.nCopies(35, INSERT_ONE).toArray(String[]::new),
                    Collections.nCopies(5, createInsert(7)).toArray(String[]::new),
                    new String[] {createInsert(500), INSERT_ONE});
            List<Long> values = new ArrayList<>();
            for (String[] pipeline : pipelines) {
                values.addAll(commitPipeline(session, pipeline));
                try (Transaction transaction = session.beginTransaction()) {
                    values.addAll(listValues(session.answerPipeline(transaction, pipeline)));
                }
            }

            assertThat(values)
                    .isEqualTo(LongStream.rangeClosed(1, 2 * 575).boxed().toList());
            assertThat(session.cluster.getSequences().getCallCount()).isEqualTo(2 * pipelines.size());
        });
    }

    @Test
    void bulkStatementTakesGrowingBlocks() {
        ScriptedSession.runScript(RequestLimits.DEFAULT, session -> {
            session.executeElsewhere(CREATE_TABLE, "INSERT INTO notices (amount) SELECT generate_series(1, 100000)");

            assertThat(session.cluster.getSequences().getCallCount()).isLessThan(40);
            assertThat(commitPipeline(session, INSERT_ONE).getFirst()).isBetween(100_001L, 112_501L);
        });
    }

    @Test
    void concurrentSessionsShareCallsAndReservations() {
        ScriptedSession.runScript(RequestLimits.DEFAULT, first -> {
            first.executeElsewhere(CREATE_TABLE);
            SimulatedGateway gateway = createGateway(first);
            List<Long> values = new ArrayList<>();
            runSessions(
                    first,
                    Stream.generate(() -> new ScriptedSession(first, gateway))
                            .limit(50)
                            .toList(),
                    session -> {
                        for (int count = 0; count < 20; count++) {
                            values.addAll(commitPipeline(session, INSERT_ONE));
                        }
                    });

            assertThat(values.stream().sorted())
                    .isEqualTo(LongStream.rangeClosed(1, 1000).boxed().toList());
            assertThat(first.cluster.getSequences().getCallCount()).isLessThan(500);
            assertThat(first.cluster.getSequences().getReservationCount()).isLessThan(10);
        });
    }

    @Test
    void cacheGivesEachGatewayABlockUntilItIsTurnedOff() {
        ScriptedSession.runScript(RequestLimits.DEFAULT, first -> {
            first.executeElsewhere(CREATE_TABLE, "ALTER TABLE notices ALTER id SET CACHE 20");
            ScriptedSession second = new ScriptedSession(first, createGateway(first));
            List<Long> values = new ArrayList<>();
            Stream.of(first, second, first, second)
                    .forEach(session -> values.addAll(commitPipeline(session, INSERT_ONE)));
            assertThat(values).containsExactly(1L, 21L, 2L, 22L);

            first.executeUnnoticedDdl("ALTER TABLE notices ALTER id SET CACHE 1");
            values.clear();
            Stream.of(second, first, second).forEach(session -> values.addAll(commitPipeline(session, INSERT_ONE)));
            assertThat(values).containsExactly(41L, 42L, 43L);
        });
    }

    /** Returns the number of calls that reached a deposed leader. */
    private static long runSimulation(long seed) {
        List<Answer> answers = new ArrayList<>();
        AtomicInteger deposedCallCount = new AtomicInteger();
        ScriptedSession.runScript(RequestLimits.DEFAULT, seed, first -> {
            first.executeElsewhere(CREATE_TABLE);
            List<ScriptedSession> sessions = new ArrayList<>();
            for (int index = 0; index < GATEWAY_COUNT; index++) {
                SimulatedGateway gateway = createGateway(first);
                IntStream.range(0, SESSIONS_PER_GATEWAY)
                        .forEach(_ -> sessions.add(new ScriptedSession(first, gateway)));
            }
            first.cluster.setFaultProbability(seed % 3 * 0.03);
            runSessions(
                    first,
                    sessions,
                    session -> IntStream.range(0, TRANSACTION_COUNT).forEach(_ -> runTransaction(session, answers)));
            first.cluster.setFaultProbability(0);
            sessions.forEach(session -> recordAnswer(session, answers, () -> commitPipeline(session, INSERT_ONE)));
            deposedCallCount.set(first.cluster.getSequences().getDeposedCallCount());
        });
        checkAnswers(answers);
        return deposedCallCount.get();
    }

    /** Sends a pipeline that commits, or several that are answered inside one transaction. */
    private static void runTransaction(ScriptedSession session, List<Answer> answers) {
        try {
            if (session.platform.drawChance(0.5)) {
                recordAnswer(session, answers, () -> commitPipeline(session, drawPipeline(session)));
                return;
            }
            try (Transaction transaction = session.beginTransaction()) {
                for (int count = 0; count < 3; count++) {
                    recordAnswer(
                            session,
                            answers,
                            () -> listValues(session.answerPipeline(transaction, drawPipeline(session))));
                    session.platform.sleep(session.platform.drawDelayNanos(3_000_000), new Cancellation());
                }
                session.commit(transaction);
            }
        } catch (SqlException e) {
            assertThat(e.getState().isRetryable()).as("%s is retryable", e).isTrue();
        }
    }

    /** An INSERT of no rows leaves the value that was requested for it unused. */
    private static String[] drawPipeline(ScriptedSession session) {
        return session.platform
                .getRandom()
                .ints(session.platform.getRandom().nextInt(1, 4), 0, 6)
                .mapToObj(kind ->
                        kind < 3 ? INSERT_ONE : createInsert(List.of(0, 3, 50).get(kind - 3)))
                .toArray(String[]::new);
    }

    private static void checkAnswers(List<Answer> answers) {
        assertThat(answers).hasSizeGreaterThan(GATEWAY_COUNT * SESSIONS_PER_GATEWAY * TRANSACTION_COUNT / 2);
        assertThat(answers.stream().flatMap(answer -> answer.values().stream())).doesNotHaveDuplicates();
        for (Answer later : answers) {
            assertThat(later.values()).isSorted();
            assertThat(answers)
                    .as("earlier answers with a value above %s", later)
                    .noneMatch(earlier -> earlier.endNanos() <= later.startNanos()
                            && earlier.values().getLast() > later.values().getFirst());
        }
    }

    private static void recordAnswer(ScriptedSession session, List<Answer> answers, Supplier<List<Long>> roundTrip) {
        long startNanos = session.platform.getNanos();
        List<Long> values = roundTrip.get();
        if (!values.isEmpty()) {
            answers.add(new Answer(startNanos, session.platform.getNanos(), values));
        }
    }

    private static void runSessions(
            ScriptedSession first, List<ScriptedSession> sessions, Consumer<ScriptedSession> script) {
        AtomicInteger runningCount = new AtomicInteger(sessions.size());
        sessions.forEach(session -> first.platform.runInBackground(() -> {
            script.accept(session);
            runningCount.decrementAndGet();
        }));
        while (runningCount.get() > 0) {
            first.platform.sleep(10_000_000, new Cancellation());
        }
    }

    private static List<Long> commitPipeline(ScriptedSession session, String... pipeline) {
        CommitReport report = session.commit(session.beginTransaction(), pipeline);
        if (report.error() != null) {
            throw report.error().toException();
        }
        return report.results().stream()
                .flatMap(result -> listValues(SimulatedClient.collectRows(result.rows())).stream())
                .toList();
    }

    private static SimulatedGateway createGateway(ScriptedSession first) {
        return new SimulatedGateway(first.platform, first.cluster, RequestLimits.DEFAULT, new HashMap<>());
    }

    private static String createInsert(int rowCount) {
        return "INSERT INTO notices (amount) SELECT generate_series(1, " + rowCount + ") RETURNING id";
    }

    private static List<Long> listValues(List<Row> rows) {
        return rows.stream().map(row -> row.getLong(0)).toList();
    }
}
