package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.sort.SpillQueue;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.statement.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cursors that a session has opened with DECLARE. A cursor reads its query as the client fetches, and ends with its
 * transaction. One WITH HOLD copies its rows to a temporary file at once, so that it can outlive the transaction.
 */
final class CursorStore {
    private static final int MAX_CURSOR_COUNT = 100;

    /** Covers the last block of a {@link SpillQueue}, which stays in memory. */
    private static final int CURSOR_BYTES = 128 << 10;

    private final MemoryAccount memory;
    private final MemoryContext resultMemory;
    private final Map<String, Cursor> cursors = new HashMap<>();

    private static final class Cursor {
        final List<ResultColumn> columns;
        final RowStream rows;
        final boolean held;
        final long savepointNumber;
        boolean committed;
        boolean exhausted;
        boolean failed;

        Cursor(Action.Declare declaration, long savepointNumber, RowStream rows) {
            this.savepointNumber = savepointNumber;
            this.columns = declaration.columns();
            this.held = declaration.held();
            this.rows = rows;
        }
    }

    CursorStore(MemoryAccount memory, MemoryContext resultMemory) {
        this.resultMemory = resultMemory;
        this.memory = memory;
    }

    boolean hasCursor(String name) {
        return cursors.containsKey(name);
    }

    /** Takes ownership of {@code rows}. {@code savepointNumber} is that of the session's latest savepoint. */
    void addCursor(Action.Declare declaration, long savepointNumber, UpdateCursor rows) {
        try {
            if (hasCursor(declaration.name())) {
                throw new SqlException(
                        SqlState.DUPLICATE_CURSOR, "cursor \"" + declaration.name() + "\" already exists");
            }
            if (cursors.size() >= MAX_CURSOR_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can have at most " + MAX_CURSOR_COUNT + " cursors");
            }
            memory.reserveBytes(CURSOR_BYTES);
        } catch (RuntimeException | StackOverflowError e) {
            rows.close();
            throw e;
        }
        if (!declaration.held()) {
            putCursor(declaration, savepointNumber, rows);
            return;
        }
        SpillQueue copy = new SpillQueue();
        putCursor(declaration, savepointNumber, Cursors.create(copy::pollBatch, copy::close));
        try {
            rows.drain(copy::add);
        } catch (RuntimeException | StackOverflowError e) {
            closeCursor(declaration.name());
            throw e;
        }
    }

    private void putCursor(Action.Declare declaration, long savepointNumber, UpdateCursor rows) {
        cursors.put(declaration.name(), new Cursor(declaration, savepointNumber, new RowStream(rows, resultMemory)));
    }

    List<ResultColumn> getColumns(String name) {
        return getCursor(name).columns;
    }

    /** Returns up to {@code rowCount} further rows, which the client expects to have {@code columns}. */
    UpdateCursor fetchRows(String name, long rowCount, List<ResultColumn> columns, Runnable interruptCheck) {
        Cursor cursor = getCursor(name);
        if (!ResultColumn.areCompatible(columns, cursor.columns)) {
            throw new SqlException(
                    SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" was replaced after FETCH was bound");
        }
        long[] remainingCount = {rowCount};
        return Cursors.create(
                () -> {
                    Row row = remainingCount[0]-- > 0 ? readRow(name, cursor, interruptCheck) : null;
                    return row == null ? null : List.of(new Update(row, 1));
                },
                () -> {});
    }

    private static @Nullable Row readRow(String name, Cursor cursor, Runnable interruptCheck) {
        if (cursor.failed) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor \"" + name + "\" has failed or was closed");
        }
        if (cursor.exhausted) {
            return null;
        }
        // After an exception the position is unknown, so a later FETCH must not continue.
        cursor.failed = true;
        Row row = cursor.rows.readRow(interruptCheck);
        cursor.failed = false;
        cursor.exhausted = row == null;
        return row;
    }

    /** Runs {@code sender}, which sends fetched rows. If it fails, the client may lack rows that the cursor has passed, so the cursor fails too. */
    void sendFetchedRows(String name, Runnable sender) {
        try {
            sender.run();
        } catch (RuntimeException | StackOverflowError e) {
            if (cursors.get(name) instanceof Cursor cursor) {
                cursor.failed = true;
            }
            throw e;
        }
    }

    void closeCursor(String name) {
        Cursor cursor = getCursor(name);
        cursors.remove(name);
        memory.releaseBytes(CURSOR_BYTES);
        cursor.failed = true;
        cursor.rows.close();
    }

    /** Keeps only the cursors WITH HOLD whose transactions have committed. */
    void endTransaction(boolean committed) {
        if (!cursors.isEmpty()) {
            closeCursors(cursor -> !cursor.held || !(committed || cursor.committed));
            cursors.values().forEach(cursor -> cursor.committed = true);
        }
    }

    void closeOpenedSince(long savepointNumber) {
        closeCursors(cursor -> cursor.savepointNumber >= savepointNumber);
    }

    void closeAll() {
        closeCursors(_ -> true);
    }

    private void closeCursors(Predicate<Cursor> condition) {
        List.copyOf(cursors.keySet()).stream()
                .filter(name -> condition.test(getCursor(name)))
                .forEach(this::closeCursor);
    }

    private Cursor getCursor(String name) {
        Cursor cursor = cursors.get(name);
        if (cursor == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
        }
        return cursor;
    }
}
