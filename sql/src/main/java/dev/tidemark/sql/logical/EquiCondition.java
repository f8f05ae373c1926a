package dev.tidemark.sql.logical;

import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expressions;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An equality between an expression over one input of a join, {@code inner}, and one that does not read that input. */
public record EquiCondition(Expression inner, Expression outer, boolean nullsMatch) {
    /** Returns {@code predicate} in this form, or null if it has another. The inner side reads at least one of {@code innerIds}, and no other column. */
    public static @Nullable EquiCondition match(Expression predicate, BitSet innerIds) {
        if (!(predicate instanceof Comparison comparison)
                || (comparison.operator() != ComparisonOperator.EQUAL
                        && comparison.operator() != ComparisonOperator.NOT_DISTINCT)) {
            return null;
        }
        boolean isLeftInner = ColumnSets.readsAny(comparison.left(), innerIds);
        Expression inner = isLeftInner ? comparison.left() : comparison.right();
        Expression outer = isLeftInner ? comparison.right() : comparison.left();
        return ColumnSets.readsAny(inner, innerIds)
                        && ColumnSets.readsOnly(inner, innerIds)
                        && !ColumnSets.readsAny(outer, innerIds)
                ? new EquiCondition(
                        Expressions.stripRelabeling(inner),
                        Expressions.stripRelabeling(outer),
                        comparison.operator() == ComparisonOperator.NOT_DISTINCT)
                : null;
    }

    /** Returns the predicates that pair up {@code left} and {@code right}. */
    public static List<Expression> equateAll(
            List<? extends Expression> left, List<? extends Expression> right, boolean nullsMatch) {
        return IntStream.range(0, left.size())
                .mapToObj(index -> new EquiCondition(right.get(index), left.get(index), nullsMatch).toPredicate())
                .toList();
    }

    public Expression toPredicate() {
        return new Comparison(nullsMatch ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL, outer, inner);
    }
}
