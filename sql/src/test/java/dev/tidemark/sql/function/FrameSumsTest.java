package dev.tidemark.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameSumsTest {
    @Test
    void eachRangeIsItsExactSumRoundedOnce() {
        Random random = new Random(1);
        Double[] values = new Double[40];
        Arrays.setAll(
                values,
                _ -> random.nextInt(5) == 0
                        ? null
                        : (random.nextInt(7) - 3) * Math.pow(10, 8 * random.nextInt(4)) + 0.1);
        FrameSums sums = new FrameSums(values);
        for (int round = 0; round < 1_000; round++) {
            int start = random.nextInt(values.length);
            int end = random.nextInt(start, values.length + 1);
            Double expected = Arrays.stream(values, start, end)
                    .filter(Objects::nonNull)
                    .map(BigDecimal::new)
                    .reduce(BigDecimal::add)
                    .map(BigDecimal::doubleValue)
                    .orElse(null);
            assertThat(sums.sumRange(start, end)).as("%d to %d", start, end).isEqualTo(expected);
        }
    }
}
