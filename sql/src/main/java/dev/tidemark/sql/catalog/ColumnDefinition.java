package dev.tidemark.sql.catalog;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Since;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One column.
 *
 * @param missingValue the value of this column in rows that were stored before it was added
 * @param sequenceId the sequence of an identity column
 * @param hidden whether no statement can name the column: it is the row id of a table without a primary key, or was dropped
 * @param generatedAlways whether it refuses explicit values. Without a sequence, the column {@linkplain #isGenerated is generated}.
 * @param numbering how an identity column maps its sequence to values; null stands for {@link Numbering#DEFAULT}
 * @param wasNullable whether the column had no NOT NULL constraint at some earlier timestamp
 * @param serial whether the sequence is a default, which can be replaced, instead of an identity
 * @param notNullName the name of the NOT NULL constraint, or null if it derives from the current names of the table and the column
 * @param defaultRounding null if {@code defaultValue} is exact
 * @param domain the declared type if that is a domain. {@code type} is then that of its values.
 */
public record ColumnDefinition(
        String name,
        SqlType type,
        boolean notNull,
        @Nullable Expression defaultValue,
        @Nullable Object missingValue,
        @Nullable Integer sequenceId,
        boolean hidden,
        boolean generatedAlways,
        @Nullable Numbering numbering,
        boolean wasNullable,
        boolean serial,
        @Nullable String notNullName,
        @Since(ClusterVersion.V0_5) @Nullable DefaultRounding defaultRounding,
        @Since(ClusterVersion.V0_5) TypeDefinition.@Nullable Domain domain) {
    public static final String DROPPED_NAME_PREFIX = "$dropped_";

    /** Releases up to 0.2.0 stored a constant default after rounding it to the type that its column had then. */
    public enum DefaultRounding {
        /** The default is right until the column gets more fractional digits or characters. */
        TO_CURRENT_TYPE,
        /** The default may lack digits that the column now has, so no write may use it. */
        TO_FORMER_TYPE
    }

    /**
     * The sequence's value 1 becomes {@code firstValue}, which differs from {@code start} only after a RESTART WITH of release 0.4.0 or earlier.
     *
     * @param cacheSize how many values a gateway takes in advance, or 0 for {@code CACHE 1}, which orders them between gateways
     */
    public record Numbering(
            long start,
            long firstValue,
            long increment,
            @Since(ClusterVersion.V0_5) long cacheSize) {
        public static final Numbering DEFAULT = new Numbering(1, 1, 1, 1);

        public Numbering {
            cacheSize = cacheSize > 1 ? cacheSize : 0;
        }
    }

    public static ColumnDefinition of(String name, SqlType type) {
        return new ColumnDefinition(
                name, type, false, null, null, null, false, false, null, false, false, null, null, null);
    }

    public static ColumnDefinition createHidden(String name, SqlType type) {
        return of(name, type).withHidden(true);
    }

    /** Returns whether each write computes it from the new row. {@link #defaultValue} is then that expression, whose columns are positions. */
    public boolean isGenerated() {
        return generatedAlways && sequenceId == null;
    }

    public ColumnDefinition withGeneration(Expression expression) {
        return withSequence(null, true, false, null).withDefault(expression);
    }

    /** Returns whether it is generated from one of the columns at {@code positions}. */
    public boolean isGeneratedFrom(Collection<Integer> positions) {
        return isGenerated()
                && defaultValue != null
                && Expressions.collectColumns(defaultValue).stream().anyMatch(positions::contains);
    }

    public Numbering getNumbering() {
        return Objects.requireNonNullElse(numbering, Numbering.DEFAULT);
    }

    /** Returns whether no row has NULL here at any timestamp. Only this lets a plan rely on the constraint, because it may read the past. */
    public boolean isNeverNull() {
        return notNull && !wasNullable;
    }

    public ColumnDefinition withName(String newName) {
        return createCopy(builder -> builder.name = newName);
    }

    public ColumnDefinition withHidden(boolean isHidden) {
        return createCopy(builder -> builder.hidden = isHidden);
    }

    public ColumnDefinition withType(SqlType newType) {
        return createCopy(builder -> builder.type = newType);
    }

    public ColumnDefinition withDomain(TypeDefinition.@Nullable Domain newDomain) {
        return createCopy(builder -> builder.domain = newDomain);
    }

    /** Returns its own default, or else that of its domain. */
    public @Nullable Expression findEffectiveDefault() {
        return defaultValue == null && domain != null ? domain.defaultValue() : defaultValue;
    }

    public ColumnDefinition withNotNull(boolean isNotNull) {
        return createCopy(builder -> {
            builder.notNull = isNotNull;
            builder.notNullName = isNotNull ? notNullName : null;
        });
    }

    public ColumnDefinition withNotNullName(@Nullable String constraintName) {
        return createCopy(builder -> builder.notNullName = constraintName);
    }

    /** Returns the column with a NOT NULL constraint that rows at earlier timestamps may violate. */
    public ColumnDefinition withAddedNotNull() {
        return createCopy(builder -> {
            builder.notNull = true;
            builder.wasNullable = true;
        });
    }

    /** Returns the column for a table that has no earlier rows. */
    public ColumnDefinition withoutHistory() {
        return createCopy(builder -> builder.wasNullable = false).withMissingValue(null);
    }

    /** Replaces the default by the exact {@code value}. */
    public ColumnDefinition withDefault(@Nullable Expression value) {
        return withDefault(value, null);
    }

    public ColumnDefinition withDefault(@Nullable Expression value, @Nullable DefaultRounding rounding) {
        return createCopy(builder -> {
            builder.defaultValue = value;
            builder.defaultRounding = rounding;
        });
    }

    public ColumnDefinition withMissingValue(@Nullable Object value) {
        return createCopy(builder -> builder.missingValue = value);
    }

    public ColumnDefinition withSequence(
            @Nullable Integer newSequenceId,
            boolean isGeneratedAlways,
            boolean isSerial,
            @Nullable Numbering newNumbering) {
        return createCopy(builder -> {
            builder.sequenceId = newSequenceId;
            builder.generatedAlways = isGeneratedAlways;
            builder.serial = isSerial;
            builder.numbering = newNumbering;
        });
    }

    private ColumnDefinition createCopy(Consumer<Builder> change) {
        Builder builder = new Builder();
        change.accept(builder);
        return new ColumnDefinition(
                builder.name,
                builder.type,
                builder.notNull,
                builder.defaultValue,
                builder.missingValue,
                builder.sequenceId,
                builder.hidden,
                builder.generatedAlways,
                builder.numbering,
                builder.wasNullable,
                builder.serial,
                builder.notNullName,
                builder.defaultRounding,
                builder.domain);
    }

    /** The components of a copy. */
    private final class Builder {
        private String name = name();
        private SqlType type = type();
        private boolean notNull = notNull();
        private @Nullable Expression defaultValue = defaultValue();
        private @Nullable Object missingValue = missingValue();
        private @Nullable Integer sequenceId = sequenceId();
        private boolean hidden = hidden();
        private boolean generatedAlways = generatedAlways();
        private @Nullable Numbering numbering = numbering();
        private boolean wasNullable = wasNullable();
        private boolean serial = serial();
        private @Nullable String notNullName = notNullName();
        private @Nullable DefaultRounding defaultRounding = defaultRounding();
        private TypeDefinition.@Nullable Domain domain = domain();
    }
}
