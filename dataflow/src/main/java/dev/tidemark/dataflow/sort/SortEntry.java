package dev.tidemark.dataflow.sort;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/** An update with a key whose unsigned byte order is the sort order, so that sorting and merging decode no row. */
record SortEntry(byte[] key, byte[] row, long diff) implements Comparable<SortEntry> {
    private static final int OVERHEAD_BYTES = 80;

    /** {@code scratch} is reset and reused. */
    static SortEntry create(Update update, List<SortKey> order, ByteWriter scratch) {
        scratch.reset();
        for (SortKey key : order) {
            Object value = update.row().get(key.column());
            scratch.writeByte((value == null) == key.nullsFirst() ? 0 : 1);
            int start = scratch.getLength();
            KeyCodec.writeValue(scratch, value);
            // No encoded value is a prefix of another, so inverting the bytes reverses the order.
            for (int index = start; key.descending() && index < scratch.getLength(); index++) {
                scratch.getArray()[index] ^= (byte) 0xFF;
            }
        }
        return new SortEntry(scratch.toByteArray(), update.row().getEncoded(), update.diff());
    }

    long estimateBytes() {
        return OVERHEAD_BYTES + key.length + row.length;
    }

    Update toUpdate() {
        return new Update(Row.wrapEncoded(row), diff);
    }

    @Override
    public int compareTo(SortEntry other) {
        return Arrays.compareUnsigned(key, other.key);
    }
}
