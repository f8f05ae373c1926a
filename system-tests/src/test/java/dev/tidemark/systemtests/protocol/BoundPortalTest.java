package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other statements run between the Bind and the Execute of a portal. */
class BoundPortalTest extends ProtocolFixture {
    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void queryDoesNotSeeLaterWritesOfItsPipeline(String mode) {
        client.runQuery("SET tidemark.pipeline_mode = " + mode);
        client.addParse("query", "SELECT id FROM t").addBind("portal", "query");
        assertThat(client.addStatements("DELETE FROM t").addExecute("portal", 0).sync())
                .contains("C(DELETE 1)")
                .endsWith("C(SELECT 1) Z(I)");
        assertThat(observer.queryRow("SELECT count(*) FROM t")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "INSERT INTO t VALUES (1, 0) RETURNING id"})
    void portalOutlastsAnErrorInALaterSavepoint(String sql) {
        bindPortal("BEGIN", sql);
        assertThat(client.runQuery("SAVEPOINT a; SELECT 1 / id FROM t")).endsWith("E(22012) Z(E)");
        client.runQuery("ROLLBACK TO a");
        assertThat(executePortal()).startsWith("D(1) C(");
    }

    @Test
    void portalEndsWithItsSavepoint() {
        bindPortal("BEGIN; SAVEPOINT a", "SELECT id FROM t");
        client.runQuery("ROLLBACK TO a");
        assertThat(executePortal()).isEqualTo("E(34000) Z(E)");
    }

    @Test
    void queryWithASideEffectDoesNotSeeLaterWrites() {
        bindPortal("BEGIN", "SELECT (SELECT count(*) FROM t), set_config('application_name', 'x', true)");
        client.runQuery(formatInsert(1));
        assertThat(client.queryRow("SHOW application_name")).isNotEqualTo("x");
        assertThat(executePortal()).isEqualTo("D(1,x) C(SELECT 1) Z(T)");
        assertThat(client.queryRow("SHOW application_name")).isEqualTo("x");
    }

    @Test
    void queryWithASystemFunctionDoesNotSeeLaterWrites() {
        bindPortal("BEGIN", "SELECT count(*) FROM t, tidemark.outcome('%s')".formatted(UUID.randomUUID()));
        client.runQuery(formatInsert(1));
        assertThat(executePortal()).isEqualTo("D(1) C(SELECT 1) Z(T)");
    }

    /** In split mode the DELETE commits all three writes before the query starts. */
    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void queryWithASideEffectSeesOnlyEarlierWritesOfItsPipeline(String mode) {
        client.runQuery("SET tidemark.pipeline_mode = " + mode);
        client.addStatements(formatInsert(1))
                .addParse("query", "SELECT (SELECT sum(id) FROM t), set_config('application_name', 'x', false)")
                .addBind("portal", "query")
                .addStatements(formatInsert(2), "DELETE FROM t WHERE id = 1");
        assertThat(executePortal()).endsWith("D(1,x) C(SELECT 1) Z(I)");
        assertThat(readTable()).isEqualTo("0=0 2=0");
    }

    /** The first insert commits after the observer's update, so no state has it together with the old value. */
    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM t WHERE id = 1", "CREATE TABLE after_bind (id int)"})
    void queryThatOutlastsTheCommitOfItsWritesReadsTheStateOfThatCommit(String committingStatement) {
        client.addStatements(formatInsert(1))
                .addParse("query", "SELECT string_agg(id || '=' || v, ' ' ORDER BY id) FROM t")
                .addBind("portal", "query")
                .addStatements(formatInsert(2))
                .addMessage('H')
                .readUntil('C');
        client.readUntil('C');
        observer.runQuery(INCREMENT);
        client.addStatements(committingStatement);
        assertThat(executePortal()).endsWith("D(0=1 1=0) C(SELECT 1) Z(I)");
        assertThat(Long.parseLong(client.getParameter("tidemark.read_timestamp")))
                .isGreaterThanOrEqualTo(observer.getCommitTimestamp());
    }

    @Test
    void queryUsesTheTimeZoneOfItsExecute() {
        bindPortal("BEGIN", "SELECT extract(hour FROM to_timestamp(id))::int FROM t");
        client.runQuery(formatInsert(1) + "; SET TIME ZONE 'Asia/Tokyo'");
        assertThat(executePortal()).isEqualTo("D(9) C(SELECT 1) Z(T)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT v FROM t", "SELECT v FROM t WHERE id = 0 FOR UPDATE", "SELECT pg_sleep(600) FROM t"})
    void queryThatNeverRunsDoesNotFailItsTransaction(String sql) {
        bindPortal("BEGIN; SET LOCAL statement_timeout = '20s'", sql);
        assertThat(client.runQuery(formatInsert(1))).isEqualTo("C(INSERT 0 1) Z(T)");
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    }

    /** The result holds at the commit only if the query is evaluated between the two inserts again. */
    @ParameterizedTest
    @CsvSource({"0, C(COMMIT)", "8, E(40001)"})
    void queryIsValidatedAtThePositionOfItsBind(int concurrentValue, String expectedResponse) {
        bindPortal("BEGIN; INSERT INTO t VALUES (1, 1)", "SELECT sum(v), max(v) FROM t");
        client.runQuery("SAVEPOINT a; INSERT INTO t VALUES (2, 2); ROLLBACK TO a; INSERT INTO t VALUES (3, 4)");
        assertThat(client.queryRow("SELECT string_agg(v::text, '' ORDER BY v) FROM t WHERE id BETWEEN 1 AND 3"))
                .isEqualTo("14");
        assertThat(executePortal()).isEqualTo("D(1,1) C(SELECT 1) Z(T)");
        observer.runQuery("INSERT INTO t VALUES (9, %d)".formatted(concurrentValue));
        assertThat(client.runQuery("COMMIT")).isEqualTo(expectedResponse + " Z(I)");
    }

    @Test
    void portalThatStartsInALaterSavepointOutlastsItsRollback() {
        bindPortal("BEGIN; " + formatInsert(1), "SELECT id FROM t ORDER BY id");
        client.runQuery("SAVEPOINT a; " + formatInsert(-1));
        assertThat(client.addExecute("portal", 1).sync()).startsWith("D(0) ");
        client.runQuery("ROLLBACK TO a");
        assertThat(executePortal()).isEqualTo("D(1) C(SELECT 1) Z(T)");
    }

    @ParameterizedTest
    @CsvSource({"SELECT 1 FROM t, E", "SELECT 1 FROM t, C", "SELECT 1, E", "UPDATE t SET v = 1 RETURNING v, E"})
    void skippedMessageDoesNotChangeAPortal(String sql, char messageType) {
        bindPortal("SET tidemark.pipeline_mode = atomic; BEGIN", sql);
        client.runQuery("SAVEPOINT a");
        client.addStatements(formatInsert(0));
        if (messageType == 'E') {
            client.addExecute("portal", 0);
        } else {
            client.addMessage('C', 'P', "portal");
        }
        assertThat(client.sync()).endsWith("E(23505) Z(E)");
        client.runQuery("ROLLBACK TO a");
        assertThat(executePortal()).startsWith("D(1) C(");
    }

    private void bindPortal(String earlierStatements, String sql) {
        client.runQuery(earlierStatements);
        assertThat(client.addParse("statement", sql)
                        .addBind("portal", "statement")
                        .sync())
                .endsWith("Z(T)");
    }

    private String executePortal() {
        return client.addExecute("portal", 0).sync();
    }
}
