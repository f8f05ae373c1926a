package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs three archivers at once, with crashes, pauses and failing writes, on a model of a log that is truncated and overridden. */
class ArchiveSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 300);
    private static final int STEP_COUNT = 300;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    @Test
    void chainsHoldOnlyTrueHistoriesAndReachThePresent() throws Exception {
        int gapCount = 0;
        int archivedLostCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Simulation simulation = new Simulation(seed);
            simulation.runFaults();
            try {
                gapCount += simulation.checkArchive() - 1;
            } catch (AssertionError | IOException failure) {
                throw new AssertionError("seed " + seed, failure);
            }
            archivedLostCount += simulation.divergenceCount;
        }
        assertThat(gapCount).isPositive();
        assertThat(archivedLostCount).isPositive();
    }

    @Test
    void segmentAfterAnEmptiedStoreMayStartAChain() throws InterruptedException {
        Simulation simulation = new Simulation(1);
        simulation.writeSegments(3);
        assertThat(simulation.chainStartCount).isEqualTo(1);

        simulation.store.objects.clear();
        simulation.writeSegments(3);

        assertThat(simulation.chainStartCount).isEqualTo(2);
    }

    private static final class Simulation implements LogFeed {
        private final Random random;
        private final boolean truncates;
        private final MemoryStore store = new MemoryStore();
        private final LogSegments segments = new LogSegments(store, "log");
        private final LogArchiver[] archivers = new LogArchiver[3];

        /** The surviving entries by their previous timestamp, and every entry that was ever committed by its last. */
        private final TreeMap<Long, LogEntry> log = new TreeMap<>();

        private final Map<Long, LogEntry> allEntries = new HashMap<>();
        private long lastTimestamp;
        private long maxTimestamp;
        private long truncatedTimestamp;
        private long nanos;
        private long reportedTimestamp;
        private int divergenceCount;
        private int chainStartCount;

        Simulation(int seed) {
            random = new Random(seed);
            truncates = seed % 2 == 0;
        }

        /** Runs one archiver until the store has {@code objectCount} objects. */
        void writeSegments(int objectCount) throws InterruptedException {
            appendEntry();
            while (store.objects.size() < objectCount) {
                appendEntry();
                runArchiver(0);
            }
        }

        void runFaults() throws InterruptedException {
            writeSegments(1);
            store.failsNow = () -> random.nextInt(8) == 0;
            for (int step = 0; step < STEP_COUNT; step++) {
                appendEntry();
                int index = random.nextInt(archivers.length);
                switch (random.nextInt(60)) {
                    case 0, 1 -> archivers[index] = null;
                    case 2 -> overrideLog();
                    case 3 -> truncatedTimestamp = truncates ? lastTimestamp : 0;
                    default -> runArchiver(index);
                }
            }
            store.failsNow = () -> false;
            for (int step = 0; step < 100; step++) {
                appendEntry();
                runArchiver(0);
            }
        }

        /** Returns the number of chains. */
        int checkArchive() throws IOException {
            List<SegmentChain> chains = SegmentChain.listChains(segments);
            SegmentChain newest = chains.getFirst();
            assertThat(log.tailMap(newest.getLastTimestamp()).size() * STEP_NANOS)
                    .as("the age of the archive's end")
                    .isLessThanOrEqualTo(LogArchiver.SEGMENT_INTERVAL_NANOS);
            assertThat(readEntries(newest))
                    .containsExactlyElementsOf(log.subMap(newest.getStartTimestamp(), newest.getLastTimestamp())
                            .values());
            for (long timestamp : new TreeSet<>(allEntries.keySet())) {
                boolean survives = log.containsKey(timestamp) || timestamp == lastTimestamp;
                if (!survives || random.nextInt(20) == 0) {
                    assertThat(newest.hasEntryBoundaries(new TreeSet<>(Set.of(timestamp))))
                            .as("a checkpoint at %d is usable", timestamp)
                            .isEqualTo(survives
                                    && timestamp >= newest.getStartTimestamp()
                                    && timestamp <= newest.getLastTimestamp());
                }
            }
            for (SegmentChain chain : chains) {
                assertThat(readEntries(chain)).allMatch(entry -> entry.equals(allEntries.get(entry.lastTimestamp())));
            }
            if (!truncates) {
                assertThat(chains).hasSize(1);
            }
            return chains.size();
        }

        private static List<LogEntry> readEntries(SegmentChain chain) throws IOException {
            List<LogEntry> entries = new ArrayList<>();
            chain.readEntries(chain.getStartTimestamp(), chain.getLastTimestamp(), entries::add);
            return entries;
        }

        private void appendEntry() {
            nanos += STEP_NANOS;
            maxTimestamp += 1 + random.nextInt(5);
            LogEntry entry = new LogEntry(lastTimestamp, maxTimestamp, Bytes.wrap(new byte[] {1}), List.of());
            log.put(lastTimestamp, entry);
            allEntries.put(maxTimestamp, entry);
            lastTimestamp = maxTimestamp;
        }

        private void overrideLog() {
            for (int count = random.nextInt(40); count > 0 && log.size() > 4; count--) {
                lastTimestamp = log.pollLastEntry().getKey();
            }
            truncatedTimestamp = Math.min(truncatedTimestamp, lastTimestamp);
            appendEntry();
        }

        private void runArchiver(int index) throws InterruptedException {
            try {
                if (archivers[index] == null) {
                    archivers[index] = new LogArchiver(
                            segments,
                            random.nextBoolean() ? reportedTimestamp : 0,
                            this,
                            () -> ClusterState.INITIAL.applyRecords(lastTimestamp, List.of()),
                            () -> nanos,
                            (timestamp, mayStartChain) -> {
                                reportedTimestamp = timestamp;
                                chainStartCount += mayStartChain ? 1 : 0;
                            });
                }
                archivers[index].copyEntries();
            } catch (IOException _) {
                archivers[index] = null;
            }
        }

        @Override
        public Cursor openCursor(long afterTimestamp, Set<Integer> partitions) {
            return new Cursor() {
                private long position = afterTimestamp;

                @Override
                public Batch poll(long timeoutMillis) {
                    if (position != lastTimestamp && !log.containsKey(position)) {
                        divergenceCount++;
                        long survivingTimestamp = position;
                        while (!log.containsKey(survivingTimestamp)) {
                            survivingTimestamp =
                                    allEntries.get(survivingTimestamp).previousTimestamp();
                        }
                        return new Batch.Diverged(survivingTimestamp, Bytes.EMPTY);
                    }
                    if (position < truncatedTimestamp) {
                        return new Batch.Truncated();
                    }
                    List<LogEntry> entries = List.copyOf(log.tailMap(position).values());
                    position = lastTimestamp;
                    return new Batch.Entries(entries);
                }

                @Override
                public boolean isStartVerified() {
                    return true;
                }

                @Override
                public void close() {}
            };
        }
    }
}
