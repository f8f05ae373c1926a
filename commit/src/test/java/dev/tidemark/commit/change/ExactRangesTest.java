package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExactRangesTest {
    private static final List<Long> VALUES = Arrays.asList(-1L, 0L, 1L, 300L, null);

    /** Compares the range with the filter on every row of two columns with {@link #VALUES}. */
    @Test
    void filterHoldsForEveryRowOfAnAcceptedRange() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int trial = 0; trial < 100_000; trial++) {
            Expression filter = Expressions.combineConjuncts(Stream.generate(() -> drawComparison(random))
                    .limit(1 + random.nextInt(3))
                    .toList());
            KeyCondition condition = new KeyCondition.Range(List.of(0, 1), drawBound(random), drawBound(random));
            if (ExactRanges.findRange(new ReadSpec(1, condition, filter, null)) != null) {
                RowSelector selector = RowSelector.compile(KeyCondition.ALL, filter);
                List<Row> rows = VALUES.stream()
                        .flatMap(first -> VALUES.stream().map(second -> Row.of(first, second)))
                        .filter(condition::matches)
                        .toList();
                assertThat(rows).as("%s in %s", filter, condition).allMatch(selector::matches);
                acceptedCount += rows.isEmpty() ? 0 : 1;
            }
        }
        assertThat(acceptedCount).isGreaterThan(500);
    }

    private static Expression drawComparison(Random random) {
        ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
        Expression column = new Expression.Column(random.nextInt(2), SqlType.INT8);
        Expression constant = new Expression.Constant(drawValue(random), SqlType.INT8);
        return random.nextBoolean()
                ? new Expression.Comparison(operator, column, constant)
                : new Expression.Comparison(operator, constant, column);
    }

    private static Bytes drawBound(Random random) {
        Bytes key = KeyCodec.encodeRow(Row.of(Stream.generate(() -> drawValue(random))
                .limit(random.nextInt(3))
                .toArray()));
        return random.nextBoolean() ? key : KeyCodec.getPrefixEnd(key);
    }

    private static Long drawValue(Random random) {
        return VALUES.get(random.nextInt(VALUES.size()));
    }
}
