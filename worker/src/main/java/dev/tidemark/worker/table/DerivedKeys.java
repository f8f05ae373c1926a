package dev.tidemark.worker.table;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.KeyCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the keys of indexes and accumulations, of which cursors and runs keep copies on the heap. Only the first {@link
 * #MAX_COLUMN_BYTES} of the key columns are stored. The key of one row is never a prefix of that of another, so truncation
 * keeps the order, except among the keys that become equal.
 */
public final class DerivedKeys {
    /** Part of the stored format. */
    public static final int MAX_COLUMN_BYTES = 1024;

    private DerivedKeys() {}

    /** Returns a bound that is at or before the stored key of each row whose key is at least {@code lower}. */
    public static Bytes truncateLowerBound(Bytes lower) {
        return lower.getLength() <= MAX_COLUMN_BYTES
                ? lower
                : Bytes.wrap(Arrays.copyOf(lower.getArray(), MAX_COLUMN_BYTES));
    }

    /** Returns a bound that is after the stored key of each row whose key is less than {@code upper}. */
    public static Bytes truncateUpperBound(Bytes upper) {
        if (upper.getLength() <= MAX_COLUMN_BYTES) {
            return upper;
        }
        // No key starts with 0xFF, so there is a byte to increment.
        int length = MAX_COLUMN_BYTES;
        while (upper.getArray()[length - 1] == -1) {
            length--;
        }
        byte[] successor = Arrays.copyOf(upper.getArray(), length);
        successor[length - 1]++;
        return Bytes.wrap(successor);
    }

    /** Appends the key of {@code value} to the key that starts at {@code keyOffset}, as far as it is stored. */
    static void writeValue(ByteWriter writer, int keyOffset, @Nullable Object value) {
        if (writer.getLength() - keyOffset < MAX_COLUMN_BYTES) {
            KeyCodec.writeValue(writer, shortenValue(value));
            writer.truncate(keyOffset + MAX_COLUMN_BYTES);
        }
    }

    /** Returns a value whose key has the same stored bytes, and is cheaper to encode if {@code value} is long. */
    private static @Nullable Object shortenValue(@Nullable Object value) {
        return switch (value) {
            case String text when text.length() > MAX_COLUMN_BYTES -> text.substring(0, MAX_COLUMN_BYTES);
            case Bytes bytes -> truncateLowerBound(bytes);
            case Jsonb jsonb -> truncateLowerBound(jsonb.getSortKey());
            case null, default -> value;
        };
    }
}
