package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which transactions a request id names. */
class RequestIdScopeTest extends GatewayFixture {
    private static final String CACHED_UPDATE = "UPDATE t SET v = $1 WHERE id = 1 RETURNING *";

    /** Runs the pipelines of {@code script}, which a slash separates. B1 inserts key 1, R1 updates, La sets a local id and Sa a session's. */
    private String runScript(String script) {
        StringBuilder transcript = new StringBuilder();
        for (String pipeline : script.split("/", -1)) {
            transcript.append(client.runPipeline(pipeline.replaceAll("\\bB(\\d+)", "INSERT INTO t VALUES ($1, 0)")
                    .replaceAll("\\bR(\\d+)", "UPDATE t SET v = $1 WHERE id = 1")
                    .replaceAll("\\bL([a-z])\\b", "SELECT set_config('tidemark.request_id', '$1', true)")
                    .replaceAll("\\bS([a-z])\\b", "SET tidemark.request_id = '$1'")
                    .split(";", -1)));
        }
        return transcript.toString();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "La; B1; Lb; B2",
                "Sa; B1; RESET tidemark.request_id",
                "Sa; B1; RESET ALL",
                "Sa; B1; DISCARD ALL",
                "B1; La; R2",
                "SET tidemark.pipeline_mode = atomic / La; R1; Lb; R2",
                "BEGIN; La; B1 / Lb / COMMIT",
                "BEGIN; La; B1; SAVEPOINT s / Sb / COMMIT"
            })
    void refusesToChangeIdAfterFirstWrite(String script) {
        assertThat(runScript(script)).contains("E(25001)");
        assertThat(coordinator.commits).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "La; R1; Lb; R2; RESET ALL; R3 | a[1] b[2] [3]",
                "La; B1; La; B2 | a[1, 2]",
                "BEGIN; La; B1 / ROLLBACK; B2 | [2]",
                "Sa / BEGIN; B998 / COMMIT; RESET ALL; B2 | [2]",
                "La; B1; ROLLBACK; RESET ALL; B2 | [2]",
                "La; R1; B2; ROLLBACK; R3 | a[1] a/2[3]",
                "La; R1; BEGIN; B2 / ROLLBACK; DISCARD ALL; B3 | a[1] [3]",
                "BEGIN; La; B1 / COMMIT; BEGIN / B2 / COMMIT | a[1] [2]",
                "BEGIN; Sa; B1; COMMIT; B2 | a[1] [2]",
                "La; BEGIN; B1; COMMIT; BEGIN; B2 / COMMIT; RESET ALL; B3 | a[1] a/2[2] [3]",
                "Sa / BEGIN; COMMIT; BEGIN; B1; COMMIT AND CHAIN / B2; COMMIT | a[1] a/2[2]",
                "La; B1 / RESET tidemark.request_id / B2 | a[1] [2]",
                "La; B1 / SELECT set_config('tidemark.request_id', '', true); B2 | a[1] [2]",
                "La; B1 / BEGIN; RESET tidemark.request_id; ROLLBACK / B2 | a[1] [2]",
                "La; B1 / SELECT v FROM t / Lb; B2 / BEGIN; Lc; B3; COMMIT | a[1] b[2] c[3]",
                "B998; BEGIN; La; B1; COMMIT / B2 | [2]",
                "BEGIN; B1; La / ROLLBACK / B2 | [2]",
                "BEGIN; La; B998; COMMIT / ROLLBACK / B2 | [2]",
                "SELECT current_setting('tidemark.request_id')::int / B1 | [1]",
                "BEGIN; Sa; SET statement_timeout = 0; COMMIT / B1 | a[1]",
                "BEGIN; Sa / SELECT v FROM t / COMMIT / B1 | [1]",
                "BEGIN; SELECT v FROM t / Sa / COMMIT / B1 | a[1]",
                "BEGIN / SAVEPOINT s / Sa / RELEASE s / SAVEPOINT s / COMMIT / BEGIN; B1; COMMIT | a[1]",
                "BEGIN; Sa; SHOW tidemark.request_id; SELECT 1; DEALLOCATE ALL; COMMIT / B1 | a[1]",
                "BEGIN; Sa; SELECT v FROM t; COMMIT; B1 | [1]",
                "BEGIN; Sa; SELECT v FROM t; COMMIT AND CHAIN / B1; COMMIT | a[1]",
                "BEGIN; Sa; COMMIT / BEGIN; SELECT v FROM t; COMMIT / B1 | a[1]",
                "Sa / BEGIN / SELECT v FROM t / COMMIT / B1 | a[1]",
                "BEGIN; La; B1; COMMIT AND CHAIN / B2; ROLLBACK AND CHAIN / B3; COMMIT / B4 | a[1] a/2[3] [4]",
                "BEGIN; La; B998; COMMIT / ROLLBACK AND CHAIN / B2; COMMIT | a[2]",
                "BEGIN; SAVEPOINT s; La; B1; ROLLBACK TO s; RESET tidemark.request_id; B2; COMMIT | [2]",
                "BEGIN; SAVEPOINT s; La; B1; ROLLBACK TO s; Lb; B2; COMMIT; B3 | b[2] [3]",
                "BEGIN; SAVEPOINT s; La; ROLLBACK TO s; COMMIT; B2 | [2]",
                "B998; BEGIN; La; B1 / BEGIN; B2; COMMIT / B3 | [2] [3]",
                "B998; BEGIN; B1 / B2 | [2]",
                "BEGIN; La; SAVEPOINT s; Lb; B1; ROLLBACK TO s; B2; COMMIT | a[2]",
                "BEGIN; SAVEPOINT s; La; RELEASE s; B1; COMMIT | a[1]"
            })
    void namesOnlyTransactionsOfItsRequest(String script, String expectedCommits) {
        runScript(script);
        assertThat(String.join(" ", coordinator.commits)).isEqualTo(expectedCommits);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "La; B1 / B2 | a[1]",
                "La; B1 / CREATE TABLE u (id int) | a[1]",
                "La; B1 / COPY t FROM STDIN | a[1]",
                "La; B1 / BEGIN; B2 | a[1]",
                "La; B1 / BEGIN; Lb; B2; COMMIT / B3 | a[1] b[2]",
                "La; SELECT v FROM t / R1 | ''",
                "La / B1 | ''",
                "Sa / B1 / B2 | a[1]",
                "Sa / B998 / B2 | ''",
                "La; B1; ROLLBACK; B2 | ''",
                "La; B1; RESET tidemark.request_id / B2 | ''",
                "Sa / BEGIN; B998 / COMMIT; B2 | ''",
                "Sa / BEGIN / B1; COMMIT; B2 | a[1]",
                "La; R1; BEGIN; B2 / ROLLBACK; B3 | a[1]",
                "La; BEGIN; B1; COMMIT; BEGIN; B2 / COMMIT; B3 | a[1] a/2[2]",
                "Sa / BEGIN; B1; COMMIT; BEGIN / B2 | a[1]",
                "La; BEGIN; B1; COMMIT; BEGIN / B2 | a[1]",
                "Sa; BEGIN; B1; COMMIT; BEGIN / B2 | a[1]",
                "La; BEGIN; COMMIT; BEGIN / B1 | ''",
                "La; R1; BEGIN; ROLLBACK; BEGIN / B2 | a[1]",
                "BEGIN; Sa; COMMIT / B1 / B2 | a[1]",
                "BEGIN; Sa; COMMIT; B1 / B2 | a[1]",
                "Sa / BEGIN; SAVEPOINT s; RESET ALL; ROLLBACK TO s; B1; COMMIT / B2 | a[1]",
                "B1; La / B2 | ''",
                "B998; La / B2 | ''",
                "SELECT missing_column; La; B1 / B2 | ''",
                "SET tidemark.request_id = 'timed:malformed' / B1 | ''",
                "SET tidemark.request_id = unquoted-text / B1 | ''",
                "SELECT set_config('tidemark.request_id', missing_column, true) / B1 | ''",
                "SELECT set_config('tidemark.request_id', (SELECT 'a' FROM t), true) / B1 | ''",
                "SELECT set_config('tidemark.request_id', (1 % 0)::text, true) / B1 | ''"
            })
    void refusesWriteWithoutIdUntilRequestIsEnded(String script, String expectedCommits) {
        assertThat(runScript(script)).matches(".*E\\(25P01\\) Z\\([IE]\\)");
        assertThat(client.getLastMessage()).contains("has not run", "stays committed");
        assertThat(client.getDiagnosticFields('H')).last().asString().contains("BEGIN", "RESET");
        assertThat(String.join(" ", coordinator.commits)).isEqualTo(expectedCommits);

        runScript("ROLLBACK / RESET tidemark.request_id / B7");
        assertThat(coordinator.commits).endsWith("[7]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SAVEPOINT s; La; B1; ROLLBACK TO s; B2",
                "BEGIN; SAVEPOINT s; Sa; B998 / ROLLBACK TO s / BEGIN; B2",
                "BEGIN; SAVEPOINT s; La; ROLLBACK TO s; COMMIT AND CHAIN; B2",
                "BEGIN; SAVEPOINT s; SET LOCAL tidemark.request_id = 'timed:malformed' / ROLLBACK TO s; B2",
                "BEGIN; SAVEPOINT s; SELECT missing_column; La / ROLLBACK TO s; B2",
                "B998; BEGIN; La; B1 / B2",
                "SELECT missing_column; BEGIN; La / B1 / B2"
            })
    void refusesWriteWithoutIdUntilBlockThatLostItsIdIsEnded(String script) {
        assertThat(runScript(script)).matches(".*E\\(25P01\\) Z\\([IE]\\)");
        assertThat(client.getLastMessage()).contains("has not run", "rolled back");
        assertThat(coordinator.commits).isEmpty();

        runScript("ROLLBACK / B7");
        assertThat(coordinator.commits).containsExactly("[7]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; Sa; SELECT missing_column", "BEGIN; SELECT missing_column; Sa", "BEGIN; B998 / Sa"})
    void commitOfFailedBlockOpensTheRequestOfItsSessionId(String block) {
        runScript(block + " / ROLLBACK; B1");
        runScript(block.replace("Sa", "La") + " / COMMIT; B2");
        assertThat(runScript(block + " / COMMIT; B3")).endsWith("E(25P01) Z(I)");
        assertThat(coordinator.commits).containsExactly("[1]", "[2]");
    }

    @ParameterizedTest
    @CsvSource({"P, false", "P, true", "Q, false", "Q, true"})
    void assignmentInInvalidUtf8OpensRequest(char messageType, boolean isSkipped) {
        if (isSkipped) {
            client.addParse("", "SELECT missing_column");
        }
        byte[] text = "SET tidemark.request_id = '\u00ff'\0".getBytes(StandardCharsets.ISO_8859_1);
        if (messageType == 'P') {
            client.addMessage('P', "name", text, (short) 0);
        } else {
            client.addMessage('Q', (Object) text);
        }
        assertThat(messageType == 'P' || isSkipped ? client.sync() : client.readUntilReady())
                .isEqualTo(isSkipped ? "E(42703) Z(I)" : "E(22021) Z(I)");
        assertThat(runScript("B1")).isEqualTo("E(25P01) Z(I)");
    }

    @Test
    void endsPooledSessionWhoseNamedBlockIsSkippedOnlyInPart() {
        client = connectAsPgBouncer();
        assertThat(runScript("B998; BEGIN; La; B1; COMMIT / B2")).endsWith("C(INSERT 0 1) Z(I)");
        assertThat(runScript("B998; BEGIN; La; B1")).contains("(25P01)").doesNotContain("Z(");
    }

    /** The argument of each format assigns an id. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "INSERT INTO t VALUES (998, 0); %s | true",
                "SELECT missing_column; SELECT 1; %s | true",
                "SELECT 1; %s; SELEC | true",
                "SELECT 1; SELECT set_config('tidemark.request_id', missing_column, true) | true",
                "SELECT missing_column; BEGIN; %s; COMMIT | false",
                "BEGIN; %s; SELEC; COMMIT | false",
                "BEGIN; %s; COMMIT; SELECT missing_column | false"
            })
    void failedQueryOpensRequestIfItsAssignmentWasOutsideBlock(String format, boolean opensRequest) {
        assertThat(client.runQuery(format.formatted("SET LOCAL tidemark.request_id = 'a'")))
                .matches(".*E\\(.*Z\\(I\\)");
        assertThat(runScript("B1")).isEqualTo(opensRequest ? "E(25P01) Z(I)" : "C(INSERT 0 1) Z(I)");
    }

    /** An error before the statements of {@code text} skips them, as messages of either protocol. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /* a */ SET /* b */ LOCAL tidemark.request_id = 'a'                            | true
            SELECT '--', set_config(E'tidemark.request_id', 'a', true)                     | true
            EXECUTE Assign ('a')                                                           | true
            EXECUTE "Any setting" ('tidemark.request_id')                                  | true
            BEGIN; COMMIT; SET tidemark.request_id = 'a'                                   | true
            BEGIN; ROLLBACK AND NO CHAIN; SET tidemark.request_id = 'a'                    | true
            BEGIN; SET tidemark.request_id = 'a'; COMMIT                                   | true
            BEGIN; SELECT set_config('tidemark.request_id', 'a', false); COMMIT            | true
            BEGIN; SET LOCAL tidemark.request_id = 'a'                                     | true
            EXECUTE "Any setting" ('application_name')                                     | false
            /* a */ BEGIN; SET LOCAL tidemark.request_id = 'a'; COMMIT                     | false
            BEGIN; COMMIT AND CHAIN; SET LOCAL tidemark.request_id = 'a'; COMMIT           | false
            BEGIN; SAVEPOINT s; ROLLBACK TO s; SET LOCAL tidemark.request_id = 'a'; COMMIT | false
            UPDATE t SET v = length(current_setting('tidemark.request_id'))                | false
            SELECT 1 -- SET tidemark.request_id                                            | false
            """)
    void skippedAssignmentOpensRequestInAnySpelling(String text, boolean opensRequest) {
        String expected = opensRequest ? "E(25P01) Z(I)" : "C(INSERT 0 1) Z(I)";
        client.runQuery("PREPARE assign (text) AS SELECT set_config('tidemark.request_id', $1, true);"
                + "PREPARE \"Any setting\" (text) AS SELECT set_config($1, 'a', true)");
        assertThat(client.runPipeline(("SELECT missing_column;" + text).split(";", -1)))
                .isEqualTo("E(42703) Z(I)");
        assertThat(runScript("B1")).isEqualTo(expected);

        client.runQuery("RESET tidemark.request_id");
        assertThat(client.addParse("", "SELECT missing_column")
                        .addMessage('Q', text)
                        .sync())
                .isEqualTo("E(42703) Z(I)");
        assertThat(runScript("B2")).isEqualTo(expected);
    }

    /** The assignment fails at Execute, at Bind or at Parse, or an earlier error skips it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT 1              | (1 % $2::int)::text  | 0 | 22012
            SELECT 1              | $2::int::text        | a | 22P02
            SELECT 1              | concat($2, missing)  | a | 42703
            SELECT missing_column | $2                   | a | 42703
            """)
    void failedAssignmentWhoseNameIsParameterOpensRequest(
            String firstStatement, String idExpression, String parameter, String expectedState) {
        client.addParse("", firstStatement)
                .addParse("", "SELECT set_config($1, " + idExpression + ", true)")
                .addBind("", "", "tidemark.request_id", parameter)
                .addExecute("", 0);
        assertThat(client.sync()).endsWith("E(" + expectedState + ") Z(I)");
        assertThat(runScript("B1")).isEqualTo("E(25P01) Z(I)");
    }

    @Test
    void noWriteCommitsWithoutIdWhereverSyncFalls() {
        List<String> statements = List.of(
                "B1",
                "R2",
                "B998",
                "SELECT v FROM t",
                "BEGIN",
                "COMMIT",
                "ROLLBACK",
                "COMMIT AND CHAIN",
                "SAVEPOINT s",
                "ROLLBACK TO s",
                "Lb",
                "Sc");
        Random random = new Random(178);
        for (int round = 0; round < 500; round++) {
            StringBuilder script = new StringBuilder("ROLLBACK / RESET ALL /" + (random.nextBoolean() ? "La" : "Sa"));
            for (int index = 0; index < 10; index++) {
                script.append(random.nextInt(3) == 0 ? "/" : ";")
                        .append(statements.get(random.nextInt(statements.size())));
            }
            runScript(script.toString());
            assertThat(coordinator.commits).as("%s", script).noneMatch(commit -> commit.startsWith("["));
        }
        assertThat(coordinator.commits).hasSizeGreaterThan(100);
    }

    @ParameterizedTest
    @CsvSource({"order/2, false", "order/8841, false", "order/1, true", "order/02, true", "order:2, true", "2/a, true"})
    void refusesIdThatEndsWithTransactionNumber(String id, boolean isAccepted) {
        assertThat(client.runQuery("SET tidemark.request_id = '" + id + "'"))
                .isEqualTo(isAccepted ? "C(SET) Z(I)" : "E(22023) Z(I)");
        assertThat(runScript("B1")).isEqualTo(isAccepted ? "C(INSERT 0 1) Z(I)" : "E(25P01) Z(I)");
    }

    private WireClient connectAsPgBouncer() {
        WireClient pooled = openSocket(gateway).addPacket(3 << 16, "database", "tidemark", "user", "tidemark", "");
        assertThat(pooled.readUntilReady()).endsWith("Z(I)");
        return pooled;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET LOCAL tidemark.request_id = 'a'",
                "SET tidemark.request_id = 'a'",
                "SET tidemark.request_id = unquoted-text",
                "BEGIN; SET tidemark.request_id = 'a'; COMMIT"
            })
    void endsPooledSessionWhoseIdAppliesOutsideBlock(String assignment) {
        WireClient pooled = connectAsPgBouncer();
        assertThat(pooled.runQuery(assignment + ";" + formatInsert(1)))
                .contains("(25P01)")
                .doesNotContain("Z(");
        assertThat(pooled.getDiagnosticFields('H')).singleElement().asString().contains("BEGIN");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void pooledSessionMixesNamedBlocksAndOtherWrites() {
        client = connectAsPgBouncer();
        assertThat(runScript("BEGIN; La; B1; COMMIT / B2 / BEGIN; Sb; B3; COMMIT / DISCARD ALL / B4"))
                .doesNotContain("E(");
        assertThat(coordinator.commits).containsExactly("a[1]", "[2]", "b[3]", "[4]");
    }

    private void failCachedUpdate(String columnName) {
        client.addMessage('C', 'S', "cached")
                .addParse("cached", CACHED_UPDATE)
                .addMessage('D', 'S', "cached")
                .sync();
        client.runQuery("RESET tidemark.request_id; ALTER TABLE t ADD COLUMN " + columnName + " int");
        client.runQuery("SET tidemark.request_id = 'a'");
        assertThat(client.addBind("", "cached", 1).addExecute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
    }

    @Test
    void keepsSessionIdOnlyForDriversRepetition() {
        failCachedUpdate("first");
        client.addParse("", CACHED_UPDATE).addMessage('D', 'S', "").sync();
        // The fake returns one column, so the result cannot be sent.
        client.addBind("", "", 1).addExecute("", 0).sync();
        failCachedUpdate("second");
        assertThat(client.runQuery(formatUpdate(2))).isEqualTo("E(25P01) Z(I)");
        assertThat(coordinator.commits).containsExactly("a[1]");
    }
}
