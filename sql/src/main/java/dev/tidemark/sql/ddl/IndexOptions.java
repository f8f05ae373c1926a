package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Sleep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.syntax.Definition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of CREATE INDEX. See {@link TableDefinition.Index} for their meaning. */
final class IndexOptions {
    private IndexOptions() {}

    /** Returns the index that {@code create} defines, without an id and a name. */
    static TableDefinition.Index bindIndex(
            Definition.CreateIndex create, TableDefinition table, Binder binder, StatementContext context) {
        Expression predicate = create.predicate() == null
                ? Expressions.TRUE
                : StoredLiterals.resolveLiterals(binder.bindIndexPredicate(create.predicate(), table), context);
        BitSet otherColumns = Expressions.collectColumns(predicate);
        create.includedNames().forEach(name -> otherColumns.set(RelationNames.getColumn(table, name)));
        List<AggregateCall.Ordering> keys = new ArrayList<>();
        for (Definition.IndexKey key : create.keys()) {
            Expression value = ConstantFolder.foldConstants(
                    StoredLiterals.resolveLiterals(binder.bindIndexKey(key.value(), table), context));
            if (!AggregateCall.getSortKeys(keys).contains(value)) {
                keys.add(new AggregateCall.Ordering(value, key.descending(), key.nullsFirst()));
            }
        }
        TableEditor.checkKeyWidth(keys.size());
        List<Expression> values = AggregateCall.getSortKeys(keys);
        List<Integer> columns = values.stream().map(Expressions::findColumn).toList();
        boolean isComputed = columns.contains(-1);
        if (isComputed) {
            values.forEach(value -> otherColumns.or(Expressions.collectColumns(value)));
        }
        TableDefinition.Index index = new TableDefinition.Index(
                0,
                "",
                isComputed ? List.of() : columns,
                otherColumns.isEmpty() ? null : otherColumns.stream().boxed().toList(),
                isComputed || keys.stream().anyMatch(key -> key.descending() || key.nullsFirst())
                        ? List.copyOf(keys)
                        : List.of(),
                normalizePredicate(predicate));
        if (isComputed || create.unique()) {
            checkExpressions(index);
        }
        return index;
    }

    /** Returns the names from which that of an unnamed index is generated. */
    static List<String> listKeyNames(Definition.CreateIndex create) {
        List<String> names = new ArrayList<>();
        for (Definition.IndexKey key : create.keys()) {
            String name = Binder.deriveIndexKeyName(key.value());
            String distinctName = name;
            for (int number = 1; names.contains(distinctName); number++) {
                distinctName = name + number;
            }
            names.add(distinctName);
        }
        return Relations.concat(names, create.includedNames());
    }

    /** Every node must compute the same keys for a row, at any time. */
    static void checkExpressions(TableDefinition.Index index) {
        for (Expression key : index.listComputedKeys()) {
            checkImmutable(key, "expression");
            ColumnChanges.checkStorable("expr", key.type());
        }
        if (index.predicate() != null) {
            checkImmutable(index.predicate(), "predicate");
        }
    }

    private static void checkImmutable(Expression expression, String clause) {
        if (Expressions.isVolatile(expression)
                || Expressions.needsContext(expression)
                || Expressions.containsNode(expression, node -> SessionFunctions.isCall(node) || Sleep.isCall(node))) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION, "functions in index " + clause + " must be marked IMMUTABLE");
        }
    }

    private static @Nullable Expression normalizePredicate(Expression predicate) {
        Expression normalized =
                Expressions.combineConjuncts(Predicates.normalize(ConstantFolder.foldConstants(predicate)));
        return normalized.equals(Expressions.TRUE) ? null : normalized;
    }

    /** Returns {@code index} for the column types of {@code table}, for which the rebinders bind its expressions. */
    static TableDefinition.Index convertIndex(
            TableDefinition.Index index,
            TableDefinition table,
            UnaryOperator<Expression> keyRebinder,
            UnaryOperator<Expression> predicateRebinder) {
        List<Expression> columns = LinearPlan.createColumns(table.getColumnTypes());
        return new TableDefinition.Index(
                index.id(),
                index.name(),
                index.columns(),
                index.otherColumns(),
                AggregateCall.mapOrder(
                        index.keys(),
                        key -> key instanceof Expression.Column column
                                ? columns.get(column.index())
                                : keyRebinder.apply(key)),
                index.predicate() == null ? null : normalizePredicate(predicateRebinder.apply(index.predicate())));
    }
}
