package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A table that exceeds the memory of a statement is compared with a scalar subquery. */
class SubqueryCutoffTest extends SingleNodeFixture {
    @Test
    void queryAndSweepWithSubqueryCutoffComplete() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE holds (id bigint PRIMARY KEY, created_at timestamp)",
                "CREATE TABLE settings (id int PRIMARY KEY, cutoff timestamp)",
                "INSERT INTO settings VALUES (1, '2025-01-01 00:00')",
                "INSERT INTO holds SELECT n, timestamp '2025-01-01 06:00' - n * interval '1 second' FROM generate_series(0, 1500000) n");
        assertThat(readLong(
                        connection,
                        "SELECT count(*) FROM holds WHERE created_at < (SELECT cutoff FROM settings WHERE id = 1)"))
                .isEqualTo(1_478_400);

        executeAll(
                connection,
                "DELETE FROM holds WHERE created_at < (SELECT max(created_at) FROM holds) - interval '6 hours'");
        assertThat(readLong(connection, "SELECT count(*) FROM holds")).isEqualTo(21_601);
    }
}
