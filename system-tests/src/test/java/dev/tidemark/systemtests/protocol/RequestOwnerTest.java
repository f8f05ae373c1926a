package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which users may commit under a request id, and which receive its results. */
class RequestOwnerTest extends ProtocolFixture {
    private String id;
    private String begin;

    @BeforeAll
    void createUsers() {
        try (WireClient session = connect(1)) {
            assertThat(session.runQuery("""
                    CREATE TABLE IF NOT EXISTS exports (id serial PRIMARY KEY, owner text);
                    CREATE ROLE guest LOGIN; CREATE USER analyst READ ONLY; CREATE ROLE counter LOGIN; CREATE ROLE surveyor LOGIN;
                    GRANT USAGE, UPDATE ON SEQUENCE exports_id_seq TO counter;
                    CREATE ROLE north; CREATE ROLE south; CREATE ROLE application LOGIN; GRANT north, south, guest TO application;
                    GRANT INSERT, SELECT ON exports TO north, south""")).doesNotContain(" E(");
        }
    }

    @BeforeEach
    void createId() {
        id = UUID.randomUUID().toString();
        begin = "SET tidemark.pipeline_mode = atomic; BEGIN; SET LOCAL tidemark.request_id = '" + id + "';";
    }

    private WireClient connectAs(String userName) {
        return WireClient.connect(cluster.getSqlPort(1), "user", userName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"guest", "analyst", "counter"})
    void userWhoMayWriteNoTableNeitherUsesNorFencesAnId(String userName) {
        try (WireClient session = connectAs(userName)) {
            assertThat(session.runQuery(begin + "SET CONSTRAINTS ALL DEFERRED; COMMIT"))
                    .contains("E(42501)");
            session.runQuery("ROLLBACK;" + begin + "SAVEPOINT a; INSERT INTO missing VALUES (1)");
            assertThat(session.runQuery("ROLLBACK TO a; COMMIT")).endsWith("E(42501) Z(I)");
            assertThat(session.runQuery("SELECT * FROM tidemark.outcome('" + id + "')"))
                    .contains("E(42501)");

            assertThat(client.runQuery(begin + INCREMENT + "; COMMIT")).endsWith("C(UPDATE 1) C(COMMIT) Z(I)");
            assertThat(session.runQuery(begin + "SELECT now(); COMMIT")).endsWith("C(SELECT 1) C(COMMIT) Z(I)");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE         | %s; COMMIT                                   | C(UPDATE 1) C(COMMIT) Z(I)
            UPDATE         | SELECT v FROM t; %s; COMMIT                  | D(0) C(SELECT 1) C(UPDATE 1) C(COMMIT) Z(I)
            UPDATE         | %s RETURNING v; COMMIT                       | C(SET) E(TM001) Z(I)
            SELECT, UPDATE | SELECT v FROM t; %s; COMMIT                  | C(SET) E(TM001) Z(E)
            UPDATE         | SAVEPOINT a; %s; ROLLBACK TO a; %1$s; COMMIT | C(ROLLBACK) C(UPDATE 1) C(COMMIT) Z(I)
            """)
    void resubmissionAfterRevokeReportsTheCommit(String privileges, String format, String expectedEnding) {
        client.runQuery("GRANT SELECT, UPDATE ON t TO surveyor");
        String request = begin + format.formatted(INCREMENT);
        try (WireClient session = connectAs("surveyor")) {
            assertThat(session.runQuery(request)).endsWith("C(COMMIT) Z(I)");
            client.runQuery("REVOKE " + privileges + " ON t FROM surveyor");
            assertThat(session.runQuery(request)).endsWith(expectedEnding);
            assertThat(session.runQuery("ROLLBACK;" + begin + "UPDATE t SET v = 7; COMMIT"))
                    .contains("E(42501)");
        }
        assertThat(readTable()).isEqualTo("0=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s RETURNING v", "WITH changed AS (%s RETURNING v) SELECT v FROM changed"})
    void undoneWriteDoesNotOmitItsRowsAfterRevoke(String format) {
        client.runQuery("GRANT SELECT, UPDATE ON t TO surveyor");
        String undoneWrite = begin + "SAVEPOINT a;" + format.formatted(INCREMENT);
        String ending = "ROLLBACK TO a;" + INCREMENT + "; COMMIT";
        try (WireClient session = connectAs("surveyor")) {
            assertThat(session.runQuery(undoneWrite)).contains("D(1)");
            assertThat(session.runQuery(ending)).endsWith("C(COMMIT) Z(I)");
            client.runQuery("REVOKE UPDATE ON t FROM surveyor");
            assertThat(session.runQuery(undoneWrite)).endsWith("E(TM001) Z(E)");
            assertThat(session.runQuery(ending)).endsWith("C(UPDATE 1) C(COMMIT) Z(I)");
        }
        assertThat(readTable()).isEqualTo("0=1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT generate_series(1, 2)", "SET ROLE south; SELECT count(*) FROM exports WHERE id < 0"})
    void queryMayPrecedeTheRoleOfTheWrites(String query) {
        String request =
                "SET LOCAL tidemark.request_id = '%s'; %s; SET ROLE north; INSERT INTO exports (owner) SELECT 'a' FROM exports WHERE id < 0; RESET ROLE"
                        .formatted(id, query);
        try (WireClient session = connectAs("application")) {
            assertThat(session.runQuery(request)).contains("C(INSERT 0 0)");
            assertThat(session.runQuery(request)).doesNotContain("TM002");
        }
    }

    @Test
    void otherRoleOfOneLoginDoesNotGetTheResults() {
        String request = begin
                + "SET LOCAL ROLE %s; INSERT INTO exports (owner) VALUES (current_user) RETURNING owner; SET LOCAL ROLE guest; COMMIT";
        try (WireClient session = connectAs("application")) {
            String first = session.runQuery(request.formatted("north"));
            assertThat(first).contains("D(north)").endsWith("C(COMMIT) Z(I)");
            assertThat(session.runQuery(request.formatted("north"))).isEqualTo(first);
            assertThat(session.runQuery(request.formatted("south"))).endsWith("C(SET) E(TM002) Z(E)");
            for (String query : List.of("SELECT count(*) FROM exports", "SELECT now()", "SELECT missing")) {
                assertThat(session.runQuery("ROLLBACK;" + begin + "SET LOCAL ROLE south;" + query))
                        .endsWith("C(SET) E(TM002) Z(E)");
                assertThat(client.runQuery("ROLLBACK;" + begin + query)).endsWith("C(SET) E(TM002) Z(E)");
            }
        }
    }
}
