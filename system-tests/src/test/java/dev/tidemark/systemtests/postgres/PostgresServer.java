package dev.tidemark.systemtests.postgres;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.transport.UnusedPorts;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One PostgreSQL 18 server on loopback, shared by the tests of a JVM and removed when it exits. Text sorts by code point
 * and the time zone is UTC, as in Tidemark. The programs are in {@code $TIDEMARK_POSTGRES_BIN} or on the path.
 */
public final class PostgresServer {
    private static final String USER = "tidemark";
    private static @Nullable PostgresServer shared;

    private final Path directory;
    private final int port = UnusedPorts.allocateRange(1);
    private final AtomicInteger databaseCount = new AtomicInteger();

    private PostgresServer() throws IOException {
        directory = Files.createTempDirectory("tidemark-postgres");
        if (isRoot()) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        runProgram(
                "initdb",
                "--no-sync",
                "--auth=trust",
                "--username=" + USER,
                "--encoding=UTF8",
                "--locale=C",
                "--locale-provider=builtin",
                "--builtin-locale=C.UTF-8");
        runProgram(
                "pg_ctl",
                "start",
                "--wait",
                "--log=" + directory.resolve("server.log"),
                "--options=-p " + port
                        + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c wal_level=logical -c fsync=off -c jit=off -c timezone=UTC -c log_min_messages=fatal");
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopServer));
    }

    public static synchronized PostgresServer getShared() {
        if (shared == null) {
            try {
                shared = new PostgresServer();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return shared;
    }

    /** Returns the path of a PostgreSQL program, such as {@code psql}. */
    public static Path findProgram(String name) {
        return Stream.of(System.getenv("TIDEMARK_POSTGRES_BIN"), "/usr/lib/postgresql/18/bin", System.getenv("PATH"))
                .filter(Objects::nonNull)
                .flatMap(Splitter.on(File.pathSeparator)::splitToStream)
                .map(binaryDirectory -> Path.of(binaryDirectory, name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        name + " was not found; set TIDEMARK_POSTGRES_BIN to the bin directory of PostgreSQL 18"));
    }

    /** Creates an empty database and returns its JDBC URL. */
    public String createDatabase() throws SQLException {
        String name = "test_" + databaseCount.incrementAndGet();
        try (Connection connection = DriverManager.getConnection(getJdbcUrl("postgres"));
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + name);
        }
        return getJdbcUrl(name);
    }

    private String getJdbcUrl(String database) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=" + USER;
    }

    private void stopServer() {
        try {
            runProgram("pg_ctl", "stop", "--mode=immediate");
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** PostgreSQL refuses to run as root, so a root user runs it as {@code nobody}. */
    private void runProgram(String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(isRoot() ? List.of("runuser", "-u", "nobody", "--") : List.of());
        command.add(findProgram(name).toString());
        command.addAll(List.of(arguments));
        command.add("--pgdata=" + directory.resolve("data"));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(command + " failed: " + output);
        }
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }
}
