package dev.tidemark.dataflow.source;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of a few rows that rarely change, consolidated into one binary value. A gateway caches it, and it passes through
 * transactions and commit requests at the cost of one row. An empty list stands for rows that are too many or too large.
 */
public final class PackedRows {
    /** A fold unpacks every row, and its budget suffices for about this many. */
    public static final int MAX_ROW_COUNT = 1024;

    /** What unpacking one row costs in a {@link WorkBudget}. */
    public static final int STEPS_PER_ROW = 12;

    /** The packed value of no rows. */
    public static final Bytes NO_ROWS = Bytes.wrap(new byte[1]);

    private static final int MAX_BYTES = 64 << 10;

    private PackedRows() {}

    /** Packs {@code columns} of {@code rows}, and closes them. */
    public static List<Update> packRows(UpdateCursor rows, ReadSpec.Columns columns) {
        Multiset<Row> projected = new Multiset<>();
        long rowCount = 0;
        try (rows) {
            for (List<Update> batch = rows.next(); batch != null; batch = rows.next()) {
                rowCount += batch.size();
                if (rowCount > MAX_ROW_COUNT || !tryAdd(projected, batch, columns)) {
                    return List.of();
                }
            }
        }
        return encodeRows(projected);
    }

    /** Returns {@code packed} after {@code changes}, which have whole rows. */
    public static List<Update> applyChanges(List<Update> packed, List<Update> changes, ReadSpec.Columns columns) {
        Bytes value = findValue(packed);
        if (value == null) {
            return packed;
        }
        Multiset<Row> projected = new Multiset<>();
        List<Update> rows = unpackRows(value);
        WorkBudget.chargeActive((long) STEPS_PER_ROW * rows.size());
        rows.forEach(update -> projected.add(update.row(), update.diff()));
        return tryAdd(projected, changes, columns) ? encodeRows(projected) : List.of();
    }

    /** Returns the binary value of {@code packed}, or null if it stands for too many rows. */
    public static @Nullable Bytes findValue(List<Update> packed) {
        return packed.isEmpty() ? null : (Bytes) packed.getFirst().row().get(0);
    }

    /** Returns the distinct rows in {@code value}, with their counts. */
    public static List<Update> unpackRows(Bytes value) {
        ByteReader reader = new ByteReader(value.getArray());
        int rowCount = reader.readCount();
        List<Update> rows = new ArrayList<>(rowCount);
        for (int index = 0; index < rowCount; index++) {
            rows.add(new Update(Row.wrapEncoded(reader.readBytes()), reader.readSigned()));
        }
        return rows;
    }

    private static boolean tryAdd(Multiset<Row> projected, List<Update> updates, ReadSpec.Columns columns) {
        for (Update update : updates) {
            Row row = columns.projectRow(update.row());
            if (row.getEncoded().length > MAX_BYTES) {
                return false;
            }
            projected.add(row, update.diff());
        }
        return true;
    }

    private static List<Update> encodeRows(Multiset<Row> rows) {
        ByteWriter writer = new ByteWriter(64);
        writer.writeUnsigned(rows.getDistinctCount());
        rows.forEach((row, count) -> {
            if (writer.getLength() <= MAX_BYTES) {
                writer.writeBytes(row.getEncoded());
                writer.writeSigned(count);
            }
        });
        return writer.getLength() > MAX_BYTES || rows.getDistinctCount() > MAX_ROW_COUNT
                ? List.of()
                : List.of(new Update(Row.of(Bytes.wrap(writer.toByteArray())), 1));
    }
}
