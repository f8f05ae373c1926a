package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares random blocks of DDL, writes, queries and savepoints with PostgreSQL, beside a session that changes the catalog. */
class RandomMigrationTest extends ThreeNodeFixture {
    private static final int BLOCK_COUNT = 25;
    private static final List<String> TABLES = List.of("docks", "lanes", "bays");
    private static final List<String> COLUMNS = List.of("a", "b", "c");

    private SplittableRandom random = new SplittableRandom(0);

    /** With the larger {@code rowCount}, the changes of a block are staged. */
    @ParameterizedTest
    @CsvSource({"1, 6", "2, 6", "3, 6", "4, 9000"})
    void blocksAgreeWithPostgres(long seed, int rowCount) throws SQLException {
        random = new SplittableRandom(seed);
        try (DatabasePair databases = new DatabasePair(cluster, seed % 2 == 0);
                Connection other = cluster.connect(2)) {
            Queries.executeAll(databases.getTidemark(), "SET tidemark.pipeline_mode = atomic");
            List<String> history = new ArrayList<>();
            compareStatement(databases, "CREATE TABLE docks (id int PRIMARY KEY, a int, b int)", history);
            compareStatement(
                    databases,
                    "INSERT INTO docks SELECT n, n, n % 3 FROM generate_series(1, " + rowCount + ") n",
                    history);
            for (int block = 0; block < BLOCK_COUNT; block++) {
                runBlock(databases, other, history);
                for (String table : TABLES) {
                    compareStatement(databases, "SELECT * FROM " + table, history);
                }
            }
        }
    }

    private void runBlock(DatabasePair databases, Connection other, List<String> history) throws SQLException {
        compareStatement(databases, "BEGIN; SAVEPOINT earlier", history);
        for (int count = random.nextInt(3, 16); count > 0; count--) {
            compareStatement(databases, "SAVEPOINT attempt", history);
            if (!compareStatement(databases, random.nextInt(5) < 2 ? generateDdl() : generateStatement(), history)) {
                compareStatement(databases, "ROLLBACK TO attempt", history);
            }
            switch (random.nextInt(24)) {
                case 0 -> compareStatement(databases, "SAVEPOINT earlier", history);
                case 1 -> compareStatement(databases, "ROLLBACK TO earlier", history);
                case 2 -> Queries.executeAll(other, "CREATE TABLE IF NOT EXISTS unrelated (id serial UNIQUE)");
                case 3 -> Queries.executeAll(other, "DROP TABLE IF EXISTS unrelated");
                default -> {}
            }
        }
        compareStatement(databases, random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT", history);
    }

    private String generateDdl() {
        return fillTemplate(choose(List.of(
                "CREATE TABLE $t (id int PRIMARY KEY, a int, b int)",
                "CREATE TABLE IF NOT EXISTS $t (id int NOT NULL, a int DEFAULT $n, b int UNIQUE)",
                "CREATE TABLE $t AS SELECT id, $c + 1 AS a FROM $t",
                "ALTER TABLE $t ADD $c int",
                "ALTER TABLE $t ADD $c int DEFAULT $n",
                "ALTER TABLE $t ADD $c int NOT NULL DEFAULT $n",
                "ALTER TABLE $t DROP $c CASCADE",
                "ALTER TABLE $t RENAME $c TO $c",
                "ALTER TABLE $t RENAME TO $t",
                "ALTER TABLE $t ALTER $c SET NOT NULL",
                "ALTER TABLE $t ADD CHECK ($c <> $n)",
                "ALTER TABLE $t ADD $c int REFERENCES $t ON DELETE CASCADE",
                "ALTER TABLE $t ADD FOREIGN KEY ($c) REFERENCES $t ON DELETE SET NULL NOT VALID",
                "ALTER TABLE $t ALTER $c TYPE bigint USING id + $n",
                "ALTER TABLE $t ADD PRIMARY KEY (id)",
                "ALTER TABLE $t DROP CONSTRAINT IF EXISTS docks_pkey CASCADE",
                "ALTER TABLE $t ADD $c int DEFAULT $n REFERENCES $t",
                "CREATE INDEX ON $t ($c)",
                "CREATE UNIQUE INDEX ON $t ($c)",
                "CREATE /* Tidemark only */ MATERIALIZED VIEW totals AS SELECT $c AS k, count(*), max(id) FROM $t GROUP BY 1",
                "DROP /* Tidemark only */ MATERIALIZED VIEW totals",
                "DROP TABLE $t CASCADE")));
    }

    private String generateStatement() {
        return fillTemplate(
                choose(
                        List.of(
                                "INSERT INTO $t (id) VALUES ($n)",
                                "INSERT INTO $t (id, $c) VALUES ($n + 10, $n), ($n + 20, NULL)",
                                "INSERT INTO $t (id, $c) SELECT id, $c FROM $t",
                                "UPDATE $t SET $c = id + 100000",
                                "UPDATE $t SET $c = $n WHERE id = $n RETURNING *",
                                "UPDATE $t SET $c = NULL WHERE $c = $n",
                                "DELETE FROM $t WHERE $c = $n AND id < 30",
                                "DELETE FROM $t WHERE id = $n",
                                "SELECT * FROM $t WHERE $c = $n",
                                "SELECT * FROM $t WHERE id < $n AND $c IS NOT NULL FOR UPDATE",
                                "SELECT count($c), sum($c), min($c) FROM $t",
                                "SELECT id, $c FROM $t ORDER BY 2, 1 LIMIT 3",
                                "SELECT * FROM $t x JOIN $t y ON x.id = y.$c WHERE y.id < 9",
                                "SELECT * FROM totals",
                                "SELECT table_name, column_name, is_nullable FROM information_schema.columns WHERE table_name = '$t'")));
    }

    private String fillTemplate(String template) {
        return Pattern.compile("\\$[tcn]").matcher(template).replaceAll(match -> switch (match.group()) {
            case "$t" -> random.nextBoolean() ? TABLES.getFirst() : choose(TABLES);
            case "$c" -> choose(COLUMNS);
            default -> Integer.toString(random.nextInt(9));
        });
    }

    private String choose(List<String> options) {
        return options.get(random.nextInt(options.size()));
    }

    /** Returns whether {@code text} has succeeded. If it has several faults of one class, either error is right. */
    private static boolean compareStatement(DatabasePair databases, String text, List<String> history) {
        history.add(text);
        StatementOutcome expected = StatementOutcome.execute(
                databases.getPostgres(), text.replace("/* Tidemark only */ MATERIALIZED", ""), false);
        StatementOutcome actual = StatementOutcome.execute(databases.getTidemark(), text, false);
        assertThat(actual.agreesWith(expected) || hasSameErrorClass(actual, expected))
                .as(() -> "%s%nexpected %.2000s%nbut was %.2000s"
                        .formatted(String.join(";\n", history), expected, actual))
                .isTrue();
        return actual.sqlState() == null;
    }

    private static boolean hasSameErrorClass(StatementOutcome actual, StatementOutcome expected) {
        return actual.sqlState() instanceof String state
                && expected.sqlState() instanceof String other
                && state.regionMatches(0, other, 0, 2);
    }
}
