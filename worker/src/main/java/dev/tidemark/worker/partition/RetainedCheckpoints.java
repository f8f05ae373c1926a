package dev.tidemark.worker.partition;

import com.google.common.collect.Sets;
import dev.tidemark.core.FileSync;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps, for each log replica, the newest checkpoint that contains only entries of that replica's log. If an override continues that log
 * alone, the partition replays it from this checkpoint, whatever the lost entries have dropped or expired.
 *
 * <p>It also keeps the next checkpoint, which the log replica has yet to reach, because a slow one may never reach the current checkpoint. If
 * the replica has truncated its log past the first, the partition replays from the next one, or rolls that one back.
 *
 * <p>{@code retained-NODE} and {@code retained-NODE-next} are hard links to these manifests, and {@code ID.retained} to a run that the current manifest no longer lists.
 * Any thread may call {@link #setLogTimestampSource}, {@link #replaceManifest}, {@link #advanceTo} and {@link #linkLaggingCheckpoints}. The other methods require that the replica is closed.
 */
public final class RetainedCheckpoints {
    private static final String MANIFEST_PREFIX = "retained-";
    private static final String NEXT_SUFFIX = "-next";
    private static final String RUN_SUFFIX = ".retained";

    /** Log replicas that work reach a new checkpoint within this time. */
    private static final long ADVANCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Path directory;
    private final ReentrantLock lock = new ReentrantLock();
    private final Map<Path, Manifest> manifestsByLink = new HashMap<>();
    private final Set<Path> runLinks = new HashSet<>();
    /** Those of {@link #runLinks} that this object has created. */
    private final Map<Long, NewLink> newLinksByRunId = new ConcurrentHashMap<>();

    private Manifest current;
    private volatile Supplier<Map<Integer, Long>> logTimestampSource = Map::of;

    /** Whether some of {@link #runLinks} may be unlisted. */
    private boolean hasAdvanced;

    private record NewLink(long byteCount, long createdNanos) {}

    /** Reads the checkpoints that are retained in {@code directory}, whose manifest is {@code current}. */
    RetainedCheckpoints(Path directory, Manifest current) throws IOException {
        this.directory = directory;
        this.current = current;
        try (DirectoryStream<Path> links = Files.newDirectoryStream(directory, MANIFEST_PREFIX + "*")) {
            for (Path link : links) {
                try {
                    if (Manifest.getRecordFile(link).read() instanceof Manifest manifest) {
                        manifestsByLink.put(link, manifest);
                    }
                } catch (CorruptDataException _) {
                    Files.delete(link);
                }
            }
        }
        try (DirectoryStream<Path> links = Files.newDirectoryStream(directory, "*" + RUN_SUFFIX)) {
            links.forEach(runLinks::add);
        }
        deleteUnlistedRunLinks();
    }

    /** Returns the runs of the retained checkpoints. No new run may get one of their ids. */
    Set<Long> collectRunIds() {
        return manifestsByLink.values().stream()
                .flatMap(manifest -> manifest.collectRunIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the size of the runs that only a retained checkpoint keeps, and that it should release soon. Any thread may call it. */
    long measureReleasedBytes(RunDirectory runs) {
        return newLinksByRunId.entrySet().stream()
                .filter(link -> runs.findRun(link.getKey()) == null
                        && System.nanoTime() - link.getValue().createdNanos() < ADVANCE_TIMEOUT_NANOS)
                .mapToLong(link -> link.getValue().byteCount())
                .sum();
    }

    void setLogTimestampSource(Supplier<Map<Integer, Long>> source) {
        logTimestampSource = source;
    }

    /** Makes {@code next} the current manifest, durably. */
    void replaceManifest(Manifest next, DiskSpace space) throws IOException {
        lock.lock();
        try {
            Set<Long> removedIds = Sets.difference(current.collectRunIds(), next.collectRunIds());
            Set<Long> linkedIds = Set.copyOf(Sets.intersection(removedIds, collectRunIds()));
            for (long runId : linkedIds) {
                space.runMetadataWrite(
                        directory, () -> createMissingLink(getRunLink(runId), RunDirectory.getFile(directory, runId)));
                runLinks.add(getRunLink(runId));
            }
            Manifest.getFile(directory).write(next, space);
            current = next;
            linkedIds.forEach(runId -> newLinksByRunId.put(
                    runId, new NewLink(getRunLink(runId).toFile().length(), System.nanoTime())));
            // On a busy disk, many checkpoints can pass between two calls of advanceTo.
            advanceAllLinks(logTimestampSource.get());
        } finally {
            lock.unlock();
        }
    }

    /**
     * Advances the checkpoints of each log replica, and deletes those of a node that {@code logTimestampsByNodeId}
     * omits. It has no effect while the manifest is being replaced.
     */
    void advanceTo(Map<Integer, Long> logTimestampsByNodeId) throws IOException {
        if (!lock.tryLock()) {
            return;
        }
        try {
            Set<Path> obsoleteLinks = new HashSet<>(manifestsByLink.keySet());
            obsoleteLinks.removeAll(advanceAllLinks(logTimestampsByNodeId));
            if (hasAdvanced || !obsoleteLinks.isEmpty()) {
                hasAdvanced = false;
                deleteCheckpoints(obsoleteLinks);
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns the links of the nodes in {@code logTimestampsByNodeId}. */
    private Set<Path> advanceAllLinks(Map<Integer, Long> logTimestampsByNodeId) throws IOException {
        Set<Path> links = new HashSet<>();
        for (Map.Entry<Integer, Long> logReplica : logTimestampsByNodeId.entrySet()) {
            Path link = directory.resolve(MANIFEST_PREFIX + logReplica.getKey());
            Path nextLink = directory.resolve(link.getFileName() + NEXT_SUFFIX);
            links.addAll(List.of(link, nextLink));
            Manifest previous = manifestsByLink.get(link);
            try {
                advanceLinks(link, nextLink, logReplica.getValue());
            } catch (IOException failure) {
                // A new name can need a block of the directory. The next call tries again.
                if (!Volume.ofFileSystem(directory).isSpaceError(failure)) {
                    throw failure;
                }
            }
            hasAdvanced |= manifestsByLink.get(link) != previous;
        }
        return links;
    }

    private void advanceLinks(Path link, Path nextLink, long logTimestamp) throws IOException {
        if (manifestsByLink.get(nextLink) instanceof Manifest next && next.timestamp() <= logTimestamp) {
            if (Files.exists(nextLink)) {
                Files.move(nextLink, link, StandardCopyOption.REPLACE_EXISTING);
            }
            manifestsByLink.remove(nextLink);
            manifestsByLink.put(link, next);
        }
        Manifest retained = manifestsByLink.get(link);
        if (current.timestamp() > (retained == null ? 0 : retained.timestamp())
                && !manifestsByLink.containsKey(nextLink)) {
            Path currentLink = current.timestamp() <= logTimestamp ? link : nextLink;
            Files.deleteIfExists(currentLink);
            createMissingLink(currentLink, Manifest.getFile(directory).path());
            manifestsByLink.put(currentLink, current);
        }
    }

    /**
     * Returns by file name the checkpoints that a copy of {@code offered} must retain: that one, or earlier ones for log replicas that lag.
     * It links their runs into {@code target}. The caller must hold a pin of the run directory.
     */
    public Map<String, Manifest> linkLaggingCheckpoints(Manifest offered, Path target) throws IOException {
        lock.lock();
        try {
            Map<String, Manifest> manifestsByName = new TreeMap<>();
            manifestsByLink.forEach((link, manifest) -> {
                String name = link.getFileName().toString();
                boolean isLagging = name.endsWith(NEXT_SUFFIX)
                        || manifestsByLink.containsKey(directory.resolve(name + NEXT_SUFFIX));
                if (manifest.timestamp() >= offered.timestamp()) {
                    // The copy would replace this checkpoint before it has learned where the log replicas end.
                    manifestsByName.put(name, offered);
                } else if (isLagging && isComplete(manifest)) {
                    manifestsByName.put(name, manifest);
                }
            });
            for (Manifest manifest : manifestsByName.values()) {
                for (long runId : manifest.collectRunIds()) {
                    createMissingLink(RunDirectory.getFile(target, runId), getRunLink(runId));
                    createMissingLink(RunDirectory.getFile(target, runId), RunDirectory.getFile(directory, runId));
                }
            }
            return manifestsByName;
        } finally {
            lock.unlock();
        }
    }

    /** Returns the file in {@code directory} of a run that only retained checkpoints list. */
    public static Path getRunLink(Path directory, long runId) {
        return directory.resolve(runId + RUN_SUFFIX);
    }

    /** Stores {@code manifest} in {@code directory} under a {@code name} from {@link #linkLaggingCheckpoints}. */
    public static void writeManifest(Path directory, String name, Manifest manifest, DiskSpace space)
            throws IOException {
        // The temporary file of the write must not have the prefix of a checkpoint.
        Path copy = directory.resolve("copied-manifest");
        Manifest.getRecordFile(copy).write(manifest, space);
        space.runMetadataWrite(copy, () -> Files.move(copy, directory.resolve(name)));
        FileSync.syncPath(directory);
    }

    private boolean isComplete(Manifest manifest) {
        return manifest.collectRunIds().stream()
                .allMatch(runId ->
                        Files.exists(getRunLink(runId)) || Files.exists(RunDirectory.getFile(directory, runId)));
    }

    /** Returns the retained checkpoints whose runs all exist, newest first. */
    List<Manifest> listCompleteManifests() {
        return manifestsByLink.values().stream()
                .filter(this::isComplete)
                .sorted(Comparator.comparingLong(Manifest::timestamp).reversed())
                .toList();
    }

    /** Makes the retained {@code manifest} the current one. */
    void restoreManifest(Manifest manifest) throws IOException {
        for (long runId : manifest.collectRunIds()) {
            createMissingLink(RunDirectory.getFile(directory, runId), getRunLink(runId));
        }
        replaceManifest(manifest, new DiskSpace(Volume.ofFileSystem(directory)));
    }

    /** Deletes all checkpoints except the current one, durably. */
    void deleteAllCheckpoints() throws IOException {
        deleteCheckpoints(Set.copyOf(manifestsByLink.keySet()));
        FileSync.syncPath(directory);
    }

    private void deleteCheckpoints(Set<Path> manifestLinks) throws IOException {
        for (Path link : manifestLinks) {
            Files.deleteIfExists(link);
            manifestsByLink.remove(link);
        }
        deleteUnlistedRunLinks();
    }

    private void deleteUnlistedRunLinks() throws IOException {
        Set<Path> unlistedLinks = new HashSet<>(runLinks);
        collectRunIds().forEach(runId -> unlistedLinks.remove(getRunLink(runId)));
        for (Path link : unlistedLinks) {
            Files.deleteIfExists(link);
            runLinks.remove(link);
        }
        newLinksByRunId.keySet().removeIf(runId -> !runLinks.contains(getRunLink(runId)));
    }

    private Path getRunLink(long runId) {
        return getRunLink(directory, runId);
    }

    /** A missing {@code target} only leaves a retained checkpoint incomplete. */
    private static void createMissingLink(Path link, Path target) throws IOException {
        if (Files.notExists(link) && Files.exists(target)) {
            Files.createLink(link, target);
        }
    }
}
