package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs in which a resubmission contradicts the first submission of its request. */
class KnownRequestIssuesTest extends KnownIssueFixture {
    private static String createIdAssignment() {
        return "SET tidemark.request_id = '" + UUID.randomUUID() + "'";
    }

    @Test
    void queryInItsOwnTransactionReturnsItsFirstResult() throws Exception {
        executeAll(
                client,
                "CREATE TABLE tariffs (id int PRIMARY KEY, cents int)",
                "INSERT INTO tariffs VALUES (1, 500)",
                "CREATE TABLE bookings (id int PRIMARY KEY, seat_count int)",
                "INSERT INTO bookings VALUES (1, 0)");
        String idAssignment = createIdAssignment();
        String query = "SELECT cents FROM tariffs";
        String write = "UPDATE bookings SET seat_count = seat_count + 1";
        try (WireClient first = connectWireClient();
                WireClient second = connectWireClient()) {
            first.runQuery(idAssignment);
            String firstTranscript = first.runQuery(query);
            executeAll(otherClient, "UPDATE tariffs SET cents = 700");
            assertThat(firstTranscript + first.runQuery(write)).contains("D(500)", "C(UPDATE 1)");

            second.runQuery(idAssignment);
            String secondTranscript = second.runQuery(query) + second.runQuery(write);

            expectFailure("K843", () -> assertThat(secondTranscript).containsAnyOf("D(500)", "E(TM001)", "E(TM004)"));
        }
    }

    @Test
    void queryOutsideABlockUnderACommittedIdIsCurrentOrRefused() throws Exception {
        String idAssignment = createIdAssignment();
        executeAll(client, "CREATE TABLE doors (id int PRIMARY KEY, height int)", "INSERT INTO doors VALUES (1, 200)");
        assertThat(submitBlock(connectWireClient(), idAssignment, "UPDATE doors SET height = 210"))
                .doesNotContain("E(");
        try (WireClient session = connectWireClient()) {
            session.runQuery(idAssignment);

            String transcript = session.runQuery("SELECT height FROM doors");

            expectFailure("K843", () -> assertThat(transcript).containsAnyOf("D(210)", "E(TM00"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT count(*) FROM pg_indexes WHERE tablename = 'bays' | CREATE UNIQUE INDEX ON bays (width)
            SELECT * FROM bays                                       | ALTER TABLE bays DROP width
            SELECT set_config('app.started_at', now()::text, true)   | UPDATE bays SET width = 4
            EXECUTE select_time(now())                               | UPDATE bays SET width = 4
            """)
    void queryBeforeTheWriteReturnsItsFirstResult(String query, String write) throws Exception {
        executeAll(
                client,
                "DROP TABLE IF EXISTS bays",
                "CREATE TABLE bays (id int PRIMARY KEY, width int)",
                "INSERT INTO bays VALUES (1, 3)");
        String idAssignment = createIdAssignment();
        String firstTranscript = submitBlock(connectWireClient(), idAssignment, query, write);
        assertThat(firstTranscript).doesNotContain("E(");

        String secondTranscript = submitBlock(connectWireClient(), idAssignment, query, write);

        expectFailure("K844", () -> assertRepeatedOrUnavailable(firstTranscript, secondTranscript));
    }

    @Test
    void resubmissionAfterRevokeReportsTheCommit() throws Exception {
        executeAll(
                client,
                "CREATE TABLE ramps (id int PRIMARY KEY, slope int)",
                "INSERT INTO ramps VALUES (1, 5)",
                "CREATE USER surveyor RESTRICTED",
                "GRANT SELECT, UPDATE ON ramps TO surveyor");
        String[] statements = {createIdAssignment(), "SELECT slope FROM ramps", "UPDATE ramps SET slope = 6"};
        String firstTranscript = submitBlock(connectWireClient("user", "surveyor"), statements);
        assertThat(firstTranscript).doesNotContain("E(");
        executeAll(client, "REVOKE UPDATE ON ramps FROM surveyor");

        String secondTranscript = submitBlock(connectWireClient("user", "surveyor"), statements);

        expectFailure("K847", () -> assertRepeatedOrUnavailable(firstTranscript, secondTranscript));
    }

    private WireClient connectWireClient(String... parameters) {
        return WireClient.connect(cluster.getSqlPort(1), parameters);
    }

    /** Runs {@code statements} in one atomic block with a round trip each, closes {@code session}, and returns the transcript. */
    private static String submitBlock(WireClient session, String... statements) {
        try (session) {
            session.runQuery("SET tidemark.pipeline_mode = 'atomic'");
            session.runQuery("PREPARE select_time(timestamptz) AS SELECT $1");
            StringBuilder transcript = new StringBuilder(session.runQuery("BEGIN"));
            for (String statement : statements) {
                transcript.append(session.runQuery(statement));
            }
            return transcript.append(session.runQuery("COMMIT")).toString();
        }
    }

    /** A resubmission may add notices to the transcript. */
    private static void assertRepeatedOrUnavailable(String firstTranscript, String secondTranscript) {
        if (!secondTranscript.contains("E(TM001)")) {
            assertThat(secondTranscript.replaceAll("N\\(\\w+\\) ", "")).isEqualTo(firstTranscript);
        }
    }
}
