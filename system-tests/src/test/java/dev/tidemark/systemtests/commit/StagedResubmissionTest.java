package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Small blind writes that share a stage with the large write after them keep their result rows. */
class StagedResubmissionTest extends ThreeNodeFixture {
    @Test
    void resubmissionReturnsTheRowsOfABlindWrite() throws Exception {
        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            executeAll(
                    connection,
                    "CREATE TABLE loads (id int PRIMARY KEY, version int)",
                    "CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY, body text)",
                    "INSERT INTO loads SELECT n, 0 FROM generate_series(1, 12000) n");
            List<Long> returnedIds = new ArrayList<>();
            for (int attempt = 0; attempt < 2; attempt++) {
                statement.execute(
                        "SET LOCAL tidemark.request_id = 'staged';"
                                + " INSERT INTO notes (body) VALUES ('x') RETURNING id; UPDATE loads SET version = version + 1");
                assertThat(statement.getMoreResults()).isTrue();
                for (ResultSet result = statement.getResultSet(); result.next(); ) {
                    returnedIds.add(result.getLong(1));
                }
            }
            long storedId = readLong(connection, "SELECT sum(id) FROM notes");
            assertThat(returnedIds).containsExactly(storedId, storedId);
            assertThat(readLong(connection, "SELECT sum(version) FROM loads")).isEqualTo(12_000);
        }
    }
}
