package dev.tidemark.server.admin;

import dev.tidemark.server.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a cluster on this machine. */
class LocalTarget {
    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The directory of a cluster on this machine (default: .tidemark).")
    private Path directory = Path.of(".tidemark");

    LocalCluster getCluster() {
        return new LocalCluster(directory);
    }
}
