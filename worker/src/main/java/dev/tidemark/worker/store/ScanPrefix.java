package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain KeyCodec#measurePrefix prefix} that all keys of a range share, which is about their first column. Layers index these
 * prefixes, so a scan of one value of that column omits the layers that lack it, as a look-up of a whole key does.
 *
 * @param hash {@link Keys#getHash} of the prefix
 */
public record ScanPrefix(long hash) {
    /** Returns the prefix of the keys from {@code lowerKey} to {@code upperKey}, or null if they may have several. */
    public static @Nullable ScanPrefix findInRange(Bytes lowerKey, Bytes upperKey) {
        byte[] lower = lowerKey.getArray();
        int length = KeyCodec.measurePrefix(lower, lower.length);
        return length > 0
                        && length <= upperKey.getLength()
                        && Arrays.equals(lower, 0, length, upperKey.getArray(), 0, length)
                ? new ScanPrefix(Keys.getHash(lower, length))
                : null;
    }
}
