package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.coordinator.Coordinator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Sends the same requests, one at a time, to a session that uses {@link DirectExecution} and to one that uses a {@link Transaction} instead.
 * The limits are tiny in half of the seeds, and any call to the cluster can fail.
 */
class DirectExecutionTest {
    private static final int REQUEST_COUNT = 40;

    @Test
    void directPathAnswersAndWritesWhatATransactionDoes() {
        LongStream.range(0, Long.getLong("simulation.seeds", 60)).parallel().forEach(DirectExecutionTest::comparePaths);
    }

    /** This seed sends an undone write with RETURNING, and a fault makes one path answer it before the rest of its block. */
    @Test
    void resubmittedBlockGetsTheSameErrorOnBothPaths() {
        comparePaths(2572);
    }

    private static void comparePaths(long seed) {
        assertThat(runRequests(seed, UnaryOperator.identity()))
                .as("seed %d", seed)
                .containsExactlyElementsOf(runRequests(seed, DirectExecutionTest::removeDirectPath));
    }

    private static Coordinator removeDirectPath(Coordinator coordinator) {
        return Reflection.newProxy(
                Coordinator.class,
                (_, method, arguments) -> method.getName().equals("beginDirectExecution")
                        ? coordinator.beginTransaction((TransactionOptions) arguments[0])
                        : method.invoke(coordinator, arguments));
    }

    /** Returns the responses without their timestamps, and then the rows of the tables. */
    private static List<Object> runRequests(long seed, UnaryOperator<Coordinator> coordinatorWrapper) {
        PipelineSimulation simulation = new PipelineSimulation(seed, coordinatorWrapper);
        simulation.createTables();
        simulation.cluster.setFaultProbability(0.05);
        List<Object> responses = new ArrayList<>();
        simulation.platform.runInBackground(() -> {
            SplittableRandom random = new SplittableRandom(seed);
            boolean isAtomic = random.nextBoolean();
            SimulatedConnection connection = simulation.openConnection(GatewayOptions.DEFAULT_USER.name(), isAtomic);
            for (int index = 0; index < REQUEST_COUNT; index++) {
                RequestScript script = RequestScript.draw(
                        random, "request" + index, simulation.cluster.getState().lastTimestamp() / 1_000, isAtomic);
                for (int count = random.nextInt(1, 3); count > 0; count--) {
                    script.listPipelines()
                            .forEach(pipeline -> responses.add(
                                    describeResponses(connection.sendPipeline(pipeline, script.isSimple(), 0))));
                    connection.sendPipeline(List.of(Command.ROLLBACK, Command.RESET_ID, Command.SYNC), false, 0);
                }
            }
            connection.close();
        });
        simulation.platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        for (String table : List.of("accounts", "holds", "audit")) {
            responses.add(HashMultiset.create(CommitSimulationTest.listVisibleRows(
                    simulation.cluster, table, simulation.cluster.getStore().getLastTimestamp())));
        }
        return responses;
    }

    private static String describeResponses(Exchange exchange) {
        List<String> results = Lists.transform(
                exchange.completions,
                completion -> completion.tag()
                        + completion.rows().stream()
                                .map(List::toString)
                                .sorted()
                                .toList());
        return "%s: %s %s, %d commits, status %s"
                .formatted(exchange.commands, results, exchange.errorState, exchange.notices.size(), exchange.status)
                .replaceAll("timed:\\d+", "timed");
    }
}
