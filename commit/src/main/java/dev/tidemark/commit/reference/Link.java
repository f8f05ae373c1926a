package dev.tidemark.commit.reference;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Guards;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.ForeignKey.ReferentialAction;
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

/** A foreign key, compiled against one catalog. A <em>key</em> is a row of the referenced values, in the order of the parent's key. */
final class Link {
    private final ForeignKey foreignKey;
    private final TableDefinition child;
    private final TableDefinition parent;
    private final List<Integer> parentColumns;
    private final List<Integer> childColumns;
    private final KeyLookup parents;
    private final KeyLookup children;

    /** These convert a key to the types of {@link #childColumns}. */
    private final Evaluator[] converters;

    private final Evaluator childCheck;

    Link(ForeignKey foreignKey, TableDefinition child, Catalog catalog) {
        this.foreignKey = foreignKey;
        this.child = child;
        parent = catalog.getTable(foreignKey.parentTableId());
        TableDefinition.UniqueConstraint unique =
                foreignKey.references(parent.primaryKey()) ? null : foreignKey.findUniqueConstraint(parent);
        parentColumns = unique == null ? parent.primaryKey() : unique.columns();
        childColumns = parentColumns.stream()
                .map(column ->
                        foreignKey.columns().get(foreignKey.parentColumns().indexOf(column)))
                .toList();
        // The key table of a unique constraint is partitioned by the key, unlike the constraint's index.
        TableDefinition keyTable = unique == null ? parent : catalog.getTable(unique.keyTableId());
        parents = new KeyLookup(keyTable, keyTable.primaryKey());
        children = new KeyLookup(child, childColumns);
        converters = ExpressionCompiler.compileAll(IntStream.range(0, childColumns.size())
                .mapToObj(index -> Casts.createStoredAssignment(
                        new Expression.Column(
                                index,
                                parent.columns().get(parentColumns.get(index)).type()),
                        child.columns().get(childColumns.get(index)).type()))
                .toList());
        childCheck = ExpressionCompiler.compile(Guards.checkConstraints(
                child,
                LinearPlan.createColumns(child.getColumnTypes()),
                childColumns.stream().mapToInt(Integer::intValue),
                Expressions.TRUE));
    }

    ForeignKey getForeignKey() {
        return foreignKey;
    }

    TableDefinition getChild() {
        return child;
    }

    KeyLookup getParents() {
        return parents;
    }

    KeyLookup getChildren() {
        return children;
    }

    boolean changesChildren() {
        return foreignKey.onDelete().changesChildren() || foreignKey.onUpdate().changesChildren();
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
        for (int index = 0; index < converters.length; index++) {
            values[childColumns.get(index)] = converters[index].evaluate(assignment, context);
        }
        return Row.of(values);
    }

    /** Throws if {@code childRow}, a result of {@link #assignKey}, violates a NOT NULL or CHECK constraint. */
    void checkChild(Row childRow, StatementContext context) {
        childCheck.evaluate(childRow, context);
    }

    SqlError createMissingParentError(Key key) {
        return foreignKey
                .createMissingParentError(child)
                .withDetail(
                        formatKey(key, child, childColumns) + " is not present in table \"" + parent.name() + "\".");
    }

    SqlError createRemainingChildError(Key key, boolean isRestricted) {
        return SqlError.of(
                        isRestricted ? SqlState.RESTRICT_VIOLATION : SqlState.FOREIGN_KEY_VIOLATION,
                        "update or delete on table \"" + parent.name() + "\" violates "
                                + (isRestricted ? "RESTRICT setting of " : "") + "foreign key constraint \""
                                + foreignKey.name() + "\" on table \"" + child.name() + "\"")
                .withDetail(formatKey(key, parent, parentColumns) + (isRestricted ? " is" : " is still")
                        + " referenced from table \"" + child.name() + "\".")
                .withTableName(child.name())
                .withConstraintName(foreignKey.name());
    }

    private String formatKey(Key key, TableDefinition table, List<Integer> positions) {
        StringJoiner names = new StringJoiner(", ", "(", ")");
        StringJoiner values = new StringJoiner(", ", "(", ")");
        for (int parentColumn : foreignKey.parentColumns()) {
            int index = parentColumns.indexOf(parentColumn);
            ColumnDefinition column = table.columns().get(positions.get(index));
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
                child.id(),
                parents.getTableId(),
                changesChildren()
                        ? List.of(
                                child.columns(),
                                child.checks(),
                                child.uniqueConstraints(),
                                child.listEvaluatedIndexes())
                        : List.of());
    }
}
