package dev.tidemark.sql.ddl;

import com.google.common.collect.Streams;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.syntax.Definition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The bound clauses of CREATE INDEX. See {@link TableDefinition.Index} for their meaning. */
record IndexOptions(
        BitSet otherColumns,
        List<AggregateCall.Ordering> keys,
        @Nullable Expression predicate) {
    static IndexOptions bindOptions(Definition.CreateIndex create, TableDefinition table, Binder binder) {
        Expression predicate =
                create.predicate() == null ? Expressions.TRUE : binder.bindCheck(create.predicate(), table);
        BitSet otherColumns = Expressions.collectColumns(predicate);
        create.includedNames().forEach(name -> otherColumns.set(RelationNames.getColumn(table, name)));
        List<Expression> columns = LinearPlan.createColumns(table.getColumnTypes());
        List<AggregateCall.Ordering> keys = new ArrayList<>();
        for (Definition.IndexKey key : create.keys()) {
            Expression column = columns.get(RelationNames.getColumn(table, key.columnName()));
            if (!AggregateCall.getSortKeys(keys).contains(column)) {
                keys.add(new AggregateCall.Ordering(column, key.descending(), key.nullsFirst()));
            }
        }

        return new IndexOptions(
                otherColumns,
                keys.stream().anyMatch(key -> key.descending() || key.nullsFirst()) ? List.copyOf(keys) : List.of(),
                normalizePredicate(predicate));
    }

    private static @Nullable Expression normalizePredicate(Expression predicate) {
        Expression normalized =
                Expressions.combineConjuncts(Predicates.normalize(ConstantFolder.foldConstants(predicate)));
        return normalized.equals(Expressions.TRUE) ? null : normalized;
    }

    /** Returns {@code index} for the column types of {@code table}, for which {@code rebinder} binds a predicate. */
    static TableDefinition.Index convertIndex(
            TableDefinition.Index index, TableDefinition table, UnaryOperator<Expression> rebinder) {
        List<Expression> columns = LinearPlan.createColumns(table.getColumnTypes());
        return new TableDefinition.Index(
                index.id(),
                index.name(),
                index.columns(),
                index.otherColumns(),
                Streams.zip(
                                index.columns().stream(),
                                index.keys().stream(),
                                (position, key) -> new AggregateCall.Ordering(
                                        columns.get(position), key.descending(), key.nullsFirst()))
                        .toList(),
                index.predicate() == null ? null : normalizePredicate(rebinder.apply(index.predicate())));
    }

    TableDefinition.Index createIndex(int id, String name, List<Integer> columns) {
        return new TableDefinition.Index(
                id,
                name,
                columns,
                otherColumns.isEmpty() ? null : otherColumns.stream().boxed().toList(),
                keys,
                predicate);
    }
}
