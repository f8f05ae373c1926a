package dev.tidemark.server.archive;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the archive of one log restorable and its status true: it lists and verifies the objects, asks for base backups, and deletes what those
 * replace. One thread calls {@link #maintainBases}, and another {@link #checkObjects}.
 */
final class ArchiveMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveMaintenance.class);

    private final ObjectStore store;
    private final String logId;
    private final ArchiveOptions options;
    private final Supplier<ClusterState> state;
    private final ArchiveProgress progress;
    private final BaseBackups bases;
    private final DamageMarkers markers;
    private final ArchiveScrubber scrubber;

    /** The newest verified base backup that the newest chain continues. */
    private volatile @Nullable BaseBackup currentBase;

    /** The replacement that was verified for a deletion which has not succeeded yet. */
    private @Nullable String verifiedReplacementId;

    interface BaseWriter {
        /** Returns a new, verified base backup, once the archived log has reached its timestamp. */
        BaseBackup writeBaseBackup() throws IOException, InterruptedException;
    }

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    ArchiveMaintenance(
            ObjectStore store,
            String logId,
            ArchiveOptions options,
            Supplier<ClusterState> state,
            ArchiveProgress progress) {
        this.store = store;
        this.logId = logId;
        this.options = options;
        this.state = state;
        this.progress = progress;
        bases = new BaseBackups(store, logId);
        markers = new DamageMarkers(store, logId);
        scrubber = new ArchiveScrubber(store, markers);
    }

    /** Timestamps advance at half speed after a clock was set back, so the serving time counts too. */
    boolean isBaseDue() {
        ClusterState current = state.get();
        return !(currentBase instanceof BaseBackup base)
                || current.lastTimestamp() - base.getTimestamp()
                        >= TimeUnit.MICROSECONDS.convert(options.baseInterval())
                || current.servedMillis() - base.state().servedMillis()
                        >= options.baseInterval().toMillis();
    }

    /** Looks for lost objects with a bounded effort. It lists all that the present needs, and reads a few of the whole archive. */
    void checkObjects() throws IOException {
        if (!isPresentComplete()) {
            inspectArchive();
        }
        if (scrubber.readNextObjects()) {
            inspectArchive();
        }
    }

    /** Does all work that is due, and then throws its first failure. It throws {@link CancellationException} once {@code isActive} is false. */
    void maintainBases(BaseWriter writer, BooleanSupplier isActive) throws IOException, InterruptedException {
        long archivedTimestamp = progress.getStatus().archivedTimestamp();
        ArchiveListing listing = inspectArchive();
        if (listing.segmentNames().stream().noneMatch(name -> name.containsTimestamp(archivedTimestamp))) {
            // A base backup would fill the disk below an empty mount point.
            throw new IOException("the newest segment is missing or damaged");
        }
        List<Task> tasks = new ArrayList<>();
        listing.listContinuedBases().reversed().stream()
                .filter(base -> !listing.isVerified(base))
                .forEach(base -> tasks.add(() -> verifyBase(base, isActive)));
        // Verifying the newest may make a new base backup unnecessary. Verifying all could delay it for hours.
        tasks.add(Math.min(1, tasks.size()), () -> writeBaseIfDue(writer));
        tasks.add(() -> deleteObsoleteObjects(isActive));
        runTasks(tasks);
    }

    private static void runTasks(List<Task> tasks) throws IOException, InterruptedException {
        IOException firstFailure = null;
        for (Task task : tasks) {
            try {
                task.run();
            } catch (IOException failure) {
                firstFailure = Objects.requireNonNullElse(firstFailure, failure);
            }
        }
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    private boolean isPresentComplete() throws IOException {
        if (!(currentBase instanceof BaseBackup base)) {
            return true;
        }
        long archivedTimestamp = progress.getStatus().archivedTimestamp();
        long startTimestamp = base.state().lastTimestamp();
        LogSegments segments = new LogSegments(store, logId);
        List<SegmentChain> chains = SegmentChain.listChains(segments, segments.listSegments(startTimestamp));
        return !chains.isEmpty()
                && chains.getFirst().containsTimestamp(startTimestamp)
                && chains.getFirst().containsTimestamp(archivedTimestamp)
                && bases.hasAllObjects(base);
    }

    private synchronized ArchiveListing inspectArchive() throws IOException {
        long expectedTimestamp = progress.getStatus().archivedTimestamp();
        ArchiveListing listing = ArchiveListing.readListing(store, logId);
        ClusterState current = state.get();
        progress.recordListing(
                listing,
                expectedTimestamp,
                ArchiveRetention.computeMinTimestamp(listing, current, options.retention()),
                current.lastTimestamp());
        currentBase = listing.listCurrentBases().reversed().stream()
                .filter(listing::isVerified)
                .findFirst()
                .orElse(null);
        Set<String> keys = new HashSet<>();
        listing.segmentNames().forEach(name -> keys.add(listing.segments().formatKey(name)));
        listing.completeBases().forEach(base -> keys.addAll(bases.listPartKeys(base)));
        scrubber.recordKeys(keys);
        return listing;
    }

    /** Returns whether {@code base} is intact. */
    private boolean verifyBase(BaseBackup base, BooleanSupplier isActive) throws IOException {
        boolean isIntact = true;
        try {
            bases.verifyBackup(base, isActive);
        } catch (DamagedArchiveException damage) {
            markers.recordDamage(damage);
            isIntact = false;
        }
        inspectArchive();
        return isIntact;
    }

    private void writeBaseIfDue(BaseWriter writer) throws IOException, InterruptedException {
        if (isBaseDue()) {
            BaseBackup base = writer.writeBaseBackup();
            if (inspectArchive().listCurrentBases().stream()
                    .noneMatch(listed -> listed.id().equals(base.id()))) {
                throw new IOException("the archived log does not continue the new base backup");
            }
            LOGGER.info("archived a base backup at {}", Timestamps.formatTimestamp(base.getTimestamp()));
        }
    }

    private void deleteObsoleteObjects(BooleanSupplier isActive) throws IOException {
        ArchiveListing listing = inspectArchive();
        ArchiveRetention.deleteAbandonedParts(bases, listing);
        long minTimestamp = ArchiveRetention.computeMinTimestamp(listing, state.get(), options.retention());
        if (!(ArchiveRetention.findReplacement(listing, minTimestamp) instanceof BaseBackup replacement)) {
            return;
        }
        // The first verification of the replacement is as old as the retention.
        if (bases.listIds().stream().anyMatch(id -> id.compareTo(replacement.id()) < 0)
                && !replacement.id().equals(verifiedReplacementId)) {
            if (!verifyBase(replacement, isActive)) {
                return;
            }
            verifiedReplacementId = replacement.id();
        }
        // A concurrent listing would fail on a description that has just been deleted.
        synchronized (this) {
            ArchiveRetention.deleteObjectsBefore(store, logId, replacement);
        }
    }
}
