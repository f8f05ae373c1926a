package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CursorTest extends AtomicModeFixture {
    private static final String QUERY = " FOR SELECT id FROM shipments WHERE id <= 5 ORDER BY id";
    private static final String MISSING = "E(34000) Z(I)";

    private WireClient client;

    @BeforeEach
    void connect() {
        client = WireClient.connect(cluster.getSqlPort(1), "user", USER_NAME);
    }

    @AfterEach
    void disconnect() {
        client.close();
    }

    @Test
    void fetchesForwardFromTheStateAtItsDeclaration() {
        assertThat(client.runQuery("DECLARE c CURSOR" + QUERY)).isEqualTo("E(25P01) Z(I)");
        assertThat(client.runQuery("BEGIN; DELETE FROM shipments WHERE id = 1; DECLARE c NO SCROLL CURSOR" + QUERY))
                .endsWith("C(DECLARE CURSOR) Z(T)");
        assertThat(client.runQuery("DELETE FROM shipments; FETCH c; FETCH FORWARD 2 FROM c"))
                .isEqualTo("C(DELETE 39) T D(2) C(FETCH 1) T D(3) D(4) C(FETCH 2) Z(T)");
        assertThat(client.runQuery("FETCH ALL IN c; FETCH NEXT FROM c"))
                .isEqualTo("T D(5) C(FETCH 1) T C(FETCH 0) Z(T)");
        assertThat(client.runQuery("COMMIT; FETCH c")).isEqualTo("C(COMMIT) " + MISSING);
    }

    @Test
    void holdsACursorOnlyIfItsTransactionCommits() throws SQLException {
        client.runQuery("DECLARE kept CURSOR WITH HOLD" + QUERY);
        client.runQuery("BEGIN; DECLARE rolled_back CURSOR WITH HOLD" + QUERY + "; ROLLBACK");
        client.runQuery("DECLARE failed CURSOR WITH HOLD" + QUERY + "; SELECT 1 / 0");
        client.runQuery("BEGIN; DELETE FROM shipments WHERE id = 1; DECLARE conflicted CURSOR WITH HOLD" + QUERY);
        executeAll(administrator, "DELETE FROM shipments");
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
        for (String name : List.of("rolled_back", "failed", "conflicted")) {
            assertThat(client.runQuery("FETCH " + name)).as(name).isEqualTo(MISSING);
        }
        assertThat(client.runQuery("DECLARE kept CURSOR WITH HOLD" + QUERY)).isEqualTo("E(42P03) Z(I)");
        assertThat(client.runQuery("FETCH 2 kept; CLOSE kept; FETCH kept"))
                .isEqualTo("T D(1) D(2) C(FETCH 2) C(CLOSE CURSOR) " + MISSING);
    }

    @Test
    void validatesFetchedRowsAtCommit() throws SQLException {
        client.runQuery("BEGIN; DECLARE c CURSOR" + QUERY + "; FETCH c; INSERT INTO holds (shipment_id) VALUES (1)");
        executeAll(administrator, "DELETE FROM shipments WHERE id = 1");
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
    }

    @Test
    void appliesTheLockingClauseOfItsQuery() {
        String claim = "BEGIN; DECLARE c CURSOR" + QUERY + " FOR UPDATE NOWAIT; FETCH c";
        try (WireClient other = WireClient.connect(cluster.getSqlPort(1), "user", USER_NAME)) {
            client.runQuery(claim);
            assertThat(other.runQuery(claim)).endsWith("E(55P03) Z(E)");
            assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
    }

    @Test
    void refusesWhatItCannotDo() {
        for (String sql : List.of("DECLARE c SCROLL CURSOR" + QUERY, "FETCH BACKWARD 1 FROM c", "FETCH 0 FROM c")) {
            assertThat(client.runQuery(sql)).as(sql).isEqualTo("E(0A000) Z(I)");
        }
        for (int index = 0; index < 100; index++) {
            client.runQuery("DECLARE c" + index + " CURSOR WITH HOLD FOR SELECT 1");
        }
        assertThat(client.runQuery("DECLARE c CURSOR WITH HOLD FOR SELECT 1")).isEqualTo("E(54000) Z(I)");
        assertThat(client.runQuery("CLOSE ALL; FETCH c0")).isEqualTo("C(CLOSE CURSOR ALL) " + MISSING);
    }

    @Test
    void takesParametersAndPagesThroughALargeResult() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement declaration = connection.prepareStatement(
                        "DECLARE c CURSOR WITH HOLD FOR SELECT n FROM generate_series(1, ?) AS n ORDER BY n")) {
            declaration.setInt(1, 100_000);
            declaration.execute();
            for (int page = 0; page < 10; page++) {
                assertThat(listRows(connection, "FETCH 10000 FROM c"))
                        .hasSize(10_000)
                        .endsWith(List.of(Integer.toString((page + 1) * 10_000)));
            }
            assertThat(listRows(connection, "FETCH 10000 FROM c")).isEmpty();
        }
    }
}
