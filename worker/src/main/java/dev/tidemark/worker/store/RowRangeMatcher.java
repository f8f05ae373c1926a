package dev.tidemark.worker.store;

import com.google.common.primitives.Ints;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
import java.util.Objects;

/** Tests whether encoded rows are in the range of a deletion, without decoding them. Not thread-safe. */
public final class RowRangeMatcher {
    private final RowRange range;
    private final Row missingValues;
    private final int[] columns;
    private final int keyColumnCount;
    private final byte[] lower;
    private final byte[] upper;
    private final ByteWriter key = new ByteWriter(16);

    public RowRangeMatcher(RangeDeletion deletion) {
        this(deletion.range(), deletion.missingValues());
    }

    /** See {@link RangeDeletion} for {@code missingValues}. */
    public RowRangeMatcher(RowRange range, Row missingValues) {
        this.range = range;
        this.missingValues = missingValues;
        columns = Ints.toArray(range.listTestedColumns());
        keyColumnCount = range.columns().size();
        lower = range.lower().getArray();
        upper = range.upper().getArray();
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
        for (int index = 0; index < keyColumnCount; index++) {
            writeValue(index, new ByteReader(array, offset, length));
        }
        boolean matches = Keys.compare(key.getArray(), key.getLength(), lower, lower.length) >= 0
                && Keys.compare(key.getArray(), key.getLength(), upper, upper.length) < 0;
        for (int index = keyColumnCount; matches && index < columns.length; index++) {
            key.reset();
            writeValue(index, new ByteReader(array, offset, length));
            matches = range.filters().get(index - keyColumnCount).passesKey(key.getArray(), key.getLength());
        }
        return matches;
    }

    /** Appends the key of the value that {@code row} has in the tested column at {@code index}. */
    private void writeValue(int index, ByteReader row) {
        if (columns[index] >= row.readUnsigned()) {
            KeyCodec.writeValue(key, missingValues.get(index));
            return;
        }
        for (int column = 0; column < columns[index]; column++) {
            ValueCodec.skipValue(row);
        }
        KeyCodec.writeEncodedValue(key, row);
    }
}
