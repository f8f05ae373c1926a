package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements before the one that times out are evaluated again, and must not see its cancellation. */
class BatchTimeoutTest extends ProtocolFixture {
    private static final String SLOW_STATEMENT =
            "UPDATE t SET v = v + (SELECT count(*) FROM generate_series(1, 2000000000) n WHERE n % 7 = 9)";

    /** That evaluation has 500 ms, which a busy machine may miss, so the batch is repeated. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET v = other.v + 1 FROM t other WHERE t.id = other.id AND t.v <= other.v",
                "UPDATE t SET v = 1 WHERE id = 0 AND NOT string_to_array(repeat(v || ',', 5000), ',') && ARRAY['x']"
            })
    void timeoutFailsOnlyTheLastStatement(String firstStatement) {
        client.runQuery("SET tidemark.pipeline_mode = 'atomic'; SET statement_timeout = 1000");

        await().atMost(Duration.ofSeconds(30))
                .pollInSameThread()
                .untilAsserted(() -> assertThat(client.runPipeline(firstStatement, SLOW_STATEMENT))
                        .endsWith("C(UPDATE 1) E(57014) Z(I)"));
        assertThat(readTable()).isEqualTo("0=0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stagedInsertOfADuplicateKeyGetsNoSuccessTag(boolean isInBlock) {
        String insert = "INSERT INTO t SELECT n, 0 FROM generate_series(0, 40000) n";
        // A statement that reads the table would make the gateway probe the keys.
        String slowInsert = "INSERT INTO t SELECT n, 0 FROM generate_series(1, 2000000000) n WHERE md5(n::text) = ''";
        client.runQuery("SET tidemark.pipeline_mode = 'atomic'; SET statement_timeout = 4000");
        if (isInBlock) {
            client.runQuery("BEGIN; SELECT FROM t WHERE id = -1");
        }
        assertThat(client.runPipeline(insert, slowInsert, "COMMIT"))
                .doesNotContain("C(INSERT")
                .containsAnyOf("E(57014)", "E(23505)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void timeoutDoesNotCutAnEarlierLargeResult() throws Exception {
        assertThat(client.runQuery("INSERT INTO t SELECT n, n FROM generate_series(1, 19999) n"))
                .doesNotContain("E(");
        client.runQuery("SET tidemark.pipeline_mode = 'atomic'; SET statement_timeout = 1000");

        String transcript = client.runPipeline("SELECT id, v FROM t ORDER BY v DESC", SLOW_STATEMENT);

        assertThat(transcript).endsWith("E(57014) Z(I)");
        assertThat(transcript.substring(Math.max(0, transcript.length() - 80))).contains("C(SELECT 20000)");
    }
}
