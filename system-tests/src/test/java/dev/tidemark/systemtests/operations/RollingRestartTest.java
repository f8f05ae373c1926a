package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import dev.tidemark.workload.freight.FreightReport;
import dev.tidemark.workload.freight.RunFreightCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Restarts nodes under {@code freight}, which exits with 0 only if every table equals its acknowledged writes. */
class RollingRestartTest extends ThreeNodeFixture {
    private static final double SCALE = 0.001;
    private static final int DURATION_SECONDS = 10;

    @TempDir
    private Path directory;

    @BeforeEach
    void loadTables() throws Exception {
        CommandResult.runTidemark("workload", "init", "freight", "--url", formatUrl(_ -> true), "--scale", SCALE)
                .getSuccessfulOutput();
    }

    @Test
    void failsNoStatementOnTheOtherGateways() throws Exception {
        int leaderId = cluster.getLeaderId();
        for (int offset = 0; offset < NODE_COUNT; offset++) {
            int nodeId = 1 + (leaderId - 1 + offset) % NODE_COUNT;
            Future<JsonNode> counters = startFreight(formatUrl(other -> other != nodeId));
            LocalNode.stopAll(List.of(cluster.getLocalCluster().getNode(nodeId)));
            assertThat(counters).as("the load outlasts the shutdown").isNotDone();
            cluster.startStoppedNodes();
            assertThat(counters.get())
                    .as("errors and retries while node %d restarts: %s", nodeId, counters.get())
                    .isNotEmpty()
                    .allMatch(count -> count.asLong() == 0);
        }
    }

    @Test
    void losesNoWriteOfTheSessionsThatItCloses() throws Exception {
        RunFreightCommand command = CommandLine.populateCommand(
                new RunFreightCommand(),
                "--url=" + formatUrl(_ -> true),
                "--scale=" + 10 * SCALE,
                "--warmup=1",
                "--duration=" + DURATION_SECONDS,
                "--sweeps=0");
        FutureTask<CommandResult> restart = new FutureTask<>(() -> cluster.runClusterCommand("restart"));

        FreightReport report = command.runWorkload(restart);

        restart.get().getSuccessfulOutput();
        assertThat(report.violations()).isEmpty();
        assertThat(report.counters().reconnects()).isPositive();
        assertThat(report.counters().abandoned()).isZero();
    }

    /** Returns once the load has run for a second. The result holds the error counts of a run that verified. */
    private Future<JsonNode> startFreight(String url) throws Exception {
        Path latencyFile = Files.createTempFile(directory, "latency", ".csv");
        FutureTask<JsonNode> run = new FutureTask<>(() -> new ObjectMapper()
                .readTree(CommandResult.runTidemark(
                                "workload",
                                "run",
                                "freight",
                                "--json",
                                "--url=" + url,
                                "--scale=" + 10 * SCALE,
                                "--warmup=0",
                                "--duration=" + DURATION_SECONDS,
                                "--sweeps=0",
                                "--latency-csv=" + latencyFile)
                        .getSuccessfulOutput())
                .get("counters"));
        Thread.startVirtualThread(run);
        TestCluster.waitUntil(
                "the first latencies",
                () -> run.isDone() || latencyFile.toFile().length() > 0);
        return run;
    }

    private String formatUrl(IntPredicate isIncluded) {
        return IntStream.rangeClosed(1, NODE_COUNT)
                .filter(isIncluded)
                .mapToObj(nodeId -> "127.0.0.1:" + cluster.getSqlPort(nodeId))
                .collect(Collectors.joining(",", "postgresql://tidemark@", "/tidemark"));
    }
}
