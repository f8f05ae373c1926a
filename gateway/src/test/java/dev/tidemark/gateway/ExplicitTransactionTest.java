package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlState;
import org.junit.jupiter.api.Test;

class ExplicitTransactionTest extends GatewayFixture {
    @Test
    void commitsBlindWritesAcrossSyncsAtOneTimestamp() {
        assertThat(client.runPipeline("BEGIN", formatInsert(1))).isEqualTo("C(BEGIN) C(INSERT 0 1) Z(T)");
        assertThat(coordinator.commits).isEmpty();
        assertThat(client.runPipeline(formatInsert(2), "COMMIT")).isEqualTo("C(INSERT 0 1) C(COMMIT) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1, 2]");
    }

    @Test
    void refusesReadDependentWriteAndFailsTransaction() {
        assertThat(client.runPipeline("BEGIN", formatInsert(1), formatUpdate(2)))
                .isEqualTo("C(BEGIN) C(INSERT 0 1) E(25001) Z(E)");
        assertThat(client.getDiagnosticFields('H').getLast())
                .contains("atomic mode")
                .doesNotContain("autocommit");
        assertThat(client.runQuery(formatSelect(1))).isEqualTo("E(25P02) Z(E)");
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(ROLLBACK) Z(I)");
        assertThat(coordinator.roundCount).hasValue(0);
    }

    @Test
    void refusesDdlThatDerivesRows() {
        assertThat(client.runQuery("BEGIN; CREATE TABLE u AS TABLE t")).isEqualTo("C(BEGIN) E(25001) Z(E)");
    }

    @Test
    void skipsCommitAfterFailedQueuedWrite() {
        assertThat(client.runPipeline("BEGIN", formatInsert(1), formatInsert(FAILING_KEY), "COMMIT"))
                .isEqualTo("C(BEGIN) C(INSERT 0 1) E(22012) Z(E)");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void endsTransactionIfCommitFails() {
        coordinator.commitFailure = SqlState.SERIALIZATION_FAILURE;
        assertThat(client.runPipeline("BEGIN", formatInsert(1), "COMMIT"))
                .isEqualTo("C(BEGIN) C(INSERT 0 1) E(40001) Z(I)");
    }

    @Test
    void includesImplicitTransactionThatPrecedesBegin() {
        client.runPipeline(formatUpdate(1), formatInsert(2), "BEGIN", formatInsert(3));
        client.runQuery("ROLLBACK");
        assertThat(coordinator.commits).containsExactly("[1]");
    }

    @Test
    void rollsBackWritesAndSettingsToSavepoint() {
        assertThat(client.runPipeline(
                        "BEGIN",
                        formatInsert(1),
                        "SAVEPOINT a",
                        "SET app.a = 1",
                        formatInsert(2),
                        formatInsert(FAILING_KEY),
                        "COMMIT"))
                .endsWith("E(22012) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO b")).isEqualTo("E(3B001) Z(E)");
        assertThat(client.runPipeline("ROLLBACK TO a", formatInsert(3), "RELEASE a", "COMMIT"))
                .isEqualTo("C(ROLLBACK) C(INSERT 0 1) C(RELEASE) C(COMMIT) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1, 3]");
        assertThat(client.runQuery("SHOW app.a")).isEqualTo("T D() C(SHOW) Z(I)");
        assertThat(client.runQuery("SAVEPOINT a")).isEqualTo("E(25P01) Z(I)");
    }

    @Test
    void keepsReadOnlyModeUntilChainEnds() {
        assertThat(client.runQuery("BEGIN READ ONLY; COMMIT AND CHAIN;" + formatInsert(1)))
                .isEqualTo("C(BEGIN) C(COMMIT) E(25006) Z(E)");
        assertThat(client.runQuery("ROLLBACK;" + formatInsert(1))).isEqualTo("C(ROLLBACK) C(INSERT 0 1) Z(I)");
    }

    @Test
    void sharesSnapshotExceptForAsOf() {
        client.runQuery("BEGIN;" + formatSelect(1));
        connect().runQuery(formatUpdate(1));
        client.runQuery("SELECT * FROM t AS OF 7");
        assertThat(client.getParameter("tidemark.read_timestamp")).isEqualTo("7");
        client.runQuery(formatSelect(1));
        assertThat(client.getParameter("tidemark.read_timestamp")).isEqualTo("100");
    }

    @Test
    void endsSessionThatIdlesInTransaction() {
        client.runQuery("SET idle_in_transaction_session_timeout = 20");
        client.runQuery("BEGIN;" + formatInsert(1));
        assertThat(client.readUntilReady()).isEqualTo("E(25P03) EOF");
        assertThat(coordinator.commits).isEmpty();
    }
}
