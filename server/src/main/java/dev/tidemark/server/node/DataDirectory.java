package dev.tidemark.server.node;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.VersionRange;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.support.AtomicFiles;
import dev.tidemark.server.support.FilePermissions;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.worker.replication.UnidentifiedReplicas;
import dev.tidemark.worker.replication.UnidentifiedReplicas.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's locked data directory. An identity file ties it to one node of one cluster. */
final class DataDirectory implements AutoCloseable {
    static final String LOG_DIRECTORY_NAME = "log";
    static final String WORKER_DIRECTORY_NAME = "worker";
    static final String REMEDY =
            "keep it, because it may be the only copy, and set 'data-dir' to a new directory to join without it";

    private static final String WORKER_REMEDY =
            "move it elsewhere, and the node will copy its partitions from the cluster";
    private static final String LOG_ID_FILE_NAME = "log-id";
    private static final String VERSION_FILE_NAME = "cluster-version";
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);
    private static final String CHECKSUM_PREFIX = "crc32c=";

    private final Path path;
    private final ProcessLock lock;
    private @Nullable String checkedLogId;
    private int storedClusterVersion;

    /** Whether the worker's directory existed without a log id, as in 0.3.0, and has not been compared with the cluster yet. */
    private boolean hasUnverifiedWorkerData;

    /** An operation on the worker's files. */
    interface FileTask<T> {
        T run() throws IOException;
    }

    private DataDirectory(Path path, ProcessLock lock) {
        this.path = path;
        this.lock = lock;
    }

    static DataDirectory open(NodeConfig config) throws IOException {
        FilePermissions.createPrivateDirectory(config.dataDirectory());
        DataDirectory directory = new DataDirectory(
                config.dataDirectory(),
                ProcessLock.acquire(config.dataDirectory().resolve(ProcessLock.DIRECTORY_LOCK_NAME), LOCK_TIMEOUT));
        try {
            directory.checkClusterVersion();
            directory.checkIdentity(config);
            directory.checkWorkerLogId();
            directory.restrictSubdirectories();
        } catch (IOException | RuntimeException failure) {
            directory.close();
            throw failure;
        }
        return directory;
    }

    Path getLogDirectory() {
        return path.resolve(LOG_DIRECTORY_NAME);
    }

    Path getWorkerDirectory() {
        return path.resolve(WORKER_DIRECTORY_NAME);
    }

    /** Returns {@link #getWorkerDirectory}, which then exists and is tied to the log if that is known. */
    synchronized Path prepareWorkerDirectory() throws IOException {
        Files.createDirectories(getWorkerDirectory());
        String logId = findLogId();
        if (logId != null) {
            storeLogId(logId);
        }
        return getWorkerDirectory();
    }

    /**
     * Records the id of the log that the data derives from, and fails if it derives from another. That happens when all
     * log replicas have lost their disks: the new log is empty, and rows from the old one must not reappear in it.
     */
    synchronized void checkLogId(String logId) {
        if (logId.equals(checkedLogId)) {
            return;
        }
        try {
            String stored = findLogId();
            if (stored != null && !stored.equals(logId)) {
                throw new OperatorException(
                        "setting 'data-dir' = '%s' holds data from the log %s, but the log replicas have founded the new log"
                                + " %s; restore their disks. If they are lost, %s",
                        path, stored, logId, REMEDY);
            }
            storeLogId(logId);
            checkedLogId = logId;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Makes an earlier release refuse this directory before it reads any other file. After a failure, the next call tries again. */
    synchronized void recordClusterVersion(int version) {
        if (version > storedClusterVersion) {
            try {
                AtomicFiles.write(path.resolve(VERSION_FILE_NAME), appendChecksum(version + "\n"));
                storedClusterVersion = version;
            } catch (IOException failure) {
                LOGGER.debug("cannot store the cluster version {}", version, failure);
            }
        }
    }

    private void checkClusterVersion() throws IOException {
        String stored = readVerified(path.resolve(VERSION_FILE_NAME));
        storedClusterVersion = stored == null ? 0 : Integer.parseInt(stored.strip());
        if (storedClusterVersion > VersionRange.SUPPORTED.max()) {
            throw new OperatorException(
                    "setting 'data-dir' = '%s' holds data of cluster version %d, but this release supports only %s; install a later release",
                    path, storedClusterVersion, VersionRange.SUPPORTED);
        }
    }

    synchronized boolean isWorkerDirectoryVerified() {
        return !hasUnverifiedWorkerData;
    }

    /**
     * Ties a worker's directory that has no log id to the log of {@link #checkLogId}, and fails if its {@code stored} topology or its
     * checkpoints cannot be this cluster's. Returns false while {@code current} has no partitions to compare, or the log does not answer.
     *
     * @param originProbe see {@link UnidentifiedReplicas#probeOrigin}
     * @param replicaMover see {@link UnidentifiedReplicas#moveToSubdirectory}
     */
    synchronized boolean verifyWorkerDirectory(
            Topology stored,
            Topology current,
            NodeConfig config,
            FileTask<Origin> originProbe,
            FileTask<Path> replicaMover) {
        if (!hasUnverifiedWorkerData) {
            return true;
        }
        if (stored.getPartitionCount() > 0) {
            if (current.getPartitionCount() == 0) {
                return false;
            }
            Topology.Node storedNode = stored.nodes().get(config.id());
            if (stored.getPartitionCount() != current.getPartitionCount()
                    || (storedNode != null && !storedNode.address().equals(config.address()))) {
                throw createWorkerRefusal(stored);
            }
        }
        try {
            Origin origin = originProbe.run();
            if (origin == Origin.NO_ANSWER) {
                return false;
            }
            if (origin == Origin.OTHER_LOG || (origin == Origin.UNKNOWN && !mayPrecede(stored, current))) {
                throw createWorkerRefusal(stored);
            }
            if (origin == Origin.UNKNOWN) {
                Path target = replicaMover.run();
                LOGGER.warn(
                        "the worker's files have no log id and the log does not continue them, so they were moved to {}; delete them unless they are another cluster's",
                        target);
            }
            hasUnverifiedWorkerData = false;
            storeLogId(Objects.requireNonNull(checkedLogId));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return true;
    }

    /** A cluster gives each topology a higher version, and never removes a node or changes its address. */
    private static boolean mayPrecede(Topology stored, Topology current) {
        return stored.equals(current)
                || (stored.version() < current.version()
                        && stored.nodes().values().stream()
                                .allMatch(node -> current.nodes().get(node.id()) instanceof Topology.Node known
                                        && known.address().equals(node.address())));
    }

    private OperatorException createWorkerRefusal(Topology stored) {
        return new OperatorException(
                "%s holds data from another cluster, which has %d partitions and the nodes %s; %s",
                getWorkerDirectory(),
                stored.getPartitionCount(),
                stored.nodes().values().stream().map(Topology.Node::address).toList(),
                WORKER_REMEDY);
    }

    /** Returns the id that {@link #checkLogId} recorded, or null. */
    @Nullable
    String findLogId() throws IOException {
        String stored = readLogId(path);
        return stored != null ? stored : readLogId(getWorkerDirectory());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    /** The worker's directory has its own copy of the id, because it may be another disk. */
    private void checkWorkerLogId() throws IOException {
        String workerLogId = readLogId(getWorkerDirectory());
        hasUnverifiedWorkerData = workerLogId == null && Files.exists(getWorkerDirectory());
        if (workerLogId != null && !workerLogId.equals(findLogId())) {
            throw new OperatorException(
                    "%s holds data from another cluster's log %s, but this node follows the log %s; %s",
                    getWorkerDirectory(), workerLogId, Objects.requireNonNull(findLogId()), WORKER_REMEDY);
        }
    }

    private void storeLogId(String logId) throws IOException {
        for (Path directory : hasUnverifiedWorkerData ? List.of(path) : List.of(path, getWorkerDirectory())) {
            if (Files.exists(directory) && readLogId(directory) == null) {
                AtomicFiles.write(directory.resolve(LOG_ID_FILE_NAME), appendChecksum(logId + "\n"));
            }
        }
    }

    /** Either may be a link to another disk, which the mode of this directory does not protect. */
    private void restrictSubdirectories() throws IOException {
        for (Path subdirectory : List.of(getLogDirectory(), getWorkerDirectory())) {
            if (Files.exists(subdirectory)) {
                FilePermissions.createPrivateDirectory(subdirectory.toRealPath());
            }
        }
    }

    /** The identity is stored twice, so that damage to one copy loses nothing. */
    private void checkIdentity(NodeConfig config) throws IOException {
        String expected = "format=%d\ncluster-name=%s\nid=%d\naddress=%s\n"
                .formatted(FORMAT_VERSION, config.clusterName(), config.id(), config.address());
        List<Path> copies = List.of(path.resolve("identity"), path.resolve("identity.copy"));
        List<Path> invalidCopies = new ArrayList<>();
        for (Path copy : copies) {
            String stored = readVerified(copy);
            if (stored == null) {
                invalidCopies.add(copy);
            } else if (!stored.equals(expected)) {
                throw new OperatorException(
                        "setting 'data-dir' = '%s' holds the data of [%s], but this node is [%s]; correct the settings or"
                                + " set 'data-dir' to a new directory",
                        path,
                        stored.strip().replace("\n", ", "),
                        expected.strip().replace("\n", ", "));
            }
        }
        if (invalidCopies.equals(copies)) {
            adoptUnidentifiedData(Stream.concat(copies.stream(), Stream.of(path.resolve(LOG_ID_FILE_NAME)))
                    .anyMatch(Files::exists));
        }
        for (Path copy : invalidCopies) {
            AtomicFiles.write(copy, appendChecksum(expected));
        }
    }

    /**
     * The log checks its own files against its peers, and the log id does so for the worker's files. Without that id the
     * worker's files could be another cluster's, so they are set aside and the worker copies its partitions again.
     */
    private void adoptUnidentifiedData(boolean wasInitialized) throws IOException {
        boolean hasWorkerData = hasFiles(getWorkerDirectory());
        if (!wasInitialized && (hasWorkerData || hasFiles(getLogDirectory()))) {
            throw new OperatorException("setting 'data-dir' = '%s' holds data but no identity file; %s", path, REMEDY);
        }
        if (hasWorkerData && findLogId() == null) {
            Path target = Files.createTempDirectory(path, "worker-unidentified-");
            Files.move(getWorkerDirectory(), target, StandardCopyOption.ATOMIC_MOVE);
            LOGGER.warn(
                    "the identity files are damaged, so the worker's files were moved to {}; keep them until you have checked that the cluster has its data",
                    target);
        }
    }

    /** A link to a new disk, or its mount point, has none. */
    private static boolean hasFiles(Path directory) throws IOException {
        return Files.exists(directory)
                && MoreFiles.listFiles(directory).stream().anyMatch(file -> !file.endsWith("lost+found"));
    }

    private static @Nullable String readLogId(Path directory) throws IOException {
        String stored = readVerified(directory.resolve(LOG_ID_FILE_NAME));
        return stored == null ? null : stored.strip();
    }

    private static @Nullable String readVerified(Path file) throws IOException {
        if (!Files.exists(file)) {
            return null;
        }
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        String contents = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM_PREFIX)));
        return text.equals(appendChecksum(contents)) ? contents : null;
    }

    private static String appendChecksum(String contents) {
        return contents + CHECKSUM_PREFIX + Hashing.crc32c().hashString(contents, StandardCharsets.UTF_8) + "\n";
    }
}
