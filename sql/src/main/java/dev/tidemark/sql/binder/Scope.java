package dev.tidemark.sql.binder;

import com.google.common.base.Ascii;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.ResultColumn.Origin;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The names that an expression can see: those of its own query level, and then those of the enclosing ones. */
final class Scope {
    static final Scope EMPTY = new Scope(null, List.of(), null, null);

    private static final Set<String> SYSTEM_COLUMN_NAMES = Set.of("ctid", "xmin", "xmax", "cmin", "cmax", "tableoid");

    private final @Nullable Scope parent;
    private final List<Field> fields;
    private final @Nullable CommonTable commonTable;
    private final @Nullable List<Expression> macroArguments;
    private @Nullable Map<String, List<Field>> fieldsByName;
    private @Nullable Grouping grouping;
    private boolean hasGroupingSets;

    /**
     * A visible column.
     *
     * @param qualifiedOnly whether {@code *} and unqualified names skip it, as they do a column that USING has merged
     * @param presence a column that is NULL exactly if the relation has no current row, or null if it always has one
     * @param isWholeRow whether the name of the relation stands for this column, as that of a function that returns scalars does
     */
    record Field(
            @Nullable String relationName,
            String name,
            Column column,
            boolean qualifiedOnly,
            @Nullable Column presence,
            boolean isWholeRow,
            Origin origin) {
        Field(@Nullable String relationName, String name, Column column, boolean qualifiedOnly) {
            this(relationName, name, column, qualifiedOnly, null, false, Origin.NONE);
        }

        Field toQualifiedOnly() {
            return new Field(relationName, name, column, true, presence, isWholeRow, origin);
        }

        /** Keeps the presence column of a lower outer join, which the higher one pads too. */
        Field toOptional(Column newPresence) {
            return new Field(
                    relationName,
                    name,
                    column,
                    qualifiedOnly,
                    presence != null ? presence : newPresence,
                    isWholeRow,
                    origin);
        }

        Field toWholeRow() {
            return new Field(relationName, name, column, qualifiedOnly, presence, true, origin);
        }

        Field withColumn(Column newColumn) {
            return new Field(relationName, name, newColumn, qualifiedOnly, presence, isWholeRow, origin);
        }

        Field withOrigin(Origin newOrigin) {
            return new Field(relationName, name, column, qualifiedOnly, presence, isWholeRow, newOrigin);
        }
    }

    private Scope(
            @Nullable Scope parent,
            List<Field> fields,
            @Nullable CommonTable commonTable,
            @Nullable List<Expression> macroArguments) {
        this.parent = parent;
        this.fields = fields;
        this.commonTable = commonTable;
        this.macroArguments = macroArguments;
    }

    /** Returns the scope of a macro's body, in which parameters stand for {@code arguments}. */
    static Scope createForMacro(List<Expression> arguments) {
        return new Scope(null, List.of(), null, arguments);
    }

    /** Returns the fields of the columns of {@code table} that are not hidden. */
    static List<Field> createFields(String relationName, TableDefinition table, List<Column> columns) {
        List<Field> fields = IntStream.range(0, columns.size())
                .filter(position -> !table.columns().get(position).hidden())
                .mapToObj(position ->
                        new Field(relationName, table.columns().get(position).name(), columns.get(position), false))
                .toList();
        return addOrigins(fields, index -> new Origin(table.id(), index + 1));
    }

    /** {@code origins} maps the index of a field to its origin. */
    static List<Field> addOrigins(List<Field> fields, IntFunction<Origin> origins) {
        return IntStream.range(0, fields.size())
                .mapToObj(index -> fields.get(index).withOrigin(origins.apply(index)))
                .toList();
    }

    /** Returns the fields of both sides of a join, which must not share a relation name. */
    static List<Field> combineFields(List<Field> left, List<Field> right) {
        Set<String> leftNames =
                left.stream().map(Field::relationName).filter(Objects::nonNull).collect(Collectors.toSet());
        for (Field field : right) {
            if (leftNames.contains(field.relationName())) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS,
                        "table name \"" + field.relationName() + "\" specified more than once");
            }
        }
        return Relations.concat(left, right);
    }

    Scope createChild(List<Field> childFields) {
        return new Scope(this, childFields, null, macroArguments);
    }

    /** Returns the scope of clauses that may have aggregates over {@code childFields}, also inside their subqueries. */
    Scope createGroupedChild(List<Field> childFields, Grouping childGrouping) {
        Scope child = createChild(childFields);
        child.grouping = childGrouping;
        return child;
    }

    /** Returns the scope of the keys of a query level, or of the expressions that may repeat them. */
    Scope withGroupingSets(boolean isPresent) {
        Scope copy = new Scope(parent, fields, commonTable, macroArguments);
        copy.grouping = grouping;
        copy.hasGroupingSets = isPresent;
        return copy;
    }

    boolean hasGroupingSets() {
        return hasGroupingSets;
    }

    /**
     * Returns {@code operand} for a construct that is bound to other operators, as {@code a IS NOT NULL} is to {@code NOT (a IS NULL)}.
     * Such a part is not in the text, so it must not equal a key of a grouping set.
     */
    Expression markRewrittenOperand(Expression operand) {
        return hasGroupingSets ? GroupedPredicates.Marker.REWRITTEN.markExpression(operand) : operand;
    }

    /** Returns the grouping of the innermost query level that has one of the columns {@code ids}, or else of this one. It is null where aggregates are not allowed. */
    @Nullable
    Grouping findGrouping(BitSet ids) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.fields.stream().anyMatch(field -> ids.get(field.column().index()))) {
                return scope.grouping;
            }
        }
        return grouping;
    }

    /** Returns the ids of the columns and aggregates of this query level. */
    BitSet collectOwnIds() {
        BitSet ids = grouping == null ? new BitSet() : grouping.getAggregateIds();
        fields.forEach(field -> ids.set(field.column().index()));
        return ids;
    }

    Scope addCommonTable(CommonTable table) {
        return new Scope(this, List.of(), table, macroArguments);
    }

    @Nullable
    List<Expression> getMacroArguments() {
        return macroArguments;
    }

    @Nullable
    CommonTable findCommonTable(String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.commonTable != null && scope.commonTable.getName().equals(name)) {
                return scope.commonTable;
            }
        }
        return null;
    }

    boolean hasOwnColumn(String name) {
        return !findOwnFields(null, name).isEmpty();
    }

    /** Returns whether any query level has a column called {@code name} that is not {@code value}. */
    boolean hasOtherColumn(String name, Expression value) {
        return findOwnFields(null, name).stream()
                        .anyMatch(field -> !field.column().equals(value))
                || (parent != null && parent.hasOtherColumn(name, value));
    }

    /** Returns whether a column called {@code name} hides a column of an outer query level, or a relation. */
    boolean hasShadowedColumn(String name) {
        int levelCount = 0;
        for (Scope scope = this; scope != null; scope = scope.parent) {
            levelCount += scope.hasOwnColumn(name) ? 1 : 0;
        }
        return levelCount > 1 || (levelCount == 1 && findRelation(name) != null);
    }

    Field resolveField(ExpressionNode.ColumnReference reference) {
        if (reference.name().equals(ExpressionNode.ColumnReference.WHOLE_ROW)) {
            throw SqlException.createUnsupported("a whole-row reference");
        }
        String relationName = reference.relationName();
        for (Scope scope = this; scope != null; scope = scope.parent) {
            List<Field> matches = scope.findOwnFields(relationName, reference.name());
            if (matches.size() > 1) {
                throw createError(
                        SqlState.AMBIGUOUS_COLUMN,
                        "column reference \"" + reference.name() + "\" is ambiguous",
                        reference);
            }
            if (!matches.isEmpty()) {
                return matches.getFirst();
            }
            if (relationName != null && scope.hasOwnRelation(relationName)) {
                checkNotSystemColumn(reference);
                throw createError(
                        SqlState.UNDEFINED_COLUMN,
                        "column " + relationName + "." + reference.name() + " does not exist",
                        reference);
            }
        }
        if (relationName != null) {
            throw createMissingRelationError(relationName)
                    .withPosition(reference.position())
                    .toException();
        }
        if (reference.name().equals("current_time") || reference.name().equals("system_user")) {
            throw SqlException.createUnsupported(Ascii.toUpperCase(reference.name()));
        }
        checkNotSystemColumn(reference);
        if (findRelation(reference.name()) instanceof List<Field> row) {
            if (row.getFirst().isWholeRow()) {
                return row.getFirst();
            }
            throw SqlException.createUnsupported("a whole-row reference");
        }
        throw createError(SqlState.UNDEFINED_COLUMN, "column \"" + reference.name() + "\" does not exist", reference);
    }

    /** Returns the fields of the relation that {@code node} names, or null if it is anything else, such as a column or a scalar. */
    @Nullable
    List<Field> findWholeRow(ExpressionNode node) {
        if (!(node instanceof ExpressionNode.ColumnReference reference)) {
            return null;
        }
        if (reference.relationName() instanceof String relationName) {
            return reference.name().equals(ExpressionNode.ColumnReference.WHOLE_ROW)
                    ? findRowFields(relationName)
                    : null;
        }
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.hasOwnColumn(reference.name())) {
                return null;
            }
        }
        return findRowFields(reference.name());
    }

    private @Nullable List<Field> findRowFields(String relationName) {
        return findRelation(relationName) instanceof List<Field> row
                        && !row.getFirst().isWholeRow()
                ? row
                : null;
    }

    private @Nullable List<Field> findRelation(String relationName) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.hasOwnRelation(relationName)) {
                return scope.fields.stream()
                        .filter(field -> relationName.equals(field.relationName()))
                        .toList();
            }
        }
        return null;
    }

    /** Returns the fields of {@code *}, or of {@code relationName.*}. */
    List<Field> expandStar(@Nullable String relationName) {
        if (relationName == null) {
            return fields.stream().filter(field -> !field.qualifiedOnly()).toList();
        }
        if (findRelation(relationName) instanceof List<Field> row) {
            return row;
        }
        throw createMissingRelationError(relationName).toException();
    }

    private List<Field> findOwnFields(@Nullable String relationName, String name) {
        if (fields.isEmpty()) {
            return List.of();
        }
        if (fieldsByName == null) {
            fieldsByName = fields.stream().collect(Collectors.groupingBy(Field::name));
        }
        return fieldsByName.getOrDefault(name, List.of()).stream()
                .filter(field ->
                        relationName == null ? !field.qualifiedOnly() : relationName.equals(field.relationName()))
                .toList();
    }

    private boolean hasOwnRelation(String relationName) {
        return fields.stream().anyMatch(field -> relationName.equals(field.relationName()));
    }

    private static void checkNotSystemColumn(ExpressionNode.ColumnReference reference) {
        if (SYSTEM_COLUMN_NAMES.contains(reference.name())) {
            throw SqlException.createUnsupported("the system column " + reference.name());
        }
    }

    private static SqlError createMissingRelationError(String relationName) {
        return SqlError.of(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + relationName + "\"");
    }

    private static SqlException createError(SqlState state, String message, ExpressionNode.ColumnReference reference) {
        return SqlError.of(state, message).withPosition(reference.position()).toException();
    }
}
