package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.ColumnDefaults;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.function.ComputedKeys;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.FromNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import dev.tidemark.sql.value.Texts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects the changes of one ALTER TABLE that stored rows cannot follow, and plans the copy of those rows into a new table. */
final class TableRewrite {
    static final ColumnDefinition ROW_ID =
            ColumnDefinition.createHidden("$row_id", SqlType.BYTEA).withNotNull(true);

    private static final String SOURCE_NAME = "$source";

    private final TableDefinition original;

    /** By position, the new values of converted columns, in terms of {@link #original}. */
    private final Map<Integer, ExpressionNode> conversions = new HashMap<>();

    /** By position, each new column with the default that the existing rows get. */
    private final Map<Integer, ColumnDefinition> addedColumns = new HashMap<>();

    /** The columns whose new values may differ from those that {@link #original} has or implies. */
    private final Set<Integer> changedPositions = new HashSet<>();

    private boolean isRequired;

    TableRewrite(TableDefinition original) {
        this.original = original;
    }

    boolean isRequired() {
        return isRequired;
    }

    boolean changesValues(List<Integer> positions) {
        return !Collections.disjoint(changedPositions, positions);
    }

    /** Notes a new column, which {@code isComputed} if each row needs a value of its own. */
    void addColumn(int position, ColumnDefinition column, boolean isComputed) {
        addedColumns.put(position, column);
        if (isComputed) {
            isRequired = true;
            changedPositions.add(position);
        }
    }

    /** Returns the positions of the new columns that have a sequence. */
    List<Integer> listNewIdentities(TableDefinition changed) {
        return addedColumns.keySet().stream()
                .filter(position -> changed.columns().get(position).sequenceId() != null)
                .sorted()
                .toList();
    }

    /** Returns {@code table} with the primary key {@code positions}, and without its row id unless that is the key. */
    TableDefinition replacePrimaryKey(TableDefinition table, List<Integer> positions, String name) {
        isRequired = true;
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        int oldPosition = table.primaryKey().getFirst();
        if (columns.get(oldPosition).hidden()) {
            if (oldPosition == columns.size() - 1) {
                columns.removeLast();
            } else {
                columns.set(
                        oldPosition,
                        ColumnDefinition.createHidden(
                                ColumnDefinition.DROPPED_NAME_PREFIX + oldPosition, ROW_ID.type()));
            }
        }
        return table.withColumns(columns).withStorage(table.id(), positions, name);
    }

    /** Returns {@code table} with the new type of the column at {@code position}. As in PostgreSQL, expressions that read it are bound again. */
    TableDefinition convertColumn(TableDefinition table, int position, Definition.SetType change, Binder binder) {
        ColumnDefinition column = table.columns().get(position);
        SqlType type = change.type();
        ColumnChanges.checkStorable(column.name(), type);
        ExpressionNode value =
                Objects.requireNonNullElse(change.value(), new ExpressionNode.ColumnReference(null, column.name(), 0));
        checkCast(
                binder.inferConversionType(value, original),
                type,
                (change.value() == null ? "column \"" : "result of USING clause for column \"") + column.name());
        if (column.sequenceId() != null && !ColumnChanges.isInteger(type)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "identity column type must be smallint, integer, or bigint");
        }
        isRequired = true;
        conversions.put(position, value);
        if (!(ColumnChanges.onlyCasts(change)
                && ColumnChanges.isInteger(column.type())
                && ColumnChanges.isInteger(type))) {
            changedPositions.add(position);
        }
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        columns.set(position, convertDefault(table, column, type).withType(type));
        TableDefinition converted = table.withColumns(columns);
        UnaryOperator<Expression> rebinder =
                predicate -> rebindExpression(predicate, position, table, converted, binder::bindCheck);
        UnaryOperator<Expression> keyRebinder =
                key -> rebindExpression(key, position, table, converted, binder::bindIndexKey);
        UnaryOperator<Expression> predicateRebinder = predicate -> rebindExpression(
                ComputedKeys.removeSessionZone(predicate, ComputedKeys::isFixedZone),
                position,
                table,
                converted,
                binder::bindIndexPredicate);
        Map<String, TableDefinition.Index> indexes = new LinkedHashMap<>();
        table.indexes()
                .forEach(index -> indexes.put(
                        index.name(), IndexOptions.convertIndex(index, converted, keyRebinder, predicateRebinder)));
        TableDefinition result = converted
                .withChecks(table.checks().stream()
                        .map(check ->
                                new TableDefinition.CheckConstraint(check.name(), rebinder.apply(check.predicate())))
                        .toList())
                .withIndexes(List.copyOf(indexes.values()))
                .withUniqueConstraints(table.uniqueConstraints().stream()
                        .map(constraint -> constraint.isComputed()
                                ? constraint.withKeysOf(
                                        Objects.requireNonNull(indexes.get(constraint.name())),
                                        converted.getColumnTypes())
                                : constraint)
                        .toList());
        result.listEvaluatedIndexes().forEach(IndexOptions::checkExpressions);
        return result;
    }

    /**
     * Binds {@code expression} for {@code converted} if it reads the column at {@code position}. The catalog has no text of it, so its
     * printed form serves, if that means the same for {@code table}.
     */
    private static Expression rebindExpression(
            Expression expression,
            int position,
            TableDefinition table,
            TableDefinition converted,
            BiFunction<ExpressionNode, TableDefinition, Expression> binder) {
        if (!Expressions.collectColumns(expression).get(position)) {
            return expression;
        }
        IntFunction<String> columnNames =
                index -> Texts.quoteIdentifier(table.columns().get(index).name());
        String text = ExpressionPrinter.printExpression(expression, columnNames);
        // A number keeps its type only if the expression needs that, so it usually follows the column.
        for (String candidate : List.of(text, ExpressionPrinter.printWithTypedNumbers(expression, columnNames))) {
            if (parseEquivalent(candidate, expression, node -> binder.apply(node, table))
                    instanceof ExpressionNode node) {
                return binder.apply(node, converted);
            }
        }
        throw SqlException.createUnsupported("converting a column of the expression " + text)
                .getError()
                .withHint("Drop its constraint or index first, and add it afterwards.")
                .toException();
    }

    /** Returns null unless {@code binder} binds {@code text} to the equivalent of {@code expression}. */
    private static @Nullable ExpressionNode parseEquivalent(
            String text, Expression expression, Function<ExpressionNode, Expression> binder) {
        try {
            ExpressionNode node = StatementParser.parseExpression(text);
            Expression rebound = binder.apply(node);
            return Expressions.isSameTest(rebound, expression)
                            || Predicates.normalize(rebound).equals(Predicates.normalize(expression))
                    ? node
                    : null;
        } catch (SqlException e) {
            e.throwIfAbort();
            return null;
        }
    }

    private static ColumnDefinition convertDefault(TableDefinition table, ColumnDefinition column, SqlType type) {
        if (column.defaultValue() == null) {
            return column;
        }
        if (ColumnChanges.isNullConstant(column.defaultValue())) {
            // Release 0.5.0 and earlier stored it without a domain too.
            return column.withDefault(column.domain() == null ? null : new Expression.Constant(null, type));
        }
        ColumnDefaults.checkUsable(table, column);
        Expression value = Casts.stripImplicitCasts(column.defaultValue());
        checkCast(value.type(), type, "default for column \"" + column.name());
        return column.withDefault(
                Casts.createStoredAssignment(value, type),
                column.defaultRounding() == null ? null : ColumnDefinition.DefaultRounding.TO_FORMER_TYPE);
    }

    /** {@code subject} ends with the name of the column, after its opening quote. */
    private static void checkCast(SqlType source, SqlType target, String subject) {
        if (!source.equals(SqlType.UNKNOWN) && !Casts.isAllowed(source, target, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH, subject + "\" cannot be cast automatically to type " + target);
        }
    }

    /** Returns the INSERT that fills {@code target}, the final form of the table, from {@link #original}. */
    StatementPlan.Write planCopy(TableDefinition target, Catalog catalog, SystemCatalog systemCatalog) {
        List<ColumnDefinition> columns = new ArrayList<>(target.columns());
        List<String> names = new ArrayList<>();
        List<QueryNode.SelectItem> values = new ArrayList<>();
        for (int position : RelationNames.getColumns(target, List.of())) {
            ColumnDefinition column = columns.get(position);
            if (column.isGenerated()) {
                continue;
            }
            if (addedColumns.get(position) instanceof ColumnDefinition added) {
                columns.set(
                        position,
                        (added.sequenceId() == null ? column.withSequence(null, false, false, null) : column)
                                .withDefault(added.defaultValue()));
            } else {
                names.add(column.name());
                values.add(new QueryNode.SingleColumn(
                        conversions.getOrDefault(
                                position,
                                new ExpressionNode.ColumnReference(
                                        null, original.columns().get(position).name(), 0)),
                        null));
            }
        }
        if (names.isEmpty()) {
            throw SqlException.createUnsupported("replacing all columns of a table in a statement that rewrites it");
        }
        Map<Integer, TableDefinition> tables = new TreeMap<>(catalog.tables());
        tables.put(original.id(), original.withIdentity(SOURCE_NAME, TableKind.BASE));
        tables.put(target.id(), target.withColumns(columns));
        BindContext context = new BindContext(
                catalog.withDefinitions(catalog.nextId(), tables, catalog.views()), systemCatalog, List.of());
        FromNode source = new FromNode.Table(
                new QualifiedName(null, SOURCE_NAME, 0), new FromNode.Alias(original.name(), List.of()));
        return new Binder(context)
                .bindWrite(new DataStatement.Insert(
                        DataStatement.Target.of(new QualifiedName(QualifiedName.PUBLIC_SCHEMA, target.name(), 0)),
                        names,
                        true,
                        QueryNode.of(new QueryNode.Select(false, List.of(), values, List.of(source), null, null, null)),
                        null,
                        null))
                .createPlan(context.getPlanning());
    }
}
