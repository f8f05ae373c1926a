package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.SqlError;
import dev.tidemark.sql.catalog.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the writes that the disks have no room for. Reports are late, so it counts against each allowance all that it has admitted
 * since the workers measured their disks. A write that may fit once those bytes are reported, or once the history is discarded, is delayed
 * instead. One thread uses it.
 */
final class DiskAdmission {
    /** The log and the history release the space of recent writes within this time. */
    static final long MAX_WAIT_MICROS = 10_000_000;

    private static final long RETRY_DELAY_MICROS = 50_000;
    private static final int MAX_SAMPLE_COUNT = 256;

    private final EntryWriter entryWriter;
    /** Since when each stage has had no chunk admitted. */
    private final Map<Long, Long> waitTimestampsByStageId = new HashMap<>();

    /** Earlier values of {@link #admittedBytes}. */
    private final TreeMap<Long, Long> admittedBytesByTimestamp = new TreeMap<>();

    private DiskLimits limits = DiskLimits.UNLIMITED;
    private long admittedBytes;
    /** The part of {@link #admittedBytes} that {@link #limits} already reflects. */
    private long reportedBytes;

    DiskAdmission(EntryWriter entryWriter) {
        this.entryWriter = entryWriter;
    }

    @SuppressWarnings("ReferenceEquality") // The caller passes the same instance until the next heartbeat.
    void updateLimits(DiskLimits newLimits) {
        if (newLimits == limits) {
            return;
        }
        limits = newLimits;
        admittedBytesByTimestamp.put(entryWriter.getLastTimestamp(), admittedBytes);
        if (admittedBytesByTimestamp.size() > MAX_SAMPLE_COUNT) {
            admittedBytesByTimestamp.pollFirstEntry();
        }
        if (admittedBytesByTimestamp.floorEntry(limits.timestamp()) instanceof Map.Entry<Long, Long> sample) {
            reportedBytes = sample.getValue();
        }
    }

    /** Returns the response to {@code request}, which has the folded {@code effects}, or null if it may commit. */
    @Nullable
    SequencerResponse checkCommit(CommitRequest request, List<EncodedEffect> effects) {
        long byteCount = measureCommit(request, effects);
        if (fits(byteCount, limits.growthBytes())) {
            return null;
        }
        ChangeSize size = measureChanges(request, effects);
        Catalog newCatalog = request.newCatalog();
        boolean isGrowth = size.isGrowth()
                || (newCatalog != null
                        && countKeyspaces(newCatalog)
                                > countKeyspaces(entryWriter.getState().catalog()));
        if (isGrowth && limits.refusesGrowth()) {
            return new SequencerResponse.Refused(limits.createGrowthError());
        }
        boolean isDeletion = !isGrowth && size.isDeletion();
        long allowanceBytes =
                isGrowth ? limits.growthBytes() : isDeletion ? limits.deletionBytes() : limits.updateBytes();
        // DROP is the last resort, so it has no watermark.
        if (fits(byteCount, allowanceBytes) || (isDeletion && newCatalog != null)) {
            return null;
        }
        return delayOrRefuse(
                byteCount - limits.reclaimableBytes() <= allowanceBytes && mayWait(request.arrivalTimestamp()),
                isDeletion ? limits.createDeletionError() : limits.createGrowthError());
    }

    void recordCommit(CommitRequest request, List<EncodedEffect> effects) {
        admittedBytes += measureCommit(request, effects);
    }

    /** Counts {@code request} and returns null, or returns the response if it may not be appended now. */
    @Nullable
    SequencerResponse admitChunk(SequencerRequest.AppendChunk request) {
        long byteCount = measureChunks(request.chunks())
                + request.references().stream()
                        .mapToLong(reference -> reference.rows().byteCount())
                        .sum();
        ChangeSize stage = request.stageSize();
        if (!stage.isDeletion() && limits.refusesGrowth()) {
            return new SequencerResponse.Refused(limits.createGrowthError());
        }
        // A range stores no rows, so it needs no more space than a small deletion.
        long deletionBytes = request.range() != null ? limits.deletionBytes() : limits.stagedDeletionBytes();
        // Half of the allowance remains for small commits.
        if (stage.isDeletion()
                ? fits(byteCount, deletionBytes)
                : fits(byteCount, limits.growthBytes() / 2) && stage.getByteCount() <= limits.stageBytes()) {
            admittedBytes += byteCount;
            waitTimestampsByStageId.remove(request.stageId());
            return null;
        }
        waitTimestampsByStageId
                .keySet()
                .retainAll(entryWriter.getState().stages().keySet());
        return delayOrRefuse(
                mayWait(waitTimestampsByStageId.computeIfAbsent(
                        request.stageId(), _ -> entryWriter.getLastTimestamp())),
                stage.isDeletion() ? limits.createDeletionError() : limits.createStageError());
    }

    private boolean mayWait(long startTimestamp) {
        return entryWriter.getLastTimestamp() - startTimestamp < MAX_WAIT_MICROS;
    }

    private SequencerResponse delayOrRefuse(boolean isDelayed, SqlError error) {
        return isDelayed
                ? new SequencerResponse.Mismatch(entryWriter.takeTimestamp(), false, RETRY_DELAY_MICROS)
                : new SequencerResponse.Refused(error);
    }

    private boolean fits(long byteCount, long allowanceBytes) {
        return admittedBytes - reportedBytes + byteCount <= allowanceBytes;
    }

    private static long measureCommit(CommitRequest request, List<EncodedEffect> effects) {
        long byteCount =
                (long) EntryWriter.OUTCOME_BYTES * request.transactions().size();
        for (EncodedEffect effect : effects) {
            byteCount += effect.storedBytes() + effect.output().getLength();
        }
        return request.stage() == null
                ? byteCount
                : byteCount + measureChunks(request.stage().finalChunks());
    }

    private static long measureChunks(List<ChunkData> chunks) {
        return chunks.stream().mapToLong(chunk -> chunk.updates().getLength()).sum();
    }

    /** A stage whose other chunks were admitted counts as empty. */
    private static ChangeSize measureChanges(CommitRequest request, List<EncodedEffect> effects) {
        if (request.stage() instanceof CommitRequest.StageCommit stage) {
            return stage.chunkCount() == 0 ? ChangeSize.ZERO.addChunks(stage.finalChunks()) : ChangeSize.ZERO;
        }
        long insertedBytes = 0;
        long retractedBytes = 0;
        long retractedRowCount = 0;
        for (int index = 0; index < effects.size(); index++) {
            ChangeCursor changes = new ChangeCursor(effects.get(index).changes());
            while (!request.statements().get(index).isDiscarded() && changes.advance()) {
                EncodedChange change = changes.getChange();
                // An additive row normally updates a stored one.
                int oldRowLength = changes.isAdditive() ? change.getNewRowLength() : change.getOldRowLength();
                insertedBytes += change.getNewRowLength();
                retractedBytes += oldRowLength;
                retractedRowCount += oldRowLength > 0 ? 1 : 0;
            }
        }
        return new ChangeSize(insertedBytes, retractedBytes, retractedRowCount);
    }

    private static int countKeyspaces(Catalog catalog) {
        return catalog.tables().values().stream()
                .mapToInt(table ->
                        1 + table.indexes().size() + table.accumulations().size())
                .sum();
    }
}
