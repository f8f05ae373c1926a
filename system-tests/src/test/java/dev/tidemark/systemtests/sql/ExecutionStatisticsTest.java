package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The counts of EXPLAIN ANALYZE, and the sizes and use of tables and indexes. */
class ExecutionStatisticsTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 100_000;

    @AutoClose
    private Connection connection;

    @BeforeAll
    void createTables() throws SQLException {
        connection = cluster.connect();
        executeAll(
                connection,
                "CREATE TABLE depots (id int PRIMARY KEY, name text)",
                "INSERT INTO depots SELECT n, 'depot ' || n FROM generate_series(0, 99) n",
                "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, version int)",
                "CREATE INDEX by_depot ON parcels (depot_id)",
                "INSERT INTO parcels SELECT n, n % 100, 0 FROM generate_series(1, " + ROW_COUNT + ") n");
    }

    @Test
    void eachOperatorShowsItsRowsOfOneRun() throws SQLException {
        for (int run = 0; run < 2; run++) {
            assertThat(explainRun("SELECT name FROM depots WHERE id = 3"))
                    .containsPattern("Key lookup on depots .*\\(actual rows=1 loads=1\\)");
        }
        assertThat(
                        explainRun(
                                "SELECT p.id, d.name FROM depots d JOIN parcels p ON p.depot_id = d.id WHERE d.name IN ('depot 1', 'depot 2') AND p.id <= 500"))
                .containsPattern("Inner join .*rows=10 ");
        assertThat(explainRun(
                        "SELECT depot_id, count(*) FROM parcels WHERE depot_id < 7 GROUP BY 1 HAVING min(id) > 3"))
                .containsPattern("Filter: .*rows=4 ")
                .containsPattern("Group by .*rows=7 ")
                .containsPattern("scan on parcels .*rows=");
        assertThat(explainRun("SELECT p.id FROM depots d LEFT JOIN parcels p ON p.depot_id = d.id + 1 WHERE d.id = -1"))
                .containsPattern("on parcels .*\\(never executed\\)");
        assertThat(explainRun(
                        "SELECT p.id, name FROM parcels p JOIN depots d ON d.id = p.depot_id ORDER BY p.id LIMIT 5"))
                .containsPattern("Limit 5 .*rows=5 ");
    }

    @Test
    void timeOfAnOperatorIncludesItsWork() throws SQLException {
        String plan = listRows(connection, "EXPLAIN ANALYZE SELECT pg_sleep(0.05) FROM depots WHERE id = 1")
                .toString();
        Matcher time = Pattern.compile("actual time=([0-9.]+) rows=1 ").matcher(plan);
        assertThat(time.find()).as(plan).isTrue();
        assertThat(Double.parseDouble(time.group(1))).isGreaterThanOrEqualTo(50);
    }

    @Test
    void writesShowTheRowsOfEachPartAndOfOtherNodes() throws SQLException {
        assertThat(
                        explainRun(
                                "WITH renamed AS (UPDATE depots SET name = name WHERE id IN (1, 2) RETURNING id)"
                                        + " UPDATE parcels SET version = version + 1 WHERE id IN (SELECT id FROM renamed UNION SELECT 9)"))
                .containsPattern("Write to depots .*rows=2 ")
                .containsPattern("Write to parcels .*rows=3 ");
        String plan = explainRun("UPDATE parcels SET version = version + 1");
        Matcher counts = Pattern.compile("(?s)Write to parcels .*?rows=(\\d+) .*on other nodes: (\\d+)")
                .matcher(plan);
        assertThat(counts.find()).as(plan).isTrue();
        assertThat(Long.parseLong(counts.group(1)) + Long.parseLong(counts.group(2)))
                .isEqualTo(ROW_COUNT);
    }

    /** A slow replica makes the gateway ask a second one, and both count the read. */
    @Test
    void readsAreCountedForTheirIndexOnAnyGateway() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE trucks (id int PRIMARY KEY, plate text, depot_id int)",
                "CREATE INDEX by_plate ON trucks (lower(plate))",
                "CREATE INDEX never_read ON trucks (depot_id)",
                "INSERT INTO trucks SELECT n, 'P' || n % 100, n FROM generate_series(1, 1000) n");
        ClusterWork.waitUntilReplicasAreCurrent(cluster, connection);
        String scanQuery = "SELECT seq_tup_read FROM pg_stat_user_tables WHERE relname = 'trucks'";
        long previousRowCount = readLong(connection, scanQuery);
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            try (Connection reader = cluster.connect(nodeId)) {
                executeAll(
                        reader,
                        "SELECT * FROM trucks WHERE lower(plate) = 'p" + nodeId + "'",
                        "SELECT * FROM trucks WHERE id = " + nodeId);
            }
        }
        String indexQuery = "SELECT %s FROM pg_stat_user_indexes WHERE indexrelname = '%s'";
        assertThat(readLong(connection, indexQuery.formatted("idx_scan", "by_plate")))
                .isGreaterThanOrEqualTo(NODE_COUNT);
        assertThat(readLong(connection, indexQuery.formatted("idx_tup_read", "by_plate")))
                .isBetween(10L * NODE_COUNT, 999L);
        assertThat(readLong(connection, indexQuery.formatted("idx_scan", "trucks_pkey")))
                .isGreaterThanOrEqualTo(NODE_COUNT);
        assertThat(readLong(connection, indexQuery.formatted("idx_scan", "never_read")))
                .isZero();
        assertThat(readLong(connection, scanQuery)).isEqualTo(previousRowCount);
        executeAll(connection, "SELECT * FROM trucks WHERE plate = 'none'");
        assertThat(readLong(connection, scanQuery)).isGreaterThanOrEqualTo(previousRowCount + 1000);
    }

    @Test
    void sizesCoverAllPartitionsOnce() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE labels (id int PRIMARY KEY, code uuid UNIQUE, image bytea)",
                "INSERT INTO labels SELECT n, gen_random_uuid(), (SELECT decode(string_agg(md5(n || '/' || k), ''), 'hex') FROM generate_series(1, 64) k)"
                        + " FROM generate_series(1, 8000) n",
                "CREATE MATERIALIZED VIEW codes AS SELECT code, count(*) FROM labels GROUP BY code");
        ClusterWork.waitUntilReplicasAreCurrent(cluster, connection);
        assertThat(readLong(connection, "SELECT pg_relation_size('labels')")).isBetween(8_000_000L, 20_000_000L);
        assertThat(readLong(connection, "SELECT pg_indexes_size('labels')")).isBetween(8000 * 16L, 8_000_000L);
        assertThat(readLong(connection, "SELECT pg_relation_size('labels_code_key')"))
                .isBetween(8000 * 16L, 8_000_000L);
        assertThat(readLong(connection, "SELECT pg_total_relation_size('codes')"))
                .isBetween(8000 * 8L, 8_000_000L);
    }

    private String explainRun(String statement) throws SQLException {
        return listRows(connection, "EXPLAIN (ANALYZE, TIMING OFF) " + statement).stream()
                .map(List::getFirst)
                .collect(Collectors.joining("\n"));
    }
}
