package dev.tidemark.gateway;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AtomicModeTest extends GatewayFixture {
    @BeforeEach
    void connectInAtomicMode() {
        client = connect("options", "-c tidemark.pipeline_mode=atomic");
    }

    @Test
    void commitsEverythingUpToSyncAsOneTransaction() {
        assertThat(client.runPipeline(
                        "SET tidemark.request_id = 'a'", formatSelect(1), formatInsert(2), "SELECT 7", formatUpdate(3)))
                .isEqualTo("C(SET) D(1) C(SELECT 1) C(INSERT 0 1) D(7) C(SELECT 1) C(UPDATE 1) Z(I)");
        assertThat(coordinator.commits).containsExactly("a[1, 2, 3]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"UPDATE t SET v = 998|22012", "SELEC|42601"})
    void writesNothingAfterError(String failing, String code) {
        assertThat(client.runPipeline(formatUpdate(1), formatInsert(2), failing, formatUpdate(3)))
                .isEqualTo("C(UPDATE 1) C(INSERT 0 1) E(" + code + ") Z(I)");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void answersWriteAtFlushAndCommitsAtSync() {
        assertThat(client.addStatements(formatUpdate(1)).addMessage('H').readUntil('C'))
                .endsWith("C(UPDATE 1)");
        assertThat(coordinator.commits).isEmpty();

        assertThat(client.runPipeline(formatUpdate(2))).isEqualTo("C(UPDATE 1) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1, 2]");
    }

    @Test
    void rollsBackFlushedWriteAfterError() {
        client.addStatements(formatUpdate(1)).addMessage('H').readUntil('C');

        assertThat(client.runPipeline(formatUpdate(2), "SELEC")).isEqualTo("C(UPDATE 1) E(42601) Z(I)");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void answersWritesInTransactionBlockAtEachSync() {
        assertThat(client.runPipeline(formatUpdate(1), "BEGIN", formatUpdate(2), formatSelect(1)))
                .isEqualTo("C(UPDATE 1) C(BEGIN) C(UPDATE 1) D(1) C(SELECT 1) Z(T)");
        client.runPipeline("SAVEPOINT s", formatUpdate(3), "ROLLBACK TO s", formatUpdate(4));
        assertThat(coordinator.commits).isEmpty();

        assertThat(client.runPipeline("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1, 2, 4]");
    }

    @Test
    void evaluatesStatementsThatArriveWithCommitAtTheCommit() {
        assertThat(client.runPipeline("BEGIN", formatUpdate(2), formatSelect(1), formatUpdate(3), "COMMIT"))
                .isEqualTo("C(BEGIN) C(UPDATE 1) D(1) C(SELECT 1) C(UPDATE 1) C(COMMIT) Z(I)");

        assertThat(coordinator.bufferCount).hasValue(0);
        assertThat(coordinator.commits).containsExactly("[2, 1, 3]");
    }

    @Test
    void entersAtomicModeInsideTransactionBlock() {
        client = connect();

        assertThat(client.runPipeline("BEGIN", "SET LOCAL tidemark.pipeline_mode = atomic", formatUpdate(1)))
                .isEqualTo("C(BEGIN) C(SET) C(UPDATE 1) Z(T)");
        assertThat(client.runPipeline("COMMIT", "BEGIN", formatUpdate(2)))
                .isEqualTo("C(COMMIT) C(BEGIN) E(25001) Z(E)");
    }

    @Test
    void allowsFlushBeforeFirstWrite() {
        assertThat(client.addStatements(formatSelect(1)).addMessage('H').readUntil('C'))
                .isEqualTo("1 2 D(1) C(SELECT 1)");
        assertThat(client.runPipeline(formatUpdate(2))).isEqualTo("C(UPDATE 1) Z(I)");
    }

    @Test
    void writesNothingIfClientDisconnectsBeforeSync() {
        client.addStatements(formatUpdate(1)).send().close();
        waitUntil(() -> meters.get("tidemark.gateway.sessions").gauge().value() == 1);
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void honorsRollback() {
        assertThat(client.runPipeline(formatUpdate(1), "ROLLBACK", formatUpdate(2)))
                .isEqualTo("C(UPDATE 1) N(25P01) C(ROLLBACK) C(UPDATE 1) Z(I)");
        assertThat(coordinator.commits).containsExactly("[2]");
    }

    @Test
    void keepsBatchAtomicIfItChangesMode() {
        client.runPipeline(formatUpdate(1), "SET tidemark.pipeline_mode = split", formatUpdate(2));
        client.runPipeline(formatUpdate(3), formatUpdate(4));
        client.runPipeline("SET LOCAL tidemark.pipeline_mode = atomic", formatUpdate(5), formatUpdate(6));
        assertThat(coordinator.commits).containsExactly("[1, 2]", "[3]", "[4]", "[5, 6]");
        assertThat(client.getParameter("tidemark.pipeline_mode")).isEqualTo("split");
    }

    @Test
    void runsQueriesWithoutCommitRound() {
        assertThat(client.runPipeline(formatSelect(1), formatSelect(0))).isEqualTo("D(1) C(SELECT 1) C(SELECT 0) Z(I)");
        assertThat(coordinator.roundCount).hasValue(0);
    }

    @Test
    void commitsSingleDdlStatementWithoutTransaction() {
        assertThat(client.runPipeline("CREATE TABLE u (id int)")).isEqualTo("C(CREATE TABLE) Z(I)");
        assertThat(coordinator.bufferCount).hasValue(0);
    }
}
