package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A request that pgJDBC splits outside BEGIN can send the same messages as a complete request and an unrelated call. */
class SplitRequestTest extends AtomicModeFixture {
    private static final String INSERT = "INSERT INTO arrivals (dock) VALUES (1)";
    private static final String PARAMETERIZED_INSERT = "INSERT INTO arrivals (dock) VALUES (?)";

    private static final String RESET_ID = "RESET tidemark.request_id";

    private String requestId;

    @BeforeEach
    void createTable() throws SQLException {
        requestId = UUID.randomUUID().toString();
        executeAll(
                administrator,
                "DROP TABLE IF EXISTS arrivals",
                "CREATE TABLE arrivals (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dock int CHECK (dock > 0),"
                        + " note text, code varchar(3000), weight numeric(30, 2), arrived_at timestamptz)");
    }

    /** The driver would split a longer batch after 255 statements. */
    @Test
    void concurrentWritesAfterDuplicateRequestsAreBothApplied() throws Exception {
        int roundCount = 10;
        CyclicBarrier barrier = new CyclicBarrier(2);
        Callable<Void> client = () -> {
            try (Connection connection = DriverManager.getConnection(url);
                    PreparedStatement insert = prepareInsert(connection, null)) {
                executeAll(connection, formatSetId("SESSION"));
                executeBatch(insert, 255);
                executeAll(connection, RESET_ID);
                barrier.await(1, TimeUnit.MINUTES);
                executeBatch(insert, 2);
            }
            return null;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
            for (int round = 0; round < roundCount; round++) {
                requestId = UUID.randomUUID().toString();
                for (Future<Void> result : executor.invokeAll(List.of(client, client))) {
                    result.get();
                }
            }
        }
        assertThat(countRows()).isEqualTo(roundCount * (255L + 2 + 2));
        assertThat(countRowsUnderId()).isEqualTo(255);
    }

    @Test
    void batchesAfterEndedRequestAreSessionOutcomes() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = prepareInsert(connection, "note")) {
            executeAll(connection, formatSetId("SESSION"));
            executeBatch(insert, 1);
            assertThat(countRowsUnderId()).isOne();
            executeAll(connection, RESET_ID);
            for (int index = 0; index < 3; index++) {
                executeBatch(insert, 2);
            }
            String sessionId = connection.unwrap(PGConnection.class).getParameterStatus("tidemark.session_id");
            assertThat(readLong(
                            connection, "SELECT sum(row_count) FROM tidemark.session_outcomes('" + sessionId + "')"))
                    .isEqualTo(6);
        }
        assertThat(countRows()).isEqualTo(7);
    }

    /** The driver does not split these batches, but the server cannot know that. */
    @ParameterizedTest
    @CsvSource({"254, ", "247, id", "18, code", "255, ", "1, note"})
    void writeAfterCompleteBatchRunsOnlyAfterReset(int rowCount, String keyColumn) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
                PreparedStatement insert = prepareInsert(connection, keyColumn)) {
            for (int submission = 0; submission < 2; submission++) {
                executeAll(connection, formatSetId("SESSION"));
                executeBatch(insert, rowCount);
                assertFailure(() -> executeBatch(insert, 1), "25P01");
                executeAll(connection, RESET_ID);
                executeBatch(insert, 1);
            }
        }
        assertThat(countRows()).isEqualTo(rowCount + 2);
        assertThat(countRowsUnderId()).isEqualTo(rowCount);
    }

    @Test
    void resetEndsFailedRequest() throws SQLException {
        String write = "INSERT INTO arrivals (arrived_at) VALUES (?) RETURNING note";
        try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
                PreparedStatement request =
                        connection.prepareStatement(formatSetId("LOCAL") + "; SELECT 1;" + write + "; SELECT 2")) {
            request.setTimestamp(1, new Timestamp(1_000));
            request.execute();
            assertFailure(request::execute, "25P01");
            requestId += "-copy";
            executeAll(connection, RESET_ID, INSERT, formatSetId("SESSION"));
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            assertFailure(
                    () -> copies.copyIn(
                            "COPY arrivals (dock) FROM STDIN", new StringReader("invalid\n".repeat(1_000_000))),
                    "22P02");
            assertFailure(() -> executeAll(connection, INSERT), "25P01");
            executeAll(connection, RESET_ID, INSERT);
        }
        assertThat(countRows()).isEqualTo(3);
    }

    /** The driver sends Sync after 255 statements. */
    @Test
    void restOfSplitBatchIsRefusedInEachSubmission() throws SQLException {
        for (int submission = 0; submission < 2; submission++) {
            try (Connection connection = DriverManager.getConnection(url)) {
                assertFailure(() -> executeTextBatch(connection, 300), "25P01");
            }
        }
        assertThat(countRows()).isEqualTo(countRowsUnderId()).isEqualTo(254);
    }

    @Test
    void batchBehindPgBouncerNeedsBlock(@TempDir Path directory) throws Exception {
        try (PgBouncer pool = new PgBouncer(cluster.getSqlPort(1), directory)) {
            try (Connection connection = DriverManager.getConnection(pool.getJdbcUrl() + "&prepareThreshold=0")) {
                assertThatThrownBy(() -> executeTextBatch(connection, 300)).isInstanceOf(SQLException.class);
            }
            assertThat(countRows()).isZero();
            try (Connection connection = DriverManager.getConnection(pool.getJdbcUrl() + "&prepareThreshold=0")) {
                connection.setAutoCommit(false);
                for (int submission = 0; submission < 2; submission++) {
                    executeTextBatch(connection, 300);
                    connection.commit();
                }
            }
        }
        assertThat(countRows()).isEqualTo(countRowsUnderId()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"note, extended", ", simple"})
    void batchThatIsSplitAfterEachRowIsRefused(String keyColumn, String queryMode) throws Exception {
        try (Connection connection = DriverManager.getConnection(url + "&preferQueryMode=" + queryMode);
                PreparedStatement insert = prepareInsert(connection, keyColumn)) {
            executeAll(connection, formatSetId("SESSION"));
            assertFailure(() -> executeBatch(insert, 3), "25P01");
        }
        assertThat(countRows()).isEqualTo(countRowsUnderId()).isOne();
    }

    @Test
    void delayedWriteAfterRefusedIdDoesNotRun() throws Exception {
        try (Connection connection =
                DriverManager.getConnection(url + "&preferQueryMode=simple&sslmode=disable&socketFactory="
                        + DelayedInsertSocketFactory.class.getName())) {
            assertFailure(() -> executeTextBatch(connection, 1), "25P01");
        }
        assertThat(countRows()).isZero();
    }

    /** The driver describes the query for its timestamp parameter, and from then on sends Sync around it. */
    @Test
    void writeThatIsPreparedAgainAfterSplitIsRefused() throws Exception {
        try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
                PreparedStatement request = connection.prepareStatement(formatSetId("LOCAL")
                        + "; SELECT 1; SELECT note FROM arrivals WHERE arrived_at < ?;" + PARAMETERIZED_INSERT)) {
            request.setTimestamp(1, new Timestamp(1_000));
            request.setInt(2, 1);
            request.execute();
            request.setLong(2, 1);
            assertFailure(request::execute, "25P01");
        }
    }

    private String formatSetId(String scope) {
        return "SET " + scope + " tidemark.request_id = '" + requestId + "'";
    }

    private static PreparedStatement prepareInsert(Connection connection, String keyColumn) throws SQLException {
        return keyColumn == null
                ? connection.prepareStatement(PARAMETERIZED_INSERT)
                : connection.prepareStatement(PARAMETERIZED_INSERT, new String[] {keyColumn});
    }

    private static void executeBatch(PreparedStatement insert, int rowCount) throws SQLException {
        for (int index = 0; index < rowCount; index++) {
            insert.setInt(1, 1);
            insert.addBatch();
        }
        insert.executeBatch();
    }

    private void executeTextBatch(Connection connection, int rowCount) throws SQLException {
        try (Statement batch = connection.createStatement()) {
            batch.addBatch(formatSetId("LOCAL"));
            for (int index = 0; index < rowCount; index++) {
                batch.addBatch(INSERT);
            }
            batch.executeBatch();
        }
    }

    private long countRows() throws SQLException {
        return readLong(administrator, "SELECT count(*) FROM arrivals");
    }

    private long countRowsUnderId() throws SQLException {
        return readLong(
                administrator,
                "SELECT sum(n) FROM (SELECT unnest(row_counts) AS n FROM tidemark.outcome('" + requestId
                        + "')) counts");
    }

    private static void assertFailure(ThrowingCallable call, String expectedState) {
        assertThatThrownBy(call).hasFieldOrPropertyWithValue("SQLState", expectedState);
    }
}
