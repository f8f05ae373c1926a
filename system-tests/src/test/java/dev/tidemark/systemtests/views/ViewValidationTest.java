package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction that reads a materialized view and writes conflicts with changes of the view's inputs, and only with those. */
class ViewValidationTest extends ThreeNodeFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "false | SELECT depot, sum(weight) FROM parcels GROUP BY depot",
                "false | SELECT id, weight FROM parcels WHERE weight > 0",
                "false | SELECT p.id, p.weight, d.region FROM parcels p JOIN depots d ON d.id = p.depot",
                "true  | SELECT p.id, p.weight FROM parcels p JOIN depots d ON d.id = p.depot WHERE d.region > 0",
                "true  | SELECT d.region, sum(p.weight) FROM parcels p JOIN depots d ON d.id = p.depot GROUP BY d.region"
            })
    void commitFailsOnlyIfAnInputOfTheViewChanged(boolean hasHiddenTable, String definition) throws SQLException {
        try (Connection reader = cluster.connect(1);
                Connection writer = cluster.connect(2)) {
            executeAll(
                    writer,
                    "DROP TABLE IF EXISTS parcels, depots, audit CASCADE",
                    "CREATE TABLE parcels (id int PRIMARY KEY, depot int, weight int)",
                    "CREATE TABLE depots (id int PRIMARY KEY, region int)",
                    "CREATE TABLE audit (id int PRIMARY KEY)",
                    "INSERT INTO depots VALUES (0, 7), (1, 8)",
                    "INSERT INTO parcels SELECT n, n % 2, n FROM generate_series(1, 10) AS n",
                    "CREATE MATERIALIZED VIEW summary AS " + definition);
            if (hasHiddenTable) {
                awaitStoredRows(writer);
            }
            reader.setAutoCommit(false);

            assertThat(listRows(reader, "SELECT * FROM summary")).isNotEmpty();
            executeAll(reader, "INSERT INTO audit VALUES (1)");
            executeAll(writer, "INSERT INTO audit VALUES (2)");
            reader.commit();

            assertThat(listRows(reader, "SELECT * FROM summary")).isNotEmpty();
            executeAll(reader, "INSERT INTO audit VALUES (3)");
            executeAll(writer, "UPDATE parcels SET weight = weight + 1 WHERE id = 1");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(reader::commit)
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("40001");
            assertThat(listRows(writer, "SELECT id FROM audit ORDER BY id"))
                    .containsExactly(List.of("1"), List.of("2"));
        }
    }

    /** Until then, a read evaluates the definition. Rows are counted before their commit, which further rows prove. */
    private void awaitStoredRows(Connection writer) throws SQLException {
        for (int step = 0; step < 3; step++) {
            double rowCount = ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total");
            executeAll(writer, "UPDATE parcels SET weight = weight + 1");
            TestCluster.waitUntil(
                    "the hidden table follows a write",
                    () -> ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total") > rowCount);
        }
    }
}
