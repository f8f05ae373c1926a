package dev.tidemark.sql.value;

import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sum that does not depend on the order of additions and retractions. Not thread-safe.
 *
 * <p>Each value maps to a sparse vector of integers, and the vectors are added. An integer is its own total. A numeric
 * adds its unscaled value and a count under its scale, so the scale of the result follows retractions too. A double adds
 * its mantissa to fixed-point limbs, and the result is rounded once. Non-finite doubles, negative zeros and errors are counted.
 */
public final class ExactSum {
    private static final int KIND_COUNT = 4;
    private static final int DECIMAL_AMOUNT = 0;
    private static final int DECIMAL_COUNT = 1;
    private static final int FLOAT_LIMB = 2;
    private static final int SPECIAL = 3;

    private static final long NAN_COUNT = SPECIAL;
    private static final long POSITIVE_INFINITY_COUNT = SPECIAL + KIND_COUNT;
    private static final long NEGATIVE_INFINITY_COUNT = SPECIAL + 2 * KIND_COUNT;
    private static final long MONTHS = SPECIAL + 3 * KIND_COUNT;
    private static final long DAYS = SPECIAL + 4 * KIND_COUNT;
    private static final long NEGATIVE_ZERO_COUNT = SPECIAL + 5 * KIND_COUNT;

    private static final int LIMB_BITS = 32;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    private static final int MANTISSA_BITS = Double.PRECISION - 1;
    /** Every finite double is an integer multiple of 2 to this power. */
    private static final int UNIT_EXPONENT = Double.MIN_EXPONENT - MANTISSA_BITS;

    private final ExactInteger total = new ExactInteger();

    /** Keyed by a {@link Long} for numbers and by a {@link Row} for errors. One sum never has both. */
    private Map<Object, ExactInteger> components = Map.of();

    public void addInteger(long value) {
        total.add(value, 1);
    }

    /** Adds {@code diff} times {@code value}: a number, an interval, NULL or a result of {@link #toValue}. */
    public void add(@Nullable Object value, long diff) {
        if (value instanceof Long number) {
            total.add(number, diff);
            return;
        }
        switch (value) {
            case null -> {}
            case Double number -> addDouble(number, diff);
            case BigDecimal number -> {
                long base = (long) number.scale() * KIND_COUNT;
                getComponent(base + DECIMAL_AMOUNT).add(number.unscaledValue(), diff);
                getComponent(base + DECIMAL_COUNT).add(1, diff);
            }
            case Interval interval -> {
                getComponent(MONTHS).add(interval.months(), diff);
                getComponent(DAYS).add(interval.days(), diff);
                total.add(interval.micros(), diff);
            }
            case Row vector -> {
                total.addValue(vector.get(0), diff);
                for (int index = 1; index < vector.getWidth(); index += 2) {
                    getComponent(Objects.requireNonNull(vector.get(index))).addValue(vector.get(index + 1), diff);
                }
            }
            default -> throw new IllegalArgumentException("cannot sum a " + value.getClass());
        }
    }

    /** Counts the state and the message of {@code error}. */
    public void addError(SqlError error, long diff) {
        getComponent(Row.of(error.state().name(), error.message())).add(1, diff);
    }

    /** Passes each counted error and its signed count to {@code consumer}. */
    public void forEachError(ObjLongConsumer<SqlError> consumer) {
        components.forEach((key, count) -> {
            if (key instanceof Row error && !count.isZero()) {
                SqlState state = SqlState.valueOf(String.valueOf(error.get(0)));
                consumer.accept(SqlError.of(state, String.valueOf(error.get(1))), count.toLong());
            }
        });
    }

    public boolean isZero() {
        return total.isZero()
                && (components.isEmpty() || components.values().stream().allMatch(ExactInteger::isZero));
    }

    /** Returns the canonical value for an additive row: a {@link Long} if possible, and otherwise the vector as a {@link Row}. */
    public Object toValue() {
        Object totalValue = total.toValue();
        if (components.isEmpty() && totalValue instanceof Long) {
            return totalValue;
        }
        List<Object> vector = new ArrayList<>();
        vector.add(totalValue);
        components.forEach((key, amount) -> {
            if (!amount.isZero()) {
                vector.add(key);
                vector.add(amount.toValue());
            }
        });
        return vector.size() == 1 && totalValue instanceof Long ? totalValue : Row.of(vector.toArray());
    }

    /** Returns the sum of integers, and throws {@link ArithmeticException} if it overflows. */
    public long toLong() {
        return total.toLong();
    }

    /** Returns the sum of integers or numerics, with the largest scale among them. */
    public BigDecimal toDecimal() {
        BigDecimal result = new BigDecimal(total.toBigInteger());
        for (Map.Entry<Object, ExactInteger> entry : components.entrySet()) {
            long key = (Long) entry.getKey();
            if (key % KIND_COUNT == DECIMAL_COUNT && !entry.getValue().isZero()) {
                BigInteger amount = getAmount(key - DECIMAL_COUNT + DECIMAL_AMOUNT);
                result = result.add(new BigDecimal(amount, (int) (key / KIND_COUNT)));
            }
        }
        return result;
    }

    /** Returns the double nearest to the sum of doubles, and throws {@link ArithmeticException} if it overflows. */
    public double toDouble() {
        double nonFinite = (getAmount(NAN_COUNT).signum() != 0 ? Double.NaN : 0)
                + (getAmount(POSITIVE_INFINITY_COUNT).signum() != 0 ? Double.POSITIVE_INFINITY : 0)
                + (getAmount(NEGATIVE_INFINITY_COUNT).signum() != 0 ? Double.NEGATIVE_INFINITY : 0);
        if (nonFinite != 0) {
            return nonFinite;
        }
        BigInteger units = BigInteger.ZERO;
        for (Map.Entry<Object, ExactInteger> entry : components.entrySet()) {
            long key = (Long) entry.getKey();
            if (key % KIND_COUNT == FLOAT_LIMB) {
                units = units.add(entry.getValue().toBigInteger().shiftLeft((int) (key / KIND_COUNT) * LIMB_BITS));
            }
        }
        // Discarded bits collapse into a sticky bit, so the conversion to double is the only rounding.
        BigInteger magnitude = units.abs();
        int shift = Math.max(0, magnitude.bitLength() - (Long.SIZE - 2));
        long sticky = shift > 0 && magnitude.getLowestSetBit() < shift ? 1 : 0;
        double result = Math.scalb((double) (magnitude.shiftRight(shift).longValue() | sticky), shift + UNIT_EXPONENT);
        if (Double.isInfinite(result)) {
            throw new ArithmeticException("sum of doubles overflows");
        }
        return units.signum() * result;
    }

    public long countNegativeZeros() {
        return getAmount(NEGATIVE_ZERO_COUNT).longValue();
    }

    /** Returns the sum of intervals, and throws {@link ArithmeticException} if a field overflows. */
    public Interval toInterval() {
        return new Interval(getAmount(MONTHS).intValueExact(), getAmount(DAYS).intValueExact(), total.toLong());
    }

    private void addDouble(double number, long diff) {
        if (!Double.isFinite(number)) {
            long infinity = number > 0 ? POSITIVE_INFINITY_COUNT : NEGATIVE_INFINITY_COUNT;
            getComponent(Double.isNaN(number) ? NAN_COUNT : infinity).add(1, diff);
            return;
        }
        if (Double.compare(number, -0.0) == 0) {
            getComponent(NEGATIVE_ZERO_COUNT).add(1, diff);
            return;
        }
        int exponent = Math.max(Math.getExponent(number), Double.MIN_EXPONENT) - MANTISSA_BITS;
        long mantissa = (long) Math.scalb(Math.abs(number), -exponent);
        int position = exponent - UNIT_EXPONENT;
        int shift = position % LIMB_BITS;
        long key = (long) (position / LIMB_BITS) * KIND_COUNT + FLOAT_LIMB;
        long signedDiff = number < 0 ? -diff : diff;
        long upperBits = mantissa >>> (LIMB_BITS - shift);
        getComponent(key).add((mantissa << shift) & LIMB_MASK, signedDiff);
        getComponent(key + KIND_COUNT).add(upperBits & LIMB_MASK, signedDiff);
        getComponent(key + 2 * KIND_COUNT).add(upperBits >>> LIMB_BITS, signedDiff);
    }

    private ExactInteger getComponent(Object key) {
        if (components.isEmpty()) {
            components = new TreeMap<>(Values::compare);
        }
        return components.computeIfAbsent(key, _ -> new ExactInteger());
    }

    private BigInteger getAmount(long key) {
        ExactInteger amount = components.get(key);
        return amount == null ? BigInteger.ZERO : amount.toBigInteger();
    }
}
