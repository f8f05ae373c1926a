package dev.tidemark.systemtests.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Concurrent writes correct every row of a transaction that is just below the limit on readable writes. */
class LargeCatchUpTest extends SingleNodeFixture {
    private static final String[] STATEMENTS = {
        "BEGIN",
        "UPDATE holds h SET seen = d.scanned FROM depots d WHERE d.id = h.depot_id",
        "UPDATE holds SET state = 1 WHERE id = 7"
    };

    @Test
    void commitSucceedsOrCanBeRetried() throws SQLException {
        Queries.executeAll(
                connection,
                "CREATE TABLE holds (id int PRIMARY KEY, depot_id int, seen int, state int)",
                "CREATE TABLE depots (id int PRIMARY KEY, scanned int)",
                "INSERT INTO depots SELECT n, 1 FROM generate_series(0, 11) n",
                "INSERT INTO holds SELECT n, n % 12, 0, 0 FROM generate_series(1, 220000) n");
        Connection session = openConnections(1).getFirst();
        Queries.executeAll(session, "SET tidemark.pipeline_mode = 'atomic'");
        Queries.executeAll(session, STATEMENTS);
        Queries.executeAll(connection, "UPDATE depots SET scanned = 2");

        String outcome = executeForOutcome(session, "COMMIT");

        if (!outcome.equals(SUCCESS)) {
            assertThat(outcome).containsPattern("^(40001|53000)");
            Queries.executeAll(session, STATEMENTS);
            Queries.executeAll(session, "COMMIT");
        }
        assertThat(Queries.readLong(connection, "SELECT sum(seen + state) FROM holds"))
                .isEqualTo(440_001);
    }
}
