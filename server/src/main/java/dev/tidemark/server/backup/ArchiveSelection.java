package dev.tidemark.server.backup;

import com.google.common.primitives.Longs;
import dev.tidemark.server.admin.ClusterTarget;
import dev.tidemark.server.archive.ArchiveListing;
import dev.tidemark.server.archive.ArchiveLocation;
import dev.tidemark.server.archive.ArchiveOptions;
import dev.tidemark.server.archive.ArchivedRange;
import dev.tidemark.server.archive.BaseBackups;
import dev.tidemark.server.archive.ClockSamples;
import dev.tidemark.server.archive.ObjectStore;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select an archive, and one cluster's log in it. */
final class ArchiveSelection {
    static final String LATEST = "latest";

    @Option(
            names = "--archive",
            paramLabel = "LOCATION",
            description = "A directory, or http[s]://HOST/BUCKET[/PREFIX] (default: the cluster's setting).")
    private @Nullable String location;

    @Option(names = "--archive-credentials", paramLabel = "FILE", description = "The keys for a bucket.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--log-id",
            paramLabel = "ID",
            description = "Which cluster to restore, if several share the archive; see 'backup list'.")
    private @Nullable String logId;

    boolean hasOptions() {
        return location != null || credentialsFile != null || logId != null;
    }

    String describeArchive(ClusterTarget target) throws IOException {
        try (ObjectStore store = findLocation(target).openStore()) {
            return describeLogs(listLogs(store, null));
        }
    }

    /** Writes the state at {@code time} as a backup to {@code file}. It ignores the log {@code ownLogId}, which a new cluster has started to archive. */
    BackupFile.Summary writeBackup(
            ClusterTarget target, String time, @Nullable String ownLogId, Path workDirectory, Path file)
            throws IOException {
        Long requestedTimestamp = time.equals(LATEST) ? null : Timestamps.parseTimestamp(time);
        try (ObjectStore store = findLocation(target).openStore()) {
            Map<String, ArchiveListing> logs = listLogs(store, ownLogId);
            if (logs.size() > 1) {
                throw new OperatorException(
                        "the archive holds several clusters; choose one with --log-id\n%s", describeLogs(logs));
            }
            String sourceLogId = logs.keySet().iterator().next();
            ArchiveListing listing = logs.values().iterator().next();
            long timestamp = requestedTimestamp != null ? requestedTimestamp : listing.getLastTimestamp();
            if (requestedTimestamp != null && Longs.tryParse(time) == null) {
                timestamp = new ClockSamples(store, sourceLogId)
                        .convertTime(timestamp, listing, ArchiveSelection::printWarning);
            }
            if (listing.findRange(timestamp, ArchiveSelection::printWarning) instanceof ArchivedRange range) {
                System.err.println("rebuilding the state at " + Timestamps.formatTimestamp(timestamp));
                return ArchiveReplay.writeBackup(
                        new BaseBackups(store, sourceLogId), range, timestamp, workDirectory, file);
            }
            throw new OperatorException(
                    "the archive cannot restore %s; choose a time in a restorable range\n%s",
                    Timestamps.formatTimestamp(timestamp), describeLogs(logs));
        }
    }

    private ArchiveLocation findLocation(ClusterTarget target) {
        if (location instanceof String text) {
            try {
                return ArchiveLocation.parse(text, () -> Path.of(text).toAbsolutePath(), credentialsFile);
            } catch (IllegalArgumentException invalid) {
                throw new OperatorException("--archive %s %s", text, invalid.getMessage());
            }
        }
        if (credentialsFile == null && target.loadAnyConfig().archive() instanceof ArchiveOptions options) {
            return options.location();
        }
        throw new OperatorException("name the archive with --archive");
    }

    /** Returns the listing of at least one log, by its id. */
    private Map<String, ArchiveListing> listLogs(ObjectStore store, @Nullable String ignoredLogId) throws IOException {
        Map<String, ArchiveListing> logs = new LinkedHashMap<>();
        for (String id : store.listNames("", "")) {
            if (id.matches("[\\p{XDigit}-]+") && !id.equals(ignoredLogId) && (logId == null || id.equals(logId))) {
                logs.put(id, ArchiveListing.readListing(store, id));
            }
        }
        logs.values().removeIf(listing -> listing.ranges().isEmpty());
        if (logs.isEmpty()) {
            throw new OperatorException(
                    "the archive holds no log %s",
                    logId != null ? logId : ignoredLogId != null ? "of another cluster" : "yet");
        }
        return logs;
    }

    private static String describeLogs(Map<String, ArchiveListing> logs) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Map.Entry<String, ArchiveListing> log : logs.entrySet()) {
            lines.add("log " + log.getKey());
            log.getValue().describeRanges().forEach(line -> lines.add("  " + line));
        }
        return String.join("\n", lines);
    }

    private static void printWarning(String warning) {
        System.err.println("warning: " + warning);
    }
}
