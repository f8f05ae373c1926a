package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The ON CONFLICT clauses whose effect on a row depends on all earlier rows. */
class SkippedConflictsTest extends SingleNodeFixture {
    /** Each row conflicts with its predecessor, alternately in either constraint, so exactly the odd ones are inserted. */
    @Test
    void skippingConflictsOfTwoConstraintsMayExceedStatementMemory() throws Exception {
        executeAll(connection, "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE, body text)");
        String sql =
                "INSERT INTO codes SELECT n / 2, (n + 1) / 2, repeat('c', 10000) FROM generate_series(1, 12000) n ON CONFLICT DO NOTHING";

        assertThat(executeUpdate(connection, sql)).isEqualTo(6_000);
        assertThat(readLong(connection, "SELECT count(*) FROM codes WHERE code = id + 1"))
                .isEqualTo(6_000);
    }

    /** The array of the proposed rows nearly fills the memory of a statement. */
    @Test
    void upsertThatChangesItsKeyStopsNoNode() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE codes (id int PRIMARY KEY, body text)",
                "INSERT INTO codes SELECT n, 'a' FROM generate_series(1, 970000, 10) n");
        String sql = "INSERT INTO codes SELECT n, rpad(n::text, 1) FROM generate_series(1, 970000) n"
                + " ON CONFLICT (id) DO UPDATE SET id = codes.id + 100000000";

        assertNodeSurvived(executeForOutcome(connection, sql));
    }
}
