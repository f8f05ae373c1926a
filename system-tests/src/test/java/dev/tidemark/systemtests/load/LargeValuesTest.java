package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.OutputStream;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** The copies and the texts of large values count before they can exhaust the heap. */
class LargeValuesTest extends SingleNodeFixture {
    private static final String PADDED_ARRAY =
            "(SELECT array_agg(n::char(8000000)) x FROM generate_series(1, 300) n) q";
    private static final String PADDED_VALUE = "(SELECT ('€' || n)::char(10000000) x FROM generate_series(1, 1) n) q";
    private static final String ARGUMENTS = "x, ".repeat(97) + "x";

    @Test
    void concurrentOperatorsOnStoredRowsStopNoNode() throws Exception {
        executeAll(connection, "CREATE TABLE documents (id int PRIMARY KEY, body text)");
        for (int id = 0; id < 6; id++) {
            executeAll(connection, "INSERT INTO documents VALUES (%d, %<d || repeat('x', 4000000))".formatted(id));
        }
        for (String sql : List.of(
                "SELECT rank() OVER (ORDER BY body) FROM documents",
                "SELECT id FROM documents ORDER BY body",
                "SELECT count(*) FROM documents GROUP BY body")) {
            assertThat(executeConcurrently(30, sql)).as(sql).contains(SUCCESS);
        }
    }

    @Test
    void concurrentAggregatesOfComputedValuesStopNoNode() throws Exception {
        executeAll(connection, "CREATE TABLE ids (id int PRIMARY KEY)", "INSERT INTO ids VALUES (1), (2), (3)");
        executeConcurrently(
                8, "SELECT rank() OVER (ORDER BY x) FROM (SELECT repeat('é€' || id, 10000000) x FROM ids) q");
    }

    /** The keys of all rows take 300 GB. */
    @Test
    void updateFailsAtTheFirstUniqueKeyOverTheLimit() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE labels (id int PRIMARY KEY, width int)",
                "CREATE UNIQUE INDEX ON labels (rpad(id::text, width))",
                "INSERT INTO labels SELECT generate_series(1, 10000), 10");

        assertThat(executeForOutcome(
                        connection, "SET LOCAL statement_timeout = '20s'; UPDATE labels SET width = 30000000"))
                .startsWith("54000");
    }

    @Test
    void maximumKeepsOneLargeValue() {
        assertThat(executeForOutcome(
                        connection, "SELECT length(max(repeat(n::text, 5000000))) FROM generate_series(10, 60) n"))
                .isEqualTo(SUCCESS);
    }

    @Test
    void functionsCountPaddingAsTheyExpandIt() throws Exception {
        for (String call : List.of("to_jsonb(x)", "to_json(x)", "row_to_json(q)")) {
            assertNodeSurvived(executeForOutcome(connection, "SELECT " + call + " IS NULL FROM " + PADDED_ARRAY));
        }
        for (String function : List.of("concat", "json_build_array", "jsonb_build_array", "jsonb_build_object")) {
            assertNodeSurvived(executeForOutcome(
                    connection, "SELECT %s(%s) IS NULL FROM %s".formatted(function, ARGUMENTS, PADDED_VALUE)));
        }
    }

    @Test
    void arrayCastCountsPaddingAsItExpandsIt() throws Exception {
        String outcome = executeForOutcome(connection, "SELECT cardinality(x::json[]) FROM " + PADDED_ARRAY);
        assertNodeSurvived(outcome);
    }

    @Test
    void outputCountsPaddingBeforeItExpandsIt() throws Exception {
        for (String query : List.of("SELECT x FROM " + PADDED_ARRAY, "SELECT " + ARGUMENTS + " FROM " + PADDED_VALUE)) {
            assertThat(executeForOutcome(connection, query)).startsWith("53200");
            for (String format : List.of("text", "binary")) {
                assertThatExceptionOfType(SQLException.class)
                        .isThrownBy(() -> copyRows(query, format))
                        .extracting(SQLException::getSQLState)
                        .isEqualTo("53200");
            }
        }
    }

    /** The padded rows are among those that other threads encode in chunks. */
    @Test
    void resultOfManyPaddedRowsStreams() throws Exception {
        assertThat(copyRows(
                        "SELECT (CASE WHEN n > 9000 THEN 'a' END)::char(1000000) FROM generate_series(1, 10000) n",
                        "binary"))
                .isEqualTo(10_000);
    }

    private long copyRows(String query, String format) throws Exception {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (%s) TO STDOUT (FORMAT %s)".formatted(query, format), OutputStream.nullOutputStream());
    }
}
