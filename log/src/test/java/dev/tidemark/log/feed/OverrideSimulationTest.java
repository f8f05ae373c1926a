package dev.tidemark.log.feed;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Overrides a log whose new entries reuse the lost timestamps, and polls it from every position that a worker can have. */
class OverrideSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 100);
    private static final NodeAddress ADDRESS = new NodeAddress("replica", 1);

    /** The end of an entry. */
    private static final class Position {
        final @Nullable Position previous;
        final long timestamp;
        final long overrideTerm;

        Position(@Nullable Position previous, long timestamp, long overrideTerm) {
            this.previous = previous;
            this.timestamp = timestamp;
            this.overrideTerm = overrideTerm;
        }
    }

    @Test
    void logContinuesExactlyTheEntriesThatHaveSurvived(@TempDir Path directory) throws Exception {
        int reusedCount = 0;
        try (ReplicaStore store = new ReplicaStore(directory, ADDRESS, 1 << 20)) {
            for (int seed = 0; seed < SEED_COUNT; seed++) {
                List<Position> positions = generatePositions(new Random(seed));
                List<Position> surviving = new ArrayList<>();
                for (Position end = positions.getLast(); end != null; end = end.previous) {
                    surviving.addFirst(end);
                }
                try (InMemoryNetwork network = new InMemoryNetwork()) {
                    Transport transport = network.startNode(ADDRESS);
                    try (FeedServer server = new FeedServer(transport, store.getLog(), 1 << 20, () -> ADDRESS)) {
                        addEntries(server, surviving);
                        for (Position position : positions.subList(0, positions.size() - 1)) {
                            checkPoll(transport, position, surviving, seed);
                        }
                    }
                }
                reusedCount += positions.size()
                        - (int) positions.stream()
                                .mapToLong(end -> end.timestamp)
                                .distinct()
                                .count();
            }
        }
        assertThat(reusedCount).isPositive();
    }

    /** Returns the positions in the order of their commits. An override may also lose an earlier one. */
    private static List<Position> generatePositions(Random random) {
        Position end = new Position(null, 0, 0);
        List<Position> positions = new ArrayList<>(List.of(end));
        long overrideTerm = 0;
        for (int step = 0; step < 40; step++) {
            if (random.nextInt(10) == 0) {
                overrideTerm++;
                for (int count = random.nextInt(8); count > 0 && end.previous != null; count--) {
                    end = end.previous;
                }
            }
            end = new Position(end, end.timestamp + 1 + random.nextInt(3), overrideTerm);
            positions.add(end);
        }
        return positions;
    }

    private static void addEntries(FeedServer server, List<Position> surviving) {
        for (int index = 1; index < surviving.size(); index++) {
            Position previous = surviving.get(index - 1);
            Position end = surviving.get(index);
            if (end.overrideTerm > previous.overrideTerm) {
                server.markOverride(new LogFeed.Batch.Diverged(previous.timestamp, Bytes.EMPTY), end.timestamp);
            }
            byte[] payload =
                    EntryFormat.encodeEntry(new LogEntry(previous.timestamp, end.timestamp, Bytes.EMPTY, List.of()));
            server.addEntry(new StoredEntry(1, index, false, payload), end.timestamp, end.overrideTerm);
        }
    }

    private static void checkPoll(Transport transport, Position position, List<Position> surviving, int seed) {
        FeedRequest request = new FeedRequest(position.timestamp, 0, Bytes.EMPTY, position.overrideTerm);
        FeedResponse response = assertThat(transport.call(ADDRESS, FeedRequest.ENDPOINT, request, 30_000))
                .as("seed %d: %s", seed, request)
                .succeedsWithin(Duration.ofSeconds(30))
                .actual();
        Position ancestor = position;
        while (!surviving.contains(ancestor)) {
            ancestor = ancestor.previous;
        }
        if (ancestor == position) {
            assertThat(response.entries())
                    .as("seed %d: %s", seed, request)
                    .hasSize(surviving.size() - 1 - surviving.indexOf(position));
            assertThat(response.overrideTerm()).isEqualTo(surviving.getLast().overrideTerm);
        } else {
            assertThat(response.divergence())
                    .as("seed %d: %s", seed, request)
                    .isEqualTo(new LogFeed.Batch.Diverged(ancestor.timestamp, Bytes.EMPTY));
        }
    }
}
