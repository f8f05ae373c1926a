package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Checks the new bounds of sequences against their current values, which a {@link DdlStep} cannot know. */
public final class SequenceBounds {
    private SequenceBounds() {}

    /**
     * Throws 22023 if {@code changed} keeps the counter of a sequence of {@code original}, and gives it a range that lacks its current value.
     *
     * @param usedCounts returns how many values the counter with an id has handed out
     */
    public static void checkCurrentValues(Catalog original, Catalog changed, IntToLongFunction usedCounts) {
        if (changed.sequences().equals(original.sequences()) && changed.tables().equals(original.tables())) {
            return;
        }
        Map<Integer, SequenceDefinition> earlier = Sequences.listSequences(original);
        for (SequenceDefinition sequence : Sequences.listSequences(changed).values()) {
            SequenceDefinition.Range range = sequence.range();
            if (earlier.get(sequence.id()) instanceof SequenceDefinition old
                    && old.counter().equals(sequence.counter())
                    && (range.minimum() > old.range().minimum()
                            || range.maximum() < old.range().maximum())) {
                long value = old.computeCurrentValue(
                        usedCounts.applyAsLong(old.counter().id()));
                if (value < range.minimum() || value > range.maximum()) {
                    throw new SqlException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "the current value (%d) of sequence \"%s\" must be between %d and %d; add RESTART to change it"
                                    .formatted(value, sequence.name(), range.minimum(), range.maximum()));
                }
            }
        }
    }
}
