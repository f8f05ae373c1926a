package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Advisory locks between sessions of different gateways, and through the failures of nodes. */
class AdvisoryLockTest extends ProtocolFixture {
    private static final String LOCK = "SELECT pg_advisory_lock(1)";
    private static final String GRANTED = "D() C(SELECT 1) Z(I)";

    /** A closed session releases its locks in the background. */
    @AfterEach
    void releaseLocks() {
        client.runQuery("ROLLBACK; SELECT pg_advisory_unlock_all()");
        observer.runQuery("ROLLBACK; SELECT pg_advisory_unlock_all()");
    }

    private boolean isAvailable(String arguments) {
        return observer.queryRow("SELECT pg_try_advisory_xact_lock(" + arguments + ")")
                .equals("t");
    }

    @Test
    void sessionLockIsCountedAndOutlivesARollback() {
        assertThat(client.runQuery(
                        "BEGIN; SELECT pg_advisory_lock(1), pg_try_advisory_lock(1), pg_advisory_lock(NULL); ROLLBACK"))
                .doesNotContain("E(");
        assertThat(isAvailable("0, 1")).isTrue();

        assertThat(client.queryRow("SELECT pg_advisory_unlock(1)")).isEqualTo("t");
        assertThat(isAvailable("1")).isFalse();
        assertThat(client.queryRow("SELECT pg_advisory_unlock(1)")).isEqualTo("t");
        assertThat(isAvailable("1")).isTrue();
        assertThat(client.runQuery("SELECT pg_advisory_unlock(1)")).contains("N(01000)", "D(f)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK", "SELECT 1 / 0", "INSERT INTO t VALUES (1, 1); COMMIT"})
    void transactionLockEndsWithItsSavepointOrTransaction(String ending) {
        client.runQuery(
                "BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)");
        assertThat(isAvailable("2")).isFalse();

        client.runQuery("ROLLBACK TO s; RELEASE s; SELECT pg_advisory_unlock_all()");
        assertThat(List.of(isAvailable("1"), isAvailable("2"))).containsExactly(false, true);

        client.runQuery(ending);
        assertThat(isAvailable("1")).isTrue();
    }

    @Test
    void sharedLocksExcludeOnlyExclusiveOnes() {
        client.runQuery("SELECT pg_advisory_lock_shared(1)");

        assertThat(observer.queryRow("SELECT pg_try_advisory_xact_lock_shared(1)"))
                .isEqualTo("t");
        assertThat(isAvailable("1")).isFalse();
        client.runQuery("DISCARD ALL");
        assertThat(isAvailable("1")).isTrue();
    }

    @Test
    void sharedLockQueuesBehindAnExclusiveWaiter() {
        client.runQuery("SELECT pg_advisory_lock_shared(1)");
        try (WireClient waiter = connect(3)) {
            waiter.addMessage('Q', "SELECT pg_advisory_xact_lock(1)").send();

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> observer.queryRow("SELECT pg_try_advisory_xact_lock_shared(1)")
                            .equals("f"));
            client.runQuery("SELECT pg_advisory_unlock_all()");

            assertThat(waiter.readUntilReady()).endsWith(GRANTED);
        }
    }

    @Test
    void selectListIsEvaluatedOnceForEachReturnedRow() {
        client.runQuery(formatInsert(1) + ";" + formatInsert(2));

        assertThat(
                        client.runQuery(
                                "SELECT id, CASE WHEN pg_try_advisory_lock(id) THEN 'locked' END FROM t ORDER BY id DESC LIMIT 2"))
                .contains("D(2,locked) D(1,locked) C(SELECT 2)");

        assertThat(List.of(isAvailable("0"), isAvailable("1"), isAvailable("2")))
                .containsExactly(true, false, false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM t WHERE pg_try_advisory_lock(1)", "SELECT 1 FROM (SELECT pg_advisory_lock(1)) l",
                "SELECT pg_try_advisory_lock(1) ORDER BY 1", "SELECT DISTINCT pg_try_advisory_lock(1) FROM t",
                "SELECT count(pg_try_advisory_lock(1))", "CREATE VIEW v AS SELECT pg_try_advisory_lock(1)",
                "DELETE FROM t RETURNING pg_try_advisory_lock(1)"
            })
    void callThatAPlanWouldEvaluateIsRefused(String statement) {
        assertThat(client.runQuery(statement)).isEqualTo("E(0A000) Z(I)");
    }

    @Test
    void waitEndsWithATimeoutOrWithTheHoldersSession() {
        try (WireClient holder = connect(3)) {
            holder.runQuery(LOCK);
            assertThat(client.runQuery("SET LOCAL lock_timeout = 50;" + LOCK)).endsWith("E(55P03) Z(I)");
            assertThat(client.runQuery("SET LOCAL statement_timeout = 50;" + LOCK))
                    .endsWith("E(57014) Z(I)");
            client.addMessage('Q', LOCK).send();
        }

        assertThat(client.readUntilReady()).endsWith(GRANTED);
        assertThat(client.queryRow("SELECT pg_advisory_unlock(1)")).isEqualTo("t");
        assertThat(isAvailable("1")).isTrue();
    }

    @Test
    void waiterSeesTheCommitOfTheLastHolder() {
        client.runQuery("SET tidemark.pipeline_mode = atomic; BEGIN; SELECT FROM t WHERE id = 9");
        observer.runQuery(LOCK);
        client.addMessage('Q', "SELECT pg_advisory_xact_lock(1); SELECT v FROM t")
                .send();

        observer.runQuery(INCREMENT + "; SELECT pg_advisory_unlock(1)");

        assertThat(client.readUntilReady()).endsWith("D(1) C(SELECT 1) Z(T)");
    }

    @Test
    void openCursorFailsOnlyALockThatAnotherSessionHasHeldSinceTheSnapshot() {
        observer.runQuery("INSERT INTO t SELECT generate_series(1, 10000), 0");
        client.runQuery("BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 1 FROM c");
        observer.runQuery(LOCK + ";" + INCREMENT + "; SELECT pg_advisory_unlock(1)");
        for (int round = 0; round < 2; round++) {
            assertThat(client.runQuery("SELECT pg_advisory_lock(2); SELECT pg_advisory_unlock(2)"))
                    .endsWith("D(t) C(SELECT 1) Z(T)");
        }
        assertThat(client.runQuery(LOCK)).isEqualTo("E(40001) Z(E)");
        assertThat(isAvailable("1")).isTrue();
    }

    @Test
    void lockFailsIfDdlHasChangedThePlanOfAnEarlierQuery() {
        client.runQuery("BEGIN; SELECT id FROM t WHERE v = 1");
        observer.runQuery(LOCK + "; CREATE INDEX t_v ON t (v);" + INCREMENT + "; SELECT pg_advisory_unlock(1)");
        try (WireClient sameGateway = connect(1)) {
            sameGateway.runQuery("TABLE t");
            assertThat(client.runQuery(LOCK)).isEqualTo("E(40001) Z(E)");
        } finally {
            observer.runQuery("DROP INDEX t_v");
        }
    }

    @Test
    void lockThatNobodyHasHeldKeepsTheSnapshot() {
        client.runQuery("BEGIN READ ONLY; SELECT v FROM t");
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery("SELECT pg_advisory_xact_lock(77); SELECT v FROM t; COMMIT"))
                .endsWith("D(0) C(SELECT 1) C(COMMIT) Z(I)");
    }

    @Test
    void deadlockThroughARowLockFailsOneSession() {
        String lockRow = "SELECT FROM t WHERE id = 0 FOR UPDATE";
        client.runQuery("BEGIN; SELECT pg_advisory_xact_lock(1)");
        observer.runQuery("BEGIN;" + lockRow);

        client.addMessage('Q', lockRow).send();
        observer.addMessage('Q', "SELECT pg_advisory_xact_lock(1)").send();

        assertThat(List.of(client.readUntilReady(), observer.readUntilReady()))
                .satisfiesOnlyOnce(transcript -> assertThat(transcript).endsWith("E(40001) Z(E)"))
                .satisfiesOnlyOnce(transcript -> assertThat(transcript).endsWith("C(SELECT 1) Z(T)"));
    }

    @Test
    void lockSurvivesItsLeaderAndIsRevokedFromAPausedGateway() throws Exception {
        int firstLeaderId = cluster.getLeaderId();
        int gatewayId = firstLeaderId % NODE_COUNT + 1;
        int otherId = gatewayId % NODE_COUNT + 1;
        try (WireClient holder = connect(gatewayId);
                WireClient waiter = connect(otherId)) {
            assertThat(holder.runQuery(LOCK)).endsWith(GRANTED);
            cluster.killNodes(firstLeaderId);
            cluster.startStoppedNodes();

            assertThat(waiter.queryRow("SELECT pg_try_advisory_lock(1)")).isEqualTo("f");
            assertThat(holder.runQuery(INCREMENT)).isEqualTo("C(UPDATE 1) Z(I)");

            cluster.pauseNode(gatewayId);
            try {
                holder.addMessage('Q', "SET LOCAL tidemark.request_id = 'revoked';" + INCREMENT)
                        .send();
                assertThat(waiter.runQuery(LOCK + "; SELECT pg_advisory_unlock(1)"))
                        .endsWith("D(t) C(SELECT 1) Z(I)");
            } finally {
                cluster.resumeNode(gatewayId);
            }

            assertThat(holder.readUntil('E')).endsWith("E(57P01)");
            assertThat(waiter.queryRow("SELECT v FROM t")).isEqualTo("1");
        } finally {
            closeSessions();
            openSessions();
        }
    }
}
