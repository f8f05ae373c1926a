package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "GRANT SELECT ON t TO driver | REVOKE SELECT ON t FROM driver",
                "GRANT SELECT ON t TO fleet; GRANT fleet TO driver | REVOKE fleet FROM driver",
                "ALTER USER driver ADMINISTRATOR | ALTER USER driver RESTRICTED",
                "GRANT SELECT ON t TO driver | BEGIN; REVOKE SELECT ON t FROM driver; COMMIT; BEGIN"
            })
    void revocationAppliesToTheNextQueryOfAnOpenTransaction(String grant, String revocation) {
        for (int round = 0; round < 5; round++) {
            administer(grant);
            assertThat(driver.runQuery("BEGIN; SELECT v FROM t")).contains("D(0)");
            administer(revocation);
            assertThat(driver.runQuery("SELECT v FROM t")).endsWith("E(42501) Z(E)");
            driver.runQuery("ROLLBACK");
            administer("ROLLBACK");
        }
    }

    @Test
    void revocationAppliesOnceAFlushHasDeliveredItsCommit() {
        for (int round = 0; round < 5; round++) {
            administer("GRANT SELECT ON t TO driver");
            assertThat(driver.runQuery("BEGIN; SELECT v FROM t")).contains("D(0)");
            administer("BEGIN; REVOKE SELECT ON t FROM driver");
            assertThat(observer.addStatements("COMMIT").addMessage('H').readUntil('C'))
                    .endsWith("C(COMMIT)");
            assertThat(driver.runQuery("SELECT v FROM t")).endsWith("E(42501) Z(E)");
            driver.runQuery("ROLLBACK");
            observer.sync();
        }
    }

    @Test
    void privilegesOfATransactionsOwnDdlApplyToItsLaterStatements() {
        administer("GRANT INSERT ON t TO fleet");
        assertThat(client.runQuery("BEGIN; REVOKE INSERT ON t FROM fleet; SET LOCAL ROLE fleet; " + formatInsert(1)))
                .endsWith("E(42501) Z(E)");
        client.runQuery("ROLLBACK");

        assertThat(client.runQuery("""
                        BEGIN; SET LOCAL ROLE fleet; %s; RESET ROLE; REVOKE INSERT ON t FROM fleet;
                        CREATE ROLE loader; GRANT INSERT ON t TO loader; SET LOCAL ROLE loader; %s;
                        RESET ROLE; DROP ROLE loader; COMMIT""".formatted(formatInsert(2), formatInsert(3))))
                .as(client::getLastMessage)
                .doesNotContain("E(");
        assertThat(readTable()).isEqualTo("0=0 2=0 3=0");

        assertThat(
                        client.runQuery(
                                "BEGIN; SAVEPOINT s; GRANT SELECT ON t TO fleet; ROLLBACK TO s; SET LOCAL ROLE fleet; SELECT v FROM t"))
                .endsWith("E(42501) Z(E)");
    }

    @Test
    void newUserHasOnlyItsGrants() {
        administer("CREATE USER kiosk");
        try (WireClient kiosk = WireClient.connect(cluster.getSqlPort(1), "user", "kiosk")) {
            assertThat(kiosk.runQuery("SELECT v FROM t")).endsWith(DENIED);
            administer("GRANT SELECT ON t TO kiosk");
            assertThat(kiosk.runQuery("SELECT v FROM t")).contains("D(0)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SUPERUSER", "READ WRITE", "READ ONLY", "RESTRICTED"})
    void roleCannotLogInWhateverElseItMayDo(String option) {
        administer("DROP ROLE fleet; CREATE ROLE fleet " + option);
        try (WireClient session = WireClient.openSocket(cluster.getSqlPort(1))) {
            assertThat(session.addStartup("user", "fleet").readUntilReady()).contains("E(28000)");
        }
        assertThat(observer.runQuery("ALTER USER tidemark READ WRITE")).isEqualTo("E(55000) Z(I)");
        assertThat(observer.runQuery("ALTER USER tidemark NOLOGIN")).isEqualTo("E(55000) Z(I)");
    }

    @Test
    void md5HashIsNoPassword() {
        assertThat(observer.runQuery("ALTER USER driver PASSWORD 'md5" + "0a".repeat(16) + "'"))
                .isEqualTo("E(0A000) Z(I)");
        administer("ALTER USER driver PASSWORD 'md5 is weak'");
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

        assertThat(driver.runQuery(request)).endsWith("E(TM001) Z(I)").doesNotContain("D(");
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
