package dev.tidemark.sql.optimizer;

import com.google.common.collect.Lists;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An access path for the right input of a join that depends on the left row, such as the range of
 * {@code e.at BETWEEN s.departure AND s.arrival}. A pair whose right row lies outside all paths neither matches nor fails,
 * provided that all {@code leftOperands} can be evaluated. The join may therefore hold any superset of the paths' rows.
 *
 * @param paths their expressions read the left row. There are several for an OR over different indexes.
 * @param leftOperands the parts of the conditions that read nothing but the left row
 * @param join the original join, with a residual that evaluates the conditions behind {@code paths} first
 * @param refinesKeys whether an index also serves the join's keys, which the path narrows further
 */
public record CorrelatedAccess(
        List<AccessPath> paths, List<Expression> leftOperands, Plan.Join join, boolean refinesKeys) {
    /** Returns null unless the right input is a selection that cannot fail, and a path reads less of it than the keys do. */
    public static @Nullable CorrelatedAccess find(Plan.Join join, Catalog catalog) {
        if (join.residual() == null || join.kind() == Plan.JoinKind.FULL) {
            return null;
        }
        LinearPlan right = LinearPlan.collapse(join.right());
        if (!(right.source() instanceof Plan.Scan scan)
                || Relations.concat(right.conjuncts(), right.outputs()).stream().anyMatch(LinearPlan::canFail)) {
            return null;
        }
        TableDefinition table = catalog.getTable(scan.tableId()).selectIndexes(right.conjuncts());
        List<Integer> keyColumns = join.keys().stream()
                .map(key -> Expressions.findColumn(right.outputs().get(key.rightColumn())))
                .toList();
        boolean refinesKeys = !table.findKeyPrefix(scan.access().getEqualityColumns(), keyColumns)
                .isEmpty();
        // Each range is a read of its own, whereas keys are read in batches.
        return refinesKeys
                        && !hasFewRows(join.left(), catalog)
                        && join.keys().stream().noneMatch(Plan.JoinKey::hasLargeGroups)
                ? null
                : new Finder(join, right).findAccess(table, refinesKeys);
    }

    /** Returns whether the statement itself lists the rows of {@code plan}, or their primary keys. */
    private static boolean hasFewRows(Plan plan, Catalog catalog) {
        return !Plans.containsNode(plan, node -> switch (node) {
            case Plan.Scan scan ->
                !scan.access()
                        .getEqualityColumns()
                        .equals(catalog.getTable(scan.tableId()).primaryKey());
            case Plan.FlatMap _, Plan.Input _, Plan.ViewScan _, Plan.SystemScan _ -> true;
            default -> false;
        });
    }

    /** Presents the conditions to {@link AccessPathSelector} as predicates of the scan, in which left operands are parameters. */
    private static final class Finder {
        private final Plan.Join join;
        private final LinearPlan right;
        private final int leftWidth;
        private final BitSet rightIds = new BitSet();

        /** The operand at index {@code i} is the parameter {@code -1 - i}. */
        private final List<Expression> leftOperands = new ArrayList<>();

        Finder(Plan.Join join, LinearPlan right) {
            this.join = join;
            this.right = right;
            leftWidth = join.left().types().size();
            rightIds.set(leftWidth, leftWidth + right.outputs().size());
        }

        @Nullable
        CorrelatedAccess findAccess(TableDefinition table, boolean refinesKeys) {
            List<Expression> pair = LinearPlan.createColumns(
                    Relations.concat(join.left().types(), join.right().types()));
            List<Expression> keyPredicates = Relations.concat(
                    Lists.transform(
                            join.keys(),
                            key -> toPredicate(new EquiCondition(
                                            pair.get(leftWidth + key.rightColumn()),
                                            pair.get(key.leftColumn()),
                                            key.nullsMatch())
                                    .toPredicate())),
                    right.conjuncts());
            List<Expression> conditions = new ArrayList<>();
            List<Expression> fallibleConditions = new ArrayList<>();
            for (Expression condition : Expressions.splitConjuncts(join.residual())) {
                (LinearPlan.canFail(toPredicate(condition)) ? fallibleConditions : conditions).add(condition);
            }
            AccessPathSelector selector = new AccessPathSelector(new Relation.Scan(
                    table,
                    Lists.transform(LinearPlan.createColumns(right.source().types()), Column.class::cast)));
            Read byKeys = selector.selectRead(keyPredicates);
            List<Expression> predicates =
                    Relations.concat(Relations.mapAll(conditions, this::toPredicate), keyPredicates);
            List<AccessPath> splitPaths = Lists.transform(selector.selectReads(predicates), Read::path);
            boolean canSplit =
                    !refinesKeys && !splitPaths.contains(byKeys.path()) && !splitPaths.contains(new AccessPath.Full());
            List<AccessPath> paths = canSplit
                    ? splitPaths
                    : List.of(selector.selectRead(predicates).path());
            if (paths.contains(byKeys.path())) {
                return null;
            }
            Relations.concat(right.conjuncts(), right.outputs()).forEach(this::addContextCalls);
            Expression residual = fallibleConditions.isEmpty()
                    ? Expressions.combineConjuncts(conditions)
                    : new Expression.Case(
                            List.of(Expressions.combineConjuncts(conditions)),
                            List.of(Expressions.combineConjuncts(fallibleConditions)),
                            Expressions.FALSE);
            UnaryOperator<Expression> restorer =
                    node -> node instanceof Expression.Parameter(int index, SqlType _) && index < 0
                            ? leftOperands.get(-1 - index)
                            : node;
            return new CorrelatedAccess(
                    paths.stream()
                            .map(path ->
                                    Plans.mapAccessPath(path, expression -> Expressions.rewrite(expression, restorer)))
                            .toList(),
                    List.copyOf(leftOperands),
                    new Plan.Join(join.kind(), join.left(), join.right(), join.keys(), residual),
                    refinesKeys);
        }

        /** A call such as {@code 1 / $1} in the right input fails for all of its rows or for none. */
        private void addContextCalls(Expression expression) {
            if (expression instanceof Expression.Call && ColumnSets.readsNoColumn(expression)) {
                leftOperands.add(expression);
            } else {
                Expressions.getChildren(expression).forEach(this::addContextCalls);
            }
        }

        /** Rewrites {@code condition}, which reads both inputs, over the columns of the scan. */
        private Expression toPredicate(Expression condition) {
            if (condition instanceof Column column && column.index() >= leftWidth) {
                return right.outputs().get(column.index() - leftWidth);
            }
            if (condition instanceof Expression.Constant) {
                return condition;
            }
            if (ColumnSets.readsAny(condition, rightIds)) {
                return Expressions.mapChildren(condition, this::toPredicate);
            }
            if (!leftOperands.contains(condition)) {
                leftOperands.add(condition);
            }
            return new Expression.Parameter(-1 - leftOperands.indexOf(condition), condition.type());
        }
    }
}
