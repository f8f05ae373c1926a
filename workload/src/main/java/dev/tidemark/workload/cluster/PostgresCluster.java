package dev.tidemark.workload.cluster;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A local PostgreSQL primary with standbys, tuned for throughput with full durability. A commit waits for a majority
 * of the servers, as it does in Tidemark. The cluster is stopped on close and on JVM exit.
 */
public final class PostgresCluster implements AutoCloseable {
    /** PostgreSQL refuses to run as root, so root runs it as this user. */
    private static final String UNPRIVILEGED_USER = "nobody";

    private static final boolean RUNS_AS_ROOT = "root".equals(System.getProperty("user.name"));
    private static final String SETTINGS = """
            listen_addresses = '127.0.0.1'
            unix_socket_directories = ''
            max_connections = 2000
            shared_buffers = %dMB
            effective_cache_size = %dMB
            work_mem = 32MB
            maintenance_work_mem = 1GB
            wal_buffers = 64MB
            wal_compression = lz4
            max_wal_size = 4GB
            checkpoint_timeout = 30min
            random_page_cost = 1.1
            jit = off
            deadlock_timeout = 100ms
            autovacuum_vacuum_cost_limit = 2000
            log_min_messages = fatal
            """;

    private final Path binaryDirectory;
    private final Path directory;
    private final int port;
    private final List<Path> startedServers = new CopyOnWriteArrayList<>();
    private final ExitHook exitHook = new ExitHook(this::stopServers);

    /** Starts nothing yet. The primary uses {@code port}, and the standbys the following ports. */
    public PostgresCluster(Path binaryDirectory, Path directory, int port) {
        this.binaryDirectory = binaryDirectory.toAbsolutePath();
        this.directory = directory.toAbsolutePath();
        this.port = port;
    }

    /** Returns the directory that {@code TIDEMARK_POSTGRES_BIN} names, or else the one on the PATH with initdb. */
    public static Optional<Path> findBinaryDirectory() {
        String searchPath = Objects.requireNonNullElse(
                System.getenv("TIDEMARK_POSTGRES_BIN"), System.getenv().getOrDefault("PATH", ""));
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(searchPath)
                .map(directory -> Path.of(directory, "initdb"))
                .filter(Files::isExecutable)
                .findFirst()
                .map(PostgresCluster::resolveInstallation);
    }

    /** The PATH may hold links to only some of the programs. */
    private static Path resolveInstallation(Path program) {
        try {
            return Objects.requireNonNull(program.toRealPath().getParent());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Creates and starts the servers, and returns the primary's URL. */
    public String createCluster(int standbyCount) throws IOException {
        Files.createDirectory(directory);
        if (RUNS_AS_ROOT) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
        }
        Path primary = directory.resolve("primary");
        runTool(
                "initdb",
                "--pgdata=" + primary,
                "--username=tidemark",
                "--auth=trust",
                "--encoding=UTF8",
                "--locale=C",
                "--no-sync");
        long memoryMegabytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        String quorum =
                standbyCount == 0 ? "" : "synchronous_standby_names = 'ANY " + (standbyCount + 1) / 2 + " (*)'\n";
        Files.writeString(
                primary.resolve("postgresql.conf"),
                String.format(Locale.ROOT, SETTINGS, memoryMegabytes / 12, memoryMegabytes / 3) + quorum,
                StandardOpenOption.APPEND);
        startServer(primary, port);
        for (int number = 1; number <= standbyCount; number++) {
            Path standby = directory.resolve("standby" + number);
            runTool(
                    "pg_basebackup",
                    "--pgdata=" + standby,
                    "--host=127.0.0.1",
                    "--port=" + port,
                    "--username=tidemark",
                    "--checkpoint=fast",
                    "--write-recovery-conf",
                    "--create-slot",
                    "--slot=standby" + number);
            startServer(standby, port + number);
        }
        return "postgresql://tidemark@127.0.0.1:" + port + "/postgres";
    }

    private void startServer(Path dataDirectory, int serverPort) throws IOException {
        runTool(
                "pg_ctl",
                "start",
                "--pgdata=" + dataDirectory,
                "--log=" + dataDirectory + ".log",
                "--options=-p " + serverPort);
        startedServers.add(dataDirectory);
    }

    private void stopServers() throws IOException {
        for (Path dataDirectory : startedServers) {
            runTool("pg_ctl", "stop", "--pgdata=" + dataDirectory, "--mode=immediate");
        }
    }

    private void runTool(String tool, String... arguments) throws IOException {
        List<String> command =
                new ArrayList<>(RUNS_AS_ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of());
        command.add(binaryDirectory.resolve(tool).toString());
        command.addAll(List.of(arguments));
        Subprocess.runCommand(command, Map.of());
    }

    @Override
    public void close() throws IOException {
        exitHook.close();
    }
}
