package dev.tidemark.systemtests.protocol;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidemark.gateway.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resubmissions that are incomplete, chained or framed differently, and what a look-up says about them. */
class ResubmissionTest extends ProtocolFixture {
    /** No outcome retains its row. */
    private static final String LARGE_INCREMENT = INCREMENT + " RETURNING repeat('x', 1100000)";

    private static final String ATOMIC_MODE = "SET tidemark.pipeline_mode = atomic";

    private static final String UPDATE_ALL = "UPDATE t SET v = v + 1";

    private String id;
    private String setId;

    @BeforeEach
    void createId() {
        id = UUID.randomUUID().toString();
        setId = "SET LOCAL tidemark.request_id = '" + id + "'";
    }

    @Test
    void runsRestOfPipelineBeforeReportingMissingRows() {
        client.runPipeline(setId, LARGE_INCREMENT);
        for (int attempt = 0; attempt < 2; attempt++) {
            client.addStatements(setId, LARGE_INCREMENT).addParse("skipped", "SELECT 1");
            assertThat(client.runPipeline(formatInsert(1), "SELECT v FROM t", INCREMENT))
                    .isEqualTo("C(SET) E(TM001) Z(I)");
            assertThat(readTable()).isEqualTo("0=2 1=0");
        }
    }

    @Test
    void reportsCommitsOfRestOfPipeline() {
        client.runPipeline(setId, LARGE_INCREMENT);
        client.runQuery("SET tidemark.report_commits = on");
        assertThat(client.runPipeline(setId, LARGE_INCREMENT, INCREMENT, formatInsert(1)))
                .isEqualTo("C(SET) N(00000) N(00000) N(00000) E(TM001) Z(I)");
    }

    /** A driver sends Sync after the second write, as psycopg does if its application raises an exception. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            split  | INSERT INTO t VALUES (1, 0)                | INSERT INTO t VALUES (3, 0)
            split  | INSERT INTO t VALUES (1, 0)                | INSERT INTO t VALUES (3, 0); UPDATE t SET v = 1
            split  | INSERT INTO t VALUES (1, 0)                | INSERT INTO t VALUES (3, 0); SELECT 1
            split  | INSERT INTO t VALUES (1, 0)                | BEGIN; INSERT INTO t VALUES (3, 0); COMMIT
            atomic | UPDATE t SET v = 1 RETURNING v             | DELETE FROM t
            atomic | CREATE TABLE receipts AS TABLE t           | DELETE FROM t
            split  | INSERT INTO t SELECT 1, 0 FROM t           | INSERT INTO t VALUES (3, 0)
            atomic | SET CONSTRAINTS ALL DEFERRED               | INSERT INTO t VALUES (3, 0)
            """)
    void neverReportsARequestAsCommittedThatADriverHasSplit(String mode, String firstWrite, String rest) {
        client.runQuery("SET tidemark.pipeline_mode = " + mode);
        String prefix = setId + ";" + firstWrite + ";" + formatInsert(2);
        assertThat(client.runQuery(prefix)).endsWith("C(INSERT 0 1) Z(I)");
        String table = readTable();

        assertThat(client.runQuery(prefix + ";" + rest)).contains("E(TM004)");
        assertThat(client.getLastMessage())
                .contains("only the writes before statement " + (rest.startsWith("BEGIN") ? 5 : 4) + " of")
                .doesNotContain("skipped");
        client.runQuery("ROLLBACK");
        assertThat(client.runQuery(setId + ";" + firstWrite + ";" + formatInsert(4) + ";" + rest))
                .contains("E(TM002)");
        assertThat(readTable()).isEqualTo(table);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CREATE TABLE drafts (id int)", "CREATE TABLE copies AS TABLE t", "COMMENT ON TABLE t IS 'split'"
            })
    void neverReportsARequestAsCommittedThatADriverHasSplitAfterItsDdl(String ddl) {
        client.runQuery(ATOMIC_MODE);
        assertThat(client.runPipeline(setId, ddl)).doesNotContain("SET) E(");

        assertThat(client.runPipeline(setId, ddl, formatInsert(1))).endsWith("E(TM004) Z(I)");
        assertThat(client.getLastMessage()).contains("only the writes before statement 3 of");
        assertThat(readTable()).isEqualTo("0=0");
    }

    /** The session call needs the earlier result, so the server must report the error before it has seen the last write. */
    @Test
    void neverReportsASplitRequestAsCommittedBeforeItsLastWrite() throws Exception {
        client.runQuery(ATOMIC_MODE);
        String prefix = setId + ";" + LARGE_INCREMENT + "; SELECT pg_advisory_xact_lock(1)";
        assertThat(client.runQuery(prefix)).endsWith("C(SELECT 1) Z(I)");

        String response = client.runQuery(prefix + ";" + formatInsert(1));

        expectFailure("K1180", () -> assertThat(response).contains("E(TM004)"));
    }

    @Test
    void blockWithAFurtherWriteIsAnotherRequest() {
        String block = "BEGIN;" + setId + ";" + formatInsert(1);
        client.runQuery(block + "; COMMIT");

        assertThat(client.runQuery(block + ";" + formatInsert(2) + "; COMMIT")).contains("E(TM002)");
    }

    @Test
    void reportsCommitAndFailureOfRest() {
        client.runPipeline(setId, LARGE_INCREMENT);
        assertThat(client.runPipeline(setId, LARGE_INCREMENT, formatInsert(0))).isEqualTo("C(SET) E(TM004) Z(I)");
        assertThat(client.getLastMessage())
                .contains(
                        "is already committed", "SQLSTATE 23505", "committed earlier in this pipeline: statement 2 at");
    }

    @Test
    void tellsClientThatWaitsAtFlushWhatDidNotRun() {
        client.runPipeline(setId, LARGE_INCREMENT);
        assertThat(client.addStatements(setId, LARGE_INCREMENT).addMessage('H').readUntil('E'))
                .endsWith("E(TM001)");
        assertThat(client.runPipeline(INCREMENT)).isEqualTo("E(TM004) Z(I)");
        assertThat(client.runPipeline(setId, LARGE_INCREMENT, "BEGIN", formatInsert(1)))
                .isEqualTo("C(SET) E(TM004) Z(E)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void runsRestOfPipelineAfterAnUndoneWriteWhoseRowsAreMissing() {
        client.runQuery(ATOMIC_MODE);
        Function<String, String> submission = lastWrite -> client.runPipeline(
                "BEGIN", setId, "SAVEPOINT a", INCREMENT + " RETURNING v", "ROLLBACK TO a", lastWrite, "COMMIT");
        assertThat(submission.apply(formatInsert(1))).endsWith("C(COMMIT) Z(I)");
        assertThat(submission.apply(formatInsert(1))).isEqualTo("C(BEGIN) C(SET) C(SAVEPOINT) E(TM001) Z(I)");
        assertThat(submission.apply(formatInsert(2))).startsWith("C(BEGIN) C(SET) C(SAVEPOINT) E(TM002) Z(");
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @Test
    void answersQueryThatFirstSubmissionSentSeparately() {
        client.runQuery(ATOMIC_MODE);
        List<String> block = List.of("BEGIN", setId, INCREMENT, "SELECT v FROM t", "COMMIT");
        block.forEach(client::runQuery);
        assertThat(client.runQuery(String.join(";", block))).endsWith("C(UPDATE 1) T D(1) C(SELECT 1) C(COMMIT) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void replaysWriteWhoseSecondEvaluationFails() {
        client.runQuery("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents VALUES (1, '')");
        for (WireClient session : List.of(client, observer)) {
            assertThat(session.runPipeline(
                            setId, "UPDATE documents SET body = body || repeat('x', 2500000) WHERE id = 1"))
                    .isEqualTo("C(SET) C(UPDATE 1) Z(I)");
        }
    }

    @Test
    void recordsChainedBlockWhoseOnlyWriteFailed() {
        for (WireClient session : List.of(client, observer)) {
            session.runQuery(ATOMIC_MODE + "; BEGIN;" + setId + "; SAVEPOINT a");
            assertThat(session.runQuery("INSERT INTO t VALUES (1, NULL)")).isEqualTo("E(23502) Z(E)");
            assertThat(session.runQuery("ROLLBACK TO a; COMMIT AND CHAIN;" + INCREMENT + "; COMMIT"))
                    .doesNotContain("E(");
        }
        assertThat(observer.queryRow("SELECT status, row_counts FROM tidemark.outcome('" + id + "')"))
                .isEqualTo("committed,{0,1}");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; %s; SAVEPOINT s; %s; ROLLBACK TO s; COMMIT AND CHAIN",
                "%s; DELETE FROM t WHERE id < 0; BEGIN; %s; ROLLBACK; BEGIN",
                ATOMIC_MODE
                        + "; %s; DELETE FROM t WHERE id < 0; COMMIT; %s; INSERT INTO t VALUES (1, 1); ROLLBACK; BEGIN",
                "BEGIN; %s; %s; ROLLBACK AND CHAIN"
            })
    void resumesRequestAfterBlockWhoseWritesWereUndone(String undoneBlockFormat) {
        String prefix =
                undoneBlockFormat.formatted(setId, formatInsert(9)) + ";" + formatInsert(1) + "; COMMIT AND CHAIN";
        assertThat(client.runQuery(prefix)).doesNotContain("E(");
        client.runQuery("ROLLBACK");
        String response = client.runQuery(prefix + ";" + formatInsert(2) + "; COMMIT");
        client.runQuery("ROLLBACK");
        assertThat(response).doesNotContain("E(");
        assertThat(readTable()).isEqualTo("0=0 1=0 2=0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE yards (id int)",
                "CREATE TABLE yard_copies AS SELECT * FROM t",
                "DROP TABLE IF EXISTS missing",
                "INSERT INTO t VALUES (8, 0); CREATE TABLE gates (id int)"
            })
    void resumesRequestWithDefinitionAfterUndoneBlock(String definition) {
        String prefix = setId + ";" + INCREMENT + "; BEGIN;" + formatInsert(9) + "; ROLLBACK;";
        assertThat(client.runQuery(prefix + definition)).doesNotContain("E(");
        assertThat(client.runQuery(prefix + definition + ";" + INCREMENT)).doesNotContain("E(");
        assertThat(client.runQuery(prefix + "CREATE TABLE others (id int)")).endsWith("E(TM002) Z(I)");
        assertThat(readTable()).startsWith("0=2").doesNotContain("9=");
    }

    /** The arguments of each format are an insert, a failing insert and an update. A bar separates two pipelines. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "%2$s",
                "%1$s; %3$s; %2$s; %1$s",
                "%1$s | %3$s; %2$s",
                "%3$s | %2$s",
                "%1$s; SELECT 1; %3$s; SELECT 1 / (id - id) FROM t",
                "%1$s; %3$s; ROLLBACK AND CHAIN; %3$s; %2$s"
            })
    void resumesRequestAfterBlockThatFailedInThePipelineOfItsCommit(String format) {
        client.runQuery(ATOMIC_MODE);
        List<String> request = Splitter.on('|')
                .splitToList("BEGIN;" + setId + "|" + format.formatted(formatInsert(9), formatInsert(0), UPDATE_ALL)
                        + "; COMMIT | ROLLBACK AND CHAIN;" + UPDATE_ALL + "| COMMIT");
        List<String> responses = request.stream().map(client::runQuery).toList();
        assertThat(responses.get(responses.size() - 3)).endsWith("Z(E)");
        assertThat(request.stream().map(client::runQuery).toList()).isEqualTo(responses);
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void numberedIdCanBeLookedUpButNotAssigned() {
        client.runPipeline(setId, INCREMENT, INCREMENT);
        for (String numberedId : List.of(id + "/2", id + "/3")) {
            assertThat(observer.runPipeline("SET LOCAL tidemark.request_id = '" + numberedId + "'", INCREMENT))
                    .isEqualTo("E(22023) Z(I)");
        }
        assertThat(client.queryRow("SELECT status FROM tidemark.outcome('" + id + "/2')"))
                .isEqualTo("committed");
        assertThat(client.queryRow("SELECT transaction_count FROM tidemark.outcome('" + id + "')"))
                .isEqualTo("2");
        assertThat(readTable()).isEqualTo("0=2");
    }

    /** The first argument of each format inserts a row, and the second updates all rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "%1$s; %2$s; ROLLBACK AND CHAIN; %2$s",
                "%2$s; ROLLBACK AND CHAIN; %1$s; %2$s; ROLLBACK AND CHAIN; %1$s; %2$s",
                "%2$s; ROLLBACK AND CHAIN; %1$s; %2$s; ROLLBACK AND CHAIN; SAVEPOINT a; %2$s; %2$s; ROLLBACK TO a; %2$s",
                "%1$s; %2$s; ROLLBACK; BEGIN; %3$s; %2$s"
            })
    void undoneWriteKeepsItsRowCountBeforeAnEqualCommittedOne(String format) {
        client.runQuery(ATOMIC_MODE);
        String request = "BEGIN;" + setId + ";" + format.formatted(formatInsert(9), UPDATE_ALL, setId) + "; COMMIT";
        String first = client.runQuery(request);
        String table = readTable();
        assertThat(client.runQuery(request)).isEqualTo(first).doesNotContain("E(");
        assertThat(readTable()).isEqualTo(table).startsWith("0=1");
    }

    @Test
    void resubmissionWithoutUndoneBlockNeverGetsItsRowCount() {
        String begin = "BEGIN;" + setId + ";" + UPDATE_ALL;
        client.runQuery(ATOMIC_MODE);
        assertThat(client.runQuery(begin + "; ROLLBACK AND CHAIN")).contains("C(UPDATE 1)");
        observer.runQuery(formatInsert(1));
        client.runQuery(UPDATE_ALL + "; COMMIT");

        assertThat(client.runQuery(begin + "; COMMIT")).endsWith("C(UPDATE 2) C(COMMIT) Z(I)");
        for (String rest : List.of("", "; SELECT 1", "; SAVEPOINT a; SET LOCAL test.delay = 0")) {
            assertThat(client.runQuery(begin + rest)).isEqualTo("C(BEGIN) C(SET) E(TM001) Z(E)");
            assertThat(client.runQuery("ROLLBACK AND CHAIN;" + UPDATE_ALL + "; COMMIT"))
                    .isEqualTo("C(ROLLBACK) C(UPDATE 2) C(COMMIT) Z(I)");
        }
        assertThat(client.runQuery(begin)).endsWith("E(TM001) Z(E)");
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(ROLLBACK) Z(I)");
        String laterBlock = "; COMMIT AND CHAIN;" + formatInsert(2) + "; COMMIT";
        assertThat(client.runQuery(begin + laterBlock)).endsWith("E(TM004) Z(E)");
        assertThat(readTable()).isEqualTo("0=1 1=1");
        assertThat(client.runQuery("ROLLBACK AND CHAIN;" + UPDATE_ALL + laterBlock))
                .endsWith("C(UPDATE 2) C(COMMIT) C(INSERT 0 1) C(COMMIT) Z(I)");
        assertThat(readTable()).isEqualTo("0=1 1=1 2=0");
    }

    @Test
    void resubmissionNeedNotRepeatAnEarlierAttempt() {
        String attempt = "BEGIN;" + setId + ";" + formatInsert(0) + " RETURNING id";
        assertThat(client.runQuery(attempt)).endsWith("E(23505) Z(E)");
        observer.runQuery("DELETE FROM t");
        client.runQuery("ROLLBACK;" + attempt + "; COMMIT");
        assertThat(client.runQuery(attempt)).endsWith("D(0) C(INSERT 0 1) Z(T)");
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    }

    /** Few distinct statements make equal writes with different results common. */
    /** With {@code hasDistinctTexts}, no two blocks share a write, so that every result is determined. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void randomChainsReturnTheirFirstResults(boolean hasDistinctTexts) {
        List<String> statements = List.of(
                UPDATE_ALL,
                UPDATE_ALL,
                formatInsert(1),
                formatInsert(2),
                "DELETE FROM t WHERE id > 0",
                "SAVEPOINT a",
                "ROLLBACK TO a",
                "ROLLBACK AND CHAIN; SAVEPOINT a",
                "ROLLBACK AND CHAIN; SAVEPOINT a",
                "COMMIT AND CHAIN; SAVEPOINT a");
        Random random = new Random(193);
        client.runQuery(ATOMIC_MODE);
        for (int round = 0; round < 100; round++) {
            createId();
            List<String> request = new ArrayList<>();
            List<String> responses = new ArrayList<>();
            request.add("BEGIN;" + setId + "; SAVEPOINT a");
            while (responses.size() < request.size()) {
                responses.add(client.runQuery(request.getLast()));
                if (request.getLast().contains("CHAIN")) {
                    observer.runQuery(statements.get(2 + random.nextInt(3)));
                }
                if (responses.getLast().endsWith("Z(E)")) {
                    request.add(statements.get(6 + random.nextInt(2)));
                } else if (responses.getLast().endsWith("Z(T)")) {
                    long blockNumber = request.stream()
                            .filter(sent -> sent.contains("CHAIN"))
                            .count();
                    String statement = request.size() < 14
                            ? statements.get(random.nextInt(statements.size()))
                            : UPDATE_ALL + "; COMMIT";
                    request.add(
                            hasDistinctTexts ? statement.replaceFirst(" ", " /* " + blockNumber + " */ ") : statement);
                }
            }
            String table = readTable();
            for (int index = 0; index < request.size(); index++) {
                String response = client.runQuery(request.get(index));
                if (!hasDistinctTexts && response.equals("E(TM001) Z(E)") && isAmbiguous(request, responses, index)) {
                    client.runQuery("ROLLBACK");
                    break;
                }
                assertThat(response).as("%s at %d", request, index).isEqualTo(responses.get(index));
            }
            assertThat(readTable()).isEqualTo(table);
        }
    }

    /** Returns whether the write at {@code index} is rolled back with its block, and the next block that commits has it with another row count. */
    private static boolean isAmbiguous(List<String> request, List<String> responses, int index) {
        String write = request.get(index);
        boolean hasWrite = true;
        boolean isRolledBack = false;
        boolean differs = false;
        boolean differsAtSavepoint = false;
        for (int later = index + 1; later < request.size(); later++) {
            String statement = request.get(later);
            if (statement.startsWith("ROLLBACK AND CHAIN")) {
                isRolledBack = true;
                hasWrite = false;
                differsAtSavepoint = false;
            }
            differs = statement.startsWith("ROLLBACK") ? differsAtSavepoint : differs;
            differsAtSavepoint = statement.startsWith("SAVEPOINT") ? differs : differsAtSavepoint;
            differs |=
                    statement.startsWith(write) && !getTag(responses.get(later)).equals(getTag(responses.get(index)));
            hasWrite |= statement.matches("(INSERT|UPDATE|DELETE) .*");
            if (hasWrite && statement.contains("COMMIT")) {
                break;
            }
        }
        return isRolledBack && differs && responses.get(index).endsWith("Z(T)");
    }

    private static String getTag(String response) {
        return response.substring(0, response.indexOf(')'));
    }

    @Test
    void resumesRequestAfterFailedBlock() {
        for (WireClient session : List.of(client, observer)) {
            session.runQuery("BEGIN;" + setId);
            assertThat(session.runPipeline(formatInsert(1), formatInsert(0))).isEqualTo("C(INSERT 0 1) E(23505) Z(E)");
            assertThat(session.runPipeline("ROLLBACK AND CHAIN", formatInsert(1)))
                    .doesNotContain("E(");
            assertThat(session.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @Test
    void neverReportsWriteOfUndoneBlockAsCommitted() {
        String begin = "BEGIN;" + setId + ";";
        String returning = formatInsert(8) + " RETURNING v";
        client.runQuery(
                begin + formatInsert(9) + ";" + returning + "; ROLLBACK AND CHAIN;" + formatInsert(1) + "; COMMIT");
        assertThat(client.runQuery(begin + formatInsert(9) + ";" + formatInsert(1)))
                .doesNotContain("E(");
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(TM002) Z(I)");
        assertThat(client.runPipeline(setId, formatInsert(9))).endsWith("E(TM002) Z(I)");
        assertThat(client.runQuery(begin + returning)).endsWith("E(TM004) Z(E)");
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @Test
    void returnsTimeoutOfUndoneWriteUnlessItsRetrySucceeded() {
        String slowWrite = "INSERT INTO t SELECT 5, length(pg_sleep(current_setting('test.delay')::float8)::text)";
        for (String nextWrite : List.of(formatInsert(1), slowWrite)) {
            createId();
            String begin = "BEGIN;" + setId + "; SET LOCAL test.delay = 0; SAVEPOINT a;";
            String rest = "ROLLBACK TO a;" + nextWrite + "; COMMIT";
            client.runQuery(begin + "SET LOCAL test.delay = 600; SET LOCAL statement_timeout = 1000");
            assertThat(client.runQuery(slowWrite)).isEqualTo("E(57014) Z(E)");
            assertThat(client.runQuery(rest)).doesNotContain("E(");

            assertThat(observer.runQuery(begin + slowWrite))
                    .endsWith(nextWrite.equals(slowWrite) ? "C(INSERT 0 1) Z(T)" : "E(57014) Z(E)");
            assertThat(observer.runQuery(rest)).doesNotContain("E(");
        }
        assertThat(readTable()).isEqualTo("0=0 1=0 5=0");
    }

    /** 100 chunks exceed what a COPY receives before it runs. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void returnsErrorOfAbortedCopy(int chunkCount) {
        for (int attempt = 0; attempt < 3; attempt++) {
            client.runQuery("BEGIN;" + setId + "; SAVEPOINT a");
            client.addMessage('Q', "COPY t FROM STDIN");
            for (int chunk = 0; chunk < chunkCount; chunk++) {
                client.addCopyData((10 + chunk) + "\t0" + " ".repeat(64_000) + "\n");
            }
            assertThat((attempt < 2 ? client.addMessage('f', "aborted") : client.addMessage('c')).readUntilReady())
                    .endsWith("E(57014) Z(E)");
            assertThat(client.runQuery("ROLLBACK TO a;" + formatInsert(1) + "; COMMIT"))
                    .doesNotContain("E(");
        }
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @Test
    void answersAbortOfResubmittedLargeCopy() {
        for (boolean aborts : List.of(false, true)) {
            client.addMessage('Q', setId + "; COPY t FROM STDIN");
            for (int chunk = 0; chunk < 80; chunk++) {
                client.addCopyData((10 + chunk) + "\t0" + " ".repeat(64_000) + "\n");
            }
            assertThat((aborts ? client.addMessage('f', "aborted") : client.addMessage('c')).readUntilReady())
                    .endsWith(aborts ? "E(57014) Z(I)" : "C(COPY 80) Z(I)");
        }
        assertThat(client.queryRow("SELECT count(*) FROM t")).isEqualTo("81");
    }

    @Test
    void returnsErrorOfUndoneWriteThatHadNoPlan() {
        for (int attempt = 0; attempt < 3; attempt++) {
            if (attempt == 2) {
                client.runQuery("CREATE TABLE later (id int)");
            }
            client.runQuery("BEGIN;" + setId + "; SAVEPOINT a");
            assertThat(client.addParse("", "INSERT INTO later VALUES ($1)")
                            .addBind("", "", 7)
                            .addExecute("", 0)
                            .sync())
                    .endsWith("E(42P01) Z(E)");
            assertThat(client.runQuery("ROLLBACK TO a; INSERT INTO later VALUES (8)"))
                    .endsWith("E(42P01) Z(E)");
            assertThat(client.runQuery("ROLLBACK TO a;" + formatInsert(1) + "; COMMIT"))
                    .doesNotContain("E(");
        }
        assertThat(client.queryRow("SELECT count(*) FROM later")).isEqualTo("0");
    }

    @Test
    void returnsStoredRowsOnlyUnderTheirColumnNames() {
        client.runQuery("CREATE TABLE routes (id int, origin text, target text)");
        String insert = "INSERT INTO routes VALUES (1, 'Oslo', 'Rome') RETURNING ";
        String otherId = "SET LOCAL tidemark.request_id = 'other-" + id + "'";
        client.runPipeline(setId, formatInsert(1), insert + "*");
        client.runPipeline(otherId, insert + "target");
        client.runQuery("RESET tidemark.request_id; ALTER TABLE routes DROP COLUMN origin, ADD COLUMN driver text");

        assertThat(client.runPipeline(otherId, insert + "target")).isEqualTo("C(SET) D(Rome) C(INSERT 0 1) Z(I)");
        assertThat(client.runPipeline(setId, formatInsert(1), insert + "*"))
                .isEqualTo("C(SET) C(INSERT 0 1) E(TM001) Z(I)");
        assertThat(client.runPipeline("BEGIN", setId, formatInsert(1), insert + "*"))
                .endsWith("C(INSERT 0 1) E(TM001) Z(E)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void skippedStatementCallsNoSystemFunction(String mode) {
        client.runQuery("SET tidemark.pipeline_mode = " + mode);
        String terminate = "tidemark.terminate_session('" + observer.getParameter("tidemark.session_id") + "')";
        for (String call : List.of("tidemark.outcome('" + id + "')", terminate)) {
            for (String skipped :
                    List.of("SELECT * FROM ", "INSERT INTO t SELECT 7, 0 FROM ", "UPDATE t SET v = 1 FROM ")) {
                assertThat(client.runPipeline(formatInsert(0), skipped + call)).isEqualTo("E(23505) Z(I)");
                assertThat(client.runPipeline("BEGIN", formatInsert(0), skipped + call, "COMMIT"))
                        .endsWith("E(23505) Z(E)");
                client.runQuery("ROLLBACK");
            }
            assertThat(observer.runPipeline(setId, INCREMENT)).isEqualTo("C(SET) C(UPDATE 1) Z(I)");
        }
        assertThat(client.runPipeline(formatInsert(1), "SELECT * FROM " + terminate))
                .isEqualTo("C(INSERT 0 1) D(t) C(SELECT 1) Z(I)");
    }

    @Test
    void tellsFencedBlockOfChainFromFencedRequest() {
        client.runQuery("BEGIN;" + setId + ";" + formatInsert(1) + "; COMMIT AND CHAIN");
        observer.runQuery("SELECT * FROM tidemark.outcome('" + id + "')");
        assertThat(client.runQuery(formatInsert(2))).isEqualTo("E(TM004) Z(E)");
    }

    @Test
    void listsOnlyCompletedDefinitionsOfSession() {
        client.runQuery(formatInsert(1));
        assertThat(client.runQuery("CREATE UNIQUE INDEX ON t (v)")).isEqualTo("E(23505) Z(I)");
        client.runQuery("CREATE TABLE copied AS SELECT * FROM t");
        assertThat(observer.queryRow("SELECT array_agg(row_count ORDER BY sequence) FROM tidemark.session_outcomes('"
                        + client.getParameter("tidemark.session_id") + "')"))
                .isEqualTo("{1,2}");
    }

    @Test
    void returnsRowsOfStatementsBeforeAbortedOne() {
        client.runQuery(ATOMIC_MODE);
        String oversized = "INSERT INTO notes SELECT repeat('x', 5000000 + id::int) FROM t";
        client.runQuery("CREATE TABLE notes (body text)");
        String expected = "D(1) C(SELECT 1) D(1) C(UPDATE 1) E(54000)";
        assertThat(client.runPipeline("SELECT count(*) FROM t", INCREMENT + " RETURNING v", oversized))
                .startsWith(expected);
        client.runQuery("BEGIN;" + formatInsert(1) + "; DELETE FROM t WHERE id = 1");
        assertThat(client.runPipeline("UPDATE t SET v = v RETURNING v + 1", oversized, "COMMIT"))
                .isEqualTo("D(1) C(UPDATE 1) E(54000) Z(E)");
    }
}
