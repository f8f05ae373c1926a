package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.StatementResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    /** Statements with guards and copies, and the writes that they depend on. */
    private static final List<String> DEPENDENT_TEMPLATES = List.of(
            "UPDATE %1$s t SET amount = amount + 1 WHERE id = ? AND NOT EXISTS (SELECT FROM %1$s_holds h WHERE h.target = t.id)",
            "UPDATE %1$s t SET amount = amount + 1 WHERE id = ? AND amount < 2 * ? AND branch IN (SELECT target FROM %1$s_holds) RETURNING amount",
            "DELETE FROM %1$s t WHERE id = ? AND NOT EXISTS (SELECT FROM %1$s_holds h WHERE h.target = t.id AND h.target + 2 < t.amount) RETURNING *",
            "INSERT INTO %1$s_copies SELECT id, amount FROM %1$s WHERE branch = ? / 2",
            "INSERT INTO %1$s_copies SELECT branch, 12 / (amount - 5) FROM %1$s WHERE id BETWEEN ? / 2 AND 5 AND amount < 2 * ?",
            "INSERT INTO %1$s_copies SELECT source, amount + 1 FROM %1$s_copies WHERE source = ?",
            "INSERT INTO %1$s_holds SELECT branch FROM %1$s WHERE id = ?",
            "DELETE FROM %1$s_copies WHERE source = ? RETURNING amount",
            "INSERT INTO %1$s_copies SELECT id, amount FROM %1$s WHERE id < 5; DELETE FROM %1$s_copies WHERE source < 9 RETURNING *",
            "UPDATE %1$s t SET amount = amount + 1 WHERE id = ? AND EXISTS (SELECT FROM %1$s_holds h WHERE h.target = t.branch)",
            "UPDATE %s SET branch = (branch + ?) %% 4 WHERE id < 5",
            "INSERT INTO %1$s_holds VALUES (?)",
            "DELETE FROM %1$s_holds WHERE target = ?",
            "UPDATE %s SET amount = amount + 1 WHERE id < ? + 2",
            "UPDATE %s SET branch = ? WHERE id IN (?, ?, ?)",
            "DELETE FROM %s WHERE id = ?",
            "INSERT INTO %s VALUES (?, ?, ?, NULL) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount");

    private final SplittableRandom random = new SplittableRandom(1);
    private final Set<Class<?>> selectionTypes = new HashSet<>();
    private List<String> templates = TEMPLATES;
    private List<String> dependentSuffixes = List.of();
    private int foldedRoundCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void foldedStatementsEqualSerialOnes(boolean hasUniqueColumn) {
        runSeeds(hasUniqueColumn ? "_unique" : "");
    }

    @Test
    void foldedGuardsAndCopiesEqualSerialOnes() {
        templates = DEPENDENT_TEMPLATES;
        dependentSuffixes = List.of("_holds", "_copies");
        runSeeds("_dependent");
        assertThat(selectionTypes).contains(Selection.Guarded.class, Selection.Copied.class);
    }

    /** The other mix seldom changes a row and the rows that its guard has read in one round. */
    @Test
    void foldedGuardsSeeChangesOfTheirTables() {
        templates = List.of(
                "UPDATE %1$s t SET amount = amount + 1 WHERE id = ? / 3 AND NOT EXISTS (SELECT FROM %1$s_holds h WHERE h.target = t.id)",
                "UPDATE %s SET amount = amount + 1 WHERE id = ? / 3",
                "INSERT INTO %1$s_holds VALUES (? / 3)",
                "DELETE FROM %1$s_holds WHERE target = ? / 3");
        dependentSuffixes = List.of("_holds");
        runSeeds("_guarded");
        assertThat(selectionTypes).contains(Selection.Guarded.class);
    }

    /** Simulations share their plans by SQL text, so each schema needs its own {@code suffix} for the names of its tables. */
    private void runSeeds(String suffix) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedPlatform platform = new SimulatedPlatform(seed);
            SimulatedCluster cluster = SimulatedCluster.createWithRandomShards(platform, 1 << 20);
            cluster.setCommitListener(request -> request.statements().stream()
                    .map(StatementRequest::selection)
                    .filter(Objects::nonNull)
                    .forEach(selection -> selectionTypes.add(selection.getClass())));
            platform.runInBackground(() -> runRounds(platform, cluster, suffix));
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
                            .formatted(table, suffix.equals("_unique") ? "UNIQUE" : ""));
            other.executeDdl("CREATE INDEX ON %s (branch)".formatted(table));
            if (!dependentSuffixes.isEmpty()) {
                other.executeDdl("CREATE TABLE %s_holds (target int)".formatted(table));
                other.executeDdl("CREATE TABLE %s_copies (source int, amount int)".formatted(table));
                other.executeDdl("CREATE INDEX ON %s_holds (target)".formatted(table));
                other.executeDdl("CREATE INDEX ON %s_copies (source)".formatted(table));
            }
            other.connect();
            other.executeWrite("INSERT INTO %s SELECT n, n / 2, 3 FROM generate_series(0, 4) AS n".formatted(table));
            if (!dependentSuffixes.isEmpty()) {
                other.executeWrite("INSERT INTO %s_holds VALUES (0), (1)".formatted(table));
            }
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
            for (String name : Iterables.concat(List.of(""), dependentSuffixes)) {
                assertThat(listRows(cluster, tables.getFirst() + name))
                        .as("%s after %s", statements, concurrent)
                        .containsExactlyInAnyOrderElementsOf(listRows(cluster, tables.getLast() + name));
            }
            foldedRoundCount += folded.statistics().foldedUpdateCount() > 0 ? 1 : 0;
        }
    }

    private List<String> drawStatements(int count) {
        return Stream.generate(() -> Pattern.compile("\\?")
                        .matcher(templates.get(random.nextInt(templates.size())))
                        .replaceAll(_ -> Integer.toString(random.nextInt(6))))
                .limit(count)
                .flatMap(Splitter.on("; ")::splitToStream)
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
        return CommitSimulationTest.listVisibleRows(
                cluster, tableName, cluster.getStore().getLastTimestamp());
    }
}
