package dev.tidemark.server;

import dev.tidemark.core.SqlException;
import dev.tidemark.server.admin.ClusterCommand;
import dev.tidemark.server.backup.BackupCommand;
import dev.tidemark.server.node.NodeCommand;
import dev.tidemark.server.security.SecurityCommand;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point behind {@code bin/tidemark}, which starts {@code workload} as a separate program. */
@Command(
        name = "tidemark",
        description = "A streaming SQL database cluster that speaks the PostgreSQL protocol.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = TidemarkCommand.Version.class,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            BackupCommand.class,
            SecurityCommand.class,
            TidemarkCommand.Workload.class
        })
public final class TidemarkCommand {
    private static final int EXIT_STATUS_FAILURE = 1;

    private TidemarkCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TidemarkCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpAutoWidth(true)
                .setExecutionExceptionHandler((failure, commandLine, parsed) -> reportFailure(failure))
                .execute(arguments));
    }

    private static int reportFailure(Exception failure) throws Exception {
        switch (failure) {
            case OperatorException explained -> System.err.println("tidemark: " + explained.getMessage());
            case SqlException refusal -> System.err.println("tidemark: " + refusal.getMessage());
            case IOException _, UncheckedIOException _ -> System.err.println("tidemark: " + failure);
            default -> throw failure;
        }
        return EXIT_STATUS_FAILURE;
    }

    /** Lists the command in the help. */
    @Command(name = "workload", description = "Generate load and check the answers.")
    static final class Workload {}

    /** Reads the version from the jar's manifest. */
    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "tidemark " + TidemarkCommand.class.getPackage().getImplementationVersion()
            };
        }
    }
}
