package dev.tidemark.dataflow.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.AggregateCall;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CollectedValuesTest {
    private static final AggregateCall CALL =
            new AggregateCall("array_agg", List.of(), false, null, SqlType.NUMERIC.toArrayType());

    /** Phases of insertions and of retractions make the table grow, fill with dead entries and shrink. */
    @Test
    void agreesWithASortedMap() {
        Random random = new Random(1);
        CollectedValues values = new CollectedValues(new ValueUsage(true, true, true, true, true), null);
        TreeMap<Object, Long> expected = new TreeMap<>(RowOrder::compareRepresentations);
        try (Execution memory = new Execution(new FakeDatabase(Catalog.INITIAL, 0), true)) {
            for (int step = 1; step <= 20_000; step++) {
                Row record = Row.of(BigDecimal.valueOf(random.nextInt(100)).setScale(random.nextInt(3)));
                long count = expected.getOrDefault(record, 0L);
                long diff = count > 0 && random.nextInt(10) < (step / 2_000 % 2 == 0 ? 3 : 9)
                        ? -count
                        : 1 + random.nextInt(2);
                expected.merge(record, diff, (left, right) -> left + right == 0 ? null : left + right);
                values.add(record, diff, memory);
                if (step % 97 == 0) {
                    assertSameContents(values, expected);
                }
            }
        }
    }

    private static void assertSameContents(CollectedValues values, TreeMap<Object, Long> expected) {
        List<Map.Entry<Object, Long>> entries = new ArrayList<>();
        values.forEach((record, count) -> entries.add(Map.entry(record, count)));
        assertThat(entries).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(values.findExtreme(false)).isEqualTo(expected.firstKey());
        assertThat(values.findExtreme(true)).isEqualTo(expected.lastKey());
        Map<Object, Long> inputs = new TreeMap<>(RowOrder::compareRepresentations);
        Arrays.stream(values.listInputs(CALL)).forEach(input -> inputs.merge(Row.wrapEncoded(input), 1L, Long::sum));
        assertThat(inputs).isEqualTo(expected);
    }
}
