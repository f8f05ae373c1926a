package dev.tidemark.gateway;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitModeTest extends GatewayFixture {
    private static final String INSERTED = "C(INSERT 0 1) ";
    private static final String UPDATED = "C(UPDATE 1) ";

    @Test
    void commitsBlindWritesTogetherInOneRound() {
        assertThat(client.runPipeline(formatInsert(1), formatInsert(2))).isEqualTo(INSERTED + INSERTED + "Z(I)");
        assertThat(coordinator.commits).containsExactly("[1, 2]");
        assertThat(coordinator.bufferCount).hasValue(0);
        assertThat(client.getCommitTimestamp()).isEqualTo(FakeCoordinator.FIRST_TIMESTAMP);
    }

    @Test
    void commitsFiftyUpdatesSeparatelyInOneRound() {
        String[] updates = LongStream.rangeClosed(1, 50)
                .mapToObj(GatewayFixture::formatUpdate)
                .toArray(String[]::new);
        assertThat(client.runPipeline(updates)).isEqualTo(UPDATED.repeat(50) + "Z(I)");
        assertThat(coordinator.commits).hasSize(50);
        assertThat(coordinator.roundCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "INSERT INTO t VALUES (998, 0)|22012",
                "SELEC|42601",
                "SELECT 1 / 0|22012",
                "SELECT * FROM missing|42P01"
            })
    void keepsOnlyReadDependentPrefixAfterError(String failing, String code) {
        assertThat(client.runPipeline(formatInsert(1), formatUpdate(2), formatInsert(3), failing, formatUpdate(4)))
                .isEqualTo(INSERTED + "N(01000) " + UPDATED + INSERTED + "E(" + code + ") Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]", "[2]");
        assertThat(client.getDiagnosticFields('M').getFirst()).contains("atomic mode");
        assertThat(client.getLastMessage())
                .endsWith(
                        "(committed earlier in this pipeline: statement 1 at timestamp 101, statement 2 at timestamp 102;"
                                + " rolled back or skipped: statement 3 and all later ones)");
    }

    @Test
    void commitsReadDependentWriteBeforeBindError() {
        client.addStatements(formatUpdate(1))
                .addParse("", "UPDATE t SET v = $1")
                .addBind("", "", "not a number")
                .addExecute("", 0);
        assertThat(client.sync()).isEqualTo("1 2 " + UPDATED + "1 E(22P02) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]");
    }

    @Test
    void writesNothingIfBlindOrReadDependentWriteFails() {
        assertThat(client.runPipeline(formatInsert(1), formatUpdate(FAILING_KEY)))
                .isEqualTo(INSERTED + "E(22012) Z(I)");
        assertThat(client.runPipeline(formatInsert(FAILING_KEY), formatUpdate(1)))
                .isEqualTo("E(22012) Z(I)");
        assertThat(client.getLastMessage()).isEqualTo("division by zero");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void reportsErrorOfQueuedStatementInsteadOfLaterOne() {
        assertThat(client.addStatements(formatInsert(FAILING_KEY), formatInsert(2), "SELEC")
                        .sync())
                .isEqualTo("1 2 E(22012) Z(I)");
    }

    @Test
    void skipsBeginAndQueryThatFollowFailedStatement() {
        assertThat(client.runPipeline(formatInsert(FAILING_KEY), "BEGIN")).isEqualTo("E(22012) Z(I)");
        assertThat(client.addStatements(formatUpdate(FAILING_KEY))
                        .addMessage('Q', formatUpdate(1))
                        .sync())
                .isEqualTo("1 2 E(22012) Z(I)");
        assertThat(client.queryRow("SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid()"))
                .isEqualTo("active");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void undoesParseAndCloseThatFollowFailedStatement() {
        client.addParse("kept", "SELECT 1").sync();
        client.addStatements(formatUpdate(FAILING_KEY))
                .addParse("skipped", "SELECT 2")
                .addMessage('C', 'S', "kept");
        assertThat(client.sync()).isEqualTo("1 2 E(22012) Z(I)");
        assertThat(client.addParse("skipped", "SELECT 2")
                        .addBind("", "kept")
                        .addExecute("", 0)
                        .sync())
                .isEqualTo("1 2 D(1) C(SELECT 1) Z(I)");
    }

    @Test
    void commitsReadDependentWriteWithoutWaitingForMoreInput() {
        client.addStatements(formatUpdate(1), formatInsert(2)).send();
        waitUntil(() -> coordinator.commits.equals(List.of("[1]")));
        assertThat(client.addStatements(formatInsert(3)).sync())
                .isEqualTo("1 2 " + UPDATED + ("1 2 " + INSERTED).repeat(2) + "Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]", "[2, 3]");
    }

    @Test
    void answersBlindWriteAtFlushWithoutCommitting() {
        assertThat(client.addStatements(formatInsert(1)).addMessage('H').readUntil('C'))
                .isEqualTo("1 2 C(INSERT 0 1)");
        assertThat(coordinator.commits).isEmpty();
        assertThat(client.runPipeline(formatUpdate(2))).isEqualTo("N(01000) " + UPDATED + "Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]", "[2]");
    }

    @Test
    void treatsMultiStatementQueryAsPipeline() {
        assertThat(client.runQuery(
                        String.join(";", formatUpdate(1), formatInsert(2), formatSelect(1), formatInsert(FAILING_KEY))))
                .isEqualTo(UPDATED + INSERTED + "T D(1) C(SELECT 1) E(22012) Z(I)");
        assertThat(client.runQuery(formatUpdate(3) + "; SELEC")).isEqualTo("E(42601) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]");
    }

    @Test
    void honorsCommitAndRollbackInImplicitTransaction() {
        assertThat(client.runPipeline(formatInsert(1), "COMMIT", formatInsert(2), "ROLLBACK", formatInsert(3), "SELEC"))
                .isEqualTo(INSERTED + "N(25P01) C(COMMIT) " + INSERTED + "N(25P01) C(ROLLBACK) " + INSERTED
                        + "E(42601) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]");
        assertThat(client.getLastMessage()).contains("statements 1 to 2 at timestamp 101");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZATION_FAILURE", "STATEMENT_COMPLETION_UNKNOWN"})
    void neverAcknowledgesWriteWhoseCommitFailed(SqlState failure) {
        for (String write : List.of(formatUpdate(1), formatInsert(1))) {
            coordinator.commitFailure = failure;
            assertThat(client.runQuery(write)).isEqualTo("E(" + failure.getCode() + ") Z(I)");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SERIALIZATION_FAILURE",
                "INSUFFICIENT_RESOURCES",
                "DISK_FULL",
                "LOCK_NOT_AVAILABLE",
                "CANNOT_CONNECT_NOW"
            })
    void neverAsksToRepeatCommitWithoutRequestId(SqlState failure) {
        assertThat(failSecondUpdate(failure)).isEqualTo("E(TM004) Z(I)");
        assertThat(client.getLastMessage())
                .contains("SQLSTATE " + failure.getCode(), "statement 1 at timestamp 101", "skipped: statement 2");

        coordinator.commitFailure = failure;
        assertThat(client.runPipeline(formatUpdate(2))).isEqualTo("E(" + failure.getCode() + ") Z(I)");

        client.runQuery("SET tidemark.request_id = 'a'");
        assertThat(failSecondUpdate(failure)).isEqualTo("E(" + failure.getCode() + ") Z(I)");
    }

    @Test
    void neverAsksToRepeatCommittedBlock() {
        client.addStatements("BEGIN", formatInsert(1), "COMMIT", "BEGIN")
                .addMessage('H')
                .readUntil('C');
        client.readUntil('C');
        client.readUntil('C');
        coordinator.commitFailure = SqlState.SERIALIZATION_FAILURE;
        assertThat(client.runPipeline("SET LOCAL tidemark.request_id = 'a'", formatInsert(2), "COMMIT"))
                .endsWith("E(TM004) Z(I)");
        assertThat(client.getDiagnosticFields('H')).singleElement().asString().contains("from statement 4");
    }

    private String failSecondUpdate(SqlState failure) {
        client.addStatements(formatUpdate(1)).addMessage('H').readUntil('C');
        coordinator.commitFailure = failure;
        return client.runPipeline(formatUpdate(2));
    }

    @Test
    void doesNotCallUnknownOutcomeRolledBack() {
        client.addStatements(formatUpdate(1)).addMessage('H').readUntil('C');
        coordinator.commitFailure = SqlState.STATEMENT_COMPLETION_UNKNOWN;
        assertThat(client.runPipeline(formatUpdate(2))).isEqualTo("E(40003) Z(I)");
        assertThat(client.getLastMessage())
                .contains("statement 1 at timestamp 101", "outcome unknown: statement 2")
                .doesNotContain("rolled back");
    }

    @Test
    void namesTransactionsOfOnePipelineAfterRequestId() {
        client.runPipeline(
                "SELECT set_config('tidemark.request_id', 'a', false)",
                formatInsert(1),
                formatUpdate(2),
                formatUpdate(3),
                formatInsert(4));
        client.runPipeline("RESET tidemark.request_id", formatUpdate(5));
        client.runQuery("SET tidemark.request_id = 'b'");
        client.runQuery(formatSelect(1));
        client.runQuery(formatUpdate(6));
        assertThat(coordinator.commits).containsExactly("a[1]", "a/2[2]", "a/3[3]", "a/4[4]", "[5]", "b[6]");
        assertThat(client.queryRow("SELECT * FROM tidemark.outcome('a/2')")).isEqualTo("committed,102,0,1,1,{102},{0}");
        assertThat(client.queryRow("SELECT * FROM tidemark.outcome('c')"))
                .isEqualTo("not_committed,null,null,1,0,{},{}");
    }

    @Test
    void doesNotPassRequestIdOfFailedWriteToLaterOne() {
        for (String[] failing : new String[][] {{formatUpdate(FAILING_KEY)}, {formatInsert(1), "SELEC"}}) {
            client.runQuery("SET tidemark.request_id = 'a'");
            client.runPipeline(failing);
            assertThat(client.runQuery(formatUpdate(2))).isEqualTo("E(25P01) Z(I)");
        }
        client.runPipeline("SET tidemark.request_id = 'b'", "SELEC");
        assertThat(client.runQuery(formatUpdate(3))).isEqualTo("E(25P01) Z(I)");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void reportsEachCommitInOrder() {
        client.runQuery("SET tidemark.report_commits = on; SET client_min_messages = error");
        assertThat(client.runPipeline(formatInsert(1), formatInsert(2), formatUpdate(3), formatInsert(4)))
                .isEqualTo(INSERTED + "N(00000) " + INSERTED + "N(00000) " + UPDATED + "N(00000) " + INSERTED + "Z(I)");
        assertThat(client.getDiagnosticFields('M'))
                .containsExactly(
                        "committed at timestamp 101", "committed at timestamp 102", "committed at timestamp 103");
    }

    @Test
    void keepsSettingThatReadDependentWriteCommitted() {
        client.runPipeline("SET app.a = 1", "SET LOCAL app.a = 2", formatUpdate(1), "SET app.a = 3", "SELEC");
        assertThat(client.queryRow("SHOW app.a")).isEqualTo("1");
    }

    @Test
    void commitsBlindWritesBeforeDdl() {
        assertThat(client.runPipeline(formatInsert(1), "CREATE TABLE u (id int)", formatInsert(2), "SELEC"))
                .isEqualTo(INSERTED + "N(01000) C(CREATE TABLE) " + INSERTED + "E(42601) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]");
        assertThat(client.getLastMessage()).contains("statement 2 at timestamp", "statement 3 and all later");
    }

    @Test
    void truncatesSeveralTablesInOneTransaction() {
        client.runQuery("CREATE TABLE u (id int)");
        assertThat(client.runPipeline("TRUNCATE t, u", formatUpdate(2)))
                .isEqualTo("C(TRUNCATE TABLE) " + UPDATED + "Z(I)");
        assertThat(coordinator.commits).containsExactly("[1, 1]", "[2]");
    }

    @Test
    void explainsWorkOfCommittedWrite() {
        assertThat(client.runQuery("EXPLAIN ANALYZE " + formatUpdate(1)))
                .contains("D(Attempts: 2) D(Rows scanned: 30) D(Updates caught up: 4)", "D(Commit timestamp: 101)")
                .endsWith("C(EXPLAIN) Z(I)");
    }
}
