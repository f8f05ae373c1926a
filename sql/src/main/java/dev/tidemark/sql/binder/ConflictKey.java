package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.PartialIndexes;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.syntax.DataStatement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A primary key or unique index whose conflicts an ON CONFLICT clause handles. The columns of its expressions are positions.
 *
 * @param predicate selects the rows that have a key; null for all
 */
record ConflictKey(List<Expression> keys, @Nullable Expression predicate) {
    /** Returns the keys of {@code table}, which the statement calls {@code tableName}, that {@code node} names. */
    static List<ConflictKey> inferKeys(
            BindContext context, TableDefinition table, String tableName, DataStatement.OnConflict node) {
        Map<String, ConflictKey> keysByName = listKeys(table, node.constraintName() == null);
        if (node.constraintName() != null) {
            ConflictKey key = keysByName.get(node.constraintName());
            if (key == null) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "constraint \"" + node.constraintName() + "\" for table \"" + table.name()
                                + "\" does not exist");
            }
            return List.of(key);
        }
        if (node.keys().isEmpty()) {
            if (!node.assignments().isEmpty()) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "ON CONFLICT DO UPDATE requires inference specification or constraint name");
            }
            return List.copyOf(keysByName.values());
        }
        Binder binder = new Binder(context);
        TableDefinition aliased = table.withIdentity(tableName, table.kind());
        List<Expression> values = node.keys().stream()
                .map(key -> binder.bindIndexKey(key, aliased))
                .toList();
        Expression condition = node.indexPredicate() == null
                ? Expressions.TRUE
                : binder.bindIndexPredicate(node.indexPredicate(), aliased);
        List<ConflictKey> matches = keysByName.values().stream()
                .filter(key -> containsAll(key.keys, values) && containsAll(values, key.keys))
                .filter(key -> key.predicate == null || PartialIndexes.isImplied(key.predicate, condition))
                .toList();
        if (matches.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        for (ConflictKey candidate : matches) {
            if (matches.stream().allMatch(candidate::coversRowsOf)) {
                return List.of(candidate);
            }
        }
        if (!node.assignments().isEmpty()) {
            throw SqlException.createUnsupported("ON CONFLICT DO UPDATE whose target matches several partial indexes");
        }
        return matches;
    }

    private static Map<String, ConflictKey> listKeys(TableDefinition table, boolean includesIndexes) {
        List<Expression> columns = LinearPlan.createColumns(table.getColumnTypes());
        Map<String, ConflictKey> keysByName = new LinkedHashMap<>();
        if (!table.columns().get(table.primaryKey().getFirst()).hidden()) {
            keysByName.put(
                    table.primaryKeyName(),
                    new ConflictKey(
                            table.primaryKey().stream().map(columns::get).toList(), null));
        }
        for (TableDefinition.UniqueConstraint constraint : table.uniqueConstraints()) {
            if (includesIndexes || !constraint.indexOnly()) {
                keysByName.put(
                        constraint.name(),
                        new ConflictKey(
                                constraint.isComputed() ? constraint.keys() : constraint.listKeyValues(columns),
                                constraint.predicate()));
            }
        }
        return keysByName;
    }

    private static boolean containsAll(List<Expression> expressions, List<Expression> others) {
        return others.stream()
                .allMatch(other ->
                        expressions.stream().anyMatch(expression -> Expressions.isSameTest(expression, other)));
    }

    private boolean coversRowsOf(ConflictKey other) {
        return predicate == null || (other.predicate != null && PartialIndexes.isImplied(predicate, other.predicate));
    }

    /** Returns the values of the key, which are NULL for a row that has none. */
    List<Expression> listValues() {
        return Relations.mapAll(keys, key -> Expressions.applyIf(predicate, key));
    }

    /** Returns the conditions under which the stored {@code row} has the key {@code values}. */
    List<Expression> matchRow(List<Column> values, List<Column> row) {
        List<Expression> columns = List.copyOf(row);
        List<Expression> conditions = new ArrayList<>(Expressions.splitConjuncts(predicate));
        conditions.replaceAll(condition -> Expressions.substituteColumns(condition, columns));
        for (int index = 0; index < keys.size(); index++) {
            Expression key = keys.get(index);
            // Only a predicate that cannot fail is certain to be evaluated first.
            boolean needsGuard = predicate != null && LinearPlan.canFail(predicate) && LinearPlan.canFail(key);
            conditions.add(new Expression.Comparison(
                    ComparisonOperator.EQUAL,
                    values.get(index),
                    Expressions.substituteColumns(needsGuard ? Expressions.applyIf(predicate, key) : key, columns)));
        }
        return conditions;
    }
}
