package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which statements share the value of {@code now()}. */
class TransactionTimeTest extends ProtocolFixture {
    private static final String SLEEP = "SELECT pg_sleep(0.002)";

    @BeforeAll
    void createTimeTable() {
        try (var session = connect(1)) {
            assertThat(
                            session.runQuery(
                                    "CREATE TABLE times (n serial, at timestamptz, default_at timestamptz DEFAULT now(),"
                                            + " statement_at timestamptz DEFAULT clock_timestamp(), token uuid DEFAULT uuidv7())"))
                    .isEqualTo("C(CREATE TABLE) Z(I)");
        }
    }

    /**
     * In {@code script}, a slash separates pipelines, T records the time, and R is a read-dependent write that records it. The ranks of
     * the recorded times are those of PostgreSQL 18.
     */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "T / T | 1 2 | 1 2",
                "T; T; R; T; R / T | 1 1 1 1 1 2 | 1 1 1 1 1 2",
                "T; CREATE TABLE other (id int); DROP TABLE other; T | 1 1 | 1 1",
                "T / BEGIN / T / T; SAVEPOINT s; T / RELEASE s; T / COMMIT / T | 1 2 2 2 2 3 | 1 2 2 2 2 3",
                "SET tidemark.pipeline_mode = atomic / BEGIN; R / R / R; COMMIT / R; R | 1 1 1 2 2 | 1 1 1 2 2",
                "T; BEGIN; T / T; COMMIT | 1 1 1 | 1 1 1",
                "BEGIN; T; COMMIT; BEGIN; T; COMMIT; T | 1 2 3 | 1 1 1",
                "BEGIN; T / COMMIT AND CHAIN / T / T; COMMIT; T | 1 2 2 3 | 1 2 2 3",
                "R; BEGIN / ROLLBACK; T / SELECT 1 % 0 / T | 1 2 3 | 1 2 3",
                "PREPARE p AS INSERT INTO times (at) VALUES ($1) / BEGIN; T / EXECUTE p (now()) / COMMIT; DEALLOCATE p | 1 1 | 1 1"
            })
    void fixesTimeAtStartOfTransaction(String script, String extendedRanks, String simpleRanks) {
        for (boolean isSimple : new boolean[] {false, true}) {
            observer.runQuery("DELETE FROM times");
            for (String pipeline : script.split("/", -1)) {
                String text = pipeline.replace(";", "; " + SLEEP + ";")
                        .replaceAll("\\bT\\b", "INSERT INTO times (at) VALUES (current_timestamp)")
                        .replaceAll("\\bR\\b", "INSERT INTO times (at) SELECT transaction_timestamp() FROM t");
                assertThat(isSimple ? client.runQuery(text) : client.runPipeline(text.split(";", -1)))
                        .matches(transcript -> transcript.contains("E(") == text.contains("% 0"));
            }
            assertThat(observer.queryRow("SELECT string_agg(rank::text, ' ' ORDER BY n), bool_and(at = default_at) FROM"
                            + " (SELECT *, dense_rank() OVER (ORDER BY at) AS rank FROM times) AS ranked"))
                    .isEqualTo((isSimple ? simpleRanks : extendedRanks) + ",t");
        }
    }

    @Test
    void statementTimeRowOrderAndUuidsAdvanceInsideTransaction() {
        client.runQuery("DELETE FROM times; BEGIN");
        for (int index = 0; index < 20; index++) {
            client.runQuery("INSERT INTO times (at) VALUES (statement_timestamp())");
        }
        client.runQuery("COMMIT");
        assertThat(client.queryRow("SELECT count(DISTINCT at), count(DISTINCT default_at), bool_and(at = statement_at),"
                        + " array_agg(n ORDER BY token) = array_agg(n ORDER BY n) FROM times"))
                .isEqualTo("20,1,t,t");
        assertThat(client.queryRow("SELECT ARRAY(SELECT n FROM times) = ARRAY(SELECT n FROM times ORDER BY n)"))
                .isEqualTo("t");
        assertThat(client.queryRow("SELECT now() = statement_timestamp()")).isEqualTo("t");
    }

    @Test
    void sweepDeletesExactlyTheRowsThatItHasCopied() {
        client.runQuery(
                "CREATE TABLE holds AS SELECT now() + n * interval '1 ms' AS expires_at FROM generate_series(-10, 20000) n;"
                        + " CREATE TABLE archived_holds (expires_at timestamptz);"
                        + " CREATE VIEW expired_holds AS SELECT * FROM holds WHERE expires_at < now();"
                        + " SET tidemark.pipeline_mode = atomic");
        client.runQuery("BEGIN; INSERT INTO archived_holds SELECT * FROM expired_holds; " + SLEEP);
        assertThat(client.runQuery("DELETE FROM holds WHERE expires_at < now(); COMMIT"))
                .endsWith("C(COMMIT) Z(I)");
        assertThat(client.queryRow("SELECT (SELECT count(*) FROM holds) + (SELECT count(*) FROM archived_holds)"))
                .isEqualTo("20011");
    }
}
