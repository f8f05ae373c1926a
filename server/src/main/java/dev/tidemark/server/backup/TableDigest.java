package dev.tidemark.server.backup;

import dev.tidemark.core.Row;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.digest.MurmurHash3;

/** The number of a table's rows and the sums of their 128-bit hashes, which do not depend on the order of the rows. */
public record TableDigest(long rowCount, long highSum, long lowSum) {
    static final TableDigest EMPTY = new TableDigest(0, 0, 0);

    /** Several threads may call it with one concurrent map. */
    static void addRows(Map<Integer, TableDigest> digestsByTableId, int tableId, List<Row> rows) {
        long high = 0;
        long low = 0;
        for (Row row : rows) {
            long[] hash = MurmurHash3.hash128x64(row.getEncoded());
            // The format reads the little-endian bytes of the hash as big-endian numbers.
            high += Long.reverseBytes(hash[0]);
            low += Long.reverseBytes(hash[1]);
        }
        digestsByTableId.merge(tableId, new TableDigest(rows.size(), high, low), TableDigest::addDigest);
    }

    private TableDigest addDigest(TableDigest other) {
        return new TableDigest(rowCount + other.rowCount, highSum + other.highSum, lowSum + other.lowSum);
    }
}
