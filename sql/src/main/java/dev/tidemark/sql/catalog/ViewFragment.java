package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a materialized view that is stored as additive rows and maintained incrementally.
 *
 * @param table presents the fragment's output to the optimizer. It stores nothing and has no primary key. Each of its
 *     indexes is a stored <em>copy</em> of the additive rows, whose keys start with the index's columns; the index's id
 *     is that of the local accumulation or of the table that holds the copy.
 * @param rows yields, for each input row, the {@code keyWidth} keys followed by the values to sum
 * @param layout computes the output of an aggregate; null if the output is the leading keys, repeated by their count
 * @param local whether the replicas of one table, in which the rows are linear, maintain the copies
 */
public record ViewFragment(
        TableDefinition table,
        Plan rows,
        int keyWidth,
        @Nullable AggregateLayout layout,
        boolean local) {
    /** Returns the number of leading output columns that are keys. */
    public int getGroupWidth() {
        return layout == null ? table.columns().size() : layout.groupWidth();
    }

    /** Returns the number of columns of an additive row. */
    public int getAdditiveWidth() {
        return rows.types().size() + 1;
    }

    /** Returns, for each key column of {@code copy}, its position among the keys of {@link #rows}. */
    public List<Integer> getKeyOrder(TableDefinition.Index copy) {
        return Stream.concat(
                        copy.columns().stream(), IntStream.range(0, keyWidth).boxed())
                .distinct()
                .toList();
    }

    /** Returns the accumulation of {@code copy} over the rows for which {@code columns} are the columns of {@link #rows}. */
    public Accumulation createAccumulation(
            TableDefinition.Index copy, @Nullable Expression filter, List<Expression> columns) {
        return new Accumulation(
                filter,
                getKeyOrder(copy).stream().map(columns::get).toList(),
                List.copyOf(columns.subList(keyWidth, columns.size())));
    }

    /**
     * Returns conditions that {@code filter}, over the output, implies, that select whole groups, and that fail for all rows or for
     * none. They alone may narrow a read, because its stored rows, their corrections and the definition must have the same groups.
     */
    public List<Expression> selectKeyConjuncts(@Nullable Expression filter) {
        List<Expression> selected = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            if (Expressions.collectColumns(conjunct).length() <= getGroupWidth() && !canFailForSomeRows(conjunct)) {
                selected.add(conjunct);
            } else if (conjunct instanceof Expression.Or or) {
                // An earlier operand decides whether a later one is evaluated, so even a constant must not fail.
                List<List<Expression>> disjuncts = or.operands().stream()
                        .map(operand -> selectKeyConjuncts(operand).stream()
                                .filter(part -> !LinearPlan.canFailForAnyRow(part))
                                .toList())
                        .toList();
                if (disjuncts.stream().noneMatch(List::isEmpty)) {
                    selected.add(new Expression.Or(disjuncts.stream()
                            .map(Expressions::combineConjuncts)
                            .toList()));
                }
            }
        }
        return selected;
    }

    /** An operand such as {@code current_setting('app.tenant')} fails in a comparison whatever the row is. */
    private static boolean canFailForSomeRows(Expression conjunct) {
        return conjunct instanceof Expression.Comparison || conjunct instanceof Expression.AnyComparison
                ? Expressions.getChildren(conjunct).stream()
                        .anyMatch(operand ->
                                !Expressions.collectColumns(operand).isEmpty() && LinearPlan.canFailForAnyRow(operand))
                : !Expressions.collectColumns(conjunct).isEmpty() && LinearPlan.canFailForAnyRow(conjunct);
    }

    public ViewFragment withCopies(List<TableDefinition.Index> copies) {
        return new ViewFragment(
                createTable(table.id(), table.name(), table.getColumnTypes(), List.of(), copies),
                rows,
                keyWidth,
                layout,
                local);
    }

    /** Returns a table that the system owns. It is stored only if it has a primary key. */
    public static TableDefinition createTable(
            int id, String name, List<SqlType> types, List<Integer> primaryKey, List<TableDefinition.Index> indexes) {
        return new TableDefinition(
                id,
                name,
                primaryKey.isEmpty() ? TableKind.VIEW_FRAGMENT : TableKind.ACCUMULATION,
                IntStream.range(0, types.size())
                        .mapToObj(index -> ColumnDefinition.of("column" + (index + 1), types.get(index)))
                        .toList(),
                primaryKey,
                name + "_pkey",
                indexes,
                List.of(),
                List.of(),
                List.of());
    }
}
