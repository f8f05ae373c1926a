package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Privileges on the paths that outlast a statement. {@code privileges.sql} compares single statements with PostgreSQL. */
class PrivilegeTest extends ProtocolFixture {
    private static final String DENIED = "E(42501) Z(I)";

    private WireClient driver;

    @BeforeEach
    void connectDriver() {
        administer(
                "DROP ROLE IF EXISTS driver; DROP ROLE IF EXISTS fleet; CREATE ROLE driver LOGIN; CREATE ROLE fleet");
        driver = WireClient.connect(cluster.getSqlPort(1), "user", "driver");
    }

    @AfterEach
    void closeDriver() {
        driver.close();
    }

    /** Runs {@code statements} on another gateway than that of {@link #driver}. */
    private void administer(String statements) {
        assertThat(observer.runQuery(statements)).as(observer::getLastMessage).doesNotContain("E(");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT | SELECT v FROM t WHERE id = 0",
                "SELECT | COPY t TO STDOUT",
                "SELECT | DECLARE held CURSOR WITH HOLD FOR SELECT * FROM t; CLOSE held",
                "SELECT, UPDATE | UPDATE t SET v = v + 1 WHERE id = 0",
                "INSERT | INSERT INTO t VALUES (random(1, 1000000000), 0)"
            })
    void grantAndRevokeApplyToTheNextStatementOnAnyGateway(String privileges, String statement) {
        for (int round = 0; round < 5; round++) {
            assertThat(driver.runQuery(statement)).isEqualTo(DENIED);
            administer("GRANT " + privileges + " ON t TO driver");
            assertThat(driver.runQuery(statement)).doesNotContain("E(");
            assertThat(driver.runQuery(statement)).doesNotContain("E(");
            administer("REVOKE ALL ON t FROM driver");
        }
    }

    @Test
    void contendedKeysNeedARoleThatReadsEveryTable() {
        administer("GRANT ALL ON t TO driver");
        assertThat(driver.runQuery("SELECT * FROM tidemark.contended_keys")).endsWith(DENIED);
        administer("ALTER USER driver READ ONLY");
        assertThat(driver.runQuery("SELECT * FROM tidemark.contended_keys")).doesNotContain("E(");
    }

    @Test
    void copyFromNeedsInsert() {
        assertThat(driver.runQuery("COPY t FROM STDIN")).isEqualTo(DENIED);
    }

    @Test
    void noWriteCommitsAfterItsPrivilegeIsRevoked() {
        administer("GRANT INSERT ON t TO fleet; GRANT fleet TO driver");
        assertThat(driver.runQuery("BEGIN; " + formatInsert(1))).endsWith("C(INSERT 0 1) Z(T)");
        administer("REVOKE fleet FROM driver");

        assertThat(driver.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
        assertThat(driver.runQuery(formatInsert(1))).isEqualTo(DENIED);
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void writeKeepsTheRoleUnderWhichItWasSent() {
        administer("GRANT INSERT ON t TO driver; GRANT fleet TO driver");
        assertThat(driver.runQuery("BEGIN; " + formatInsert(1) + "; SET LOCAL ROLE fleet"))
                .doesNotContain("E(");
        administer("CREATE INDEX unrelated ON t (v); DROP INDEX unrelated");

        assertThat(driver.runQuery("COMMIT; SELECT current_user")).contains("C(COMMIT)", "D(driver)");
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @Test
    void subscriptionEndsBeforeARowThatFollowsRevoke() {
        assertThat(driver.runQuery("SUBSCRIBE t")).isEqualTo(DENIED);
        administer("GRANT SELECT ON t TO driver");
        driver.addMessage('Q', "SUBSCRIBE t").send().readUntil('D');

        administer("REVOKE SELECT ON t FROM driver; " + INCREMENT);

        assertThat(driver.readUntilReady()).isEqualTo(DENIED);
    }

    @Test
    void preparedStatementDoesNotReadAnotherTableThatTakesItsName() {
        administer(
                "CREATE TABLE open_rows (a int); CREATE TABLE secret_rows AS SELECT 7 AS a; GRANT SELECT ON open_rows TO driver");
        assertThat(driver.runQuery("PREPARE p AS SELECT a FROM open_rows; EXECUTE p"))
                .doesNotContain("E(");

        administer(
                "BEGIN; ALTER TABLE open_rows RENAME TO former_rows; ALTER TABLE secret_rows RENAME TO open_rows; COMMIT");

        assertThat(driver.runQuery("EXECUTE p")).endsWith(DENIED).doesNotContain("D(");
    }

    @Test
    void storedResultNeedsThePrivilegeAgainAndOutcomesNeedAnyWrite() {
        String lookUp = "SELECT status FROM tidemark.outcome('stored-result')";
        String request = "SET LOCAL tidemark.request_id = 'stored-result'; " + INCREMENT + " RETURNING v";
        assertThat(driver.runQuery(lookUp)).endsWith(DENIED);
        administer("GRANT SELECT, UPDATE ON t TO driver");
        assertThat(driver.runQuery(request)).contains("D(1)");

        assertThat(client.runQuery("REVOKE SELECT ON t FROM driver")).isEqualTo("C(REVOKE) Z(I)");

        assertThat(driver.runQuery(request)).endsWith(DENIED).doesNotContain("D(");
        assertThat(driver.queryRow(lookUp)).isEqualTo("committed");
    }

    @Test
    void onlyAMemberAssumesARoleAndOnlyWhileItIsOne() {
        administer("GRANT SELECT ON t TO fleet");
        assertThat(driver.runQuery("SET ROLE fleet")).isEqualTo(DENIED);
        assertThat(driver.runQuery("SELECT set_config('role', 'tidemark', false)"))
                .endsWith(DENIED);
        administer("GRANT fleet TO driver");
        assertThat(driver.runQuery("SET ROLE fleet; SELECT v FROM t")).contains("D(0)");

        administer("REVOKE fleet FROM driver");

        assertThat(driver.runQuery("SELECT v FROM t")).endsWith(DENIED);
        try (WireClient session = WireClient.openSocket(cluster.getSqlPort(1))) {
            assertThat(session.addStartup("user", "fleet").readUntil('E')).contains("E(28000)");
        }
    }

    @Test
    void revokeThatTheRoleOverridesFails() {
        administer("ALTER USER driver READ ONLY; GRANT INSERT ON t TO driver");
        assertThat(observer.runQuery("REVOKE SELECT ON t FROM driver")).isEqualTo("E(0LP01) Z(I)");
        assertThat(driver.runQuery(formatInsert(1) + " RETURNING id")).contains("D(1)");

        administer("ALTER USER driver RESTRICTED");

        assertThat(driver.runQuery("SELECT v FROM t")).endsWith(DENIED);
    }
}
