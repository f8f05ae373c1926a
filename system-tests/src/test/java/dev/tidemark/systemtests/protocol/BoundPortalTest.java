package dev.tidemark.systemtests.protocol;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    void queryWithASideEffectDoesNotSeeLaterWrites() throws Exception {
        bindPortal("BEGIN", "SELECT (SELECT count(*) FROM t), set_config('application_name', 'x', true)");
        client.runQuery(formatInsert(1));
        String response = executePortal();
        assertThat(response).endsWith("C(SELECT 1) Z(T)");
        expectFailure("K302", () -> assertThat(response).startsWith("D(1,"));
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
