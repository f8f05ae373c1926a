package dev.tidemark.commit.protocol;

import dev.tidemark.commit.format.ChangeHeader;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of {@link WorkerProtocol#READ_CHANGES}. {@code changes} is empty if they were only counted.
 *
 * @param deferred the change that follows this page, which is then the last of its read
 */
public record ChangePage(
        Map<FeedPhase, Long> counts,
        Bytes changes,
        @Since(ClusterVersion.V0_6) @Nullable DeferredChange deferred) {
    private static final Codec<ChangePage> CODEC = Codec.of(ChangePage.class);
    private static final byte[] NO_ROW = {};

    /** What a read does with a change that exceeds its page. A reader of all partitions can hold only a few of those. */
    public enum LargeChanges {
        DEFER_ALL,
        DEFER_ALL_BUT_FIRST
    }

    /** A change that a read from the page token {@code token} returns first. */
    public record DeferredChange(long timestamp, Bytes token) {}

    /** The change of one key in one transaction or statement. The rows are as stored, so they may lack columns that were added later. */
    public record KeyChange(
            long timestamp,
            FeedPhase phase,
            int tableId,
            int versionIndex,
            @Nullable Row oldRow,
            @Nullable Row newRow,
            UpdateOrder.Part part) {
        /** Creates a net change. */
        public KeyChange(long timestamp, int tableId, @Nullable Row oldRow, @Nullable Row newRow) {
            this(
                    timestamp,
                    FeedPhase.classifyNetChange(oldRow, newRow),
                    tableId,
                    0,
                    oldRow,
                    newRow,
                    UpdateOrder.Part.WHOLE);
        }

        public long getByteCount() {
            return (oldRow == null ? 0 : oldRow.getEncoded().length)
                    + (newRow == null ? 0 : newRow.getEncoded().length);
        }
    }

    public static void writeChange(ByteWriter writer, KeyChange change) {
        writer.writeFixedLong(change.timestamp());
        writer.writeByte(change.phase().getCode());
        writer.writeUnsigned(new ChangeHeader(change.tableId(), change.versionIndex(), change.part()).encode());
        writer.writeBytes(change.oldRow() == null ? NO_ROW : change.oldRow().getEncoded());
        writer.writeBytes(change.newRow() == null ? NO_ROW : change.newRow().getEncoded());
    }

    public static KeyChange readChange(ByteReader reader) {
        long timestamp = reader.readFixedLong();
        FeedPhase phase = FeedPhase.decode(reader.readByte());
        ChangeHeader header = ChangeHeader.decode(reader.readUnsigned());
        return new KeyChange(
                timestamp,
                phase,
                header.tableId(),
                header.versionIndex(),
                readRow(reader),
                readRow(reader),
                header.part());
    }

    /** Returns the page that {@link #toResponse} has put into {@code response}. */
    public static ChangePage fromResponse(WorkerProtocol.Rows response) {
        return CODEC.decode(((Bytes) Objects.requireNonNull(
                        response.updates().getFirst().row().get(0)))
                .getArray());
    }

    public WorkerProtocol.Rows toResponse(List<WorkerProtocol.PartitionCursor> unfinished, long visitCount) {
        return new WorkerProtocol.Rows(
                List.of(new Update(Row.of(Bytes.wrap(CODEC.encode(this))), 1)), List.of(), unfinished, visitCount);
    }

    private static @Nullable Row readRow(ByteReader reader) {
        byte[] encoded = reader.readBytes();
        return encoded.length == 0 ? null : Row.wrapEncoded(encoded);
    }
}
