package dev.tidemark.sql.optimizer;

import com.google.common.collect.Streams;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ComputedKeys;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.PlanValidator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Finds the partial indexes that hold all rows which a statement selects from a table. */
public final class PartialIndexes {
    private PartialIndexes() {}

    /** Returns true only if {@code condition}, the predicate of an index, holds wherever {@code predicate} does. */
    public static boolean isImplied(Expression condition, Expression predicate) {
        Expression normalized = Expressions.combineConjuncts(Predicates.normalize(predicate));
        return ConstantFolder.foldConstants(deriveProof(normalized, condition)).equals(Expressions.TRUE);
    }

    /**
     * Returns {@code scan}, filtered by {@code predicates} and by the conditions of those indexes. The conditions reject no
     * further row, and tell every later stage and the replicas that the index applies.
     */
    static Relation filterScan(Relation.Scan scan, List<Expression> predicates, Statistics statistics) {
        List<Expression> columns = List.copyOf(scan.columns());
        List<Expression> implied = new ArrayList<>();
        for (TableDefinition.Index index : scan.table().indexes()) {
            List<Expression> proofs = index.listConditions().stream()
                    .map(condition -> Expressions.substituteColumns(condition, columns))
                    .map(condition -> deriveProof(Expressions.combineConjuncts(predicates), condition))
                    .toList();
            if (!proofs.isEmpty()
                    && statistics
                            .resolveCondition(ConstantFolder.foldConstants(new Expression.And(proofs)))
                            .equals(Expressions.TRUE)) {
                implied.addAll(index.listConditions());
            }
        }
        return Relations.createFilter(
                new Relation.Scan(scan.table().selectIndexes(implied), scan.columns()),
                Relations.removeDuplicates(Relations.concat(
                        predicates,
                        Relations.mapAll(implied, condition -> Expressions.substituteColumns(condition, columns)))));
    }

    /** Returns {@code key IS NOT NULL} for those of {@code joinKeys}, columns of {@code input}, for which a partial index requires it. */
    static List<Expression> deriveNullTests(Relation input, List<Column> joinKeys) {
        return joinKeys.stream()
                .filter(key -> LimitOrders.findScan(input, key) instanceof Relation.Scan scan
                        && scan.table().indexes().stream()
                                .flatMap(index -> index.listConditions().stream())
                                .anyMatch(condition -> Expressions.isSameTest(
                                        condition,
                                        Predicates.createIsNotNull(
                                                new Column(scan.columns().indexOf(key), key.type())))))
                .map(Predicates::createIsNotNull)
                .toList();
    }

    /** Returns a test of the parameters that is true only if {@code condition} is true wherever {@code predicate} is. */
    private static Expression deriveProof(Expression predicate, Expression condition) {
        if (condition instanceof Expression.And and) {
            return new Expression.And(Relations.mapAll(and.operands(), operand -> deriveProof(predicate, operand)));
        }
        if (predicate instanceof Expression.Or or) {
            return new Expression.And(Relations.mapAll(or.operands(), operand -> deriveProof(operand, condition)));
        }
        List<Expression> proofs = new ArrayList<>();
        if (predicate instanceof Expression.And and) {
            and.operands().forEach(operand -> proofs.add(deriveProof(operand, condition)));
        } else {
            proofs.add(deriveEquality(predicate, condition));
            proofs.add(deriveFromRestriction(predicate, condition));
        }
        if (condition instanceof Expression.Or or) {
            or.operands().forEach(operand -> proofs.add(deriveProof(predicate, operand)));
        }
        return Predicates.combineDisjuncts(proofs);
    }

    private static Expression deriveFromRestriction(Expression predicate, Expression condition) {
        BitSet columnIds = Expressions.collectColumns(condition);
        if (columnIds.cardinality() != 1) {
            return Expressions.FALSE;
        }
        if (condition instanceof Expression.Not(Expression.IsNull test)
                && Expressions.findColumn(test.operand()) >= 0) {
            return Predicates.rejectsNulls(predicate, columnIds) ? Expressions.TRUE : Expressions.FALSE;
        }
        Restriction restriction = Restriction.match(predicate);
        if (restriction == null || !columnIds.get(restriction.column().index())) {
            return Expressions.FALSE;
        }
        UnaryOperator<Expression> test = value -> ColumnSets.substituteColumns(
                condition, Map.of(restriction.column().index(), value));
        return switch (restriction) {
            case Restriction.OneOf oneOf -> new Expression.And(Relations.mapAll(oneOf.values(), test));
            case Restriction.Bound bound
            when Restriction.match(condition) instanceof Restriction.Bound required
                    && required.isLower() == bound.isLower() ->
                bound.bound().inclusive()
                        ? test.apply(bound.bound().value())
                        : new Expression.Or(List.of(
                                test.apply(bound.bound().value()),
                                deriveEquality(
                                        bound.bound().value(), required.bound().value())));
            default -> Expressions.FALSE;
        };
    }

    /** Returns a test that {@code expression} is {@code pattern} with parameters in place of some constants. */
    static Expression deriveEquality(Expression expression, Expression pattern) {
        Expression left = Expressions.stripRelabeling(expression);
        Expression right = Expressions.stripRelabeling(pattern);
        if (right instanceof Expression.Constant) {
            return ColumnSets.readsNoColumn(left)
                            && PlanValidator.haveSameLayout(List.of(left.type()), List.of(right.type()))
                    ? new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, expression, pattern)
                    : Expressions.FALSE;
        }
        List<Expression> leftChildren = Expressions.getChildren(left);
        List<Expression> rightChildren = Expressions.getChildren(right);
        if (leftChildren.size() != rightChildren.size()
                || !Expressions.isSameTest(
                        Expressions.mapChildren(left, _ -> Expressions.TRUE),
                        Expressions.mapChildren(right, _ -> Expressions.TRUE))) {
            return Expressions.FALSE;
        }
        // The last argument of such a conversion is the session's time zone, which does not change its result.
        return Expressions.combineConjuncts(
                Streams.zip(leftChildren.stream(), rightChildren.stream(), PartialIndexes::deriveEquality)
                        .limit(rightChildren.size() - (ComputedKeys.isFixedConversion(right) ? 1 : 0))
                        .toList());
    }
}
