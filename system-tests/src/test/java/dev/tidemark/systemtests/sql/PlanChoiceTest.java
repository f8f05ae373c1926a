package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The estimates that a statement ran with stay with it until its transaction ends. */
class PlanChoiceTest extends ThreeNodeFixture {
    private static final int STEP_COUNT = 30;

    @Test
    void groupedViewOverARangeOfTwoIndexedColumnsHasAllItsGroups() throws SQLException {
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl())) {
            Queries.executeAll(
                    connection,
                    "CREATE TABLE loads (id int PRIMARY KEY, depot int, state int, due int)",
                    "CREATE INDEX ON loads (state, due)",
                    "CREATE MATERIALIZED VIEW due_loads AS SELECT depot, count(*) FROM loads WHERE state = 1 AND due > 2 GROUP BY 1",
                    // Until the workers have stored the aggregate, they read the table.
                    "SELECT pg_sleep(2)",
                    "INSERT INTO loads SELECT n, n % 5, n % 3, n % 7 FROM generate_series(1, 200) n");

            assertThat(Queries.readLong(connection, "SELECT count(*) FROM due_loads"))
                    .isEqualTo(5);
        }
    }

    @Test
    void transactionKeepsItsPlansWhenEstimatesAndTheCatalogChange() throws SQLException {
        AccessPathGenerator generator = new AccessPathGenerator(1);
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl());
                Connection other = DriverManager.getConnection(cluster.getJdbcUrl())) {
            Queries.executeAll(connection, generator.generateSchema().toArray(String[]::new));
            Queries.executeAll(connection, "SET tidemark.pipeline_mode = atomic", "BEGIN");
            for (int step = 0; step < STEP_COUNT; step++) {
                Queries.executeAll(
                        connection,
                        step % 3 == 0 ? generator.generateWrite() : generator.generateQuery(),
                        "SET tidemark.estimate_seed = " + generator.drawEstimateSeed());
            }
            Map<List<String>, Long> uncommittedJobs = Queries.countRows(connection, "TABLE jobs");
            Queries.executeAll(other, "CREATE TABLE unrelated (id int)", "ANALYZE");

            Queries.executeAll(connection, "COMMIT");

            assertThat(Queries.countRows(other, "TABLE jobs")).isEqualTo(uncommittedJobs);
        }
    }
}
