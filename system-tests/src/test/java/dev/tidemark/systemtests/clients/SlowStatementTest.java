package dev.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An administrator on one gateway finds and interrupts the statements of the others. */
class SlowStatementTest extends ThreeNodeFixture {
    private WireClient administrator;
    private WireClient other;

    @BeforeEach
    void createTable() {
        administrator = WireClient.connect(cluster.getSqlPort(1));
        other = WireClient.connect(cluster.getSqlPort(2));
        for (String statement : new String[] {
            "CREATE TABLE trucks (id int PRIMARY KEY, dock int)",
            "INSERT INTO trucks SELECT n, n % 10 FROM generate_series(1, 100) n",
            "CREATE USER driver READ ONLY",
            "SELECT pg_stat_statements_reset()"
        }) {
            assertThat(administrator.runQuery(statement)).doesNotContain("E(");
        }
        // A write may start before commits that its gateway has not seen, but not before DDL that a query has shown it.
        assertThat(other.queryRow("SELECT 'found' FROM trucks WHERE id = 1")).isEqualTo("found");
    }

    @AfterEach
    void dropTable() {
        other.close();
        administrator.runQuery("DROP TABLE trucks");
        administrator.runQuery("DROP USER driver");
        administrator.close();
    }

    private String readTotals(String columns, String pattern) {
        return administrator.queryRow(
                "SELECT concat_ws(' ', %s) FROM pg_stat_statements WHERE query LIKE '%s'".formatted(columns, pattern));
    }

    @Test
    void callsWithOtherLiteralsAndOnOtherGatewaysAreSummed() {
        administrator.runQuery("UPDATE trucks SET dock = 11 WHERE dock = 1");
        other.runQuery("UPDATE trucks SET dock = 12 WHERE dock = 2");
        other.runQuery("UPDATE trucks SET dock = 1 / 0 WHERE dock = 3");
        other.runQuery("SELECT id FROM trucks WHERE dock = 4");

        assertThat(readTotals(
                        "calls, rows, rows_scanned, conflicts, (SELECT rolname FROM pg_roles WHERE oid = userid), 0 < min_exec_time AND min_exec_time < mean_exec_time AND mean_exec_time < max_exec_time",
                        "UPDATE%"))
                .isEqualTo("2 20 200 0 tidemark t");
        assertThat(readTotals("calls, rows, rows_scanned", "SELECT id%")).isEqualTo("1 10 100");
        administrator.runQuery("SELECT pg_stat_statements_reset()");
        assertThat(readTotals("count(*)", "UPDATE%")).isEqualTo("0");
    }

    @Test
    void statementsOfBlockAreChargedSeparately() {
        other.runQuery("BEGIN");
        other.runQuery("SELECT id FROM trucks WHERE dock = 4");
        other.runQuery("SELECT dock FROM trucks WHERE dock = 5");
        other.runQuery("COMMIT");

        assertThat(readTotals("rows_scanned", "SELECT dock%")).isEqualTo("100");
    }

    @Test
    void commitThatCatchesUpCountsAsConflict() {
        other.runQuery("SET tidemark.pipeline_mode = 'atomic'");
        other.runQuery("BEGIN");
        assertThat(other.runQuery("UPDATE trucks SET dock = dock + 1 WHERE dock >= 0"))
                .contains("C(UPDATE 100)");
        administrator.runQuery("UPDATE trucks SET dock = 50 WHERE id = 1");

        assertThat(other.runQuery("COMMIT")).doesNotContain("E(");
        assertThat(readTotals("conflicts", "COMMIT")).isEqualTo("1");
    }

    @Test
    void newUserDoesNotSeeStatementsOfDroppedNamesake() {
        String query = "SELECT count(*) FROM pg_stat_statements WHERE query LIKE '%AS earlier%'";
        try (WireClient driver = WireClient.connect(cluster.getSqlPort(1), "user", "driver")) {
            driver.runQuery("SELECT id AS earlier FROM trucks");
            assertThat(driver.queryRow(query)).isEqualTo("1");
        }
        administrator.runQuery("DROP USER driver");
        administrator.runQuery("CREATE USER driver READ ONLY");
        try (WireClient driver = WireClient.connect(cluster.getSqlPort(1), "user", "driver")) {
            assertThat(driver.queryRow(query)).isEqualTo("0");
        }
    }

    @Test
    void userSeesAndInterruptsOnlyOwnSessions() {

        other.runQuery("SELECT id FROM trucks");
        String processId = other.queryRow("SELECT pg_backend_pid()");
        try (WireClient driver = WireClient.connect(cluster.getSqlPort(3), "user", "driver")) {
            assertThat(driver.queryRow("SELECT count(*) FROM pg_stat_statements"))
                    .isEqualTo("0");
            assertThat(driver.runQuery("SELECT pg_stat_statements_reset()")).contains("E(42501)");
            assertThat(driver.queryRow("SELECT pg_terminate_backend(" + processId + ")"))
                    .isEqualTo("f");
        }
        administrator.runQuery("ALTER USER driver PASSWORD 'hidden'");
        assertThat(readTotals("query", "ALTER%")).doesNotContain("hidden");
        assertThat(other.queryRow("SELECT 1")).isEqualTo("1");
    }

    @Test
    void backendIsCancelledAndTerminatedByProcessId() {
        String processId = other.queryRow("SELECT pg_backend_pid()");
        administrator.runQuery("SELECT pg_advisory_lock(1)");
        other.addMessage('Q', "SELECT pg_advisory_lock(1)").send();
        String cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity"
                + " WHERE state = 'active' AND query_start <= now() + interval '1 minute' AND query LIKE '%lock(1)' AND pid = "
                + processId;

        await().until(() -> administrator.runQuery(cancel).contains("SELECT 1"));
        assertThat(other.readUntilReady()).contains("E(57014)");
        assertThat(administrator.queryRow("SELECT pg_terminate_backend(" + processId + ")"))
                .isEqualTo("t");
        assertThat(other.readUntil('E')).contains("57P01");
    }

    @Test
    void onlyStatementsAboveThresholdAreLogged() throws IOException {
        other.runQuery("SELECT 'by default'");
        other.runQuery("SET log_min_duration_statement = '1h'");
        other.runQuery("SELECT 'below threshold'");
        other.runQuery("SET log_min_duration_statement = 0");
        other.runQuery("DELETE FROM trucks WHERE dock = 7");

        cluster.waitForLogMessage(2, "rows=10 rows_scanned=100 updates_caught_up=0: DELETE FROM trucks WHERE dock = 7");
        assertThat(Files.readString(cluster.getLocalCluster().getNode(2).getLogFile()))
                .doesNotContain("'by default'", "'below threshold'");
    }
}
