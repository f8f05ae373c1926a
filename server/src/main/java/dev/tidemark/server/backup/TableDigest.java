package dev.tidemark.server.backup;

import dev.tidemark.commit.protocol.RowBlock;
import dev.tidemark.core.ByteReader;
import java.util.Map;
import org.apache.commons.codec.digest.MurmurHash3;

/** The number of a table's rows and the sums of their 128-bit hashes, which do not depend on the order of the rows. */
public record TableDigest(long rowCount, long highSum, long lowSum) {
    static final TableDigest EMPTY = new TableDigest(0, 0, 0);

    /** Several threads may call it with one concurrent map. */
    static void addRows(Map<Integer, TableDigest> digestsByTableId, int tableId, RowBlock block) {
        byte[] data = block.data().getArray();
        long rowCount = 0;
        long high = 0;
        long low = 0;
        for (ByteReader reader = new ByteReader(data); reader.hasRemaining(); rowCount++) {
            int length = reader.readCount();
            long[] hash = MurmurHash3.hash128x64(data, reader.skip(length), length, 0);
            // The format reads the little-endian bytes of the hash as big-endian numbers.
            high += Long.reverseBytes(hash[0]);
            low += Long.reverseBytes(hash[1]);
        }
        digestsByTableId.merge(tableId, new TableDigest(rowCount, high, low), TableDigest::addDigest);
    }

    private TableDigest addDigest(TableDigest other) {
        return new TableDigest(rowCount + other.rowCount, highSum + other.highSum, lowSum + other.lowSum);
    }
}
