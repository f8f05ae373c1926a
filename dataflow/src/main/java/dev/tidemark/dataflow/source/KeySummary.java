package dev.tidemark.dataflow.source;

import com.google.common.collect.Sets;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A growing set of keys, in bounded memory. It keeps the keys themselves up to its limits, then their {@link KeyHashes}, and past the
 * limit on those only the least and the greatest key. Its condition always selects at least the keys that were added. Not thread-safe.
 */
public final class KeySummary {
    private static final int KEY_OVERHEAD_BYTES = 64;

    /** Newer keys are merged into {@link #sharedKeys} once they are this fraction of them. */
    private static final int MERGE_DIVISOR = 8;

    private final List<Integer> columns;
    private final long maxKeyCount;
    private final long maxKeyBytes;

    /** It never changes, because conditions refer to it. */
    private Set<Bytes> sharedKeys = Set.of();

    private Set<Bytes> newKeys = new HashSet<>();

    /** Present once the keys themselves are gone. */
    private KeyHashes.@Nullable Builder hashes;

    private @Nullable Bytes minKey;
    private Bytes maxKey = Bytes.EMPTY;
    private long keyBytes;

    public KeySummary(List<Integer> columns, long maxKeyCount, long maxKeyBytes) {
        this.columns = columns;
        this.maxKeyCount = maxKeyCount;
        this.maxKeyBytes = maxKeyBytes;
    }

    public List<Integer> getColumns() {
        return columns;
    }

    public void addKey(Bytes key) {
        extendBounds(key);
        if (hashes != null) {
            hashes.addKey(key);
        } else if (!sharedKeys.contains(key) && newKeys.add(key)) {
            keyBytes += key.getLength();
            applyLimits();
        }
    }

    /** Adds all keys from {@code firstKey} to {@code lastKey}, both inclusive. */
    public void addRange(Bytes firstKey, Bytes lastKey) {
        extendBounds(firstKey);
        extendBounds(lastKey);
        replaceKeysByHashes().addHashes(null);
    }

    public void addAll(KeySummary other) {
        if (other.hashes == null) {
            other.sharedKeys.forEach(this::addKey);
            other.newKeys.forEach(this::addKey);
        } else {
            extendBounds(Objects.requireNonNull(other.minKey));
            extendBounds(other.maxKey);
            replaceKeysByHashes().addHashes(other.hashes.build());
        }
    }

    /** Adds the keys of {@code condition}, which is {@link KeyCondition.Equal} or {@link KeyCondition.Hashed}. */
    public void addKeys(KeyCondition condition) {
        if (!(condition instanceof KeyCondition.Hashed(KeyCondition.Range range, KeyHashes added))) {
            ((KeyCondition.Equal) condition).keys().forEach(this::addKey);
            return;
        }
        extendBounds(range.lower());
        if (range.upper().compareTo(KeyCodec.getPrefixEnd(maxKey)) > 0) {
            extendBounds(range.upper());
        }
        replaceKeysByHashes().addHashes(added);
    }

    /** Leaves only the least and the greatest key, if it no longer has the keys themselves. */
    public void discardHashes() {
        if (hashes != null) {
            hashes.addHashes(null);
        }
    }

    public long estimateHeapBytes() {
        return hashes != null ? hashes.estimateHeapBytes() : keyBytes + KEY_OVERHEAD_BYTES * countKeys();
    }

    /** Returns a condition that later additions do not change. Successive calls share most of their keys. */
    public KeyCondition toCondition() {
        if (hashes != null) {
            KeyCondition.Range range =
                    new KeyCondition.Range(columns, Objects.requireNonNull(minKey), KeyCodec.getPrefixEnd(maxKey));
            return hashes.build() instanceof KeyHashes built ? new KeyCondition.Hashed(range, built) : range;
        }
        if (newKeys.size() > sharedKeys.size() / MERGE_DIVISOR) {
            newKeys.addAll(sharedKeys);
            sharedKeys = Collections.unmodifiableSet(newKeys);
            newKeys = new HashSet<>();
        }
        return new KeyCondition.Equal(
                columns, newKeys.isEmpty() ? sharedKeys : Sets.union(sharedKeys, new HashSet<>(newKeys)));
    }

    private long countKeys() {
        return (long) sharedKeys.size() + newKeys.size();
    }

    private void extendBounds(Bytes key) {
        if (minKey == null || key.compareTo(minKey) < 0) {
            minKey = key;
        }
        if (key.compareTo(maxKey) > 0) {
            maxKey = key;
        }
    }

    private void applyLimits() {
        if (countKeys() > maxKeyCount || keyBytes > maxKeyBytes) {
            replaceKeysByHashes();
        }
    }

    private KeyHashes.Builder replaceKeysByHashes() {
        KeyHashes.Builder builder = hashes;
        if (builder == null) {
            builder = new KeyHashes.Builder();
            sharedKeys.forEach(builder::addKey);
            newKeys.forEach(builder::addKey);
            sharedKeys = Set.of();
            newKeys = Set.of();
            hashes = builder;
        }
        return builder;
    }
}
