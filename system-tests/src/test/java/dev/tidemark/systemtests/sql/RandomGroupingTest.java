package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares with PostgreSQL random grouping sets and named windows whose keys the statement repeats. */
class RandomGroupingTest extends ThreeNodeFixture {
    private static final int STATEMENT_COUNT = 150;

    private static final String[] SETUP = {
        "CREATE TABLE lanes (id int PRIMARY KEY, toll int)",
        "INSERT INTO lanes VALUES (0, 5), (1, 5), (2, NULL), (3, 8)",
        "CREATE TABLE trips (id int PRIMARY KEY, lane int, load int)",
        "INSERT INTO trips SELECT n, nullif(n % 5, 3), nullif(n * n % 7, 2) FROM generate_series(1, 14) n",
        "CREATE VIEW legs AS SELECT id, lane, lane AS next_lane, load, 1 AS one, 1 AS other_one FROM trips"
    };

    /** All are integers. Many read a column that is a key by itself too, so a copy that is not recognized gives another value. */
    private static final List<String> KEYS = List.of(
            "lane",
            "next_lane",
            "load",
            "one",
            "other_one",
            "1",
            "2 + 1",
            "lane / 2",
            "coalesce(load, 9)",
            "(lane IS NULL)::int",
            "(lane IS NOT NULL)::int",
            "CASE lane WHEN 1 THEN 4 ELSE 6 END",
            "(lane = 1)::int",
            "(lane IN (1, 2))::int",
            "(lane NOT IN (1, 2))::int",
            "(lane IS DISTINCT FROM 1)::int",
            "(SELECT toll FROM lanes WHERE lanes.id = lane)",
            "(SELECT max(toll / 2) FROM lanes WHERE lanes.id <= load)",
            "(lane + 1 IN (SELECT id FROM lanes WHERE toll > 1))::int",
            "(EXISTS (SELECT FROM lanes WHERE toll = load + 4))::int");

    private static final List<String> USES = List.of(
            "%s", "(%s) + 1", "max(id) + (%s)", "CASE WHEN count(*) > 1 THEN %s END", "grouping(%s)", "sum(%s)");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithPostgres(boolean usesSimpleQueries) throws SQLException {
        int firstSeed = Integer.getInteger("sql.firstSeed", 1) + (usesSimpleQueries ? STATEMENT_COUNT : 0);
        SoftAssertions differences = new SoftAssertions();
        int successCount = 0;
        try (DatabasePair databases = new DatabasePair(cluster, usesSimpleQueries)) {
            Queries.executeAll(databases.getPostgres(), SETUP);
            Queries.executeAll(databases.getTidemark(), SETUP);
            for (int seed = firstSeed; seed < firstSeed + STATEMENT_COUNT; seed++) {
                String query = generateQuery(new Random(seed));
                StatementOutcome expected = StatementOutcome.execute(databases.getPostgres(), query, false);
                List<String> texts = new ArrayList<>(List.of(query));
                if (expected.sqlState() == null && successCount++ % 10 == 0) {
                    Queries.executeAll(
                            databases.getTidemark(), "CREATE MATERIALIZED VIEW report_%d AS %s".formatted(seed, query));
                    texts.add("TABLE report_" + seed);
                }
                for (String text : texts) {
                    StatementOutcome actual = StatementOutcome.execute(databases.getTidemark(), text, false);
                    if (!actual.agreesWith(expected)) {
                        differences.fail("seed %d: %s%nexpected %s%nbut was %s", seed, text, expected, actual);
                    }
                }
            }
        }
        differences.assertAll();
        assertThat(successCount).isGreaterThan(STATEMENT_COUNT * 3 / 4);
    }

    private static String generateQuery(Random random) {
        List<String> shuffled = new ArrayList<>(KEYS);
        Collections.shuffle(shuffled, random);
        List<String> keys = new ArrayList<>(shuffled.subList(0, 2));
        if (!keys.contains("lane")) {
            keys.add(random.nextInt(3), "lane");
        }
        List<String> references = IntStream.range(0, keys.size())
                .mapToObj(index -> switch (random.nextInt(keys.get(index).equals("1") ? 2 : 3)) {
                    case 0 -> String.valueOf(index + 1);
                    case 1 -> "c" + index;
                    default -> keys.get(index);
                })
                .toList();
        List<String> outputs = new ArrayList<>(keys);
        for (int count = 0; count < 3; count++) {
            outputs.add(choose(random, USES).formatted(choose(random, keys)));
        }
        outputs.addAll(List.of("rank() OVER w", "count(*) OVER (w GROUPS 1 PRECEDING)"));
        String groupBy = choose(
                random,
                List.of("ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)", "GROUPING SETS ((%1$s), %1$s, ())", "%s"));
        return "SELECT %s FROM legs GROUP BY %s%s WINDOW w AS (ORDER BY (%s) + 0)"
                .formatted(
                        IntStream.range(0, outputs.size())
                                .mapToObj(index -> outputs.get(index) + " AS c" + index)
                                .collect(Collectors.joining(", ")),
                        groupBy.formatted(String.join(", ", references)),
                        random.nextBoolean() ? "" : " HAVING coalesce(%s, 1) <> 0".formatted(choose(random, keys)),
                        choose(random, keys));
    }

    private static String choose(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
