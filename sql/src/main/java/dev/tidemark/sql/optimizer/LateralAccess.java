package dev.tidemark.sql.optimizer;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An index that has the matches of each left row of a join in the order of one column, as for {@code p.van = v.id AND p.tick
 * <= v.tick ORDER BY p.tick DESC}.
 *
 * @param keyColumns its leading columns, of which the last is the sort column
 * @param conjuncts all conditions of the join and of the scan, over the left columns followed by those of the table
 */
public record LateralAccess(
        TableDefinition table, List<Integer> keyColumns, List<Expression> conjuncts, int leftWidth, int tableWidth) {
    /** Returns null unless {@code join} is an inner join with more than equalities, and an index of its right input fits. */
    public static @Nullable LateralAccess find(Plan.Join join, int sortColumn, Catalog catalog) {
        LinearPlan right = LinearPlan.collapse(join.right());
        if (join.kind() != Plan.JoinKind.INNER
                || join.residual() == null
                || !(right.source() instanceof Plan.Scan scan)) {
            return null;
        }
        int leftWidth = join.left().types().size();
        List<Expression> pair = listJoinColumns(join);
        List<Expression> conjuncts = new ArrayList<>();
        join.keys()
                .forEach(key -> conjuncts.add(new EquiCondition(
                                pair.get(leftWidth + key.rightColumn()), pair.get(key.leftColumn()), key.nullsMatch())
                        .toPredicate()));
        right.conjuncts()
                .forEach(conjunct -> conjuncts.add(Expressions.remapColumns(conjunct, column -> leftWidth + column)));
        Expressions.splitConjuncts(join.residual())
                .forEach(condition -> conjuncts.add(Expressions.substituteColumns(condition, pair)));
        List<Expression> predicates = bindLeftColumns(
                conjuncts, leftWidth, column -> new Expression.Parameter(column.index(), column.type()));
        if (predicates.stream().anyMatch(LinearPlan::canFail)) {
            return null;
        }
        List<Integer> fixedColumns = Restriction.deriveAll(predicates).stream()
                .filter(restriction ->
                        restriction instanceof Restriction.OneOf || restriction instanceof Restriction.NotDistinct)
                .map(restriction -> restriction.column().index())
                .toList();
        TableDefinition table = catalog.getTable(scan.tableId()).selectIndexes(right.conjuncts());
        int longestLookup = table.findKeyPrefix(List.of(), fixedColumns).size();
        return table.listKeyOrders().stream()
                .map(key -> key.subList(0, key.indexOf(sortColumn) + 1))
                // An index that serves more equalities may be far more selective.
                .filter(key -> key.size() > longestLookup && fixedColumns.containsAll(key.subList(0, key.size() - 1)))
                .max(Comparator.comparingInt(List::size))
                .map(key -> new LateralAccess(
                        table,
                        List.copyOf(key),
                        List.copyOf(conjuncts),
                        leftWidth,
                        scan.types().size()))
                .orElse(null);
    }

    /** Returns the output columns of {@code join} as expressions over its left columns followed by those of its right input's source. */
    public static List<Expression> listJoinColumns(Plan.Join join) {
        int leftWidth = join.left().types().size();
        return Relations.concat(
                LinearPlan.createColumns(join.left().types()),
                Relations.mapAll(
                        LinearPlan.collapse(join.right()).outputs(),
                        output -> Expressions.remapColumns(output, column -> leftWidth + column)));
    }

    /** Returns the conditions for one left row, over the columns of the table. */
    public Expression createFilter(Row leftRow) {
        return Expressions.combineConjuncts(bindLeftColumns(
                conjuncts, leftWidth, column -> new Expression.Constant(leftRow.get(column.index()), column.type())));
    }

    private static List<Expression> bindLeftColumns(
            List<Expression> conjuncts, int leftWidth, Function<Column, Expression> binder) {
        return Relations.mapAll(
                conjuncts,
                conjunct -> Expressions.rewrite(conjunct, node -> {
                    if (!(node instanceof Column column)) {
                        return node;
                    }
                    return column.index() < leftWidth
                            ? binder.apply(column)
                            : new Column(column.index() - leftWidth, column.type());
                }));
    }
}
