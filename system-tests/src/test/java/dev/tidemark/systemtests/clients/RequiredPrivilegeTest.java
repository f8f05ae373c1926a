package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrator grants privileges on one gateway, and a restricted user runs statements on another. */
class RequiredPrivilegeTest extends ThreeNodeFixture {
    private static final String DENIED = "E(42501)";

    private Connection administrator;
    private WireClient driver;

    @BeforeEach
    void createUser() throws SQLException {
        administrator = cluster.connect(1);
        executeAll(
                administrator,
                "CREATE TABLE trucks (id serial PRIMARY KEY, dock int)",
                "CREATE TABLE scans (truck_id int REFERENCES trucks ON DELETE CASCADE)",
                "CREATE MATERIALIZED VIEW docks AS SELECT dock, count(*) FROM trucks GROUP BY dock",
                "INSERT INTO trucks VALUES (7, 1)",
                "INSERT INTO scans VALUES (7)",
                "CREATE ROLE staff",
                "CREATE USER driver RESTRICTED",
                "GRANT staff TO driver");
        driver = WireClient.connect(cluster.getSqlPort(2), "user", "driver");
    }

    @AfterEach
    void dropUser() throws SQLException {
        driver.close();
        executeAll(administrator, "DROP TABLE trucks, scans CASCADE", "DROP USER driver", "DROP ROLE IF EXISTS staff");
        administrator.close();
    }

    /** The statement fails without any one of the privileges, and succeeds with all. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FROM trucks                                             | SELECT ON trucks
            SELECT dock FROM trucks WHERE id = 7                                    | SELECT ON trucks
            SELECT * FROM docks                                                     | SELECT ON docks
            SELECT EXISTS (SELECT FROM scans) FROM docks                            | SELECT ON docks; SELECT ON scans
            EXPLAIN DELETE FROM trucks                                              | DELETE ON trucks
            COPY trucks TO STDOUT                                                   | SELECT ON trucks
            SELECT id FROM trucks FOR UPDATE                                        | SELECT ON trucks; UPDATE ON trucks
            INSERT INTO trucks (dock) VALUES (2)                                    | INSERT ON trucks
            INSERT INTO scans VALUES (7)                                            | INSERT ON scans
            INSERT INTO trucks VALUES (8, 2) RETURNING *                            | INSERT ON trucks; SELECT ON trucks
            INSERT INTO trucks VALUES (7, 2) ON CONFLICT (id) DO UPDATE SET dock = trucks.dock | INSERT ON trucks; UPDATE ON trucks; SELECT ON trucks
            UPDATE trucks SET dock = 2                                              | UPDATE ON trucks
            UPDATE trucks SET dock = dock + 1                                       | UPDATE ON trucks; SELECT ON trucks
            UPDATE trucks SET dock = 2 RETURNING old.dock                           | UPDATE ON trucks; SELECT ON trucks
            DELETE FROM trucks                                                      | DELETE ON trucks
            DELETE FROM trucks t RETURNING to_jsonb(t)                              | DELETE ON trucks; SELECT ON trucks
            DELETE FROM trucks t WHERE to_jsonb(t) IS NULL                          | DELETE ON trucks; SELECT ON trucks
            TRUNCATE trucks CASCADE                                                 | TRUNCATE ON trucks; TRUNCATE ON scans
            WITH gone AS (DELETE FROM scans) SELECT 1                               | DELETE ON scans
            MERGE INTO trucks USING scans ON false WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (9) | SELECT ON scans; SELECT ON trucks; DELETE ON trucks; INSERT ON trucks
            """)
    void statementNeedsExactlyItsPrivileges(String statement, String privilegeList) throws SQLException {
        List<String> privileges = List.of(privilegeList.split("; "));
        for (String privilege : privileges) {
            executeAll(
                    administrator,
                    "GRANT ALL ON ALL TABLES IN SCHEMA public TO staff",
                    "REVOKE " + privilege + " FROM staff");
            assertThat(driver.runQuery(statement))
                    .as("without %s", privilege)
                    .contains(DENIED)
                    .doesNotContain("D(");
        }
        executeAll(administrator, "REVOKE ALL ON trucks, scans, docks FROM staff");
        for (String privilege : privileges) {
            executeAll(administrator, "GRANT " + privilege + " TO staff");
        }
        assertThat(driver.runQuery(statement)).doesNotContain("E(");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE scans",
                "CREATE TABLE own (id int)",
                "TRUNCATE scans RESTART IDENTITY",
                "GRANT SELECT ON trucks TO driver",
                "ALTER USER driver READ WRITE",
                "SET ROLE tidemark",
                "SELECT set_config('role', 'tidemark', false)",
                "SELECT * FROM tidemark.contended_keys"
            })
    void privilegesOnTablesAllowNothingElse(String statement) throws SQLException {
        executeAll(administrator, "GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC");
        assertThat(driver.runQuery("SELECT count(*) FROM scans")).contains("D(1)");
        assertThat(driver.runQuery(statement)).contains(DENIED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REVOKE INSERT ON scans FROM staff",
                "REVOKE staff FROM driver",
                "DROP ROLE staff; CREATE ROLE staff READ WRITE"
            })
    void revocationFailsOpenCopy(String revocation) throws SQLException {
        executeAll(administrator, "GRANT INSERT ON scans TO staff");
        assertThat(driver.addMessage('Q', "COPY scans FROM STDIN").readUntil('G'))
                .isEqualTo("G");
        driver.addCopyData("7\n").send();
        executeAll(administrator, revocation.split("; "));
        assertThat(driver.addMessage('c').readUntilReady()).contains("E(");
        assertThat(listRows(administrator, "SELECT * FROM scans")).hasSize(1);
    }

    @Test
    void privilegeFollowsItsTableAndNotItsName() throws SQLException {
        executeAll(
                administrator,
                "GRANT SELECT ON scans TO driver",
                "ALTER TABLE scans ADD COLUMN code text",
                "ALTER TABLE scans ALTER code TYPE int USING 5");
        assertThat(driver.runQuery("SELECT code FROM scans")).contains("D(5)");
        executeAll(administrator, "DROP TABLE scans", "CREATE TABLE scans AS SELECT 6 AS code");
        assertThat(driver.runQuery("SELECT code FROM scans")).contains(DENIED);
        assertThat(listRows(administrator, "SELECT * FROM information_schema.table_privileges"))
                .isEmpty();
    }

    @Test
    void setRoleLimitsTheSession() throws SQLException {
        executeAll(administrator, "GRANT SELECT ON trucks TO driver", "GRANT SELECT ON scans TO staff");
        assertThat(driver.runQuery("SET ROLE staff; SELECT current_user || ' ' || session_user FROM scans"))
                .contains("D(staff driver)");
        assertThat(driver.runQuery("SELECT * FROM trucks")).contains(DENIED);
        assertThat(driver.runQuery("SELECT has_table_privilege('trucks', 'select')"))
                .contains("D(f)");
        assertThat(
                        driver.runQuery(
                                "SELECT has_table_privilege('driver', 'scans', 'insert, select') AND pg_has_role('driver', 'staff', 'MEMBER')"))
                .contains("D(t)");
        executeAll(administrator, "REVOKE staff FROM driver");
        assertThat(driver.runQuery("SELECT * FROM scans")).contains(DENIED);
        assertThat(driver.runQuery("RESET ROLE; SELECT current_user FROM trucks"))
                .contains("D(driver)");
    }

    @Test
    void roleCannotLogIn() {
        Properties properties = new Properties();
        properties.setProperty("user", "staff");
        assertThatThrownBy(() -> DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(1) + "/tidemark", properties))
                .hasFieldOrPropertyWithValue("SQLState", "28000");
    }
}
