package dev.tidemark.workload.cluster;

import com.google.common.collect.Lists;
import dev.tidemark.workload.load.SnakeCaseJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs {@code tidemark cluster} on the local cluster in {@code directory}, with the variables in {@code environment}. */
public record ClusterCommands(Path launcher, Path directory, Map<String, String> environment) {
    /** The script of this installation. */
    public static final Path DEFAULT_LAUNCHER = Path.of(System.getProperty("tidemark.home", "."), "bin", "tidemark");

    private record Status(List<ReportedNode> nodes) {}

    /** Returns the output of {@code tidemark cluster ARGUMENTS}. */
    public String runCommand(String... arguments) throws IOException {
        List<String> command = Lists.newArrayList(launcher.toString(), "cluster");
        command.addAll(List.of(arguments));
        command.add("--data-dir=" + directory);
        return Subprocess.runCommand(command, environment);
    }

    /** Returns the current members. */
    public List<ReportedNode> readNodes() throws IOException {
        return SnakeCaseJson.MAPPER.readValue(runCommand("status", "--json"), Status.class).nodes().stream()
                .filter(node -> !node.hasState("removed"))
                .toList();
    }
}
