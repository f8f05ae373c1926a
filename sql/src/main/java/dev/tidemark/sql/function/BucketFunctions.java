package dev.tidemark.sql.function;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.LongSupplier;

/** {@code width_bucket}. Bucket 0 precedes the first bound, and the bucket after the last starts at the second. */
final class BucketFunctions {
    private BucketFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        registry.defineVariadic("width_bucket(numeric,numeric,numeric,int4):int4", arguments -> {
            BigDecimal start = arguments.getValue(1);
            return findBucket(
                    arguments,
                    () -> arguments
                            .<BigDecimal>getValue(0)
                            .subtract(start)
                            .multiply(BigDecimal.valueOf(arguments.getLong(3)))
                            .divide(arguments.<BigDecimal>getValue(2).subtract(start), 0, RoundingMode.FLOOR)
                            .longValue());
        });
        registry.defineVariadic("width_bucket(float8,float8,float8,int4):int4", arguments -> {
            double value = arguments.<Double>getValue(0);
            double start = arguments.<Double>getValue(1);
            double end = arguments.<Double>getValue(2);
            if (Double.isNaN(value) || !Double.isFinite(start) || !Double.isFinite(end)) {
                throw createInvalidArgument("the operand cannot be NaN, and the bounds must be finite");
            }
            double factor = Double.isInfinite(end - start) ? 0.5 : 1;
            double fraction = (value * factor - start * factor) / (end * factor - start * factor);
            return findBucket(arguments, () -> (long) (arguments.getLong(3) * fraction));
        });
    }

    /** {@code innerIndex} computes the index from 0 of an operand between the bounds, and may round it up to the count. */
    private static long findBucket(Arguments arguments, LongSupplier innerIndex) {
        long count = arguments.getLong(3);
        int direction = Integer.signum(Values.compare(arguments.getValue(2), arguments.getValue(1)));
        if (count <= 0 || direction == 0) {
            throw createInvalidArgument("count must be greater than zero, and the bounds must differ");
        }
        if (direction * Integer.signum(Values.compare(arguments.getValue(0), arguments.getValue(1))) < 0) {
            return 0;
        }
        if (direction * Integer.signum(Values.compare(arguments.getValue(0), arguments.getValue(2))) < 0) {
            return Math.min(innerIndex.getAsLong() + 1, count);
        }
        if (count == Integer.MAX_VALUE) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "integer out of range");
        }
        return count + 1;
    }

    private static SqlException createInvalidArgument(String message) {
        return new SqlException(SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET, message);
    }
}
