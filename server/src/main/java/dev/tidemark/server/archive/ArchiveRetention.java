package dev.tidemark.server.archive;

import dev.tidemark.commit.cluster.ClusterState;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides which objects no restore within the retention needs, and deletes them. */
final class ArchiveRetention {
    private ArchiveRetention() {}

    /**
     * Returns the oldest timestamp that must stay restorable. Its age reaches {@code retention} both in timestamps and in serving time, of which each
     * base backup has a sample, so neither an outage nor a jump of the clock consumes the retention.
     */
    static long computeMinTimestamp(ArchiveListing listing, ClusterState state, Duration retention) {
        long maxServedMillis = state.servedMillis() - retention.toMillis();
        long servedTimestamp = listing.listContinuedBases().stream()
                .map(BaseBackup::state)
                .filter(start -> start.servedMillis() <= maxServedMillis)
                .mapToLong(start ->
                        start.lastTimestamp() + TimeUnit.MILLISECONDS.toMicros(maxServedMillis - start.servedMillis()))
                .max()
                .orElse(0);
        return Math.min(servedTimestamp, state.lastTimestamp() - TimeUnit.MICROSECONDS.convert(retention));
    }

    /** Returns the newest verified base backup that replaces all earlier objects from {@code minTimestamp} on, or null. */
    static @Nullable BaseBackup findReplacement(ArchiveListing listing, long minTimestamp) {
        return listing.listContinuedBases().reversed().stream()
                .filter(base -> listing.isVerified(base) && base.getTimestamp() <= minTimestamp)
                .findFirst()
                .orElse(null);
    }

    static void deleteObjectsBefore(ObjectStore store, String logId, BaseBackup replacement) throws IOException {
        long startTimestamp = replacement.state().lastTimestamp();
        new BaseBackups(store, logId).deleteBackups(id -> id.compareTo(replacement.id()) < 0);
        new LogSegments(store, logId).deleteSegmentsBefore(startTimestamp);
        new ClockSamples(store, logId).deleteSamplesBefore(startTimestamp);
        new DamageMarkers(store, logId).deleteObsoleteMarkers();
    }

    /** Parts without a description were abandoned, if a later backup is verified. */
    static void deleteAbandonedParts(BaseBackups bases, ArchiveListing listing) throws IOException {
        String newestId = listing.listContinuedBases().stream()
                .filter(listing::isVerified)
                .map(BaseBackup::id)
                .max(Comparator.naturalOrder())
                .orElse("");
        Set<String> describedIds = Set.copyOf(bases.listIds());
        bases.deleteBackups(id -> !describedIds.contains(id) && id.compareTo(newestId) < 0);
    }
}
