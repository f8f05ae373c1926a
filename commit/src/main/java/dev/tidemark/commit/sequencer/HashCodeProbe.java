package dev.tidemark.commit.sequencer;

import com.google.common.math.IntMath;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeyHashes;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tests the hash codes of the keys of one read against those of several staged commits. A search for each key in each commit takes a
 * cache miss or a mispredicted branch. This instead passes over the sorted hashes of a commit, and so over a bitmap of the read, in order.
 */
final class HashCodeProbe {
    /** With fewer keys, the bitmap costs more than it saves. */
    private static final int MIN_FILTERED_COUNT = 64;

    private static final int MAX_HASHED_COUNT = 1 << 15;

    /** A search costs about as much as passing over this many hashes. */
    private static final int HASHES_PER_SEARCH = 16;

    /** The bitmap has at least 2^this bits for each key. */
    private static final int BITS_PER_KEY_LOG = 6;

    private final int[] hashCodes;
    private final int count;
    private long @Nullable [] bitmap;
    private int bitIndexShift;
    private IntSet exactHashCodes = IntSet.of();

    /** The read has the first {@code count} of {@code hashCodes}. */
    HashCodeProbe(int[] hashCodes, int count) {
        this.hashCodes = hashCodes;
        this.count = count;
    }

    /** Returns null unless {@code condition} is a set of keys, and small enough that two such sets rarely share a hash code by chance. */
    static @Nullable HashCodeProbe create(KeyCondition condition) {
        int[] hashCodes = switch (condition) {
            case KeyCondition.Equal equal ->
                equal.keys().stream().mapToInt(Bytes::hashCode).toArray();
            case KeyCondition.Hashed(KeyCondition.Range _, KeyHashes hashes)
            when hashes.getCount() <= MAX_HASHED_COUNT ->
                IntStream.range(0, hashes.getCount()).map(hashes::getHashCode).toArray();
            default -> null;
        };
        return hashCodes == null ? null : new HashCodeProbe(hashCodes, hashCodes.length);
    }

    /** Returns whether a key of {@code hashes} has one of the hash codes. */
    boolean intersects(KeyHashes hashes) {
        if (count < MIN_FILTERED_COUNT || (long) HASHES_PER_SEARCH * count < hashes.getCount()) {
            return Arrays.stream(hashCodes, 0, count).anyMatch(hashes::mayContainHashCode);
        }
        long[] bits = bitmap == null ? buildBitmap() : bitmap;
        for (int index = 0, hashCount = hashes.getCount(); index < hashCount; index++) {
            int hashCode = hashes.getHashCode(index);
            int bitIndex = hashCode >>> bitIndexShift;
            if ((bits[bitIndex / Long.SIZE] & 1L << bitIndex) != 0 && exactHashCodes.contains(hashCode)) {
                return true;
            }
        }
        return false;
    }

    private long[] buildBitmap() {
        int bitCountLog = IntMath.log2(count, RoundingMode.CEILING) + BITS_PER_KEY_LOG;
        long[] bits = new long[(1 << bitCountLog) / Long.SIZE];
        bitIndexShift = Integer.SIZE - bitCountLog;
        for (int index = 0; index < count; index++) {
            int bitIndex = hashCodes[index] >>> bitIndexShift;
            bits[bitIndex / Long.SIZE] |= 1L << bitIndex;
        }
        exactHashCodes = new IntOpenHashSet(hashCodes, 0, count);
        bitmap = bits;
        return bits;
    }
}
