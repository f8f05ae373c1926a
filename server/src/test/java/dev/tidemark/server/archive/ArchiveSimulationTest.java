package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Lists;
import dev.tidemark.log.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs archivers on a model of the log, and compares what the archive restores and reports with that log. */
class ArchiveSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 300);
    private static final int STEP_COUNT = 300;

    @Test
    void chainsHoldOnlyTrueHistoriesAndReachThePresent() throws Exception {
        int gapCount = 0;
        int archivedLostCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Simulation simulation = new Simulation(seed);
            try {
                simulation.runFaults();
                gapCount += simulation.checkArchive() - 1;
                simulation.runDamagedWrites();
                simulation.checkArchive();
            } catch (AssertionError | IOException failure) {
                throw new AssertionError("seed " + seed, failure);
            }
            archivedLostCount += simulation.log.divergenceCount;
        }
        assertThat(gapCount).isPositive();
        assertThat(archivedLostCount).isPositive();
    }

    @Test
    void statusIsTrueAndRetentionKeepsWhatWasRestorable() throws Exception {
        int deletionCount = 0;
        int gapCount = 0;
        for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
            MaintenanceSimulation simulation = new MaintenanceSimulation(seed);
            try {
                simulation.runRounds();
            } catch (AssertionError | IOException failure) {
                throw new AssertionError("seed " + seed, failure);
            }
            deletionCount += simulation.deletionCount;
            gapCount += simulation.gapCount;
        }
        assertThat(deletionCount).isPositive();
        assertThat(gapCount).isPositive();
    }

    /** The store does not answer during the override, and the clock is behind its last segment. */
    @Test
    void archiveNeverMixesEntriesThatShareTimestamps() throws Exception {
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Simulation simulation = new Simulation(seed);
            simulation.writeSegments(3);
            simulation.runSingleArchiver(simulation.random.nextInt(10));
            List<LogEntry> earlierEntries = List.copyOf(simulation.log.entries.values());
            simulation.archivers[0] = seed % 2 == 0 ? null : simulation.archivers[0];

            simulation.log.overrideLog(true);
            simulation.runSingleArchiver(100);

            List<ArchivedRange> ranges = ArchiveListing.readListing(simulation.store, Simulation.LOG_ID)
                    .ranges();
            assertThat(ranges).as("seed %d", seed).hasSize(1);
            SegmentChain chain = ranges.getFirst().chain();
            boolean isRefused = simulation.archivers[0] == null;
            assertThat(isRefused ? earlierEntries : List.copyOf(simulation.log.entries.values()))
                    .as("seed %d", seed)
                    .containsSequence(Simulation.readEntries(chain, chain.getLastTimestamp()));
            refusalCount += isRefused ? 1 : 0;
        }
        assertThat(refusalCount).isStrictlyBetween(0, SEED_COUNT);
    }

    /** The store answers during none of the overrides, each of which may reuse its timestamps, continue beyond them, or lose an earlier one. */
    @Test
    void archiveIsRestorableOrRefusesAfterSeveralOverrides() throws Exception {
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Simulation simulation = new Simulation(seed);
            Random random = simulation.random;
            simulation.writeSegments(10);
            simulation.log.overrideLog();
            simulation.runSingleArchiver(random.nextInt(30));
            simulation.archivers[0] = null;
            boolean hasReusedTimestamps = false;
            for (int count = 2 + random.nextInt(2); count > 0; count--) {
                boolean reusesTimestamps = random.nextBoolean();
                hasReusedTimestamps |= reusesTimestamps;
                simulation.log.overrideLog(random.nextInt(3) * random.nextInt(20), reusesTimestamps);
                random.ints(random.nextInt(10)).forEach(_ -> simulation.log.appendEntry());
                simulation.log.advanceClock(Duration.ofSeconds(random.nextInt(2)));
            }

            simulation.runSingleArchiver(100);

            if (simulation.archivers[0] == null) {
                assertThat(hasReusedTimestamps).as("seed %d", seed).isTrue();
                refusalCount++;
            } else {
                assertThat(ArchiveListing.readListing(simulation.store, Simulation.LOG_ID)
                                .ranges())
                        .as("seed %d", seed)
                        .hasSize(1);
                assertThatCode(simulation::checkNewestChain).as("seed %d", seed).doesNotThrowAnyException();
            }
        }
        assertThat(refusalCount).isStrictlyBetween(0, SEED_COUNT);
    }

    @Test
    void archiveContinuesInAStoreThatIsEmptiedAfterAnOverride() throws Exception {
        Simulation simulation = new Simulation(1);
        simulation.writeSegments(3);
        simulation.log.overrideLog();
        simulation.runSingleArchiver(30);

        simulation.store.objects.clear();
        simulation.runSingleArchiver(100);

        simulation.checkNewestChain();
    }

    @Test
    void segmentInAnEmptiedStoreIsNoProgress() throws InterruptedException {
        Simulation simulation = new Simulation(1);
        simulation.writeSegments(3);
        long reportedTimestamp = simulation.reportedTimestamp;

        simulation.store.objects.clear();
        simulation.writeSegments(1);

        assertThat(simulation.reportedTimestamp).isEqualTo(reportedTimestamp);
    }

    /** Runs three archivers at once, with crashes, pauses and writes that fail or are damaged, on a log that is truncated and overridden. */
    private static final class Simulation {
        private static final String LOG_ID = "log";

        private final Random random;
        private final boolean truncates;
        private final ModelLog log;
        private final MemoryStore store = new MemoryStore();
        private final LogSegments segments = new LogSegments(store, LOG_ID);
        private final LogArchiver[] archivers = new LogArchiver[3];
        private final Set<Long> reportedTimestamps = new HashSet<>();
        private long reportedTimestamp;

        Simulation(int seed) {
            random = new Random(seed);
            truncates = seed % 2 == 0;
            log = new ModelLog(random, 1);
        }

        /** Runs one archiver until the store has {@code objectCount} objects. */
        void writeSegments(int objectCount) throws InterruptedException {
            log.appendEntry();
            while (store.objects.size() < objectCount) {
                log.appendEntry();
                runArchiver(0);
            }
        }

        void runFaults() throws IOException, InterruptedException {
            writeSegments(1);
            TestBases.writeBase(
                    new BaseBackups(store, LOG_ID), log.getState(), log.lastTimestamp, TestBases.Kind.VERIFIED);
            store.failsNow = () -> random.nextInt(8) == 0;
            for (int step = 0; step < STEP_COUNT; step++) {
                log.appendEntry();
                int index = random.nextInt(archivers.length);
                switch (random.nextInt(60)) {
                    case 0, 1 -> archivers[index] = null;
                    case 2 -> log.overrideLog();
                    case 3 -> log.truncatedTimestamp = truncates ? log.lastTimestamp : 0;
                    default -> runArchiver(index);
                }
            }
            store.failsNow = () -> false;
            runSingleArchiver(100);
        }

        void runDamagedWrites() throws InterruptedException {
            store.damagesNow = () -> random.nextInt(3) == 0;
            runSingleArchiver(60);
            store.damagesNow = () -> false;
            runSingleArchiver(100);
        }

        /** Keeps the state of the archiver, so that one that is stuck fails {@link #checkArchive}. */
        private void runSingleArchiver(int stepCount) throws InterruptedException {
            for (int step = 0; step < stepCount; step++) {
                log.appendEntry();
                runArchiver(0);
            }
        }

        void checkNewestChain() throws IOException {
            SegmentChain newest = ArchiveListing.readListing(store, LOG_ID)
                    .ranges()
                    .getFirst()
                    .chain();
            assertThat(TimeUnit.MILLISECONDS.toNanos(
                            log.entries.tailMap(newest.getLastTimestamp()).size() * ModelLog.STEP_MILLIS))
                    .as("the age of the archive's end")
                    .isLessThanOrEqualTo(LogArchiver.SEGMENT_INTERVAL_NANOS);
            assertThat(readEntries(newest, newest.getLastTimestamp()))
                    .containsExactlyElementsOf(log.entries
                            .subMap(newest.getStartTimestamp(), newest.getLastTimestamp())
                            .values());
        }

        /** Returns the number of chains. */
        int checkArchive() throws IOException {
            checkNewestChain();
            ArchiveListing listing = ArchiveListing.readListing(store, LOG_ID);
            List<SegmentChain> chains = Lists.transform(listing.ranges(), ArchivedRange::chain);
            SegmentChain newest = chains.getFirst();
            for (long timestamp : log.allEntries.keySet()) {
                boolean survives = log.hasSurvived(timestamp);
                if (!survives || random.nextInt(20) == 0) {
                    assertThat(newest.hasEntryBoundaries(new TreeSet<>(Set.of(timestamp))))
                            .as("a checkpoint at %d is usable", timestamp)
                            .isEqualTo(survives
                                    && timestamp >= newest.getStartTimestamp()
                                    && timestamp <= newest.getLastTimestamp());
                }
            }
            for (SegmentChain chain : chains) {
                assertThat(readEntries(chain, chain.getLastTimestamp()))
                        .allMatch(entry -> entry.equals(log.allEntries.get(entry.lastTimestamp())));
            }
            if (!truncates) {
                assertThat(chains).hasSize(1);
                checkLostEntries(listing);
            }
            return chains.size();
        }

        /** A timestamp that was archived restores what the log held then, and with a warning if an override has lost that. */
        private void checkLostEntries(ArchiveListing listing) throws IOException {
            for (long timestamp : reportedTimestamps) {
                List<String> warnings = new ArrayList<>();
                ArchivedRange range = listing.findRange(timestamp, warnings::add);
                assertThat(warnings).hasSize(log.hasSurvived(timestamp) ? 0 : 1);
                if (!log.hasSurvived(timestamp)) {
                    assertThat(readEntries(range.chain(), timestamp))
                            .isEqualTo(log.listHistory(range.chain().getStartTimestamp(), timestamp));
                    assertThat(listing.describeRanges()).anyMatch(line -> line.contains("force-rejoin"));
                }
            }
        }

        private static List<LogEntry> readEntries(SegmentChain chain, long timestamp) throws IOException {
            List<LogEntry> entries = new ArrayList<>();
            chain.readEntries(chain.getStartTimestamp(), timestamp, entries::add);
            return entries;
        }

        private void runArchiver(int index) throws InterruptedException {
            try {
                if (archivers[index] == null) {
                    archivers[index] = new LogArchiver(
                            segments,
                            random.nextBoolean() ? reportedTimestamp : 0,
                            log,
                            log::getState,
                            log::getNanos,
                            segment -> {
                                assertThat(store.damagedKeys).doesNotContain(segments.formatKey(segment));
                                reportedTimestamp = segment.lastTimestamp();
                                reportedTimestamps.add(reportedTimestamp);
                            });
                }
                archivers[index].copyEntries();
            } catch (IOException _) {
                archivers[index] = null;
            }
        }
    }
}
