package dev.tidemark.gateway.coordinator;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.operator.OrderedPrefix;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the {@link QueueHead} of a commit request. */
final class QueueHeadReader {
    private static final int MAX_REFILL_ROW_COUNT = 1024;
    private static final int REFILL_BYTES = 128 << 10;

    /** The rows can be wider than those of the hint, and replicas return more than the limit. */
    private static final int MAX_READ_BYTES = 8 * REFILL_BYTES;

    private QueueHeadReader() {}

    /** Returns null unless {@code live} has read the first rows of exactly one selection. */
    static @Nullable QueueHead describeHead(LiveTransaction live, DataSource source, boolean holdsReservation) {
        CarriedRead hint = live.findOnlyHint();
        if (hint == null) {
            return null;
        }
        ReadSpec prefix = OrderedPrefix.ofResult(hint.spec(), Lists.transform(hint.rows(), Update::row))
                .createRead(live.getCatalog().getTable(hint.spec().tableId()));
        QueueHead head = new QueueHead(hint.spec(), prefix, holdsReservation, null);
        int rowBytes = hint.rows().stream()
                .mapToInt(update -> update.row().getEncoded().length)
                .max()
                .orElse(REFILL_BYTES);
        int limit = Math.min(MAX_REFILL_ROW_COUNT, REFILL_BYTES / rowBytes);
        if (!holdsReservation
                || limit <= OrderedPrefix.getReduction(hint.spec()).limit()) {
            return head;
        }
        List<Row> rows = new ArrayList<>();
        long byteCount = 0;
        try (UpdateCursor cursor = source.read(head.createRefillRead(limit), live.getTimestamp())) {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                for (Update update : batch) {
                    rows.add(update.row());
                    byteCount += update.row().getEncoded().length;
                }
                if (byteCount > MAX_READ_BYTES) {
                    return head;
                }
            }
        }
        List<Row> firstRows =
                OrderedPrefix.ofResult(head.createRefillRead(limit), rows).rows();
        return new QueueHead(hint.spec(), prefix, true, new QueueHead.Refill(limit, firstRows));
    }
}
