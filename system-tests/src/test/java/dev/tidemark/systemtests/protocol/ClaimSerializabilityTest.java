package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query with SKIP LOCKED allows neither write skew nor a lost update. */
class ClaimSerializabilityTest extends ProtocolFixture {
    private static final String COMMITTED = "C(COMMIT) Z(I)";
    private static final String ABORTED = "E(40001) Z(I)";
    private static final String BEGIN = "SET tidemark.pipeline_mode = atomic; BEGIN;";

    @BeforeAll
    void createRelations() {
        try (WireClient session = connect(1)) {
            assertThat(
                            session.runQuery(
                                    "CREATE TABLE jobs (id bigint PRIMARY KEY); INSERT INTO jobs VALUES (1), (2); CREATE TABLE batches (id int)"))
                    .doesNotContain("E(");
        }
    }

    @BeforeEach
    void insertRows() {
        observer.runQuery("INSERT INTO t VALUES (1, 9), (2, 5)");
    }

    @AfterEach
    void releaseLocks() {
        client.runQuery("ROLLBACK");
    }

    @Test
    void consumerCannotCloseABatchThatHasReceivedAJob() {
        observer.runQuery("INSERT INTO batches VALUES (1)");
        client.runQuery(BEGIN + "SELECT id FROM t FOR UPDATE SKIP LOCKED");
        observer.runQuery("INSERT INTO t SELECT 3, 0 FROM batches");
        assertThat(client.runQuery("DELETE FROM t WHERE id < 3; DELETE FROM batches"))
                .endsWith("Z(T)");
        assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);
    }

    /** The consumer must precede the producer, the count follows the producer, and it precedes the consumer's deletion. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t",
                "UPDATE jobs SET id = id WHERE id = 1 RETURNING (SELECT count(*) FROM t)"
            })
    void consumerBelowItsLimitCannotCommitAfterAnotherTransactionHasSeenBothJobs(String count) {
        client.runQuery(BEGIN + "SELECT id FROM t WHERE id >= 2 LIMIT 5 FOR UPDATE SKIP LOCKED");
        observer.runQuery(formatInsert(3));
        assertThat(observer.runQuery(count)).contains("D(4)");
        assertThat(client.runQuery("DELETE FROM t WHERE id = 2")).endsWith("Z(T)");
        assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);
    }

    @Test
    void onlyOneOfTwoConsumersActsOnAnEmptyClaim() {
        String claims = BEGIN + "SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED;"
                + "SELECT id FROM t WHERE v = 7 LIMIT 1 FOR UPDATE SKIP LOCKED";
        try (WireClient otherClient = connect(1)) {
            assertThat(client.runQuery(claims)).endsWith("C(SELECT 1) T C(SELECT 0) Z(T)");
            assertThat(otherClient.runQuery(claims)).endsWith("C(SELECT 1) T C(SELECT 0) Z(T)");
            assertThat(client.runQuery("UPDATE t SET v = 7 WHERE id = 1")).endsWith("Z(T)");
            assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
            assertThat(otherClient.runQuery("UPDATE t SET v = 7 WHERE id = 2")).endsWith("Z(T)");
            assertThat(otherClient.runQuery("COMMIT")).isEqualTo(ABORTED);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT v FROM t LEFT JOIN (%s) job ON job.id = t.id WHERE t.id = 2",
                "SELECT v FROM (SELECT v, (%s) FROM t WHERE id = 2) s",
                "SELECT v FROM t WHERE id = 2 AND (true OR EXISTS (%s))",
                "WITH job AS (%s) SELECT v FROM t WHERE id = 2"
            })
    void queryIsValidatedIfThePlannerRemovesItsClaim(String format) {
        for (String queue : List.of("jobs", "t")) {
            String claim = "SELECT id FROM " + queue + " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
            assertThat(client.runQuery(BEGIN + format.formatted(claim))).endsWith("C(SELECT 1) Z(T)");
            observer.runQuery("UPDATE t SET v = v + 100 WHERE id = 2");
            assertThat(client.runQuery("UPDATE t SET v = 6 WHERE id = 2")).endsWith("Z(T)");
            assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);
        }
    }
}
