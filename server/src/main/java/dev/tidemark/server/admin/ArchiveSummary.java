package dev.tidemark.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.server.support.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The {@link ArchiveStatus} in the output of {@code cluster status}, with null for what is absent. */
record ArchiveSummary(
        @JsonProperty("restorable_since") @Nullable Long restorableSince,
        @JsonProperty("archived_timestamp") @Nullable Long archivedTimestamp,
        @JsonProperty("lag_seconds") @Nullable Long lagSeconds,
        @JsonProperty("gap_timestamp") @Nullable Long gapTimestamp,
        @Nullable String failure) {
    private static final long MAX_LAG_SECONDS = 30;

    /** Returns null if the cluster has no archive. */
    static @Nullable ArchiveSummary create(ClusterReport report) {
        if (!(report.archive() instanceof ArchiveStatus status)) {
            return null;
        }
        return new ArchiveSummary(
                convertZeroToNull(status.restorableSince()),
                convertZeroToNull(status.archivedTimestamp()),
                status.archivedTimestamp() == 0
                        ? null
                        : TimeUnit.MICROSECONDS.toSeconds(
                                Math.max(0, report.lastTimestamp() - status.archivedTimestamp())),
                convertZeroToNull(status.gapTimestamp()),
                status.failure().isEmpty() ? null : status.failure());
    }

    String formatText() {
        return restorableSince == null || archivedTimestamp == null
                ? ""
                : "archive: restorable from %s to %s\n"
                        .formatted(
                                Timestamps.formatTimestamp(restorableSince),
                                Timestamps.formatTimestamp(archivedTimestamp));
    }

    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (failure != null) {
            warnings.add(failure);
        }
        if (lagSeconds != null && lagSeconds > MAX_LAG_SECONDS) {
            warnings.add("the archive is %d s behind the log".formatted(lagSeconds));
        }
        if (gapTimestamp != null) {
            warnings.add("the archive has a gap at %s; see 'tidemark backup list'"
                    .formatted(Timestamps.formatTimestamp(gapTimestamp)));
        }
        if (restorableSince == null) {
            warnings.add("the archive cannot restore the present until it has a base backup");
        }
        return warnings;
    }

    private static @Nullable Long convertZeroToNull(long timestamp) {
        return timestamp == 0 ? null : timestamp;
    }
}
