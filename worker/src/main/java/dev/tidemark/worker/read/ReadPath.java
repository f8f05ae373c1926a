package dev.tidemark.worker.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Limits;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A way to find the selected rows of one partition.
 *
 * @param source the table itself, one of its indexes, or one of its accumulations
 * @param ranges disjoint and ascending
 * @param isPointLookUp whether each range starts with a whole primary key and holds no other
 * @param coversCondition whether all rows in {@code ranges} satisfy the key condition of the read
 * @param order the requested order, if the scan can stop early
 */
record ReadPath(
        DeltaTarget source,
        List<KeyRange> ranges,
        boolean isPointLookUp,
        boolean coversCondition,
        @Nullable OrderMatch order) {
    /**
     * Returns the best path that is complete at {@code timestamp}.
     *
     * @param token restricts the choice to its keyspace, in which case the result may be null
     * @param isLocalKey tests whether a primary key belongs to the partition
     */
    static @Nullable ReadPath select(
            StoredTable table, ReadSpec spec, long timestamp, @Nullable PageToken token, Predicate<Bytes> isLocalKey) {
        List<Integer> primaryKey = table.getDefinition().primaryKey();
        if (spec.condition() instanceof KeyCondition.Equal equal
                && equal.columns().equals(primaryKey)) {
            return new ReadPath(table, createPrefixRanges(equal.keys(), isLocalKey), true, true, null);
        }
        ReadPath best = null;
        for (DeltaTarget source : table.getDeltaTargets()) {
            if (source.getKeyspace().isCompleteAt(timestamp)
                    && (token == null || token.keyspaceId() == source.getId())) {
                ReadPath candidate = createPath(table.getDefinition(), source, spec);
                if (candidate != null && (best == null || candidate.getRank() > best.getRank())) {
                    best = candidate;
                }
            }
        }
        return best;
    }

    private static @Nullable ReadPath createPath(TableDefinition table, DeltaTarget source, ReadSpec spec) {
        if (source instanceof LocalAggregate aggregate) {
            ReadSpec.StoredAccumulation stored = findStoredAccumulation(spec);
            if (stored == null || stored.accumulationId() != aggregate.getId()) {
                return null;
            }
            List<Integer> keyColumns =
                    IntStream.range(0, aggregate.getKeyWidth()).boxed().toList();
            List<KeyRange> ranges = findRanges(stored.condition(), keyColumns);
            return new ReadPath(source, ranges == null ? List.of(KeyRange.ALL) : ranges, false, ranges != null, null);
        }
        List<Integer> keyColumns = new ArrayList<>(table.primaryKey());
        if (source instanceof SecondaryIndex index) {
            keyColumns.addAll(0, index.definition().columns());
        }
        List<KeyRange> ranges = findRanges(spec.condition(), keyColumns);
        int fixedCount = ranges == null ? 0 : getColumns(spec.condition()).size();
        OrderMatch order = spec.reduction() instanceof ReadSpec.TopRows top
                ? OrderMatch.find(table, keyColumns, fixedCount, top)
                : null;
        return new ReadPath(source, ranges == null ? List.of(KeyRange.ALL) : ranges, false, ranges != null, order);
    }

    static ReadSpec.@Nullable StoredAccumulation findStoredAccumulation(ReadSpec spec) {
        return spec.reduction() instanceof ReadSpec.Accumulate accumulate ? accumulate.stored() : null;
    }

    /** Prefers a stored result, then a path that covers the condition, then one that is ordered. Ties go to the table. */
    private int getRank() {
        if (source instanceof LocalAggregate) {
            return Integer.MAX_VALUE;
        }
        return (coversCondition ? 2 * Limits.MAX_COLUMN_COUNT : 0) + OrderMatch.getLength(order);
    }

    /** Returns the ranges that equal {@code condition}, or null if its columns are not a prefix of {@code keyColumns}. */
    private static @Nullable List<KeyRange> findRanges(KeyCondition condition, List<Integer> keyColumns) {
        List<Integer> columns = getColumns(condition);
        if (columns.size() > keyColumns.size()
                || !keyColumns.subList(0, columns.size()).equals(columns)) {
            return null;
        }
        return switch (condition) {
            case KeyCondition.All _ -> List.of(KeyRange.ALL);
            case KeyCondition.Equal equal -> createPrefixRanges(equal.keys(), _ -> true);
            case KeyCondition.Range range -> List.of(new KeyRange(range.lower(), range.upper()));
        };
    }

    private static List<Integer> getColumns(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _ -> List.of();
            case KeyCondition.Equal equal -> equal.columns();
            case KeyCondition.Range range -> range.columns();
        };
    }

    private static List<KeyRange> createPrefixRanges(Set<Bytes> keys, Predicate<Bytes> isIncluded) {
        List<KeyRange> ranges = new ArrayList<>();
        for (Bytes key : keys) {
            if (isIncluded.test(key)) {
                ranges.add(KeyRange.ofPrefix(key));
            }
        }
        ranges.sort(Comparator.comparing(KeyRange::lower));
        return ranges;
    }
}
