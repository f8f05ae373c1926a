package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrator revokes access through one gateway while the user has work in progress on another. */
class RevokedAccessTest extends ThreeNodeFixture {
    private static final String DROP = "DROP USER operator";
    private static final String DEMOTE = "ALTER USER operator READ ONLY";
    private static final String REPLACE = DROP + "; CREATE USER operator ADMINISTRATOR";

    /** Makes {@link WireClient#readUntil} read to the end of the connection. */
    private static final char NO_MESSAGE_TYPE = 0;

    private Connection administrator;
    private WireClient operator;

    @BeforeEach
    void createUser() throws SQLException {
        administrator = cluster.connect(1);
        executeAll(
                administrator,
                "CREATE TABLE orders (id int PRIMARY KEY)",
                "INSERT INTO orders VALUES (1), (2)",
                "CREATE USER operator READ WRITE");
        operator = WireClient.connect(cluster.getSqlPort(2), "user", "operator");
    }

    @AfterEach
    void dropUser() throws SQLException {
        operator.close();
        executeAll(administrator, "DROP TABLE orders", "DROP USER IF EXISTS operator");
        administrator.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, DEMOTE, REPLACE})
    void refusesTheNextWrite(String revocation) throws SQLException {
        assertThat(operator.runQuery("DELETE FROM orders WHERE id = 3")).isEqualTo("C(DELETE 0) Z(I)");
        executeAll(administrator, revocation);
        assertNothingCommitted(operator.runQuery("DELETE FROM orders WHERE id = 1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, DEMOTE, REPLACE})
    void refusesToCommitAnOpenTransaction(String revocation) throws SQLException {
        assertThat(operator.runQuery("BEGIN; INSERT INTO orders VALUES (3)")).endsWith("Z(T)");
        executeAll(administrator, revocation);
        assertNothingCommitted(operator.runQuery("COMMIT"));
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, DEMOTE, REPLACE})
    void refusesToCommitARunningCopy(String revocation) throws SQLException {
        assertThat(operator.addMessage('Q', "COPY orders FROM STDIN").readUntil('G'))
                .isEqualTo("G");
        operator.addCopyData("3\n").send();
        executeAll(administrator, revocation);
        assertNothingCommitted(operator.addMessage('c').readUntilReady());
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, REPLACE})
    void deliversNoRowThatIsWrittenAfterTheDrop(String revocation) throws SQLException {
        operator.addMessage('Q', "SUBSCRIBE orders").readUntil('D');
        executeAll(administrator, revocation, "INSERT INTO orders VALUES (777)");
        assertThat(operator.readUntil(NO_MESSAGE_TYPE)).endsWith("E(28000) EOF").doesNotContain(",777)");
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, DEMOTE})
    void commitsNoCreateTableAsAfterTheRevocation(String revocation) throws SQLException {
        operator.addMessage('Q', "CREATE TABLE report AS SELECT id, pg_sleep(id)::text AS pause FROM orders")
                .send();
        // The pause lets the statement pass its first step. The assertion holds for any order.
        executeAll(administrator, "SELECT pg_sleep(0.5)", revocation);
        String countQuery = "SELECT count(*) FROM pg_class WHERE relname = 'report'";
        long countAfterRevocation = readLong(administrator, countQuery);
        String transcript = operator.readUntilReady();
        long finalCount = readLong(administrator, countQuery);
        executeAll(administrator, "DROP TABLE IF EXISTS report");
        assertThat(finalCount).as(transcript).isEqualTo(countAfterRevocation);
        assertThat(transcript).containsPattern("E\\((28000|42501)\\)|EOF|C\\(SELECT 2\\)");
    }

    @Test
    void refusesAPurgeDirectlyAfterTheDemotion() throws SQLException {
        // An invalid time is checked after the role, so 22023 shows that the role was accepted, and nothing is purged.
        String purge = "SELECT * FROM tidemark.purge_outcomes(now() + interval '1 day')";
        for (int round = 0; round < 10; round++) {
            executeAll(administrator, "ALTER USER operator ADMINISTRATOR");
            assertThat(operator.runQuery(purge)).endsWith("E(22023) Z(I)");
            executeAll(administrator, DEMOTE);
            assertThat(operator.runQuery(purge)).endsWith("E(42501) Z(I)");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT * FROM tidemark.users, false",
        "SELECT relname FROM pg_class, false",
        "SELECT note + true FROM later_table, false",
        "SELECT * FROM later_table, true"
    })
    void returnsNoDefinitionFromAfterTheDrop(String query, boolean isDescribeOnly) throws SQLException {
        for (int round = 0; round < 5; round++) {
            executeAll(administrator, REPLACE + "; CREATE USER later_user; CREATE TABLE later_table (note text)");
            String transcript = isDescribeOnly
                    ? operator.addParse("", query).addMessage('D', 'S', "").sync()
                    : operator.runQuery(query);
            executeAll(administrator, "DROP USER later_user", "DROP TABLE later_table");
            assertThat(transcript).matches("([1T] )?(E\\(28000\\) )?EOF");
            operator.close();
            operator = WireClient.connect(cluster.getSqlPort(2), "user", "operator");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, DEMOTE, REPLACE})
    void refusesToCommitALockingRead(String revocation) throws SQLException {
        assertThat(operator.runQuery("BEGIN; SELECT id FROM orders WHERE id = 1 FOR UPDATE"))
                .endsWith("Z(T)");
        executeAll(administrator, revocation);
        assertNothingCommitted(operator.runQuery("COMMIT"));
    }

    @Test
    void closesASuspendedCursor() throws SQLException {
        operator.runQuery("BEGIN");
        assertThat(operator.addParse("", "SELECT id FROM orders ORDER BY id")
                        .addBind("cursor", "")
                        .addExecute("cursor", 1)
                        .sync())
                .isEqualTo("1 2 D(1) s Z(T)");
        executeAll(administrator, DROP);
        assertThat(operator.readUntilReady()).isEqualTo("E(28000) EOF");
    }

    private void assertNothingCommitted(String transcript) throws SQLException {
        assertThat(transcript).matches("E\\((28000|42501|40001)\\) Z\\(I\\)|(E\\(28000\\) )?EOF");
        assertThat(readLong(administrator, "SELECT sum(id) FROM orders")).isEqualTo(3);
    }
}
