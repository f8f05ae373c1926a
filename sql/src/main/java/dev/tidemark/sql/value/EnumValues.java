package dev.tidemark.sql.value;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.UserType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The values of enums. Each is a sort key, a space and the label, so it sorts as a string and prints without the catalog. A key is a
 * fraction whose last digit is not zero, so there is always another one between two keys.
 */
public final class EnumValues {
    private static final char SEPARATOR = ' ';
    private static final char ZERO_DIGIT = '!';
    private static final char MAX_DIGIT = '~';
    private static final int NONZERO_DIGIT_COUNT = MAX_DIGIT - ZERO_DIGIT;

    private EnumValues() {}

    public static String getLabel(String value) {
        return value.substring(value.indexOf(SEPARATOR) + 1);
    }

    /** Returns ascending values for {@code labels}. */
    public static List<String> createValues(List<String> labels) {
        List<String> values = new ArrayList<>();
        for (String label : labels) {
            StringBuilder key = new StringBuilder();
            for (int index = values.size(), limit = labels.size() - 1;
                    key.isEmpty() || limit > 0;
                    index /= NONZERO_DIGIT_COUNT, limit /= NONZERO_DIGIT_COUNT) {
                key.append((char) (ZERO_DIGIT + 1 + index % NONZERO_DIGIT_COUNT));
            }
            values.add(key.reverse().append(SEPARATOR).append(label).toString());
        }
        return List.copyOf(values);
    }

    /** Returns the ascending {@code values} with a new one for {@code label} at {@code index}. */
    public static List<String> insertValue(List<String> values, int index, String label) {
        String lower = index == 0 ? "" : getKey(values.get(index - 1));
        String upper = index == values.size() ? null : getKey(values.get(index));
        StringBuilder key = new StringBuilder();
        while (true) {
            int lowerDigit = key.length() < lower.length() ? lower.charAt(key.length()) : ZERO_DIGIT;
            int upperDigit = upper == null ? MAX_DIGIT + 1 : upper.charAt(key.length());
            if (upperDigit - lowerDigit > 1) {
                // Most labels are appended, so an open range gives up only its first digit.
                key.append((char) (upper == null ? lowerDigit + 1 : (lowerDigit + upperDigit) / 2));
                List<String> extended = new ArrayList<>(values);
                extended.add(index, key.append(SEPARATOR).append(label).toString());
                return List.copyOf(extended);
            }
            key.append((char) lowerDigit);
            upper = lowerDigit == upperDigit ? upper : null;
        }
    }

    private static String getKey(String value) {
        return value.substring(0, value.indexOf(SEPARATOR));
    }

    /** {@code type} must have its {@link UserType#valuesByLabel}. */
    static String parseLabel(String label, SqlType type) {
        UserType enumeration = Objects.requireNonNull(type.userType());
        String value = Objects.requireNonNull(enumeration.valuesByLabel(), "the type has no labels")
                .get(label);
        if (value == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum " + enumeration.name() + ": \"" + label + "\"");
        }
        return value;
    }
}
