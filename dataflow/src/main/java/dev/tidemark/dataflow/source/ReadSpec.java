package dev.tidemark.dataflow.source;

import com.google.common.collect.Lists;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of one table that satisfy {@code condition} and {@code filter}, and optionally reduces them at the
 * replicas.
 *
 * @param filter needs no statement context. A row for which it throws is selected, so that the reader's own evaluation
 *     of the filter turns the error into part of its result.
 */
public record ReadSpec(
        int tableId,
        KeyCondition condition,
        @Nullable Expression filter,
        @Nullable Reduction reduction) {
    private static final long KEY_OVERHEAD_BYTES = 48;
    private static final long HEAP_BYTES_PER_ENCODED_BYTE = 6;

    public static ReadSpec of(int tableId, KeyCondition condition) {
        return new ReadSpec(tableId, condition, null, null);
    }

    public ReadSpec withCondition(KeyCondition newCondition) {
        return new ReadSpec(tableId, newCondition, filter, reduction);
    }

    public ReadSpec withReduction(@Nullable Reduction newReduction) {
        return new ReadSpec(tableId, condition, filter, newReduction);
    }

    /** Returns whether it only counts the rows of each key of its condition, so that a change of other columns does not affect it. */
    public boolean countsKeys() {
        return filter == null
                && reduction instanceof Accumulate(Accumulation accumulation, StoredAccumulation stored, Summary _)
                && stored == null
                && accumulation.filter() == null
                && accumulation.sums().isEmpty()
                && accumulation.extremeKeyCount() == 0
                && !accumulation.keys().isEmpty()
                && Lists.transform(
                                accumulation.keys(),
                                key -> key instanceof Expression.Column column ? column.index() : -1)
                        .equals(condition.getColumns());
    }

    /** Returns whether adding the changes of this read to its result can leave too little of it, so that the reader must read again. */
    public boolean isTruncated() {
        return (reduction instanceof TopRows top && !top.isHint())
                || (reduction instanceof Accumulate accumulate && accumulate.summary() != null);
    }

    /** Returns the approximate heap size, for a cache that retains it. Constants and keys can be of any size. */
    public long estimateHeapBytes() {
        return KEY_OVERHEAD_BYTES * KeyCondition.countKeys(condition)
                + HEAP_BYTES_PER_ENCODED_BYTE * Codec.of(ReadSpec.class).encode(this).length;
    }

    /** Work that replicas do on the selected rows before they send them. */
    public sealed interface Reduction {}

    /** Returns only the columns at {@code indexes}. Only a source that serves committed history supports it. */
    @Tag(0x5BFB0A3E)
    public record Columns(List<Integer> indexes) implements Reduction {
        public Row projectRow(Row row) {
            @Nullable Object[] values = new Object[indexes.size()];
            Arrays.setAll(values, index -> row.get(indexes.get(index)));
            return Row.of(values);
        }
    }

    /** Marks the result of {@link DataSource#readPacked} in a commit request. Replicas never see it. */
    @Tag(0x5ACA140B)
    public record Packed(Columns columns) implements Reduction {}

    /**
     * Returns additive rows, each with a diff of 1 and possibly several per key.
     *
     * @param stored a maintained copy of {@code accumulation} that replicas may answer from
     * @param summary if present, the rows can be retracted although {@code accumulation} has extreme keys
     */
    @Tag(0x340A3EBC)
    public record Accumulate(
            Accumulation accumulation,
            @Nullable StoredAccumulation stored,
            @Since(ClusterVersion.V0_6) @Nullable Summary summary)
            implements Reduction {
        public Accumulate(Accumulation accumulation, @Nullable StoredAccumulation stored) {
            this(accumulation, stored, null);
        }
    }

    /**
     * Replaces each extreme key of an additive row by the {@link TopValues} of its group. A further last sum counts the copies of those, so
     * that rows with equal keys still add.
     *
     * @param capacity the most values of each
     * @param areGreatest for each extreme key, whether it keeps the greatest values instead of the least
     * @param rowOrder if it is not empty, the only extreme key is a row, and the first ones in this order are kept instead
     */
    public record Summary(int capacity, List<Boolean> areGreatest, List<SortKey> rowOrder) {}

    /**
     * States that the rows of the table's local accumulation {@code accumulationId} that satisfy {@code condition} and
     * {@code filter}, both over its key columns, are the result of the read.
     */
    public record StoredAccumulation(
            int accumulationId,
            KeyCondition condition,
            @Nullable Expression filter) {}

    /**
     * Returns at least the first {@code limit} selected rows in {@code order}, with ties broken by primary key. The result
     * cannot be caught up.
     *
     * @param isHint whether the reader only chooses other reads by the result, which may then lack some of the first rows.
     *     Otherwise the reader depends on the whole selection.
     * @param projection if present, {@code order} refers to its values, and ties are broken by their encoding. The rows are
     *     still returned whole, and so is every row for which it or the filter throws. It needs no statement context.
     * @param groupColumns if there are any, {@code limit} applies to each group of rows with equal values in them
     */
    @Tag(0x17603A37)
    public record TopRows(
            List<SortKey> order,
            long limit,
            boolean isHint,
            @Nullable List<Expression> projection,
            @Since(ClusterVersion.V0_5) List<Integer> groupColumns)
            implements Reduction {
        /** For a longer hint, a share of it from each partition is much cheaper than the exact rows. */
        public static final int MAX_EXACT_HINT_ROW_COUNT = 4;

        public TopRows {
            groupColumns = Objects.requireNonNullElse(groupColumns, List.of());
        }

        public TopRows(List<SortKey> order, long limit, boolean isHint) {
            this(order, limit, isHint, null);
        }

        public TopRows(List<SortKey> order, long limit, boolean isHint, @Nullable List<Expression> projection) {
            this(order, limit, isHint, projection, List.of());
        }

        public TopRows withLimit(long newLimit) {
            return new TopRows(order, newLimit, isHint, projection, groupColumns);
        }
    }

    /**
     * Returns one row for each partition, with an estimate of the index entries that the same read would examine there. It
     * takes bounded work. In a read of changes, from {@link ClusterVersion#V0_6} on, it estimates all changes of the table.
     *
     * @param perKey whether to estimate the entries of a typical key of the condition's columns instead
     * @param order if present, the result is instead 0 if the filter selects one of the first rows in it, and otherwise 1
     */
    @Tag(0x6B1E57A3)
    public record Estimate(boolean perKey, @Nullable SortKey order) implements Reduction {}

    /**
     * Returns from each partition up to {@code rowCount} stored rows at one end of the copy {@code copyId} of a view. They
     * are only a hint, and a replica that lacks the copy returns none.
     */
    @Tag(0x2C94D0F1)
    public record CopyEnd(int copyId, boolean descending, int rowCount) implements Reduction {}
}
