package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL inside BEGIN beside other sessions, and under request ids. */
class TransactionalDdlTest extends ProtocolFixture {
    private static final String CREATE_LANES = "CREATE TABLE lanes (id serial PRIMARY KEY, code int UNIQUE)";

    @BeforeEach
    void createDocks() {
        runAll(
                observer,
                "DROP TABLE IF EXISTS docks, lanes, bays CASCADE",
                "CREATE TABLE docks (id int PRIMARY KEY, load int)",
                "INSERT INTO docks VALUES (1, 10), (2, 20)");
        runAll(client, "SET tidemark.pipeline_mode = atomic");
    }

    private static void runAll(WireClient session, String... statements) {
        for (String statement : statements) {
            assertThat(session.runQuery(statement))
                    .as(() -> statement + ": " + session.getLastMessage())
                    .doesNotContain("E(");
        }
    }

    private String readDocks() {
        return observer.queryRow("SELECT string_agg(to_json(docks)::text, ' ' ORDER BY id) FROM docks")
                .replaceAll("\"\\w+\":", "");
    }

    @Test
    void nothingIsVisibleBeforeTheCommitAndEverythingAtItsTimestamp() {
        runAll(
                client,
                "BEGIN",
                CREATE_LANES,
                "INSERT INTO lanes (code) VALUES (7)",
                INCREMENT,
                "ALTER TABLE docks ADD door int DEFAULT 3",
                "UPDATE docks SET door = 4 WHERE id = 1");
        assertThat(observer.runQuery("SELECT * FROM lanes")).isEqualTo("E(42P01) Z(I)");
        assertThat(readDocks()).isEqualTo("{1,10} {2,20}");

        runAll(client, "COMMIT");

        assertThat(readDocks()).isEqualTo("{1,10,4} {2,20,3}");
        assertThat(observer.queryRow("SELECT id || ' ' || code FROM lanes AS OF " + client.getCommitTimestamp()))
                .isEqualTo("1 7");
        assertThat(readTable("AS OF " + client.getCommitTimestamp())).isEqualTo("0=1");
        assertThat(readTable("AS OF " + (client.getCommitTimestamp() - 1))).isEqualTo("0=0");
    }

    @Test
    void rollbackAndDisconnectLeaveNoTableAndUseNoSequenceValue() {
        runAll(client, "BEGIN", CREATE_LANES, "INSERT INTO lanes (code) VALUES (7)", "ROLLBACK");
        try (WireClient session = connect(3)) {
            runAll(session, "BEGIN", CREATE_LANES, "INSERT INTO lanes (code) VALUES (7)");
        }

        runAll(observer, CREATE_LANES);
        assertThat(observer.runQuery("INSERT INTO lanes (code) VALUES (7) RETURNING id"))
                .contains("D(1)");
    }

    @Test
    void commitCatchesUpWithWritersThatDidNotWait() {
        runAll(
                client,
                "BEGIN",
                "ALTER TABLE docks ADD door int",
                "UPDATE docks SET door = load + 1 WHERE id <= 2",
                "CREATE UNIQUE INDEX ON docks (load)");
        runAll(observer, "UPDATE docks SET load = 11 WHERE id = 1", "INSERT INTO docks VALUES (3, 30)");

        runAll(client, "COMMIT");

        assertThat(readDocks()).isEqualTo("{1,11,12} {2,20,21} {3,30,null}");
        assertThat(observer.runQuery("INSERT INTO docks VALUES (4, 30)")).isEqualTo("E(23505) Z(I)");
        runAll(observer, "INSERT INTO docks VALUES (4, 10)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE UNIQUE INDEX ON docks (load)                 | INSERT INTO docks VALUES (3, 10)
            ALTER TABLE docks ALTER load SET NOT NULL           | INSERT INTO docks VALUES (3, NULL)
            CREATE TABLE lanes AS TABLE docks                   | INSERT INTO docks VALUES (3, 30)
            CREATE TABLE lanes (id int)                         | CREATE TABLE lanes (id int)
            CREATE TABLE IF NOT EXISTS lanes (id int)           | CREATE TABLE lanes (id int)
            DROP TABLE IF EXISTS lanes                          | CREATE TABLE lanes (id int)
            DROP TABLE docks                                    | CREATE VIEW bays AS TABLE docks
            ALTER TABLE docks ADD door int                      | DROP TABLE docks
            ALTER TABLE docks ADD door int; DELETE FROM docks   | ALTER TABLE docks ADD gate int
            """)
    void commitFailsIfTheResultOfDdlNoLongerHolds(String ddl, String concurrentStatement) {
        runAll(client, "BEGIN", ddl, INCREMENT);
        runAll(observer, concurrentStatement);

        assertThat(client.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");

        assertThat(readTable()).isEqualTo("0=0");
        runAll(observer, "DROP VIEW IF EXISTS bays");
    }

    @Test
    void blocksThatCreateDifferentTablesBothCommit() {
        runAll(client, "BEGIN", CREATE_LANES);
        runAll(observer, "BEGIN", "CREATE TABLE bays (id serial PRIMARY KEY)", "INSERT INTO bays DEFAULT VALUES");
        runAll(client, "INSERT INTO lanes (code) VALUES (7)", "ALTER TABLE docks ADD door int");
        runAll(observer, "ALTER TABLE docks ADD gate int DEFAULT 1", "COMMIT");
        runAll(client, "COMMIT");

        assertThat(observer.queryRow("SELECT concat_ws(' ', lanes.id, code, bays.id) FROM lanes, bays"))
                .isEqualTo("1 7 1");
        assertThat(readDocks()).isEqualTo("{1,10,1,null} {2,20,1,null}");
    }

    @Test
    void migrationCommitsBesideABusyWriter() throws InterruptedException {
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<Integer> writer = CompletableFuture.supplyAsync(() -> {
            try (WireClient session = connect(3)) {
                int id = 100;
                while (!isDone.get()) {
                    runAll(session, "INSERT INTO docks (id, load) VALUES (%1$d, %1$d)".formatted(id++));
                }
                return id;
            }
        });
        runAll(
                client,
                "BEGIN",
                "ALTER TABLE docks ADD door int NOT NULL DEFAULT 1, ADD CHECK (load > 0)",
                "CREATE UNIQUE INDEX ON docks (load)");
        Thread.sleep(200);
        runAll(client, "COMMIT");
        isDone.set(true);

        int endId = writer.join();
        assertThat(observer.queryRow("SELECT count(*) FROM docks WHERE id >= 100"))
                .isEqualTo(Integer.toString(endId - 100));
        assertThat(observer.runQuery("INSERT INTO docks SELECT -id, load FROM docks ON CONFLICT DO NOTHING"))
                .isEqualTo("C(INSERT 0 0) Z(I)");
    }

    @Test
    void resubmittedBlockRepeatsNoWrite() {
        String[] statements = {
            "BEGIN",
            "SET LOCAL tidemark.request_id = 'migration'",
            CREATE_LANES,
            "INSERT INTO lanes (code) VALUES (7)",
            "ALTER TABLE lanes RENAME TO bays",
            "CREATE UNIQUE INDEX ON docks (load)",
            "TRUNCATE t, docks RESTART IDENTITY",
            formatInsert(0),
            INCREMENT,
            "COMMIT"
        };
        List<String> transcripts =
                Arrays.stream(statements).map(client::runQuery).toList();
        assertThat(transcripts).noneMatch(transcript -> transcript.contains("E("));
        runAll(observer, INCREMENT);

        assertThat(Arrays.stream(statements).map(client::runQuery)).isEqualTo(transcripts);

        assertThat(readTable()).isEqualTo("0=2");
        assertThat(observer.queryRow("SELECT count(*) || ' ' || (to_regclass('lanes') IS NULL) FROM bays"))
                .isEqualTo("1 true");
    }

    @Test
    void concurrentSubmissionIsNotReportedAsADuplicateTable() {
        String setId = "SET LOCAL tidemark.request_id = 'concurrent-migration'";
        runAll(client, "BEGIN", setId, formatInsert(1));
        runAll(observer, "BEGIN", setId, formatInsert(1), CREATE_LANES, "COMMIT");

        assertThat(client.runQuery(CREATE_LANES)).isEqualTo("E(40001) Z(E)");
    }

    @Test
    void atomicBatchWithDdlIsOneTransaction() {
        assertThat(client.runPipeline(CREATE_LANES, INCREMENT, "INSERT INTO lanes (code) VALUES (7), (7)"))
                .isEqualTo("C(CREATE TABLE) C(UPDATE 1) E(23505) Z(I)");
        assertThat(client.runPipeline(
                        INCREMENT,
                        CREATE_LANES,
                        "INSERT INTO lanes (code) VALUES (7)",
                        "SELECT count(*) FROM pg_class WHERE relname = 'lanes'"))
                .isEqualTo("C(UPDATE 1) C(CREATE TABLE) C(INSERT 0 1) D(1) C(SELECT 1) Z(I)");

        assertThat(readTable()).isEqualTo("0=1");
    }

    @Test
    void splitModeRefusesOnlyDdlThatDerivesRows() {
        runAll(
                observer,
                "BEGIN",
                CREATE_LANES,
                "INSERT INTO lanes (code) VALUES (7)",
                "CREATE UNIQUE INDEX ON docks (load)",
                "COMMIT");

        assertThat(observer.runQuery("BEGIN; CREATE TABLE bays AS TABLE lanes")).isEqualTo("C(BEGIN) E(25001) Z(E)");
    }

    @Test
    void commitChecksADeferredForeignKeyOnAnAddedColumn() {
        String[] migration = {
            "BEGIN",
            CREATE_LANES,
            "ALTER TABLE docks ADD lane int REFERENCES lanes DEFERRABLE INITIALLY DEFERRED",
            "UPDATE docks SET lane = id",
            "INSERT INTO lanes (id) VALUES (1), (2), (3)",
            "DELETE FROM lanes WHERE id = 3"
        };
        runAll(client, migration);
        runAll(client, "DELETE FROM lanes WHERE id = 2");
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(23503) Z(I)");

        runAll(client, migration);
        runAll(client, "COMMIT");
        assertThat(readDocks()).isEqualTo("{1,10,1} {2,20,2}");
    }

    @Test
    void droppingADeferredForeignKeyRunsItsPendingChecksForTheLastTime() {
        runAll(
                client,
                "CREATE TABLE bays (dock int CONSTRAINT fk REFERENCES docks DEFERRABLE INITIALLY DEFERRED)",
                "BEGIN",
                "INSERT INTO bays VALUES (2), (3)",
                "SAVEPOINT a");
        assertThat(client.runQuery("ALTER TABLE bays DROP CONSTRAINT fk")).isEqualTo("E(55006) Z(E)");
        runAll(client, "ROLLBACK TO a");
        assertThat(client.runQuery("ALTER TABLE docks ADD token uuid DEFAULT gen_random_uuid()"))
                .isEqualTo("E(55006) Z(E)");

        runAll(
                client,
                "ROLLBACK TO a",
                "INSERT INTO docks VALUES (3, 30)",
                "ALTER TABLE bays DROP CONSTRAINT fk",
                "DELETE FROM docks WHERE id = 2",
                "COMMIT");
        assertThat(readDocks()).isEqualTo("{1,10} {3,30}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "BEGIN; %s; SELECT label FROM bays WHERE id = 0; COMMIT"})
    void rewritesKeepEveryConcurrentWrite(String template) {
        runAll(
                client,
                "CREATE TABLE bays (id int, code int UNIQUE, hits int, label text)",
                "INSERT INTO bays SELECT n, n, 0, n FROM generate_series(1, 6000) n",
                "CREATE MATERIALIZED VIEW bay_totals AS SELECT count(*), sum(hits), max(code) FROM bays");
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<Integer> writer = CompletableFuture.supplyAsync(() -> {
            int count = 0;
            for (; !isDone.get(); count++) {
                runAll(
                        observer,
                        "UPDATE bays SET hits = hits + 1 WHERE code = " + (count % 6000 + 1),
                        "INSERT INTO bays VALUES (%1$d, %1$d, 0, '7')".formatted(6001 + count));
            }
            return count;
        });
        for (String change :
                List.of("ADD PRIMARY KEY (id)", "ALTER label TYPE int USING label::int", "ADD ordinal serial")) {
            runAll(client, template.formatted("ALTER TABLE bays " + change));
        }
        isDone.set(true);

        int count = writer.join();
        String expected = "%d %d %1$d".formatted(6000 + count, count);
        assertThat(client.queryRow("SELECT concat_ws(' ', count, sum, max) FROM bay_totals"))
                .isEqualTo(expected);
        assertThat(client.queryRow("SELECT concat_ws(' ', count(DISTINCT ordinal), sum(hits), max(id)) FROM bays"))
                .isEqualTo(expected);
        assertThat(client.runQuery("INSERT INTO bays (id, code) VALUES (0, %d)".formatted(6000 + count)))
                .isEqualTo("E(23505) Z(I)");
    }

    @Test
    void sequencesFollowTheirTransactionAndEveryGateway() {
        runAll(
                client,
                "BEGIN",
                "CREATE SEQUENCE numbers START 5",
                "CREATE TABLE lanes (id int DEFAULT nextval('numbers'))",
                "ALTER SEQUENCE numbers OWNED BY lanes.id");
        assertThat(client.queryRow("SELECT nextval('numbers')")).isEqualTo("5");
        runAll(
                client,
                "INSERT INTO lanes DEFAULT VALUES",
                "SAVEPOINT a",
                "SELECT setval('numbers', 900)",
                "INSERT INTO lanes DEFAULT VALUES",
                "ROLLBACK TO a",
                "SELECT setval('numbers', 200)",
                "INSERT INTO lanes DEFAULT VALUES",
                "COMMIT");
        assertThat(observer.queryRow("SELECT array_agg(id ORDER BY id) FROM lanes"))
                .isEqualTo("{6,201}");

        // The gateway of the observer has cached values when the sequence moves.
        runAll(observer, "ALTER SEQUENCE numbers CACHE 100", "SELECT nextval('numbers')");
        runAll(client, "SELECT setval('numbers', 1000, false)");
        assertThat(observer.queryRow("SELECT nextval('numbers')")).isEqualTo("1000");
    }

    @Test
    void resubmittedSetvalDoesNotMoveItsSequenceAgain() {
        runAll(client, CREATE_LANES);
        String request = "SET LOCAL tidemark.request_id = 'move-lanes'; SELECT setval('lanes_id_seq', 50)";
        runAll(client, request);
        assertThat(observer.queryRow("SELECT nextval('lanes_id_seq')")).isEqualTo("51");

        runAll(client, request);

        assertThat(observer.queryRow("SELECT nextval('lanes_id_seq')")).isEqualTo("52");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "CREATE TABLE bays (id int PRIMARY KEY, load int); INSERT INTO bays TABLE docks | SELECT * FROM bays",
                "CREATE TABLE bays AS TABLE docks | SELECT load, count(*) FROM bays GROUP BY 1",
                "ALTER TABLE docks ALTER load TYPE text | SELECT * FROM docks",
                "ALTER TABLE docks ADD door int; UPDATE docks SET door = load | SELECT door FROM docks WHERE door > 0"
            })
    void commitValidatesAQueryOfRowsThatItsOwnWriteHasDerived(String change, String query) {
        runAll(client, "BEGIN", change, query);
        runAll(observer, "UPDATE docks SET load = 77 WHERE id = 1");
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");

        runAll(client, "BEGIN", change, query);
        runAll(observer, INCREMENT);
        runAll(client, "COMMIT");
    }
}
