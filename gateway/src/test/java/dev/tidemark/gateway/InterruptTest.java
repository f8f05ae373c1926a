package dev.tidemark.gateway;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptTest extends GatewayFixture {
    private static final String BLOCKING_UPDATE = formatUpdate(FakeCoordinator.BLOCKING_KEY);

    private void startBlockingUpdate(WireClient session) {
        int blockedCount = coordinator.blockedCount.get();
        session.addMessage('Q', BLOCKING_UPDATE).send();
        waitUntil(() -> coordinator.blockedCount.get() > blockedCount);
    }

    /** Repeats {@code sql} while it times out during planning, which it may only after {@code timeoutMillis}. */
    private String runUntilStarted(String sql, long timeoutMillis) {
        AtomicReference<String> transcript = new AtomicReference<>("");
        waitUntil(() -> {
            Stopwatch stopwatch = Stopwatch.createStarted();
            transcript.set(client.runQuery(sql));
            return !"E(57014) Z(I)".equals(transcript.get())
                    || stopwatch.elapsed().toMillis() < timeoutMillis;
        });
        return String.valueOf(transcript.get());
    }

    @Test
    void cancelsStatementThroughAnyGateway() {
        for (Gateway receiver : List.of(gateway, startSecondGateway())) {
            startBlockingUpdate(client);
            client.sendCancelRequest(receiver.getPort(), 0);
            assertThat(client.readUntilReady()).isEqualTo("E(57014) Z(I)");
        }
    }

    @Test
    void ignoresCancelWithWrongKeyOrWhileIdle() {
        client.sendCancelRequest(gateway.getPort(), 0);
        startBlockingUpdate(client);
        client.sendCancelRequest(gateway.getPort(), 1);
        coordinator.unblocked.complete(true);
        assertThat(client.readUntilReady()).isEqualTo("C(UPDATE 1) Z(I)");
    }

    @Test
    void timesOutStatementAndStalledCopy() {
        client.runQuery("SET statement_timeout = '50ms'");
        assertThat(client.runQuery(BLOCKING_UPDATE)).isEqualTo("E(57014) Z(I)");
        assertThat(client.getLastMessage()).contains("statement timeout");
        assertThat(runUntilStarted("COPY t FROM STDIN", 50)).isEqualTo("G E(57014) Z(I)");
        assertThat(runUntilStarted("SET statement_timeout = 0;" + formatUpdate(1), 50))
                .isEqualTo("C(SET) C(UPDATE 1) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK TO attempt", "SET LOCAL statement_timeout = 0"})
    void removedTimeoutDoesNotCancelThePlanningOfTheNextStatement(String removal) {
        client.runQuery("BEGIN; SAVEPOINT attempt");
        coordinator.catalogDelayMillis = 400;
        String transcript;
        do {
            // The removal itself may time out on a slow machine.
            transcript = client.addStatements("ROLLBACK TO attempt", "SET LOCAL statement_timeout = 200", removal)
                    .addParse("", "INSERT INTO t VALUES (1, $1)")
                    .sync();
        } while (transcript.endsWith("E(57014) Z(E)") && !transcript.matches("(.*C\\(){3}.*"));
        assertThat(transcript).endsWith("Z(T)");
    }

    @Test
    void showsAndCancelsStatementOfOtherGateway() {
        WireClient operator = register(WireClient.connect(startSecondGateway().getPort()));
        String sessionId = client.getParameter("tidemark.session_id");
        startBlockingUpdate(client);
        assertThat(operator.queryRow(
                        "SELECT session_id, phase, rows_scanned, statement FROM tidemark.statements WHERE node_id = 1"))
                .isEqualTo(sessionId + ",catching_up,30," + BLOCKING_UPDATE);
        assertThat(operator.queryRow("SELECT * FROM tidemark.cancel_statement('" + sessionId + "')"))
                .isEqualTo("t");
        assertThat(client.readUntilReady()).isEqualTo("E(57014) Z(I)");
        assertThat(operator.queryRow("SELECT state FROM tidemark.sessions WHERE node_id = 1"))
                .isEqualTo("idle");
        assertThat(operator.queryRow("SELECT * FROM tidemark.terminate_session('" + sessionId + "')"))
                .isEqualTo("t");
        assertThat(client.readUntilReady()).isEqualTo("E(57P01) EOF");
    }

    @Test
    void cancelsQueryOfDisconnectedClient() {
        client.addMessage('Q', formatSelect(FakeCoordinator.BLOCKING_KEY)).send();
        waitUntil(() -> coordinator.blockedCount.get() == 1);
        client.close();
        waitUntil(() -> coordinator.openCount.get() == 0);
    }

    /** The INSERT could depend on the UPDATE. */
    @Test
    void endsLongWriteOfDisconnectedClientAndSkipsItsLaterInput() {
        startBlockingUpdate(client);
        client.addMessage('Q', formatInsert(1)).send().close();
        WireClient operator = connect();

        waitUntil(() ->
                operator.queryRow("SELECT count(*) FROM tidemark.sessions").equals("1"));

        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void drainsRunningStatementsAndTransactionsBeforeStopping() {
        WireClient idle = connect();
        WireClient inTransaction = connect();
        inTransaction.runQuery("BEGIN;" + formatInsert(1));
        startBlockingUpdate(client);
        CompletableFuture<?> stopped = CompletableFuture.runAsync(gateway::close);
        assertThat(idle.readUntilReady()).isEqualTo("E(57P01) EOF");
        assertThat(inTransaction.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        coordinator.unblocked.complete(true);
        assertThat(client.readUntilReady()).isEqualTo("C(UPDATE 1) Z(I)");
        assertThat(client.readUntilReady()).isEqualTo("E(57P01) EOF");
        stopped.join();
    }
}
