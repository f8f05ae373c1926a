package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lowest and the highest of a nonempty set of keys. */
public record KeyBounds(Bytes minKey, Bytes maxKey) {
    /** Returns the bounds of {@code key} and the keys within {@code bounds}, which is null for no keys. */
    public static KeyBounds extend(@Nullable KeyBounds bounds, Bytes key) {
        if (bounds == null) {
            return new KeyBounds(key, key);
        }
        if (key.compareTo(bounds.maxKey) > 0) {
            return new KeyBounds(bounds.minKey, key);
        }
        return key.compareTo(bounds.minKey) < 0 ? new KeyBounds(key, bounds.maxKey) : bounds;
    }

    /** Returns whether {@code condition} may select a key within these bounds, which consists of {@code keyColumns}. */
    public boolean mayOverlap(KeyCondition condition, List<Integer> keyColumns) {
        if (!condition.getColumns().equals(keyColumns)) {
            return true;
        }
        return switch (condition) {
            case KeyCondition.All _, KeyCondition.Computed _ -> true;
            case KeyCondition.Equal equal -> equal.keys().stream().anyMatch(this::contains);
            case KeyCondition.Hashed hashed -> mayOverlap(hashed.range(), keyColumns);
            case KeyCondition.Range range ->
                range.lower().compareTo(maxKey) <= 0 && range.upper().compareTo(minKey) > 0;
        };
    }

    /** Returns bounds that contain these, and whose keys have at most {@code maxBytes} each. The result need not consist of whole values. */
    public KeyBounds truncateKeys(int maxBytes) {
        Bytes lower = minKey.getLength() <= maxBytes ? minKey : Bytes.wrap(Arrays.copyOf(minKey.getArray(), maxBytes));
        for (int length = maxBytes; length > 0 && maxKey.getLength() > maxBytes; length--) {
            if (maxKey.getArray()[length - 1] != (byte) 0xFF) {
                byte[] upper = Arrays.copyOf(maxKey.getArray(), length);
                upper[length - 1]++;
                return new KeyBounds(lower, Bytes.wrap(upper));
            }
        }
        return new KeyBounds(lower, maxKey);
    }

    public boolean contains(Bytes key) {
        return key.compareTo(minKey) >= 0 && key.compareTo(maxKey) <= 0;
    }

    /** Returns the bounds of the keys within {@code bounds}, which is null for no keys, or within {@code other}. */
    public static KeyBounds unite(@Nullable KeyBounds bounds, KeyBounds other) {
        return extend(extend(bounds, other.minKey), other.maxKey);
    }
}
