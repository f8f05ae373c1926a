package dev.tidemark.gateway.statement;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.function.LastValues;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The last value that a session has taken from each sequence. Its writes take theirs when they are evaluated, which may be late, repeated and on
 * another thread, so each value is ordered by the start of its statement.
 */
public final class SessionSequences {
    /** Each {@code setval} of any session makes a new counter. */
    private static final int MAX_COUNTER_COUNT = 1_024;

    private final Map<Integer, SequenceDefinition> sequencesByCounterId = new HashMap<>(0);
    private final Map<Integer, Entry> entriesBySequenceId = new HashMap<>(0);
    private @Nullable Entry lastEntry;
    private long lastStartMicros;

    /** Read without the monitor, because every commit asks. */
    private volatile boolean hasTentativeEntry;

    /** The start of the last statement that has read the values. */
    private long readMicros;

    /** The value of a sequence, or null if no committed row may have it. A catch-up can retract one that {@code isTentative}. */
    private record Entry(
            long startMicros, int sequenceId, @Nullable Long value, boolean isTentative) {
        Entry settle(boolean hasCaughtUp) {
            return isTentative ? new Entry(startMicros, sequenceId, hasCaughtUp ? null : value, false) : this;
        }
    }

    /** Returns the start of a statement that takes or reads values: {@code nowMicros}, unless that is not after the previous start. */
    public synchronized long assignStart(long nowMicros) {
        lastStartMicros = Math.max(nowMicros, lastStartMicros + 1);
        return lastStartMicros;
    }

    /**
     * Prepares for a write that takes values of {@code counterId}, which may exist only in {@code catalog}.
     *
     * @param mayBeReplayed whether it may turn out to repeat a committed write, which has used other values
     */
    public synchronized void prepareWrite(
            long startMicros, int counterId, boolean mayBeReplayed, Supplier<Catalog> catalog) {
        if (findSequence(counterId, catalog) instanceof SequenceDefinition sequence && mayBeReplayed) {
            addEntry(new Entry(startMicros, sequence.id(), null, false), true);
        }
    }

    /**
     * Records that a write uses {@code count} of the counter {@code counterId}.
     *
     * @throws SqlException 40001 if the count {@code isNew}, and a later statement has read the values without it
     */
    public synchronized void recordCount(
            long startMicros, int counterId, long count, boolean isNew, boolean isTentative, Catalog catalog) {
        if (startMicros < readMicros) {
            if (isNew) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "a write needs other sequence values than currval or lastval has returned");
            }
        } else if (findSequence(counterId, () -> catalog) instanceof SequenceDefinition sequence) {
            try {
                addEntry(new Entry(startMicros, sequence.id(), sequence.computeValue(count), isTentative), true);
                if (isTentative) {
                    hasTentativeEntry = true;
                }
            } catch (SqlException _) {
                // The sequence has ended, which the write reports if it needs the value.
            }
        }
    }

    /** Records a result of {@code nextval}, or unless it {@code isNext} the argument of {@code setval}. */
    public synchronized void recordValue(long startMicros, int sequenceId, long value, boolean isNext) {
        addEntry(
                new Entry(startMicros, sequenceId, value, false),
                isNext || (lastEntry != null && lastEntry.sequenceId == sequenceId));
    }

    /**
     * Returns {@link Intrinsics#SEQUENCE_VALUES_SETTING} for the statement that starts at {@code startMicros}. All earlier ones must have been evaluated.
     *
     * @param advancedCounterIds those of which that statement takes values
     */
    public synchronized String formatValues(
            long startMicros, Set<Integer> advancedCounterIds, IntPredicate isReadable) {
        readMicros = startMicros;
        Map<Integer, String> values = new TreeMap<>();
        entriesBySequenceId.forEach((id, entry) -> values.put(
                id,
                !isReadable.test(id)
                        ? LastValues.DENIED
                        : entry.value == null ? LastValues.UNKNOWN : entry.value.toString()));
        if (lastEntry != null && values.get(lastEntry.sequenceId) instanceof String value) {
            values.put(LastValues.LAST_KEY, value);
        }
        for (int counterId : advancedCounterIds) {
            values.put(LastValues.LAST_KEY, LastValues.ADVANCED);
            if (sequencesByCounterId.get(counterId) instanceof SequenceDefinition sequence) {
                values.put(sequence.id(), LastValues.ADVANCED);
            }
        }
        return values.entrySet().stream()
                .map(entry -> LastValues.formatEntry(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining());
    }

    /** Must follow each commit. {@code hasCaughtUp} is whether concurrent writes may have changed the rows of its statements. */
    public void settleValues(boolean hasCaughtUp) {
        if (hasTentativeEntry) {
            synchronized (this) {
                entriesBySequenceId.replaceAll((_, entry) -> entry.settle(hasCaughtUp));
                hasTentativeEntry = false;
            }
        }
    }

    public synchronized void discardValues() {
        entriesBySequenceId.clear();
        lastEntry = null;
    }

    private void addEntry(Entry entry, boolean becomesLast) {
        entriesBySequenceId.merge(
                entry.sequenceId,
                entry,
                (old, added) -> old.startMicros > added.startMicros
                                || (old.startMicros == added.startMicros && old.value == null)
                        ? old
                        : added);
        if (becomesLast && (lastEntry == null || lastEntry.startMicros <= entry.startMicros)) {
            lastEntry = entry;
        }
    }

    private @Nullable SequenceDefinition findSequence(int counterId, Supplier<Catalog> catalog) {
        if (sequencesByCounterId.get(counterId) instanceof SequenceDefinition known) {
            return known;
        }
        if (sequencesByCounterId.size() >= MAX_COUNTER_COUNT) {
            sequencesByCounterId.clear();
        }
        return sequencesByCounterId.computeIfAbsent(
                counterId,
                _ -> Sequences.listSequences(catalog.get()).values().stream()
                        .filter(sequence -> sequence.counter().id() == counterId)
                        .findFirst()
                        .orElse(null));
    }
}
