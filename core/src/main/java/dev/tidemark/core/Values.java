package dev.tidemark.core;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** SQL ordering of values. It agrees with the byte order of {@link KeyCodec}. */
public final class Values {
    private Values() {}

    /**
     * Compares two values of the same type. NULL sorts last, and NaN after every other number.
     *
     * @throws SqlException 42804 for values of different types, which the fields of two records can be
     */
    public static int compare(@Nullable Object left, @Nullable Object right) {
        // Sorts compare integers most often, and a pattern switch costs several times as much as this test.
        if (left instanceof Long first && right instanceof Long second) {
            return Long.compare(first, second);
        }
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        if (left.getClass() != right.getClass() && !(isText(left) && isText(right))) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "cannot compare dissimilar column types");
        }
        return switch (left) {
            case String value when right instanceof String other -> compareCodePoints(value, other);
            case Boolean value -> Boolean.compare(value, (Boolean) right);
            case Double value -> Double.compare(value + 0.0, (Double) right + 0.0);
            case BigDecimal value -> value.compareTo((BigDecimal) right);
            case Bytes value -> value.compareTo((Bytes) right);
            case Jsonb value -> value.getSortKey().compareTo(((Jsonb) right).getSortKey());
            case Row value -> Arrays.compare(value.getValues(), ((Row) right).getValues(), Values::compare);
            default -> KeyCodec.encode(left).compareTo(KeyCodec.encode(right));
        };
    }

    private static boolean isText(Object value) {
        return value instanceof String || value instanceof PaddedText;
    }

    private static int compareCodePoints(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int index = 0; index < commonLength; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** Returns whether {@code type} has values that compare equal but differ, such as {@code 1.0} and {@code 1.00}. */
    public static boolean canDiffer(SqlType type) {
        return switch (type.kind()) {
            case NUMERIC, BPCHAR -> type.precision() < 0;
            case FLOAT4, FLOAT8, INTERVAL, JSONB, RECORD -> true;
            default -> false;
        };
    }
}
