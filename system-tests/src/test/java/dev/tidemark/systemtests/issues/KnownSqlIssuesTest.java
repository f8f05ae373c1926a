package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs in which one session gets another result than from PostgreSQL. */
class KnownSqlIssuesTest extends KnownIssueFixture {
    /** {@code expectedSqlStates} is a regular expression. Statements are separated by semicolons. */
    @ParameterizedTest(name = "{0}: {3}")
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            K583 | 00000 | CREATE TABLE lanes (number int); CREATE UNIQUE INDEX ON lanes (coalesce(number, -1)); ALTER TABLE lanes ALTER number TYPE bigint \
            | INSERT INTO lanes VALUES (3) ON CONFLICT (coalesce(number, -1)) DO NOTHING
            K583 | 00000 | SELECT 1 | CREATE TABLE shifts (started_at timestamptz, local_time timestamp GENERATED ALWAYS AS (started_at AT TIME ZONE 'Asia/Tokyo') STORED)
            K583 | 00000|55006 | CREATE TABLE fleets (id int PRIMARY KEY, size int); CREATE TABLE vans (fleet_id int REFERENCES fleets INITIALLY DEFERRED); \
            BEGIN; INSERT INTO vans VALUES (8) | ALTER TABLE fleets ALTER size TYPE text
            K583 | 00000 | CREATE TABLE meters (reading text DEFAULT NULL) | ALTER TABLE meters ALTER reading TYPE int USING reading::int
            K583 | 00000 | CREATE DOMAIN quantity AS int NOT NULL; CREATE TABLE stock (id int, amount quantity) \
            | CREATE TABLE stock_report AS SELECT amount FROM generate_series(1, 2) n LEFT JOIN stock ON id = n
            K583 | 00000|0A000 | CREATE SEQUENCE serials; CREATE TABLE tags (serial bigint, rank int) \
            | INSERT INTO tags SELECT nextval('serials'), n FROM generate_series(1, 4) n ORDER BY 1
            K584 | 00000 | CREATE PUBLICATION billing | ALTER PUBLICATION billing OWNER TO tidemark
            """)
    void statementEndsAsInPostgres(String bug, String expectedSqlStates, String setup, String statement)
            throws Exception {
        executeAll(client, setup.split(";", -1));

        String sqlState = executeForSqlState(client, statement);

        expectFailure(bug, () -> assertThat(sqlState).matches(expectedSqlStates));
    }

    @Test
    void untypedFractionOfAPercentileIsNoArray() throws Exception {
        try (PreparedStatement query = client.prepareStatement(
                "SELECT percentile_disc(?) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 9) n")) {
            String typeName = query.getParameterMetaData().getParameterTypeName(1);

            expectFailure("K583", () -> assertThat(typeName).isEqualTo("float8"));
        }
    }

    @Test
    void psqlDescribesATableWithAForeignKey() throws Exception {
        executeAll(client, "CREATE TABLE regions (id int PRIMARY KEY, parent_id int REFERENCES regions)");

        CommandResult result = CommandResult.run(new ProcessBuilder(
                PostgresServer.findProgram("psql").toString(),
                "-X",
                "-c",
                "\\d regions",
                cluster.getLocalCluster().getUrl()));

        expectFailure("K584", () -> assertThat(result.getSuccessfulOutput()).contains("regions_pkey"));
    }
}
