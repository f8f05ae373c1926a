package dev.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResidentValuesTest {
    private static final SqlType BPCHAR = SqlType.of(TypeKind.BPCHAR);
    private static final int VALUE_COUNT = 50;

    @Test
    void countsTheTwoStoredFormsOfABpcharOnce() {
        List<List<Expression>> rows = IntStream.range(0, VALUE_COUNT)
                .mapToObj(index -> "code" + index)
                .flatMap(text -> Stream.of(new PaddedText(text, 0), text))
                .map(value -> List.<Expression>of(new Expression.Constant(value, BPCHAR)))
                .toList();
        Plan count = new Plan.Aggregate(
                new Plan.Values(rows, List.of(BPCHAR)),
                List.of(),
                List.of(new AggregateCall(
                        "count", List.of(new Expression.Column(0, BPCHAR)), true, null, SqlType.INT8)));

        assertThat(TestPlans.queryRows(count, new FakeDatabase(TestPlans.CATALOG, 0)))
                .isEqualTo(Map.of(Row.of((long) VALUE_COUNT), 1L));
    }
}
