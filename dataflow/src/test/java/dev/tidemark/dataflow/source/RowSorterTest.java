package dev.tidemark.dataflow.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.sql.plan.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowSorterTest {
    /** The values of one type each, with those whose prefixes collide with each other or with that of NULL. */
    private static final List<List<Object>> DOMAINS = List.of(
            List.of(Long.MIN_VALUE, -1L, 0L, 1L, 300L, Long.MAX_VALUE),
            List.of(Double.NEGATIVE_INFINITY, -2.5, -1.5, -0.0, 0.0, 1e-300, Double.POSITIVE_INFINITY, Double.NaN),
            Stream.of("-1e400", "-1", "-1e-400", "0", "1.0", "1.00", "1.000000000000000000001", "1e400")
                    .<Object>map(BigDecimal::new)
                    .toList(),
            List.of(
                    "",
                    "a",
                    "a\u0001",
                    "shipment",
                    "shipment1",
                    "shipment2",
                    "\u00feb",
                    "\u00ffb",
                    "\u0100a",
                    "\uffffa",
                    "\ud83d\ude9a"),
            List.of("a", new PaddedText("a", 1), new PaddedText("a", 2), new PaddedText("", 1), "b"),
            List.of(new UUID(-1, 0), new UUID(0, -1), new UUID(0, 1), new UUID(1, 0)),
            List.of(true, false),
            List.of(Row.of(1L, "a"), Row.of(1L, null), Row.of(0L, "b")));

    @Test
    void agreesWithAComparisonSort() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<List<Object>> columns = random.ints(1 + random.nextInt(6), 0, DOMAINS.size())
                    .mapToObj(DOMAINS::get)
                    .toList();
            List<SortKey> order = random.ints(random.nextInt(6), 0, columns.size()).boxed().toList().stream()
                    .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                    .toList();
            List<Row> rows = new ArrayList<>(IntStream.range(0, random.nextInt(1 << random.nextInt(12)))
                    .mapToObj(_ -> Row.of(columns.stream()
                            .map(values -> random.nextInt(6) == 0 ? null : values.get(random.nextInt(values.size())))
                            .toArray()))
                    .toList());
            byte[][] encoded = rows.stream().map(Row::getEncoded).toArray(byte[][]::new);
            RowSorter.sortRows(encoded, order);
            rows.sort(new RowOrder(order).thenComparing(RowOrder::compareRepresentations));
            assertThat(Arrays.stream(encoded).map(Row::wrapEncoded).toList())
                    .as("round %d", round)
                    .isEqualTo(rows);
        }
    }
}
