package dev.tidemark.worker.replication;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.worker.partition.Manifest;
import java.util.Map;

/** The calls with which a worker copies the checkpoint of a partition from another worker. */
final class CheckpointProtocol {
    static final Endpoint<OpenRequest, OpenResponse> OPEN =
            Endpoint.of("worker.checkpoint.open", Lane.BULK, OpenRequest.class, OpenResponse.class);
    static final Endpoint<ReadRun, RunPart> READ =
            Endpoint.of("worker.checkpoint.read", Lane.BULK, ReadRun.class, RunPart.class);
    /** Asks the sender to verify a run that arrived damaged. No read may ever reach the damage, so nothing else would repair it. */
    static final Endpoint<VerifyRun, Empty> VERIFY =
            Endpoint.of("worker.checkpoint.verify", Lane.BULK, VerifyRun.class, Empty.class);

    static final Endpoint<Lease, Empty> CLOSE =
            Endpoint.of("worker.checkpoint.close", Lane.BULK, Lease.class, Empty.class);

    private CheckpointProtocol() {}

    /** Asks for a checkpoint that is newer than {@code afterTimestamp}. */
    record OpenRequest(int partition, long afterTimestamp) {}

    /** The answer to {@link OpenRequest}. */
    sealed interface OpenResponse {}

    /**
     * A checkpoint whose runs are kept until {@code lease} is closed or has been unused for a while.
     *
     * @param retained the checkpoints that the log replicas need after an override, by file name. The lease has their runs too.
     * @param retainedBytes the size of the runs that only those list
     */
    @Tag(0x972718D8)
    record Offered(
            Lease lease,
            Manifest manifest,
            long byteCount,
            @Since(ClusterVersion.V0_6) Map<String, Manifest> retained,
            @Since(ClusterVersion.V0_6) long retainedBytes)
            implements OpenResponse {}

    @Tag(0xFFF7353B)
    record Refused(String reason) implements OpenResponse {}

    record Lease(long id) {}

    record ReadRun(Lease lease, long runId, long offset) {}

    record VerifyRun(int partition, long runId) {}

    record RunPart(Bytes data, long fileBytes) {}
}
