package dev.tidemark.dataflow.source;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Accumulation;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Folds updates into the additive rows of an {@link Accumulation}. Not thread-safe.
 *
 * <p>A row whose evaluation fails is counted as an error in its group instead of as a row; a key that cannot be evaluated
 * or that exceeds the {@link RowSizeLimit} is NULL. Keys are compared by representation, so {@code 1.0} and {@code 1.00} yield separate additive rows.
 */
public final class Accumulator {
    private static final Pattern QUOTED_TEXT = Pattern.compile("(?s)\".*\"");

    /** A number that is neither part of a type's name nor a limit of size. */
    private static final Pattern NUMBER = Pattern.compile("(?<![\\w(])-?\\d++(?:\\.\\d++)?+(?:E-?\\d++)?+(?! MiB)");

    private static final int MAX_BUFFERED_GROUP_COUNT = 1 << 14;
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** A larger candidate for an extreme counts as retained, whether or not its group keeps it. */
    private static final int MAX_UNCOUNTED_EXTREME_BYTES = 256;

    /** The rows in summaries count as their heap size divided by this, so that a page has room for thousands of groups. */
    private static final int SUMMARIZED_ROW_DIVISOR = 4;

    private final RowSizeLimit limit;
    private final @Nullable Evaluator filter;

    /** Selects the groups of a read of stored rows, or is null for all groups. */
    private final @Nullable RowSelector groupSelector;

    private final ReadSpec.@Nullable Summary summary;
    private final Evaluator[] keys;
    private final Evaluator[] extremes;
    private final Evaluator[] sums;

    /** For the keys and then the extremes, whether they are more than a column. */
    private final boolean[] isComputed;

    private final @Nullable Object[] extremeValues;
    private final Object[] keyValues;
    private final @Nullable Object[] sumValues;

    /** The order of insertion keeps the locality of the input, for the look-ups and sorts that follow. */
    private final Object2ObjectLinkedOpenCustomHashMap<Object[], AccumulatedGroup> groups =
            new Object2ObjectLinkedOpenCustomHashMap<>(ObjectArrays.HASH_STRATEGY);

    private LongConsumer largeKeyListener = _ -> {};
    private @Nullable SqlError rowError;
    private long valueBytes;
    private long remainingRowBytes;
    private boolean isRowOversized;

    public Accumulator(Accumulation accumulation) {
        this(accumulation, RowSizeLimit.QUERY);
    }

    /** Creates the accumulator that computes what {@code reduction} returns, whether or not a replica stores that. */
    public Accumulator(ReadSpec.Accumulate reduction) {
        this(
                reduction.accumulation(),
                reduction.stored() == null ? RowSizeLimit.QUERY : RowSizeLimit.VIEW,
                reduction.stored() instanceof ReadSpec.StoredAccumulation stored
                        ? RowSelector.compile(stored.condition(), stored.filter())
                        : null,
                reduction.summary());
    }

    public Accumulator(Accumulation accumulation, RowSizeLimit limit) {
        this(accumulation, limit, null, null);
    }

    private Accumulator(
            Accumulation accumulation,
            RowSizeLimit limit,
            @Nullable RowSelector groupSelector,
            ReadSpec.@Nullable Summary summary) {
        this.summary = summary;
        this.groupSelector = groupSelector;
        this.limit = limit;
        filter = accumulation.filter() == null ? null : ExpressionCompiler.compile(accumulation.filter());
        int keyWidth = accumulation.keys().size();
        int groupWidth = keyWidth - accumulation.extremeKeyCount();
        keys = ExpressionCompiler.compileAll(accumulation.keys().subList(0, groupWidth));
        extremes = ExpressionCompiler.compileAll(accumulation.keys().subList(groupWidth, keyWidth));
        extremeValues = new Object[extremes.length];
        isComputed = Booleans.toArray(Lists.transform(accumulation.keys(), key -> Expressions.findColumn(key) < 0));
        sums = ExpressionCompiler.compileAll(accumulation.sums());
        keyValues = new Object[keys.length];

        sumValues = new Object[sums.length];
    }

    /**
     * Returns {@code error} without the input values in its texts, so that any number of rows yield few distinct errors. A message
     * must quote every input that is not a number. Views store the result, and a retraction must repeat it.
     */
    public static SqlError summarizeError(SqlError error) {
        String message = QUOTED_TEXT.matcher(error.message()).replaceFirst("\"...\"");
        return SqlError.of(error.state(), NUMBER.matcher(message).replaceAll("..."));
    }

    /** {@code listener} receives the heap size of keys that are larger than any stored row, before they are encoded. */
    public void setLargeKeyListener(LongConsumer listener) {
        largeKeyListener = listener;
    }

    /** Returns the additive rows of {@code input}, possibly several per key, in bounded memory. */
    public UpdateCursor accumulate(UpdateCursor input) {
        return new UpdateCursor() {
            private boolean inputEnded;
            private Iterator<Update> updates = Collections.emptyIterator();

            @Override
            public @Nullable List<Update> next() {
                while (!inputEnded && !isFull()) {
                    if (updates.hasNext()) {
                        Update update = updates.next();
                        add(update.row(), update.diff());
                    } else if (input.next() instanceof List<Update> batch) {
                        updates = batch.iterator();
                    } else {
                        inputEnded = true;
                    }
                }
                return groups.isEmpty() ? null : Accumulator.this.drain();
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }

    /** Adds {@code diff} copies of the input row {@code row}. It never throws for bad data. */
    public void add(Row row, long diff) {
        rowError = null;
        if (filter != null && !Boolean.TRUE.equals(evaluate(filter, row)) && rowError == null) {
            return;
        }
        remainingRowBytes = limit.getMaxBytes();
        isRowOversized = false;
        evaluateKeys(keys, 0, row, keyValues);
        evaluateKeys(extremes, keys.length, row, extremeValues);
        evaluateAll(sums, row, sumValues);
        if (!isGroupSelected()) {
            return;
        }
        if (limit.getMaxBytes() - remainingRowBytes > RowSizeLimit.VIEW.getMaxBytes()) {
            largeKeyListener.accept(Row.of(keyValues).estimateHeapBytes()
                    + Row.of(extremeValues).estimateHeapBytes());
        }
        AccumulatedGroup group = getGroup();
        if (rowError != null) {
            group.addError(summarizeError(rowError), diff);
        } else if (summary != null && !summary.rowOrder().isEmpty()) {
            long previousBytes = group.estimateSummaryBytes();
            group.add(sumValues, extremeValues, diff);
            valueBytes +=
                    group.estimateSummaryBytes() / SUMMARIZED_ROW_DIVISOR - previousBytes / SUMMARIZED_ROW_DIVISOR;
        } else {
            group.add(sumValues, extremeValues, diff);
            for (Object extreme : extremeValues) {
                long extremeBytes = Row.estimateValueBytes(extreme);
                valueBytes += extremeBytes > MAX_UNCOUNTED_EXTREME_BYTES ? extremeBytes : 0;
            }
        }
    }

    /**
     * The table's filter also selects the rows for which it throws, whose changes must not be added to stored rows that lack their
     * group. An error 54000 is exempt, because replicas do not answer from stored rows while they have one.
     */
    private boolean isGroupSelected() {
        return groupSelector == null
                || (rowError != null && rowError.state() == SqlState.PROGRAM_LIMIT_EXCEEDED)
                || groupSelector.matches(Row.of(keyValues));
    }

    /** Counts an error that occurred before the accumulation, in the group whose keys are all NULL. */
    public void addUngroupedError(SqlError error, long diff) {
        Arrays.fill(keyValues, null);
        getGroup().addError(summarizeError(error), diff);
    }

    /** Returns the number of groups since the last {@link #drain}, by which a caller bounds memory. */
    public int getGroupCount() {
        return groups.size();
    }

    /** Returns an estimate of the heap size of the keys and extremes since the last {@link #drain}. */
    public long getValueBytes() {
        return valueBytes;
    }

    /** Returns whether the groups are so many or so large that the caller should {@link #drain} them. */
    public boolean isFull() {
        return groups.size() >= MAX_BUFFERED_GROUP_COUNT || valueBytes >= MAX_BUFFERED_BYTES;
    }

    /** Returns the non-zero additive rows, each with a diff of 1, and resets the accumulator. */
    public List<Update> drain() {
        List<Update> result = new ArrayList<>(groups.size());
        groups.forEach((key, group) -> group.appendRows(key, result));
        int capacity = Math.max(groups.size(), Hash.DEFAULT_INITIAL_SIZE);
        groups.clear();
        // clear() takes time in proportion to the capacity, which must not stay that of the largest batch so far.
        groups.trim(capacity);
        valueBytes = 0;
        return result;
    }

    private AccumulatedGroup getGroup() {
        AccumulatedGroup group = groups.get(keyValues);
        if (group == null) {
            group = new AccumulatedGroup(sums.length, extremes.length, summary);
            groups.put(keyValues.clone(), group);
            for (Object value : keyValues) {
                valueBytes += Row.estimateValueBytes(value);
            }
        }
        return group;
    }

    /** Once the row is oversized, it computes no further key, each of which could be as large. */
    private void evaluateKeys(Evaluator[] evaluators, int firstKeyIndex, Row row, @Nullable Object[] results) {
        for (int index = 0; index < evaluators.length; index++) {
            Object value =
                    isRowOversized && isComputed[firstKeyIndex + index] ? null : evaluate(evaluators[index], row);
            long byteCount = RowSizeLimit.measureValue(value);
            if (byteCount <= remainingRowBytes) {
                remainingRowBytes -= byteCount;
                results[index] = value;
            } else {
                isRowOversized = true;
                rowError = rowError == null ? limit.createError() : rowError;
                results[index] = null;
            }
        }
    }

    private void evaluateAll(Evaluator[] evaluators, Row row, @Nullable Object[] results) {
        for (int index = 0; index < evaluators.length; index++) {
            results[index] = evaluate(evaluators[index], row);
        }
    }

    private @Nullable Object evaluate(Evaluator evaluator, Row row) {
        try {
            return evaluator.evaluate(row, StatementContext.EMPTY);
        } catch (SqlException e) {
            e.throwIfAbort();
            if (rowError == null) {
                rowError = e.getError();
            }
            return null;
        }
    }
}
