package dev.tidemark.commit.slot;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.sql.function.ComputedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the {@link PublishedTable#uniqueKeys} of stored rows. */
public final class UniqueKeys {
    private final PublishedTable table;
    private final List<ComputedKeys> evaluators;

    /**
     * The values of unique keys that an update makes available to other rows, and those that it needs. Each is a 128-bit hash that includes the
     * table's id, because the value of an expression can be far larger than its row.
     */
    public record Transfer(List<Bytes> releasedKeys, List<Bytes> acquiredKeys) {}

    public UniqueKeys(PublishedTable table) {
        this.table = table;
        evaluators = table.uniqueKeys().stream().map(ComputedKeys::new).toList();
    }

    public Transfer computeTransfer(Row oldRow, Row newRow) {
        Transfer transfer = new Transfer(new ArrayList<>(1), new ArrayList<>(1));
        Row paddedOldRow = padRow(oldRow);
        Row paddedNewRow = padRow(newRow);
        for (int index = 0; index < evaluators.size(); index++) {
            Bytes oldKey = hashKey(index, paddedOldRow);
            Bytes newKey = hashKey(index, paddedNewRow);
            if (oldKey != null && !oldKey.equals(newKey)) {
                transfer.releasedKeys().add(oldKey);
            }
            if (newKey != null && !newKey.equals(oldKey)) {
                transfer.acquiredKeys().add(newKey);
            }
        }
        return transfer;
    }

    /** Returns null if the key has a NULL, and so conflicts with no other. */
    private @Nullable Bytes hashKey(int index, Row row) {
        Row key = evaluators.get(index).evaluateKeys(row);
        if (Arrays.asList(key.getValues()).contains(null)) {
            return null;
        }
        Bytes encoded =
                KeyCodec.encodeRow(Row.of((long) table.id(), (long) index).concat(key));
        return Bytes.wrap(Hashing.murmur3_128().hashBytes(encoded.getArray()).asBytes());
    }

    private Row padRow(Row storedRow) {
        if (table.columns().isEmpty()
                || storedRow.getWidth() > table.columns().getLast().index()) {
            return storedRow;
        }
        @Nullable Object[] values = new Object[table.columns().getLast().index() + 1];
        table.columns().forEach(column -> values[column.index()] = column.getValue(storedRow));
        return Row.of(values);
    }
}
