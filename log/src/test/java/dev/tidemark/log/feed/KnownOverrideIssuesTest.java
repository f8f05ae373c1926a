package dev.tidemark.log.feed;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.log.store.StoredEntry;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownOverrideIssuesTest {
    /** The surviving log ends at 100, and its leader's clock is behind that. A worker has applied lost entries up to 500. */
    @Test
    void cursorAtALostTimestampBeyondTheNewEntriesDiverges(@TempDir Path directory) throws Exception {
        NodeAddress address = new NodeAddress("replica", 1);
        try (InMemoryNetwork network = new InMemoryNetwork();
                ReplicaStore store = new ReplicaStore(directory, address, 1 << 20)) {
            Transport transport = network.startNode(address);
            try (FeedServer server = new FeedServer(transport, store.getLog(), 1 << 20, () -> address)) {
                LogFeed.Batch.Diverged divergence = new LogFeed.Batch.Diverged(100, Bytes.EMPTY);
                addEntry(server, 1, 0, 100);
                server.markOverride(divergence, 101);
                addEntry(server, 2, 100, 101);
                CompletableFuture<FeedResponse> poll =
                        transport.call(address, FeedRequest.ENDPOINT, new FeedRequest(500, 0, Bytes.EMPTY), 30_000);
                addEntry(server, 3, 101, 600);
                FeedResponse response = poll.join();

                expectFailure("K800", () -> assertThat(response.divergence()).isEqualTo(divergence));
            }
        }
    }

    private static void addEntry(FeedServer server, long index, long previousTimestamp, long lastTimestamp) {
        byte[] payload =
                EntryFormat.encodeEntry(new LogEntry(previousTimestamp, lastTimestamp, Bytes.EMPTY, List.of()));
        server.addEntry(new StoredEntry(1, index, false, payload), lastTimestamp);
        server.releasePolls();
    }
}
