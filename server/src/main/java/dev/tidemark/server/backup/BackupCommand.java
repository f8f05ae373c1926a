package dev.tidemark.server.backup;

import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.admin.ClusterTarget;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark backup}. */
@Command(name = "backup", description = "Save a running cluster, and restore a backup or the archive into another.")
public final class BackupCommand {
    /** The event loops decode the pages that workers send. */
    private static final int EVENT_LOOP_COUNT =
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

    private static final String UNTIL_DESCRIPTION =
            "A commit timestamp, a time such as 2027-01-10T14:30:00Z, or '" + ArchiveSelection.LATEST + "'.";

    @Command(name = "create", description = "Write all tables, views, users and outcomes to a new file.")
    void createBackup(@Mixin ClusterTarget target, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        checkAbsent(file);
        try (AdminClient client = target.connect(EVENT_LOOP_COUNT);
                ClusterCoordinator coordinator = client.createCoordinator();
                BackupSnapshot snapshot = new BackupSnapshot(client, coordinator)) {
            printContents(file, BackupWriter.writeFile(snapshot, file));
        }
    }

    @Command(name = "verify", description = "Check that a backup file is complete and intact.")
    void verifyBackup(@Parameters(paramLabel = "FILE") Path file) throws IOException {
        printContents(file, BackupFile.verifyFile(file));
    }

    @Command(name = "list", description = "Show the times that the archive can restore.")
    void listArchive(@Mixin ClusterTarget target, @Mixin ArchiveSelection archive) throws IOException {
        System.out.println(archive.describeArchive(target));
    }

    @Command(name = "export", description = "Write the archive's state at one time to a new file. It needs no cluster.")
    void exportBackup(
            @Mixin ClusterTarget target,
            @Mixin ArchiveSelection archive,
            @Mixin WorkDirectory workDirectory,
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--until", paramLabel = "TIME", required = true, description = UNTIL_DESCRIPTION)
                    String time)
            throws IOException {
        checkAbsent(file);
        try (workDirectory) {
            printContents(file, archive.writeBackup(target, time, null, workDirectory.createDirectory(), file));
        }
    }

    @Command(
            name = "restore",
            description = "Load a backup file, or the archive's state at one time, into a new cluster of any size.")
    void restoreBackup(
            @Mixin ClusterTarget target,
            @Mixin ArchiveSelection archive,
            @Mixin WorkDirectory workDirectory,
            @Parameters(paramLabel = "FILE", arity = "0..1") @Nullable Path file,
            @Option(names = "--until", paramLabel = "TIME", description = UNTIL_DESCRIPTION) @Nullable String time,
            @Option(
                            names = "--no-wait",
                            description =
                                    "Publish the tables as soon as they are loaded. Timed request ids are refused for the first 60 s.")
                    boolean skipsWait)
            throws IOException {
        if ((file == null) == (time == null) || (file != null && archive.hasOptions())) {
            throw new OperatorException("restore either a FILE, or the archive with --until TIME");
        }
        try (workDirectory;
                AdminClient client = target.connect(EVENT_LOOP_COUNT);
                ClusterCoordinator coordinator = client.createCoordinator()) {
            Restoration restoration = new Restoration(client, coordinator);
            restoration.checkTarget();
            Path source = file != null ? file : workDirectory.createDirectory().resolve("backup");
            BackupFile.Summary backup = time == null
                    ? BackupFile.verifyFile(source)
                    : archive.writeBackup(
                            target,
                            time,
                            client.getReport().logId(),
                            Objects.requireNonNull(source.getParent()),
                            source);
            System.out.println("restored and verified "
                    + restoration.restoreFile(source, backup, !skipsWait).describe());
            System.err.println("New permanent request ids are refused. Once no client will retry a request from before"
                    + " the restore, run: SELECT * FROM tidemark.accept_permanent_ids()");
        }
    }

    private static void checkAbsent(Path file) {
        if (Files.exists(file)) {
            throw new OperatorException("%s exists; choose another name or delete it", file);
        }
    }

    private static void printContents(Path file, BackupFile.Summary backup) {
        System.out.printf("%s holds %s%n", file, backup.describe());
    }
}
