package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One statement's change of a published row, which the net changes of its transaction do not show. It is logged as a row of {@link
 * SystemTables#STATEMENT_CHANGES}. All those of a transaction are in one partition, whose history therefore has them in order.
 */
public record StatementChange(
        FeedPhase phase,
        int tableId,
        @Nullable Row oldRow,
        @Nullable Row newRow) {
    /** Returns the insertion of this change, which has {@code index} among those of its transaction. */
    public RowChange createInsertion(long index) {
        return new RowChange(
                KeyCodec.encode(index),
                null,
                Row.of(index, phase == FeedPhase.AFTER_REWRITE, (long) tableId, encodeRow(oldRow), encodeRow(newRow)));
    }

    /** Returns the change in a {@code row} of {@link #createInsertion}. */
    public static StatementChange decodeInsertion(Row row) {
        return new StatementChange(
                Objects.equals(row.get(1), true) ? FeedPhase.AFTER_REWRITE : FeedPhase.TRANSIENT,
                Math.toIntExact(row.getLong(2)),
                decodeRow(row.get(3)),
                decodeRow(row.get(4)));
    }

    private static @Nullable Bytes encodeRow(@Nullable Row row) {
        return row == null ? null : Bytes.wrap(row.getEncoded());
    }

    private static @Nullable Row decodeRow(@Nullable Object value) {
        return value instanceof Bytes encoded ? Row.wrapEncoded(encoded.getArray()) : null;
    }
}
