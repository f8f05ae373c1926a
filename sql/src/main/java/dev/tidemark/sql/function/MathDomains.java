package dev.tidemark.sql.function;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;

/** The argument errors that the float and numeric versions of a function share. */
final class MathDomains {
    private MathDomains() {}

    static void checkSquareRoot(boolean isNegative) {
        if (isNegative) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
    }

    static void checkLogarithm(int sign) {
        if (sign <= 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (sign == 0 ? "zero" : "a negative number"));
        }
    }

    static void checkPower(boolean dividesByZero, boolean isComplex) {
        if (dividesByZero || isComplex) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    dividesByZero
                            ? "zero raised to a negative power is undefined"
                            : "a negative number raised to a non-integer power yields a complex result");
        }
    }
}
