package dev.tidemark.server.archive;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Deletes the objects that no restore within the retention needs. */
final class ArchiveRetention {
    private ArchiveRetention() {}

    /** Keeps everything that {@code ranges} need from {@code minTimestamp} on, and always their newest base backup. */
    static void deleteObsoleteObjects(ObjectStore store, String logId, List<ArchivedRange> ranges, long minTimestamp)
            throws IOException {
        List<BaseBackup> usable = ranges.stream()
                .flatMap(range -> range.bases().stream())
                .sorted(Comparator.comparing(BaseBackup::id))
                .toList();
        if (usable.isEmpty()) {
            return;
        }
        BaseBackup oldestNeeded = usable.reversed().stream()
                .filter(base -> base.getTimestamp() <= minTimestamp)
                .findFirst()
                .orElse(null);
        BaseBackups bases = new BaseBackups(store, logId);
        Set<String> describedIds = Set.copyOf(bases.listIds());
        // Parts without a description were abandoned, if a later backup is complete.
        bases.deleteBackups(id -> (oldestNeeded != null && id.compareTo(oldestNeeded.id()) < 0)
                || (!describedIds.contains(id) && id.compareTo(usable.getLast().id()) < 0));
        if (oldestNeeded != null) {
            new LogSegments(store, logId)
                    .deleteSegmentsBefore(oldestNeeded.state().lastTimestamp());
        }
    }
}
