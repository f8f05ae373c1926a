package dev.tidemark.gateway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outcomes that an earlier release stored, and those of a session. */
class OutcomeLookUpTest {
    private final SimulatedPlatform platform = new SimulatedPlatform(1);
    private final SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
    private final SimulatedClient client = createClient("client");
    private final ClusterCoordinator coordinator =
            new SimulatedGateway(platform, cluster, RequestLimits.DEFAULT, new HashMap<>()).createCoordinator();

    @BeforeEach
    void createTables() {
        runToCompletion(() -> LedgerModel.SCHEMA.forEach(client::executeDdl));
    }

    @ParameterizedTest
    @ValueSource(longs = {-5_000, 0, 5_000})
    void findsTimedIdAmongPermanentOutcomes(long leadMillis) {
        runToCompletion(() -> {
            platform.sleep(TimeUnit.SECONDS.toNanos(1), new Cancellation());
            TransactionId.Request id =
                    new TransactionId.Request("timed:" + (cluster.getWallMicros() / 1_000 + leadMillis) + ":a");
            OutcomeRow outcome = OutcomeRow.startCommitted(id, 0);
            outcome.addTransaction(null, 1);
            outcome.addOutput(new StatementOutput(7, List.of(), false, 0).encode());
            long timestamp = coordinator.readLatestTimestamp(new Cancellation());
            outcome.createInsertions(timestamp, (_, insertion) -> {
                Row stored = Row.of(
                        id.text(),
                        0L,
                        timestamp,
                        Objects.requireNonNull(insertion.newRow()).get(3));
                SystemWrites.commitStatements(
                        coordinator,
                        List.of(SystemWrites.createInsertion(
                                SystemTables.PERMANENT_OUTCOMES.id(), UpdateCursor.of(List.of(new Update(stored, 1))))),
                        new TransactionId.Session("release", 1),
                        new Cancellation());
            });
            SimulatedClient upgraded = createClient("upgraded");
            upgraded.connect();

            assertThat(upgraded.executeWrite("INSERT INTO audit VALUES (1, 2)", id)
                            .timestamps())
                    .containsExactly(timestamp);
            assertThat(coordinator
                            .getOutcomes()
                            .lookUpPipeline(id, new Cancellation())
                            .committed())
                    .extracting(Outcome::getRowCount)
                    .containsExactly(7L);
        });
    }

    @Test
    void listsSessionWithoutResultRows() {
        runToCompletion(() -> {
            String sessionId = SessionIds.createId("busy", coordinator.readLatestTimestamp(new Cancellation()));
            client.executeWrite(
                    "INSERT INTO audit VALUES (1, 2), (3, 4) RETURNING *", new TransactionId.Session(sessionId, 1));

            assertThat(coordinator
                            .getOutcomes()
                            .lookUpSession(sessionId, false, new Cancellation())
                            .committed())
                    .flatExtracting(Outcome::outputs)
                    .containsExactly(new StatementOutput(2, List.of(), false, 0));
        });
    }

    private SimulatedClient createClient(String name) {
        return new SimulatedClient(name, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
    }

    private void runToCompletion(Runnable task) {
        platform.runInBackground(task);
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }
}
