package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Limits;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** BEGIN ... COMMIT and Flush in atomic mode: results come from the snapshot, and the commit validates them. */
class AtomicTransactionTest extends ProtocolFixture {
    private static final String COMMITTED = "C(COMMIT) Z(I)";
    private static final String ABORTED = "E(40001) Z(I)";
    /** More rows than a commit request holds. */
    private static final int LARGE_ROW_COUNT = 20_000;

    private static final int STAGED_COPY_ROW_COUNT = 40_000;

    private static final String LARGE_INSERT =
            "INSERT INTO t SELECT n, 0 FROM generate_series(100, " + (99 + LARGE_ROW_COUNT) + ") AS n";

    @BeforeAll
    void createViews() {
        try (var session = connect(1)) {
            assertThat(
                            session.runQuery(
                                    "CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS n, sum(v) AS total FROM t;"
                                            + "CREATE MATERIALIZED VIEW pairs AS SELECT a.id, b.id AS other FROM t a JOIN t b ON b.id = a.v"))
                    .doesNotContain("E(");
        }
    }

    @BeforeEach
    void enterAtomicMode() {
        client.runQuery("SET tidemark.pipeline_mode = 'atomic'");
    }

    @Test
    void answersFromSnapshotAndOwnWrites() {
        assertThat(client.runQuery("BEGIN;" + INCREMENT)).isEqualTo("C(BEGIN) C(UPDATE 1) Z(T)");
        assertThat(client.runQuery("INSERT INTO t SELECT id + 1, v - 1 FROM t RETURNING id, v"))
                .isEqualTo("T D(1,0) C(INSERT 0 1) Z(T)");
        assertThat(client.queryRow("SELECT * FROM totals")).isEqualTo("2,1");
        assertThat(client.queryRow("SELECT string_agg(id || '>' || other, ' ' ORDER BY id) FROM pairs"))
                .isEqualTo("0>1 1>0");
        assertThat(readTable()).isEqualTo("0=0");

        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(readTable("AS OF " + client.getCommitTimestamp())).isEqualTo("0=1 1=0");
        assertThat(readTable("AS OF " + (client.getCommitTimestamp() - 1))).isEqualTo("0=0");
    }

    /** The transaction runs the statement and increments row 0, and another one then runs the concurrent statement. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET v = v + 10 WHERE id = 0                | UPDATE t SET v = v + 5      | 0=16
            UPDATE t SET v = v + 10 RETURNING id                | UPDATE t SET v = v + 5      | 0=16
            UPDATE t SET v = v + 10 RETURNING v                 | UPDATE t SET v = v + 5      | aborted
            UPDATE t SET v = v + 10 WHERE id = 0 AND v = 0      | UPDATE t SET v = v + 5      | aborted
            UPDATE t SET v = v + 10                             | INSERT INTO t VALUES (1, 0) | aborted
            DELETE FROM t WHERE id = 1                          | INSERT INTO t VALUES (1, 0) | aborted
            INSERT INTO t VALUES (1, 1)                         | INSERT INTO t VALUES (1, 0) | aborted
            INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1 | INSERT INTO t VALUES (1, 7) | 0=1 1=8
            SELECT id FROM t WHERE id = 0                       | UPDATE t SET v = v + 5      | 0=6
            SELECT v FROM t WHERE id = 0                        | UPDATE t SET v = v + 5      | aborted
            SELECT id FROM t WHERE v >= 0                       | UPDATE t SET v = v + 5      | 0=6
            SELECT id FROM t WHERE v < 3                        | UPDATE t SET v = v + 5      | aborted
            SELECT count(*) FROM t                              | UPDATE t SET v = v + 5      | 0=6
            SELECT count(*) FROM t                              | INSERT INTO t VALUES (1, 0) | aborted
            SELECT max(id) FROM t                               | INSERT INTO t VALUES (-1, 0) | -1=0 0=1
            SELECT max(id) FROM t                               | INSERT INTO t VALUES (1, 0) | aborted
            SELECT id FROM t ORDER BY v LIMIT 1                 | UPDATE t SET v = v + 5      | 0=6
            SELECT id FROM t ORDER BY v LIMIT 1                 | INSERT INTO t VALUES (1, -1) | aborted
            INSERT INTO t VALUES (1, 2); SELECT id FROM t ORDER BY v | UPDATE t SET v = 1     | 0=2 1=2
            INSERT INTO t VALUES (1, 2); SELECT id FROM t ORDER BY v | UPDATE t SET v = 3     | aborted
            SELECT n FROM totals                                | UPDATE t SET v = v + 5      | 0=6
            SELECT total FROM totals                            | UPDATE t SET v = v + 5      | aborted
            SELECT * FROM pairs                                 | INSERT INTO t VALUES (1, 9) | 0=1 1=9
            SELECT * FROM pairs                                 | INSERT INTO t VALUES (1, 0) | aborted
            TRUNCATE t; INSERT INTO t VALUES (0, 3); SELECT * FROM t | INSERT INTO t VALUES (1, 0) | 0=4
            SAVEPOINT s; UPDATE t SET v = 9; ROLLBACK TO s      | UPDATE t SET v = v + 5      | 0=6
            SAVEPOINT s; UPDATE t SET v = 9; ROLLBACK TO s      | INSERT INTO t VALUES (1, 0) | aborted
            SAVEPOINT s; UPDATE t SET v = v + 9; SELECT id FROM t WHERE v > 10; ROLLBACK TO s | UPDATE t SET v = v + 1 | 0=2
            SAVEPOINT s; UPDATE t SET v = v + 9; SELECT id FROM t WHERE v > 10; ROLLBACK TO s | UPDATE t SET v = v + 2 | aborted
            """)
    void commitsExactlyIfReceivedResultsHold(String statement, String concurrentStatement, String expected) {
        assertThat(client.runQuery("BEGIN;" + statement)).doesNotContain("E(");
        client.runQuery(INCREMENT);
        assertThat(observer.runQuery(concurrentStatement)).doesNotContain("E(");
        String concurrentState = readTable();

        boolean isAborted = expected.equals("aborted");
        assertThat(client.runQuery("COMMIT")).isEqualTo(isAborted ? ABORTED : COMMITTED);
        assertThat(readTable()).isEqualTo(isAborted ? concurrentState : expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (0, 1)                   | UPDATE t SET v = 5          | true
            INSERT INTO t VALUES (0, 1)                   | DELETE FROM t               | false
            UPDATE t SET v = 1 / v                        | INSERT INTO t VALUES (1, 1) | true
            UPDATE t SET v = 1 / v                        | UPDATE t SET v = 5          | false
            SELECT 1 / v FROM t WHERE id = 0              | UPDATE t SET v = 5          | false
            SELECT 1 / v FROM t                           | UPDATE t SET v = 5          | false
            SELECT 1 / v FROM t ORDER BY v LIMIT 1        | INSERT INTO t VALUES (1, 1) | true
            SELECT pg_sleep(5), v FROM t                  | UPDATE t SET v = 5          | true
            UPDATE t SET v = 1 WHERE pg_sleep(5)::text = '' | UPDATE t SET v = 5          | true
            """)
    void validatesErrorsThatDependOnData(String failing, String concurrentStatement, boolean commits) {
        client.runQuery("BEGIN; SAVEPOINT s");
        client.runQuery("SET LOCAL statement_timeout = " + (failing.contains("pg_sleep") ? 100 : 0));
        assertThat(client.runQuery(failing)).endsWith(") Z(E)");
        assertThat(client.runQuery("ROLLBACK TO s;" + formatInsert(7))).endsWith("C(INSERT 0 1) Z(T)");
        observer.runQuery(concurrentStatement);

        assertThat(client.runQuery("COMMIT")).isEqualTo(commits ? COMMITTED : ABORTED);
        assertThat(observer.queryRow("SELECT count(*) FROM t WHERE id = 7")).isEqualTo(commits ? "1" : "0");
    }

    @Test
    void validatesTransactionWhoseWritesAreAllUndone() {
        client.runQuery("BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s");
        observer.runQuery(formatInsert(1));

        assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);
    }

    @Test
    void rowsKeepTheirGeneratedKeysWhenTheirSourceChanges() {
        observer.runQuery("CREATE TABLE copies (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, source_id bigint);"
                + "INSERT INTO t SELECT n, 0 FROM generate_series(1, 50) AS n");
        String pairs = "SELECT string_agg(id || '=' || source_id, ' ' ORDER BY id) FROM copies";
        client.runQuery("BEGIN; INSERT INTO copies (source_id) SELECT id FROM t WHERE v >= 0 RETURNING *");
        String receivedPairs = client.queryRow(pairs);
        observer.runQuery("UPDATE t SET v = v + 1 WHERE id % 3 = 0");

        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(observer.queryRow(pairs)).isEqualTo(receivedPairs);
    }

    @Test
    void readOnlyTransactionCommitsAtItsSnapshot() {
        observer.runQuery("CREATE TABLE altered (id int PRIMARY KEY); INSERT INTO altered VALUES (1)");
        client.runQuery("BEGIN; SELECT v FROM t WHERE id = 0; SELECT * FROM altered WHERE id = 1; SELECT * FROM t");
        observer.runQuery(INCREMENT + "; ALTER TABLE altered ADD COLUMN added int");
        try (var neighbor = connect(1)) {
            neighbor.runQuery("SELECT added FROM altered");
        }

        assertThat(client.queryRow("SELECT v FROM t WHERE id = 0")).isEqualTo("0");
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void commitsAfterUnrelatedDdl(String mode) {
        client.runQuery("SET tidemark.pipeline_mode = " + mode);
        client.runQuery("BEGIN");
        client.runQuery("SELECT v FROM t WHERE id = 0");
        client.runQuery("SELECT max(v) FROM t WHERE id < 5");
        client.runQuery(formatInsert(1));
        client.runQuery(formatInsert(2));
        observer.runQuery("CREATE TABLE unrelated_" + mode + " (id int)");

        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(readTable()).isEqualTo("0=0 1=0 2=0");
    }

    @ParameterizedTest
    @CsvSource({"id, 0=6 1=0", "v, 0=5"})
    void treatsSyncAfterFlushAsCommit(String column, String expected) {
        assertThat(client.addStatements(INCREMENT + " RETURNING " + column)
                        .addMessage('H')
                        .readUntil('C'))
                .endsWith("C(UPDATE 1)");
        assertThat(readTable()).isEqualTo("0=0");
        observer.runQuery("UPDATE t SET v = 5");

        assertThat(client.runPipeline(formatInsert(1))).isEqualTo(column.equals("id") ? "C(INSERT 0 1) Z(I)" : ABORTED);
        assertThat(readTable()).isEqualTo(expected);
    }

    @Test
    void suspendedPortalDoesNotSeeLaterWrites() {
        observer.runQuery(LARGE_INSERT);
        client.runQuery("BEGIN;" + INCREMENT);
        client.addParse("", "SELECT 1 FROM t a JOIN t b ON b.id = a.v AND a.id > 0")
                .addBind("rows", "")
                .addExecute("rows", 1)
                .sync();
        client.runQuery("DELETE FROM t WHERE id = 0");

        assertThat(client.addExecute("rows", 0).sync()).endsWith("C(SELECT " + (LARGE_ROW_COUNT - 1) + ") Z(T)");
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET v = v + 5 WHERE id = 200 | true
            DELETE FROM t WHERE id = 200          | false
            """)
    void validatesRowCountOfLargeStatement(String concurrentStatement, boolean commits) {
        observer.runQuery(LARGE_INSERT);
        assertThat(client.runQuery("BEGIN; UPDATE t SET v = v + 1 WHERE id >= 100"))
                .endsWith("C(UPDATE " + LARGE_ROW_COUNT + ") Z(T)");
        observer.runQuery(concurrentStatement);

        assertThat(client.runQuery("COMMIT")).isEqualTo(commits ? COMMITTED : ABORTED);
        assertThat(observer.queryRow("SELECT sum(v) FROM t")).isEqualTo(commits ? "" + (LARGE_ROW_COUNT + 5) : "0");
    }

    @Test
    void mixesCopySavepointsAndLargeStatements() {
        String data = IntStream.range(100, 100 + STAGED_COPY_ROW_COUNT)
                .mapToObj(id -> id + "\t1\n")
                .collect(Collectors.joining());
        client.runQuery("BEGIN;" + INCREMENT);
        assertThat(client.addMessage('Q', "COPY t FROM STDIN")
                        .addCopyData(data)
                        .addMessage('c')
                        .readUntilReady())
                .isEqualTo("G C(COPY " + STAGED_COPY_ROW_COUNT + ") Z(T)");
        client.runQuery("SAVEPOINT s; UPDATE t SET v = v * 3 WHERE id > 0");
        assertThat(client.queryRow("SELECT sum(v) FROM t WHERE id > 0")).isEqualTo("" + 3 * STAGED_COPY_ROW_COUNT);
        for (String duplicate : new String[] {formatInsert(0), formatInsert(100), LARGE_INSERT}) {
            assertThat(client.runQuery("ROLLBACK TO s;" + duplicate)).endsWith("E(23505) Z(E)");
        }
        client.runQuery("ROLLBACK TO s; DELETE FROM t WHERE id > 101");
        observer.runQuery(INCREMENT);

        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(readTable()).isEqualTo("0=2 100=1 101=1");
    }

    /** The changes of such a write are only in its stage, so the rollback keeps only the range of keys that the transaction used. */
    @ParameterizedTest
    @CsvSource({"0, false", "-1, true"})
    void rollsBackWriteThatIsTooLargeToKeep(int changedId, boolean commits) {
        observer.runQuery(formatInsert(-1));
        client.runQuery("BEGIN; SELECT v FROM t WHERE id = 0; SAVEPOINT s");
        assertThat(client.runQuery("INSERT INTO t SELECT n, -1 FROM generate_series(100, "
                        + (Limits.MAX_READABLE_WRITE_ROWS + LARGE_ROW_COUNT) + ") AS n"))
                .doesNotContain("E(");
        assertThat(client.runQuery("ROLLBACK TO s; UPDATE t SET v = v + 7 WHERE id = -1"))
                .isEqualTo("C(ROLLBACK) C(UPDATE 1) Z(T)");
        observer.runQuery("UPDATE t SET v = v + 1 WHERE id = " + changedId);

        assertThat(client.runQuery("COMMIT")).isEqualTo(commits ? COMMITTED : ABORTED);
        assertThat(readTable()).isEqualTo(commits ? "-1=8 0=0" : "-1=0 0=1");
    }

    @ParameterizedTest
    @CsvSource({"UPDATE t SET v = 0 WHERE id = 200000, false", "SELECT 1, true"})
    void validatesWhatACursorReadsAfterTheRollbackOfALargeWrite(String concurrentStatement, boolean commits) {
        observer.runQuery("DROP TABLE IF EXISTS cursor_keys; CREATE TABLE cursor_keys (id int PRIMARY KEY)");
        observer.runQuery(
                "INSERT INTO cursor_keys SELECT generate_series(1, 200000); INSERT INTO t VALUES (200000, 10)");
        assertThat(
                        client.runQuery(
                                "BEGIN; DECLARE c CURSOR FOR SELECT k.id, v FROM cursor_keys k LEFT JOIN t ON t.id = k.id; FETCH 1 FROM c; SAVEPOINT s"))
                .doesNotContain("E(");
        client.runQuery("INSERT INTO cursor_keys SELECT -generate_series(1, "
                + (Limits.MAX_READABLE_WRITE_ROWS + LARGE_ROW_COUNT) + ")");
        assertThat(client.runQuery("ROLLBACK TO s; FETCH ALL FROM c; " + formatInsert(-1)))
                .endsWith("C(INSERT 0 1) Z(T)");
        observer.runQuery(concurrentStatement);

        assertThat(client.runQuery("COMMIT")).isEqualTo(commits ? COMMITTED : ABORTED);
    }

    @Test
    void runsMoreStatementsThanCommitRequestHolds() {
        observer.runQuery(LARGE_INSERT);
        client.runQuery("BEGIN");
        for (int batch = 0; batch < 20; batch++) {
            assertThat(client.runPipeline(IntStream.range(100 + 250 * batch, 350 + 250 * batch)
                            .boxed()
                            .flatMap(id -> Stream.of(
                                    "UPDATE t SET v = v + 1 WHERE id = " + id,
                                    formatInsert(-id),
                                    "SELECT id FROM t WHERE id = " + id))
                            .toArray(String[]::new)))
                    .doesNotContain("E(");
        }
        observer.runQuery("UPDATE t SET v = v + 1 WHERE id = 4000");

        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(observer.queryRow("SELECT count(*), sum(v) FROM t")).isEqualTo((LARGE_ROW_COUNT + 5001) + ",5001");
    }
}
