package dev.tidemark.worker.read;

import com.google.common.collect.Range;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.worker.store.ScanPrefix;
import dev.tidemark.worker.table.DerivedKeys;
import org.jspecify.annotations.Nullable;

/** The keys from {@code lower}, inclusive, to {@code upper}, exclusive. */
record KeyRange(Bytes lower, Bytes upper) {
    static final KeyRange ALL = ofPrefix(Bytes.EMPTY);

    static KeyRange of(Range<Bytes> range) {
        return new KeyRange(range.lowerEndpoint(), range.upperEndpoint());
    }

    static KeyRange ofPrefix(Bytes prefix) {
        return new KeyRange(prefix, KeyCodec.getPrefixEnd(prefix));
    }

    /** Returns the keys of an index that share the stored part of {@code prefix}, which is at least as long as that part. */
    static KeyRange ofStoredPrefix(Bytes prefix) {
        return new KeyRange(
                DerivedKeys.truncateLowerBound(prefix), DerivedKeys.truncateUpperBound(KeyCodec.getPrefixEnd(prefix)));
    }

    /** Returns the keys of this range that also lie in {@code other}. */
    KeyRange intersect(KeyRange other) {
        return new KeyRange(
                lower.compareTo(other.lower) >= 0 ? lower : other.lower,
                upper.compareTo(other.upper) <= 0 ? upper : other.upper);
    }

    /** Returns whether a bound is longer than the part of a key that an index or accumulation stores. */
    boolean exceedsDerivedKeys() {
        return Math.max(lower.getLength(), upper.getLength()) > DerivedKeys.MAX_COLUMN_BYTES;
    }

    boolean contains(Bytes key) {
        return lower.compareTo(key) <= 0 && key.compareTo(upper) < 0;
    }

    @Nullable
    ScanPrefix findPrefix() {
        return ScanPrefix.findInRange(lower, upper);
    }

    boolean isEmpty() {
        return lower.compareTo(upper) >= 0;
    }
}
