package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the system functions, which have side effects, may be called, and which sessions they reach. */
class SystemFunctionTest extends GatewayFixture {
    private static final List<String> CALLS = List.of(
            "tidemark.outcome('a')",
            "tidemark.session_outcomes('a')",
            "tidemark.purge_outcomes('2020-01-01')",
            "tidemark.accept_permanent_ids()",
            "tidemark.cancel_statement('a')",
            "tidemark.terminate_session('a')");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW calls AS SELECT id FROM t, %s",
                "SELECT CASE WHEN (SELECT count(*) FROM t) > 1 THEN (SELECT count(*) FROM %s) END",
                "SELECT coalesce(1, (SELECT count(*) FROM %s))",
                "SELECT (SELECT count(*) FROM %s) FROM t",
                "WITH calls AS (SELECT count(*) FROM %s) SELECT coalesce(1, (SELECT * FROM calls))",
                "DELETE FROM t WHERE id = 1 OR EXISTS (SELECT 1 FROM %s)"
            })
    void refusesIndirectCalls(String template) {
        for (String call : CALLS) {
            assertThat(client.runQuery(template.formatted(call))).as(call).isEqualTo("E(0A000) Z(I)");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM %s",
                "SELECT (SELECT count(*) FROM %s)",
                "WITH a AS (SELECT * FROM %s), b AS (SELECT * FROM a) SELECT count(*) FROM b",
                "SELECT count(*) FROM (SELECT 1 FROM %s UNION ALL SELECT 1) calls"
            })
    void acceptsDirectCalls(String template) {
        for (String call : CALLS) {
            assertThat(client.runQuery(template.formatted(call))).as(call).endsWith("C(SELECT 1) Z(I)");
        }
    }

    @Test
    void lookUpOfOwnSessionStopsItsCommitsWithUnknownOutcome() {
        String sessionId = client.getParameter("tidemark.session_id");
        String update = "DELETE FROM t WHERE id = 1";
        client.runPipeline(update);
        coordinator.commitFailure = SqlState.STATEMENT_COMPLETION_UNKNOWN;
        assertThat(client.runQuery(update + ";" + update)).isEqualTo("E(40003) Z(I)");
        coordinator.commitFailure = SqlState.SERIALIZATION_FAILURE;
        client.runPipeline(update);
        client.runQuery("BEGIN; INSERT INTO t VALUES (1)");
        coordinator.commitFailure = SqlState.STATEMENT_COMPLETION_UNKNOWN;
        assertThat(client.runQuery("COMMIT")).isEqualTo("E(40003) Z(I)");

        for (int count = 0; count < 2; count++) {
            assertThat(client.runQuery("SELECT * FROM tidemark.session_outcomes('" + sessionId + "');" + update))
                    .endsWith("C(DELETE 1) Z(I)");
            assertThat(coordinator.resolvedIds)
                    .containsExactly(
                            new TransactionId.Session(sessionId, 3),
                            new TransactionId.Session(sessionId, 4),
                            new TransactionId.Session(sessionId, 6));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"purge_outcomes('2020-01-01')", "accept_permanent_ids()"})
    void changesOutcomesOnlyForAnAdministratorInAReadWriteTransaction(String call) {
        client.runQuery("CREATE USER billing READ WRITE");
        assertThat(connect("user", "billing").runQuery("SELECT * FROM tidemark." + call))
                .endsWith("E(42501) Z(I)");
        client.runQuery("BEGIN READ ONLY");
        assertThat(client.runQuery("SELECT * FROM tidemark." + call)).endsWith("E(25006) Z(E)");
    }

    @Test
    void reachesTheSessionsOfADrainedGateway() {
        WireClient remote = register(WireClient.connect(startSecondGateway().getPort()));
        Map<Integer, Topology.Node> nodes = new HashMap<>(coordinator.topology.nodes());
        NodeAddress address = new NodeAddress("gateway", 2);
        nodes.put(2, new Topology.Node(2, address, Set.of()));
        // An earlier node at the same address must not make its sessions appear twice.
        nodes.put(3, new Topology.Node(3, address, Set.of()));
        coordinator.topology = new Topology(3, nodes, List.of());
        assertThat(client.queryRow("SELECT count(*) FROM tidemark.sessions WHERE node_id = 2"))
                .isEqualTo("1");
        assertThat(client.queryRow("SELECT * FROM tidemark.terminate_session('"
                        + remote.getParameter("tidemark.session_id") + "')"))
                .isEqualTo("t");
    }
}
