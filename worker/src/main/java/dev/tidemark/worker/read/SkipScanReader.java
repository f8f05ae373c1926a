package dev.tidemark.worker.read;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DescendingScan;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the first rows of an order that no single scan of the ascending keys provides: keys in different directions, NULL
 * at the other end, or the first rows of each group. It finds the next value of one key column, and reads the rows of that
 * value in the order of the following columns. Not thread-safe.
 */
final class SkipScanReader {
    private static final Codec<State> CODEC = Codec.of(State.class);
    private static final Bytes NULL_KEY = KeyCodec.encode(null);

    /** The level of a range that is yet to be divided by the fixed columns. */
    private static final int UNDIVIDED = -1;

    /** The level of a range whose rows do not count toward the limit, because their order is unknown. */
    private static final int UNORDERED = -2;

    private final StoredTable table;
    private final ReadPath path;
    private final OrderMatch order;
    private final Page page;
    private final long timestamp;
    private final Snapshot rows;

    /** Whether no two rows of a group tie, so that none after the limit is needed. */
    private final boolean isTotalOrder;

    /** Whether each range holds one value of the fixed columns, which is its lower end. */
    private final boolean hasRangePerGroup;

    /** The remaining parts of the current range, the next one last. */
    private final List<Task> tasks = new ArrayList<>();

    private int nextRangeIndex;
    private long groupRowCount;
    private @Nullable Row boundaryRow;
    private @Nullable Row pageCutoffRow;
    private @Nullable RangeScan scan;

    /** A range that starts at this key or later can continue {@link #scan}. */
    private Bytes scanPosition = Bytes.EMPTY;

    /** The keys from {@code lower} to {@code upper}, which all start with {@code prefix} and continue with the sort key at {@code level}. */
    record Task(Bytes lower, Bytes upper, Bytes prefix, int level) {
        Task withRange(Bytes newLower, Bytes newUpper) {
            return new Task(newLower, newUpper, prefix, level);
        }
    }

    /** The {@link PageToken#position} of this reader. */
    record State(int nextRangeIndex, List<Task> tasks) {}

    /** Receives the rows of a task in order, and returns whether to continue. */
    private interface RowVisitor {
        boolean visitRow(Row row, boolean isTruncated);
    }

    SkipScanReader(StoredTable table, ReadPath path, OrderMatch order, Page page) {
        this.table = table;
        this.path = path;
        this.order = order;
        this.page = page;
        this.timestamp = page.getRequest().timestamp();
        this.rows = table.getKeyspace().openSnapshot(timestamp);
        this.isTotalOrder = table.getDefinition().primaryKey().stream()
                .allMatch(column -> order.fixedColumns().contains(column)
                        || order.orderPrefix().stream().anyMatch(key -> key.column() == column));
        this.hasRangePerGroup = path.coversCondition()
                && !path.isRefined()
                && page.getRequest().spec().condition() instanceof KeyCondition.Equal equal
                && equal.columns().equals(order.fixedColumns());
    }

    /** Continues at {@code token}, and returns the next token, or null if the partition is finished. */
    @Nullable
    PageToken read(@Nullable PageToken token) {
        if (token != null) {
            State state = CODEC.decode(token.position().getArray());
            nextRangeIndex = state.nextRangeIndex();
            tasks.addAll(state.tasks());
            groupRowCount = token.rowCount();
            boundaryRow = token.boundaryRow();
        }
        try {
            while (!tasks.isEmpty() || nextRangeIndex < path.ranges().size()) {
                if (!page.tryVisit()) {
                    Bytes position = Bytes.wrap(CODEC.encode(new State(nextRangeIndex, tasks)));
                    return new PageToken(
                            path.source().getId(), position, groupRowCount, boundaryRow, createRemainder());
                }
                if (tasks.isEmpty()) {
                    KeyRange range = path.ranges().get(nextRangeIndex++);
                    addTask(new Task(range.lower(), range.upper(), Bytes.EMPTY, UNDIVIDED));
                } else {
                    runTask(tasks.removeLast());
                }
            }
            return null;
        } finally {
            closeScan();
        }
    }

    private @Nullable IndexRemainder createRemainder() {
        return path.source() instanceof SecondaryIndex index
                ? new IndexRemainder(
                        index.definition().columns(),
                        nextRangeIndex == 0
                                ? Bytes.EMPTY
                                : path.ranges().get(nextRangeIndex - 1).upper(),
                        false,
                        tasks.stream()
                                .map(task -> new KeyRange(task.lower(), task.upper()))
                                .toList())
                : null;
    }

    private void runTask(Task task) {
        if (task.level() == UNDIVIDED) {
            groupRowCount = 0;
            boundaryRow = null;
            pageCutoffRow = page.findCutoffRow();
            divideIntoGroups(task);
        } else if (task.level() == UNORDERED) {
            visitRows(task, false, (row, _) -> addRow(row, false));
        } else if (!trySeparateNulls(task)) {
            List<SortKey> keys = new ArrayList<>(order.orderPrefix()
                    .subList(task.level(), order.orderPrefix().size()));
            SortKey first = keys.getFirst();
            keys.set(0, new SortKey(first.column(), first.descending(), first.descending()));
            if (TableRead.countUniformKeys(keys) == keys.size()) {
                visitRows(task, first.descending(), (row, isTruncated) -> addRow(row, !isTruncated));
            } else {
                splitFirstValue(task, List.of(first.column()), first.descending());
            }
        }
    }

    private void divideIntoGroups(Task task) {
        if (order.fixedColumns().isEmpty()) {
            addTask(new Task(task.lower(), task.upper(), Bytes.EMPTY, 0));
        } else if (hasRangePerGroup) {
            addTask(new Task(task.lower(), task.upper(), task.lower(), 0));
        } else {
            splitFirstValue(task, order.fixedColumns(), needsOnlyEndRows() && order.isDescending());
        }
    }

    /** Returns whether the row that reveals a group is its whole result if it is selected, for a scan in the direction of the order. */
    private boolean needsOnlyEndRows() {
        return order.isGrouped()
                && order.limit() == 1
                && isTotalOrder
                && TableRead.countUniformKeys(order.orderPrefix())
                        == order.orderPrefix().size();
    }

    /** Returns false if a scan in the direction of the task's key already yields NULL at the requested end. */
    private boolean trySeparateNulls(Task task) {
        SortKey key = order.orderPrefix().get(task.level());
        Bytes nullKey = KeyCodec.concatenate(task.prefix(), NULL_KEY);
        if (key.nullsFirst() == key.descending()
                || task.lower().compareTo(nullKey) >= 0
                || task.upper().compareTo(nullKey) <= 0) {
            return false;
        }
        Task values = task.withRange(task.lower(), nullKey);
        Task nulls = task.withRange(nullKey, task.upper());
        addTask(key.nullsFirst() ? values : nulls);
        addTask(key.nullsFirst() ? nulls : values);
        return true;
    }

    /** Replaces {@code task} by the rows that equal its first one in {@code columns}, and the rows after them. */
    private void splitFirstValue(Task task, List<Integer> columns, boolean isDescending) {
        visitRows(task, isDescending, (row, isTruncated) -> {
            Bytes prefix = KeyCodec.concatenate(task.prefix(), KeyCodec.encodeColumns(row, columns));
            KeyRange keys = KeyRange.ofPrefix(prefix);
            int level = task.level() + 1;
            if (path.source() instanceof SecondaryIndex && prefix.getLength() >= DerivedKeys.MAX_COLUMN_BYTES) {
                keys = KeyRange.ofStoredPrefix(prefix);
                level = UNORDERED;
            }
            KeyRange value = keys.intersect(new KeyRange(task.lower(), task.upper()));
            // Without groups, several values of the fixed columns would cost a seek each and end no scan early.
            if (task.level() == UNDIVIDED
                    && !order.isGrouped()
                    && !value.upper().equals(task.upper())) {
                addTask(new Task(value.lower(), task.upper(), Bytes.EMPTY, UNORDERED));
                return false;
            }
            addTask(
                    isDescending
                            ? task.withRange(task.lower(), value.lower())
                            : task.withRange(value.upper(), task.upper()));
            if (task.level() == UNDIVIDED
                    && needsOnlyEndRows()
                    && !isTruncated
                    && page.selectsRow(row, !path.coversCondition())) {
                page.addRow(table, row, 1, timestamp);
            } else {
                addTask(new Task(value.lower(), value.upper(), prefix, level));
            }
            scanPosition = isDescending ? scanPosition : task.lower();
            return false;
        });
    }

    private void addTask(Task task) {
        if (task.lower().compareTo(task.upper()) < 0) {
            tasks.add(task);
        }
    }

    /** Adds {@code row} if it is selected. Returns false, and drops the tasks of its group, if no later row of the group is needed. */
    private boolean addRow(Row row, boolean isOrdered) {
        if (!follows(row, boundaryRow) && !(isOrdered && follows(row, pageCutoffRow))) {
            if (page.selectsRow(row, !path.coversCondition())) {
                page.addRow(table, row, 1, timestamp);
                boundaryRow = isOrdered && ++groupRowCount == order.limit() ? row : boundaryRow;
            }
            if (boundaryRow == null || !isTotalOrder) {
                return true;
            }
        }
        tasks.removeIf(task -> task.level() != UNDIVIDED);
        return false;
    }

    private boolean follows(Row row, @Nullable Row bound) {
        return bound != null && new RowOrder(order.orderPrefix()).compare(row, bound) > 0;
    }

    /** If the page ends first, it adds the rest of {@code task} as a task. */
    private void visitRows(Task task, boolean isDescending, RowVisitor visitor) {
        if (isDescending) {
            visitDescending(task, visitor);
            return;
        }
        if (scan == null || task.lower().compareTo(scanPosition) < 0) {
            closeScan();
            scan = path.source().getKeyspace().openScan(timestamp);
        }
        RangeScan entries = scan;
        scanPosition = task.upper();
        Cursor entry = entries.startRange(task.lower(), task.upper());
        while (entry != null
                && (entry.isTombstone()
                        || visitEntry(entry.copyKey(), Objects.requireNonNull(entry.copyValue()), visitor))) {
            entry = entries.next();
            if (entry != null && !page.tryVisit()) {
                addTask(task.withRange(Bytes.wrap(entry.copyKey()), task.upper()));
                return;
            }
        }
    }

    private void visitDescending(Task task, RowVisitor visitor) {
        try (DescendingScan windows =
                path.source().getKeyspace().openDescendingScan(timestamp, task.lower(), task.upper())) {
            while (true) {
                for (DescendingScan.Entry entry : windows.readWindow()) {
                    if (!visitEntry(entry.key(), entry.value().get(), visitor)) {
                        return;
                    }
                    if (!page.tryVisit()) {
                        addTask(task.withRange(task.lower(), Bytes.wrap(entry.key())));
                        return;
                    }
                }
                if (!(windows.getPosition() instanceof Bytes position)) {
                    return;
                }
                if (!page.tryVisit()) {
                    addTask(task.withRange(task.lower(), position));
                    return;
                }
            }
        }
    }

    private boolean visitEntry(byte[] key, byte[] value, RowVisitor visitor) {
        if (!(path.source() instanceof SecondaryIndex)) {
            return visitor.visitRow(table.decodeRow(value), false);
        }
        byte[] primaryKey = SecondaryIndex.getPrimaryKey(key, value);
        byte[] encoded =
                Verify.verifyNotNull(rows.get(primaryKey), "an index entry refers to a row that does not exist");
        return visitor.visitRow(table.decodeRow(encoded), SecondaryIndex.isTruncated(key.length, primaryKey));
    }

    private void closeScan() {
        if (scan != null) {
            scan.close();
        }
    }
}
