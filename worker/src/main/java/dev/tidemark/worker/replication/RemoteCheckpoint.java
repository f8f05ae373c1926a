package dev.tidemark.worker.replication;

import dev.tidemark.core.Bytes;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.Manifest;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A checkpoint that a worker keeps while it is being read. Calls block, and throw {@code CompletionException} if the worker fails. */
public final class RemoteCheckpoint implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemoteCheckpoint.class);
    private static final long OPEN_TIMEOUT_MILLIS = 2_000;
    private static final long READ_TIMEOUT_MILLIS = 10_000;

    private final Transport transport;
    private final NodeAddress worker;
    private final CheckpointProtocol.Offered offered;

    /** Receives the consecutive parts of a file. */
    public interface PartConsumer {
        void acceptPart(Bytes data) throws IOException;
    }

    private RemoteCheckpoint(Transport transport, NodeAddress worker, CheckpointProtocol.Offered offered) {
        this.transport = transport;
        this.worker = worker;
        this.offered = offered;
    }

    /** Returns null unless {@code worker} offers a checkpoint that is newer than {@code afterTimestamp}. */
    public static @Nullable RemoteCheckpoint tryOpen(
            Transport transport, NodeAddress worker, int partition, long afterTimestamp) {
        var request = new CheckpointProtocol.OpenRequest(partition, afterTimestamp);
        return switch (transport
                .call(worker, CheckpointProtocol.OPEN, request, OPEN_TIMEOUT_MILLIS)
                .join()) {
            case CheckpointProtocol.Offered offered -> new RemoteCheckpoint(transport, worker, offered);
            case CheckpointProtocol.Refused refused -> {
                LOGGER.debug("{} has no checkpoint of partition {}: {}", worker, partition, refused.reason());
                yield null;
            }
        };
    }

    public Manifest getManifest() {
        return offered.manifest();
    }

    /** See {@link CheckpointProtocol.Offered}. */
    Map<String, Manifest> getRetainedManifests() {
        return offered.retained();
    }

    long getRetainedBytes() {
        return offered.retainedBytes();
    }

    long getByteCount() {
        return offered.byteCount();
    }

    public void readRun(long runId, PartConsumer consumer) throws IOException {
        long offset = 0;
        CheckpointProtocol.RunPart part;
        do {
            var request = new CheckpointProtocol.ReadRun(offered.lease(), runId, offset);
            part = transport
                    .call(worker, CheckpointProtocol.READ, request, READ_TIMEOUT_MILLIS)
                    .join();
            consumer.acceptPart(part.data());
            offset += part.data().getLength();
        } while (offset < part.fileBytes());
    }

    /** Asks the worker to verify a run that has arrived damaged. The checkpoint may be closed. */
    public void requestVerification(long runId) {
        var request = new CheckpointProtocol.VerifyRun(getManifest().partition(), runId);
        transport.call(worker, CheckpointProtocol.VERIFY, request, READ_TIMEOUT_MILLIS);
    }

    @Override
    public void close() {
        transport.call(worker, CheckpointProtocol.CLOSE, offered.lease(), OPEN_TIMEOUT_MILLIS);
    }
}
