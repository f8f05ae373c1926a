package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.countRows;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose groups together exceed the memory, or would take long to move to the gateway. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeGroupWriteTest {
    private static final int ROW_COUNT = 100_000;
    private static final int SENSOR_COUNT = 500;
    private static final String READ_COUNTER = "tidemark_worker_reads_total";

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection client;

    @AutoClose
    private Connection otherClient;

    @BeforeAll
    void createReadings() throws Exception {
        cluster = TestCluster.start(1, "partitions=1");
        client = cluster.connect();
        otherClient = cluster.connect();
        executeAll(client, "SET tidemark.pipeline_mode = 'atomic'");
        createReadings("readings");
    }

    private void createReadings(String tableName) throws SQLException {
        executeAll(
                client,
                "CREATE TABLE %s (id int PRIMARY KEY, sensor_id int, level numeric)".formatted(tableName),
                "INSERT INTO %s SELECT n, n %% %d, n / 3 FROM generate_series(1, %d) n"
                        .formatted(tableName, SENSOR_COUNT, ROW_COUNT));
    }

    /** Each page returns a row for each group, and a busy machine has more pages. A first read without summaries ends with the page that passes 8,192 rows. */
    @ParameterizedTest
    @ValueSource(ints = {2, SENSOR_COUNT})
    void workersReduceTheGroupedMaximumOfAWrite(int groupCount) throws Exception {
        executeAll(client, "CREATE TABLE IF NOT EXISTS peaks (group_id int, peak bigint)");
        double initialPageCount = sumCounter(cluster, READ_COUNTER);
        String plan = listRows(
                        client,
                        "EXPLAIN ANALYZE INSERT INTO peaks SELECT sensor_id % " + groupCount
                                + ", max(id) FROM readings GROUP BY 1")
                .toString();
        long pageCount = (long) (sumCounter(cluster, READ_COUNTER) - initialPageCount);
        Matcher scan = Pattern.compile("(?i)scan on readings .*?rows=(\\d+)").matcher(plan);

        assertThat(scan.find()).as(plan).isTrue();
        assertThat(Long.parseLong(scan.group(1)))
                .as("rows that the workers returned in %d pages", pageCount)
                .isLessThan(ROW_COUNT / 4 + groupCount * pageCount);
    }

    /** Each partition has 1.3 MB. */
    @Test
    void smallWindowPartitionsSpill() throws Exception {
        assertThat(readLong(client, """
                SELECT count(next_text) FROM (
                  SELECT lead(repeat(md5(id::text), 200)) OVER (PARTITION BY sensor_id ORDER BY id) AS next_text FROM readings) texts""")).isEqualTo(ROW_COUNT - SENSOR_COUNT);
    }

    /** The only partition exceeds the memory, unless its rows are limited before the window. */
    @Test
    void createTableAsKeepsOnlyTheFirstRowsOfAWindow() throws Exception {
        executeAll(client, """
                CREATE TABLE newest AS SELECT id, padding FROM (
                  SELECT id, first_value(repeat(md5(id::text), 200)) OVER newest_first AS padding, row_number() OVER newest_first AS rank
                  FROM readings WINDOW newest_first AS (ORDER BY level DESC, id DESC)) ranked
                WHERE rank <= 3""");

        assertThat(readLong(client, "SELECT min(id) FROM newest")).isEqualTo(ROW_COUNT - 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sensor_id, min(level) + max(level) + count(*) FROM samples GROUP BY 1",
                "SELECT DISTINCT ON (sensor_id) sensor_id, level FROM samples ORDER BY sensor_id, level DESC, id",
                "SELECT sensor_id, level FROM (SELECT *, row_number() OVER (PARTITION BY sensor_id ORDER BY level DESC, id) AS rank FROM samples) s WHERE rank = 2"
            })
    void commitSeesTheRetractionOfExtremes(String query) throws Exception {
        executeAll(
                client, "DROP TABLE IF EXISTS samples, report", "CREATE TABLE report (sensor_id int, level numeric)");
        createReadings("samples");
        executeAll(client, "BEGIN", "DELETE FROM samples WHERE id > 98000", "INSERT INTO report " + query);
        executeAll(
                otherClient,
                "DELETE FROM samples WHERE id BETWEEN 60000 AND 98000 AND sensor_id < 100",
                "UPDATE samples SET level = 5000.00 WHERE id < 1000 OR id BETWEEN 97000 AND 98000");
        executeAll(client, "COMMIT");

        assertThat(countRows(client, "SELECT * FROM report"))
                .hasSize(SENSOR_COUNT)
                .isEqualTo(countRows(client, query));
    }
}
