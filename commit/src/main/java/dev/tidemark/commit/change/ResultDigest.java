package dev.tidemark.commit.change;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A row count and the sum of the 128-bit hashes of the result rows. The sum does not depend on the order of the rows, and a
 * retraction cancels its row, so catching up maintains the digest without the rows.
 */
public record ResultDigest(long rowCount, long highSum, long lowSum) {
    public static final ResultDigest EMPTY = new ResultDigest(0, 0, 0);

    public static ResultDigest compute(long rowCount, List<Update> rows) {
        ResultDigest digest = EMPTY.withRowCount(rowCount);
        for (Update update : rows) {
            digest = digest.addRow(update.row(), update.diff());
        }
        return digest;
    }

    /** Returns the digest with {@code diff} further copies of {@code row}, and the same row count. */
    public ResultDigest addRow(Row row, long diff) {
        ByteBuffer hash = ByteBuffer.wrap(
                Hashing.murmur3_128().hashBytes(row.getEncoded()).asBytes());
        return new ResultDigest(rowCount, highSum + diff * hash.getLong(), lowSum + diff * hash.getLong());
    }

    ResultDigest withRowCount(long newRowCount) {
        return new ResultDigest(newRowCount, highSum, lowSum);
    }
}
