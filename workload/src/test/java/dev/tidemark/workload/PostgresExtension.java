package dev.tidemark.workload;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.cluster.PostgresCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Starts a PostgreSQL server for a test class, or skips the class if PostgreSQL is not installed. */
public final class PostgresExtension implements BeforeAllCallback, AfterAllCallback {
    private final Path directory =
            Path.of(System.getProperty("java.io.tmpdir"), "tidemark-postgres-" + UUID.randomUUID());
    private PostgresCluster cluster;
    private String url;

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        Optional<Path> binaryDirectory = PostgresCluster.findBinaryDirectory();
        assumeTrue(binaryDirectory.isPresent(), "set TIDEMARK_POSTGRES_BIN to the directory of initdb");
        int port;
        try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        cluster = new PostgresCluster(binaryDirectory.get(), directory, port);
        url = cluster.createCluster(0);
    }

    public String getUrl() {
        return url;
    }

    public Database connectToDatabase() throws SQLException {
        return new Database(ClusterUrl.parse(url));
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        if (cluster != null) {
            cluster.close();
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
