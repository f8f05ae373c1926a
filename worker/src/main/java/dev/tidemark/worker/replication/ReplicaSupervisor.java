package dev.tidemark.worker.replication;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.FailStop;
import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.worker.partition.CheckpointRollback;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.DiskFullException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one partition through its life cycle on a thread of its own: open the local checkpoint, replay the log, serve,
 * and start over from a peer's checkpoint if the data is corrupt or the log has been truncated past it. A replica that
 * fills the disk starts over from its own checkpoint.
 */
public final class ReplicaSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final String DIRECTORY_PREFIX = "partition-";
    private static final long COPY_RETRY_DELAY_MILLIS = 250;
    private static final long MIN_SPACE_RETRY_DELAY_MILLIS = 250;
    private static final long MAX_SPACE_RETRY_DELAY_MILLIS = 4_000;

    private final int partition;
    private final ReplicaContext context;
    private final Path directory;
    private final Path incomingDirectory;
    /** Damaged data is kept here until the partition is served again, in case no other copy exists. */
    private final Path corruptDirectory;

    private final Thread thread;
    private final CompletableFuture<StopMode> stopRequest = new CompletableFuture<>();
    private final AtomicLong copiedBytes = new AtomicLong();
    private volatile Phase phase = new Phase(PartitionStatus.State.CATCHING_UP, null, 0);

    private volatile boolean hasRunOutOfSpace;
    /** The timestamp of the checkpoint when the replica last ran out of disk space. */
    private volatile long outOfSpaceTimestamp;

    private long spaceRetryDelayMillis;

    /** What happens to the data of a replica when it stops. */
    public enum StopMode {
        KEEP_DATA,
        DELETE_DATA
    }

    private record Phase(
            PartitionStatus.State state, @Nullable PartitionReplica replica, long copiedTimestamp) {}

    /** Starts the thread. */
    public ReplicaSupervisor(int partition, ReplicaContext context) {
        this.partition = partition;
        this.context = context;
        this.directory = context.directory().resolve(DIRECTORY_PREFIX + partition);
        this.incomingDirectory = context.directory().resolve(DIRECTORY_PREFIX + partition + ".incoming");
        this.corruptDirectory = context.directory().resolve(DIRECTORY_PREFIX + partition + ".corrupt");
        this.thread = Thread.ofPlatform()
                .name("worker-partition-" + partition)
                .daemon()
                .start(this::run);
    }

    public static boolean hasData(Path workerDirectory, int partition) {
        return listDirectories(workerDirectory, partition).stream().anyMatch(Files::exists);
    }

    private static List<Path> listDirectories(Path workerDirectory, int partition) {
        return Stream.of("", ".incoming", ".corrupt")
                .map(suffix -> workerDirectory.resolve(DIRECTORY_PREFIX + partition + suffix))
                .toList();
    }

    /** Returns the newest timestamp of the checkpoints in {@code workerDirectory}, or 0. */
    public static long readNewestTimestamp(Path workerDirectory) throws IOException {
        long timestamp = 0;
        for (Path directory : MoreFiles.listFiles(workerDirectory)) {
            try {
                if (directory.getFileName().toString().matches(DIRECTORY_PREFIX + "\\d+")
                        && Manifest.getFile(directory).read() instanceof Manifest manifest) {
                    timestamp = Math.max(timestamp, manifest.timestamp());
                }
            } catch (CorruptDataException _) {
                // Such a replica is never read.
            }
        }
        return timestamp;
    }

    public @Nullable PartitionReplica findOpenReplica() {
        return phase.replica();
    }

    public @Nullable PartitionReplica findServingReplica() {
        Phase current = phase;
        return current.state() == PartitionStatus.State.SERVING ? current.replica() : null;
    }

    /** A replica that is about to be deleted reports no data. */
    public PartitionStatus getStatus(long topologyVersion) {
        if (stopRequest.getNow(StopMode.KEEP_DATA) == StopMode.DELETE_DATA) {
            return new PartitionStatus(partition, PartitionStatus.State.COPYING, 0, 0, topologyVersion);
        }
        Phase current = phase;
        PartitionReplica replica = current.replica();
        if (replica == null) {
            return new PartitionStatus(
                    partition,
                    current.state(),
                    current.copiedTimestamp(),
                    0,
                    topologyVersion,
                    copiedBytes.get(),
                    List.of());
        }
        long durableTimestamp = replica.getDurableManifest().timestamp();
        return new PartitionStatus(
                partition,
                current.state(),
                replica.getAppliedTimestamp(),
                durableTimestamp,
                topologyVersion,
                0,
                replica.listStaleCommits());
    }

    /** Returns whether the replica has run out of disk space, and has neither served with a later checkpoint nor started a copy since. */
    public boolean isOutOfSpace() {
        return hasRunOutOfSpace
                && !(findServingReplica() instanceof PartitionReplica replica
                        && replica.getDurableManifest().timestamp() > outOfSpaceTimestamp);
    }

    /** Asks the thread to stop, and returns at once. */
    public void requestStop(StopMode mode) {
        stopRequest.complete(mode);
    }

    public boolean isStopped() {
        return !thread.isAlive();
    }

    public void awaitStop() {
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void run() {
        try {
            Directories.deleteRecursively(incomingDirectory);
            while (!stopRequest.isDone()) {
                try {
                    runReplica();
                } catch (CorruptDataException e) {
                    LOGGER.error(
                            "partition {} will be recovered from the log or a peer: {}", partition, e.getMessage());
                    Directories.replaceDirectory(directory, corruptDirectory);
                } catch (DiskFullException e) {
                    Directories.deleteRecursively(incomingDirectory);
                    waitForSpace(e.getMessage(), 0);
                }
            }
            if (stopRequest.join() == StopMode.DELETE_DATA) {
                for (Path path : listDirectories(context.directory(), partition)) {
                    Directories.deleteRecursively(path);
                }
            }
        } catch (Throwable e) {
            FailStop.halt("the replica of partition " + partition + " failed", e);
        }
    }

    /** Returns when the supervisor must stop, or has tried to replace a replica that the log has left behind. */
    private void runReplica() throws IOException, InterruptedException {
        PartitionReplica replica = PartitionReplica.open(partition, directory, context.pools());
        // A manifest of release 0.5.0 has the whole catalog, which may be far larger than its limit.
        context.follower()
                .getReplayAdmission()
                .recordControlBytes(Manifest.getFile(directory).path().toFile().length());
        LogReplay replay = new LogReplay(context.feed(), context.applier(), context.follower());
        LogFeed.Batch refusal;
        try (replica) {
            phase = new Phase(PartitionStatus.State.CATCHING_UP, replica, 0);
            BooleanSupplier shouldStop =
                    () -> stopRequest.isDone() || replica.getFailure().isDone();
            refusal = replay.catchUp(replica, shouldStop);
            if (refusal == null && !shouldStop.getAsBoolean()) {
                serveReads(replica);
            }
            phase = new Phase(PartitionStatus.State.COPYING, null, 0);
            if (replica.getFailure().isDone() && !replica.isOutOfSpace()) {
                throw new CorruptDataException(directory, replica.getFailure().join());
            }
            if (stopRequest.getNow(StopMode.DELETE_DATA) == StopMode.KEEP_DATA && !replica.isOutOfSpace()) {
                replica.writeCheckpoint();
            }
        }
        if (replica.isOutOfSpace()) {
            PartitionReplica.deleteUnlistedRuns(directory);
            waitForSpace(
                    replica.getFailure().join(), replica.getDurableManifest().timestamp());
        } else if (refusal instanceof LogFeed.Batch.Diverged(long _, Bytes state)) {
            rollBackCheckpoint(ClusterState.decode(state), replay);
        } else if (!stopRequest.isDone() && !copyCheckpoint(replica.getAppliedTimestamp())) {
            Thread.sleep(COPY_RETRY_DELAY_MILLIS);
        }
    }

    private void waitForSpace(@Nullable String reason, long checkpointTimestamp) {
        if (!hasRunOutOfSpace || checkpointTimestamp > outOfSpaceTimestamp) {
            LOGGER.warn("partition {} does not serve until there is disk space: {}", partition, reason);
            spaceRetryDelayMillis = MIN_SPACE_RETRY_DELAY_MILLIS;
        }
        outOfSpaceTimestamp = checkpointTimestamp;
        hasRunOutOfSpace = true;
        stopRequest
                .copy()
                .completeOnTimeout(StopMode.KEEP_DATA, spaceRetryDelayMillis, TimeUnit.MILLISECONDS)
                .join();
        spaceRetryDelayMillis = Math.min(2 * spaceRetryDelayMillis, MAX_SPACE_RETRY_DELAY_MILLIS);
    }

    private void rollBackCheckpoint(ClusterState survivingState, LogReplay replay) throws IOException {
        LOGGER.warn(
                "partition {} discards its changes after timestamp {}, which the log has lost",
                partition,
                survivingState.lastTimestamp());
        String obstacle;
        try {
            obstacle = CheckpointRollback.tryRollBack(
                    directory,
                    survivingState,
                    timestamp -> replay.findRefusal(timestamp, survivingState.getOverrideTerm(), stopRequest::isDone)
                            == null);
        } catch (CancellationException _) {
            return;
        }
        if (obstacle != null) {
            Path target = Files.createTempDirectory(context.directory(), DIRECTORY_PREFIX + partition + ".diverged-");
            Directories.replaceDirectory(directory, target);
            LOGGER.error(
                    "partition {} cannot return to the end of the surviving log, because {}. Its files are kept in {}. If neither the log"
                            + " nor another replica can supply it, restore a backup into a new cluster",
                    partition,
                    obstacle,
                    target);
        }
    }

    private void serveReads(PartitionReplica replica) throws IOException {
        CompletableFuture<Boolean> truncated = new CompletableFuture<>();
        // The replica that this one replaces stays until a recent checkpoint exists here.
        replica.requestCheckpoint();
        context.follower().addReplica(replica, () -> truncated.complete(true));
        phase = new Phase(PartitionStatus.State.SERVING, replica, 0);
        LOGGER.info("partition {} is serving from timestamp {}", partition, replica.getAppliedTimestamp());
        Directories.deleteRecursively(corruptDirectory);
        CompletableFuture.anyOf(truncated, replica.getFailure(), stopRequest).join();
        phase = new Phase(PartitionStatus.State.CATCHING_UP, replica, 0);
        context.follower().removeReplica(replica);
    }

    /** The checkpoint fits, so the log must now be retained for it. */
    private void recordCopyStart(long timestamp) {
        phase = new Phase(PartitionStatus.State.COPYING, null, timestamp);
        hasRunOutOfSpace = false;
    }

    /** The local checkpoint stays until its replacement is complete, if both fit. */
    private boolean copyCheckpoint(long afterTimestamp) throws IOException {
        var download = new CheckpointDownload(
                context.transport(),
                context.pools().getDiskSpace(),
                partition,
                incomingDirectory,
                directory,
                stopRequest::isDone,
                copiedBytes);
        List<NodeAddress> peers = new ArrayList<>(context.peerLookup().apply(partition));
        Collections.shuffle(peers);
        for (NodeAddress peer : peers) {
            if (download.tryCopy(peer, afterTimestamp, this::recordCopyStart)) {
                Directories.replaceDirectory(incomingDirectory, directory);
                LOGGER.info("partition {} was copied from {}", partition, peer);
                return true;
            }
        }
        return false;
    }
}
