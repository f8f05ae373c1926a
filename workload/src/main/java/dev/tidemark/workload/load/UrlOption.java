package dev.tidemark.workload.load;

import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import java.sql.SQLException;
import picocli.CommandLine.Option;

/** The {@code --url} option. */
public final class UrlOption {
    @Option(
            names = "--url",
            required = true,
            description = "[jdbc:]postgresql://HOST:PORT[,HOST:PORT...]/DATABASE?user=USER")
    String url = "";

    /** Connects to the database that the option names. */
    public Database connectToDatabase() throws SQLException {
        return new Database(ClusterUrl.parse(url));
    }
}
