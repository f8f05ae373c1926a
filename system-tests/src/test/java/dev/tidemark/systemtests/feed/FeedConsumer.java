package dev.tidemark.systemtests.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A stream of pgJDBC's replication API, on Tidemark or PostgreSQL. */
final class FeedConsumer implements AutoCloseable {
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

    private final Connection connection;
    private final PGReplicationStream stream;

    FeedConsumer(String jdbcUrl, String slotName, String publicationNames) throws SQLException {
        this(jdbcUrl, slotName, publicationNames, 0, false);
    }

    FeedConsumer(String jdbcUrl, String slotName, String publicationNames, long startPosition, boolean isBinary)
            throws SQLException {
        connection = connectForReplication(jdbcUrl);
        try {
            stream = connection
                    .unwrap(PGConnection.class)
                    .getReplicationAPI()
                    .replicationStream()
                    .logical()
                    .withSlotName(slotName)
                    .withStartPosition(LogSequenceNumber.valueOf(startPosition))
                    .withAutomaticFlush(false)
                    .withSlotOption("proto_version", 1)
                    .withSlotOption("publication_names", publicationNames)
                    .withSlotOption("binary", isBinary)
                    .start();
        } catch (SQLException e) {
            try {
                connection.close();
            } catch (SQLException closeFailure) {
                e.addSuppressed(closeFailure);
            }
            throw e;
        }
    }

    static String getJdbcUrl(TestCluster cluster, int nodeId, String userName) {
        return "jdbc:postgresql://127.0.0.1:%d/tidemark?user=%s".formatted(cluster.getSqlPort(nodeId), userName);
    }

    static Connection connectForReplication(String jdbcUrl) throws SQLException {
        return DriverManager.getConnection(
                jdbcUrl + "&replication=database&assumeMinServerVersion=10&preferQueryMode=simple");
    }

    FeedMessage readMessage() throws SQLException {
        Stopwatch waited = Stopwatch.createStarted();
        ByteBuffer data;
        while ((data = stream.readPending()) == null) {
            assertThat(waited.elapsed()).as("time without a message").isLessThan(READ_TIMEOUT);
            // A write reveals a closed connection.
            stream.forceUpdateStatus();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
        return FeedMessage.decodeMessage(stream.getLastReceiveLSN().asLong(), data);
    }

    /** Returns the messages up to and including the next commit. */
    List<FeedMessage> readTransaction() throws SQLException {
        List<FeedMessage> messages = new ArrayList<>();
        do {
            messages.add(readMessage());
        } while (!(messages.getLast() instanceof FeedMessage.Commit));
        return messages;
    }

    void confirmPosition(long position) throws SQLException {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(position));
        stream.forceUpdateStatus();
    }

    /** Ends the stream in an orderly way, after which its confirmations are durable. */
    void finishStream() throws SQLException {
        stream.close();
    }

    @Override
    public void close() throws SQLException {
        try {
            connection.close();
        } catch (SQLException e) {
            // The driver reports a connection that was reset after the last read without an SQLSTATE.
            throw e.getCause() instanceof IOException ? new SQLException(e.getMessage(), "08006", e) : e;
        }
    }
}
