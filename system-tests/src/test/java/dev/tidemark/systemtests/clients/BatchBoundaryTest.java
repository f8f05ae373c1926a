package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Drivers send Sync or Flush in the middle of these batches. Between BEGIN and COMMIT each is still one unit: it leaves
 * nothing behind whichever statement fails, and everything if none does.
 */
class BatchBoundaryTest extends AtomicModeFixture {
    private static final int NO_FAILURE = -1;
    private static final String INCREMENT = "UPDATE shipments SET version = version + 1 WHERE id = 1";
    private static final String RESET_ID = "RESET tidemark.request_id";
    private static final String SPLIT_DESCRIPTION = "without BEGIN the driver splits the batch, as the manual says";

    /** More executions than pgJDBC needs to switch to a server-side statement, which changes where it sends Sync. */
    private static final int EXECUTION_COUNT = 8;

    private PgBouncer pgBouncer;

    enum Route {
        DIRECT,
        PGBOUNCER
    }

    @BeforeEach
    void startPgBouncer(@TempDir Path directory) throws IOException {
        pgBouncer = new PgBouncer(cluster.getSqlPort(1), directory);
    }

    @AfterEach
    void stopPgBouncer() {
        pgBouncer.close();
    }

    @ParameterizedTest
    @EnumSource
    void jdbcStatementOfThreeUpdatesIsOneUnit(Route route) throws SQLException {
        try (Connection connection = beginTransaction(getUrl(route));
                PreparedStatement updates = connection.prepareStatement("""
                        UPDATE shipments SET dock = ?, version = version + 1 WHERE id = 1;
                        UPDATE shipments SET dock = ?, eta = ?, version = version + 1 WHERE id = 2 RETURNING status;
                        UPDATE shipments SET dock = ?, version = version + 1 WHERE id = 3""")) {
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                for (int failingIndex = 0; failingIndex < 3; failingIndex++) {
                    bindDocks(updates, failingIndex);
                    assertRollsBack(connection, updates::execute);
                    assertThat(sumVersions()).isEqualTo(3L * execution);
                }
                bindDocks(updates, NO_FAILURE);
                updates.execute();
                assertThat(sumVersions()).isEqualTo(3L * execution);
                connection.commit();
            }
            assertThat(sumVersions()).isEqualTo(3L * EXECUTION_COUNT);

            String setRequestId = "SET LOCAL tidemark.request_id = 'three updates, " + route + "'";
            executeAll(connection, setRequestId);
            bindDocks(updates, 2);
            assertRollsBack(connection, updates::execute);
            for (int submission = 0; submission < 2; submission++) {
                executeAll(connection, setRequestId);
                bindDocks(updates, NO_FAILURE);
                updates.execute();
                connection.commit();
                assertThat(sumVersions()).isEqualTo(3L * EXECUTION_COUNT + 3);
            }

            connection.setAutoCommit(true);
            bindDocks(updates, 2);
            assertCheckViolation(updates::execute);
            assertThat(sumVersions()).as(SPLIT_DESCRIPTION).isGreaterThan(3L * EXECUTION_COUNT + 3);
        }
    }

    /** The driver sends Sync around the statement with the timestamp parameter. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SET LOCAL statement_timeout = 5000 | true",
                "SELECT set_config('statement_timeout', '5s', true) | true",
                "SELECT dock FROM shipments WHERE id = 1 | true",
                "UPDATE shipments SET dock = 1 WHERE id = 1 | true",
                "SELECT 1; SELECT status FROM shipments WHERE eta < ? | false"
            })
    void writeAfterTheDriversSyncNeverRunsWithoutItsId(String precedingSql, boolean returnsText) throws SQLException {
        String update = "UPDATE shipments SET version = version + 1"
                + (returnsText ? ", eta = ? WHERE id = 2 RETURNING status" : " WHERE id = 2");
        int refusalCount = 0;
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement request = connection.prepareStatement(
                        "SELECT set_config('tidemark.request_id', ?, true);" + precedingSql + ";" + update)) {
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                String requestId = UUID.randomUUID().toString();
                request.setString(1, requestId);
                request.setTimestamp(2, new Timestamp(1_000));
                try {
                    request.execute();
                    assertThat(readLong(
                                    administrator,
                                    "SELECT coalesce(row_count, 0) FROM tidemark.outcome('" + requestId + "')"))
                            .isEqualTo(precedingSql.startsWith("UPDATE") ? 2 : 1);
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).isEqualTo("25P01");
                    refusalCount++;
                }
            }
            assertThat(refusalCount).as(SPLIT_DESCRIPTION).isPositive();
            executeAll(connection, RESET_ID, INCREMENT);
            assertThat(sumVersions()).isEqualTo(EXECUTION_COUNT - refusalCount + 1);
        }
    }

    @Test
    void writeWithTheSameTextMayFollowAnEndedRequest() throws SQLException {
        String sql = "UPDATE shipments SET version = version + 1, eta = ? WHERE id = 1 RETURNING dock";
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement request = connection.prepareStatement(
                        "SELECT set_config('tidemark.request_id', ?, true);" + sql + ";" + sql);
                PreparedStatement update = connection.prepareStatement(sql)) {
            request.setTimestamp(2, new Timestamp(1_000));
            request.setTimestamp(3, new Timestamp(1_000));
            update.setTimestamp(1, new Timestamp(1_000));
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                request.setString(1, UUID.randomUUID().toString());
                request.execute();
                executeAll(connection, RESET_ID);
                update.execute();
            }
        }
        assertThat(sumVersions()).isEqualTo(3L * EXECUTION_COUNT);
    }

    /** Within these batches the driver prepares the INSERT for another parameter type or number of rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void insertMayFollowItsCompleteBatchUnderASessionId(boolean rewritesInserts) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + "&reWriteBatchedInserts=" + rewritesInserts);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO batched_scans VALUES (?)")) {
            executeAll(connection, "DROP TABLE IF EXISTS batched_scans", "CREATE TABLE batched_scans (dock int)");
            for (int execution = 0; rewritesInserts && execution < EXECUTION_COUNT; execution++) {
                executeInsertBatch(insert, 1, 2, 3);
            }
            executeAll(connection, "SET tidemark.request_id = '" + UUID.randomUUID() + "'");
            executeInsertBatch(insert, rewritesInserts ? 1 : null, 2);
            executeAll(connection, RESET_ID);
            insert.setObject(1, 3);
            assertThat(insert.executeUpdate()).isOne();
        }
    }

    private static void executeInsertBatch(PreparedStatement insert, Integer... values) throws SQLException {
        for (Integer value : values) {
            insert.setObject(1, value);
            insert.addBatch();
        }
        insert.executeBatch();
    }

    @Test
    void queriesUnderALocalIdMayBeSplit() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement request = connection.prepareStatement(
                        "SET LOCAL tidemark.request_id = 'queries'; SELECT 1; SELECT status FROM shipments WHERE eta < ?")) {
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                request.setTimestamp(1, new Timestamp(1_000));
                request.execute();
                executeAll(connection, RESET_ID, INCREMENT);
            }
        }
        assertThat(sumVersions()).isEqualTo(EXECUTION_COUNT);
    }

    /** The driver sends each statement as a Query of its own, without waiting for the responses. */
    @ParameterizedTest
    @CsvSource({"simple, 0", "simple, 200000", "timed:malformed, 0"})
    void writeThatFollowsARefusedIdInSimpleModeDoesNotRun(String requestId, int paddingLength) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + "&preferQueryMode=simple");
                PreparedStatement request =
                        connection.prepareStatement("SELECT set_config('tidemark.request_id', ?, true);" + " SELECT 1"
                                + " ".repeat(paddingLength) + ";" + INCREMENT + ";" + INCREMENT)) {
            request.setString(1, requestId);
            assertThatThrownBy(request::execute).isInstanceOf(SQLException.class);
            assertThat(sumVersions()).isZero();
            executeAll(connection, RESET_ID, INCREMENT);
            assertThat(sumVersions()).isOne();
        }
    }

    @Test
    void writeAfterSplitForSizeIsRefused() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url)) {
            String request = "SET LOCAL tidemark.request_id = 'long';" + "SELECT 1;".repeat(300) + INCREMENT;
            assertThatThrownBy(() -> executeAll(connection, request)).hasFieldOrPropertyWithValue("SQLState", "25P01");
            assertThat(sumVersions()).isZero();
        }
    }

    static Stream<Arguments> listJdbcBatches() {
        return Stream.of(Route.values())
                .flatMap(route -> Stream.of(
                        Arguments.of(route, 250, "id", "extended"),
                        Arguments.of(route, 10, "note", "extended"),
                        Arguments.of(route, 10, "id", "simple")));
    }

    @ParameterizedTest
    @MethodSource("listJdbcBatches")
    void jdbcBatchIsOneUnit(Route route, int rowCount, String returnedColumn, String queryMode) throws SQLException {
        executeAll(
                administrator,
                "DROP TABLE IF EXISTS assignments",
                "CREATE TABLE assignments (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dock int CHECK (dock > 0), note text DEFAULT 'new')");
        try (Connection connection = beginTransaction(getUrl(route) + "&preferQueryMode=" + queryMode);
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO assignments (dock) VALUES (?)", new String[] {returnedColumn})) {
            for (int failingIndex = 0; failingIndex < rowCount; failingIndex++) {
                addRows(insert, rowCount, failingIndex);
                assertRollsBack(connection, insert::executeBatch);
                assertThat(readLong(administrator, "SELECT count(*) FROM assignments"))
                        .as("rows after a failure at index %d", failingIndex)
                        .isZero();
            }
            addRows(insert, rowCount, NO_FAILURE);
            assertThat(insert.executeBatch()).hasSize(rowCount).containsOnly(1);
            int keyCount = 0;
            for (ResultSet keys = insert.getGeneratedKeys(); keys.next(); ) {
                keyCount++;
            }
            assertThat(keyCount).isEqualTo(rowCount);
            connection.commit();
            assertThat(readLong(administrator, "SELECT count(*) FROM assignments"))
                    .isEqualTo(rowCount);

            connection.setAutoCommit(true);
            addRows(insert, rowCount, rowCount - 1);
            assertCheckViolation(insert::executeBatch);
            assertThat(readLong(administrator, "SELECT count(*) FROM assignments"))
                    .as(SPLIT_DESCRIPTION)
                    .isGreaterThan(rowCount);
        }
    }

    static Stream<Arguments> listScriptedBatches() {
        return Stream.of(Route.values())
                .flatMap(route -> Stream.of("sqlalchemy", "executemany", "pipeline", "libpq_flush", "asyncpg")
                        .map(clientName -> Arguments.of(route, clientName)));
    }

    /** The script checks after each failure that nothing is left, and ends with a batch of 40 UPDATEs that succeeds. */
    @ParameterizedTest
    @MethodSource("listScriptedBatches")
    void pythonBatchIsOneUnit(Route route, String clientName) throws Exception {
        ClientPrograms.runProgram(
                "python3",
                ClientPrograms.RESOURCES.resolve("check_batches.py"),
                clientName,
                ClientPrograms.toLibpqUrl(getUrl(route)),
                ClientPrograms.getLibpqUrl(cluster));
        assertThat(sumVersions()).isEqualTo(40);
    }

    private String getUrl(Route route) {
        return route == Route.DIRECT ? url : pgBouncer.getJdbcUrl();
    }

    private long sumVersions() throws SQLException {
        return readLong(administrator, "SELECT sum(version) FROM shipments");
    }

    private static Connection beginTransaction(String url) throws SQLException {
        Connection connection = DriverManager.getConnection(url);
        connection.setAutoCommit(false);
        return connection;
    }

    private static void assertRollsBack(Connection connection, ThrowingCallable batch) throws SQLException {
        assertCheckViolation(batch);
        connection.rollback();
    }

    private static void assertCheckViolation(ThrowingCallable batch) {
        assertThatThrownBy(batch)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState()).isEqualTo("23514"));
    }

    private static void bindDocks(PreparedStatement updates, int failingIndex) throws SQLException {
        updates.setInt(1, getDock(0, failingIndex));
        updates.setInt(2, getDock(1, failingIndex));
        updates.setTimestamp(3, Timestamp.valueOf("2027-01-02 03:04:05"));
        updates.setInt(4, getDock(2, failingIndex));
    }

    private static void addRows(PreparedStatement insert, int rowCount, int failingIndex) throws SQLException {
        for (int index = 0; index < rowCount; index++) {
            insert.setInt(1, getDock(index, failingIndex));
            insert.addBatch();
        }
    }

    private static int getDock(int index, int failingIndex) {
        return index == failingIndex ? 0 : 1;
    }
}
