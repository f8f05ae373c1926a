package dev.tidemark.worker.store;

import com.google.common.primitives.Ints;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.ValueCodec;
import java.util.Objects;

/** Tests whether encoded rows are in the range of a deletion, without decoding them. Not thread-safe. */
public final class RangeMatcher {
    private final RangeDeletion deletion;
    private final int[] columns;
    private final byte[] lower;
    private final byte[] upper;
    private final ByteWriter key = new ByteWriter(16);

    public RangeMatcher(RangeDeletion deletion) {
        this.deletion = deletion;
        columns = Ints.toArray(deletion.range().columns());
        lower = deletion.range().lower().getArray();
        upper = deletion.range().upper().getArray();
    }

    public boolean matchesRow(byte[] row) {
        return matchesRow(row, 0, row.length);
    }

    /** Tests the value of {@code entry}, which must be a row. */
    public boolean matchesValue(Cursor entry) {
        return entry.mappedBlock == null
                ? matchesRow(entry.value, entry.valueOffset, entry.valueLength)
                : matchesRow(Objects.requireNonNull(entry.copyValue()));
    }

    private boolean matchesRow(byte[] array, int offset, int length) {
        key.reset();
        for (int index = 0; index < columns.length; index++) {
            ByteReader row = new ByteReader(array, offset, length);
            if (columns[index] >= row.readUnsigned()) {
                KeyCodec.writeValue(key, deletion.missingValues().get(index));
                continue;
            }
            for (int column = 0; column < columns[index]; column++) {
                ValueCodec.skipValue(row);
            }
            KeyCodec.writeEncodedValue(key, row);
        }
        return Keys.compare(key.getArray(), key.getLength(), lower, lower.length) >= 0
                && Keys.compare(key.getArray(), key.getLength(), upper, upper.length) < 0;
    }
}
