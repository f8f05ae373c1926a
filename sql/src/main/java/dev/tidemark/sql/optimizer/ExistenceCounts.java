package dev.tidemark.sql.optimizer;

import com.google.common.collect.Streams;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the results of {@code count(*)} that a statement only compares with zero, which is how EXISTS is bound outside a filter. */
final class ExistenceCounts {
    private static final Expression ZERO = new Constant(0L, SqlType.INT8);

    private ExistenceCounts() {}

    /** Returns the ids of those columns of the aggregates in {@code statement}, over whose rows {@code outputs} are evaluated. */
    static BitSet findColumns(Relation statement, List<? extends Expression> outputs) {
        BitSet countIds = new BitSet();
        Relations.visitNodes(statement, node -> {
            if (node instanceof Relation.Aggregate aggregate
                    && aggregate.calls().equals(List.of(AggregateCall.COUNT_ROWS))) {
                countIds.set(aggregate.columns().getFirst().index());
            }
        });
        if (countIds.isEmpty()) {
            return countIds;
        }
        Map<Integer, Integer> sourcesByAlias = new HashMap<>();
        BitSet readIds = new BitSet();
        outputs.forEach(output -> addReadIds(output, readIds));
        Relations.visitNodes(statement, node -> {
            List<Expression> expressions = Relations.listOwnExpressions(node);
            Relations.getDefinedColumns(node).forEach(expressions::remove);
            if (node instanceof Relation.Extend extend) {
                Streams.forEachPair(extend.columns().stream(), extend.expressions().stream(), (alias, value) -> {
                    if (value instanceof Expression.Coalesce coalesce
                            && coalesce.operands().getFirst() instanceof Column count
                            && countIds.get(count.index())
                            && coalesce.operands().equals(List.of(count, ZERO))) {
                        sourcesByAlias.put(alias.index(), count.index());
                        expressions.remove(value);
                    }
                });
            }
            expressions.forEach(expression -> addReadIds(expression, readIds));
        });
        readIds.stream().forEach(id -> countIds.clear(sourcesByAlias.getOrDefault(id, id)));
        return countIds;
    }

    private static void addReadIds(Expression expression, BitSet readIds) {
        if (expression instanceof Column column) {
            readIds.set(column.index());
        } else if (!(expression instanceof Expression.Comparison test
                && test.operator() == ComparisonOperator.GREATER
                && test.left() instanceof Column
                && test.right().equals(ZERO))) {
            Expressions.getChildren(expression).forEach(child -> addReadIds(child, readIds));
        }
    }
}
