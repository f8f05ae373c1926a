package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the same writes on two tables. On one they are evaluated before a concurrent batch and folded, and on the other after it.
 * Results and rows must be equal. The statements are those that fold row by row, and those just outside that class.
 */
class RowFoldTest {
    private static final int SEED_COUNT = 80;
    private static final int ROUND_COUNT = 8;
    private static final List<String> TABLES = List.of("folded", "serial");
    /** Each {@code ?} becomes a number from 0 to 5. */
    private static final List<String> TEMPLATES = List.of(
            "UPDATE %s SET amount = amount + 1 WHERE id = ?",
            "UPDATE %s SET amount = ? WHERE id = ? RETURNING amount",
            "UPDATE %s SET amount = amount - 2 WHERE id = ? AND branch <> ? RETURNING *",
            "UPDATE %s SET branch = ? WHERE id IN (?, ?, ?) RETURNING id",
            "UPDATE %s SET amount = amount + 1, branch = ? WHERE branch = ? RETURNING id, amount",
            "UPDATE %s SET amount = amount + 2 WHERE branch = ? AND amount < 2 * ?",
            "UPDATE %s SET amount = amount + 1 WHERE id BETWEEN ? AND 4 RETURNING 12 / (amount - 5)",
            "UPDATE %s SET code = CASE WHEN amount > ? THEN amount ELSE code END WHERE id = ? RETURNING code",
            "UPDATE %s SET id = id + amount / 4 WHERE id = ? RETURNING id",
            "DELETE FROM %s WHERE id = ? RETURNING *",
            "DELETE FROM %s WHERE branch = ? AND amount > ? RETURNING id",
            "INSERT INTO %s VALUES (?, ?, ?, NULL)");

    private final SplittableRandom random = new SplittableRandom(1);
    private int foldedRoundCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void foldedStatementsEqualSerialOnes(boolean hasUniqueColumn) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedPlatform platform = new SimulatedPlatform(seed);
            SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
            platform.runInBackground(() -> runRounds(platform, cluster, hasUniqueColumn ? "_unique" : ""));
            platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        }
        assertThat(foldedRoundCount).isGreaterThan(SEED_COUNT * ROUND_COUNT / 3);
    }

    private void runRounds(SimulatedPlatform platform, SimulatedCluster cluster, String suffix) {
        SimulatedClient stale =
                new SimulatedClient("stale", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        SimulatedClient other =
                new SimulatedClient("other", platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
        List<String> tables = TABLES.stream().map(name -> name + suffix).toList();
        for (String table : tables) {
            other.executeDdl(
                    "CREATE TABLE %s (id int PRIMARY KEY, branch int, amount int CHECK (amount >= 0), code int %s)"
                            .formatted(table, suffix.isEmpty() ? "" : "UNIQUE"));
            other.executeDdl("CREATE INDEX ON %s (branch)".formatted(table));
            other.connect();
            other.executeWrite("INSERT INTO %s SELECT n, n / 2, 3 FROM generate_series(0, 4) AS n".formatted(table));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            platform.sleep(TimeUnit.MILLISECONDS.toNanos(100), new Cancellation());
            stale.connect();
            List<String> concurrent = drawStatements(random.nextInt(1, 8));
            tables.forEach(table -> other.executeWrites(bindTable(concurrent, table), true));
            List<String> statements = drawStatements(random.nextInt(1, 4));
            boolean isSplit = random.nextBoolean();

            CommitReport folded = stale.executeWrites(bindTable(statements, tables.getFirst()), isSplit);
            CommitReport serial = other.executeWrites(bindTable(statements, tables.getLast()), isSplit);

            assertThat(describeReport(folded))
                    .as("%s after %s", statements, concurrent)
                    .isEqualTo(describeReport(serial));
            assertThat(listRows(cluster, tables.getFirst())).isEqualTo(listRows(cluster, tables.getLast()));
            foldedRoundCount += folded.statistics().foldedUpdateCount() > 0 ? 1 : 0;
        }
    }

    private List<String> drawStatements(int count) {
        return Stream.generate(() -> Pattern.compile("\\?")
                        .matcher(TEMPLATES.get(random.nextInt(TEMPLATES.size())))
                        .replaceAll(_ -> Integer.toString(random.nextInt(6))))
                .limit(count)
                .toList();
    }

    private static List<String> bindTable(List<String> statements, String table) {
        return statements.stream().map(sql -> sql.formatted(table)).toList();
    }

    private static List<String> describeReport(CommitReport report) {
        List<String> lines = new ArrayList<>();
        for (StatementResult result : report.results()) {
            lines.add(result.rowCount() + " rows: "
                    + SimulatedClient.collectRows(result.rows()).stream()
                            .map(Row::toString)
                            .sorted()
                            .toList());
        }
        lines.add(report.timestamps().size() + " committed, error "
                + (report.error() == null ? null : report.error().state()));
        return lines;
    }

    private static List<Row> listRows(SimulatedCluster cluster, String tableName) {
        TableDefinition table = cluster.getState().catalog().tables().values().stream()
                .filter(candidate -> candidate.name().equals(tableName))
                .findAny()
                .orElseThrow();
        return cluster.getStore().listRows(table.id(), cluster.getStore().getLastTimestamp());
    }
}
