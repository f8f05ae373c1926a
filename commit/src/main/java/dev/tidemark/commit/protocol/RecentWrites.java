package dev.tidemark.commit.protocol;

import com.google.common.primitives.Shorts;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the log has changed in some tables, up to the timestamp of a {@link SequencerProtocol.StateResponse}. It tells a gateway at
 * which earlier timestamps a read has the same result.
 *
 * @param since nothing is known of the changes up to this timestamp. Of the later ones, none is missing.
 */
public record RecentWrites(long since, List<TableWrite> writes) {
    /** Asks for the writes after {@code afterTimestamp} to {@code tableIds}, with their keys for those in {@code keyedTableIds}. */
    public record Request(long afterTimestamp, List<Integer> tableIds, List<Integer> keyedTableIds) {}

    /**
     * The changes to one table in the entry that ends at {@code timestamp}.
     *
     * @param keyHashes the low two bytes of the hash of each changed primary key, or null if any key may have changed
     */
    public record TableWrite(
            int tableId, long timestamp, @Nullable Bytes keyHashes) {
        public static void writeKeyHash(ByteWriter keyHashes, int keyHash) {
            keyHashes.writeByte(keyHash >>> Byte.SIZE);
            keyHashes.writeByte(keyHash);
        }

        public int getKeyCount() {
            return keyHashes == null ? 0 : keyHashes.getLength() / Short.BYTES;
        }

        public int getKeyHash(int index) {
            byte[] array = Objects.requireNonNull(keyHashes).getArray();
            return Shorts.fromBytes(array[Short.BYTES * index], array[Short.BYTES * index + 1]);
        }
    }
}
