package dev.tidemark.gateway.transaction;

import static dev.tidemark.gateway.transaction.CatchUpScenario.ROLLBACK;
import static dev.tidemark.gateway.transaction.CatchUpScenario.SAVEPOINT;

import dev.tidemark.commit.change.RequestLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random staged transactions that catch up several times, checked against the same statements without concurrency. */
class StagedCatchUpTest {
    /** Each {@code #} stands for a random id. */
    private static final List<String> WRITES = List.of(
            "UPDATE docks SET load = load + 1",
            "UPDATE docks SET load = load + 1 WHERE id = #",
            "UPDATE docks SET zone = load % 3 WHERE id < #",
            "UPDATE docks SET load = load * 2 WHERE zone = # % 3",
            "UPDATE docks SET code = load WHERE id = #",
            "UPDATE docks SET id = load WHERE id = #",
            "UPDATE docks SET load = 12 / load WHERE id = #",
            "UPDATE docks SET load = (SELECT sum(load) FROM docks WHERE id > #) WHERE id = #",
            "UPDATE docks d SET load = e.load FROM docks e WHERE e.id = d.load",
            "UPDATE docks SET load = 0 WHERE id = (SELECT id FROM docks ORDER BY zone, id LIMIT 1)",
            "UPDATE docks SET load = load + 2 WHERE id BETWEEN # / 2 AND # AND load <> #",
            "UPDATE docks SET zone = 0 WHERE abs(load - 6) = # % 6",
            "DELETE FROM docks WHERE id = #",
            "DELETE FROM docks WHERE load > #",
            "INSERT INTO docks VALUES (#, 1, #, 30 + #)",
            "INSERT INTO trips SELECT id + 100 * #, load FROM docks WHERE zone = # % 3",
            "INSERT INTO trips SELECT d.id + 100 * #, sum(e.load) FROM docks d JOIN docks e ON e.zone = d.load GROUP BY 1",
            "DELETE FROM trips WHERE load = #");

    private static final List<String> OTHER_STATEMENTS = List.of(
            SAVEPOINT,
            ROLLBACK,
            ROLLBACK,
            "SELECT id FROM docks WHERE load > 6 + # ORDER BY id",
            "SELECT max(load) > # FROM docks",
            "SELECT zone FROM docks WHERE id = #");

    private static final List<String> CONCURRENT_WRITES = List.of(
            "UPDATE docks SET load = # WHERE id = #",
            "UPDATE docks SET load = # WHERE id = #",
            "UPDATE docks SET zone = # % 3 WHERE id = #",
            "DELETE FROM docks WHERE id = #",
            "INSERT INTO docks VALUES (#, 0, #, 30 + #) ON CONFLICT DO NOTHING");

    @Test
    void commitEqualsEvaluationAtItsTimestamp() {
        new CatchUpScenario(
                        new RequestLimits(4, 1 << 20, 256),
                        List.of(
                                "CREATE TABLE docks (id bigint PRIMARY KEY, zone bigint, load bigint, code bigint UNIQUE)",
                                "CREATE INDEX ON docks (zone)",
                                "CREATE INDEX ON docks (abs(load - 6))",
                                "INSERT INTO docks SELECT n, n % 3, n * 5 % 12, n FROM generate_series(0, 8) n"),
                        WRITES,
                        OTHER_STATEMENTS,
                        CONCURRENT_WRITES,
                        true,
                        session -> session.queryRows(
                                "SELECT * FROM docks UNION ALL SELECT -1, 0, * FROM trips ORDER BY 1, 2, 3, 4"))
                .checkSeeds(300);
    }
}
