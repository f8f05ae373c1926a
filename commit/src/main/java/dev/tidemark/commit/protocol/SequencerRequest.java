package dev.tidemark.commit.protocol;

import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a gateway or the cluster controller asks of the sequencer. Every response is sent after a log entry commits. */
public sealed interface SequencerRequest
        permits CommitRequest,
                LockRequest,
                SequencerRequest.Barrier,
                SequencerRequest.Fence,
                SequencerRequest.OpenStage,
                SequencerRequest.ClaimRows,
                SequencerRequest.AppendChunk,
                SequencerRequest.AllocateSequence,
                SequencerRequest.Propose,
                SequencerRequest.LeaseRows,
                SequencerRequest.AwaitReservation {
    /** Makes every request for {@code ids} that was sent earlier end in a mismatch, unless it has already committed. */
    @Tag(0xB410B87A)
    record Barrier(List<TransactionId> ids) implements SequencerRequest {}

    /** Records that {@code id}, which has no outcome at {@code readTimestamp}, will never commit. */
    @Tag(0xC09EA8AE)
    record Fence(TransactionId id, long readTimestamp) implements SequencerRequest {}

    /** Opens a stage, whose id is the timestamp of the response. */
    @Tag(0x5B20B3F4)
    record OpenStage(long gatewayInstance) implements SequencerRequest {}

    /**
     * Declares that a stage is changing rows of a table, and asks for the other stages that have done so and are still active. A
     * claim is advice to other large writes: it delays no request, and no result depends on it.
     *
     * @param readTimestamp the response also has the recent claims whose stages committed after this
     * @param description what other gateways need to recognize an overlap
     */
    @Tag(0x8B699F4E)
    record ClaimRows(long stageId, int tableId, long readTimestamp, Bytes description) implements SequencerRequest {}

    /**
     * Appends chunks under one sequence number. Repeating it has no effect.
     *
     * @param isSecondPart whether they belong to the second of two transactions that the stage holds
     * @param stageSize the size of the stage with these chunks
     * @param range present in the first request of a stage that deletes a range
     */
    @Tag(0xA8EE250F)
    record AppendChunk(
            long stageId,
            int sequence,
            List<ChunkData> chunks,
            List<ChunkReference> references,
            boolean isSecondPart,
            ChangeSize stageSize,
            @Since(ClusterVersion.V0_5) ControlRecord.@Nullable RangeStaged range)
            implements SequencerRequest {
        public AppendChunk(
                long stageId,
                int sequence,
                List<ChunkData> chunks,
                List<ChunkReference> references,
                boolean isSecondPart,
                ChangeSize stageSize) {
            this(stageId, sequence, chunks, references, isSecondPart, stageSize, null);
        }
    }

    /** Reserves the next {@code count} values of a sequence for the leader's allocator. The value of the response is the first of them. */
    @Tag(0x71AED8E8)
    record AllocateSequence(int sequenceId, int count) implements SequencerRequest {}

    /** Appends a record that changes the topology or retention, drops a stage or fences a session. */
    @Tag(0xEA850A50)
    record Propose(ControlRecord record) implements SequencerRequest {}

    /**
     * Delays the commits of other transactions that change the listed rows, for {@link #TIMEOUT_MICROS}. It replaces the previous lease
     * of {@code ownerId}, which is that of the transaction's {@link CommitRequest.ReservationRequest}.
     *
     * @param keysByTableId primary keys in ascending order; empty to end the lease
     */
    @Tag(0xC6A45372)
    record LeaseRows(long ownerId, long arrivalTimestamp, Map<Integer, List<Bytes>> keysByTableId)
            implements SequencerRequest {
        public static final long TIMEOUT_MICROS = 2_000_000;
    }

    /**
     * Waits for about a second at most until a reservation ends. The value of the response is 1 if it is still held, and otherwise 0.
     *
     * @param stageId the stage of the waiter, whose own reservations this renews, or 0
     */
    @Tag(0x322C24FF)
    record AwaitReservation(ReservationId reservation, long stageId) implements SequencerRequest {}
}
