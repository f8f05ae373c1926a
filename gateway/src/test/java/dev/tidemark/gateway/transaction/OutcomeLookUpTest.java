package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
