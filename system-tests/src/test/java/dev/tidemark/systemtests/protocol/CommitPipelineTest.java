package dev.tidemark.systemtests.protocol;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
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

    /** The client takes an error in place of a statement's result for one that ROLLBACK TO can handle. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                 | 20 | E(40001) Z(I)
            DEFERRABLE         | 20 | E(40001) Z(I)
            INITIALLY DEFERRED | 20 | E(40001) Z(I)
            ''                 | 30 | E(23503) Z(E)
            INITIALLY DEFERRED | 30 | C(RELEASE) E(23503) Z(I)
            """)
    void foreignKeyViolationOfAStatementNeverEndsItsBlock(String timing, int portId, String expectedEnding) {
        assertThat(observer.runQuery("""
                DROP TABLE IF EXISTS ships, cranes, ports;
                CREATE TABLE ports (id int PRIMARY KEY);
                INSERT INTO ports VALUES (10), (20);
                CREATE TABLE ships (port_id int REFERENCES ports INITIALLY DEFERRED);
                CREATE TABLE cranes (id int PRIMARY KEY, port_id int REFERENCES ports %s)""".formatted(timing))).doesNotContain("E(23", "E(4");
        assertThat(client.runQuery(
                        "ROLLBACK; SET tidemark.pipeline_mode = 'atomic'; BEGIN; INSERT INTO ships VALUES (10)"))
                .endsWith("Z(T)");
        observer.runQuery("DELETE FROM ports WHERE id = 20");

        assertThat(runStatements("SAVEPOINT a; INSERT INTO cranes VALUES (1, " + portId
                        + ") ON CONFLICT (id) DO NOTHING; RELEASE a; COMMIT"))
                .endsWith(expectedEnding);
        assertThat(observer.queryRow("SELECT count(*) FROM ships")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void deferredViolationOfTheOnlyStatementFailsTheCommit(int rowCount) {
        observer.runQuery(
                "DROP TABLE IF EXISTS berths; CREATE TABLE berths (owner_id bigint REFERENCES t INITIALLY DEFERRED)");
        try {
            client.runQuery("ROLLBACK; SET tidemark.pipeline_mode = 'atomic'");
            String block = "BEGIN; SAVEPOINT a; INSERT INTO berths SELECT id + n / %d FROM t, generate_series(1, "
                    + rowCount + ") n; RELEASE a; COMMIT";

            assertThat(runStatements(block.formatted(rowCount)))
                    .contains("C(RELEASE)")
                    .endsWith("E(23503) Z(I)");
            assertThat(runStatements(block.formatted(rowCount + 1))).endsWith("C(COMMIT) Z(I)");
        } finally {
            observer.runQuery("DROP TABLE berths");
        }
    }

    @Test
    void deferredViolationWithoutASavepointFailsTheCommit() throws Exception {
        observer.runQuery(
                "DROP TABLE IF EXISTS berths; CREATE TABLE berths (owner_id bigint REFERENCES t INITIALLY DEFERRED)");
        client.runQuery("ROLLBACK; SET tidemark.pipeline_mode = 'atomic'");
        String response = client.runPipeline("BEGIN", "INSERT INTO berths VALUES (-7)", "COMMIT");
        client.runQuery("ROLLBACK");
        observer.runQuery("DROP TABLE berths");

        assertThat(response).contains("E(23503)");
        expectFailure("K1183", () -> assertThat(response).endsWith("C(INSERT 0 1) E(23503) Z(I)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO contracts SELECT n, (n = 20090)::int, n FROM generate_series(12000, 24000) n",
                "UPDATE contracts SET owner_id = (id = 90)::int, code = id * 12000 WHERE id < 12000"
            })
    void blockCommitsAfterRollingBackALargeWriteWithTwoViolations(String write) {
        observer.runQuery("""
                CREATE TABLE contracts (id int PRIMARY KEY, owner_id bigint REFERENCES t, code int UNIQUE);
                INSERT INTO contracts SELECT n, 0, n FROM generate_series(1, 12000) n""");
        try {
            client.runQuery("ROLLBACK; SET tidemark.pipeline_mode = 'atomic'; BEGIN; SAVEPOINT a");

            assertThat(client.runQuery(write)).isEqualTo("E(23505) Z(E)");
            assertThat(runStatements("ROLLBACK TO a; " + INCREMENT + "; COMMIT"))
                    .endsWith("C(COMMIT) Z(I)");
        } finally {
            observer.runQuery("DROP TABLE contracts");
        }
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
