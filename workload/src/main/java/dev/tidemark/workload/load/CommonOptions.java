package dev.tidemark.workload.load;

import picocli.CommandLine.Option;

/** Command-line options of every workload. */
public final class CommonOptions {
    @Option(names = "--seed", description = "Seed of all random choices (default: ${DEFAULT-VALUE}).")
    public long seed = 1;

    @Option(names = "--json", description = "Print the report as JSON. Progress always goes to stderr.")
    public boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;
}
