package dev.tidemark.worker.read;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Limits;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.DerivedKeyspace;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link ReadPath} of one request for each partition. It converts the keys of the request once. Not thread-safe. */
final class ReadPathSelector {
    private static final int MIN_SCANNED_KEY_COUNT = 1024;

    /** Sorting and seeking one key costs about as much as testing this many rows. */
    private static final int ROWS_PER_KEY = 4;

    private final ReadSpec spec;
    private final ReadSpec.@Nullable StoredAccumulation stored;
    private final int partitionCount;
    private final Int2ObjectMap<List<Bytes>> keysByPartition = new Int2ObjectOpenHashMap<>(1);
    /** The path through each source, by its id, in the first partition that considered it. */
    private final Int2ObjectMap<ReadPath> paths = new Int2ObjectArrayMap<>();

    /** The path that an earlier partition has chosen, if it is through an index. The others do not compare their sources again. */
    private @Nullable ReadPath indexPath;

    ReadPathSelector(ReadSpec spec, int partitionCount) {
        this.spec = spec;
        this.partitionCount = partitionCount;
        this.stored = findStoredAccumulation(spec);
    }

    static ReadSpec.@Nullable StoredAccumulation findStoredAccumulation(ReadSpec spec) {
        return spec.reduction() instanceof ReadSpec.Accumulate accumulate ? accumulate.stored() : null;
    }

    /**
     * Returns the best path that is complete at both {@code firstTimestamp} and {@code lastTimestamp}.
     *
     * @param token restricts the choice to its keyspace, in which case the result may be null
     */
    @Nullable
    ReadPath selectPath(
            StoredTable table, int partition, long firstTimestamp, long lastTimestamp, @Nullable PageToken token) {
        TableDefinition definition = table.getDefinition();
        if (spec.condition() instanceof KeyCondition.Equal equal
                && equal.columns().equals(definition.primaryKey())) {
            return new ReadPath(
                    table, createPrefixRanges(listPartitionKeys(equal.keys(), partition)), true, true, null);
        }
        if (stored != null
                && findSource(table, stored.accumulationId()) instanceof LocalAggregate aggregate
                && isUsable(aggregate, firstTimestamp, lastTimestamp, token)
                && !aggregate.hasOversizedRows(lastTimestamp)
                && (firstTimestamp == lastTimestamp || !aggregate.hasOversizedRows(firstTimestamp))) {
            KeyCondition condition = stored.condition();
            return paths.computeIfAbsent(aggregate.getId(), _ -> createAggregatePath(aggregate, condition))
                    .replaceSource(aggregate);
        }
        if (token == null && hasMoreKeysThanRows(table)) {
            return paths.computeIfAbsent(table.getId(), _ -> createRowPath(definition, table))
                    .replaceSource(table);
        }
        if (indexPath != null
                && findSource(table, indexPath.source().getId()) instanceof SecondaryIndex index
                && isUsable(index, firstTimestamp, lastTimestamp, token)) {
            return indexPath.replaceSource(index);
        }
        ReadPath best = null;
        for (DeltaTarget source : table.getReadSources()) {
            if (!(source instanceof LocalAggregate)
                    && (!(source instanceof SecondaryIndex index) || (hasUsableKeys(index) && holdsSelectedRows(index)))
                    && isUsable(source, firstTimestamp, lastTimestamp, token)) {
                ReadPath candidate = paths.computeIfAbsent(source.getId(), _ -> createRowPath(definition, source));
                best = best == null || getRank(candidate) > getRank(best) ? candidate.replaceSource(source) : best;
            }
        }
        if (token == null && best != null && best.source() instanceof SecondaryIndex) {
            indexPath = best;
        }
        return best;
    }

    /** A computed index serves only a condition on its own keys. */
    private boolean hasUsableKeys(SecondaryIndex index) {
        return index.computedKeys() == null
                || (spec.condition() instanceof KeyCondition.Computed computed
                        && computed.keys().equals(index.definition().listComputedKeys()));
    }

    private boolean holdsSelectedRows(SecondaryIndex index) {
        return index.selector() == null || index.definition().coversRows(LinearPlan.listSafeConjuncts(spec.filter()));
    }

    /** Returns whether testing each row of the partition is cheaper than sorting the keys of the condition and seeking them in an index. */
    private boolean hasMoreKeysThanRows(StoredTable table) {
        int keyCount = KeyCondition.countKeys(spec.condition());
        return keyCount >= MIN_SCANNED_KEY_COUNT
                && table.getKeyspace().getLayers().stream()
                                .mapToLong(Layer::getEntryCount)
                                .sum()
                        <= (long) ROWS_PER_KEY * keyCount;
    }

    static @Nullable DeltaTarget findSource(StoredTable table, int id) {
        for (DeltaTarget source : table.getReadSources()) {
            if (source.getId() == id) {
                return source;
            }
        }
        return null;
    }

    private static boolean isUsable(
            DeltaTarget source, long firstTimestamp, long lastTimestamp, @Nullable PageToken token) {
        Coverage coverage = source.getKeyspace().getCoverage();
        return coverage.contains(firstTimestamp)
                && coverage.contains(lastTimestamp)
                && (token == null || token.keyspaceId() == source.getId());
    }

    private ReadPath createRowPath(TableDefinition table, DeltaTarget source) {
        if (source instanceof SecondaryIndex index
                && index.computedKeys() != null
                && spec.condition()
                        instanceof KeyCondition.Computed(List<Expression> keys, KeyCondition keyCondition)) {
            return createPath(source, IntStream.range(0, keys.size()).boxed().toList(), keyCondition, null);
        }
        List<Integer> keyColumns =
                source instanceof SecondaryIndex index ? index.listKeyColumns(table) : table.primaryKey();
        OrderMatch order = null;
        ReadSpec.Reduction reduction =
                spec.reduction() instanceof ReadSpec.Estimate(boolean _, SortKey key) && key != null
                        ? new ReadSpec.TopRows(List.of(key), 1, false)
                        : spec.reduction();
        if (reduction instanceof ReadSpec.TopRows top && top.projection() == null) {
            int fixedCount = covers(keyColumns, spec.condition())
                    ? spec.condition().getColumns().size()
                    : 0;
            order = OrderMatch.find(table, keyColumns, fixedCount, top, partitionCount);
        }
        ReadPath path = createPath(source, keyColumns, spec.condition(), order);
        // The planner has considered the other indexes, and found none better than the table.
        boolean isCandidate =
                !(spec.condition() instanceof KeyCondition.All) || order != null || source instanceof StoredTable;
        if (!isCandidate || !path.coversCondition()) {
            return path;
        }
        List<KeyRange> ranges = RangeRefiner.refineRanges(path.ranges(), spec, keyColumns);
        return ranges.equals(path.ranges()) || ranges.stream().anyMatch(KeyRange::exceedsDerivedKeys)
                ? path
                : path.withRanges(ranges);
    }

    private static ReadPath createAggregatePath(LocalAggregate aggregate, KeyCondition condition) {
        return createPath(
                aggregate, IntStream.range(0, aggregate.getKeyWidth()).boxed().toList(), condition, null);
    }

    private static ReadPath createPath(
            DeltaTarget source, List<Integer> keyColumns, KeyCondition condition, @Nullable OrderMatch order) {
        boolean coversCondition = covers(keyColumns, condition);
        List<KeyRange> ranges = coversCondition ? getRanges(condition) : List.of(KeyRange.ALL);
        if (source instanceof DerivedKeyspace && ranges.stream().anyMatch(KeyRange::exceedsDerivedKeys)) {
            return new ReadPath(source, truncateRanges(ranges), false, false, null);
        }
        return new ReadPath(source, ranges, false, coversCondition, order);
    }

    /** Returns disjoint ranges of stored keys that hold at least the rows in {@code ranges}. */
    private static List<KeyRange> truncateRanges(List<KeyRange> ranges) {
        return ranges.stream()
                .map(range -> new KeyRange(
                        DerivedKeys.truncateLowerBound(range.lower()), DerivedKeys.truncateUpperBound(range.upper())))
                .distinct()
                .toList();
    }

    private static List<KeyRange> getRanges(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _, KeyCondition.Computed _, KeyCondition.Hashed _ -> List.of(KeyRange.ALL);
            case KeyCondition.Equal equal -> createPrefixRanges(new ArrayList<>(equal.keys()));
            case KeyCondition.Range range -> List.of(new KeyRange(range.lower(), range.upper()));
        };
    }

    private List<Bytes> listPartitionKeys(Set<Bytes> primaryKeys, int partition) {
        if (keysByPartition.isEmpty()) {
            for (Bytes key : primaryKeys) {
                keysByPartition
                        .computeIfAbsent(Topology.getPartition(key, partitionCount), _ -> new ArrayList<>(1))
                        .add(key);
            }
        }
        return keysByPartition.getOrDefault(partition, Collections.emptyList());
    }

    /**
     * Prefers a path that the condition narrows, then a partial index, then an ordered path, and then one that the filter
     * narrows. Without a condition the order goes first. Ties go to the table, which comes first.
     */
    private int getRank(ReadPath path) {
        boolean isNarrowed = path.coversCondition() || !path.ranges().equals(List.of(KeyRange.ALL));
        boolean isPartial = path.source() instanceof SecondaryIndex index && index.selector() != null;
        int orderWeight = 4;
        int partialWeight =
                spec.condition() instanceof KeyCondition.All ? 2 : 2 * orderWeight * Limits.MAX_COLUMN_COUNT;
        return (isNarrowed ? 4 * orderWeight * Limits.MAX_COLUMN_COUNT : 0)
                + (isPartial && isNarrowed ? partialWeight : 0)
                + orderWeight * OrderMatch.getLength(path.order())
                + (path.isRefined() ? 1 : 0);
    }

    private static boolean covers(List<Integer> keyColumns, KeyCondition condition) {
        List<Integer> columns = condition.getColumns();
        return !(condition instanceof KeyCondition.Computed || condition instanceof KeyCondition.Hashed)
                && columns.size() <= keyColumns.size()
                && keyColumns.subList(0, columns.size()).equals(columns);
    }

    /** Sorts {@code keys}. */
    private static List<KeyRange> createPrefixRanges(List<Bytes> keys) {
        Collections.sort(keys);
        List<KeyRange> ranges = new ArrayList<>(keys.size());
        keys.forEach(key -> ranges.add(KeyRange.ofPrefix(key)));
        return ranges;
    }
}
