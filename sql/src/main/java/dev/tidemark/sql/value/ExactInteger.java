package dev.tidemark.sql.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A mutable integer that cannot overflow, and that costs one addition while it fits a {@code long}. */
final class ExactInteger {
    private long low;
    private BigInteger overflow = BigInteger.ZERO;

    void add(long amount, long multiplier) {
        long product = amount * multiplier;
        long sum = low + product;
        boolean productFits = multiplier == 1 || Math.multiplyHigh(amount, multiplier) == product >> (Long.SIZE - 1);
        if (productFits && ((low ^ sum) & (product ^ sum)) >= 0) {
            low = sum;
        } else {
            overflow = overflow.add(BigInteger.valueOf(amount).multiply(BigInteger.valueOf(multiplier)));
        }
    }

    void add(BigInteger amount, long multiplier) {
        if (amount.bitLength() < Long.SIZE) {
            add(amount.longValue(), multiplier);
        } else {
            overflow = overflow.add(amount.multiply(BigInteger.valueOf(multiplier)));
        }
    }

    /** Adds a multiple of a result of {@link #toValue}. */
    void addValue(@Nullable Object value, long multiplier) {
        if (value instanceof BigDecimal number) {
            add(number.toBigIntegerExact(), multiplier);
        } else {
            add((Long) Objects.requireNonNull(value), multiplier);
        }
    }

    boolean isZero() {
        return overflow.signum() == 0 ? low == 0 : toBigInteger().signum() == 0;
    }

    long toLong() {
        return overflow.signum() == 0 ? low : toBigInteger().longValueExact();
    }

    BigInteger toBigInteger() {
        return overflow.add(BigInteger.valueOf(low));
    }

    /** Returns a {@link Long} if the integer fits one, and otherwise a {@link BigDecimal}. */
    Object toValue() {
        if (overflow.signum() == 0) {
            return low;
        }
        BigInteger total = toBigInteger();
        return total.bitLength() < Long.SIZE ? (Object) total.longValue() : new BigDecimal(total);
    }
}
