package dev.tidemark.server.archive;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.server.archive.BaseBackup.ArchivedCheckpoint;
import dev.tidemark.server.archive.BaseBackup.RunData;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.replication.RemoteCheckpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams one checkpoint of every partition from the workers into the archive, and reads it back. It throws {@link CancellationException} once {@code isActive} is false.
 *
 * @param archivedTimestamp returns the end of the newest segment
 */
record BaseArchiver(
        BaseBackups bases,
        Transport transport,
        Supplier<ClusterState> state,
        LongSupplier archivedTimestamp,
        BooleanSupplier isActive) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseArchiver.class);
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    BaseBackup writeBaseBackup() throws IOException, InterruptedException {
        ClusterState start = state.get();
        String id = BaseBackups.generateId(start.lastTimestamp());
        List<ArchivedCheckpoint> checkpoints = new ArrayList<>();
        try {
            for (int partition = 0; partition < start.topology().getPartitionCount(); partition++) {
                checkpoints.add(copyAnyCheckpoint(id, partition, start.lastTimestamp()));
            }
        } catch (IOException | CancellationException failure) {
            try {
                bases.deleteBackups(id::equals);
            } catch (IOException cleanupFailure) {
                failure.addSuppressed(cleanupFailure);
            }
            throw failure;
        }
        BaseBackup base = new BaseBackup(id, start, checkpoints);
        bases.markVerified(id);
        bases.writeDescription(base);
        while (archivedTimestamp.getAsLong() < base.getTimestamp()) {
            waitBeforeRetry();
        }
        return base;
    }

    private ArchivedCheckpoint copyAnyCheckpoint(String id, int partition, long minTimestamp)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Map<Integer, Runnable> verificationsByNodeId = new HashMap<>();
        for (int attempt = 0; System.nanoTime() - startNanos < CHECKPOINT_TIMEOUT.toNanos(); attempt++) {
            Topology topology = state.get().topology();
            List<Integer> nodeIds = topology.replicas().get(partition).stream()
                    .filter(nodeId -> !verificationsByNodeId.containsKey(nodeId))
                    .toList();
            if (nodeIds.isEmpty()) {
                throw new IOException("each replica of partition %d has a damaged file".formatted(partition));
            }
            Topology.Node worker = topology.getNode(nodeIds.get((partition + attempt) % nodeIds.size()));
            try (RemoteCheckpoint checkpoint =
                    RemoteCheckpoint.tryOpen(transport, worker.address(), partition, minTimestamp - 1)) {
                if (checkpoint != null) {
                    ArchivedCheckpoint archived = copyCheckpoint(id, checkpoint);
                    if (!(bases.findDamagedRun(id, archived, isActive) instanceof Long runId)) {
                        // A worker discards a replica that fails its verification, so an intact one must be known
                        // first.
                        verificationsByNodeId.values().forEach(Runnable::run);
                        return archived;
                    }
                    LOGGER.warn("run {} of partition {} on node {} is damaged", runId, partition, worker.id());
                    verificationsByNodeId.put(worker.id(), () -> checkpoint.requestVerification(runId));
                    startNanos = System.nanoTime();
                }
            } catch (CompletionException failure) {
                LOGGER.debug("cannot archive partition {} from node {}", partition, worker.id(), failure);
            }
            waitBeforeRetry();
        }
        throw new IOException("no worker delivers a recent checkpoint of partition " + partition);
    }

    private ArchivedCheckpoint copyCheckpoint(String id, RemoteCheckpoint checkpoint) throws IOException {
        PartWriter writer = new PartWriter(bases, id, checkpoint.getManifest().partition());
        for (long runId : checkpoint.getManifest().collectRunIds()) {
            checkpoint.readRun(runId, data -> {
                checkActive(isActive);
                writer.addData(new RunData(runId, data));
            });
        }
        writer.writePart();
        return new ArchivedCheckpoint(checkpoint.getManifest(), writer.partCount);
    }

    private void waitBeforeRetry() throws InterruptedException {
        checkActive(isActive);
        Thread.sleep(POLL_INTERVAL);
    }

    static void checkActive(BooleanSupplier isActive) {
        if (!isActive.getAsBoolean()) {
            throw new CancellationException("this node is no longer the archiver");
        }
    }

    private static final class PartWriter {
        private final BaseBackups bases;
        private final String id;
        private final int partition;
        private final List<RunData> pendingData = new ArrayList<>();
        private long pendingBytes;
        private int partCount;

        PartWriter(BaseBackups bases, String id, int partition) {
            this.bases = bases;
            this.id = id;
            this.partition = partition;
        }

        void addData(RunData data) throws IOException {
            pendingData.add(data);
            pendingBytes += data.data().getLength();
            if (pendingBytes >= ArchiveFormat.TARGET_OBJECT_BYTES) {
                writePart();
            }
        }

        void writePart() throws IOException {
            if (!pendingData.isEmpty()) {
                bases.writePart(id, partition, partCount++, pendingData);
                pendingData.clear();
                pendingBytes = 0;
            }
        }
    }
}
