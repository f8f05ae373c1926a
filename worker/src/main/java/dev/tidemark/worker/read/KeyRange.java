package dev.tidemark.worker.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;

/** The keys from {@code lower}, inclusive, to {@code upper}, exclusive. */
record KeyRange(Bytes lower, Bytes upper) {
    static final KeyRange ALL = ofPrefix(Bytes.EMPTY);

    static KeyRange ofPrefix(Bytes prefix) {
        return new KeyRange(prefix, KeyCodec.getPrefixEnd(prefix));
    }

    /** Returns the keys of this range that also lie in {@code other}. */
    KeyRange intersect(KeyRange other) {
        return new KeyRange(
                lower.compareTo(other.lower) >= 0 ? lower : other.lower,
                upper.compareTo(other.upper) <= 0 ? upper : other.upper);
    }

    boolean isEmpty() {
        return lower.compareTo(upper) >= 0;
    }
}
