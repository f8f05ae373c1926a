package dev.tidemark.sql.ddl;

import com.google.common.collect.Streams;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.binder.ColumnDefaults;
import dev.tidemark.sql.binder.Guards;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ColumnDefinition.DefaultRounding;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanImporter;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules for the type and the identity of a column. */
final class ColumnChanges {
    private static final List<SqlType> INTEGER_TYPES = List.of(SqlType.INT2, SqlType.INT4, SqlType.INT8);
    private static final Set<TypeKind> STRING_KINDS = Set.of(TypeKind.TEXT, TypeKind.VARCHAR);

    private ColumnChanges() {}

    /** Returns the 55000 error for the column at {@code position}, which {@code predicate} completes. */
    static SqlException createStateError(TableDefinition table, int position, String predicate) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "column \"" + table.columns().get(position).name() + "\" of relation \"" + table.name() + "\" "
                        + predicate);
    }

    static void checkMayBecomeIdentity(TableDefinition table, int position) {
        ColumnDefinition column = table.columns().get(position);
        if (!column.notNull()) {
            throw createStateError(table, position, "must be declared NOT NULL before identity can be added");
        }
        if (column.sequenceId() != null || column.defaultValue() != null) {
            throw createStateError(table, position, "already has an identity or a default value");
        }
    }

    static void checkNotIdentity(TableDefinition table, int position) {
        ColumnDefinition column = table.columns().get(position);
        if (column.sequenceId() != null && !column.serial()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "column \"" + column.name() + "\" of relation \"" + table.name() + "\" is an identity column");
        }
    }

    /** Returns the column at {@code position} without its identity. */
    static ColumnDefinition dropIdentity(TableDefinition table, int position, boolean ifExists) {
        ColumnDefinition column = table.columns().get(position);
        if (column.sequenceId() != null && !column.serial()) {
            return column.withSequence(null, false, false, null);
        }
        if (!ifExists) {
            throw createStateError(table, position, "is not an identity column");
        }
        return column;
    }

    /** Returns whether the values and the constraints of the column at {@code position} are valid under {@code change} as they are stored. */
    static boolean keepsStoredValues(TableDefinition table, int position, Definition.SetType change) {
        // The arithmetic of a check or an index would keep the range of the old type.
        return onlyCasts(change)
                && isWidening(table.columns().get(position).type(), change.type())
                && !(isInteger(change.type())
                        && Stream.concat(
                                        table.checks().stream().map(TableDefinition.CheckConstraint::predicate),
                                        table.listEvaluatedIndexes().stream().map(Guards::evaluateIndex))
                                .anyMatch(test ->
                                        Expressions.collectColumns(test).get(position) && LinearPlan.canFail(test)));
    }

    /** Returns whether the USING clause of {@code change}, if any, is at most a cast of its column. */
    static boolean onlyCasts(Definition.SetType change) {
        ExpressionNode source = change.value() instanceof ExpressionNode.Cast cast
                        && cast.type().equals(change.type())
                ? cast.operand()
                : change.value();
        return source == null
                || (source instanceof ExpressionNode.ColumnReference column
                        && column.name().equals(change.columnName()));
    }

    /** Returns {@code column} with the default {@code value}. As in PostgreSQL, NULL is stored only to override the default of a domain. */
    static ColumnDefinition setDefault(ColumnDefinition column, @Nullable Expression value) {
        return column.withDefault(column.domain() == null && isNullConstant(value) ? null : value);
    }

    static boolean isNullConstant(@Nullable Expression value) {
        return value instanceof Expression.Constant constant && constant.value() == null;
    }

    static boolean isInteger(SqlType type) {
        return INTEGER_TYPES.contains(type);
    }

    /** Returns {@code column} with {@code type}, of which each of its values must be a value already. */
    static ColumnDefinition widenType(ColumnDefinition column, SqlType type) {
        return column.withType(type)
                .withDefault(
                        column.defaultValue() == null
                                ? null
                                : Casts.createStoredAssignment(Casts.stripImplicitCasts(column.defaultValue()), type),
                        column.defaultRounding() != null && addsFractionalDigits(column.type(), type)
                                ? DefaultRounding.TO_FORMER_TYPE
                                : column.defaultRounding());
    }

    private static boolean addsFractionalDigits(SqlType source, SqlType target) {
        return source.kind() == TypeKind.NUMERIC
                ? source.precision() >= 0 && target.precision() < 0
                : !source.equals(target);
    }

    /** Throws if the statement that turns {@code original} into {@code altered} has made a rounded default unusable. */
    static void checkDefaultsStayUsable(TableDefinition original, TableDefinition altered) {
        Streams.forEachPair(original.columns().stream(), altered.columns().stream(), (before, after) -> {
            if (before.defaultRounding() != after.defaultRounding()) {
                ColumnDefaults.checkUsable(altered, after);
            }
        });
    }

    private static boolean isWidening(SqlType source, SqlType target) {
        if (INTEGER_TYPES.contains(source)) {
            return INTEGER_TYPES.indexOf(target) >= INTEGER_TYPES.indexOf(source);
        }
        boolean isSameFamily = source.isArray() == target.isArray()
                && source.getUserTypeId() == target.getUserTypeId()
                && (STRING_KINDS.containsAll(List.of(source.kind(), target.kind()))
                        || (source.kind() == target.kind() && source.kind() != TypeKind.BPCHAR));
        boolean isLonger =
                source.precision() >= 0 && target.precision() >= source.precision() && target.scale() == source.scale();
        return source.equals(target) || (isSameFamily && (target.precision() < 0 || isLonger));
    }

    /** Returns the views that name the column at {@code position} of the table {@code tableId}, oldest first. */
    static List<ViewDefinition> findReaders(Catalog catalog, int tableId, int position) {
        return catalog.views().values().stream()
                .filter(view -> view.namedColumns() != null
                        ? view.namedColumns().getOrDefault(tableId, Set.of()).contains(position)
                        : Stream.concat(
                                        Stream.of(view.plan()),
                                        view.listFragments().stream().map(ViewFragment::rows))
                                .anyMatch(plan -> readsColumn(plan, catalog, tableId, position)))
                .toList();
    }

    /** Also counts a column that only breaks ties. */
    private static boolean readsColumn(Plan plan, Catalog catalog, int tableId, int position) {
        Projection root = new PlanImporter(new PlanningContext(), catalog).importPlan(plan);
        return Relations.containsNode(root.relation(), node -> {
            if (!(node instanceof Relation.Scan scan)
                    || scan.table().id() != tableId
                    || position >= scan.columns().size()) {
                return false;
            }
            int id = scan.columns().get(position).index();
            return ColumnSets.collectIds(root.columns()).get(id)
                    || Relations.containsNode(
                            root.relation(),
                            other -> other != scan
                                    && Relations.collectOwnIds(other).get(id));
        });
    }

    static void checkStorable(String columnName, SqlType type) {
        if (type.kind() == TypeKind.UNKNOWN || type.kind() == TypeKind.RECORD || type.kind() == TypeKind.VOID) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + columnName + "\" has pseudo-type " + type);
        }
        if (type.kind() == TypeKind.REGCLASS) {
            // Its values would keep the names that their relations had when they were stored.
            throw SqlException.createUnsupported("a column of type regclass");
        }
    }
}
