package dev.tidemark.commit.reference;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Guards;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.DefinitionSizes;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.ForeignKey.ReferentialAction;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key, compiled against one catalog. A <em>key</em> is a row of the referenced values, in the order of the parent's key. It is
 * immutable. Plans outlive their catalog, so it retains a table's definition only if it needs all of it.
 */
final class Link {
    /** This object, its foreign key and its two {@link KeyLookup}s. */
    private static final int LINK_BYTES = 1_536;

    private static final int KEY_COLUMN_BYTES = 512;

    private final ForeignKey foreignKey;
    private final int childId;
    private final TableLabels childLabels;
    private final TableLabels parentLabels;
    private final List<Integer> parentColumns;
    private final List<Integer> childColumns;
    private final KeyLookup parents;
    private final KeyLookup children;

    /** Present if an action changes children. */
    private final @Nullable ChildWriter writer;

    /** What errors show of a table. {@code keyColumns} are in the order of a key. */
    private record TableLabels(String name, List<ResultColumn> keyColumns) {
        static TableLabels create(TableDefinition table, List<Integer> keyColumns) {
            return new TableLabels(
                    table.name(),
                    keyColumns.stream()
                            .map(table.columns()::get)
                            .map(column -> new ResultColumn(column.name(), column.type()))
                            .toList());
        }
    }

    /** {@code converters} convert a key to the types of {@link #childColumns}. */
    private record ChildWriter(TableDefinition child, List<Evaluator> converters, Evaluator check) {}

    Link(ForeignKey foreignKey, TableDefinition child, Catalog catalog) {
        this.foreignKey = foreignKey;
        childId = child.id();
        TableDefinition parent = catalog.getTable(foreignKey.parentTableId());
        TableDefinition.UniqueConstraint unique = foreignKey.findLookupConstraint(parent);
        parentColumns = unique == null ? parent.primaryKey() : unique.columns();
        childColumns = parentColumns.stream()
                .map(column ->
                        foreignKey.columns().get(foreignKey.parentColumns().indexOf(column)))
                .toList();
        childLabels = TableLabels.create(child, childColumns);
        parentLabels = TableLabels.create(parent, parentColumns);
        // The key table of a unique constraint is partitioned by the key, unlike the constraint's index.
        TableDefinition keyTable = unique == null ? parent : catalog.getTable(unique.keyTableId());
        parents = new KeyLookup(keyTable, keyTable.primaryKey());
        children = new KeyLookup(child, childColumns);
        writer =
                foreignKey.onDelete().changesChildren() || foreignKey.onUpdate().changesChildren()
                        ? compileWriter(child, childColumns, parentLabels.keyColumns())
                        : null;
    }

    private static ChildWriter compileWriter(
            TableDefinition child, List<Integer> childColumns, List<ResultColumn> parentKey) {
        return new ChildWriter(
                child,
                IntStream.range(0, childColumns.size())
                        .mapToObj(index -> Casts.createStoredAssignment(
                                new Expression.Column(
                                        index, parentKey.get(index).type()),
                                child.columns().get(childColumns.get(index)).type()))
                        .map(ExpressionCompiler::compile)
                        .toList(),
                ExpressionCompiler.compile(Guards.checkConstraints(
                        child,
                        LinearPlan.createColumns(child.getColumnTypes()),
                        childColumns.stream().mapToInt(Integer::intValue),
                        Expressions.TRUE)));
    }

    /** Includes the definition of the child table and its compiled checks, if it has them. */
    long estimateHeapBytes() {
        return LINK_BYTES
                + (long) KEY_COLUMN_BYTES * childColumns.size()
                + (writer == null ? 0 : 2 * DefinitionSizes.estimateHeapBytes(writer.child()));
    }

    ForeignKey getForeignKey() {
        return foreignKey;
    }

    int getChildId() {
        return childId;
    }

    /** Requires {@link #changesChildren}. */
    TableDefinition getChild() {
        return Objects.requireNonNull(writer).child();
    }

    KeyLookup getParents() {
        return parents;
    }

    KeyLookup getChildren() {
        return children;
    }

    boolean changesChildren() {
        return writer != null;
    }

    /** Returns the action for a parent row that loses its key and becomes {@code newRow}. */
    ReferentialAction getAction(@Nullable Row newRow) {
        return newRow == null ? foreignKey.onDelete() : foreignKey.onUpdate();
    }

    /** Returns the key of a parent row, or null if the row is absent or the key has a NULL. */
    @Nullable
    Key findParentKey(@Nullable Row row) {
        return Key.find(row, parentColumns);
    }

    /** The same for the key that a child row references. */
    @Nullable
    Key findChildKey(@Nullable Row row) {
        return Key.find(row, childColumns);
    }

    /** Returns what {@code action} assigns to the children of a parent row that becomes {@code newRow}; {@link Row#EMPTY} deletes them. */
    Row computeAssignment(ReferentialAction action, @Nullable Row newRow) {
        if (action == ReferentialAction.SET_NULL) {
            return Row.of(new Object[childColumns.size()]);
        }
        return newRow == null
                ? Row.EMPTY
                : Row.of(parentColumns.stream().map(newRow::get).toArray());
    }

    /** Returns {@code childRow} with {@code assignment}. Throws if a value does not fit its column. */
    Row assignKey(Row childRow, Row assignment, StatementContext context) {
        @Nullable Object[] values = childRow.getValues().clone();
        List<Evaluator> converters = Objects.requireNonNull(writer).converters();
        for (int index = 0; index < converters.size(); index++) {
            values[childColumns.get(index)] = converters.get(index).evaluate(assignment, context);
        }
        return Row.of(values);
    }

    /** Throws if {@code childRow}, a result of {@link #assignKey}, violates a NOT NULL or CHECK constraint. */
    void checkChild(Row childRow, StatementContext context) {
        Objects.requireNonNull(writer).check().evaluate(childRow, context);
    }

    SqlError createMissingParentError(Key key) {
        return foreignKey
                .createMissingParentError(childLabels.name())
                .withDetail(formatKey(key, childLabels) + " is not present in table \"" + parentLabels.name() + "\".");
    }

    SqlError createRemainingChildError(Key key, boolean isRestricted) {
        return SqlError.of(
                        isRestricted ? SqlState.RESTRICT_VIOLATION : SqlState.FOREIGN_KEY_VIOLATION,
                        "update or delete on table \"" + parentLabels.name() + "\" violates "
                                + (isRestricted ? "RESTRICT setting of " : "") + "foreign key constraint \""
                                + foreignKey.name() + "\" on table \"" + childLabels.name() + "\"")
                .withDetail(formatKey(key, parentLabels) + (isRestricted ? " is" : " is still")
                        + " referenced from table \"" + childLabels.name() + "\".")
                .withTableName(childLabels.name())
                .withConstraintName(foreignKey.name());
    }

    private String formatKey(Key key, TableLabels table) {
        StringJoiner names = new StringJoiner(", ", "(", ")");
        StringJoiner values = new StringJoiner(", ", "(", ")");
        for (int parentColumn : foreignKey.parentColumns()) {
            int index = parentColumns.indexOf(parentColumn);
            ResultColumn column = table.keyColumns().get(index);
            names.add(column.name());
            values.add(ValueFormats.formatText(
                    Objects.requireNonNull(key.values().get(index)), column.type(), ZoneOffset.UTC));
        }
        return "Key " + names + "=" + values;
    }

    /** Returns a value that is equal for two links whose checks and cascades have the same results. */
    List<Object> describeSemantics() {
        return List.of(
                foreignKey.withValidation(),
                childId,
                parents.getTableId(),
                writer instanceof ChildWriter(TableDefinition child, List<Evaluator> _, Evaluator _)
                        ? List.of(
                                child.columns(),
                                child.checks(),
                                child.uniqueConstraints(),
                                child.listEvaluatedIndexes())
                        : List.of());
    }
}
