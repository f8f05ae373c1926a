package dev.tidemark.gateway.wire;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;

/** The text or binary format of each parameter or column. No code means all text, and one code applies to all. */
public final class Formats {
    public static final Formats TEXT = new Formats(new boolean[0]);
    public static final Formats BINARY = new Formats(new boolean[] {true});

    private final boolean[] binary;

    Formats(boolean[] binary) {
        this.binary = binary;
    }

    public boolean isBinary(int index) {
        return binary.length != 0 && binary[binary.length == 1 ? 0 : index];
    }

    public boolean fitsCount(int valueCount) {
        return binary.length <= 1 || binary.length == valueCount;
    }

    /** Throws 08P01 unless the codes fit {@code valueCount} values. */
    public void checkCount(int valueCount, String valueKind) {
        if (!fitsCount(valueCount)) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message has %d format codes for %d %s".formatted(binary.length, valueCount, valueKind));
        }
    }
}
