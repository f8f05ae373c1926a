package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** FOR UPDATE and FOR SHARE: of two overlapping transactions that lock one row, only the first to commit succeeds. */
class LockingClauseTest extends ProtocolFixture {
    private static final String COMMITTED = "C(COMMIT) Z(I)";
    private static final String ABORTED = "E(40001) Z(I)";

    @BeforeAll
    void createRelations() {
        try (WireClient session = connect(1)) {
            assertThat(
                            session.runQuery(
                                    "CREATE TABLE keyless (id bigint); INSERT INTO keyless VALUES (0), (1);"
                                            + "CREATE TABLE wide (id int PRIMARY KEY); INSERT INTO wide SELECT generate_series(1, 20000);"
                                            + "CREATE TABLE claims (id bigint); CREATE VIEW open_rows AS SELECT id FROM t WHERE v >= 0;"
                                            + "CREATE MATERIALIZED VIEW stored_counts AS SELECT v, count(*) FROM t GROUP BY v;"
                                            + "CREATE MATERIALIZED VIEW stored_pairs AS SELECT id, sum(v) FROM t JOIN keyless USING (id) GROUP BY id"))
                    .doesNotContain("E(");
        }
    }

    @BeforeEach
    void insertRows() {
        observer.runQuery("INSERT INTO t VALUES (1, 9), (2, 5)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | SELECT v FROM t WHERE id = 0 FOR UPDATE NOWAIT | true
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE | SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE | false
            SELECT v FROM t ORDER BY v DESC LIMIT 1 FOR SHARE | SELECT FROM t WHERE id = 1 FOR KEY SHARE       | true
            SELECT v FROM t ORDER BY v DESC LIMIT 1 FOR SHARE | SELECT FROM t WHERE id <> 1 FOR NO KEY UPDATE  | false
            SELECT -v FROM t LIMIT 1 FOR UPDATE               | SELECT FROM t WHERE id = 0 FOR UPDATE          | true
            SELECT FROM t WHERE id = 7 FOR UPDATE             | SELECT FROM t WHERE id = 7 FOR UPDATE          | false
            SELECT FROM t WHERE id = 0 FOR UPDATE             | SELECT FROM t WHERE id = 0                     | false
            SELECT FROM keyless WHERE id = 0 FOR UPDATE       | SELECT FROM keyless FOR UPDATE                 | true
            SELECT FROM keyless WHERE id = 0 FOR UPDATE       | SELECT FROM keyless WHERE id = 1 FOR UPDATE    | false
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE      | SELECT FROM keyless FOR UPDATE           | true
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t | SELECT FROM keyless FOR UPDATE           | false
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t | SELECT FROM t WHERE id = 1 FOR UPDATE    | true
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t | SELECT FROM t WHERE id = 2 FOR UPDATE    | false
            SELECT FROM t LEFT JOIN keyless k USING (id) FOR UPDATE | SELECT FROM t WHERE id = 2 FOR UPDATE    | true
            SELECT FROM t WHERE id IN (SELECT id FROM keyless) FOR UPDATE | SELECT FROM keyless FOR UPDATE     | false
            SELECT FROM open_rows WHERE id = 1 FOR UPDATE     | SELECT FROM t WHERE id = 1 FOR UPDATE          | true
            SELECT FROM open_rows WHERE id = 1 FOR UPDATE     | SELECT FROM t WHERE id = 2 FOR UPDATE          | false
            SELECT count(*) FROM (SELECT id FROM t WHERE id < 2 FOR UPDATE) s | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            WITH w AS (SELECT id FROM t WHERE id < 2 FOR UPDATE) SELECT count(*) FROM w | SELECT FROM t WHERE id = 2 FOR UPDATE | false
            (SELECT id FROM t WHERE id = 1) FOR UPDATE        | SELECT FROM t WHERE id = 1 FOR UPDATE          | true
            SELECT (SELECT v FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            SELECT FROM t WHERE id = 1 FOR UPDATE             | SELECT max(v) FROM t FOR UPDATE                | true
            SELECT FROM stored_counts FOR UPDATE              | SELECT FROM t WHERE id = 1 FOR UPDATE          | true
            SELECT FROM stored_counts FOR UPDATE              | SELECT FROM keyless FOR UPDATE                 | false
            SELECT FROM t JOIN stored_pairs USING (id) FOR UPDATE      | SELECT FROM keyless FOR UPDATE        | true
            SELECT count(*) FROM (SELECT FROM wide FOR UPDATE) s | SELECT FROM wide WHERE id = 19999 FOR UPDATE | true
            """)
    void secondLockerOfRowAborts(String first, String second, boolean conflicts) {
        for (String mode : new String[] {"split", "atomic"}) {
            String begin = "SET tidemark.pipeline_mode = " + mode + "; BEGIN;";
            assertThat(client.runQuery(begin + first)).doesNotContain("E(");
            assertThat(observer.runQuery(begin + second)).doesNotContain("E(");

            assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
            assertThat(observer.runQuery("COMMIT")).isEqualTo(conflicts ? ABORTED : COMMITTED);
            assertThat(observer.runQuery(begin + second + "; COMMIT")).endsWith(COMMITTED);
        }
    }

    @Test
    void lockingSubqueryOfWriteClaimsRowOnce() {
        String claim = "SET tidemark.pipeline_mode = atomic; BEGIN;"
                + "INSERT INTO claims SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        client.runQuery(claim);

        assertThat(observer.runQuery(claim + "; COMMIT")).endsWith(COMMITTED);
        assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);
        assertThat(observer.queryRow("SELECT count(*) FROM claims")).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void changeOfLockedRowAborts(int changedId, boolean aborts) {
        client.runQuery("BEGIN; SELECT id FROM t WHERE id = 0 FOR UPDATE");
        observer.runQuery("UPDATE t SET v = v + 1 WHERE id = " + changedId);

        assertThat(client.runQuery("COMMIT")).isEqualTo(aborts ? ABORTED : COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; %s; ROLLBACK", "%s", "%s; SELECT FROM t", "BEGIN; %s AS OF 1; COMMIT"})
    void lockerThatDoesNotCommitAbortsNobody(String template) {
        String query = "SELECT id FROM t WHERE id = 0 FOR UPDATE";
        client.runQuery("BEGIN;" + query);
        assertThat(observer.runQuery(template.formatted(query).replace("OF 1", "OF " + observer.getCommitTimestamp())))
                .doesNotContain("E(");

        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT id FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k",
                "SELECT FROM keyless k WHERE EXISTS (SELECT FROM t WHERE t.id = k.id FOR UPDATE)",
                "SELECT FROM keyless k, LATERAL (SELECT id FROM t WHERE t.id = k.id LIMIT 1 FOR UPDATE) s",
                "INSERT INTO claims SELECT (SELECT id FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k; DELETE FROM claims",
                "SELECT sum(id) FROM t WHERE id < 2 FOR UPDATE",
                "SAVEPOINT s; SELECT DISTINCT id FROM t WHERE id < 2 FOR UPDATE; ROLLBACK TO s"
            })
    void changeOfRowThatClauseOfWholeTableReadAborts(String statement) {
        String begin = "SET tidemark.pipeline_mode = atomic; BEGIN;" + statement;
        assertThat(client.runQuery(begin)).doesNotContain("E(");
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);

        client.runQuery(begin);
        observer.runQuery("UPDATE t SET v = v + 1 WHERE id = 2;" + formatInsert(3));
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT count(*) FROM t", "SELECT id, count(*) FROM t JOIN keyless USING (id) GROUP BY id"})
    void changeOfRowBehindLockedViewAborts(String definition) {
        assertThat(client.runQuery("CREATE MATERIALIZED VIEW counted AS " + definition))
                .doesNotContain("E(");
        try {
            for (String query : new String[] {"SELECT * FROM counted", definition}) {
                assertThat(client.runQuery("BEGIN;" + query + " FOR UPDATE")).doesNotContain("E(");
                observer.runQuery(INCREMENT);
                assertThat(client.runQuery("COMMIT")).as(query).isEqualTo(ABORTED);
            }
        } finally {
            observer.runQuery("DROP MATERIALIZED VIEW counted");
        }
    }

    @Test
    void insertionIntoLockedTableAbortsNobody() {
        client.runQuery("BEGIN; SELECT sum(v) FROM t FOR UPDATE");
        observer.runQuery(formatInsert(3));
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @Test
    void locksAfterFlushInAtomicMode() {
        String query = "SELECT id FROM t WHERE id = 0 FOR UPDATE";
        client.runQuery("SET tidemark.pipeline_mode = atomic");
        client.addStatements(query).addMessage('H').readUntil('C');
        observer.runQuery("BEGIN;" + query + "; COMMIT");

        assertThat(client.sync()).isEqualTo(ABORTED);
    }

    @Test
    void refusesLockInReadOnlyTransactionAndOfUnknownRelation() {
        assertThat(client.runQuery("BEGIN READ ONLY; SELECT FROM t FOR UPDATE")).endsWith("E(25006) Z(E)");
        assertThat(observer.runQuery("SELECT FROM t FOR UPDATE OF missing")).isEqualTo("E(42P01) Z(I)");
    }
}
