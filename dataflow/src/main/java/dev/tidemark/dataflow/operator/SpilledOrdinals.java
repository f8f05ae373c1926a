package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/** The numbers of the occurrences of rows, on disk. */
final class SpilledOrdinals implements AutoCloseable {
    private final Execution resources;
    private final SpillStore store;

    SpilledOrdinals(Execution execution) {
        resources = execution.createChild(false);
        store = resources.createStore();
    }

    void addOrdinal(Row row, long ordinal) {
        addEntry(row, ordinal, 1);
    }

    /** Removes the {@code count} greatest numbers of {@code row}, and returns them. */
    long[] removeOrdinals(Row row, long count) {
        long[] ordinals = findOrdinals(row, count);
        for (long ordinal : ordinals) {
            addEntry(row, ordinal, -1);
        }
        return ordinals;
    }

    /** Returns the {@code count} greatest numbers of {@code row}. */
    long[] findOrdinals(Row row, long count) {
        LongArrayList ordinals = new LongArrayList();
        for (MergeReader entries = store.findRows(KeyCodec.encode((long) row.hashCode())); ordinals.size() < count; ) {
            Verify.verify(entries.moveToNext(), "retraction of an absent row");
            Row entry = entries.getRow();
            if (row.equals(entry.get(0))) {
                ordinals.add(entry.getLong(1));
            }
        }
        return ordinals.toLongArray();
    }

    void visitOrdinals(ObjLongConsumer<Row> visitor) {
        for (MergeReader entries = store.findRows(Bytes.EMPTY); entries.moveToNext(); ) {
            Row entry = entries.getRow();
            visitor.accept((Row) Objects.requireNonNull(entry.get(0)), entry.getLong(1));
        }
    }

    void addEntry(Row row, long ordinal, long diff) {
        store.add(KeyCodec.encodeRow(Row.of((long) row.hashCode(), ~ordinal)), Row.of(row, ordinal), diff);
    }

    @Override
    public void close() {
        resources.close();
    }
}
