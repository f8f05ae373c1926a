package dev.tidemark.worker.replication;

import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.partition.RetainedCheckpoints;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.DiskFullException;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the checkpoint of one partition from a peer into {@code directory}, on the calling thread.
 *
 * @param obsoleteDirectory holds a checkpoint that the log does not continue. It is deleted only if the copy does not fit beside it.
 */
record CheckpointDownload(
        Transport transport,
        DiskSpace space,
        int partition,
        Path directory,
        Path obsoleteDirectory,
        BooleanSupplier shouldStop,
        AtomicLong copiedBytes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointDownload.class);

    /**
     * Returns whether {@code directory} now holds a verified, durable checkpoint newer than {@code afterTimestamp}.
     *
     * @param startListener receives the timestamp of the checkpoint before its files are copied
     * @throws IOException if the local disk fails
     * @throws DiskFullException if the checkpoint does not fit
     */
    boolean tryCopy(NodeAddress peer, long afterTimestamp, LongConsumer startListener) throws IOException {
        try (RemoteCheckpoint offered = RemoteCheckpoint.tryOpen(transport, peer, partition, afterTimestamp)) {
            if (offered != null) {
                claimAndCopy(offered, startListener);
                copyRetainedCheckpoints(offered);
                return true;
            }
        } catch (CompletionException | CancellationException | CorruptDataException e) {
            LOGGER.warn("copying partition {} from {} failed: {}", partition, peer, e.getMessage());
        }
        Directories.deleteRecursively(directory);
        return false;
    }

    private void claimAndCopy(RemoteCheckpoint offered, LongConsumer startListener) throws IOException {
        if (!space.tryClaim(offered.getByteCount(), true)) {
            Directories.deleteAtomically(obsoleteDirectory, directory);
            if (!space.tryClaim(offered.getByteCount(), true)) {
                throw new DiskFullException(directory, space.getFreeBytes(), null);
            }
        }
        try {
            startListener.accept(offered.getManifest().timestamp());
            copyCheckpoint(offered);
        } finally {
            space.releaseClaim(offered.getByteCount());
        }
    }

    private void copyCheckpoint(RemoteCheckpoint offered) throws IOException {
        Directories.deleteRecursively(directory);
        space.runMetadataWrite(directory, () -> Files.createDirectories(directory));
        for (long runId : offered.getManifest().collectRunIds()) {
            copyRun(offered, runId, RunDirectory.getFile(directory, runId));
        }
        Manifest.getFile(directory).write(offered.getManifest(), space);
    }

    /** Only an override needs them, so the partition does without those that are damaged or do not fit. Opening it deletes their runs. */
    private void copyRetainedCheckpoints(RemoteCheckpoint offered) throws IOException {
        if (offered.getRetainedBytes() > 0 && !space.tryClaim(offered.getRetainedBytes(), false)) {
            LOGGER.warn("the older checkpoints of partition {}, which force-rejoin may need, do not fit", partition);
            return;
        }
        try {
            Set<Long> copiedIds = new HashSet<>(offered.getManifest().collectRunIds());
            for (Map.Entry<String, Manifest> retained :
                    offered.getRetainedManifests().entrySet()) {
                for (long runId : retained.getValue().collectRunIds()) {
                    if (copiedIds.add(runId)) {
                        copyRun(offered, runId, RetainedCheckpoints.getRunLink(directory, runId));
                    }
                }
                RetainedCheckpoints.writeManifest(directory, retained.getKey(), retained.getValue(), space);
            }
        } catch (CorruptDataException | DiskFullException e) {
            LOGGER.warn("cannot copy the older checkpoints of partition {}: {}", partition, e.getMessage());
        } finally {
            space.releaseClaim(offered.getRetainedBytes());
        }
    }

    private void copyRun(RemoteCheckpoint offered, long runId, Path file) throws IOException {
        space.runMetadataWrite(file, () -> Files.createFile(file));
        try (OutputStream output = Files.newOutputStream(file)) {
            offered.readRun(runId, part -> {
                if (shouldStop.getAsBoolean()) {
                    throw new CancellationException("the replica is stopping");
                }
                space.runWrite(directory, part.getLength(), () -> output.write(part.getArray()));
                copiedBytes.addAndGet(part.getLength());
            });
        }
        try {
            Run.verifyAndSync(runId, file, space);
        } catch (CorruptDataException e) {
            offered.requestVerification(runId);
            throw e;
        }
    }
}
