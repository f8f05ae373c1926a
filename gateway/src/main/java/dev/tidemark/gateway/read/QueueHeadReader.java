package dev.tidemark.gateway.read;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.operator.OrderedPrefix;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes the {@link QueueHead} of a commit request, and reads its refills. */
public final class QueueHeadReader {
    private static final int MAX_REFILL_ROW_COUNT = 1024;
    private static final int REFILL_BYTES = 128 << 10;

    /** The rows can be wider than those of the hint, and replicas return more than the limit. */
    private static final int READ_BYTES_FACTOR = 8;

    /** With more hints, their shares of the refill's rows would hardly exceed what they carry. */
    private static final int MAX_HINT_COUNT = 128;

    private QueueHeadReader() {}

    /** Returns null unless {@code liveTransaction} has read the first rows of exactly one selection. */
    public static @Nullable QueueHead describeHead(
            LiveTransaction liveTransaction, DataSource source, boolean holdsReservation) {
        CarriedRead hint = liveTransaction.findOnlyHint();
        if (hint == null) {
            return null;
        }
        TableDefinition table =
                liveTransaction.getCatalog().getTable(hint.spec().tableId());
        ReadSpec prefix = OrderedPrefix.ofResult(hint.spec(), Lists.transform(hint.rows(), Update::row))
                .createRead(table);
        return new QueueHead(
                hint.spec(),
                prefix,
                holdsReservation,
                holdsReservation ? readRefill(hint, table, source, liveTransaction.getTimestamp(), 1) : null);
    }

    /** Returns a refill for each hint of {@code liveTransaction}, if it is small. Together they are as large as that of one queue head. */
    public static Map<ReadSpec, QueueHead.Refill> readRefills(LiveTransaction liveTransaction, DataSource source) {
        List<CarriedRead> hints = liveTransaction.getCarriedReads().stream()
                .filter(read -> read.spec().reduction() instanceof ReadSpec.TopRows top
                        && top.isHint()
                        && top.projection() == null)
                .toList();
        Map<ReadSpec, QueueHead.Refill> refills = new LinkedHashMap<>();
        if (liveTransaction.isSmall() && hints.size() <= MAX_HINT_COUNT) {
            for (CarriedRead hint : hints) {
                TableDefinition table =
                        liveTransaction.getCatalog().getTable(hint.spec().tableId());
                if (readRefill(hint, table, source, liveTransaction.getTimestamp(), hints.size())
                        instanceof QueueHead.Refill refill) {
                    refills.put(hint.spec(), refill);
                }
            }
        }
        return refills;
    }

    /**
     * Chooses the last row by a hint and then reads up to it, because an exact read of the first rows would take that many from
     * every partition. Returns null if the rows are too wide.
     */
    private static QueueHead.@Nullable Refill readRefill(
            CarriedRead hint, TableDefinition table, DataSource source, long timestamp, int hintCount) {
        int rowBytes = hint.rows().stream()
                .mapToInt(update -> update.row().getEncoded().length)
                .max()
                .orElse(REFILL_BYTES);
        int limit = Math.min(MAX_REFILL_ROW_COUNT, REFILL_BYTES / rowBytes) / hintCount;
        int maxReadBytes = READ_BYTES_FACTOR * REFILL_BYTES;
        ReadSpec.TopRows top = OrderedPrefix.getReduction(hint.spec());
        ReadSpec longHint = hint.spec().withReduction(new ReadSpec.TopRows(top.order(), limit, true));
        List<Row> candidates = limit <= top.limit() ? null : readRows(source, longHint, timestamp, maxReadBytes);
        if (candidates == null) {
            return null;
        }
        OrderedPrefix prefix = OrderedPrefix.ofResult(longHint, candidates);
        ReadSpec read = prefix.createRead(table);
        List<Row> rows = readRows(source, read, timestamp, maxReadBytes / hintCount);
        if (rows == null) {
            return null;
        }
        rows.sort(new RowOrder(top.order()));
        return new QueueHead.Refill(read, rows, prefix.last() == null);
    }

    /** Returns null if the rows take more than {@code maxBytes}. */
    private static @Nullable List<Row> readRows(DataSource source, ReadSpec spec, long timestamp, int maxBytes) {
        List<Row> rows = new ArrayList<>();
        long byteCount = 0;
        try (UpdateCursor cursor = source.read(spec, timestamp)) {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                for (Update update : batch) {
                    rows.add(update.row());
                    byteCount += update.row().getEncoded().length;
                }
                if (byteCount > maxBytes) {
                    return null;
                }
            }
        }
        return rows;
    }
}
