package dev.tidemark.sql.function;

import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Values;
import dev.tidemark.sql.value.Floats;
import dev.tidemark.sql.value.Intervals;
import dev.tidemark.sql.value.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The final steps of the statistical aggregates, which the binder builds from sums and sorted arrays. */
final class StatisticsFunctions {
    private static final MathContext DOUBLE_PRECISION = new MathContext(40);

    private StatisticsFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        // Sums of squares cancel, so those of doubles must be exact too.
        registry.define(
                "$exact(float8):numeric",
                (Double value) -> Double.isFinite(value) ? Numerics.normalize(new BigDecimal(value)) : null);
        registry.defineNullable(
                "$variance(int8,int8,numeric,numeric,bool,bool):numeric",
                arguments -> computeVariance(arguments, false));
        registry.defineNullable(
                "$float_variance(int8,int8,numeric,numeric,bool,bool):float8",
                arguments -> computeVariance(arguments, true));
        registry.defineIdentity("$continuous(float8):float8");
        registry.defineIdentity("$continuous(interval):interval");
        registry.define("$mode(anyarray):anyelement", StatisticsFunctions::findMode);
        definePercentile(registry, "$percentile_disc", StatisticsFunctions::findDiscretePercentile);
        definePercentile(registry, "$percentile_cont", StatisticsFunctions::interpolatePercentile);
    }

    /** The arguments are the counts of all values and of the finite ones, the sums of those and of their squares, whether they are a sample, and whether to take the root. */
    private static @Nullable Object computeVariance(Arguments arguments, boolean isFloat) {
        long count = arguments.<Long>getValue(0);
        long divisor = count - (arguments.<Boolean>getValue(4) ? 1 : 0);
        if (divisor <= 0) {
            return null;
        }
        if (arguments.<Long>getValue(1) < count) {
            return Double.NaN;
        }
        BigDecimal sum = arguments.getValue(2);
        BigDecimal numerator = arguments
                .<BigDecimal>getValue(3)
                .multiply(BigDecimal.valueOf(count))
                .subtract(sum.multiply(sum));
        BigDecimal denominator = BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(divisor));
        boolean takesRoot = arguments.<Boolean>getValue(5);
        if (isFloat) {
            double variance = Floats.checkResult(
                    numerator.divide(denominator, DOUBLE_PRECISION).doubleValue(), false, true);
            return takesRoot ? Math.sqrt(variance) : variance;
        }
        if (numerator.signum() == 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance = Numerics.divide(numerator, denominator);
        return takesRoot
                ? variance.sqrt(new MathContext(variance.precision() + variance.scale() + 2, RoundingMode.DOWN))
                        .setScale(variance.scale(), RoundingMode.HALF_UP)
                : variance;
    }

    private static void definePercentile(
            FunctionRegistry registry, String name, BiFunction<List<Object>, Double, Object> percentile) {
        registry.define(name + "(anyarray,float8):anyelement", (Row sorted, Double fraction) -> {
            List<Object> values = listValues(sorted);
            checkFraction(fraction);
            return values.isEmpty() ? null : percentile.apply(values, fraction);
        });
        registry.define(name + "(anyarray,_float8):anyarray", (Row sorted, Row fractions) -> {
            List<Object> values = listValues(sorted);
            return values.isEmpty()
                    ? null
                    : Row.of(Arrays.stream(fractions.getValues())
                            .map(fraction -> fraction == null
                                    ? null
                                    : percentile.apply(values, checkFraction((Double) fraction)))
                            .toArray());
        });
    }

    private static double checkFraction(double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "percentile value " + fraction + " is not between 0 and 1");
        }
        return fraction;
    }

    private static Object findDiscretePercentile(List<Object> values, double fraction) {
        return values.get(Math.max((int) Math.ceil(fraction * values.size()) - 1, 0));
    }

    private static Object interpolatePercentile(List<Object> values, double fraction) {
        double position = fraction * (values.size() - 1);
        Object lower = values.get((int) position);
        double weight = position - Math.floor(position);
        if (weight == 0) {
            return lower;
        }
        Object upper = values.get((int) position + 1);
        return lower instanceof Interval start
                ? Intervals.add(
                        start, Intervals.multiply(Intervals.add((Interval) upper, Intervals.negate(start)), weight))
                : (Object) ((Double) lower + weight * ((Double) upper - (Double) lower));
    }

    /** Of equally frequent values, the first wins. */
    private static @Nullable Object findMode(Row sorted) {
        List<Object> values = listValues(sorted);
        Object mode = null;
        for (int start = 0, end = 0, maxCount = 0; start < values.size(); start = end) {
            while (end < values.size() && Values.compare(values.get(start), values.get(end)) == 0) {
                end++;
            }
            if (end - start > maxCount) {
                maxCount = end - start;
                mode = values.get(start);
            }
        }
        return mode;
    }

    private static List<Object> listValues(Row array) {
        return Arrays.stream(array.getValues()).filter(Objects::nonNull).toList();
    }
}
