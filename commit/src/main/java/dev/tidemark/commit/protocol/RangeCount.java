package dev.tidemark.commit.protocol;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one page of {@link WorkerProtocol#COUNT_RANGE} has found in {@code partition}.
 *
 * @param rowCount {@link #DECLINED} if the replica has no index for the range, or too many range deletions that it has yet to purge
 * @param primaryKeys the bounds of the counted rows, or null if there are none
 */
public record RangeCount(
        int partition, long rowCount, @Nullable KeyBounds primaryKeys) {
    public static final long DECLINED = -1;

    private static final Codec<RangeCount> CODEC = Codec.of(RangeCount.class);

    /** Returns the count that {@link #toPage} has put into {@code page}. */
    public static RangeCount fromPage(WorkerProtocol.Rows page) {
        return CODEC.decode(
                ((Bytes) Objects.requireNonNull(page.updates().getFirst().row().get(0))).getArray());
    }

    public WorkerProtocol.Rows toPage(List<WorkerProtocol.PartitionCursor> unfinished, long scannedRowCount) {
        Update encoded = new Update(Row.of(Bytes.wrap(CODEC.encode(this))), 1);
        return new WorkerProtocol.Rows(List.of(encoded), List.of(), unfinished, scannedRowCount);
    }
}
