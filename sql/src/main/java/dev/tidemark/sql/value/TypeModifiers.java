package dev.tidemark.sql.value;

import dev.tidemark.core.Interval;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;

/** Makes values fit a declared length, precision or scale. */
public final class TypeModifiers {
    private TypeModifiers() {}

    /**
     * Returns the scalar {@code value} as a value of {@code type}.
     *
     * @param truncates whether a string that is too long is cut, as in an explicit cast, or is an error
     */
    public static Object applyModifiers(Object value, SqlType type, boolean truncates) {
        int precision = type.precision();
        if (precision < 0) {
            return value;
        }
        return switch (value) {
            case String text -> text.length() <= precision ? text : limitLength(text, type, truncates);
            case PaddedText padded -> applyModifiers(padded.text(), type, truncates);
            case BigDecimal number -> Numerics.applyModifiers(number, type);
            case Interval interval ->
                Intervals.createInterval(
                        interval.months(), interval.days(), DateTimes.roundMicros(interval.micros(), precision));
            case Long micros
            when !DateTimes.isInfinite(micros) -> {
                long origin = type.kind() == TypeKind.TIME ? 0 : DateTimes.POSTGRES_EPOCH_MICROS;
                yield origin + DateTimes.roundMicros(micros - origin, precision);
            }
            default -> value;
        };
    }

    private static String limitLength(String text, SqlType type, boolean truncates) {
        String prefix = Texts.sliceCharacters(text, 0, type.precision());
        if (!truncates && Texts.stripTrailingSpaces(text).length() > prefix.length()) {
            throw new SqlException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
        }
        return type.kind() == TypeKind.BPCHAR ? Texts.stripTrailingSpaces(prefix) : prefix;
    }
}
