package dev.tidemark.dataflow.source;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys as 64-bit hashes. A test never misses a key of the set. Two sets of a million keys each appear to intersect with a
 * probability of 2^-24. It is immutable, and is sent and searched without being decoded.
 *
 * @param sorted the distinct results of {@link #hashKey} in ascending order, each in 8 bytes
 */
public record KeyHashes(Bytes sorted) {
    public static final KeyHashes EMPTY = new KeyHashes(Bytes.EMPTY);

    /** The most hashes of a {@link Builder}. They take 8 MiB. */
    public static final int MAX_COUNT = 1 << 20;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The high half is {@link Bytes#hashCode}, so that the hash tables of the sequencer can be probed with it. */
    private static long hashKey(Bytes key) {
        return (long) key.hashCode() << Integer.SIZE
                | Integer.toUnsignedLong(Hashing.farmHashFingerprint64()
                        .hashBytes(key.getArray())
                        .asInt());
    }

    public int getCount() {
        return sorted.getLength() / Long.BYTES;
    }

    /** Returns the {@link Bytes#hashCode} of the key at {@code index}. */
    public int getHashCode(int index) {
        return (int) (getHash(index) >> Integer.SIZE);
    }

    public boolean mayContainKey(Bytes key) {
        return mayContainHashCode(key.hashCode()) && containsHash(hashKey(key));
    }

    /** Returns whether a key of the set has the {@link Bytes#hashCode} {@code hashCode}. */
    public boolean mayContainHashCode(int hashCode) {
        int index = findCeiling((long) hashCode << Integer.SIZE);
        return index < getCount() && getHashCode(index) == hashCode;
    }

    /** Its cost follows the size of the smaller set. */
    public boolean mayIntersect(KeyHashes other) {
        if (other.getCount() < getCount()) {
            return other.mayIntersect(this);
        }
        int otherIndex = 0;
        for (int index = 0; index < getCount() && otherIndex < other.getCount(); index++) {
            long hash = getHash(index);
            otherIndex = other.findCeiling(hash, otherIndex);
            if (otherIndex < other.getCount() && other.getHash(otherIndex) == hash) {
                return true;
            }
        }
        return false;
    }

    /** Returns false only if no key of the set, which consists of the columns of {@code condition}, satisfies that. */
    public boolean maySatisfy(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.Equal equal -> equal.keys().stream().anyMatch(this::mayContainKey);
            case KeyCondition.Hashed hashed -> mayIntersect(hashed.hashes());
            case KeyCondition.All _, KeyCondition.Computed _, KeyCondition.Range _ -> true;
        };
    }

    @Override
    public String toString() {
        return getCount() + " key hashes";
    }

    private long getHash(int index) {
        return (long) LONGS.get(sorted.getArray(), index * Long.BYTES);
    }

    private boolean containsHash(long hash) {
        int index = findCeiling(hash);
        return index < getCount() && getHash(index) == hash;
    }

    /** Hashes are uniform, so the search starts at the interpolated index. */
    private int findCeiling(long hash) {
        return getCount() == 0
                ? 0
                : findCeiling(hash, (int) Math.unsignedMultiplyHigh(hash - Long.MIN_VALUE, getCount()));
    }

    /** Returns the number of hashes below {@code hash}, by an exponential search from {@code startIndex}, which must exist. */
    private int findCeiling(long hash, int startIndex) {
        int lower = startIndex;
        int upper = startIndex;
        for (int step = 1; lower > 0 && getHash(lower - 1) >= hash; step *= 2) {
            upper = lower - 1;
            lower = Math.max(0, lower - step);
        }
        for (int step = 1; upper < getCount() && getHash(upper) < hash; step *= 2) {
            lower = upper + 1;
            upper = Math.min(getCount(), upper + step);
        }
        while (lower < upper) {
            int middle = (lower + upper) >>> 1;
            if (getHash(middle) < hash) {
                lower = middle + 1;
            } else {
                upper = middle;
            }
        }
        return lower;
    }

    private KeyHashes unite(KeyHashes other) {
        if (getCount() == 0 || other.getCount() == 0) {
            return getCount() == 0 ? other : this;
        }
        long[] merged = new long[getCount() + other.getCount()];
        for (int index = 0, otherIndex = 0; index + otherIndex < merged.length; ) {
            boolean isOwn = otherIndex == other.getCount()
                    || (index < getCount() && getHash(index) < other.getHash(otherIndex));
            int mergedIndex = index + otherIndex;
            merged[mergedIndex] = isOwn ? getHash(index++) : other.getHash(otherIndex++);
        }
        return encodeDistinct(merged, merged.length);
    }

    /** Encodes the first {@code length} of {@code hashes}, which ascend, and overwrites them. */
    private static KeyHashes encodeDistinct(long[] hashes, int length) {
        int count = 0;
        for (int index = 0; index < length; index++) {
            if (count == 0 || hashes[count - 1] != hashes[index]) {
                hashes[count++] = hashes[index];
            }
        }
        ByteBuffer buffer = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asLongBuffer().put(hashes, 0, count);
        return new KeyHashes(Bytes.wrap(buffer.array()));
    }

    /** Collects up to {@link #MAX_COUNT} distinct hashes. Past that it holds none, and stands for any key. Not thread-safe. */
    public static final class Builder {
        private static final int MIN_SORTED_COUNT = 1 << 15;

        private @Nullable KeyHashes hashes = EMPTY;
        private LongArrayList unsorted = new LongArrayList();

        public void addKey(Bytes key) {
            if (hashes != null) {
                unsorted.add(hashKey(key));
                if (unsorted.size() > Math.clamp(hashes.getCount(), MIN_SORTED_COUNT, MAX_COUNT / 4)) {
                    mergeUnsorted();
                }
            }
        }

        /** Adds {@code added}, or any key if that is null. */
        public void addHashes(@Nullable KeyHashes added) {
            KeyHashes union = hashes == null || added == null ? null : hashes.unite(added);
            if (union != null && union.getCount() <= MAX_COUNT) {
                hashes = union;
            } else {
                hashes = null;
                unsorted = new LongArrayList();
            }
        }

        /** Returns whether it stands for any key. */
        public boolean hasOverflowed() {
            return hashes == null;
        }

        public long estimateHeapBytes() {
            return hashes == null ? 0 : (long) Long.BYTES * (hashes.getCount() + unsorted.elements().length);
        }

        /** Returns the hashes so far, or null for any key. */
        public @Nullable KeyHashes build() {
            mergeUnsorted();
            return hashes;
        }

        private void mergeUnsorted() {
            if (!unsorted.isEmpty()) {
                Arrays.sort(unsorted.elements(), 0, unsorted.size());
                KeyHashes added = encodeDistinct(unsorted.elements(), unsorted.size());
                unsorted = new LongArrayList();
                addHashes(added);
            }
        }
    }
}
