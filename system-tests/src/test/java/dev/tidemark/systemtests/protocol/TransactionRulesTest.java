package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row of the table in the transactions manual, and the faults that users of similar systems have reported. */
class TransactionRulesTest extends ProtocolFixture {
    private static final String DUPLICATE = formatInsert(0);
    private static final String FAILING_UPDATE = "UPDATE t SET v = 1 / v";

    @Test
    void commitsBlindWritesAtOneTimestamp() {
        client.runPipeline(formatInsert(1), formatInsert(2));
        assertThat(readTable("AS OF " + client.getCommitTimestamp())).isEqualTo("0=0 1=0 2=0");
        assertThat(readTable("AS OF " + (client.getCommitTimestamp() - 1))).isEqualTo("0=0");
    }

    @Test
    void rollsBackBlindWritesAndSkipsToSync() {
        assertThat(client.runPipeline(formatInsert(1), formatInsert(2), DUPLICATE, INCREMENT))
                .isEqualTo("C(INSERT 0 1) C(INSERT 0 1) E(23505) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void commitsReadDependentWriteBeforeItsCommandComplete() {
        client.addStatements(INCREMENT, formatInsert(1)).addMessage('H').readUntil('C');
        assertThat(readTable()).isEqualTo("0=1");
        assertThat(client.runPipeline(DUPLICATE)).isEqualTo("C(INSERT 0 1) E(23505) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    /** The empty statements make parsing take longer than the timeout. */
    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK TO a", "ROLLBACK", "COMMIT"})
    void timeoutOfAFailedSavepointDoesNotFailTheRollback(String command) {
        assertThat(client.runQuery("BEGIN; SAVEPOINT a; SET LOCAL statement_timeout = 1; SELECT 1 / id FROM t"))
                .endsWith("Z(E)");
        assertThat(client.runQuery(";".repeat(300_000) + command)).startsWith("C(ROLLBACK) Z(");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsEarlierBlindWriteWithReadDependentWrite(boolean flushAfterBlindWrite) {
        client.runQuery("SET tidemark.report_commits = on");
        client.addStatements(formatInsert(1));
        if (flushAfterBlindWrite) {
            client.addMessage('H');
        }
        assertThat(client.runPipeline("UPDATE t SET v = 5", formatInsert(2), DUPLICATE))
                .contains("N(01000) C(UPDATE 2) C(INSERT 0 1) E(23505)");
        List<Long> timestamps = listReportedCommits();
        assertThat(timestamps).hasSize(2);
        assertThat(timestamps.getLast()).isGreaterThan(timestamps.getFirst());
        assertThat(client.getLastMessage())
                .contains(
                        "statement 1 at timestamp " + timestamps.getFirst(),
                        "statement 2 at timestamp " + timestamps.getLast());
        assertThat(readTable("AS OF " + timestamps.getFirst())).isEqualTo("0=0 1=0");
        assertThat(readTable()).isEqualTo("0=5 1=5");
    }

    @Test
    void writesNothingIfBlindOrReadDependentWriteFails() {
        assertThat(client.runPipeline(DUPLICATE, INCREMENT)).isEqualTo("E(23505) Z(I)");
        assertThat(client.runPipeline(formatInsert(1), FAILING_UPDATE)).isEqualTo("C(INSERT 0 1) E(22012) Z(I)");
        client.addStatements(formatInsert(1)).addMessage('H');
        assertThat(client.runPipeline(FAILING_UPDATE)).isEqualTo("C(INSERT 0 1) E(22012) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    /** With 20,000 rows, a write is staged. */
    @ParameterizedTest
    @CsvSource({"1, 20000", "20000, 1", "20000, 20000"})
    void givesLargeWritesOfSplitPipelineTimestampsOfTheirOwn(int insertedCount, int updatedCount) {
        String name = "split_" + insertedCount + "_" + updatedCount;
        observer.runQuery("""
                CREATE TABLE %1$s (id int PRIMARY KEY, v int); CREATE INDEX ON %1$s (v);
                CREATE MATERIALIZED VIEW %1$s_total AS SELECT sum(v) AS total FROM %1$s;
                INSERT INTO %1$s SELECT -n, 0 FROM generate_series(1, %2$d) AS n""".formatted(name, updatedCount - 1));
        client.runQuery("SET tidemark.report_commits = on");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(client.runPipeline(
                            "SET tidemark.request_id = '" + name + "'",
                            "INSERT INTO " + name + " SELECT n, 1 FROM generate_series(1, " + insertedCount + ") AS n",
                            "UPDATE " + name + " SET v = v + 2 WHERE id <= 1"))
                    .contains("C(UPDATE " + updatedCount + ")");
            long timestamp = listReportedCommits().getFirst();
            assertThat(listReportedCommits()).containsExactly(timestamp, timestamp + 1);

            String query =
                    "SELECT sum(v), (SELECT total FROM %1$s_total), (SELECT count(*) FROM %1$s WHERE v = 3) FROM %1$s AS OF "
                            .formatted(name);
            int total = insertedCount + 2 * updatedCount;
            assertThat(observer.queryRow(query + timestamp)).isEqualTo(insertedCount + "," + insertedCount + ",0");
            assertThat(observer.queryRow(query + (timestamp + 1))).isEqualTo(total + "," + total + ",1");
        }
    }

    @Test
    void writesNothingIfLargeReadDependentWriteRepeatsKeyOfBlindWrite() {
        assertThat(client.runPipeline(
                        formatInsert(19_999),
                        "INSERT INTO t SELECT n, v FROM t, generate_series(1, 20000) AS n WHERE id = 0"))
                .endsWith("E(23505) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void refusesReadDependentWriteInExplicitTransaction() {
        assertThat(client.runPipeline("BEGIN", formatInsert(1), INCREMENT)).endsWith("E(25001) Z(E)");
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(ROLLBACK) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void commitsExplicitTransactionAtOneTimestamp() {
        client.runPipeline("BEGIN", formatInsert(1), "SAVEPOINT a", formatInsert(9), DUPLICATE);
        client.runPipeline("ROLLBACK TO a", formatInsert(2));
        assertThat(client.queryRow("SELECT count(*) FROM t")).isEqualTo("3");
        assertThat(readTable()).isEqualTo("0=0");
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(readTable("AS OF " + (client.getCommitTimestamp() - 1))).isEqualTo("0=0");
        assertThat(readTable()).isEqualTo("0=0 1=0 2=0");
    }

    @Test
    void validatesReadsOfTransactionThatWrites() {
        client.runQuery("BEGIN; SELECT v FROM t WHERE id = 0");
        observer.runQuery(INCREMENT);
        assertThat(client.queryRow("SELECT v FROM t WHERE id = 0")).isEqualTo("0");
        client.runQuery(formatInsert(1));
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void failsCommitIfBufferedKeyWasTaken() {
        client.runQuery("BEGIN;" + formatInsert(1));
        observer.runQuery(formatInsert(1));
        assertThat(client.runPipeline(formatInsert(2), "COMMIT"))
                .matches("(C\\(INSERT 0 1\\) )?E\\((23505|40001)\\) Z\\(I\\)");
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void showsEarlierStatementsToLaterOnes(String mode) {
        client.runQuery("SET tidemark.pipeline_mode = " + mode);
        String sum = "SELECT sum(v) FROM t";
        assertThat(client.runPipeline(
                        sum, INCREMENT, sum, "INSERT INTO t VALUES (1, 10)", sum, "UPDATE t SET v = v * 2", sum))
                .containsSubsequence("D(0)", "D(1)", "D(11)", "C(UPDATE 2)", "D(22)");
        assertThat(readTable()).isEqualTo("0=2 1=20");
    }

    @Test
    void doesNotCommitAtExecute() {
        client.addStatements(formatInsert(1)).addMessage('H').readUntil('C');
        assertThat(readTable()).isEqualTo("0=0");
        client.sync();
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @Test
    void syntaxErrorRunsNoStatementOfItsQueryString() {
        assertThat(client.runQuery(formatInsert(1) + "; COMMIT; UPDATE t SET v = 1; SELEKT"))
                .isEqualTo("E(42601) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void honorsCommitAndRollbackInImplicitTransaction() {
        client.runPipeline(
                formatInsert(1),
                "COMMIT",
                formatInsert(2),
                "ROLLBACK",
                formatInsert(3),
                "COMMIT",
                formatInsert(4),
                DUPLICATE);
        assertThat(readTable()).isEqualTo("0=0 1=0 3=0");
    }

    @Test
    void doesNotLimitWriteByRowLimit() {
        client.runPipeline(formatInsert(1), formatInsert(2));
        assertThat(client.addParse("", "UPDATE t SET v = 7 RETURNING v")
                        .addBind("", "")
                        .addExecute("", 1)
                        .addExecute("", 0)
                        .sync())
                .isEqualTo("1 2 D(7) s D(7) D(7) C(UPDATE 3) Z(I)");
        assertThat(client.addParse("", "UPDATE t SET v = 8")
                        .addBind("", "")
                        .addExecute("", 1)
                        .sync())
                .isEqualTo("1 2 C(UPDATE 3) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void returnsFirstResultsForResubmittedPipeline(String mode) {
        String[] pipeline = {
            "SET tidemark.pipeline_mode = " + mode,
            "SET tidemark.request_id = 'again-" + mode + "'",
            formatInsert(1),
            INCREMENT + " RETURNING v",
            INCREMENT + " RETURNING v",
            formatInsert(2)
        };
        String first = client.runPipeline(pipeline);
        try (WireClient other = connect(3)) {
            assertThat(other.runPipeline(pipeline)).isEqualTo(first).contains("D(1)", "D(2)");
            assertThat(other.getCommitTimestamp()).isEqualTo(client.getCommitTimestamp());
        }
        assertThat(readTable()).isEqualTo("0=2 1=0 2=0");
    }

    @Test
    void returnsFirstOutcomeForResubmittedCopy() {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.runQuery("SET tidemark.request_id = 'copy'");
            assertThat(client.addMessage('Q', "COPY t FROM STDIN")
                            .addCopyData("1\t1\n2\t2\n")
                            .addMessage('c')
                            .readUntilReady())
                    .isEqualTo("G C(COPY 2) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=0 1=1 2=2");
    }

    @Test
    void returnsFirstResultsForResubmittedTransactionBlock() {
        List<Long> timestamps = new ArrayList<>();
        for (int attempt = 0; attempt < 2; attempt++) {
            client.runQuery("BEGIN; SET tidemark.request_id = 'block'");
            assertThat(client.runQuery(formatInsert(1) + " RETURNING id")).endsWith("D(1) C(INSERT 0 1) Z(T)");
            assertThat(client.addMessage('Q', "COPY t FROM STDIN")
                            .addCopyData("2\t2\n3\t3\n")
                            .addMessage('c')
                            .readUntilReady())
                    .isEqualTo("G C(COPY 2) Z(T)");
            assertThat(client.queryRow("SELECT count(*) FROM t")).isEqualTo("4");
            assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
            timestamps.add(client.getCommitTimestamp());
        }
        assertThat(timestamps).containsOnly(timestamps.getFirst());
        assertThat(readTable()).isEqualTo("0=0 1=0 2=2 3=3");
    }

    @Test
    void returnsFirstOutcomeForResubmittedCopyInTransactionBlock() {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.runQuery("BEGIN; SET tidemark.request_id = 'copy-in-block'");
            assertThat(client.addMessage('Q', "COPY t FROM STDIN")
                            .addCopyData("1\t1\n2\t2\n")
                            .addMessage('c')
                            .readUntilReady())
                    .isEqualTo("G C(COPY 2) Z(T)");
            assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=0 1=1 2=2");
    }

    @Test
    void writesNothingWhenResubmittedTransactionBlockDiffers() {
        client.runPipeline("SET tidemark.request_id = 'differs'", formatInsert(1), formatInsert(2));

        client.runQuery("BEGIN; SET tidemark.request_id = 'differs'");
        client.runQuery(formatInsert(1));
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(TM002) Z(I)");

        client.runQuery("BEGIN; SET tidemark.request_id = 'differs'");
        client.runQuery(formatInsert(1));
        client.runQuery(formatInsert(2));
        assertThat(client.runQuery("SET tidemark.request_id = 'renamed'")).isEqualTo("E(25001) Z(E)");
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(ROLLBACK) Z(I)");
        assertThat(readTable()).isEqualTo("0=0 1=0 2=0");
    }

    /** The ids of the pipeline span three outcome rows. */
    @Test
    void looksUpEveryTransactionOfLongPipeline() {
        List<String> pipeline = new ArrayList<>(List.of("SET tidemark.request_id = 'long'"));
        pipeline.addAll(Collections.nCopies(130, INCREMENT + " RETURNING v"));
        String first = client.runPipeline(pipeline.toArray(String[]::new));

        for (int number : List.of(1, 2, 64, 65, 66, 129, 130)) {
            String id = number == 1 ? "long" : "long/" + number;
            String timestamp = observer.queryRow("SELECT commit_timestamp FROM tidemark.outcome('" + id + "')");
            assertThat(observer.queryRow("SELECT v FROM t AS OF " + timestamp)).isEqualTo(Integer.toString(number));
        }
        assertThat(observer.queryRow("SELECT status FROM tidemark.outcome('long/131')"))
                .isEqualTo("not_committed");
        assertThat(client.runPipeline(pipeline.toArray(String[]::new))).isEqualTo(first);
        assertThat(client.runPipeline("SET tidemark.request_id = 'long/7'", INCREMENT + " RETURNING v"))
                .isEqualTo("E(22023) Z(I)");
        assertThat(readTable()).isEqualTo("0=130");
    }

    @Test
    void looksUpOutcomeAndFencesUnknownId() {
        client.runPipeline("SET tidemark.request_id = 'known'", INCREMENT);
        assertThat(observer.queryRow("SELECT status, commit_timestamp, row_count FROM tidemark.outcome('known')"))
                .isEqualTo("committed," + client.getCommitTimestamp() + ",1");
        assertThat(observer.queryRow("SELECT status FROM tidemark.outcome('late')"))
                .isEqualTo("not_committed");
        assertThat(client.runPipeline("SET tidemark.request_id = 'late'", INCREMENT))
                .isEqualTo("C(SET) E(55000) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void listsOutcomesOfSessionAndFencesIt() {
        client.runPipeline(INCREMENT, INCREMENT);
        String query = "SELECT count(*), max(commit_timestamp) FROM tidemark.session_outcomes('"
                + client.getParameter("tidemark.session_id") + "')";
        assertThat(client.queryRow(query)).isEqualTo("2," + client.getCommitTimestamp());
        client.runQuery(INCREMENT);
        assertThat(observer.queryRow(query)).isEqualTo("3," + client.getCommitTimestamp());
        assertThat(client.runQuery(INCREMENT)).isEqualTo("E(55000) EOF");
    }

    @Test
    void countsEachRowOnceAcrossRacingDeletes() {
        for (int round = 0; round < 50; round++) {
            observer.runQuery("INSERT INTO t SELECT i, 0 FROM generate_series(1, 5) i");
            client.addMessage('Q', "DELETE FROM t WHERE id > 0").send();
            String second = observer.runQuery("DELETE FROM t WHERE id > 0");
            assertThat(List.of(client.readUntilReady(), second))
                    .containsExactlyInAnyOrder("C(DELETE 5) Z(I)", "C(DELETE 0) Z(I)");
        }
    }

    @Test
    void ordersZeroRowDeleteAgainstMatchingInsert() {
        for (int id = 1; id <= 100; id++) {
            client.addMessage('Q', "DELETE FROM t WHERE v = " + id).send();
            observer.runQuery("INSERT INTO t VALUES (" + id + ", " + id + ")");
            String deletion = client.readUntilReady();
            assertThat(deletion)
                    .isEqualTo(
                            client.getCommitTimestamp() > observer.getCommitTimestamp()
                                    ? "C(DELETE 1) Z(I)"
                                    : "C(DELETE 0) Z(I)");
        }
    }

    @Test
    void cancelsLargeWriteFromOtherGatewayWithoutEffect() {
        client.addMessage('Q', "INSERT INTO t SELECT i, 0 FROM generate_series(1, 1000000000) i")
                .send();
        String sessionId = client.getParameter("tidemark.session_id");
        TestCluster.waitUntil(
                "the write stages chunks",
                () -> observer.queryRow(
                                "SELECT count(*) FROM tidemark.statements WHERE staged_chunks > 0 AND session_id = '"
                                        + sessionId + "'")
                        .equals("1"));
        assertThat(observer.queryRow("SELECT * FROM tidemark.cancel_statement('" + sessionId + "')"))
                .isEqualTo("t");
        assertThat(client.readUntilReady()).isEqualTo("E(57014) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void describesClusterInSystemViews() {
        assertThat(
                        client.queryRow(
                                "SELECT count(*), count(*) FILTER (WHERE live), count(*) FILTER (WHERE log_leader) FROM tidemark.nodes"))
                .isEqualTo("3,3,1");
        assertThat(
                        client.queryRow(
                                "SELECT count(*) / count(DISTINCT partition_id), min(state), max(state) FROM tidemark.partitions"))
                .isEqualTo("3,serving,serving");
        for (int round = 0; round < 200; round++) {
            client.addMessage('Q', INCREMENT).send();
            observer.runQuery(INCREMENT);
            client.readUntilReady();
        }
        assertThat(client.queryRow(
                        "SELECT table_name, key FROM tidemark.contended_keys ORDER BY conflict_count DESC LIMIT 1"))
                .isEqualTo("t,0");
    }
}
