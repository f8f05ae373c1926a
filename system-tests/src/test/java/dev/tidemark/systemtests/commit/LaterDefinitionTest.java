package dev.tidemark.systemtests.commit;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Beside another session's DDL, a block receives only results and errors that hold together at one timestamp, or else 40001. */
class LaterDefinitionTest extends ThreeNodeFixture {
    private static final String SCHEMA = """
            DROP TABLE IF EXISTS depots, trips, scans, notes, report, old_depots CASCADE;
            CREATE TABLE notes (id int PRIMARY KEY);
            CREATE TABLE depots (id int PRIMARY KEY, code text, weight int);
            CREATE TABLE trips (id int PRIMARY KEY, depot_id int REFERENCES depots, code text);
            CREATE TABLE scans (id serial PRIMARY KEY, code text);
            INSERT INTO depots VALUES (1, 'north', -1), (2, 'south', 5);
            INSERT INTO trips VALUES (1, 1, 'north');
            INSERT INTO scans (code) VALUES ('a')""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ALTER TABLE depots ALTER weight TYPE text | INSERT INTO trips VALUES (2, 1)
            ALTER TABLE depots ALTER weight TYPE text | UPDATE trips SET depot_id = 2
            ALTER TABLE depots ALTER weight TYPE text | INSERT INTO depots VALUES (1)
            ALTER TABLE trips ADD token uuid DEFAULT gen_random_uuid() | DELETE FROM depots WHERE id = 1
            ALTER TABLE depots ALTER weight TYPE text | CREATE TABLE report AS SELECT id FROM depots
            ALTER TABLE depots ALTER weight TYPE text | CREATE VIEW report_view AS SELECT id FROM depots; TABLE report_view
            ALTER TABLE depots ALTER weight TYPE text | ALTER TABLE scans ADD FOREIGN KEY (id) REFERENCES depots
            ALTER TABLE depots RENAME TO old_depots; ALTER TABLE scans RENAME TO depots | CREATE TABLE report AS SELECT id FROM depots
            ALTER TABLE depots ADD UNIQUE (code); ALTER TABLE trips ADD FOREIGN KEY (code) REFERENCES depots (code) | INSERT INTO trips VALUES (2, 1, 'north')
            UPDATE depots SET weight = 0; ALTER TABLE depots ADD CHECK (weight >= 0) | UPDATE depots SET code = 'east'
            UPDATE depots SET code = 'x' WHERE id = 1; ALTER TABLE depots ADD lanes int; UPDATE depots SET lanes = 1 | ALTER TABLE depots ALTER lanes SET NOT NULL
            TRUNCATE scans RESTART IDENTITY | INSERT INTO scans (code) VALUES ('b')
            DELETE FROM scans; SELECT setval('scans_id_seq', 1, false) | INSERT INTO scans (code) VALUES ('b')
            UPDATE scans SET id = 9; ALTER TABLE scans ADD FOREIGN KEY (id) REFERENCES notes ON DELETE CASCADE NOT VALID | DELETE FROM notes
            """)
    void statementThatMeetsRowsOfOtherDefinitionsIsASerializationFailure(String script, String statements) {
        assertThat(runAfterDdl("TABLE notes", script, statements)).endsWith("E(40001) Z(E)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT weight FROM depots | ALTER TABLE depots DROP weight | UPDATE depots SET weight = 1
            TABLE depots | ALTER TABLE depots ADD lanes int | DELETE FROM depots WHERE id = 2 RETURNING *
            TABLE depots | ALTER TABLE depots ADD lanes int | SELECT lanes FROM depots
            TABLE depots | ALTER TABLE depots ADD lanes int | SELECT * FROM depots WHERE id = 1; INSERT INTO notes VALUES (1)
            TABLE depots; SAVEPOINT a; INSERT INTO notes VALUES (1); ROLLBACK TO a | ALTER TABLE depots ADD lanes int | TABLE depots
            TABLE scans | DROP TABLE scans | TABLE scans
            TABLE notes | INSERT INTO notes VALUES (1); ALTER TABLE depots DROP weight | UPDATE depots SET weight = 1
            SELECT to_regclass('report') | CREATE TABLE report (id int) | CREATE TABLE report (id int)
            """)
    void statementThatContradictsAnEarlierResultIsASerializationFailure(
            String earlierStatements, String script, String statements) {
        assertThat(runAfterDdl(earlierStatements, script, statements)).endsWith("E(40001) Z(E)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ALTER TABLE scans ALTER code TYPE int USING 1 | INSERT INTO trips VALUES (2, 1); COMMIT |
            ALTER TABLE scans ALTER code TYPE int USING 1 | CREATE TABLE report AS TABLE depots; TABLE report; COMMIT |
            ALTER TABLE scans ALTER code TYPE int USING 1 | INSERT INTO trips VALUES (2, 7) | 23503
            CREATE INDEX ON depots (code) | INSERT INTO depots VALUES (1) | 23505
            CREATE TABLE report (id int PRIMARY KEY REFERENCES depots) | INSERT INTO report VALUES (1); TABLE notes; COMMIT |
            CREATE TABLE report (id int) | TRUNCATE scans RESTART IDENTITY; INSERT INTO scans VALUES (1); INSERT INTO scans DEFAULT VALUES | 23505
            INSERT INTO notes VALUES (1); DROP TABLE scans | SELECT lanes FROM depots | 42703
            DROP TABLE scans | TABLE scans | 42P01
            ALTER TABLE depots DROP weight | UPDATE depots SET weight = 1 | 42703
            """)
    void resultThatHoldsWithTheEarlierOnesIsReturned(String script, String statements, @Nullable String expectedState) {
        assertThat(runAfterDdl("TABLE notes", script, statements))
                .endsWith(expectedState == null ? "C(COMMIT) Z(I)" : "E(" + expectedState + ") Z(E)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'report')
            SELECT to_regclass('report') IS NOT NULL FROM pg_namespace WHERE nspname = 'public'
            SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'report') FROM depots WHERE id = 1
            """)
    void catalogQueryReadsTheSnapshotAndIsValidated(String query) {
        String creation = "CREATE TABLE report (id int)";
        String commit = "INSERT INTO notes VALUES (1); COMMIT";
        assertThat(runAfterDdl(query, creation, query)).contains("D(f)");
        assertThat(runAfterDdl(query, creation, commit)).contains("E(40001)");
        assertThat(runAfterDdl("TABLE notes", creation, query + "; " + commit)).contains("E(40001)");
        assertThat(runAfterDdl(query, "CREATE TABLE old_depots (id int)", query + "; " + commit))
                .isEqualTo("C(COMMIT) Z(I)");
        assertThat(runAfterDdl(query + "; " + creation + "; " + query, "DROP TABLE scans", commit))
                .isEqualTo("C(COMMIT) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " FROM (SELECT count(*) FROM notes) n"})
    void relationLookUpReadsTheSnapshotAndIsValidated(String from) {
        String creation = "CREATE TABLE report (id int)";
        String lookUp = "SELECT to_regclass('report') IS NULL";
        assertThat(runAfterDdl("TABLE notes", creation, lookUp + from)).contains("D(t)");
        assertThat(runAfterDdl(
                        "TABLE notes",
                        creation,
                        lookUp + ", EXISTS (SELECT FROM pg_class WHERE relname = 'report')" + from))
                .contains("D(t,f)");
        assertThat(runAfterDdl("TABLE notes", creation, "TABLE pg_tables; SELECT to_regclass('notes')" + from))
                .contains("D(notes)");
        String commit = "; INSERT INTO notes VALUES (1); COMMIT";
        assertThat(runAfterDdl("TABLE notes", creation, lookUp + from + commit)).contains("E(40001)");
        assertThat(runAfterDdl("TABLE notes", creation, "SELECT to_regclass('notes')" + from + commit))
                .isEqualTo("C(COMMIT) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_regclass('%s')",
                "SELECT to_regclass('%s'), count(*) FROM notes",
                "SELECT to_regclass('notes'), id FROM scans; SELECT to_regclass('%s'), id FROM scans",
                "INSERT INTO notes SELECT 2 WHERE to_regclass('%s') IS NULL"
            })
    void laterDdlFailsOnlyTheLookUpsThatItChanges(String statement) {
        String creation = "CREATE TABLE report (id int)";
        String commit = "INSERT INTO notes VALUES (1); COMMIT";
        assertThat(runAfterDdl("TABLE notes; " + statement.formatted("notes"), creation, commit))
                .isEqualTo("C(COMMIT) Z(I)");
        assertThat(runAfterDdl("TABLE notes; " + statement.formatted("report"), creation, commit))
                .contains("E(40001)");
    }

    @Test
    void lookUpOfAColumnSurvivesUnrelatedDdl() throws Exception {
        String response = runAfterDdl(
                "SELECT to_regclass(code) FROM depots",
                "CREATE TABLE report (id int)",
                "INSERT INTO notes VALUES (1); COMMIT");

        expectFailure("K1020", () -> assertThat(response).isEqualTo("C(COMMIT) Z(I)"));
    }

    @Test
    void commitValidatesTheCatalogRowsOfAWrite() {
        String insert = "INSERT INTO notes SELECT count(*) FROM pg_class WHERE relname = 'report'";
        assertThat(runAfterDdl(insert, "CREATE TABLE report (id int)", "COMMIT"))
                .isEqualTo("E(40001) Z(I)");
        assertThat(runAfterDdl(insert, "DROP TABLE scans", "COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    }

    /** Returns the response to the last of {@code statements}, or to the first that fails. */
    private String runAfterDdl(String earlierStatements, String script, String statements) {
        try (WireClient session = WireClient.connect(cluster.getSqlPort(1));
                WireClient other = WireClient.connect(cluster.getSqlPort(1))) {
            assertThat(other.runQuery(SCHEMA)).doesNotContain("E(");
            assertThat(runUntilError(session, "SET tidemark.pipeline_mode = atomic; BEGIN; " + earlierStatements))
                    .endsWith("Z(T)");
            assertThat(runUntilError(other, script)).doesNotContain("E(");
            String response = runUntilError(session, statements);
            if (response.endsWith("E(40001) Z(E)")) {
                assertThat(session.getLastMessage()).doesNotContain("changed a result");
            }
            session.runQuery("ROLLBACK");
            return response;
        }
    }

    private static String runUntilError(WireClient session, String statements) {
        String response = "";
        for (String statement : statements.split("; ", -1)) {
            response = session.runQuery(statement);
            if (response.contains("E(")) {
                break;
            }
        }
        return response;
    }
}
