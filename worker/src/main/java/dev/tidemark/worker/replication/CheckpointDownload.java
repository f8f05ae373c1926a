package dev.tidemark.worker.replication;

import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.DiskFullException;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
            copyRun(offered, runId);
            try {
                Run.verifyAndSync(runId, RunDirectory.getFile(directory, runId), space);
            } catch (CorruptDataException e) {
                offered.requestVerification(runId);
                throw e;
            }
        }
        Manifest.getFile(directory).write(offered.getManifest(), space);
    }

    private void copyRun(RemoteCheckpoint offered, long runId) throws IOException {
        Path file = RunDirectory.getFile(directory, runId);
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
    }
}
