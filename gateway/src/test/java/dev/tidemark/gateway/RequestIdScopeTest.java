package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which transactions a request id names. */
class RequestIdScopeTest extends GatewayFixture {
    private static final String CACHED_UPDATE = "UPDATE t SET v = $1 WHERE id = 1 RETURNING *";

    /** Runs the pipelines of {@code script}, which a slash separates. B1 inserts key 1, R1 updates, La sets a local id and Sa a session's. */
    private String runScript(String script) {
        StringBuilder transcript = new StringBuilder();
        for (String pipeline : script.split("/", -1)) {
            transcript.append(client.runPipeline(pipeline.replaceAll("\\bB(\\d+)", "INSERT INTO t VALUES ($1, 0)")
                    .replaceAll("\\bR(\\d+)", "UPDATE t SET v = $1 WHERE id = 1")
                    .replaceAll("\\bL([a-z])\\b", "SELECT set_config('tidemark.request_id', '$1', true)")
                    .replaceAll("\\bS([a-z])\\b", "SET tidemark.request_id = '$1'")
                    .split(";", -1)));
        }
        return transcript.toString();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "La; B1; Lb; B2",
                "Sa; B1; RESET tidemark.request_id",
                "Sa; B1; RESET ALL",
                "Sa; B1; DISCARD ALL",
                "B1; La; R2",
                "SET tidemark.pipeline_mode = atomic / La; R1; Lb; R2",
                "BEGIN; La; B1 / Lb / COMMIT",
                "BEGIN; La; B1; SAVEPOINT s / Sb / COMMIT"
            })
    void refusesToChangeIdAfterFirstWrite(String script) {
        assertThat(runScript(script)).contains("E(25001)");
        assertThat(coordinator.commits).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "La; R1; Lb; R2; RESET ALL; R3 | a[1] b[2] [3]",
                "La; B1; La; B2 | a[1, 2]",
                "BEGIN; La; B1 / ROLLBACK; B2 | [2]",
                "Sa / BEGIN; B998 / COMMIT; B2 | [2]",
                "La; B1; ROLLBACK; B2 | [2]",
                "La; R1; B2; ROLLBACK; R3 | a[1] a/2[3]",
                "La; R1; BEGIN; B2 / ROLLBACK; B3 | a[1] [3]",
                "BEGIN; La; B1 / COMMIT; BEGIN / B2 / COMMIT | a[1] [2]",
                "BEGIN; Sa; B1; COMMIT; B2 | a[1] [2]",
                "Sa / BEGIN; B1; COMMIT; BEGIN / B2; COMMIT | a[1] [2]",
                "La; BEGIN; B1; COMMIT; BEGIN; B2 / COMMIT; B3 | a[1] a/2[2] [3]",
                "La; BEGIN; B1; COMMIT; BEGIN / B2 / COMMIT; B3 | a[1] a/2[2] [3]",
                "Sa; BEGIN; B1; COMMIT; BEGIN / B2 / COMMIT; BEGIN / B3; COMMIT | a[1] a/2[2] [3]",
                "La; BEGIN; COMMIT; BEGIN / B1 / COMMIT; B2 | a[1] [2]",
                "La; R1; BEGIN; ROLLBACK; BEGIN / B2; COMMIT | a[1] a/2[2]",
                "Sa / BEGIN; COMMIT; BEGIN; B1; COMMIT AND CHAIN / B2; COMMIT; B3 | a[1] a/2[2] [3]",
                "BEGIN; Sa; COMMIT / B1 / B2 | a[1] [2]",
                "BEGIN; Sa; SET statement_timeout = 0; COMMIT / B1 | a[1]",
                "BEGIN; Sa / SELECT v FROM t / COMMIT / B1 | [1]",
                "BEGIN; SELECT v FROM t / Sa / COMMIT / B1 | a[1]",
                "BEGIN / SAVEPOINT s / Sa / RELEASE s / SAVEPOINT s / COMMIT / BEGIN; B1; COMMIT | a[1]",
                "BEGIN; Sa; SHOW tidemark.request_id; SELECT 1; DEALLOCATE ALL; COMMIT / B1 | a[1]",
                "BEGIN; Sa; SELECT v FROM t; COMMIT; B1 | [1]",
                "BEGIN; Sa; SELECT v FROM t; COMMIT AND CHAIN / B1; COMMIT | a[1]",
                "BEGIN; Sa; COMMIT / BEGIN; SELECT v FROM t; COMMIT / B1 | a[1]",
                "Sa / BEGIN / SELECT v FROM t / COMMIT / B1 | a[1]",
                "BEGIN; La; B1; COMMIT AND CHAIN / B2; ROLLBACK AND CHAIN / B3; COMMIT / B4 | a[1] a/2[3] [4]",
                "BEGIN; La; B998; COMMIT / ROLLBACK AND CHAIN / B2; COMMIT | a[2]",
                "BEGIN; SAVEPOINT s; La; B1; ROLLBACK TO s; B2; COMMIT | [2]",
                "BEGIN; La; SAVEPOINT s; Lb; B1; ROLLBACK TO s; B2; COMMIT | a[2]",
                "BEGIN; SAVEPOINT s; La; RELEASE s; B1; COMMIT | a[1]"
            })
    void namesOnlyTransactionsOfItsRequest(String script, String expectedCommits) {
        runScript(script);
        assertThat(String.join(" ", coordinator.commits)).isEqualTo(expectedCommits);
    }

    private void failCachedUpdate(String columnName) {
        client.addMessage('C', 'S', "cached")
                .addParse("cached", CACHED_UPDATE)
                .addMessage('D', 'S', "cached")
                .sync();
        client.runQuery("ALTER TABLE t ADD COLUMN " + columnName + " int");
        client.runQuery("SET tidemark.request_id = 'a'");
        assertThat(client.addBind("", "cached", 1).addExecute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
    }

    @Test
    void keepsSessionIdOnlyForDriversRepetition() {
        failCachedUpdate("first");
        client.addParse("", CACHED_UPDATE).addMessage('D', 'S', "").sync();
        // The fake returns one column, so the result cannot be sent.
        client.addBind("", "", 1).addExecute("", 0).sync();
        failCachedUpdate("second");
        client.runQuery(formatUpdate(2));
        assertThat(coordinator.commits).containsExactly("a[1]", "[2]");
    }
}
