package dev.tidemark.systemtests.protocol;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Resubmissions and look-ups within the retention. Each test runs with a timed and with a permanent id. */
class RequestIdTest extends ProtocolFixture {
    private static final String SET = "C(SET) ";

    private String id;

    static Stream<String> createIds() {
        return Stream.of("timed:" + System.currentTimeMillis() + ":" + UUID.randomUUID(), "order/" + UUID.randomUUID());
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void onlyTheSameUserTextAndValuesGetTheFirstResults(String requestId) {
        id = requestId;
        String update = "UPDATE t SET v = v + $1 WHERE id = 0 RETURNING v";
        assertThat(runWithParameter(client, update, 5)).endsWith("D(5) C(UPDATE 1) Z(I)");
        observer.runQuery("CREATE USER billing READ WRITE");
        try (WireClient otherUser = WireClient.connect(cluster.getSqlPort(1), "user", "billing")) {
            assertThat(runWithParameter(otherUser, update, 5)).endsWith("E(TM002) Z(I)");
        }
        observer.runQuery("DROP USER billing");

        assertThat(runWithParameter(observer, update, 6)).endsWith("E(TM002) Z(I)");
        assertThat(runWithParameter(observer, update.replace('+', '-'), 5)).endsWith("E(TM002) Z(I)");
        for (String other : List.of("DELETE FROM t", formatInsert(1), "TRUNCATE t", "DROP TABLE t")) {
            assertThat(submit(other)).as(other).isEqualTo(SET + "E(TM002) Z(I)");
        }
        assertThat(runWithParameter(observer, update, 5)).endsWith("D(5) C(UPDATE 1) Z(I)");
        assertThat(readTable()).isEqualTo("0=5");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void copyIsComparedByItsData(String requestId) {
        id = requestId;
        assertThat(copyRows("1\t1\n2\t2\n")).endsWith("C(COPY 2) Z(I)");
        assertThat(copyRows("1\t1\n", "2\t2\n")).endsWith("C(COPY 2) Z(I)");
        assertThat(copyRows("3\t1\n4\t2\n")).endsWith("E(TM002) Z(I)");
        assertThat(readTable()).isEqualTo("0=0 1=1 2=2");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void failedAttemptDoesNotConsumeItsId(String requestId) {
        id = requestId;
        assertThat(submit(formatInsert(0))).isEqualTo(SET + "E(23505) Z(I)");
        submit("BEGIN", formatInsert(1), "ROLLBACK");
        assertThat(submit(INCREMENT)).isEqualTo(SET + "C(UPDATE 1) Z(I)");
        assertThat(readTable()).isEqualTo("0=1");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void idOfAnAbandonedBatchNamesNoOtherWrite(String requestId) {
        id = requestId;
        for (String batch : List.of("UPDATE t SET door = 1", "UPDAT t", "SELECT 1 / 0", "BEGIN; SELECT 1; ROLLBACK")) {
            client.runQuery("SET tidemark.request_id = '" + id + "'");
            client.runQuery(batch);
            incrementAfterReset();
        }
        assertThat(submit("SELECT 1")).endsWith("C(SELECT 1) Z(I)");
        incrementAfterReset();
        assertThat(submit()).isEqualTo(SET + "E(25P01) Z(I)");
        incrementAfterReset();

        assertThat(lookUp()).isEqualTo("not_committed,0,{}");
        assertThat(readTable()).isEqualTo("0=6");
    }

    private void incrementAfterReset() {
        assertThat(client.runQuery(INCREMENT)).isEqualTo("E(25P01) Z(I)");
        assertThat(client.runQuery("RESET tidemark.request_id;" + INCREMENT)).isEqualTo("C(RESET) C(UPDATE 1) Z(I)");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void idCoversTheBlockThatItsPipelineOpens(String requestId) {
        id = requestId;
        for (int attempt = 0; attempt < 2; attempt++) {
            submit(INCREMENT, INCREMENT, "BEGIN");
            client.runQuery(formatInsert(1));
            assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=2 1=0");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void lookUpReportsTheCommittedPartOfAPipelineAndFencesTheRest(String requestId) {
        id = requestId;
        String[] pipeline = {
            formatInsert(1), "UPDATE t SET v = v + 1", INCREMENT, "UPDATE t SET v = 6 / (v - 2)", INCREMENT
        };
        assertThat(submit(pipeline)).endsWith("E(22012) Z(I)");
        assertThat(lookUp()).isEqualTo("committed,3,{1,2,1}");
        assertThat(observer.queryRow("SELECT commit_timestamps[1] = commit_timestamp, commit_timestamps[3] < "
                        + client.getCommitTimestamp() + " FROM tidemark.outcome('" + id + "')"))
                .isEqualTo("t,t");

        observer.runQuery(INCREMENT);
        assertThat(submit(pipeline)).endsWith("C(UPDATE 2) C(UPDATE 1) E(TM004) Z(I)");
        assertThat(lookUp()).isEqualTo("committed,3,{1,2,1}");
        assertThat(readTable()).isEqualTo("0=3 1=1");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void resubmittedPipelineResumesAfterItsCommittedPart(String requestId) {
        id = requestId;
        client.addStatements(formatSetId(), formatInsert(1)).addMessage('H');
        assertThat(client.runPipeline(INCREMENT, "UPDATE t SET v = 6 / (v - 1)"))
                .endsWith("E(22012) Z(I)");
        observer.runQuery(INCREMENT);

        client.addStatements(formatSetId(), formatInsert(1)).addMessage('H');
        assertThat(client.runPipeline(INCREMENT, "UPDATE t SET v = 6 / (v - 1)"))
                .endsWith("C(UPDATE 1) C(UPDATE 2) Z(I)");
        assertThat(readTable()).isEqualTo("0=6 1=-6");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void blockReturnsOnlyStoredValues(String requestId) {
        id = requestId;
        String insert = "INSERT INTO t VALUES ((random() * 1e15)::bigint, 7) RETURNING id";
        beginBlock(observer);
        observer.runQuery(insert);
        beginBlock(client);
        String firstResult = client.runQuery(insert);
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(observer.runQuery("COMMIT")).as("the concurrent submission").isEqualTo("E(TM001) Z(I)");

        beginBlock(observer);
        assertThat(observer.runQuery(insert)).isEqualTo(firstResult);
        assertThat(firstResult).contains("D(" + observer.queryRow("SELECT id FROM t WHERE v = 7") + ")");
        assertThat(observer.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(observer.getCommitTimestamp()).isEqualTo(client.getCommitTimestamp());
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void concurrentSubmissionSucceedsUnlessItHasSeenItsOwnValues(String requestId) {
        id = requestId;
        String insert = "INSERT INTO t VALUES ((random() * 1e15)::bigint, 7)";
        try (WireClient reader = connect(3)) {
            for (WireClient session : List.of(client, observer, reader)) {
                beginBlock(session);
                session.runQuery(insert);
            }
            reader.runQuery("SELECT id FROM t WHERE v = 7");
            assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
            assertThat(observer.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
            assertThat(reader.runQuery("COMMIT")).isIn("E(TM001) Z(I)", "E(40001) Z(I)");
        }
        assertThat(observer.queryRow("SELECT count(*) FROM t")).isEqualTo("2");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void blockWithSavepointsTakesTheSamePathAgain(String requestId) {
        id = requestId;
        List<String> statements = List.of(
                formatInsert(1),
                "SAVEPOINT a",
                formatInsert(2),
                formatInsert(0),
                "ROLLBACK TO a",
                formatInsert(2),
                "SAVEPOINT b",
                formatInsert(3),
                "ROLLBACK TO b",
                formatInsert(4),
                "COMMIT");
        beginBlock(client);
        List<String> firstResults = statements.stream().map(client::runQuery).toList();
        assertThat(firstResults).contains("E(23505) Z(E)").endsWith("C(COMMIT) Z(I)");

        beginBlock(observer);
        assertThat(statements.stream().map(observer::runQuery)).containsExactlyElementsOf(firstResults);
        beginBlock(observer);
        assertThat(statements.stream()
                        .filter(sql -> !sql.equals("ROLLBACK TO b"))
                        .map(observer::runQuery))
                .endsWith("E(TM002) Z(I)");
        assertThat(readTable()).isEqualTo("0=0 1=0 2=0 4=0");
    }

    /** The valid rows after the invalid one exceed what a COPY receives before it runs. */
    @ParameterizedTest
    @CsvSource({"0, 23505, 0", "x, 22P02, 0", "x, 22P02, 100"})
    void copyThatFailedInSavepointReturnsItsErrorAgain(String key, String sqlState, int chunkCount) {
        id = "failed-copy-" + key + chunkCount;
        for (WireClient session : List.of(client, observer)) {
            beginBlock(session);
            session.runQuery("SAVEPOINT a");
            session.addMessage('Q', "COPY t FROM STDIN").addCopyData(key + "\t0\n");
            for (int chunk = 0; chunk < chunkCount; chunk++) {
                session.addCopyData("9\t0\n".repeat(16_000));
            }
            assertThat(session.addMessage('c').send().readUntilReady()).endsWith("E(" + sqlState + ") Z(E)");
            assertThat(session.runQuery("ROLLBACK TO a; " + formatInsert(1) + "; COMMIT"))
                    .endsWith("C(COMMIT) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=0 1=0");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void blockContinuesAfterAnUndoneWriteWhoseRowsAreNotRetained(String requestId) {
        id = requestId;
        for (WireClient session : List.of(client, observer)) {
            beginBlock(session);
            session.runQuery("SAVEPOINT a");
            assertThat(session.runQuery(formatInsert(1) + " RETURNING v"))
                    .endsWith(session == client ? "C(INSERT 0 1) Z(T)" : "E(TM001) Z(E)");
            session.runQuery("ROLLBACK TO a");
            session.runQuery(formatInsert(2));
            assertThat(session.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=0 2=0");
    }

    /** A successful COMMIT would tell the client that the write which it rolled back is not stored. */
    @ParameterizedTest
    @MethodSource("createIds")
    void savepointCannotHideThatWriteIsCommitted(String requestId) {
        id = requestId;
        String insert = "INSERT INTO t SELECT n, 0 FROM generate_series(1, 20000) AS n RETURNING v";
        beginBlock(client);
        client.runQuery(insert);
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");

        beginBlock(observer);
        observer.runQuery("SET LOCAL tidemark.pipeline_mode = 'atomic'; SAVEPOINT a");
        assertThat(observer.runQuery(insert)).endsWith("E(TM001) Z(E)");
        observer.runQuery("ROLLBACK TO a");
        assertThat(observer.runQuery("COMMIT")).isEqualTo("E(TM001) Z(I)");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void definitionsReturnTheirFirstResults(String requestId) {
        id = requestId;
        String[] pipeline = {
            "DROP TABLE IF EXISTS copied", "CREATE TABLE copied AS SELECT * FROM t",
                    "ALTER TABLE copied ADD COLUMN dock int",
            "CREATE UNIQUE INDEX ON copied (dock)", "CREATE TABLE IF NOT EXISTS copied (id int)",
                    "UPDATE copied SET v = v + 1"
        };
        String firstResults = submit(pipeline).replace("N(00000) ", "").replace("N(42P07) ", "");
        assertThat(firstResults).contains("C(SELECT 1)").endsWith("C(UPDATE 1) Z(I)");

        assertThat(submit(pipeline)).isEqualTo(firstResults);
        assertThat(observer.queryRow("SELECT * FROM copied")).isEqualTo("0,1,null");
        assertThat(lookUp()).isEqualTo("committed,6,{0,1,0,0,0,1}");
        observer.runQuery("DROP TABLE copied");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void stagedWriteIsCommittedWithoutItsResultRows(String requestId) {
        id = requestId;
        String insert = "INSERT INTO t SELECT i, 0 FROM generate_series(1, 50000) i RETURNING id";
        assertThat(submit(insert)).endsWith("C(INSERT 0 50000) Z(I)");
        assertThat(submit(insert)).isEqualTo(SET + "E(TM001) Z(I)");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void fencedIdWritesNothing(String requestId) {
        id = requestId;
        assertThat(lookUp()).isEqualTo("not_committed,0,{}");
        assertThat(submit(INCREMENT, INCREMENT)).isEqualTo(SET + "E(55000) Z(I)");
        assertThat(submit("DROP TABLE t")).isEqualTo(SET + "E(55000) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void atomicBlockWithReadDependentWritesIsOneRequest(String requestId) {
        id = requestId;
        List<String> statements = List.of(
                "SET LOCAL tidemark.pipeline_mode = 'atomic'",
                "SELECT 1 FROM t WHERE id = 0",
                INCREMENT + " RETURNING v",
                "SAVEPOINT a",
                "UPDATE t SET v = 1 / (v - 1)",
                "ROLLBACK TO a",
                "INSERT INTO t SELECT 1, v + 6 FROM t RETURNING v",
                "SELECT v FROM t WHERE id = 1",
                "DELETE FROM t WHERE id = 5");
        beginBlock(client);
        beginBlock(observer);
        List<String> firstResults = statements.stream().map(client::runQuery).toList();
        assertThat(firstResults).contains("T D(1) C(UPDATE 1) Z(T)", "E(22012) Z(E)", "T D(7) C(INSERT 0 1) Z(T)");
        statements.forEach(observer::runQuery);
        assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(observer.runQuery("COMMIT")).isIn("E(TM001) Z(I)", "E(40001) Z(I)");

        client.runQuery(INCREMENT);
        beginBlock(observer);
        // No state that is retained lies between two writes.
        int queryIndex = statements.indexOf("SELECT v FROM t WHERE id = 1");
        assertThat(statements.stream().limit(queryIndex).map(observer::runQuery))
                .containsExactlyElementsOf(firstResults.subList(0, queryIndex));
        assertThat(observer.runQuery("SAVEPOINT b;" + statements.get(queryIndex)))
                .endsWith("E(TM001) Z(E)");
        assertThat(observer.runQuery("ROLLBACK TO b;" + statements.getLast())).endsWith(firstResults.getLast());
        assertThat(observer.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        assertThat(lookUp()).isEqualTo("committed,1,{2}");
        assertThat(readTable()).isEqualTo("0=2 1=7");
    }

    @ParameterizedTest
    @MethodSource("createIds")
    void writeIsRecognizedAfterItsColumnOrTableIsDropped(String requestId) {
        client.runQuery("CREATE TABLE docks (id int PRIMARY KEY, opened date); INSERT INTO docks VALUES (1, NULL)");
        String update = "UPDATE docks SET opened = $1 WHERE id = 1";
        client.addParse("prepared", update).sync();
        Map<String, Supplier<String>> requests = new TreeMap<>(Map.of(
                "parsed", () -> runWithParameter(client, update, "2027-01-08"),
                "prepared",
                        () -> client.addStatements(formatSetId())
                                .addBind("", "prepared", "2027-01-09")
                                .addExecute("", 0)
                                .sync(),
                "query", () -> client.runQuery(formatSetId() + "; /* trace */ UPDATE docks SET opened = '2027-01-10';"),
                "block",
                        () -> submit(
                                "BEGIN", "INSERT INTO docks VALUES (2, '2027-01-11')", "SELECT 1 FROM t", "COMMIT"),
                "copy",
                        () -> client.addMessage('Q', formatSetId() + "; COPY docks (id, opened) FROM STDIN")
                                .addCopyData("3\t2027-01-12\n")
                                .addMessage('c')
                                .readUntilReady(),
                "truncate", () -> submit("TRUNCATE docks, t")));
        Map<String, String> firstResults = runRequests(requestId, requests);
        assertThat(firstResults.values()).noneMatch(result -> result.contains("E("));
        id = requestId + "returning";
        submit("INSERT INTO docks VALUES (4, NULL) RETURNING opened");

        for (String ddl : List.of("ALTER TABLE docks DROP COLUMN opened", "DROP TABLE docks")) {
            client.runQuery("RESET tidemark.request_id;" + ddl);
            resetTable();
            assertThat(runRequests(requestId, requests)).as(ddl).isEqualTo(firstResults);
            id = requestId + "parsed";
            assertThat(runWithParameter(client, update, "2027-01-09")).endsWith("E(TM002) Z(I)");
            id = requestId + "returning";
            assertThat(submit("INSERT INTO docks VALUES (4, NULL) RETURNING opened"))
                    .endsWith("E(TM001) Z(I)");
            id = requestId + "unused";
            assertThat(runWithParameter(client, update, "2027-01-08")).matches(".*E\\(42(703|P01)\\) Z\\(I\\)");
        }
        assertThat(readTable()).isEqualTo("0=0");
    }

    private Map<String, String> runRequests(String idPrefix, Map<String, Supplier<String>> requests) {
        Map<String, String> results = new TreeMap<>();
        requests.forEach((name, request) -> {
            id = idPrefix + name;
            results.put(name, request.get());
        });
        return results;
    }

    @Test
    void writeWithManyParametersKeepsTheirTypesAfterItsTableIsDropped() throws Exception {
        id = "many-parameters";
        String sql = "INSERT INTO scans VALUES " + "(?, ?), ".repeat(500) + "(?, 1)";
        try (Connection connection = cluster.connect(1);
                PreparedStatement first = connection.prepareStatement(sql);
                PreparedStatement second = connection.prepareStatement(sql)) {
            executeAll(connection, "CREATE TABLE scans (dock int, weight bigint)", "BEGIN", formatSetId());
            for (int number = 1; number <= 1_001; number++) {
                first.setObject(number, "1", Types.OTHER);
            }
            first.execute();
            executeAll(connection, "COMMIT", "DROP TABLE scans", "BEGIN", formatSetId());
            ParameterMetaData types = second.getParameterMetaData();
            for (int number = 1; number <= 1_001; number++) {
                assertThat(types.getParameterTypeName(number)).isEqualTo(number % 2 == 1 ? "int4" : "int8");
            }
        }
    }

    @Test
    void timedIdWithAWrongTimeIsRefused() {
        id = "timed:" + (System.currentTimeMillis() + TimeUnit.HOURS.toMillis(1)) + ":ahead";
        assertThat(submit(INCREMENT)).isEqualTo(SET + "E(22023) Z(I)");
        id = "timed:now:malformed";
        assertThat(submit(INCREMENT)).isEqualTo("E(22023) Z(I)");
        assertThat(readTable()).isEqualTo("0=0");
    }

    private String formatSetId() {
        return "SET LOCAL tidemark.request_id = '" + id + "'";
    }

    private String submit(String... statements) {
        return client.addStatements(formatSetId()).runPipeline(statements);
    }

    private void beginBlock(WireClient session) {
        assertThat(session.runQuery("BEGIN; " + formatSetId())).endsWith("Z(T)");
    }

    private String runWithParameter(WireClient session, String sql, Object value) {
        return session.addStatements(formatSetId())
                .addParse("", sql)
                .addBind("", "", value)
                .addExecute("", 0)
                .sync();
    }

    private String copyRows(String... chunks) {
        client.addMessage('Q', formatSetId() + "; COPY t FROM STDIN");
        Stream.of(chunks).forEach(client::addCopyData);
        return client.addMessage('c').readUntilReady();
    }

    private String lookUp() {
        return observer.queryRow("SELECT status, transaction_count, row_counts FROM tidemark.outcome('" + id + "')");
    }
}
