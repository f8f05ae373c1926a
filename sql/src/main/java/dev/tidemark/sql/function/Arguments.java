package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.value.TimeZones;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The argument values of one call, including the hidden ones. */
final class Arguments {
    private final @Nullable Object[] values;
    private final Expression.Call call;

    Arguments(@Nullable Object[] values, Expression.Call call) {
        this.values = values;
        this.call = call;
    }

    int getCount() {
        return values.length;
    }

    boolean containsNull() {
        return Arrays.asList(values).contains(null);
    }

    SqlType getType(int index) {
        return call.arguments().get(index).type();
    }

    @Nullable
    Object getNullable(int index) {
        return values[index];
    }

    /** Returns the argument at {@code index}, which must not be NULL. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    <T> T getValue(int index) {
        return (T) Objects.requireNonNull(values[index]);
    }

    long getLong(int index) {
        return this.<Long>getValue(index);
    }

    String getText(int index) {
        return getValue(index);
    }

    <T> T getOrDefault(int index, T defaultValue) {
        return index < values.length ? getValue(index) : defaultValue;
    }

    /** Returns the session's time zone if the call has it as its last argument, else UTC. */
    ZoneId getZone() {
        return call.function().endsWith("$zone)") ? TimeZones.getZone(getText(values.length - 1)) : ZoneOffset.UTC;
    }

    /** Returns the text format of the argument at {@code index}. */
    @Nullable
    String formatText(int index) {
        Object value = values[index];
        return value == null ? null : ValueFormats.formatText(value, getType(index), getZone());
    }
}
