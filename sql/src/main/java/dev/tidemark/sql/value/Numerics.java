package dev.tidemark.sql.value;

import dev.tidemark.core.SqlException;
import java.math.BigDecimal;

/** Numerics. */
public final class Numerics {
    private Numerics() {}

    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        throw SqlException.createUnsupported("division");
    }
}
