package dev.tidemark.commit.change;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.plan.StatementPlan;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the output rows of a statement's plan into its row count, its result rows and its table updates, wherever those rows were
 * evaluated. Not thread-safe.
 */
public final class EffectBuilder {
    private final @Nullable TableDefinition targetTable;
    private final ObjLongConsumer<Row> resultRows;
    private final Consumer<TableUpdate> updates;
    private final RowUpdateListener rowUpdates;
    private long rowCount;
    private boolean insertsKeys;

    /** The operations on the target table, with a bit for each ordinal. */
    private int targetOperations;

    /** The same for cascades and writes in WITH, by table id. */
    private Int2IntMap sideOperations = Int2IntMaps.EMPTY_MAP;

    /** Receives both rows of each output that updates a row. */
    interface RowUpdateListener {
        void addRowUpdate(TableDefinition table, Row oldRow, Row newRow, long diff);
    }

    /**
     * Starts without rows.
     *
     * @param targetTable null for a query
     * @param resultRows receives each RETURNING row, or each row of a query, with its diff
     * @param updates receives the updates of the target table and of the key tables of its unique constraints
     */
    public EffectBuilder(
            @Nullable TableDefinition targetTable, ObjLongConsumer<Row> resultRows, Consumer<TableUpdate> updates) {
        this(targetTable, resultRows, updates, (_, _, _, _) -> {});
    }

    EffectBuilder(
            @Nullable TableDefinition targetTable,
            ObjLongConsumer<Row> resultRows,
            Consumer<TableUpdate> updates,
            RowUpdateListener rowUpdates) {
        this.rowUpdates = rowUpdates;
        this.targetTable = targetTable;
        this.resultRows = resultRows;
        this.updates = update -> {
            insertsKeys |= update.isNewKey();
            updates.accept(update);
        };
    }

    /**
     * Adds a row of {@link StatementPlan#source}, or with a negative {@code diff} retracts one.
     *
     * @throws SqlException 54000, before it has any effect, if {@code output} writes a row or a unique key that is too big
     */
    public void addOutput(Row output, long diff) {
        if (targetTable != null && diff > 0 && targetTable.kind() != TableKind.RESTORING) {
            checkRowSize(output);
            WriteExpansion.checkKeySizes(targetTable, output);
        }
        rowCount += diff;
        Row resultRow = targetTable == null ? output : WriteExpansion.findReturningRow(output);
        if (resultRow != null) {
            resultRows.accept(resultRow, diff);
        }
        if (targetTable != null) {
            targetOperations |= computeOperationBit(output);
            expandRow(targetTable, output, diff);
        }
    }

    /** Adds a change of a cascade or of a write in WITH. It counts toward neither the rows nor the result. */
    void addSideChange(TableDefinition table, @Nullable Row oldRow, @Nullable Row newRow, long diff) {
        Row output = Row.of(oldRow, newRow, null);
        if (diff > 0) {
            checkRowSize(output);
            WriteExpansion.checkKeySizes(table, output);
        }
        sideOperations = sideOperations.isEmpty() ? new Int2IntArrayMap() : sideOperations;
        sideOperations.put(table.id(), sideOperations.get(table.id()) | computeOperationBit(output));
        expandRow(table, output, diff);
    }

    private void expandRow(TableDefinition table, Row output, long diff) {
        WriteExpansion.expandRow(table, output, diff, updates);
        if (output.get(StatementPlan.Write.OLD_ROW) instanceof Row oldRow
                && output.get(StatementPlan.Write.NEW_ROW) instanceof Row newRow) {
            rowUpdates.addRowUpdate(table, oldRow, newRow, diff);
        }
    }

    private static int computeOperationBit(Row output) {
        Object oldRow = output.get(StatementPlan.Write.OLD_ROW);
        Object newRow = output.get(StatementPlan.Write.NEW_ROW);
        return oldRow == null && newRow == null
                ? 0
                : 1 << Operation.classifyChange(oldRow, newRow).ordinal();
    }

    /** Returns what the outputs so far do to rows of the table {@code tableId}, including the retracted ones. */
    Set<Operation> listOperations(int tableId) {
        int bits = sideOperations.get(tableId)
                | (targetTable != null && targetTable.id() == tableId ? targetOperations : 0);
        Set<Operation> operations = EnumSet.allOf(Operation.class);
        operations.removeIf(operation -> (bits & 1 << operation.ordinal()) == 0);
        return operations;
    }

    /** ADD COLUMN can take a stored row past the limit. A write may keep such a row, but not enlarge it. */
    private static void checkRowSize(Row output) {
        int rowBytes = getRowBytes(output, StatementPlan.Write.NEW_ROW);
        if (rowBytes > Limits.MAX_ROW_BYTES && rowBytes > getRowBytes(output, StatementPlan.Write.OLD_ROW)) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "row is too big: size " + rowBytes + ", maximum size " + Limits.MAX_ROW_BYTES);
        }
    }

    private static int getRowBytes(Row output, int index) {
        return output.get(index) instanceof Row row ? row.getEncoded().length : 0;
    }

    /** Adds the row count and the result rows of {@code changes}, whose updates are already staged. */
    void addStagedChanges(EncodedChanges changes) {
        // Workers only continue a statement that has had outputs, unless it deletes a range.
        targetOperations = targetOperations != 0 ? targetOperations : 1 << Operation.DELETE.ordinal();
        rowCount += changes.rowCount();
        insertsKeys |= !changes.newKeyBounds().isEmpty();
        changes.returningRows().forEach(row -> resultRows.accept(row, 1));
    }

    /** Returns the sum of the diffs of all outputs. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns whether an update has added or retracted a key that could collide with that of another row. */
    public boolean insertsKeys() {
        return insertsKeys;
    }
}
