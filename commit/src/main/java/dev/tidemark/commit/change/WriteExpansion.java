package dev.tidemark.commit.change;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.function.ComputedKeys;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the output rows of a write plan into updates to its table and to the key tables of its unique constraints. */
public final class WriteExpansion {
    /** By the identity of the constraint. */
    private static final Cache<TableDefinition.UniqueConstraint, ComputedKeys> COMPUTED_KEYS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private WriteExpansion() {}

    /** Passes the updates of the row {@code output} of a {@link StatementPlan.Write} to {@code consumer}. */
    public static void expandRow(TableDefinition table, Row output, long diff, Consumer<TableUpdate> consumer) {
        Row oldRow = (Row) output.get(StatementPlan.Write.OLD_ROW);
        Row newRow = (Row) output.get(StatementPlan.Write.NEW_ROW);
        Bytes oldKey = oldRow == null ? null : table.encodePrimaryKey(oldRow);
        if (oldRow != null) {
            consumer.accept(new TableUpdate(table.id(), Objects.requireNonNull(oldKey), oldRow, -diff, false));
        }
        if (newRow != null) {
            Bytes newKey = table.encodePrimaryKey(newRow);
            boolean isNewKey = !newKey.equals(oldKey) && hasChosenKeys(table);
            consumer.accept(new TableUpdate(table.id(), newKey, newRow, diff, isNewKey));
        }
        for (TableDefinition.UniqueConstraint constraint : table.uniqueConstraints()) {
            Row oldKeyRow = projectUniqueKey(table, oldRow, constraint);
            Row newKeyRow = projectUniqueKey(table, newRow, constraint);
            if (Objects.equals(oldKeyRow, newKeyRow)) {
                continue;
            }
            if (oldKeyRow != null) {
                consumer.accept(new TableUpdate(
                        constraint.keyTableId(), KeyCodec.encodeRow(oldKeyRow), oldKeyRow, -diff, false));
            }
            if (newKeyRow != null) {
                consumer.accept(
                        new TableUpdate(constraint.keyTableId(), KeyCodec.encodeRow(newKeyRow), newKeyRow, diff, true));
            }
        }
    }

    /**
     * Throws 54000 if {@code output} gives a row of {@code table} unique keys that are too big, because each is stored as a row of its key
     * table. A write may keep the stored keys of a row that exceed the limits, but not enlarge them.
     */
    static void checkKeySizes(TableDefinition table, Row output) {
        List<TableDefinition.UniqueConstraint> constraints = table.uniqueConstraints();
        if (!(output.get(StatementPlan.Write.NEW_ROW) instanceof Row newRow)
                || !mayHaveLargeKeys(constraints, newRow)) {
            return;
        }
        Row oldRow = (Row) output.get(StatementPlan.Write.OLD_ROW);
        long totalBytes = 0;
        for (TableDefinition.UniqueConstraint constraint : constraints) {
            int keyBytes = measureUniqueKey(table, newRow, constraint);
            if (keyBytes > Limits.MAX_ROW_BYTES && keyBytes > measureUniqueKey(table, oldRow, constraint)) {
                throw createSizeError(
                        "key of unique constraint \"" + constraint.name() + "\" is", keyBytes, Limits.MAX_ROW_BYTES);
            }
            totalBytes += keyBytes;
        }
        if (totalBytes > Limits.MAX_UNIQUE_KEY_BYTES_PER_ROW
                && totalBytes
                        > constraints.stream()
                                .mapToLong(constraint -> measureUniqueKey(table, oldRow, constraint))
                                .sum()) {
            throw createSizeError(
                    "unique keys of a row of table \"" + table.name() + "\" are",
                    totalBytes,
                    Limits.MAX_UNIQUE_KEY_BYTES_PER_ROW);
        }
    }

    /** A key of plain columns is no larger than its row. */
    private static boolean mayHaveLargeKeys(List<TableDefinition.UniqueConstraint> constraints, Row row) {
        for (TableDefinition.UniqueConstraint constraint : constraints) {
            if (constraint.isComputed()) {
                return true;
            }
        }
        return (long) constraints.size() * row.getEncoded().length > Limits.MAX_ROW_BYTES;
    }

    private static int measureUniqueKey(
            TableDefinition table, @Nullable Row row, TableDefinition.UniqueConstraint constraint) {
        return projectUniqueKey(table, row, constraint) instanceof Row key ? key.getEncoded().length : 0;
    }

    private static SqlException createSizeError(String subject, long byteCount, int maxBytes) {
        return SqlError.of(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        subject + " too big: size " + byteCount + ", maximum size " + maxBytes)
                .withHint("Index a hash of the value, such as md5().")
                .toException();
    }

    /** Returns the RETURNING row in {@code output}, if the statement has one. */
    public static @Nullable Row findReturningRow(Row output) {
        return (Row) output.get(StatementPlan.Write.RETURNING_ROW);
    }

    /** Returns the 23505 error for {@code row} of {@code table}. */
    public static SqlError createUniqueViolation(TableDefinition table, Row row) {
        List<String> names = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (int index : table.primaryKey()) {
            ColumnDefinition column = table.columns().get(index);
            names.add(column.name());
            values.add(ValueFormats.formatText(Objects.requireNonNull(row.get(index)), column.type(), ZoneOffset.UTC));
        }
        return SqlError.of(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates unique constraint \"" + table.primaryKeyName() + "\"")
                .withDetail(
                        "Key (" + String.join(", ", names) + ")=(" + String.join(", ", values) + ") already exists.")
                .withConstraintName(table.primaryKeyName());
    }

    /** Returns whether inserted keys can collide. Hidden row ids and the keys of a backup are unique by construction, and additive rows are summed. */
    public static boolean hasChosenKeys(TableDefinition table) {
        return table.kind() != TableKind.ACCUMULATION
                && table.kind() != TableKind.RESTORING
                && !table.columns().get(table.primaryKey().getFirst()).hidden();
    }

    private static @Nullable Row projectUniqueKey(
            TableDefinition table, @Nullable Row row, TableDefinition.UniqueConstraint constraint) {
        if (row == null) {
            return null;
        }
        if (constraint.isComputed()) {
            Row key = COMPUTED_KEYS
                    .get(
                            constraint,
                            _ -> new ComputedKeys(
                                    constraint.listKeyValues(LinearPlan.createColumns(table.getColumnTypes()))))
                    .evaluateKeys(row);
            return Arrays.asList(key.getValues()).contains(null) ? null : key;
        }
        Object[] values = new Object[constraint.columns().size()];
        for (int index = 0; index < values.length; index++) {
            Object value = row.get(constraint.columns().get(index));
            if (value == null) {
                return null;
            }
            values[index] = value;
        }
        return Row.of(values);
    }
}
