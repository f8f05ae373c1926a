package dev.tidemark.dataflow.sort;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.LargeRowCursor;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts one stream of updates through a {@link SpillStore}. Updates with equal sort keys keep their order. */
public final class ExternalSort implements AutoCloseable {
    private final SortKey[] order;
    private final SpillStore store;
    private final ByteWriter key = new ByteWriter(64);
    private long updateCount;

    public ExternalSort(List<SortKey> order, DataflowLimits limits) {
        this(order, new SpillStore(limits, new Cancellation()));
    }

    /** Takes ownership of {@code store}, which must be empty. */
    public ExternalSort(List<SortKey> order, SpillStore store) {
        this.order = order.toArray(SortKey[]::new);
        this.store = store;
    }

    /** Appends the key of {@code value}, such that unsigned byte order is descending order if {@code descending}. */
    public static void writeKey(ByteWriter writer, @Nullable Object value, boolean descending) {
        int start = writer.getLength();
        KeyCodec.writeValue(writer, value);
        // No encoded value is a prefix of another, so inverting the bytes reverses the order.
        for (int index = start; descending && index < writer.getLength(); index++) {
            writer.getArray()[index] ^= (byte) 0xFF;
        }
    }

    /** Appends the key of {@code row}, such that unsigned byte order is the order of {@code sortKey}. */
    public static void writeSortKey(ByteWriter writer, Row row, SortKey sortKey) {
        Object value = row.get(sortKey.column());
        // NULL encodes to 0xFE and its inverse to 0x01. Values and their inverses start with a byte between those.
        writeKey(writer, value, value == null ? sortKey.nullsFirst() : sortKey.descending());
    }

    /** Returns the sorted updates of {@code input} and those added before. Closing the cursor closes this sort. */
    public UpdateCursor sort(UpdateCursor input) {
        UpdateCursor output = Cursors.defer(input, () -> {
            new LargeRowCursor(input, store.getMemory()).drain(this::add);
            return Cursors.fromIterator(store.findRows(Bytes.EMPTY).iterateUpdates());
        });
        return Cursors.withCloseAction(output, this::close);
    }

    public void add(Update update) {
        for (SortKey sortKey : order) {
            writeSortKey(key, update.row(), sortKey);
        }
        KeyCodec.writeValue(key, updateCount++);
        store.add(key, update.row(), update.diff());
        key.resetAndShrink();
    }

    /** Frees the memory and the file. */
    @Override
    public void close() {
        store.close();
    }
}
