package dev.tidemark.workload;

import dev.tidemark.workload.benchmark.CapacityCommand;
import dev.tidemark.workload.benchmark.CompareCommand;
import dev.tidemark.workload.benchmark.RunFeedCommand;
import dev.tidemark.workload.benchmark.RunLoginsCommand;
import dev.tidemark.workload.benchmark.RunMicroCommand;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.dispatch.RunDispatchCommand;
import dev.tidemark.workload.freight.InitFreightCommand;
import dev.tidemark.workload.freight.RunFreightCommand;
import dev.tidemark.workload.history.RunHistoryCommand;
import dev.tidemark.workload.large.RunLargeCommand;
import dev.tidemark.workload.load.FutexHashTable;
import dev.tidemark.workload.statements.RunStatementsCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of {@code tidemark workload}. Exit codes: 0 verified, 1 violation, 2 usage error, 3 failure. */
@Command(
        name = "tidemark workload",
        description = "Generate load and check the answers.",
        subcommands = {WorkloadCommand.Init.class, WorkloadCommand.Run.class, CompareCommand.class})
public final class WorkloadCommand {
    private static final int EXIT_CODE_FAILURE = 3;

    @Mixin
    HelpOption help = new HelpOption();

    static final class HelpOption {
        @Option(
                names = {"-h", "--help"},
                usageHelp = true,
                description = "Show this help.")
        boolean isRequested;
    }

    @Command(
            name = "init",
            description = "Create and load the tables of a workload.",
            subcommands = {InitFreightCommand.class, CommandLine.HelpCommand.class})
    static final class Init {
        @Mixin
        HelpOption help = new HelpOption();
    }

    @Command(
            name = "run",
            description = "Run a workload and verify its results.",
            subcommands = {
                CapacityCommand.class,
                RunDispatchCommand.class,
                RunFeedCommand.class,
                RunStatementsCommand.class,
                RunFreightCommand.class,
                RunHistoryCommand.class,
                RunLargeCommand.class,
                RunLoginsCommand.class,
                RunMicroCommand.class,
                CommandLine.HelpCommand.class
            })
    static final class Run {
        @Mixin
        HelpOption help = new HelpOption();
    }

    public static void main(String[] arguments) {
        FutexHashTable.enlargeTable();
        System.exit(executeCommand(arguments));
    }

    /** Runs a command line and returns its exit code. */
    public static int executeCommand(String... arguments) {
        return new CommandLine(new WorkloadCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpAutoWidth(true)
                .setOverwrittenOptionsAllowed(true)
                .setExecutionExceptionHandler((error, commandLine, _) -> reportFailure(error, commandLine.getErr()))
                .execute(arguments);
    }

    private static int reportFailure(Exception error, PrintWriter output) {
        switch (error) {
            case SQLException e -> output.println("error: " + ErrorClass.describeError(e));
            case IllegalArgumentException _, IllegalStateException _ -> output.println("error: " + error.getMessage());
            case IOException _ -> output.println("error: " + error);
            default -> error.printStackTrace(output);
        }
        return error instanceof IllegalArgumentException ? CommandLine.ExitCode.USAGE : EXIT_CODE_FAILURE;
    }
}
