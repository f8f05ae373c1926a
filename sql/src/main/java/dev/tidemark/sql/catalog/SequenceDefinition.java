package dev.tidemark.sql.catalog;

import com.google.common.primitives.UnsignedLongs;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sequence. The log leader only counts from 1, and the sequence maps each count to a value. Any change of that mapping takes a new counter,
 * so no gateway uses a count that it has reserved under the old one.
 *
 * @param name null if it derives from the names of the owner's table and column
 * @param start the value that RESTART returns to
 * @param cacheSize see {@link ColumnDefinition.Numbering}
 */
public record SequenceDefinition(
        int id,
        @Nullable String name,
        SqlType type,
        Range range,
        long start,
        long cacheSize,
        Counter counter,
        @Nullable Owner owner) {
    /** The values that a sequence passes through. */
    public record Range(long minimum, long maximum, long increment, boolean cycles) {}

    /** The count 1 of the counter {@code id} stands for {@code value}, or if that {@code isUsed} for its successor. */
    public record Counter(int id, long value, boolean isUsed) {}

    /** The column that the sequence is dropped with. If {@code isBuiltIn}, it is an identity or serial column, and has the id of the sequence. */
    public record Owner(int tableId, int position, boolean isBuiltIn) {}

    public SequenceDefinition {
        cacheSize = cacheSize > 1 ? cacheSize : 0;
    }

    /** Returns the greatest value of the integer type {@code type}. */
    public static long getMaximum(SqlType type) {
        return type.equals(SqlType.INT2)
                ? Short.MAX_VALUE
                : type.equals(SqlType.INT4) ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    /** The sequence must come from {@link Sequences}. */
    public String getName() {
        return Objects.requireNonNull(name);
    }

    /** Returns the value for {@code count}, or throws 2200H if the sequence has ended before it. */
    public long computeValue(long count) {
        boolean ascends = range.increment > 0;
        long step = Math.abs(range.increment);
        long stepCount = counter.isUsed ? count : count - 1;
        long availableCount = countAvailableSteps();
        if (Long.compareUnsigned(stepCount, availableCount) <= 0) {
            return counter.value + stepCount * range.increment;
        }
        if (!range.cycles) {
            throw new SqlException(
                    SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                    "nextval: reached %s value of sequence \"%s\" (%d)"
                            .formatted(ascends ? "maximum" : "minimum", name, ascends ? range.maximum : range.minimum));
        }
        long cycleLength = Long.divideUnsigned(range.maximum - range.minimum, step) + 1;
        long index = stepCount - availableCount - 1;
        return (ascends ? range.minimum : range.maximum)
                + (cycleLength == 0 ? index : Long.remainderUnsigned(index, cycleLength)) * range.increment;
    }

    /** Returns the last value that the counts up to {@code usedCount} have yielded, or the first value if they have yielded none. */
    public long computeCurrentValue(long usedCount) {
        if (usedCount == 0) {
            return counter.value;
        }
        long stepCount = counter.isUsed ? usedCount : usedCount - 1;
        return range.cycles
                ? computeValue(usedCount)
                : counter.value + UnsignedLongs.min(stepCount, countAvailableSteps()) * range.increment;
    }

    /** The result is unsigned, because a range can be wider than the greatest long. */
    private long countAvailableSteps() {
        return Long.divideUnsigned(
                range.increment > 0 ? range.maximum - counter.value : counter.value - range.minimum,
                Math.abs(range.increment));
    }

    public SequenceDefinition withName(@Nullable String newName) {
        return new SequenceDefinition(id, newName, type, range, start, cacheSize, counter, owner);
    }

    public SequenceDefinition withOwner(@Nullable Owner newOwner) {
        return new SequenceDefinition(id, name, type, range, start, cacheSize, counter, newOwner);
    }

    public SequenceDefinition withCounter(Counter newCounter) {
        return new SequenceDefinition(id, name, type, range, start, cacheSize, newCounter, owner);
    }

    /** Returns a sequence that has not been used yet under {@code newId}, which is also that of its counter. */
    public SequenceDefinition withId(int newId) {
        return new SequenceDefinition(
                newId, name, type, range, start, cacheSize, new Counter(newId, counter.value, counter.isUsed), owner);
    }
}
