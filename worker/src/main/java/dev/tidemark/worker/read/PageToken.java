package dev.tidemark.worker.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Where the read of one partition continues. It holds only keys and rows, so it is valid on every replica that has the
 * keyspace.
 *
 * @param position the next key; for a descending scan, the exclusive upper bound of the remaining keys
 * @param rowCount for an ordered scan, the number of rows that it has returned from the current range
 * @param boundaryRow for an ordered scan, the row with which it reached its limit
 */
record PageToken(
        int keyspaceId,
        Bytes position,
        long rowCount,
        @Nullable Row boundaryRow) {
    private static final Codec<PageToken> CODEC = Codec.of(PageToken.class);

    static PageToken of(int keyspaceId, byte[] position) {
        return new PageToken(keyspaceId, Bytes.wrap(position), 0, null);
    }

    static @Nullable PageToken decode(Bytes encoded) {
        return encoded.getLength() == 0 ? null : CODEC.decode(encoded.getArray());
    }

    Bytes encode() {
        return Bytes.wrap(CODEC.encode(this));
    }
}
