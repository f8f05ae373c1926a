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
    private static final long OPEN_TIMEOUT_MILLIS = 2_000;
    private static final long READ_TIMEOUT_MILLIS = 10_000;

    /**
     * Returns whether {@code directory} now holds a verified, durable checkpoint newer than {@code afterTimestamp}.
     *
     * @param startListener receives the timestamp of the checkpoint before its files are copied
     * @throws IOException if the local disk fails
     * @throws DiskFullException if the checkpoint does not fit
     */
    boolean tryCopy(NodeAddress peer, long afterTimestamp, LongConsumer startListener) throws IOException {
        try {
            var request = new CheckpointProtocol.OpenRequest(partition, afterTimestamp);
            switch (transport
                    .call(peer, CheckpointProtocol.OPEN, request, OPEN_TIMEOUT_MILLIS)
                    .join()) {
                case CheckpointProtocol.Refused refused ->
                    LOGGER.debug("{} has no checkpoint of partition {}: {}", peer, partition, refused.reason());
                case CheckpointProtocol.Offered offered -> {
                    try {
                        claimAndCopy(peer, offered, startListener);
                    } finally {
                        transport.call(peer, CheckpointProtocol.CLOSE, offered.lease(), OPEN_TIMEOUT_MILLIS);
                    }
                    return true;
                }
            }
        } catch (CompletionException | CancellationException | CorruptDataException e) {
            LOGGER.warn("copying partition {} from {} failed: {}", partition, peer, e.getMessage());
        }
        Directories.deleteRecursively(directory);
        return false;
    }

    private void claimAndCopy(NodeAddress peer, CheckpointProtocol.Offered offered, LongConsumer startListener)
            throws IOException {
        if (!space.tryClaim(offered.byteCount(), true)) {
            Directories.deleteAtomically(obsoleteDirectory, directory);
            if (!space.tryClaim(offered.byteCount(), true)) {
                throw new DiskFullException(directory, space.getFreeBytes(), null);
            }
        }
        try {
            startListener.accept(offered.manifest().timestamp());
            copyCheckpoint(peer, offered);
        } finally {
            space.releaseClaim(offered.byteCount());
        }
    }

    private void copyCheckpoint(NodeAddress peer, CheckpointProtocol.Offered offered) throws IOException {
        Directories.deleteRecursively(directory);
        space.runMetadataWrite(directory, () -> Files.createDirectories(directory));
        try (RunDirectory runs = new RunDirectory(directory, Set.of(), () -> 0)) {
            for (long runId : offered.manifest().collectRunIds()) {
                copyRun(peer, offered.lease(), runId);
                try {
                    Run run = runs.openRun(runId);
                    run.verifyBlocks();
                    run.sync(space, () -> false);
                } catch (CorruptDataException e) {
                    var request = new CheckpointProtocol.VerifyRun(partition, runId);
                    transport.call(peer, CheckpointProtocol.VERIFY, request, READ_TIMEOUT_MILLIS);
                    throw e;
                }
            }
        }
        Manifest.getFile(directory).write(offered.manifest(), space);
    }

    private void copyRun(NodeAddress peer, CheckpointProtocol.Lease lease, long runId) throws IOException {
        Path file = RunDirectory.getFile(directory, runId);
        space.runMetadataWrite(file, () -> Files.createFile(file));
        try (OutputStream output = Files.newOutputStream(file)) {
            long offset = 0;
            CheckpointProtocol.RunPart part;
            do {
                if (shouldStop.getAsBoolean()) {
                    throw new CancellationException("the replica is stopping");
                }
                var request = new CheckpointProtocol.ReadRun(lease, runId, offset);
                part = transport
                        .call(peer, CheckpointProtocol.READ, request, READ_TIMEOUT_MILLIS)
                        .join();
                byte[] data = part.data().getArray();
                space.runWrite(directory, data.length, () -> output.write(data));
                offset += part.data().getLength();
                copiedBytes.addAndGet(part.data().getLength());
            } while (offset < part.fileBytes());
        }
    }
}
