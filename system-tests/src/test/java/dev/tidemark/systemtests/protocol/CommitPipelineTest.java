package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements in the pipeline of a COMMIT whose block has a savepoint or is chained. */
class CommitPipelineTest extends ProtocolFixture {
    private static final String RETURNING_INCREMENT = INCREMENT + " RETURNING v";

    @BeforeEach
    void beginBlock() {
        assertThat(client.runQuery("SET tidemark.pipeline_mode = 'atomic'; BEGIN; SELECT FROM t WHERE id = -1"))
                .endsWith("Z(T)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SAVEPOINT a              | COMMIT
            SAVEPOINT a; SAVEPOINT b | RELEASE b; RELEASE a; COMMIT
            SELECT 1                 | SAVEPOINT a; INSERT INTO t VALUES (1, 0); RELEASE a; COMMIT
            SELECT 1                 | COMMIT AND CHAIN
            SAVEPOINT a              | INSERT INTO t SELECT n, 0 FROM generate_series(1, 20000) n; SELECT sum(v) FROM t; COMMIT
            """)
    void addsNoConflict(String earlier, String ending) {
        client.runQuery(earlier);
        observer.runQuery(INCREMENT);

        assertThat(runStatements(RETURNING_INCREMENT + "; " + ending))
                .contains("D(2)")
                .doesNotContain("E(", "D(1)");
        assertThat(observer.queryRow("SELECT sum(v) FROM t")).isEqualTo("2");
    }

    @Test
    void errorOfAConstraintFromAfterTheSnapshotIsRetryableAndHasNoTimestamp() {
        client.runQuery("SAVEPOINT a");
        assertThat(client.runQuery(formatInsert(0))).isEqualTo("E(23505) Z(E)");
        assertThat(client.getParameter("tidemark.commit_timestamp"))
                .isEqualTo(client.getParameter("tidemark.read_timestamp"));
        client.runQuery("ROLLBACK; SET tidemark.pipeline_mode = 'atomic'; " + INCREMENT);
        long commitTimestamp = client.getCommitTimestamp();
        observer.runQuery(INCREMENT);
        client.runQuery("BEGIN; SELECT FROM t WHERE id = -1");
        observer.runQuery("ALTER TABLE t ADD CONSTRAINT small CHECK (v < 100)");
        try {
            // A new session makes the gateway of the client learn of the constraint.
            connect(1).close();
            assertThat(client.runQuery("UPDATE t SET v = 100 WHERE id = 0")).isEqualTo("E(40001) Z(E)");
            assertThat(client.getCommitTimestamp()).isEqualTo(commitTimestamp);
            assertThat(client.runQuery("ROLLBACK; BEGIN; UPDATE t SET v = 100 WHERE id = 0"))
                    .endsWith("E(23514) Z(E)");
        } finally {
            observer.runQuery("ALTER TABLE t DROP CONSTRAINT small");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20_000})
    void failedStatementKeepsExactlyTheSavepointsBeforeIt(int rowCount) {
        client.runQuery("SAVEPOINT a; SAVEPOINT released");

        assertThat(runStatements(RETURNING_INCREMENT
                        + "; RELEASE released; SAVEPOINT b; INSERT INTO t SELECT n, 0 FROM generate_series(0, "
                        + rowCount + ") n; RELEASE a; SAVEPOINT skipped; COMMIT"))
                .contains("D(1)")
                .endsWith("E(23505) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO released")).isEqualTo("E(3B001) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO skipped")).isEqualTo("E(3B001) Z(E)");
        assertThat(runStatements("ROLLBACK TO b; " + INCREMENT + "; COMMIT")).endsWith("C(COMMIT) Z(I)");
        assertThat(readTable()).isEqualTo("0=2");
    }

    @Test
    void releaseOfMissingSavepointFailsAfterTheQueuedStatements() {
        assertThat(runStatements("SAVEPOINT a; " + INCREMENT + "; RELEASE a; RELEASE a; COMMIT"))
                .containsSubsequence("C(UPDATE 1)", "C(RELEASE)", "E(3B001) Z(E)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void errorThatOnlyAConcurrentWriteCausesIsAConflict() {
        observer.runQuery(INCREMENT);

        assertThat(runStatements("SAVEPOINT a; UPDATE t SET v = 5 / (v - 1); COMMIT"))
                .endsWith("E(40001) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void resubmissionReturnsTheResultOfTheCommit() {
        String block = "SET LOCAL tidemark.request_id = '" + UUID.randomUUID() + "'; SAVEPOINT a; "
                + RETURNING_INCREMENT + "; SELECT id FROM t; RELEASE a; COMMIT";
        observer.runQuery(INCREMENT);
        assertThat(runStatements(block)).contains("D(2)").endsWith("C(COMMIT) Z(I)");
        observer.runQuery(INCREMENT);

        assertThat(runStatements("BEGIN; " + block)).contains("D(2)").endsWith("C(COMMIT) Z(I)");
        assertThat(readTable()).isEqualTo("0=3");
    }

    private String runStatements(String statements) {
        return client.runPipeline(Splitter.on("; ").splitToStream(statements).toArray(String[]::new));
    }
}
