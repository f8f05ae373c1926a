package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Sends protocol messages to real sessions on the simulated cluster of {@link CommitSimulationTest}, with cancel requests, timeouts, lost
 * connections, resubmissions and look-ups. {@link SessionModel} and {@link PipelineOracle} check the responses.
 *
 * <p>{@code -Dsimulation.seed=N} replays one seed, and {@code -Dsimulation.seeds=N} sets how many run.
 */
class PipelineSimulationTest {
    /** The outcomes of that version list the queries of their requests. */
    @Test
    void resubmissionsFollowTheRulesAtTheLatestClusterVersion() {
        SimulationSeeds.runSeeds(300, seed -> {
            PipelineSimulation simulation = new PipelineSimulation(seed, UnaryOperator.identity());
            simulation.useLatestVersion();
            simulation.runRequests();
            return seed;
        });
    }

    @Test
    void pipelinesAndResubmissionsFollowTheTransactionRules() {
        Set<String> errorStates = SimulationSeeds.runSeeds(300, PipelineSimulationTest::listErrorStates).stream()
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        if (!SimulationSeeds.isReplay()) {
            assertThat(errorStates)
                    .as("exercised errors")
                    .containsAll(SessionModel.OUTCOME_ERRORS)
                    .containsAll(ModelTransaction.REPLAYED_ERRORS)
                    .contains("25001", "25P01", "25P02", "40001", "40003", "57014");
        }
    }

    @Test
    void seedDeterminesTheLogAndTheResponses() {
        for (long seed = 0; seed < 10; seed++) {
            PipelineSimulation first = runSimulation(seed);
            PipelineSimulation second = runSimulation(seed);
            assertThat(second.sessions).hasToString(first.sessions.toString());
            assertThat(second.cluster.getLogDigest()).isEqualTo(first.cluster.getLogDigest());
        }
    }

    private static List<String> listErrorStates(long seed) {
        return runSimulation(seed).sessions.stream()
                .flatMap(session -> session.getExchanges().stream())
                .map(exchange -> String.valueOf(exchange.errorState))
                .toList();
    }

    private static PipelineSimulation runSimulation(long seed) {
        PipelineSimulation simulation = new PipelineSimulation(seed, UnaryOperator.identity());
        simulation.runRequests();
        return simulation;
    }
}
