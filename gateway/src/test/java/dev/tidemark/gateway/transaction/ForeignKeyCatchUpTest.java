package dev.tidemark.gateway.transaction;

import static dev.tidemark.gateway.transaction.CatchUpScenario.ROLLBACK;
import static dev.tidemark.gateway.transaction.CatchUpScenario.SAVEPOINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.sql.logical.Relations;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks and cascades beside concurrent writes, whether the sequencer folds them or the gateway catches up. */
class ForeignKeyCatchUpTest {
    private static final List<String> SETUP = List.of(
            "CREATE TABLE depots (id bigint PRIMARY KEY, hub bigint REFERENCES depots ON DELETE CASCADE ON UPDATE CASCADE, code bigint UNIQUE, load bigint)",
            "CREATE TABLE docks (id bigint PRIMARY KEY, depot bigint REFERENCES depots ON DELETE CASCADE ON UPDATE CASCADE,"
                    + " code bigint REFERENCES depots (code) ON DELETE SET NULL ON UPDATE CASCADE, load bigint)",
            "CREATE INDEX ON docks (depot)",
            "CREATE TABLE holds (id bigint PRIMARY KEY, dock bigint REFERENCES docks, later_dock bigint REFERENCES docks DEFERRABLE INITIALLY DEFERRED)",
            "INSERT INTO depots SELECT n, CASE WHEN n > 3 THEN n / 2 END, n, n FROM generate_series(0, 8) n",
            "INSERT INTO docks SELECT n, n * 2 % 9, n * 5 % 9, n FROM generate_series(0, 8) n",
            "INSERT INTO holds VALUES (0, 0, NULL), (1, NULL, 5)");

    private static final List<String> WRITES = List.of(
            "DELETE FROM depots WHERE id = #",
            "DELETE FROM depots WHERE load > 4 + #",
            "DELETE FROM depots WHERE load % 4 = # % 4 AND id > 1",
            "UPDATE depots SET id = id + 20 WHERE load < #",
            "UPDATE depots SET code = code + 100 WHERE load > #",
            "UPDATE depots SET hub = load WHERE id = #",
            "UPDATE docks SET depot = load WHERE id < # / 2",
            "UPDATE docks SET load = load + 1",
            "DELETE FROM docks WHERE load = #",
            "INSERT INTO depots VALUES (9 + #, #, NULL, #)",
            "INSERT INTO docks VALUES (9 + #, #, NULL, #)",
            "INSERT INTO docks SELECT n, n % (1 + #), NULL, 0 FROM generate_series(30, 36) n",
            "INSERT INTO holds VALUES (2 + #, NULL, #)",
            "DELETE FROM holds WHERE id < #");

    private static final List<String> OTHER_STATEMENTS = List.of(
            SAVEPOINT,
            ROLLBACK,
            "SET CONSTRAINTS ALL IMMEDIATE",
            "SET CONSTRAINTS ALL DEFERRED",
            "SELECT depot FROM docks WHERE id = #");

    private static final List<String> CONCURRENT_WRITES = List.of(
            "UPDATE depots SET load = # WHERE id = #",
            "UPDATE depots SET load = # WHERE id = #",
            "UPDATE depots SET hub = (SELECT id FROM depots WHERE id = #) WHERE id = #",
            "UPDATE docks SET load = # WHERE id = #",
            "UPDATE docks SET depot = (SELECT id FROM depots WHERE id = #) WHERE id = #",
            "INSERT INTO docks SELECT 9 + #, id, code, # FROM depots WHERE id = # ON CONFLICT DO NOTHING",
            "INSERT INTO depots VALUES (9 + # % 3, NULL, NULL, #) ON CONFLICT DO NOTHING",
            "INSERT INTO holds SELECT 20 + #, id, id FROM docks WHERE id = # ON CONFLICT DO NOTHING",
            "DELETE FROM holds WHERE id = # % 2",
            "DELETE FROM docks WHERE id = # AND NOT EXISTS (SELECT FROM holds WHERE docks.id IN (dock, later_dock))",
            "DELETE FROM depots d WHERE id = # AND NOT EXISTS (SELECT FROM depots WHERE hub = d.id)"
                    + " AND NOT EXISTS (SELECT FROM docks k, holds WHERE depot = d.id AND k.id IN (dock, later_dock))");

    @ParameterizedTest
    @CsvSource({"8192, false", "4, false", "4, true"})
    void commitEqualsEvaluationAtItsTimestampAndLeavesNoOrphan(int maxRowCount, boolean startsStaged) {
        new CatchUpScenario(
                        new RequestLimits(maxRowCount, 1 << 20, 256),
                        SETUP,
                        WRITES,
                        OTHER_STATEMENTS,
                        CONCURRENT_WRITES,
                        startsStaged,
                        ForeignKeyCatchUpTest::readRows)
                .checkSeeds(100);
    }

    /** Neither index has the columns in the order of the foreign key. */
    @Test
    void keyInAnotherOrderThanItsIndexesCatchesUp() {
        new CatchUpScenario(
                        new RequestLimits(4, 1 << 20, 256),
                        List.of(
                                "CREATE TABLE bays (hall bigint, number bigint, PRIMARY KEY (hall, number))",
                                "CREATE TABLE loads (id bigint PRIMARY KEY, hall bigint, number bigint, FOREIGN KEY (number, hall) REFERENCES bays (number, hall) ON DELETE CASCADE)",
                                "CREATE INDEX ON loads (hall, number)",
                                "INSERT INTO bays SELECT 20, n FROM generate_series(0, 3) n",
                                "INSERT INTO loads SELECT n, 20, n % 2 FROM generate_series(0, 3) n"),
                        List.of(
                                "DELETE FROM bays WHERE number = # % 4",
                                "INSERT INTO loads SELECT 30 + # + 12 * id, 20, (number + #) % 4 FROM loads WHERE id = # % 4"),
                        List.of(SAVEPOINT, ROLLBACK),
                        List.of(
                                "UPDATE loads SET number = b.number FROM bays b WHERE (b.hall, b.number) = (20, # % 4) AND id = # % 4",
                                "DELETE FROM bays WHERE (hall, number) = (20, 2 + # % 2) AND NOT EXISTS (SELECT FROM loads l WHERE l.number = bays.number)"),
                        true,
                        session -> session.queryRows(
                                "SELECT -1, * FROM bays UNION ALL SELECT * FROM loads ORDER BY 1, 2, 3"))
                .checkSeeds(60);
    }

    /** The keys that these writes defer depend on the loads, which concurrent writes change. */
    @ParameterizedTest
    @CsvSource({"8192, false", "4, false", "4, true"})
    void deferredKeysFollowCorrections(int maxRowCount, boolean startsStaged) {
        List<String> writes = List.of(
                "INSERT INTO holds SELECT 100 + 20 * # + id, NULL, load FROM depots WHERE id = # % 2",
                "INSERT INTO holds VALUES (2 + #, NULL, # % 10)",
                "UPDATE holds SET later_dock = (SELECT load FROM depots WHERE id = # % 2) WHERE id = 1",
                "DELETE FROM docks WHERE id = (SELECT load FROM depots WHERE id = # % 2) AND id > 0",
                "INSERT INTO docks SELECT load, NULL, NULL, 0 FROM depots WHERE id = # % 2 ON CONFLICT DO NOTHING",
                "DELETE FROM holds WHERE later_dock = (SELECT load FROM depots WHERE id = # % 2)");
        List<String> concurrentWrites = List.of(
                "UPDATE depots SET load = # WHERE id = # % 2",
                "UPDATE depots SET load = # WHERE id = # % 2",
                "INSERT INTO docks VALUES (9 + # % 3, NULL, NULL, 0) ON CONFLICT DO NOTHING",
                "INSERT INTO holds SELECT 20 + #, NULL, id FROM docks WHERE id = # ON CONFLICT DO NOTHING",
                "DELETE FROM docks WHERE id = # AND NOT EXISTS (SELECT FROM holds WHERE docks.id IN (dock, later_dock))");
        new CatchUpScenario(
                        new RequestLimits(maxRowCount, 1 << 20, 256),
                        SETUP,
                        writes,
                        OTHER_STATEMENTS,
                        concurrentWrites,
                        startsStaged,
                        ForeignKeyCatchUpTest::readRows)
                .checkSeeds(100);
    }

    @ParameterizedTest
    @CsvSource({"8192, false", "4, false", "4, true"})
    void mergeAndWritesInWithCatchUpAlike(int maxRowCount, boolean startsStaged) {
        List<String> writes = List.of(
                "WITH gone AS (DELETE FROM docks WHERE load > # RETURNING id, load) INSERT INTO trips SELECT 100 * # + id, load FROM gone",
                "WITH raised AS (UPDATE depots SET load = load + 1 WHERE load < # RETURNING load % 3 AS kind)"
                        + " UPDATE docks SET load = (SELECT count(*) FROM raised WHERE kind = docks.load % 3)",
                "WITH raised AS (UPDATE docks SET load = load + 1 WHERE id < # RETURNING depot, load), gone AS (DELETE FROM holds WHERE id = # % 2)"
                        + " DELETE FROM depots WHERE id IN (SELECT depot FROM raised ORDER BY load, depot LIMIT 2)",
                "WITH changed AS (UPDATE depots SET load = 0 WHERE id = 9 + # % 3 RETURNING id)"
                        + " INSERT INTO depots SELECT 9 + # % 3 WHERE NOT EXISTS (SELECT FROM changed)",
                "MERGE INTO depots d USING docks k ON d.id = k.load AND k.id < # WHEN MATCHED AND d.load > 5 THEN DELETE"
                        + " WHEN MATCHED THEN UPDATE SET load = k.id WHEN NOT MATCHED AND k.id = # THEN INSERT VALUES (40 + k.load, k.depot)",
                "MERGE INTO docks k USING (SELECT id, load FROM depots WHERE load < #) d ON k.id = d.id"
                        + " WHEN MATCHED THEN UPDATE SET load = d.load WHEN NOT MATCHED BY SOURCE AND k.load > 6 THEN DELETE");
        new CatchUpScenario(
                        new RequestLimits(maxRowCount, 1 << 20, 256),
                        SETUP,
                        writes,
                        OTHER_STATEMENTS,
                        CONCURRENT_WRITES,
                        startsStaged,
                        session -> Relations.concat(
                                readRows(session), session.queryRows("SELECT * FROM trips ORDER BY id")))
                .checkSeeds(60);
    }

    private static List<Row> readRows(ScriptedSession session) {
        assertThat(session.queryRows("""
                SELECT hub FROM depots WHERE hub NOT IN (SELECT id FROM depots)
                UNION ALL SELECT depot FROM docks WHERE depot NOT IN (SELECT id FROM depots)
                UNION ALL SELECT code FROM docks WHERE code NOT IN (SELECT coalesce(code, -1) FROM depots)
                UNION ALL SELECT n FROM holds, unnest(ARRAY[dock, later_dock]) n WHERE n NOT IN (SELECT id FROM docks)
                EXCEPT SELECT NULL""")).as("orphans").isEmpty();
        return session.queryRows(
                "SELECT 1, * FROM depots UNION ALL SELECT 2, * FROM docks UNION ALL SELECT 3, *, 0 FROM holds ORDER BY 1, 2");
    }

    /** A stage is not folded at all, so any conflict would cost it another attempt. */
    @ParameterizedTest
    @CsvSource({
        "8192, UPDATE depots SET load = load + 1",
        "4, UPDATE depots SET load = load + 1 WHERE id = 1",
        "8192, DELETE FROM depots WHERE id = 8; UPDATE depots SET load = 0"
    })
    void updateOfOtherColumnsOfParentIsNoConflict(int maxRowCount, String concurrentWrites) {
        ScriptedSession.runScript(new RequestLimits(maxRowCount, 1 << 20, 256), session -> {
            SETUP.forEach(session::executeElsewhere);
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(
                    transaction, "INSERT INTO docks SELECT n, n % 6, NULL, 0 FROM generate_series(30, 41) n");
            session.executeElsewhere(concurrentWrites.split("; "));
            boolean[] hasEnded = {false};
            session.platform.runInBackground(() -> {
                while (!hasEnded[0]) {
                    session.executeElsewhere("UPDATE depots SET load = load + 1 WHERE id = 2");
                }
            });
            CommitReport report = session.commit(transaction);
            hasEnded[0] = true;

            assertThat(report.error()).isNull();
            assertThat(report.statistics().attemptCount()).isEqualTo(1);
            assertThat(report.statistics().foldedUpdateCount()).isZero();
        });
    }

    /** The deletion is the only concurrent change, so nothing else makes the sequencer look at the rows. */
    @Test
    void childFailsIfItsParentIsDeletedAfterTheCheck() {
        ScriptedSession.runScript(new RequestLimits(8192, 1 << 20, 256), session -> {
            session.executeElsewhere(
                    "CREATE TABLE depots (id bigint PRIMARY KEY)",
                    "CREATE TABLE docks (id bigint PRIMARY KEY, depot bigint REFERENCES depots)",
                    "INSERT INTO depots VALUES (1)");
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "INSERT INTO docks VALUES (1, 1)");
            session.executeElsewhere("DELETE FROM depots WHERE id = 1");

            assertThat(session.commit(transaction).error()).isNotNull();
            assertThat(session.queryRows("SELECT * FROM docks")).isEmpty();
        });
    }
}
