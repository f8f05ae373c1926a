package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL on another gateway commits between the planning and the evaluation of a statement. */
class ConcurrentDefinitionTest extends ProtocolFixture {
    /** A worker often knows of the DROP before the client's gateway does. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "COMMIT"})
    void batchGetsARetryableErrorIfAUniqueIndexIsDropped(String lastStatement) {
        client.runQuery("SET tidemark.pipeline_mode = atomic");
        for (int round = 1; round <= 20; round++) {
            assertThat(observer.runQuery("CREATE UNIQUE INDEX t_v ON t (v)")).isEqualTo("C(CREATE INDEX) Z(I)");
            client.runQuery("BEGIN; SAVEPOINT a; SELECT v FROM t WHERE id = 0");
            observer.runQuery("DROP INDEX t_v");
            String response = client.runPipeline(
                    "INSERT INTO t VALUES (%1$d, %1$d)".formatted(round),
                    "INSERT INTO t VALUES (-%1$d, -%1$d)".formatted(round),
                    INCREMENT.replace("v + 1", "v"),
                    lastStatement);
            assertThat(response.replace("E(40001)", "")).doesNotContain("E(");
            client.runQuery("ROLLBACK");
        }
    }

    @Test
    void firstUndescribedExecutionReturnsTheLatestColumns() {
        String insert = "INSERT INTO widened VALUES (1) RETURNING *";
        client.runQuery("CREATE TABLE widened (id int PRIMARY KEY)");
        client.addParse("insert", insert)
                .addBind("", "insert")
                .addExecute("", 0)
                .send();
        await().atMost(Duration.ofSeconds(30))
                .until(() -> observer.runQuery("SELECT statement FROM tidemark.statements")
                        .contains(insert));
        observer.runQuery("ALTER TABLE widened ADD COLUMN added int DEFAULT 2");
        assertThat(client.sync()).endsWith("D(1,2) C(INSERT 0 1) Z(I)");

        observer.runQuery("ALTER TABLE widened DROP COLUMN added; DELETE FROM widened");
        assertThat(client.addBind("", "insert").addExecute("", 0).sync()).endsWith("E(0A000) Z(I)");
    }

    @Test
    void portalWithAFormatForEachColumnReportsAChangedResultType() {
        client.runQuery("CREATE TABLE formatted (a int, b int); BEGIN");
        client.addParse("", "SELECT * FROM formatted")
                .addMessage('B', "portal", "", (short) 0, (short) 0, (short) 2, (short) 0, (short) 0)
                .sync();
        observer.runQuery("ALTER TABLE formatted ADD COLUMN c int");
        assertThat(client.addExecute("portal", 0).sync()).isEqualTo("E(0A000) Z(E)");
    }

    /** In PostgreSQL the ALTER TABLE waits for the end of the pipeline. */
    @Test
    void statementThatRunsTwiceInAPipelineDoesNotFail() throws Exception {
        client.runQuery("CREATE TABLE repeated (id int)");
        client.addParse("", "SELECT * FROM repeated")
                .addBind("", "")
                .addExecute("", 0)
                .addMessage('H')
                .readUntil('C');
        try (WireClient sameGateway = connect(1)) {
            sameGateway.runQuery("ALTER TABLE repeated ADD COLUMN added int");
        }
        assertThat(client.addBind("", "").addExecute("", 0).sync()).endsWith("C(SELECT 0) Z(I)");
    }

    @Test
    void statementThatRunsTwiceAfterAWriteGetsARetryableError() throws Exception {
        client.runQuery("CREATE TABLE reread (id int)");
        client.runQuery("BEGIN");
        client.addParse("query", "SELECT * FROM reread").addBind("", "query").addExecute("", 0);
        assertThat(client.sync()).endsWith("C(SELECT 0) Z(T)");
        client.runQuery("INSERT INTO reread VALUES (1)");
        try (WireClient sameGateway = connect(1)) {
            sameGateway.runQuery("ALTER TABLE reread ADD COLUMN added int");
        }
        String response = client.addBind("", "query").addExecute("", 0).sync();
        client.runQuery("ROLLBACK");
        assertThat(response).isEqualTo("E(40001) Z(E)");
    }
}
