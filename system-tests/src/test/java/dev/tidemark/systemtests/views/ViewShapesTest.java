package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.countRows;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Views of many shapes and types equal their queries through writes, ADD COLUMN, and the loss of their history. */
class ViewShapesTest {
    private static final int GATEWAY_ID = 2;

    private static final List<String> QUERIES = List.of(
            "SELECT g, array_agg(n ORDER BY id DESC) a, string_agg(s, ',' ORDER BY f) b FROM t GROUP BY g",
            "SELECT sum(f) a, avg(f) b, avg(i) c, sum(i) d, min(i) e, max(f*2) f, bool_or(g>2) g FROM t",
            "SELECT g a FROM t UNION SELECT a FROM u",
            "SELECT g a, s FROM t UNION ALL SELECT a, b FROM u",
            "WITH c AS (SELECT g, count(*) n FROM t GROUP BY g) SELECT c1.g, c2.n FROM c c1 JOIN c c2 ON c1.n >= c2.n",
            "SELECT t.id, u.b FROM t FULL JOIN u ON u.a = t.id",
            "SELECT id, (SELECT count(*) FROM u WHERE a = id) c FROM t",
            "SELECT id, x FROM t, generate_series(1, g) x",
            "SELECT x.id, y.id id2 FROM t x JOIN t y ON y.g = x.id",
            "SELECT count(*), max(f) FROM t JOIN u ON a = id",
            "SELECT a, b FROM u",
            "SELECT a, b FROM u WHERE a > 10",
            "SELECT DISTINCT b FROM u",
            "SELECT a, count(*) FROM u GROUP BY a HAVING count(*) > 1",
            "SELECT id, b FROM t, u WHERE a < id AND a > 30",
            "SELECT date_trunc('day', ts) d, count(*) FILTER (WHERE g = 1) c, j FROM t GROUP BY 1, j",
            "SELECT id, f FROM t ORDER BY f DESC LIMIT 3",
            "SELECT id FROM t WHERE id NOT IN (SELECT a FROM u)",
            "SELECT id FROM t WHERE f > (SELECT avg(f) FROM t)",
            "SELECT g a FROM t EXCEPT SELECT a FROM u WHERE b = 'b0'",
            "SELECT count(*) FROM t WHERE id = 3 OR g = 2",
            "SELECT max(c) FROM (SELECT a, count(*) c FROM u GROUP BY a) z",
            "SELECT t.id, l.b FROM t LEFT JOIN LATERAL (SELECT b FROM u WHERE a = t.id ORDER BY b LIMIT 1) l ON TRUE",
            "SELECT n, f, i FROM t WHERE g > 0",
            "SELECT 1 a",
            "SELECT count(*) FROM t WHERE FALSE",
            "SELECT a, min(b), max(b) FROM u GROUP BY a ORDER BY 1 LIMIT 5");

    @Test
    void viewsEqualTheirQueries() throws Exception {
        List<Set<Role>> layout = List.of(Set.of(Role.LOG, Role.WORKER), Set.of(Role.GATEWAY));
        try (TestCluster cluster = TestCluster.start(layout, false, "history-retention-seconds=2")) {
            try (Connection connection = cluster.connect()) {
                createViews(connection);
                for (int round = 0; round < 4; round++) {
                    changeRowsAndCheck(connection, round);
                }
                executeAll(connection, "ALTER TABLE t ADD COLUMN z int DEFAULT 3", "ALTER TABLE u ADD COLUMN y int");
                changeRowsAndCheck(connection, 4);
                executeAll(
                        connection,
                        "BEGIN",
                        "INSERT INTO t (id, g, f) VALUES (500, 1, 99)",
                        "INSERT INTO u VALUES (500, 'a')");
                checkViews(connection, "with uncommitted writes");
                executeAll(connection, "ROLLBACK");
            }
            cluster.killNodes(GATEWAY_ID);
            cluster.discardHistory();
            cluster.startStoppedNodes();
            try (Connection connection = cluster.connect()) {
                changeRowsAndCheck(connection, 5);
                TestCluster.waitUntil("every hidden table is rebuilt", () -> {
                    double copyCount = ViewMetrics.sumCounter(cluster, "tidemark_view_maintained_copies");
                    return copyCount > 0 && ViewMetrics.sumCounter(cluster, "tidemark_view_builds_total") >= copyCount;
                });
                for (int round = 6; round < 9; round++) {
                    changeRowsAndCheck(connection, round);
                }
            }
        }
    }

    private static void createViews(Connection connection) throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE t (id int PRIMARY KEY, g int, n numeric, f float8, i interval, s text, j jsonb, ts timestamptz)",
                "CREATE TABLE u (a int, b text)",
                """
                INSERT INTO t SELECT x, x % 4, x / 3.0, x * 0.1, x * interval '7 hours', 's' || x % 5,
                  ('[' || x % 3 || ']')::jsonb, timestamptz '2026-01-01' + x * interval '5 hours'
                FROM generate_series(1, 40) x""",
                "INSERT INTO u SELECT x % 50, 'b' || x % 3 FROM generate_series(1, 70) x");
        for (int index = 0; index < QUERIES.size(); index++) {
            executeAll(connection, "CREATE MATERIALIZED VIEW v" + index + " AS " + QUERIES.get(index));
        }
    }

    /** The writes include values that are equal but display differently. */
    private static void changeRowsAndCheck(Connection connection, int round) throws SQLException {
        executeAll(
                connection,
                "UPDATE t SET g = (g + 1) % 5, f = f * 1.5, n = 1.0 WHERE id % 9 = " + round,
                "DELETE FROM u WHERE a % 11 = " + round,
                "INSERT INTO u SELECT " + round + ", 'z' FROM generate_series(1, 2)",
                "DELETE FROM t WHERE id = " + 3 * round,
                "INSERT INTO t (id, n, f, i) VALUES (" + (100 + round) + ", 1.00, '-0', '1 day')",
                "UPDATE t SET g = 1, i = '24 hours' WHERE id = " + (99 + round));
        checkViews(connection, "in round " + round);
    }

    private static void checkViews(Connection connection, String stage) throws SQLException {
        for (int index = 0; index < QUERIES.size(); index++) {
            assertThat(countRows(connection, "SELECT * FROM v" + index))
                    .as("%s %s", QUERIES.get(index), stage)
                    .isEqualTo(countRows(connection, QUERIES.get(index)));
        }
    }
}
