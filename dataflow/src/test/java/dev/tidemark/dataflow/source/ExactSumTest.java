package dev.tidemark.dataflow.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.value.ExactSum;
import java.math.BigDecimal;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ExactSumTest {
    @Property(seed = "1", tries = 300)
    void sumOfDoublesIsTheRoundedExactSum(@ForAll @Size(max = 20) List<Long> bitPatterns) {
        ExactSum sum = new ExactSum();
        BigDecimal expected = BigDecimal.ZERO;
        for (long bits : bitPatterns) {
            double value = Double.longBitsToDouble(bits) / 32;
            if (Double.isFinite(value)) {
                sum.add(value, 1);
                expected = expected.add(new BigDecimal(value));
            }
        }
        assertThat(copySum(sum).toDouble() + 0.0).isEqualTo(expected.doubleValue());
    }

    @Property(seed = "1", tries = 300)
    void sumOfIntegersDoesNotOverflow(@ForAll List<Long> values, @ForAll long diff) {
        ExactSum sum = new ExactSum();
        values.forEach(value -> sum.add(value, diff));
        BigDecimal total = values.stream().map(BigDecimal::valueOf).reduce(BigDecimal.ZERO, BigDecimal::add);
        assertThat(copySum(sum).toDecimal()).isEqualTo(total.multiply(BigDecimal.valueOf(diff)));
    }

    @Test
    void retractionRestoresScaleAndFiniteness() {
        ExactSum decimals = new ExactSum();
        decimals.add(new BigDecimal("1.5"), 1);
        decimals.add(new BigDecimal("0.000"), 1);
        assertThat(decimals.toDecimal()).hasToString("1.500");
        decimals.add(new BigDecimal("0.000"), -1);
        assertThat(decimals.toDecimal()).hasToString("1.5");

        ExactSum doubles = new ExactSum();
        List.of(0.1, 1e300, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY).forEach(value -> doubles.add(value, 1));
        assertThat(doubles.toDouble()).isNaN();
        List.of(1e300, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY).forEach(value -> doubles.add(value, -1));
        assertThat(doubles.toDouble()).isEqualTo(0.1);
    }

    @Test
    void additiveRowAndItsNegationCancel() {
        Accumulator accumulator =
                new Accumulator(new Accumulation(null, List.of(), List.of(new Expression.Column(0, SqlType.INTERVAL))));
        accumulator.add(Row.of(new Interval(1, 2, 3)), 2);
        accumulator.addUngroupedError(SqlError.of(SqlState.DIVISION_BY_ZERO, "division by zero"), 1);
        Row row = accumulator.drain().getFirst().row();

        assertThat(AdditiveRows.add(row, row, 0)).isEqualTo(AdditiveRows.multiply(row, 2, 0));
        assertThat(AdditiveRows.add(row, AdditiveRows.multiply(row, -1, 0), 0)).isNull();
    }

    /** Passes the sum through its stored form. */
    private static ExactSum copySum(ExactSum sum) {
        ExactSum copy = new ExactSum();
        copy.add(Row.wrapEncoded(Row.of(sum.toValue()).getEncoded()).get(0), 1);
        return copy;
    }
}
