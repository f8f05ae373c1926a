package dev.tidemark.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.core.Limits;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.parser.LiteralNormalizer;
import dev.tidemark.sql.plan.StatementPlan;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No text makes parsing or planning fail with anything but a client error. The timeouts only catch exponential behavior. */
@Timeout(60)
class PlannerRobustnessTest {
    private static final List<String> SEED_STATEMENTS = List.of(
            "UPDATE shipments s SET ( dock , status ) = ( $1 , 'x' ) FROM holds h WHERE s . id = h . shipment_id AND NOT EXISTS ( SELECT 1 FROM stops WHERE position > dock ) RETURNING *",
            "WITH w AS ( SELECT id , random ( ) r FROM holds ORDER BY 1 DESC LIMIT 3 ) SELECT DISTINCT ON ( id ) id , ( SELECT count ( * ) FROM stops WHERE position < w . id ) FROM w",
            "INSERT INTO stops AS s VALUES ( 1 , DEFAULT , E'\\n' ) , ( 2 , 3 , $$ ; $$ ) ON CONFLICT ( code ) DO UPDATE SET position = excluded . position WHERE s . code LIKE 'a%'",
            "SELECT truck_id , sum ( dock ) FILTER ( WHERE dock BETWEEN 1 AND 2 ) , generate_series ( 1 , 2 ) FROM shipments FULL JOIN stops USING ( truck_id ) GROUP BY 1 HAVING max ( eta ) < now ( )",
            "SELECT CASE id WHEN 1 THEN ARRAY [ 1 , NULL ] END , ( id , 2 ) NOT IN ( SELECT truck_id , position FROM stops ) FROM held LEFT JOIN LATERAL unnest ( ARRAY [ id ] ) WITH ORDINALITY u ON true",
            "( SELECT 1.5 :: int , substring ( 'a' FROM 1 ) EXCEPT ALL VALUES ( - 1 , NULL ) ) ORDER BY 2 OFFSET 1",
            "DELETE FROM holds USING held WHERE hold_id = ANY ( SELECT id FROM shipments ) OR holds . id IS DISTINCT FROM 3",
            "CREATE TABLE t ( a serial PRIMARY KEY , b numeric ( 5 , 2 ) DEFAULT 1 CHECK ( b > a ) , c text NOT NULL , UNIQUE ( b , c ) )",
            "ALTER TABLE reroutes ADD COLUMN z int DEFAULT 3 UNIQUE , ALTER z SET NOT NULL , ADD CHECK ( z > 0 )",
            "CREATE MATERIALIZED VIEW m ( a ) AS SELECT reason , min ( id ) FROM held GROUP BY reason",
            "SELECT ( SELECT max ( h . id ) + count ( position ) FROM stops WHERE truck_id < sum ( ( SELECT h . id ) ) ) , min ( id ) FROM holds h GROUP BY reason ORDER BY 1",
            "COPY stops ( code ) FROM STDIN ( FORMAT csv , HEADER )",
            "PREPARE p ( int ) AS SELECT /* c */ \"id\" FROM holds ; SET a . b TO - 1 , on");

    private final PlannerFixture fixture = PlannerFixture.createFreight();

    /** Its many statements are bounded in the time that its thread computes or waits, which does not grow with the load of the machine. */
    @Test
    @Timeout(900)
    void mutatedStatementsArePlannedOrRefused() {
        Duration initialTime = measureThreadTime();
        SplittableRandom random = new SplittableRandom(Long.getLong("sql.firstSeed", 1));
        List<String> vocabulary = SEED_STATEMENTS.stream()
                .flatMap(text -> Stream.of(text.split(" ")))
                .toList();
        Map<String, Integer> countsByOutcome = new TreeMap<>();
        for (int iteration = 0; iteration < Integer.getInteger("sql.mutationCount", 20_000); iteration++) {
            List<String> words = new ArrayList<>(List.of(
                    SEED_STATEMENTS.get(random.nextInt(SEED_STATEMENTS.size())).split(" ")));
            for (int count = 1 + random.nextInt(2); count > 0; count--) {
                int index = random.nextInt(words.size());
                switch (random.nextInt(6)) {
                    case 0 -> words.remove(index);
                    case 1 -> words.add(index, vocabulary.get(random.nextInt(vocabulary.size())));
                    case 2 ->
                        words.set(
                                index,
                                words.get(index) + (char) (1 + random.nextInt(random.nextBoolean() ? 127 : 0xD000)));
                    case 3 -> words.set(index, words.get(random.nextInt(words.size())));
                    default -> words.set(index, vocabulary.get(random.nextInt(vocabulary.size())));
                }
            }
            String text = String.join(" ", words);
            assertThatCode(() -> {
                        LiteralNormalizer.normalize(text);
                        countsByOutcome.merge(fixture.copy().describeError(text).substring(0, 5), 1, Integer::sum);
                    })
                    .as(text)
                    .doesNotThrowAnyException();
        }
        assertThat(countsByOutcome)
                .containsKeys("no er", "42601", "42703", "42803", "0A000")
                .doesNotContainKey("XX000");
        assertThat(measureThreadTime().minus(initialTime)).isLessThan(Duration.ofSeconds(60));
    }

    /** Returns the time that this thread has computed, slept or waited for another thread, without its waits for a processor. */
    private static Duration measureThreadTime() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        if (!threads.isThreadContentionMonitoringEnabled()) {
            threads.setThreadContentionMonitoringEnabled(true);
        }
        ThreadInfo thread = threads.getThreadInfo(Thread.currentThread().threadId());
        return Duration.ofNanos(threads.getCurrentThreadCpuTime())
                .plusMillis(thread.getWaitedTime() + thread.getBlockedTime());
    }

    static Stream<Named<String>> listOversizedStatements() {
        return Stream.of(
                Named.of("parentheses", nest("(", "1", ")", 100_000)),
                Named.of("NOT", "SELECT " + "NOT ".repeat(100_000) + "true"),
                Named.of("signs", "SELECT " + "- ".repeat(100_000) + "1"),
                Named.of("sums", "SELECT 1" + " + 1".repeat(100_000)),
                Named.of("casts", "SELECT 1" + "::int".repeat(100_000)),
                Named.of("CASE", nest("CASE WHEN true THEN ", "1", " END", 50_000)),
                Named.of("arrays", nest("ARRAY[", "1", "]", 50_000)),
                Named.of("repeated operands", nest("(", "true", " BETWEEN false AND true)", 60) + " FROM holds"),
                Named.of(
                        "row width",
                        "SELECT (" + "id, ".repeat(20_000) + "id) < (" + "1, ".repeat(20_000) + "1) FROM holds"),
                Named.of("join chain", "SELECT 1 FROM holds" + repeatNumbered(" JOIN holds h%d ON true", 10_000)),
                Named.of(
                        "nested joins",
                        "SELECT 1 FROM holds" + repeatNumbered(" JOIN holds h%d", 10_000) + " ON true".repeat(10_000)),
                Named.of("FROM list", "SELECT 1 FROM holds" + repeatNumbered(", holds h%d", 10_000)),
                Named.of("set operations", "SELECT 1" + " EXCEPT SELECT 1".repeat(10_000)),
                Named.of("union", "SELECT 1 FROM holds" + " UNION ALL SELECT 1 FROM holds".repeat(100_000)),
                Named.of(
                        "subquery count",
                        "SELECT 1 FROM holds WHERE true"
                                + repeatNumbered(" AND EXISTS (SELECT FROM stops WHERE position = id + %d)", 10_000)),
                Named.of(
                        "doubling WITH",
                        "WITH w0 AS (SELECT id FROM holds)"
                                + IntStream.range(0, 100)
                                        .mapToObj(index -> ", w%d AS (TABLE w%d UNION ALL TABLE w%2$d)"
                                                .formatted(index + 1, index))
                                        .collect(Collectors.joining())
                                + " TABLE w100"),
                Named.of(
                        "doubling columns",
                        "SELECT * FROM " + "(SELECT id + id AS id FROM ".repeat(60) + "holds" + ") t".repeat(60)
                                + " WHERE id = 1"),
                Named.of("tokens", "SELECT 1 IN (" + "1,".repeat(Limits.MAX_STATEMENT_TOKENS) + "1)"));
    }

    @ParameterizedTest
    @MethodSource("listOversizedStatements")
    void oversizedStatementIsRefused(String text) throws Exception {
        assertThat(runOnVirtualThread(() -> fixture.describeError(text))).startsWith("54001");
    }

    static Stream<Named<String>> listLargeStatements() {
        return Stream.of(
                Named.of("parentheses", nest("(", "1", ")", 190)),
                Named.of("calls", nest("abs(", "id", ")", 190) + " FROM holds"),
                Named.of("subqueries", nest("(SELECT ", "id", " FROM stops)", 40) + " FROM holds"),
                Named.of(
                        "derived tables",
                        "SELECT * FROM " + "(SELECT DISTINCT id + 1 AS id FROM ".repeat(100) + "holds"
                                + ") t".repeat(100)),
                Named.of("disjuncts", "SELECT * FROM holds WHERE id = 0" + repeatNumbered(" OR id = %d", 20_000)),
                Named.of("conjuncts", "SELECT * FROM holds WHERE id > 0" + repeatNumbered(" AND id <> %d", 20_000)),
                Named.of("IN list", "SELECT * FROM holds WHERE id IN (0" + repeatNumbered(", %d", 100_000) + ")"),
                Named.of(
                        "rows",
                        "INSERT INTO holds VALUES (0, 0, '', now())"
                                + repeatNumbered(", (%d, 1, 'reason', now())", 50_000)),
                Named.of(
                        "joins",
                        "SELECT 1 FROM holds h0"
                                + IntStream.range(0, 64)
                                        .mapToObj(index -> " JOIN holds h%d ON h%1$d.id = h%d.shipment_id"
                                                .formatted(index + 1, index))
                                        .collect(Collectors.joining())),
                Named.of("union", "SELECT 1" + repeatNumbered(" UNION ALL SELECT %d", 2_000)),
                Named.of("comments", "SELECT " + "/*".repeat(100_000) + "*/".repeat(100_000) + " 1"));
    }

    @ParameterizedTest
    @MethodSource("listLargeStatements")
    void largeStatementWithinTheLimitsIsPlannedAndCanBeSent(String text) throws Exception {
        runOnVirtualThread(() -> {
            Action action = fixture.planStatement(text).action();
            StatementPlan plan = action instanceof Action.Write write ? write.plan() : ((Action.Query) action).plan();
            Codec<StatementPlan> codec = Codec.of(StatementPlan.class);
            byte[] encoded = codec.encode(plan);
            return assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
        });
    }

    /** Sessions run on virtual threads, whose stacks are smaller than that of the main thread. */
    private static <T> T runOnVirtualThread(Callable<T> action) throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return executor.submit(action).get();
        }
    }

    private static String nest(String opening, String center, String closing, int depth) {
        return "SELECT " + opening.repeat(depth) + center + closing.repeat(depth);
    }

    private static String repeatNumbered(String format, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(format::formatted).collect(Collectors.joining());
    }
}
