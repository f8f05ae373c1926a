package dev.tidemark.commit.format;

import com.google.common.hash.Hashing;
import dev.tidemark.commit.slot.UpdateOrder.Part;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code $statement_changes} with the operations of each statement, for streams of only some operations. They need cluster version 6.
 *
 * <p>A statement that has outgrown the memory cannot pair its old and new rows. It logs each as a <em>half</em>, under an index that is a hash of
 * the row's key. The stage then collects the halves of a key, with those of later corrections, and {@link #decodeEntry} sums them.
 */
public final class OperationRows {
    private static final long FIRST_INDEX = 1L << 62;
    private static final int SECTION_BIT_COUNT = 2;
    private static final int POSITION_BIT_COUNT = 40;

    /** The parts of one statement, in the order of their delivery. The ordinals are stored. */
    public enum Section {
        BEFORE_HALVES,
        HALVES,
        AFTER_HALVES
    }

    private record TableKey(int tableId, Bytes key) {}

    private OperationRows() {}

    /** {@code change} is a marker or an {@link FeedPhase#OPERATION}, and {@code position} is unique in its transaction. */
    public static Row encodeChange(int statementIndex, Section section, int position, StatementChange change) {
        return Row.of(
                computeIndex(statementIndex, section, position),
                null,
                new ChangeHeader(change.tableId(), change.versionIndex(), change.part()).encode(),
                StatementChange.encodeRow(change.oldRow()),
                StatementChange.encodeRow(change.newRow()));
    }

    /** Returns the row for the addition of {@code row}, or unless {@code isAdded} for its retraction. */
    public static Row encodeHalf(int statementIndex, int tableId, Bytes key, Row row, boolean isAdded) {
        long hash =
                Hashing.farmHashFingerprint64().hashBytes(key.getArray()).asLong() >>> (Long.SIZE - POSITION_BIT_COUNT);
        return Row.of(
                computeIndex(statementIndex, Section.HALVES, hash),
                isAdded,
                new ChangeHeader(tableId, 0, Part.WHOLE).encode(),
                key,
                StatementChange.encodeRow(row));
    }

    public static boolean isOperationRow(Row row) {
        return row.getLong(0) >= FIRST_INDEX;
    }

    /** Returns the changes in the rows of one index, in an order that does not depend on that of {@code entry}. */
    public static List<StatementChange> decodeEntry(List<Update> entry) {
        List<StatementChange> changes = new ArrayList<>(1);
        Map<TableKey, Multiset<Row>> rowsByKey =
                new TreeMap<>(Comparator.comparingInt(TableKey::tableId).thenComparing(TableKey::key));
        for (Update update : entry) {
            Row logged = update.row();
            ChangeHeader header = ChangeHeader.decode(logged.getLong(2));
            Row row = StatementChange.decodeRow(logged.get(4));
            if (logged.get(1) instanceof Boolean isAdded) {
                rowsByKey
                        .computeIfAbsent(
                                new TableKey(header.tableId(), (Bytes) Objects.requireNonNull(logged.get(3))),
                                _ -> new Multiset<>())
                        .add(Objects.requireNonNull(row), isAdded ? update.diff() : -update.diff());
            } else {
                Row oldRow = StatementChange.decodeRow(logged.get(3));
                FeedPhase phase = oldRow == null && row == null ? FeedPhase.USE_OPERATIONS : FeedPhase.OPERATION;
                changes.add(new StatementChange(
                        phase, header.tableId(), header.versionIndex(), oldRow, row, header.part()));
            }
        }
        rowsByKey.forEach((key, rows) -> {
            if (!rows.isEmpty()) {
                @Nullable Row[] pair = new Row[2];
                rows.forEach((row, diff) -> pair[diff < 0 ? 0 : 1] = row);
                changes.add(new StatementChange(FeedPhase.OPERATION, key.tableId(), 0, pair[0], pair[1]));
            }
        });
        return changes;
    }

    private static long computeIndex(int statementIndex, Section section, long position) {
        return FIRST_INDEX
                | ((long) statementIndex << SECTION_BIT_COUNT | section.ordinal()) << POSITION_BIT_COUNT
                | position;
    }
}
