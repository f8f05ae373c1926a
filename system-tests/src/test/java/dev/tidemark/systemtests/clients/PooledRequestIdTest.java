package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two clients of PgBouncer share a server connection. The local request id of one never names a write of the other. */
class PooledRequestIdTest extends AtomicModeFixture {
    private static final String SET_ID = "SELECT set_config('tidemark.request_id', ?, true)";
    private static final String UPDATE = "UPDATE shipments SET version = version + 1 WHERE id = 1";

    private PgBouncer pgBouncer;
    private Connection owner;
    private Connection other;
    private String requestId;

    @BeforeEach
    void connect(@TempDir Path directory) throws IOException, SQLException {
        pgBouncer = new PgBouncer(cluster.getSqlPort(1), directory);
        owner = DriverManager.getConnection(pgBouncer.getJdbcUrl() + "&prepareThreshold=0");
        owner.setAutoCommit(false);
        other = DriverManager.getConnection(pgBouncer.getJdbcUrl() + "&prepareThreshold=0");
        requestId = "timed:" + System.currentTimeMillis() + ":" + UUID.randomUUID();
    }

    @AfterEach
    void disconnect() throws SQLException {
        owner.close();
        other.close();
        pgBouncer.close();
    }

    @Test
    void appliesAResubmissionOnceAndTheOtherClientsWritesEachTime() throws SQLException {
        for (int attempt = 1; attempt <= 3; attempt++) {
            executeWithId(UPDATE);
            owner.commit();
            executeAll(other, UPDATE);
            assertThat(readVersion()).isEqualTo(1 + attempt);
        }
        assertThat(readStatus()).isEqualTo("committed");
    }

    @Test
    void disconnectsOnlyTheClientThatSetsAnIdOutsideBegin() throws SQLException {
        owner.setAutoCommit(true);
        assertThatThrownBy(() -> executeWithId(UPDATE)).hasFieldOrPropertyWithValue("SQLState", "25P01");
        assertThat(owner.isValid(10)).isFalse();
        assertIdIsUnused();
    }

    /** The startup packets of other poolers equal those of libpq. */
    @Test
    void userThatIsDeclaredPooledSetsAnIdOnlyInsideBegin() throws SQLException {
        executeAll(administrator, "CREATE USER shared READ WRITE", "ALTER USER shared SET tidemark.pooled = true");
        owner.close();
        owner = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidemark?user=shared".formatted(cluster.getSqlPort(1)));

        assertThatThrownBy(() -> executeAll(owner, "SET tidemark.pooled = off"))
                .hasFieldOrPropertyWithValue("SQLState", "55P02");
        assertThat(listRows(owner, "SHOW tidemark.session_id").getFirst().getFirst())
                .startsWith("pooled-");
        assertThatThrownBy(() -> executeWithId(UPDATE)).hasFieldOrPropertyWithValue("SQLState", "25P01");
        assertIdIsUnused();
        assertThat(listRows(other, "SHOW tidemark.pooled")).containsExactly(List.of("on"));
    }

    @Test
    void sessionOutcomesOfAServerConnectionAreUnknown() throws SQLException {
        owner.setAutoCommit(true);
        String sessionId =
                listRows(owner, "SHOW tidemark.session_id").getFirst().getFirst();
        String lookUp = "SELECT status FROM tidemark.session_outcomes('" + sessionId + "')";
        for (Connection caller : List.of(administrator, owner, administrator)) {
            assertThat(listRows(caller, lookUp)).containsExactly(List.of("unknown"));
            executeAll(other, UPDATE);
        }
        assertThat(readVersion()).isEqualTo(3);
        assertThat(listRows(administrator, "SELECT session_id FROM tidemark.sessions"))
                .contains(List.of(sessionId));
    }

    @Test
    void administratorTerminatesAServerConnection() throws SQLException {
        owner.setAutoCommit(true);
        String sessionId =
                listRows(owner, "SHOW tidemark.session_id").getFirst().getFirst();
        assertThat(listRows(administrator, "SELECT * FROM tidemark.terminate_session('" + sessionId + "')"))
                .containsExactly(List.of("t"));
    }

    @Test
    void endsTheIdWithAFailure() throws SQLException {
        assertThatThrownBy(() -> executeWithId("UPDATE shipments SET dock = 0")).hasMessageContaining("dock_check");
        owner.commit();
        assertIdIsUnused();
    }

    @Test
    void endsTheIdWithARollback() throws SQLException {
        executeWithId(UPDATE);
        owner.rollback();
        assertIdIsUnused();
    }

    @Test
    void endsTheIdWithATransactionThatDoesNotWrite() throws SQLException {
        executeWithId("SELECT 1 FROM shipments");
        owner.commit();
        assertIdIsUnused();
    }

    private void executeWithId(String sql) throws SQLException {
        try (PreparedStatement statement = owner.prepareStatement(SET_ID + "; " + sql)) {
            statement.setString(1, requestId);
            statement.execute();
        }
    }

    private void assertIdIsUnused() throws SQLException {
        executeAll(other, UPDATE);
        assertThat(readVersion()).isEqualTo(1);
        assertThat(readStatus()).isEqualTo("not_committed");
    }

    private long readVersion() throws SQLException {
        return readLong(administrator, "SELECT version FROM shipments WHERE id = 1");
    }

    private String readStatus() throws SQLException {
        return listRows(other, "SELECT status FROM tidemark.outcome('" + requestId + "')")
                .getFirst()
                .getFirst();
    }
}
