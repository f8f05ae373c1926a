package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.AdditiveRows;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntegerSumsTest {
    private static final List<Object> SUMS =
            List.of(0L, 1L, -1L, 63L, 64L, -64L, Long.MAX_VALUE, Long.MIN_VALUE, Row.of(1L, 8L, 5L));

    @Test
    void encodedSumsEqualThoseOfDecodedRows() {
        Random random = new Random(1);
        ValueKind kind = new ValueKind.Additive(3);
        for (int count = 0; count < 20_000; count++) {
            Row left = drawRow(random);
            Row right = drawRow(random);
            Row expected = AdditiveRows.add(left, right, 3);
            assertThat(kind.addDeltas(left.getEncoded(), right.getEncoded()))
                    .isEqualTo(expected == null ? null : expected.getEncoded());
        }
    }

    private static Row drawRow(Random random) {
        return Row.of(7L, "key", null, SUMS.get(random.nextInt(SUMS.size())), SUMS.get(random.nextInt(SUMS.size())));
    }
}
