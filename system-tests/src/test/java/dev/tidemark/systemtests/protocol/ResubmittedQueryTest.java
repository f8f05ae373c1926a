package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a request id has committed, each statement under it gets its first result, or an error that says that it has committed. */
class ResubmittedQueryTest extends ProtocolFixture {
    private static final String ATOMIC_MODE = "SET tidemark.pipeline_mode = atomic";
    private static final String QUERY = "SELECT v FROM t WHERE id = 0";

    private String id;
    private String setId;

    @BeforeAll
    void createSequence() {
        try (WireClient session = connect(1)) {
            assertThat(session.runQuery(
                            "CREATE TABLE receipts (id bigint); CREATE SEQUENCE tickets OWNED BY receipts.id"))
                    .doesNotContain("E(");
        }
    }

    @BeforeEach
    void createId() {
        id = UUID.randomUUID().toString();
        setId = "SET LOCAL tidemark.request_id = '" + id + "'";
    }

    /** Sends a block with one round trip for each statement, and returns the responses after the id's, up to the first error. */
    private List<String> submitBlock(WireClient session, List<String> statements) {
        session.runQuery(ATOMIC_MODE + "; BEGIN;" + setId);
        List<String> responses = new ArrayList<>();
        for (String statement : statements) {
            responses.add(session.runQuery(statement));
            if (responses.getLast().matches("(.* )?E\\(.*")) {
                session.runQuery("ROLLBACK");
                return responses;
            }
        }
        responses.add(session.runQuery("COMMIT"));
        return responses;
    }

    private List<String> commitBlock(List<String> statements) {
        List<String> responses = submitBlock(client, statements);
        assertThat(responses.getLast()).as("%s", statements).isEqualTo("C(COMMIT) Z(I)");
        return responses;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                QUERY,
                QUERY + " FOR UPDATE",
                "SELECT sum(v), count(*) FROM t",
                "SELECT id, v FROM t ORDER BY v DESC, id LIMIT 1 FOR UPDATE NOWAIT",
                "DECLARE c CURSOR FOR SELECT v FROM t ORDER BY id; FETCH ALL FROM c; CLOSE c",
                "SELECT pg_advisory_xact_lock(id), v FROM t ORDER BY id",
                "SELECT count(*) FROM pg_tables"
            })
    void queriesBeforeAndAfterTheWritesReturnTheirFirstResults(String query) {
        List<String> block = List.of(query, INCREMENT, formatInsert(1), query);
        List<String> first = commitBlock(block);
        observer.runQuery(INCREMENT + ";" + formatInsert(2));
        assertThat(submitBlock(observer, block)).isEqualTo(first);
        assertThat(readTable()).isEqualTo("0=2 1=0 2=0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
                "SELECT nextval('tickets')",
                "SELECT setval('tickets', nextval('tickets') + 99)",
                "SELECT pg_try_advisory_xact_lock(7)",
                "SELECT gen_random_uuid()",
                "SELECT now()",
                "SELECT v FROM t WHERE now() > '2020-01-01'",
                "SELECT set_config('app.started_at', now()::text, true)",
                "SELECT set_config('app.tenant', 'north', true), now()",
                "SELECT generate_series(0, 20000) FROM t"
            })
    void queryThatCannotBeRepeatedSaysThatRequestHasCommitted(String query) {
        List<String> block = List.of(query, INCREMENT);
        commitBlock(block);
        assertThat(submitBlock(observer, block)).containsExactly("E(TM001) Z(E)");
        assertThat(observer.runPipeline("BEGIN", setId, query, INCREMENT, "COMMIT"))
                .startsWith("C(BEGIN) C(SET) E(TM001) Z(");
        observer.runQuery("ROLLBACK");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void runsLaterTransactionOrReportsThatItWasSkipped() {
        commitBlock(List.of(INCREMENT));
        String chain = "BEGIN;" + setId + "; %s; SELECT now();" + INCREMENT + "; COMMIT AND CHAIN;" + formatInsert(1)
                + "; COMMIT";
        assertThat(client.runPipeline(chain.formatted("SAVEPOINT a").split(";", -1)))
                .isEqualTo("C(BEGIN) C(SET) C(SAVEPOINT) E(TM004) Z(E)");
        assertThat(client.runQuery("ROLLBACK;" + chain.formatted("SAVEPOINT a")))
                .endsWith("E(TM004) Z(E)");
        assertThat(readTable()).isEqualTo("0=1");
        assertThat(client.runQuery("ROLLBACK;" + chain.formatted(""))).endsWith("E(TM001) Z(I)");
        assertThat(readTable()).isEqualTo("0=1 1=0");
    }

    @Test
    void splitPipelineRepeatsItsQueriesAndResumes() {
        String first = client.runPipeline(setId, QUERY, INCREMENT, QUERY, INCREMENT);
        assertThat(client.runPipeline(setId, QUERY, INCREMENT, QUERY, INCREMENT))
                .isEqualTo(first);
        assertThat(client.runPipeline(setId, "SELECT nextval('tickets')", INCREMENT, INCREMENT, formatInsert(1)))
                .isEqualTo("C(SET) E(TM001) Z(I)");
        assertThat(readTable()).isEqualTo("0=2 1=0");

        client.runQuery("SET tidemark.request_id = '" + id + "'");
        assertThat(client.queryRow(QUERY)).isEqualTo("0");
        assertThat(client.queryRow("SELECT status FROM tidemark.outcome('" + id + "')"))
                .isEqualTo("committed");
        assertThat(client.runQuery("SELECT now()")).endsWith("E(TM004) Z(I)");
    }

    @Test
    void setValueOutsideBlockReturnsOnlyWhatItHasSet() {
        String reservation = "SELECT setval('tickets', nextval('tickets') + 99)";
        assertThat(client.runPipeline(setId, reservation)).doesNotContain("E(");
        assertThat(client.runPipeline(setId, reservation)).isEqualTo("C(SET) E(TM001) Z(I)");
        createId();
        for (WireClient session : List.of(client, observer)) {
            assertThat(session.runPipeline(setId, "SELECT setval('tickets', 5000)"))
                    .isEqualTo("C(SET) D(5000) C(SELECT 1) Z(I)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; COMMIT"})
    void noWriteConfirmsQueryThatPrecededTheId(String rest) {
        commitBlock(List.of(INCREMENT));
        assertThat(client.runQuery("BEGIN;" + QUERY + ";" + setId + ";" + INCREMENT + rest))
                .contains("C(SET) E(TM001)");
    }

    @Test
    void queryAfterLargeWriteReturnsItsFirstResult() {
        List<String> block = List.of("INSERT INTO t SELECT generate_series(1, 20000), 1", "SELECT sum(v) FROM t");
        List<String> first = commitBlock(block);
        observer.runQuery(INCREMENT);
        assertThat(submitBlock(observer, block)).isEqualTo(first);
    }

    @Test
    void blockThatOnlyReadsNeverCommitsWithThePast() {
        commitBlock(List.of(INCREMENT));
        assertThat(client.runQuery("BEGIN READ ONLY;" + setId + ";" + QUERY + "; COMMIT"))
                .endsWith("D(1) C(SELECT 1) C(COMMIT) Z(I)");
        assertThat(submitBlock(client, List.of(QUERY))).containsExactly("E(TM001) Z(E)");
        createId();
        commitBlock(List.of(QUERY, INCREMENT));
        assertThat(submitBlock(client, List.of(QUERY)).getLast()).isEqualTo("E(TM002) Z(I)");
    }

    /** Each part between bars is a round trip, and another session writes after the first. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET %s | %s | %s",
                "SET %s | %s | %2$s | %3$s",
                "SET %s | %s FOR UPDATE | %s",
                "SET %s | %s; %2$s | %3$s",
                "SET %s | %s | COMMENT ON TABLE t IS 'read'",
                "SET %s | BEGIN READ ONLY; %s | COMMIT | %s",
                ATOMIC_MODE + "; SET %s | %s | %2$s; %3$s",
                ATOMIC_MODE + "; BEGIN; SET LOCAL %s | %s | COMMIT AND CHAIN | %2$s | %3$s | COMMIT",
                ATOMIC_MODE + "; COMMIT; BEGIN; SET LOCAL %s | %s | ROLLBACK AND CHAIN | %2$s; %3$s; COMMIT"
            })
    void queryInItsOwnTransactionReturnsItsFirstResult(String format) {
        List<String> parts = List.of(format.formatted("tidemark.request_id = '" + id + "'", QUERY, INCREMENT)
                .split("\\|", -1));
        List<String> first = new ArrayList<>();
        for (String part : parts) {
            first.add(client.runQuery(part));
            if (first.size() == 2) {
                observer.runQuery(INCREMENT);
            }
        }
        String table = readTable();
        assertThat(first).noneMatch(response -> response.matches("(.* )?E\\(.*"));
        assertThat(parts.stream().map(observer::runQuery).toList()).isEqualTo(first);
        assertThat(readTable()).isEqualTo(table);
    }

    @Test
    void savepointAfterAnUnavailableResultIsSkipped() {
        commitBlock(List.of(INCREMENT));

        assertThat(client.runQuery("BEGIN;" + setId + ";" + QUERY + "; SAVEPOINT a"))
                .isEqualTo("C(BEGIN) C(SET) E(TM001) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO a")).isEqualTo("E(3B001) Z(E)");
    }

    @Test
    void sessionWithACommittedIdNeverKeepsReadingThePast() {
        commitBlock(List.of(QUERY, INCREMENT));
        observer.runQuery("SET tidemark.request_id = '" + id + "'");
        assertThat(observer.queryRow(QUERY)).isEqualTo("0");
        assertThat(observer.runQuery(QUERY)).isEqualTo("E(TM004) Z(I)");
        assertThat(observer.queryRow(QUERY)).isEqualTo("1");
        for (String query : List.of("TABLE t", "BEGIN; TABLE t", "SELECT v FROM t, tidemark.outcome('other')")) {
            observer.runQuery("SET tidemark.request_id = '" + id + "'");
            assertThat(observer.runQuery(query)).contains("E(TM00").doesNotContain("D(");
            observer.runQuery("ROLLBACK");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWriteConfirmsTheResultOfABlockThatWasRolledBack(boolean isPipelined) {
        client.runQuery(ATOMIC_MODE);
        client.runQuery("BEGIN;" + setId + ";" + QUERY);
        observer.runQuery(INCREMENT);
        client.runQuery("ROLLBACK AND CHAIN;" + QUERY);
        assertThat(client.runQuery(INCREMENT + "; COMMIT")).endsWith("C(COMMIT) Z(I)");
        assertThat(
                        isPipelined
                                ? client.runPipeline("BEGIN", setId, QUERY, INCREMENT, "COMMIT")
                                : submitBlock(client, List.of(QUERY, INCREMENT)).getLast())
                .contains("E(TM001)");
    }

    @Test
    void argumentOfExecuteCanMakeAQueryUnrepeatable() {
        client.runQuery("PREPARE echo (timestamptz) AS SELECT $1");
        List<String> block = List.of("EXECUTE echo('2020-01-01')", "EXECUTE echo(now())", INCREMENT);
        List<String> first = commitBlock(block);
        assertThat(submitBlock(client, block)).containsExactly(first.getFirst(), "E(TM001) Z(E)");
    }

    @Test
    void catalogQueryIsRefusedOnlyIfItsResultHasChanged() {
        String query = "SELECT count(*) FROM pg_tables WHERE tablename = 'later'";
        List<String> block = List.of(query, INCREMENT);
        List<String> first = commitBlock(block);
        observer.runQuery("CREATE TABLE unrelated (id int)");
        assertThat(submitBlock(client, block)).isEqualTo(first);
        observer.runQuery("CREATE TABLE later (id int)");
        assertThat(submitBlock(client, block)).containsExactly("E(TM001) Z(E)");
        // A driver sends such queries of its own on a new connection.
        assertThat(submitBlock(client, List.of(query + " AND true", INCREMENT)).getLast())
                .isEqualTo("C(COMMIT) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SELECT 1;"})
    void resumedPipelineKeepsTheTimeOfItsCommittedPart(String separator) {
        String insert = "INSERT INTO t SELECT %d, extract(epoch FROM now()) * 1000000 FROM t WHERE id = 0;";
        client.runPipeline(setId, insert.formatted(1).replace(";", ""));
        assertThat(observer.runPipeline(
                        (setId + ";" + insert.formatted(1) + separator + insert.formatted(2) + "SELECT 2")
                                .split(";", -1)))
                .endsWith("D(2) C(SELECT 1) Z(I)");
        assertThat(observer.queryRow("SELECT count(*), count(DISTINCT v) FROM t WHERE id > 0"))
                .isEqualTo("2,1");
    }

    @Test
    void queryUnderFencedIdRuns() {
        observer.runQuery("SELECT * FROM tidemark.outcome('" + id + "')");
        assertThat(submitBlock(client, List.of(QUERY, INCREMENT)))
                .containsExactly("T D(0) C(SELECT 1) Z(T)", "E(55000) Z(E)");
    }

    @Test
    void submissionThatWaitsForLockOfFirstOneGetsItsResults() {
        List<String> block = List.of(QUERY + " FOR UPDATE", INCREMENT);
        client.runQuery(ATOMIC_MODE + "; BEGIN;" + setId + ";" + String.join(";", block));
        observer.runQuery(ATOMIC_MODE + "; BEGIN;" + setId);
        observer.addMessage('Q', block.getFirst()).send();
        try (WireClient monitor = connect(2)) {
            TestCluster.waitUntil(
                    "the second submission waits",
                    () -> monitor.queryRow("SELECT count(*) FROM tidemark.statements WHERE phase = 'waiting_for_lock'")
                            .equals("1"));
        }
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(observer.readUntilReady()).isEqualTo("T D(0) C(SELECT 1) Z(T)");
        assertThat(observer.runQuery(INCREMENT + "; COMMIT")).isEqualTo("C(UPDATE 1) C(COMMIT) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overlappingSubmissionDoesNotCommitWithOutdatedQuery(boolean sendsWriteWithCommit) {
        String write = "INSERT INTO t SELECT 1, v FROM t WHERE id = 0";
        observer.runQuery(ATOMIC_MODE + "; BEGIN;" + setId + ";" + QUERY + (sendsWriteWithCommit ? "" : ";" + write));
        client.runQuery(INCREMENT);
        commitBlock(List.of(QUERY, write));
        assertThat(observer.runQuery(sendsWriteWithCommit ? write + "; COMMIT" : "COMMIT"))
                .isEqualTo("E(TM001) Z(I)");
    }

    /** The first argument of each format is a new table with the column kilograms. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kilograms FROM %1$s | ALTER TABLE %1$s DROP COLUMN kilograms",
                "SELECT * FROM %1$s | ALTER TABLE %1$s ADD COLUMN grams int",
                "SELECT * FROM %1$s | ALTER TABLE %1$s DROP COLUMN kilograms",
                "SELECT count(*) FROM pg_indexes | CREATE UNIQUE INDEX ON %1$s (kilograms)",
                "SELECT count(*) FROM %1$s | DROP TABLE %1$s",
                "ANALYZE %1$s | DROP TABLE %1$s",
                "SELECT to_regclass('%1$s_copy') | CREATE TABLE %1$s_copy (id int)",
                "SELECT count(*) FROM pg_indexes | CREATE INDEX ON %1$s (kilograms)"
            })
    void migrationDoesNotSeeItsOwnCommit(String format) {
        String tableName = "parcels_" + id.replace("-", "");
        client.runQuery("CREATE TABLE " + tableName + " (id int PRIMARY KEY, kilograms int); INSERT INTO " + tableName
                + " VALUES (1, 20)");
        List<String> block = List.of(format.formatted(tableName).split("\\|", -1));
        commitBlock(block);
        assertThat(submitBlock(observer, block)).containsExactly("E(TM001) Z(E)");
    }

    @Test
    void truncationThatCascadesReturnsItsFirstResults() {
        client.runQuery("CREATE TABLE imports (id serial PRIMARY KEY);"
                + " CREATE TABLE lines (id serial PRIMARY KEY, import_id int REFERENCES imports);"
                + " CREATE TABLE notes (line_id int REFERENCES lines)");
        String truncation = "TRUNCATE imports RESTART IDENTITY CASCADE";
        List<String> block =
                List.of("SAVEPOINT a", truncation, INCREMENT, "ROLLBACK TO a", truncation, truncation, INCREMENT);
        List<String> first = commitBlock(block);
        assertThat(submitBlock(observer, block)).isEqualTo(first);
        assertThat(readTable()).isEqualTo("0=1");
    }

    /** Each of these makes the server answer the undone write before it has read the rest of the block. */
    @ParameterizedTest
    @ValueSource(strings = {QUERY + " FOR UPDATE", "SELECT pg_advisory_xact_lock(1)", ""})
    void committedBlockNeverGetsErrorOfIncompleteRequest(String statementOrFlush) {
        client.runQuery(ATOMIC_MODE);
        for (String expected : List.of("C(COMMIT) Z(I)", "C(SAVEPOINT) E(TM001) Z(")) {
            client.addStatements("BEGIN", setId, "SAVEPOINT a", INCREMENT + " RETURNING v");
            var _ = statementOrFlush.isEmpty() ? client.addMessage('H') : client.addStatements(statementOrFlush);
            assertThat(client.runPipeline("ROLLBACK TO a", INCREMENT, "COMMIT"))
                    .contains(expected)
                    .doesNotContain("TM004");
        }
    }

    /** The resubmission is framed differently, and follows other writes. */
    @Test
    void randomBlocksNeverContradictTheirCommit() {
        List<String> statements = List.of(
                QUERY,
                "SELECT sum(v) FROM t",
                "SELECT id FROM t ORDER BY v, id LIMIT 1 FOR UPDATE",
                "SELECT id FROM t ORDER BY v, id LIMIT 1 FOR UPDATE SKIP LOCKED",
                "SELECT nextval('tickets')",
                INCREMENT,
                "UPDATE t SET v = v + 2 WHERE id = 1",
                "SAVEPOINT a",
                "ROLLBACK TO a");
        observer.runQuery(formatInsert(1));
        Random random = new Random(531);
        int repeatedCount = 0;
        for (int round = 0; round < 100; round++) {
            createId();
            List<String> block = new ArrayList<>(List.of("SAVEPOINT a"));
            random.ints(random.nextInt(1, 6), 0, statements.size()).forEach(index -> block.add(statements.get(index)));
            block.add(random.nextInt(1, block.size() + 1), INCREMENT);
            String first = submitInRandomGroups(block, random);
            assertThat(first).as("%s", block).endsWith("C(COMMIT)");
            observer.runQuery(statements.get(5 + random.nextInt(2)));
            String table = readTable();
            String second = submitInRandomGroups(block, random);
            if (second.equals(first)) {
                repeatedCount++;
            } else {
                assertThat(second).as("%s after %s", block, first).endsWith("E(TM001)");
                assertThat(first).as("%s", block).startsWith(second.replace("E(TM001)", ""));
            }
            assertThat(readTable()).isEqualTo(table);
        }
        assertThat(repeatedCount).isBetween(20, 80);
    }

    private String submitInRandomGroups(List<String> block, Random random) {
        client.runQuery(ATOMIC_MODE + "; BEGIN;" + setId);
        List<String> rest = new ArrayList<>(block);
        rest.add("COMMIT");
        StringBuilder transcript = new StringBuilder();
        while (!rest.isEmpty() && transcript.indexOf("E(TM") < 0) {
            List<String> group = rest.subList(0, random.nextInt(1, rest.size() + 1));
            transcript.append(client.runPipeline(group.toArray(String[]::new)).replaceAll("Z\\(.\\)", ""));
            group.clear();
        }
        client.runQuery("ROLLBACK");
        return transcript.toString().strip();
    }
}
