package dev.tidemark.worker.read;

import dev.tidemark.core.Row;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads changes by comparing the keys of a {@link ReadPath} at two timestamps. Its cost follows the number of those keys,
 * so a catch-up of a few keys stays cheap across a commit of millions of rows. Not thread-safe.
 */
final class DifferenceReader {
    /** Comparing a key costs several look-ups, about as much as reading this many changes from the history. */
    private static final int CHANGES_PER_COMPARED_KEY = 8;
    /** Below this many changes, estimating the alternative costs more than it can save. */
    private static final int MIN_ESTIMATED_CHANGES = 512;

    private final StoredTable table;
    private final ReadPath path;
    private final Page page;
    private final Version before;
    private final Version after;

    /** Whether the row of a key can differ only if that key has a new version. An index entry outlives changes of its row. */
    private final boolean changesHaveVersions;

    private record Version(Snapshot entries, Snapshot rows) {}

    DifferenceReader(StoredTable table, ReadPath path, Page page, long afterTimestamp) {
        this.table = table;
        this.path = path;
        this.page = page;
        this.before = openVersion(afterTimestamp);
        this.after = openVersion(page.getRequest().timestamp());
        this.changesHaveVersions = path.source() == table
                && !table.getHistory()
                        .hasRangeDeletion(afterTimestamp, page.getRequest().timestamp());
    }

    /** Returns whether this is expected to be faster than a {@link HistoryReader}. */
    boolean isCheaperThanHistory() {
        long changeCount = table.getHistory()
                .estimateChangeCount(
                        before.entries().getTimestamp(), after.entries().getTimestamp());
        if (path.isPointLookUp()) {
            return path.ranges().size() <= changeCount;
        }
        if (changeCount < MIN_ESTIMATED_CHANGES) {
            return false;
        }
        long keyBudget = changeCount / CHANGES_PER_COMPARED_KEY;
        for (KeyRange range : path.ranges()) {
            keyBudget -= 1
                    + after.entries()
                            .estimateKeyCount(
                                    range.lower().getArray(), range.upper().getArray());
            if (keyBudget < 0) {
                return false;
            }
        }
        return true;
    }

    /** Continues at {@code token}, and returns the next token, or null if the partition is finished. */
    @Nullable
    PageToken read(@Nullable PageToken token) {
        KeyRange remainder = token == null ? KeyRange.ALL : new KeyRange(token.position(), KeyRange.ALL.upper());
        for (KeyRange range : path.ranges()) {
            KeyRange remaining = range.intersect(remainder);
            byte[] position = remaining.isEmpty() ? null : compareRange(remaining);
            if (position != null) {
                return PageToken.of(path.source().getId(), position);
            }
        }
        return null;
    }

    private byte @Nullable [] compareRange(KeyRange range) {
        byte[] lowerKey = range.lower().getArray();
        if (path.isPointLookUp()) {
            return tryCompareKey(lowerKey) ? null : lowerKey;
        }
        Cursor keys = after.entries().openCursor();
        byte[] upperKey = range.upper().getArray();
        for (boolean found = keys.seek(lowerKey); found && keys.compareKey(upperKey) < 0; found = keys.next()) {
            byte[] key = keys.copyKey();
            if (!tryCompareKey(key)) {
                return key;
            }
        }
        return null;
    }

    private boolean tryCompareKey(byte[] key) {
        if (!page.tryVisit()) {
            return false;
        }
        if (changesHaveVersions
                && !after.entries().mayHaveNewVersion(key, before.entries().getTimestamp())) {
            return true;
        }
        byte[] oldRow = findRow(before, key);
        byte[] newRow = findRow(after, key);
        if (!Arrays.equals(oldRow, newRow)) {
            addRow(oldRow, -1);
            addRow(newRow, 1);
        }
        return true;
    }

    private byte @Nullable [] findRow(Version version, byte[] key) {
        byte[] value = version.entries().get(key);
        return value != null && path.source() instanceof SecondaryIndex
                ? version.rows().get(SecondaryIndex.getPrimaryKey(key, value))
                : value;
    }

    private void addRow(byte @Nullable [] encoded, long diff) {
        if (encoded == null) {
            return;
        }
        if (path.source() instanceof LocalAggregate aggregate) {
            page.addAdditiveRow(Row.wrapEncoded(encoded), diff, aggregate.getKeyWidth());
            return;
        }
        Row row = table.decodeRow(encoded);
        if (page.selectsRow(row, !path.coversCondition())) {
            page.addRow(table, row, diff, 0);
        }
    }

    private Version openVersion(long timestamp) {
        return new Version(
                path.source().getKeyspace().openSnapshot(timestamp),
                table.getKeyspace().openSnapshot(timestamp));
    }
}
