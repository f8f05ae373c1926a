package dev.tidemark.server.backup;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Row;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** The number of a table's rows and the sums of their 128-bit hashes, which do not depend on the order of the rows. */
public record TableDigest(long rowCount, long highSum, long lowSum) {
    static final TableDigest EMPTY = new TableDigest(0, 0, 0);

    static void addBlock(Map<Integer, TableDigest> digestsByTableId, BackupRecord.Rows block) {
        digestsByTableId.put(
                block.tableId(),
                digestsByTableId.getOrDefault(block.tableId(), EMPTY).addRows(block.rows()));
    }

    private TableDigest addRows(List<Row> rows) {
        long high = highSum;
        long low = lowSum;
        for (Row row : rows) {
            ByteBuffer hash = ByteBuffer.wrap(
                    Hashing.murmur3_128().hashBytes(row.getEncoded()).asBytes());
            high += hash.getLong();
            low += hash.getLong();
        }
        return new TableDigest(rowCount + rows.size(), high, low);
    }
}
