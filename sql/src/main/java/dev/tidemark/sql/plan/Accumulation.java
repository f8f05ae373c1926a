package dev.tidemark.sql.plan;

import com.google.common.collect.Streams;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partial aggregation that is linear in its input, so that partitions and time ranges can be summed in any order.
 *
 * <p>It maps the input rows that pass {@code filter} to <em>additive rows</em>: the values of {@code keys}, the signed
 * count of input rows, and the signed exact sum of each of {@code sums}, where NULL adds nothing. Additive rows with equal
 * keys add column by column, and a row whose count and sums are all zero is absent. Its expressions need no statement
 * context.
 *
 * @param extremeKeyCount the number of trailing keys of which only the least and the greatest value in each group matter.
 *     If it is positive, other values may be replaced by those, so the rows can no longer be retracted.
 */
public record Accumulation(
        @Nullable Expression filter, List<Expression> keys, List<Expression> sums, int extremeKeyCount) {
    public Accumulation(@Nullable Expression filter, List<Expression> keys, List<Expression> sums) {
        this(filter, keys, sums, 0);
    }

    public Accumulation mapExpressions(UnaryOperator<Expression> mapper) {
        return new Accumulation(
                filter == null ? null : mapper.apply(filter),
                keys.stream().map(mapper).toList(),
                sums.stream().map(mapper).toList(),
                extremeKeyCount);
    }

    public List<Expression> listExpressions() {
        return Streams.concat(Stream.ofNullable(filter), keys.stream(), sums.stream())
                .toList();
    }
}
