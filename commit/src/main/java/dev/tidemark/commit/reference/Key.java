package dev.tidemark.commit.reference;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of a foreign key, none of them NULL. Keys are equal if SQL compares them as equal, which their encoding shows. */
record Key(Bytes encoded, Row values) {
    /** Returns the key in {@code columns} of {@code row}, or null if that is absent or has a NULL there. */
    static @Nullable Key find(@Nullable Row row, List<Integer> columns) {
        if (row == null) {
            return null;
        }
        Object[] values = new Object[columns.size()];
        for (int index = 0; index < values.length; index++) {
            Object value = row.get(columns.get(index));
            if (value == null) {
                return null;
            }
            values[index] = value;
        }
        Row key = Row.of(values);
        return new Key(KeyCodec.encodeRow(key), key);
    }

    /** Returns whether {@code other} also has the same representation. As in PostgreSQL, ON UPDATE acts on a change from 1.0 to 1.000. */
    boolean isIdenticalTo(@Nullable Key other) {
        return equals(other) && values.equals(Objects.requireNonNull(other).values);
    }

    long estimateHeapBytes() {
        return 64 + encoded.getLength() + values.estimateHeapBytes();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key key && encoded.equals(key.encoded);
    }

    @Override
    public int hashCode() {
        return encoded.hashCode();
    }
}
