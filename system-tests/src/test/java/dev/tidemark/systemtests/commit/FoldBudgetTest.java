package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sequencer leaves a costly statement to its gateway, where it still commits although its row changes continuously. */
class FoldBudgetTest extends ThreeNodeFixture {
    private static final int STATEMENT_COUNT = 3;

    @ParameterizedTest
    @ValueSource(
            strings = {
                ", cost = (SELECT count(*) FROM docks a, docks b WHERE a.id + b.id > d.visits) WHERE id = 1",
                ", cost = (SELECT count(*) FROM generate_series(d.id, 30000)) WHERE id = 1",
                ", cost = length(md5(repeat('x', 1000000 * id))) WHERE id = 1",
                ", cost = length(exp(id * 500.0)::text) WHERE id = 1",
                " WHERE id = 1 AND repeat('ab', 200 * id) !~ '(a|b){200}c'",
                " WHERE id < 2 AND length(lpad(visits::text, 500000)) > 0"
            })
    void costlyStatementCommitsWithoutBeingFolded(String remainder) throws Exception {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS docks",
                    "CREATE TABLE docks (id int PRIMARY KEY, visits bigint, cost bigint)",
                    "INSERT INTO docks SELECT n, 0, 0 FROM generate_series(1, 150) AS n");
            Sessions writers = new Sessions(
                    cluster,
                    4,
                    (session, _, _) -> executeUpdate(session, "UPDATE docks SET visits = visits + 1 WHERE id = 1"));
            long incrementCount;
            try {
                for (int index = 0; index < STATEMENT_COUNT; index++) {
                    String sql = "EXPLAIN ANALYZE UPDATE docks d SET visits = visits + 1" + remainder;
                    assertThat(listRows(connection, sql).toString()).contains("Updates folded: 0");
                }
            } finally {
                incrementCount = writers.stop();
            }
            assertThat(readLong(connection, "SELECT visits FROM docks WHERE id = 1"))
                    .isEqualTo(incrementCount + STATEMENT_COUNT);
        }
    }
}
