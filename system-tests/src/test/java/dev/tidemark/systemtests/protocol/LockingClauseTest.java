package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** FOR UPDATE and FOR SHARE, with NOWAIT and SKIP LOCKED. */
class LockingClauseTest extends ProtocolFixture {
    private static final String COMMITTED = "C(COMMIT) Z(I)";
    private static final String ABORTED = "E(40001) Z(I)";
    private static final String BEGIN = "SET tidemark.pipeline_mode = atomic; BEGIN;";
    private static final String LOCK_FIRST_ROW = "SELECT v FROM t WHERE id = 0 FOR UPDATE";
    private static final String LIST_UNLOCKED =
            "SELECT string_agg(id::text, ' ' ORDER BY id) FROM (SELECT id FROM t FOR UPDATE SKIP LOCKED) s";
    private static final String CLAIM =
            "UPDATE t SET v = v + 1 WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE %s) RETURNING id, v";

    @BeforeAll
    void createRelations() {
        try (WireClient session = connect(1)) {
            assertThat(
                            session.runQuery(
                                    "CREATE TABLE keyless (id bigint); INSERT INTO keyless VALUES (0), (1);"
                                            + "CREATE TABLE wide (id int PRIMARY KEY, v int); INSERT INTO wide SELECT generate_series(1, 40000);"
                                            + "CREATE TABLE bays (lane int, slot int, PRIMARY KEY (lane, slot)); INSERT INTO bays VALUES (1, 2), (2, 1);"
                                            + "CREATE TABLE claims (id bigint); CREATE VIEW open_rows AS SELECT id FROM t WHERE v >= 0;"
                                            + "CREATE MATERIALIZED VIEW stored_counts AS SELECT v, count(*) FROM t GROUP BY v;"
                                            + "CREATE MATERIALIZED VIEW stored_pairs AS SELECT id, sum(v) FROM t JOIN keyless USING (id) GROUP BY id"))
                    .doesNotContain("E(");
        }
    }

    @BeforeEach
    void insertRows() {
        observer.runQuery("INSERT INTO t VALUES (1, 9), (2, 5); DELETE FROM claims");
    }

    /** A lease of a closed session would end only shortly after the next test has started. */
    @AfterEach
    void releaseLocks() {
        client.runQuery("ROLLBACK");
        observer.runQuery("ROLLBACK");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD token uuid DEFAULT gen_random_uuid()",
                "ALTER id TYPE int USING id + 10",
                "ALTER id TYPE text; ALTER TABLE rewritten ALTER id TYPE int USING id::int"
            })
    void lockOfARewrittenTableConflictsWithThoseOfItsOriginal(String alteration) {
        String claim = "SELECT id FROM rewritten ORDER BY id LIMIT 1 FOR UPDATE ";
        observer.runQuery(
                "DROP TABLE IF EXISTS rewritten; CREATE TABLE rewritten (id int PRIMARY KEY); INSERT INTO rewritten VALUES (1), (2)");
        assertThat(observer.runQuery(BEGIN + claim)).contains("D(1)");
        assertThat(client.runQuery(BEGIN + "ALTER TABLE rewritten " + alteration + "; SAVEPOINT a"))
                .endsWith("Z(T)");
        assertThat(client.runQuery(claim + "NOWAIT")).isEqualTo("E(55P03) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO a; SET LOCAL lock_timeout = 50;" + claim + "SKIP LOCKED"))
                .endsWith("E(55P03) Z(E)");

        assertThat(observer.runQuery("DELETE FROM rewritten WHERE id = 1; COMMIT"))
                .endsWith(COMMITTED);
        assertThat(client.runQuery("ROLLBACK TO a;" + claim + "SKIP LOCKED")).contains("2) C(SELECT 1)");
        assertThat(observer.runQuery(claim + "NOWAIT")).endsWith("E(55P03) Z(I)");
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | SELECT v FROM t WHERE id = 0 FOR UPDATE NOWAIT | true
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE | SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE | true
            SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE | SELECT FROM t WHERE id = 2 FOR UPDATE | false
            SELECT id FROM t ORDER BY id OFFSET 2 FOR UPDATE  | SELECT FROM t WHERE id = 0 FOR UPDATE          | true
            SELECT id FROM t LIMIT 0 FOR UPDATE               | SELECT FROM t FOR UPDATE                       | false
            SELECT v FROM t ORDER BY v DESC LIMIT 1 FOR SHARE | SELECT FROM t WHERE id = 1 FOR NO KEY UPDATE   | true
            SELECT v FROM t ORDER BY v DESC LIMIT 1 FOR SHARE | SELECT FROM t WHERE id = 1 FOR SHARE           | false
            SELECT v FROM t ORDER BY v DESC LIMIT 1 FOR SHARE | SELECT FROM t WHERE id <> 1 FOR NO KEY UPDATE  | false
            SELECT FROM t FOR KEY SHARE                       | SELECT FROM t FOR NO KEY UPDATE                | false
            SELECT FROM t FOR KEY SHARE                       | SELECT FROM t FOR UPDATE                       | true
            SELECT FROM t FOR KEY SHARE FOR UPDATE OF t       | SELECT FROM t FOR KEY SHARE                    | true
            SELECT -v FROM t LIMIT 1 FOR UPDATE               | SELECT FROM t WHERE id = 0 FOR UPDATE          | true
            SELECT FROM t WHERE id = 7 FOR UPDATE             | SELECT FROM t WHERE id = 7 FOR UPDATE          | false
            SELECT FROM t WHERE id = 0 FOR UPDATE             | SELECT FROM t WHERE id = 0                     | false
            SELECT FROM keyless WHERE id = 0 FOR UPDATE       | SELECT FROM keyless FOR UPDATE                 | true
            SELECT FROM keyless WHERE id = 0 FOR UPDATE       | SELECT FROM keyless WHERE id = 1 FOR UPDATE    | false
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE      | SELECT FROM keyless FOR UPDATE           | true
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t | SELECT FROM keyless FOR UPDATE           | false
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t | SELECT FROM t WHERE id = 1 FOR UPDATE    | true
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t | SELECT FROM t WHERE id = 2 FOR UPDATE    | false
            SELECT FROM t JOIN keyless k USING (id) FOR UPDATE OF t FOR SHARE OF k | SELECT FROM keyless FOR SHARE | false
            SELECT FROM t LEFT JOIN keyless k USING (id) FOR UPDATE | SELECT FROM t WHERE id = 2 FOR UPDATE    | true
            SELECT FROM t WHERE id IN (SELECT id FROM keyless) FOR UPDATE | SELECT FROM keyless FOR UPDATE     | false
            WITH w AS (SELECT id FROM keyless) SELECT FROM t JOIN w USING (id) FOR UPDATE | SELECT FROM keyless FOR UPDATE | false
            WITH w AS (SELECT id, count(*) FROM keyless GROUP BY id) SELECT FROM t JOIN w USING (id) FOR UPDATE | SELECT FROM t FOR UPDATE | true
            SELECT FROM t JOIN (SELECT max(id) + 0 AS id FROM keyless) m USING (id) FOR UPDATE OF t | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            SELECT FROM t JOIN (SELECT id + 0 AS id FROM keyless) m USING (id) FOR UPDATE OF t | SELECT FROM keyless FOR UPDATE | false
            SELECT FROM t JOIN (SELECT id + 0 AS id FROM keyless) m USING (id) FOR UPDATE OF m | SELECT FROM keyless FOR UPDATE | true
            SELECT FROM (SELECT * FROM t WHERE id > (SELECT max(id) FROM keyless)) s FOR UPDATE | SELECT FROM t WHERE id = 2 FOR UPDATE | true
            SELECT FROM t JOIN stored_pairs USING (id) FOR UPDATE OF t | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            SELECT FROM open_rows WHERE id = 1 FOR UPDATE     | SELECT FROM t WHERE id = 1 FOR UPDATE          | true
            SELECT FROM open_rows WHERE id = 1 FOR UPDATE     | SELECT FROM t WHERE id = 2 FOR UPDATE          | false
            SELECT count(*) FROM (SELECT id FROM t WHERE id < 2 FOR UPDATE) s | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            WITH w AS (SELECT id FROM t WHERE id < 2 FOR UPDATE) SELECT count(*) FROM w | SELECT FROM t WHERE id = 2 FOR UPDATE | false
            (SELECT id FROM t WHERE id = 1) FOR UPDATE        | SELECT FROM t WHERE id = 1 FOR UPDATE          | true
            SELECT (SELECT v FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            SELECT (SELECT v FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k | SELECT FROM t WHERE id = 2 FOR UPDATE | false
            SELECT FROM keyless k WHERE EXISTS (SELECT FROM t WHERE t.id = k.id FOR UPDATE) | SELECT FROM t WHERE id = 1 FOR UPDATE | true
            SELECT FROM keyless k WHERE EXISTS (SELECT FROM t WHERE t.id = k.id FOR UPDATE) | SELECT FROM t WHERE id = 2 FOR UPDATE | false
            SELECT FROM keyless k, LATERAL (SELECT id FROM t WHERE t.id > k.id ORDER BY id LIMIT 1 FOR UPDATE) s | SELECT FROM t WHERE id = 2 FOR UPDATE | true
            SELECT FROM keyless k, LATERAL (SELECT id FROM t WHERE t.id > k.id ORDER BY id LIMIT 1 FOR UPDATE) s | SELECT FROM t WHERE id = 0 FOR UPDATE | false
            SAVEPOINT s; SELECT FROM t FOR UPDATE; ROLLBACK TO s | SELECT FROM t WHERE id = 0 FOR UPDATE       | true
            SELECT count(*) FROM (SELECT FROM wide WHERE id % 2 = 1 FOR UPDATE) s | SELECT FROM wide WHERE id = 39999 FOR UPDATE | true
            SELECT count(*) FROM (SELECT FROM wide WHERE id % 2 = 1 FOR UPDATE) s | SELECT FROM wide WHERE id = 2 FOR UPDATE | false
            """)
    void secondLockerWaitsOnlyForConflictingLock(String first, String second, boolean conflicts) {
        for (String mode : new String[] {"split", "atomic"}) {
            String begin = "SET tidemark.pipeline_mode = " + mode + "; BEGIN; SET LOCAL lock_timeout = 1;";
            assertThat(client.runQuery(begin + first)).doesNotContain("E(");
            assertThat(observer.runQuery(begin + second)).endsWith(conflicts ? "E(55P03) Z(E)" : "Z(T)");
            assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
            assertThat(observer.runQuery("COMMIT")).isEqualTo(conflicts ? "C(ROLLBACK) Z(I)" : COMMITTED);
            assertThat(observer.runQuery(begin + second + "; COMMIT")).endsWith(COMMITTED);
        }
    }

    /** The first row of {@code t} is locked. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED                          | D(1) C(SELECT 1)      | 2
            SELECT id FROM t ORDER BY id LIMIT 5 FOR SHARE SKIP LOCKED                           | D(1) D(2) C(SELECT 2) | none
            SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE SKIP LOCKED                 | D(2) C(SELECT 1)      | none
            SELECT id FROM t ORDER BY v LIMIT 1 FOR UPDATE SKIP LOCKED                           | D(2) C(SELECT 1)      | 1
            SELECT id FROM t WHERE id = 0 FOR UPDATE SKIP LOCKED                                 | C(SELECT 0)           | 1 2
            (SELECT id FROM t ORDER BY id LIMIT 1) FOR UPDATE SKIP LOCKED                        | D(1) C(SELECT 1)      | 2
            SELECT id FROM open_rows ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED                  | D(1) C(SELECT 1)      | 2
            SELECT id FROM keyless JOIN t USING (id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED  | D(1) C(SELECT 1)      | 2
            SELECT id FROM keyless k JOIN t USING (id) ORDER BY id LIMIT 1 FOR UPDATE OF k SKIP LOCKED | D(0) C(SELECT 1) | 1 2
            WITH w AS (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) SELECT a.id + b.id FROM w a, w b | D(2) C(SELECT 1) | 2
            SELECT s.id FROM keyless k, LATERAL (SELECT id FROM t WHERE t.id % 2 = k.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) s ORDER BY 1 | D(1) D(2) C(SELECT 2) | none
            DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED; FETCH c    | D(1) C(FETCH 1)       | none
            """)
    void skipsLockedRow(String query, String expectedResult, String unlockedIds) {
        try (WireClient holder = connect(3)) {
            holder.runQuery(BEGIN + LOCK_FIRST_ROW);
            assertThat(client.runQuery(BEGIN + query)).endsWith(expectedResult + " Z(T)");
            assertThat(observer.queryRow("SELECT coalesce((" + LIST_UNLOCKED + "), 'none')"))
                    .isEqualTo(unlockedIds);
            // The skipped row is exempt from validation.
            assertThat(holder.runQuery(INCREMENT + "; COMMIT")).endsWith(COMMITTED);
            assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        }
    }

    /** Without a total order, the LIMIT of {@code subquery} keeps the row of the partition that answers first. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(id) FROM wide WHERE id <= 60 GROUP BY id % 20 LIMIT 1",
                "SELECT DISTINCT id % 20 + 1 FROM wide WHERE id <= 60 LIMIT 1",
                "SELECT id FROM wide WHERE id <= 30 UNION SELECT id FROM wide WHERE id BETWEEN 20 AND 60 LIMIT 1"
            })
    void locksTheRowThatItReturns(String subquery) {
        for (int count = 0; count < 10; count++) {
            client.runQuery(BEGIN);
            String id = client.queryRow("SELECT id FROM wide WHERE id = (" + subquery + ") FOR UPDATE");
            assertThat(observer.runQuery("SELECT FROM wide WHERE id = " + id + " FOR UPDATE NOWAIT"))
                    .isEqualTo("E(55P03) Z(I)");
            client.runQuery("ROLLBACK");
        }
    }

    @Test
    void skipsMoreRowsThanOneRequestHolds() {
        client.runQuery("BEGIN; SELECT count(*) FROM (SELECT FROM wide WHERE id <= 5000 FOR UPDATE) s");
        assertThat(observer.queryRow("SELECT id FROM wide ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"))
                .isEqualTo("5001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0)      | false
            SELECT id FROM t WHERE v = 7 LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 7)      | false
            TABLE claims; SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | false
            SELECT id FROM t WHERE v = 7 FOR UPDATE                     | INSERT INTO t VALUES (-1, 7)      | false
            SELECT id FROM t WHERE v = 7 FOR UPDATE; INSERT INTO claims VALUES (1) | INSERT INTO t VALUES (-1, 7) | true
            SELECT id FROM t WHERE v = 7 FOR UPDATE; SAVEPOINT s; INSERT INTO claims VALUES (1); ROLLBACK TO s | INSERT INTO t VALUES (-1, 7) | true
            SELECT id FROM t WHERE v = 7 LIMIT 1 FOR UPDATE SKIP LOCKED; INSERT INTO claims VALUES (1) | INSERT INTO t VALUES (-1, 7) | true
            SELECT id FROM t WHERE v = 7 LIMIT 1 FOR UPDATE SKIP LOCKED; INSERT INTO claims VALUES (1) | INSERT INTO t VALUES (-1, 8) | false
            SELECT id FROM t ORDER BY id LIMIT 9 FOR UPDATE SKIP LOCKED; DELETE FROM t WHERE id = 0; INSERT INTO claims VALUES (0) | INSERT INTO t VALUES (-1, 0) | true
            SELECT id FROM t FOR UPDATE SKIP LOCKED; UPDATE t SET v = 1 WHERE id = 0 | INSERT INTO t VALUES (-1, 0) | true
            SELECT id FROM t FOR UPDATE SKIP LOCKED                     | INSERT INTO t VALUES (-1, 0)      | false
            SELECT id FROM t WHERE v = 0 FOR UPDATE SKIP LOCKED; DELETE FROM t WHERE id = 0 | INSERT INTO t VALUES (-1, 8) | false
            SELECT id FROM t ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED; DELETE FROM t WHERE id = 0 | INSERT INTO t VALUES (-1, 0) | false
            SELECT id FROM t ORDER BY id OFFSET 3 LIMIT 1 FOR UPDATE SKIP LOCKED; INSERT INTO claims VALUES (1) | INSERT INTO t VALUES (3, 0) | true
            SELECT id FROM t ORDER BY id LIMIT 9 FOR UPDATE SKIP LOCKED; INSERT INTO t VALUES (3, 0) | INSERT INTO t VALUES (-1, 0) | true
            SELECT id FROM t ORDER BY id LIMIT 9 FOR UPDATE SKIP LOCKED; INSERT INTO t VALUES (3, 0) | INSERT INTO claims VALUES (0) | false
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; INSERT INTO t VALUES (3, 0) | INSERT INTO t VALUES (-1, 0) | false
            SELECT FROM t WHERE v = 7 FOR UPDATE SKIP LOCKED; SELECT FROM t LIMIT 1 FOR UPDATE SKIP LOCKED; INSERT INTO claims VALUES (1) | INSERT INTO t VALUES (-1, 7) | true
            DELETE FROM t WHERE id = 0; SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | false
            SELECT v FROM t ORDER BY id LIMIT 1 FOR KEY SHARE SKIP LOCKED | INSERT INTO t VALUES (-1, 0)    | false
            SELECT id FROM t WHERE id NOT IN (TABLE claims) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | false
            SELECT * FROM t WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) | INSERT INTO t VALUES (-1, 0) | false
            SELECT w.v FROM t JOIN wide w ON w.id = t.v + 1 ORDER BY t.id LIMIT 1 FOR UPDATE OF t SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | false
            SELECT w.v FROM t JOIN wide w ON w.id = t.v + 1 ORDER BY t.id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | false
            SELECT b.v FROM t a JOIN t b ON b.id = a.id + 1 ORDER BY a.id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | false
            SELECT b.v FROM t a JOIN t b ON b.id = a.id + 1 ORDER BY a.id LIMIT 1 FOR KEY SHARE SKIP LOCKED | UPDATE t SET v = 0 WHERE id = 1 | true
            SELECT b.v FROM t a JOIN t b ON b.id = a.id + 1 WHERE a.id NOT IN (TABLE claims) ORDER BY a.id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO claims VALUES (0) | true
            SELECT * FROM bays ORDER BY lane, slot LIMIT 2 FOR KEY SHARE SKIP LOCKED | INSERT INTO bays VALUES (1, 1) | false
            SELECT (SELECT count(*) FROM claims) FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO claims VALUES (5) | true
            SELECT id FROM t WHERE NOT EXISTS (SELECT FROM t u WHERE u.v = t.v AND u.id < t.id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 3) | false
            SELECT id FROM t WHERE NOT EXISTS (SELECT FROM t u WHERE u.v = t.v AND u.id < t.id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO t VALUES (-1, 0) | true
            SELECT j.id FROM keyless k, LATERAL (SELECT id FROM t WHERE id <= k.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) j | INSERT INTO t VALUES (-1, 0) | false
            SELECT id FROM t ORDER BY v LIMIT 1 FOR SHARE SKIP LOCKED   | UPDATE t SET v = -1 WHERE id = 2  | false
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | UPDATE t SET v = 1 WHERE id = 0   | true
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | DELETE FROM t WHERE id = 0        | true
            SELECT v FROM t ORDER BY id LIMIT 1 FOR KEY SHARE SKIP LOCKED | UPDATE t SET v = 1 WHERE id = 0 | true
            SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE             | INSERT INTO t VALUES (-1, 0)      | true
            SELECT id FROM t WHERE id NOT IN (TABLE claims) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO claims VALUES (0) | true
            UPDATE t SET v = (SELECT count(*) FROM claims) WHERE id = 0; SELECT v FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | INSERT INTO claims VALUES (0) | true
            """)
    void commitValidatesOnlyTheRowsThatAClaimHasReturned(String claim, String write, boolean aborts) {
        assertThat(client.runQuery(BEGIN + claim)).endsWith("Z(T)");
        assertThat(observer.runQuery(write)).doesNotContain("E(");
        assertThat(client.runQuery("COMMIT")).isEqualTo(aborts ? ABORTED : COMMITTED);
    }

    @Test
    void claimAfterAStatementSeesTheJobsThatHaveCommittedSince() {
        client.runQuery(BEGIN + "TABLE claims");
        observer.runQuery(formatInsert(-1));
        assertThat(client.queryRow("SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"))
                .isEqualTo("-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE claims                                                                | C(COMMIT) Z(I)
            DELETE FROM t WHERE id = 3                                                  | E(40001)
            INSERT INTO t VALUES (4, 7)                                                 | E(40001)
            SAVEPOINT s; INSERT INTO t SELECT 4, 7 FROM t WHERE id = 3; RELEASE s       | E(40001)
            WITH added AS (INSERT INTO t VALUES (4, 7)) DELETE FROM claims              | E(40001)
            """)
    void pollFindsAJobAfterAnEmptyClaim(String write, String expectedResponse) {
        String claim = "SELECT id FROM t WHERE v = 7 LIMIT 1 FOR UPDATE SKIP LOCKED";
        client.runQuery(BEGIN + claim);
        observer.runQuery("INSERT INTO t VALUES (3, 7)");
        assertThat(client.queryRow(claim)).isEqualTo("3");
        assertThat(client.runQuery(write + "; COMMIT")).contains(expectedResponse);
    }

    @Test
    void validationOfAClaimWithAJoinDoesNotScanTheQueue() {
        String countScanned = "SELECT sum(rows_scanned) FROM pg_stat_statements";
        long startCount = Long.parseLong(client.queryRow(countScanned));
        client.runQuery(BEGIN
                + "SELECT id FROM wide WHERE id NOT IN (TABLE claims) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
        observer.runQuery("INSERT INTO claims VALUES (-1)");
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(Long.parseLong(client.queryRow(countScanned)) - startCount).isBetween(1L, 20_000L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN; SELECT v FROM t WHERE id = 0 FOR UPDATE                    | D(1) C(SELECT 1) Z(T)
            SELECT v FROM t WHERE id = 0 FOR SHARE                            | D(1) C(SELECT 1) Z(I)
            BEGIN; SELECT id FROM t WHERE v = 0 FOR UPDATE                    | C(SELECT 0) Z(T)
            BEGIN; INSERT INTO t VALUES (7, 7); SELECT v FROM t WHERE id = 1; SELECT v FROM t WHERE id = 0 FOR UPDATE; COMMIT | D(1) C(SELECT 1) C(COMMIT) Z(I)
            BEGIN; SELECT sum(v) FROM t; SELECT v FROM t WHERE id = 0 FOR UPDATE | E(40001) Z(E)
            UPDATE t SET v = v + 1 WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id, v | D(0,2) C(UPDATE 1) Z(I)
            SET tidemark.pipeline_mode = atomic; BEGIN; DELETE FROM t WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id, v | D(0,1) C(DELETE 1) Z(T)
            SET tidemark.pipeline_mode = atomic; SELECT sum(v) FROM t; SELECT v FROM t WHERE id = 0 FOR UPDATE; DELETE FROM t WHERE id = 9 | D(1) C(SELECT 1) C(DELETE 0) Z(I)
            """)
    void waiterContinuesWithTheCommittedRow(String statements, String expectedEnding) throws Exception {
        client.runQuery(BEGIN + LOCK_FIRST_ROW + ";" + INCREMENT);
        CompletableFuture<String> waiter = CompletableFuture.supplyAsync(() -> observer.runQuery(statements));
        awaitLockWait();
        assertThat(waiter).isNotDone();
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(waiter.get()).endsWith(expectedEnding);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " NOWAIT", " SKIP LOCKED"})
    void movesTheSnapshotToAChangedRow(String waitPolicy) {
        client.runQuery("BEGIN; SELECT v FROM t WHERE id = 1");
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery(LOCK_FIRST_ROW + waitPolicy + "; COMMIT")).endsWith("D(1) C(SELECT 1) " + COMMITTED);
    }

    @Test
    void movesTheSnapshotOfALargeTransaction() {
        client.runQuery(BEGIN + "UPDATE wide SET v = 1; INSERT INTO claims SELECT generate_series(1, 20000)");
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery(LOCK_FIRST_ROW)).endsWith("D(1) C(SELECT 1) Z(T)");
        assertThat(client.runQuery("UPDATE wide SET v = NULL WHERE v = 1; DELETE FROM claims; COMMIT"))
                .isEqualTo("C(UPDATE 40000) C(DELETE 20000) " + COMMITTED);
    }

    @Test
    void failedMoveOfTheSnapshotOutlastsRollbackToSavepoint() {
        client.runQuery("BEGIN; SELECT v FROM t WHERE id = 0; SAVEPOINT s; " + formatInsert(7));
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery(LOCK_FIRST_ROW)).isEqualTo("E(40001) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO s; SELECT v FROM t WHERE id = 0"))
                .endsWith("E(40001) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO s; COMMIT")).contains("E(40001)");
    }

    @Test
    void openCursorKeepsTheSnapshot() {
        client.runQuery("BEGIN; DECLARE c CURSOR FOR SELECT id FROM wide; FETCH c");
        observer.runQuery(INCREMENT);
        assertThat(client.runQuery("SELECT v FROM t WHERE id = 1 FOR UPDATE")).endsWith("D(9) C(SELECT 1) Z(T)");
        assertThat(client.runQuery(LOCK_FIRST_ROW)).isEqualTo("E(40001) Z(E)");
    }

    @Test
    void lockOutlastsAnOrderlyStopOfTheLeader() throws Exception {
        int leaderId = cluster.getLeaderId();
        try (WireClient holder = connect(leaderId % NODE_COUNT + 1);
                WireClient rival = connect((leaderId + 1) % NODE_COUNT + 1)) {
            assertThat(holder.runQuery(BEGIN + LOCK_FIRST_ROW)).endsWith("C(SELECT 1) Z(T)");
            cluster.runClusterCommand("stop", "--node", leaderId).getSuccessfulOutput();
            assertThat(rival.queryRow(LIST_UNLOCKED)).isEqualTo("1 2");
            assertThat(holder.runQuery(INCREMENT + "; COMMIT")).endsWith(COMMITTED);
        } finally {
            cluster.startStoppedNodes();
            closeSessions();
            openSessions();
        }
    }

    @Test
    void deadlockFailsOneTransaction() throws Exception {
        client.runQuery("BEGIN;" + LOCK_FIRST_ROW);
        observer.runQuery("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE");
        CompletableFuture<String> waiter = CompletableFuture.supplyAsync(() -> observer.runQuery(LOCK_FIRST_ROW));
        String response = client.runQuery("SELECT v FROM t WHERE id = 1 FOR UPDATE");
        assertThat(List.of(response, waiter.get()))
                .map(text -> text.substring(text.length() - 4))
                .containsExactlyInAnyOrder("Z(E)", "Z(T)");
        assertThat(response + waiter.get()).contains("E(40001)");
    }

    @Test
    void statementsWithoutClauseDoNotWait() {
        client.runQuery("BEGIN; SELECT FROM t FOR UPDATE");
        assertThat(observer.runQuery("SELECT FROM t;" + INCREMENT + "; DELETE FROM t WHERE id = 1"))
                .doesNotContain("E(");
    }

    @Test
    void autocommitStatementsRespectLocksAndKeepNone() {
        client.runQuery("BEGIN;" + LOCK_FIRST_ROW);
        assertThat(observer.runQuery(LOCK_FIRST_ROW + " NOWAIT")).isEqualTo("E(55P03) Z(I)");
        assertThat(observer.runQuery(CLAIM.formatted("NOWAIT"))).isEqualTo("E(55P03) Z(I)");
        assertThat(observer.runQuery("INSERT INTO claims SELECT id FROM t FOR SHARE NOWAIT"))
                .isEqualTo("E(55P03) Z(I)");
        assertThat(observer.runQuery(CLAIM.formatted("NOWAIT").replace("ORDER BY id", "ORDER BY id DESC")))
                .endsWith("D(2,6) C(UPDATE 1) Z(I)");
        assertThat(observer.queryRow(LIST_UNLOCKED)).isEqualTo("1 2");
        assertThat(client.queryRow(LIST_UNLOCKED)).isEqualTo("0 1 2");
    }

    @ParameterizedTest
    @CsvSource({"lock_timeout, 55P03", "statement_timeout, 57014"})
    void failedWaitReleasesOnlyTheLocksOfItsStatement(String setting, String expectedState) {
        client.runQuery("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE");
        observer.runQuery("BEGIN;" + LOCK_FIRST_ROW + "; SAVEPOINT s; SET LOCAL " + setting + " = 500");
        assertThat(observer.runQuery("SELECT FROM t ORDER BY id LIMIT 3 FOR UPDATE"))
                .isEqualTo("E(" + expectedState + ") Z(E)");
        assertThat(client.queryRow(LIST_UNLOCKED)).isEqualTo("1 2");
        assertThat(observer.runQuery("ROLLBACK TO s; COMMIT")).endsWith(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"COMMIT", "ROLLBACK", "COMMIT AND CHAIN", "SELECT 1 / 0", "INSERT INTO t VALUES (1, 1); COMMIT"})
    void lockEndsWithItsTransaction(String ending) {
        client.runQuery("BEGIN;" + LOCK_FIRST_ROW + "; DECLARE c CURSOR WITH HOLD FOR SELECT id FROM wide");
        assertThat(observer.queryRow(LIST_UNLOCKED)).isEqualTo("1 2");
        client.runQuery(ending);
        assertThat(observer.queryRow(LIST_UNLOCKED)).isEqualTo("0 1 2");
    }

    @Test
    void lockEndsWithItsSession() {
        try (WireClient holder = connect(3)) {
            holder.runQuery("BEGIN;" + LOCK_FIRST_ROW);
        }
        assertThat(observer.queryRow(LOCK_FIRST_ROW)).isEqualTo("0");
    }

    @Test
    void waitOfAutocommitWriteEndsWithItsSession() {
        client.runQuery("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE");
        try (WireClient waiter = connect(2)) {
            CompletableFuture.runAsync(() ->
                    waiter.runQuery("DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 3 FOR UPDATE)"));
            awaitLockWait();
        }
        await().until(() -> "0 1".equals(observer.queryRow(LIST_UNLOCKED)));
    }

    @Test
    void resubmittedWriteNeedsNoLock() {
        String submission = beginRequest() + CLAIM.formatted("NOWAIT") + "; COMMIT";
        assertThat(client.runQuery(submission)).endsWith("D(0,1) C(UPDATE 1) " + COMMITTED);
        observer.runQuery("BEGIN;" + LOCK_FIRST_ROW);
        assertThat(client.runQuery(submission)).endsWith("D(0,1) C(UPDATE 1) " + COMMITTED);
    }

    @Test
    void concurrentSubmissionThatWaitsForALockReturnsTheFirstResult() throws Exception {
        String submission = beginRequest() + CLAIM.formatted("");
        client.runQuery(submission);
        CompletableFuture<String> second =
                CompletableFuture.supplyAsync(() -> observer.runQuery(submission + "; COMMIT"));
        awaitLockWait();
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
        assertThat(second.get()).endsWith("D(0,1) C(UPDATE 1) " + COMMITTED);
        assertThat(readTable()).isEqualTo("0=1 1=9 2=5");
    }

    @Test
    void concurrentSubmissionWithAnAnsweredWriteDoesNotMovePastTheFirst() {
        String start = beginRequest() + "INSERT INTO claims VALUES (1);";
        observer.runQuery(start);
        assertThat(client.runQuery(start + LOCK_FIRST_ROW + ";" + formatInsert(7) + ";" + INCREMENT + "; COMMIT"))
                .endsWith(COMMITTED);
        assertThat(observer.runQuery(LOCK_FIRST_ROW + ";" + formatInsert(7))).isEqualTo("E(40001) Z(E)");
    }

    @Test
    void lockingSubqueryOfWriteSelectsNoOtherRowAtTheCommit() {
        client.runQuery(BEGIN + "INSERT INTO claims SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
        assertThat(observer.queryRow(LIST_UNLOCKED)).isEqualTo("1 2");
        observer.runQuery(formatInsert(-1));
        assertThat(client.runQuery("COMMIT")).isEqualTo(ABORTED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM t WHERE id = 0 FOR UPDATE                             | 0 | true
            SELECT id FROM t WHERE id = 0 FOR UPDATE                             | 1 | false
            SELECT id FROM t WHERE id = 0 FOR KEY SHARE                          | 0 | false
            SELECT (SELECT id FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k | 0 | true
            SELECT (SELECT id FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k | 2 | false
            SELECT FROM keyless k WHERE EXISTS (SELECT FROM t WHERE t.id = k.id FOR UPDATE) | 0 | true
            SELECT FROM keyless k, LATERAL (SELECT id FROM t WHERE t.id = k.id LIMIT 1 FOR UPDATE) s | 0 | true
            INSERT INTO claims SELECT (SELECT id FROM t WHERE t.id = k.id FOR UPDATE) FROM keyless k; DELETE FROM claims | 0 | true
            SAVEPOINT s; SELECT id FROM t WHERE id < 2 FOR UPDATE; ROLLBACK TO s | 0 | true
            """)
    void changeOfLockedRowAborts(String statement, int changedId, boolean aborts) {
        assertThat(client.runQuery(BEGIN + statement)).doesNotContain("E(");
        observer.runQuery("UPDATE t SET v = v + 1 WHERE id = " + changedId);
        assertThat(client.runQuery("COMMIT")).isEqualTo(aborts ? ABORTED : COMMITTED);
    }

    @Test
    void changeBetweenManyLockedRowsAbortsNobody() {
        client.runQuery("BEGIN; SELECT count(*) FROM (SELECT FROM wide WHERE id % 2 = 1 FOR UPDATE) s");
        observer.runQuery("UPDATE wide SET v = 2 WHERE id = 2");
        assertThat(client.runQuery("COMMIT")).isEqualTo(COMMITTED);
    }

    @Test
    void locksAfterFlushInAtomicMode() {
        client.runQuery("SET tidemark.pipeline_mode = atomic");
        client.addStatements(LOCK_FIRST_ROW).addMessage('H').readUntil('C');
        assertThat(observer.queryRow(LIST_UNLOCKED)).isEqualTo("1 2");
        assertThat(client.sync()).isEqualTo("Z(I)");
        assertThat(observer.queryRow(LIST_UNLOCKED)).isEqualTo("0 1 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(v) FROM t FOR UPDATE",
                "SELECT DISTINCT v FROM t FOR SHARE",
                "SELECT id FROM t UNION SELECT id FROM keyless FOR UPDATE",
                "SELECT FROM stored_counts FOR UPDATE",
                "SELECT FROM (SELECT id, row_number() OVER () FROM t) s FOR UPDATE OF s",
                "WITH w AS (SELECT id FROM t) SELECT FROM w FOR UPDATE OF w",
                "SELECT FROM t JOIN stored_pairs USING (id) FOR UPDATE",
                "SELECT FROM (SELECT id FROM t LIMIT 1) s FOR UPDATE SKIP LOCKED",
                "SELECT FROM keyless k WHERE NOT EXISTS (SELECT FROM t WHERE t.id = k.id FOR UPDATE)",
                "SELECT FROM t FOR UPDATE AS OF 1",
                "SUBSCRIBE (SELECT id FROM t FOR UPDATE)",
                "CREATE TABLE copied AS SELECT id FROM t FOR UPDATE"
            })
    void refusesClauseThatCannotLockItsRows(String statement) {
        assertThat(client.runQuery(statement)).isEqualTo("E(0A000) Z(I)");
    }

    @Test
    void refusesLockInReadOnlyTransactionAndOfUnknownRelation() {
        assertThat(client.runQuery("BEGIN READ ONLY; SELECT FROM t FOR UPDATE")).endsWith("E(25006) Z(E)");
        assertThat(observer.runQuery("SELECT FROM t FOR UPDATE OF missing")).isEqualTo("E(42P01) Z(I)");
    }

    /** Each worker counts a job before its COMMIT, as it would perform it. */
    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM jobs WHERE id = ?", "UPDATE jobs SET is_done = true WHERE id = ?"})
    void queueExecutesEachJobOnce(String completion) throws Exception {
        int jobCount = 400;
        client.runQuery(
                "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, is_done boolean DEFAULT false);"
                        + "INSERT INTO jobs SELECT generate_series(1, " + jobCount + ")");
        Queue<Integer> executedIds = new ConcurrentLinkedQueue<>();
        List<Callable<Integer>> workers = IntStream.range(0, 16)
                .<Callable<Integer>>mapToObj(index -> () -> runWorker(index % NODE_COUNT + 1, completion, executedIds))
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            int committedCount = 0;
            for (Future<Integer> worker : executor.invokeAll(workers)) {
                committedCount += worker.get();
            }
            assertThat(committedCount).isEqualTo(jobCount);
        }
        assertThat(executedIds).hasSize(jobCount).doesNotHaveDuplicates();
    }

    private static String beginRequest() {
        return BEGIN + "SET LOCAL tidemark.request_id = '" + UUID.randomUUID() + "';";
    }

    /** Returns the number of jobs that it has committed. */
    private int runWorker(int nodeId, String completion, Queue<Integer> executedIds) throws SQLException {
        try (Connection connection = cluster.connect(nodeId);
                Statement statement = connection.createStatement();
                PreparedStatement claim = connection.prepareStatement(
                        "SELECT id FROM jobs WHERE NOT is_done ORDER BY id LIMIT ? FOR UPDATE SKIP LOCKED");
                PreparedStatement finish = connection.prepareStatement(completion)) {
            statement.execute("SET tidemark.pipeline_mode = atomic");
            connection.setAutoCommit(false);
            claim.setInt(1, 1);
            for (int count = 0; ; count++) {
                try (ResultSet job = claim.executeQuery()) {
                    if (!job.next()) {
                        connection.rollback();
                        return count;
                    }
                    executedIds.add(job.getInt(1));
                    finish.setInt(1, job.getInt(1));
                }
                finish.executeUpdate();
                connection.commit();
            }
        }
    }

    /** Waits until a session of the observer's gateway waits for a row lock. */
    private void awaitLockWait() {
        try (WireClient monitor = connect(2)) {
            await().until(() -> monitor.queryRow(
                            "SELECT count(*) FROM tidemark.statements WHERE phase = 'waiting_for_lock'")
                    .equals("1"));
        }
    }
}
