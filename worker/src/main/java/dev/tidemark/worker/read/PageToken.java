package dev.tidemark.worker.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Where the read of one partition continues. It holds only keys and rows, so it is valid on every replica that has the
 * keyspace.
 *
 * @param position the next key; for a descending scan, the exclusive upper bound of the remaining keys. Empty at the
 *     start of a scan in either direction
 * @param rowCount for an ordered scan, the number of rows that it has returned from the current range
 * @param boundaryRow for an ordered scan, the row with which it reached its limit
 * @param indexRemainder present if the read of a snapshot started on an index
 */
record PageToken(
        int keyspaceId,
        Bytes position,
        long rowCount,
        @Nullable Row boundaryRow,
        @Nullable IndexRemainder indexRemainder) {
    private static final Codec<PageToken> CODEC = Codec.of(PageToken.class);

    static PageToken of(int keyspaceId, byte[] position) {
        return new PageToken(keyspaceId, Bytes.wrap(position), 0, null, null);
    }

    /** Returns the token that finds the rows of {@link #indexRemainder} in the table {@code tableId}. */
    PageToken moveToTable(int tableId) {
        return new PageToken(tableId, Bytes.EMPTY, 0, null, indexRemainder);
    }

    KeyRange getRemainingKeys(boolean isDescending) {
        return isDescending && position.getLength() > 0
                ? new KeyRange(KeyRange.ALL.lower(), position)
                : new KeyRange(position, KeyRange.ALL.upper());
    }

    static @Nullable PageToken decode(Bytes encoded) {
        return encoded.getLength() == 0 ? null : CODEC.decode(encoded.getArray());
    }

    Bytes encode() {
        return Bytes.wrap(CODEC.encode(this));
    }
}
