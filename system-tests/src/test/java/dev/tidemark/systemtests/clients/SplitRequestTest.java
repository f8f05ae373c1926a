package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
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
import java.sql.Types;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Where pgJDBC splits a request outside BEGIN, each later write has the request id or is refused. */
class SplitRequestTest extends AtomicModeFixture {
    private static final String INSERT = "INSERT INTO arrivals (dock) VALUES (1)";
    private static final String PARAMETERIZED_INSERT = "INSERT INTO arrivals (dock) VALUES (?)";

    /** The driver describes it for its timestamp parameter, and from then on sends Sync around it. */
    private static final String DESCRIBED_QUERY = "SELECT note FROM arrivals WHERE dock = ? AND arrived_at < ?";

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

    @ParameterizedTest
    @CsvSource({
        "600, , prepareThreshold=5",
        "300, , prepareThreshold=0",
        "250, id, prepareThreshold=5",
        "250, weight, prepareThreshold=5",
        "50, code, prepareThreshold=5",
        "3, note, prepareThreshold=5",
        "3, note, prepareThreshold=0",
        "300, note, prepareThreshold=0",
        "511, , reWriteBatchedInserts=true&reWriteBatchedInsertsSize=2"
    })
    void idCoversSplitBatch(int rowCount, String keyColumn, String option) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + "&" + option);
                PreparedStatement insert = prepareInsert(connection, keyColumn)) {
            executeAll(connection, formatSetId("SESSION"));
            executeBatch(insert, rowCount);
            executeAll(connection, INSERT, formatSetId("SESSION"));
            assertFailure(() -> executeBatch(insert, rowCount), "TM004");
        }
        assertThat(countRows()).isEqualTo(rowCount + 1);
        assertThat(countRowsUnderId()).isEqualTo(rowCount);
    }

    @Test
    void idCoversBatchWhoseParameterTypesChange() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = prepareInsert(connection, "note")) {
            executeAll(connection, formatSetId("SESSION"));
            for (int index = 0; index < 6; index++) {
                insert.setObject(1, 1, index % 3 == 2 ? Types.BIGINT : Types.INTEGER);
                insert.addBatch();
            }
            insert.executeBatch();
        }
        assertThat(countRowsUnderId()).isEqualTo(6);
    }

    @Test
    void idCoversBatchThatChangesParameterTypesAtOnce() throws Exception {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = prepareInsert(connection, "note")) {
            executeBatch(insert, 2);
            executeAll(connection, formatSetId("SESSION"));
            insert.setLong(1, 1);
            insert.addBatch();
            executeBatch(insert, 1);
        }
        long rowCount = countRowsUnderId();
        expectFailure("K178", () -> assertThat(rowCount).isEqualTo(2));
    }

    @Test
    void resubmissionResumesAtSecondPartOfBatch() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url)) {
            executeTextBatch(connection, 254);
            executeTextBatch(connection, 300);
        }
        assertThat(countRowsUnderId()).isEqualTo(countRows()).isEqualTo(300);
    }

    @Test
    void idCoversStringThatIsSplitEarlyAfterFailedBatch() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = prepareInsert(connection, "code")) {
            insert.setInt(1, 0);
            insert.addBatch();
            assertFailure(() -> executeBatch(insert, 30), "23514");
            executeAll(connection, formatSetId("LOCAL") + (";" + INSERT).repeat(250));
        }
        assertThat(countRowsUnderId()).isEqualTo(250);
    }

    @Test
    void idCoversBatchInSimpleMode() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + "&preferQueryMode=simple");
                PreparedStatement insert = prepareInsert(connection, null)) {
            executeAll(connection, formatSetId("SESSION"));
            insert.setInt(1, 0);
            insert.addBatch();
            assertFailure(() -> executeBatch(insert, 5), "23514");
            assertThat(countRows()).isZero();
            for (int submission = 0; submission < 2; submission++) {
                executeAll(connection, formatSetId("SESSION"));
                executeBatch(insert, 20);
            }
            executeAll(connection, INSERT);
        }
        assertThat(countRows()).isEqualTo(21);
        assertThat(countRowsUnderId()).isEqualTo(20);
    }

    /** Each batch is one row short of a split, or is followed by a call that differs from its continuation. */
    @ParameterizedTest
    @CsvSource({"254, , true", "247, id, true", "18, code, true", "255, , false", "1, note, false"})
    void writeAfterCompleteBatchHasNoId(int rowCount, String keyColumn, boolean isBatchNext) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
                PreparedStatement insert = prepareInsert(connection, keyColumn)) {
            for (int submission = 0; submission < 2; submission++) {
                executeAll(connection, formatSetId("SESSION"));
                executeBatch(insert, rowCount);
                if (isBatchNext) {
                    executeBatch(insert, 1);
                } else {
                    insert.executeUpdate();
                }
            }
        }
        assertThat(countRows()).isEqualTo(rowCount + 2);
        assertThat(countRowsUnderId()).isEqualTo(rowCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"other types", "deallocation", "error", "metadata"})
    void writeAfterDescribedStatementIsRefused(String history) throws SQLException {
        String sql = formatSetId("LOCAL") + "; SELECT 1;" + DESCRIBED_QUERY + ";" + PARAMETERIZED_INSERT;
        try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
                PreparedStatement request = connection.prepareStatement(sql)) {
            request.setInt(1, 1);
            request.setTimestamp(2, new Timestamp(1_000));
            request.setInt(3, 1);
            switch (history) {
                case "other types" -> {
                    request.execute();
                    request.setLong(1, 1);
                    request.setLong(3, 1);
                }
                case "deallocation" -> {
                    request.execute();
                    executeAll(connection, "DEALLOCATE ALL");
                }
                case "error" -> {
                    request.setObject(2, "invalid", Types.OTHER);
                    assertFailure(request::execute, "22007");
                    request.setTimestamp(2, new Timestamp(1_000));
                }
                default -> request.getParameterMetaData();
            }
            long rowCount = countRows();
            assertFailure(request::execute, "25P01");
            assertThat(countRows()).isEqualTo(rowCount);
        }
    }

    @Test
    void unrelatedWriteMayFollowFailedRequest() throws SQLException {
        String write = "INSERT INTO arrivals (arrived_at) VALUES (?) RETURNING note";
        try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
                PreparedStatement request =
                        connection.prepareStatement(formatSetId("LOCAL") + "; SELECT 1;" + write + "; SELECT 2")) {
            request.setTimestamp(1, new Timestamp(1_000));
            request.execute();
            assertFailure(request::execute, "25P01");
            requestId += "-copy";
            executeAll(connection, INSERT, formatSetId("SESSION"));
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            assertFailure(
                    () -> copies.copyIn(
                            "COPY arrivals (dock) FROM STDIN", new StringReader("invalid\n".repeat(1_000_000))),
                    "22P02");
            executeAll(connection, INSERT);
        }
        assertThat(countRows()).isEqualTo(3);
    }

    @Test
    void resubmissionBehindPgBouncerStopsAtTheSplit(@TempDir Path directory) throws Exception {
        try (PgBouncer pool = new PgBouncer(cluster.getSqlPort(1), directory);
                Connection connection = DriverManager.getConnection(pool.getJdbcUrl() + "&prepareThreshold=0")) {
            assertFailure(
                    () -> executeAll(connection, formatSetId("LOCAL") + "; SELECT 1".repeat(300) + ";" + INSERT),
                    "25P01");
            executeTextBatch(connection, 253);
            executeTextBatch(connection, 253);
            requestId += "-split";
            executeTextBatch(connection, 300);
            assertFailure(() -> executeTextBatch(connection, 300), "TM003");
        }
        assertThat(countRows()).isEqualTo(553);
    }

    @Test
    void idCoversSplitBatchBehindPgBouncer(@TempDir Path directory) throws Exception {
        try (PgBouncer pool = new PgBouncer(cluster.getSqlPort(1), directory);
                Connection connection = DriverManager.getConnection(pool.getJdbcUrl() + "&prepareThreshold=0")) {
            executeTextBatch(connection, 300);
        }
        long rowCount = countRowsUnderId();
        expectFailure("K178", () -> assertThat(rowCount).isEqualTo(300));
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
