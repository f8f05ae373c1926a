package dev.tidemark.systemtests.clients;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import dev.tidemark.transport.UnusedPorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** A PgBouncer process in transaction mode, whose clients all share one server connection. */
public final class PgBouncer implements AutoCloseable {
    private final int port = UnusedPorts.allocateRange(1);
    private final Process process;

    public PgBouncer(int serverPort, Path directory) throws IOException {
        // PgBouncer refuses to run as root.
        String userSetting = System.getProperty("user.name").equals("root") ? "user = nobody" : "";
        Path configFile = Files.writeString(directory.resolve("pgbouncer.ini"), """
                [databases]
                tidemark = host=127.0.0.1 port=%d
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = trust
                auth_file = %s
                pool_mode = transaction
                default_pool_size = 1
                ignore_startup_parameters = extra_float_digits
                %s
                """.formatted(
                serverPort,
                port,
                Files.writeString(directory.resolve("users.txt"), "\"" + AtomicModeFixture.USER_NAME + "\" \"\"\n"),
                userSetting));
        Path logFile = directory.resolve("pgbouncer.log");
        process = new ProcessBuilder(PostgresServer.findProgram("pgbouncer").toString(), configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        TestCluster.waitUntil("PgBouncer listens or exits", () -> !process.isAlive() || isListening());
        if (!process.isAlive()) {
            throw new IOException("PgBouncer did not start: " + Files.readString(logFile));
        }
    }

    public String getJdbcUrl() {
        return AtomicModeFixture.formatUrl(port);
    }

    private boolean isListening() {
        try (Socket _ = new Socket("127.0.0.1", port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
