package dev.tidemark.commit.format;

import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One statement's change of a published row, which the net changes of its transaction do not show. It is logged as a row of {@link
 * SystemTables#STATEMENT_CHANGES}. All those of a transaction are in one partition, whose history therefore has them in order.
 *
 * @param versionIndex selects among the {@link PublishedTable#statementTables}, and is 0 if there are none
 * @param part other than {@code WHOLE} only from cluster version 6. Each part has both rows, because a stream decides whether to split
 */
public record StatementChange(
        FeedPhase phase,
        int tableId,
        int versionIndex,
        @Nullable Row oldRow,
        @Nullable Row newRow,
        UpdateOrder.Part part) {
    public StatementChange(FeedPhase phase, int tableId, int versionIndex, @Nullable Row oldRow, @Nullable Row newRow) {
        this(phase, tableId, versionIndex, oldRow, newRow, UpdateOrder.Part.WHOLE);
    }

    /** Returns the change without rows that has a {@code phase} for which {@link FeedPhase#isMarker} holds. */
    public static StatementChange createMarker(FeedPhase phase, int tableId) {
        return new StatementChange(phase, tableId, 0, null, null);
    }

    /** Returns the insertion of this change, which has {@code index} among those of its transaction. */
    public RowChange createInsertion(long index) {
        return new RowChange(
                KeyCodec.encode(index),
                null,
                Row.of(
                        index,
                        phase == FeedPhase.AFTER_REWRITE || phase == FeedPhase.SKIP_NET_CHANGES,
                        new ChangeHeader(tableId, versionIndex, part).encode(),
                        encodeRow(oldRow),
                        encodeRow(newRow)));
    }

    /** Returns the change in a {@code row} of {@link #createInsertion}. */
    public static StatementChange decodeInsertion(Row row) {
        boolean replacesNetChanges = Objects.equals(row.get(1), true);
        ChangeHeader header = ChangeHeader.decode(row.getLong(2));
        if (row.get(3) == null && row.get(4) == null) {
            return createMarker(
                    replacesNetChanges ? FeedPhase.SKIP_NET_CHANGES : FeedPhase.SPLIT_NET_UPDATES, header.tableId());
        }
        return new StatementChange(
                replacesNetChanges ? FeedPhase.AFTER_REWRITE : FeedPhase.TRANSIENT,
                header.tableId(),
                header.versionIndex(),
                decodeRow(row.get(3)),
                decodeRow(row.get(4)),
                header.part());
    }

    /** Returns the id of the table that any row of {@link SystemTables#STATEMENT_CHANGES} describes. */
    public static int decodeTableId(Row row) {
        return ChangeHeader.decode(row.getLong(2)).tableId();
    }

    static @Nullable Bytes encodeRow(@Nullable Row row) {
        return row == null ? null : Bytes.wrap(row.getEncoded());
    }

    static @Nullable Row decodeRow(@Nullable Object value) {
        return value instanceof Bytes encoded ? Row.wrapEncoded(encoded.getArray()) : null;
    }
}
