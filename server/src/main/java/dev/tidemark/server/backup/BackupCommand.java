package dev.tidemark.server.backup;

import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.admin.ClusterTarget;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark backup}. */
@Command(name = "backup", description = "Save a running cluster at one timestamp, and restore it into another.")
public final class BackupCommand {
    /** The event loops decode the pages that workers send. */
    private static final int EVENT_LOOP_COUNT =
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

    @Command(name = "create", description = "Write all tables, views, users and outcomes to a new file.")
    void createBackup(@Mixin ClusterTarget target, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        if (Files.exists(file)) {
            throw new OperatorException("%s exists; choose another name or delete it", file);
        }
        try (AdminClient client = target.connect(EVENT_LOOP_COUNT);
                ClusterCoordinator coordinator = client.createCoordinator();
                BackupSnapshot snapshot = new BackupSnapshot(client, coordinator)) {
            System.out.printf(
                    "%s holds %s%n",
                    file, BackupWriter.writeFile(snapshot, file).describe());
        }
    }

    @Command(name = "verify", description = "Check that a backup file is complete and intact.")
    void verifyBackup(@Parameters(paramLabel = "FILE") Path file) throws IOException {
        System.out.printf("%s holds %s%n", file, BackupFile.verifyFile(file).describe());
    }

    @Command(
            name = "restore",
            description = "Load a backup into a new cluster of any size, and compare its rows with the backup.")
    void restoreBackup(
            @Mixin ClusterTarget target,
            @Parameters(paramLabel = "FILE") Path file,
            @Option(
                            names = "--no-wait",
                            description =
                                    "Publish the tables as soon as they are loaded. Timed request ids are refused for the first 60 s.")
                    boolean skipsWait)
            throws IOException {
        try (AdminClient client = target.connect(EVENT_LOOP_COUNT);
                ClusterCoordinator coordinator = client.createCoordinator()) {
            Restoration restoration = new Restoration(client, coordinator);
            restoration.checkTarget();
            System.out.println("restored and verified "
                    + restoration
                            .restoreFile(file, BackupFile.verifyFile(file), !skipsWait)
                            .describe());
            System.err.println("New permanent request ids are refused. Once no client will retry a request from before"
                    + " the restore, run: SELECT * FROM tidemark.accept_permanent_ids()");
        }
    }
}
