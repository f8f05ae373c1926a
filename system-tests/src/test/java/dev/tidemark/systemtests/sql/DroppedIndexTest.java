package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class DroppedIndexTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 300_000;

    /** No replica can continue a scan of the dropped index, so waiting for one would only end in 57P03. */
    @Test
    void scanOfADroppedIndexFailsAsAConflictAndSucceedsOnRetry() throws SQLException {
        try (Connection writer = cluster.connect();
                Connection reader = cluster.connect();
                Statement statement = reader.createStatement()) {
            executeAll(
                    writer,
                    "CREATE TABLE holds (id int PRIMARY KEY, depot_id int)",
                    "CREATE INDEX holds_depot ON holds (depot_id)",
                    "INSERT INTO holds SELECT n, 1 FROM generate_series(1, " + ROW_COUNT + ") AS n");
            reader.setAutoCommit(false);
            statement.setFetchSize(1000);
            try (ResultSet rows = statement.executeQuery("SELECT id FROM holds WHERE depot_id = 1")) {
                executeAll(writer, "DROP INDEX holds_depot");

                assertThatExceptionOfType(SQLException.class)
                        .isThrownBy(() -> {
                            while (rows.next()) {
                                assertThat(rows.getInt(1)).isPositive();
                            }
                        })
                        .extracting(SQLException::getSQLState)
                        .isEqualTo("40001");
            }
            reader.rollback();
            assertThat(readLong(reader, "SELECT count(*) FROM holds WHERE depot_id = 1"))
                    .isEqualTo(ROW_COUNT);
        }
    }
}
