package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.ArchiveStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * One archiver with its maintenance, on a store that loses and damages objects. It compares the status and the retention with what a
 * restore achieves.
 */
final class MaintenanceSimulation {
    private static final String LOG_ID = "log";
    private static final int ROUND_COUNT = 25;
    private static final Duration RETENTION = Duration.ofSeconds(60);
    private static final ArchiveOptions OPTIONS =
            new ArchiveOptions(new ArchiveLocation.Directory(Path.of("unused")), Duration.ofSeconds(20), RETENTION);

    int deletionCount;
    int gapCount;

    private final Random random;
    private final ModelLog log;
    private final MemoryStore store = new MemoryStore();
    private final LogSegments segments = new LogSegments(store, LOG_ID);
    private final BaseBackups bases = new BaseBackups(store, LOG_ID);
    private final ArchiveProgress progress = new ArchiveProgress();
    private ArchiveMaintenance maintenance;
    private LogArchiver archiver;

    /** The oldest timestamp that the status has called restorable, or 0. */
    private long firstReportedTimestamp;

    MaintenanceSimulation(int seed) {
        random = new Random(seed);
        log = new ModelLog(random, ModelLog.STEP_MILLIS * 1000);
        log.appendEntry();
        replaceArchiver();
    }

    void runRounds() throws IOException, InterruptedException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            archiveEntries(10 + random.nextInt(20));
            injectFault();
            // Maintenance may come before the checks have found the fault.
            if (random.nextBoolean()) {
                maintainBases();
            }
            checkAllObjects();
            checkStatus();
            maintainBases();
            checkStatus();
            checkGap();
        }
        store.refusesDeletions = false;
        archiveEntries(30);
        maintainBases();
        maintainBases();
        assertThat(progress.getStatus().restorableSince()).as("the final range").isPositive();
        checkStatus();
    }

    private void injectFault() throws IOException, InterruptedException {
        String key = Iterables.get(store.objects.keySet(), random.nextInt(store.objects.size()));
        switch (random.nextInt(14)) {
            case 0 -> store.objects.remove(key);
            case 1 -> store.damageObject(key);
            case 2 ->
                store.objects.keySet().stream()
                        .filter(other -> other.contains("/parts/") && random.nextInt(3) == 0)
                        .toList()
                        .forEach(store::damageObject);
            case 3 -> log.advanceClock(Duration.ofDays(30));
            case 4 -> replaceArchiver();
            case 5 -> {
                writeBase(random.nextBoolean() ? TestBases.Kind.UNVERIFIED : TestBases.Kind.DAMAGED_RUN);
                replaceArchiver();
            }
            case 6 -> store.refusesDeletions = random.nextInt(3) == 0;
            case 7 -> {
                if (random.nextInt(3) == 0) {
                    store.objects.clear();
                }
            }
            case 8, 9 -> {
                ArchiveListing listing = ArchiveListing.readListing(store, LOG_ID);
                long minTimestamp = ArchiveRetention.computeMinTimestamp(listing, log.getState(), RETENTION);
                if (ArchiveRetention.findReplacement(listing, minTimestamp) instanceof BaseBackup replacement) {
                    bases.listPartKeys(replacement).forEach(store::damageObject);
                    maintainBases();
                }
            }
            default -> {}
        }
    }

    private void replaceArchiver() {
        progress.adoptStatus(progress.getStatus());
        maintenance = new ArchiveMaintenance(store, LOG_ID, OPTIONS, log::getState, progress);
        archiver = null;
    }

    private void archiveEntries(int entryCount) throws InterruptedException {
        for (int count = 0; count < entryCount; count++) {
            log.appendEntry();
            try {
                if (archiver == null) {
                    archiver = new LogArchiver(
                            segments,
                            progress.getStatus().archivedTimestamp(),
                            log,
                            log::getState,
                            log::getNanos,
                            progress::recordSegment);
                }
                archiver.copyEntries();
            } catch (IOException failure) {
                progress.recordFailure(ArchiveProgress.Activity.LOG, failure.toString());
                archiver = null;
            }
        }
    }

    private BaseBackup writeBase(TestBases.Kind kind) throws IOException, InterruptedException {
        ClusterState start = log.getState();
        archiveEntries(random.nextInt(4));
        BaseBackup base = TestBases.writeBase(bases, start, log.lastTimestamp, kind);
        while (progress.getStatus().archivedTimestamp() < base.getTimestamp()) {
            archiveEntries(1);
        }
        return base;
    }

    private void checkAllObjects() throws IOException {
        // The first call may only list the objects, and a pass that has begun omits some.
        for (int count = 0; count < 2 + store.objects.size() / ArchiveScrubber.MAX_STEP_OBJECT_COUNT; count++) {
            maintenance.checkObjects();
        }
    }

    private void maintainBases() throws IOException, InterruptedException {
        List<Long> restorable = new ArrayList<>();
        for (long timestamp : log.allEntries.keySet()) {
            if (isWithinRetention(timestamp) && random.nextInt(12) == 0 && isRestorable(timestamp)) {
                restorable.add(timestamp);
            }
        }
        Set<String> baseIds = Set.copyOf(bases.listIds());
        try {
            maintenance.maintainBases(() -> writeBase(TestBases.Kind.VERIFIED), () -> true);
        } catch (IOException failure) {
            assertThat(failure)
                    .hasMessageFindingMatch("deletion is denied|newest segment is missing|does not continue");
            if (failure.getMessage().contains("deletion")) {
                assertThat(progress.getStatus().restorableSince())
                        .as("the range, although deletions fail")
                        .isPositive();
            }
        }
        deletionCount += bases.listIds().containsAll(baseIds) ? 0 : 1;
        for (long timestamp : restorable) {
            assertThat(!isWithinRetention(timestamp) || isRestorable(timestamp))
                    .as("%d is still restorable", timestamp)
                    .isTrue();
        }
    }

    private void checkStatus() {
        ArchiveStatus status = progress.getStatus();
        if (status.restorableSince() > 0) {
            assertThat(List.of(status.restorableSince(), status.archivedTimestamp()))
                    .as("the ends of %s", status)
                    .allMatch(this::isRestorable);
        }
    }

    /** Before the maintenance, the range may also start later because a base backup awaits its verification. */
    private void checkGap() {
        ArchiveStatus status = progress.getStatus();
        if (status.restorableSince() > 0) {
            firstReportedTimestamp = firstReportedTimestamp == 0 ? status.restorableSince() : firstReportedTimestamp;
            Long earlierTimestamp = log.allEntries.lowerKey(status.restorableSince());
            if (status.restorableSince() > firstReportedTimestamp && isWithinRetention(earlierTimestamp)) {
                assertThat(status.gapTimestamp()).as("the gap of %s", status).isPositive();
                gapCount++;
            }
        }
    }

    private boolean isWithinRetention(long timestamp) {
        return log.servedMillis - log.servedMillisByTimestamp.get(timestamp) < RETENTION.toMillis();
    }

    /** Reads what {@code backup export} reads. */
    private boolean isRestorable(long timestamp) {
        try {
            ArchivedRange range = ArchiveListing.readListing(store, LOG_ID).findRange(timestamp, _ -> {});
            for (BaseBackup base : range == null ? List.<BaseBackup>of() : range.listBasesFor(timestamp)) {
                if (isIntact(base)) {
                    range.chain().readEntries(base.state().lastTimestamp(), timestamp, _ -> {});
                    return true;
                }
            }
            return false;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean isIntact(BaseBackup base) {
        return base.checkpoints().getFirst().manifest().collectRunIds().isEmpty()
                && Collections.disjoint(bases.listPartKeys(base), store.damagedKeys);
    }
}
