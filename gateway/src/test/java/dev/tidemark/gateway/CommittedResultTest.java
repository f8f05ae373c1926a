package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No error that means "nothing was written" follows a commit, and no write of a failed pipeline commits. */
class CommittedResultTest extends GatewayFixture {
    /** More than the socket's buffers hold. */
    private static final int LARGE_ROW_COUNT = 1_000_000;

    @BeforeEach
    void enterAtomicMode() {
        client.runQuery("SET tidemark.pipeline_mode = atomic");
    }

    @Test
    void ignoresCancellationWhileCommittedQueryIsSent() {
        client.addStatements("BEGIN", formatUpdate(1), formatSelect(LARGE_ROW_COUNT), "COMMIT")
                .addMessage('S')
                .readUntil('D');
        client.sendCancelRequest(gateway.getPort(), 0);
        String transcript = client.readUntilReady();
        assertThat(transcript.substring(transcript.lastIndexOf("D(")))
                .isEqualTo("D(1000000) C(SELECT 1000000) 1 2 C(COMMIT) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET v = 1 RETURNING (id, v)",
                "SELECT (id, v) FROM t",
                "COPY (SELECT (id, v) FROM t) TO STDOUT"
            })
    void refusesResultThatCannotBeEncodedBeforeCommit(String sql) {
        assertThat(client.runPipeline(formatUpdate(1), sql)).endsWith("E(0A000) Z(I)");
        assertThat(coordinator.commits).isEmpty();
    }

    /** The fake's rows hold a number where the column has a UUID, which the binary format cannot encode. */
    @Test
    void reportsUnknownOutcomeIfCommittedResultFails() {
        client.addStatements("BEGIN")
                .addParse("", "UPDATE t SET v = 1 RETURNING gen_random_uuid()")
                .addMessage('B', "", "", (short) 0, (short) 0, (short) 1, (short) 1)
                .addExecute("", 0);
        assertThat(client.runPipeline("COMMIT")).endsWith("E(40003) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]");
    }

    @Test
    void skipsQueryAndLaterWritesAfterFailedExecute() {
        client.addStatements(formatInsert(FAILING_KEY)).addMessage('Q', "SELECT 1");
        assertThat(client.runPipeline(formatInsert(2))).isEqualTo("E(22012) Z(I)");
        assertThat(client.queryRow("SELECT 7")).isEqualTo("7");
        assertThat(coordinator.commits).isEmpty();
    }
}
