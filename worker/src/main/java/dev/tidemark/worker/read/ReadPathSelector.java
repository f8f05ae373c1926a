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
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link ReadPath} of one request for each partition. It sorts the keys of the request once. Not thread-safe. */
final class ReadPathSelector {
    private final ReadSpec spec;
    private final ReadSpec.@Nullable StoredAccumulation stored;
    private @Nullable KeyCondition convertedCondition;
    private List<KeyRange> convertedRanges = List.of();

    ReadPathSelector(ReadSpec spec) {
        this.spec = spec;
        this.stored = findStoredAccumulation(spec);
    }

    static ReadSpec.@Nullable StoredAccumulation findStoredAccumulation(ReadSpec spec) {
        return spec.reduction() instanceof ReadSpec.Accumulate accumulate ? accumulate.stored() : null;
    }

    /**
     * Returns the best path that is complete at {@code timestamp}.
     *
     * @param token restricts the choice to its keyspace, in which case the result may be null
     * @param isLocalKey tests whether a primary key belongs to the partition
     */
    @Nullable
    ReadPath selectPath(StoredTable table, long timestamp, @Nullable PageToken token, Predicate<Bytes> isLocalKey) {
        TableDefinition definition = table.getDefinition();
        if (spec.condition() instanceof KeyCondition.Equal equal
                && equal.columns().equals(definition.primaryKey())) {
            return new ReadPath(table, createPrefixRanges(equal.keys(), isLocalKey), true, true, null);
        }
        ReadPath best = null;
        for (DeltaTarget source : table.getDeltaTargets()) {
            if (!source.getKeyspace().isCompleteAt(timestamp)
                    || (token != null && token.keyspaceId() != source.getId())) {
                continue;
            }
            if (!(source instanceof LocalAggregate aggregate)) {
                ReadPath candidate = createRowPath(definition, source);
                best = best == null || getRank(candidate) > getRank(best) ? candidate : best;
            } else if (stored != null && stored.accumulationId() == aggregate.getId()) {
                List<Integer> keyColumns =
                        IntStream.range(0, aggregate.getKeyWidth()).boxed().toList();
                return createPath(source, keyColumns, stored.condition(), null);
            }
        }
        return best;
    }

    private ReadPath createRowPath(TableDefinition table, DeltaTarget source) {
        List<Integer> keyColumns = new ArrayList<>(table.primaryKey());
        if (source instanceof SecondaryIndex index) {
            keyColumns.addAll(0, index.definition().columns());
        }
        OrderMatch order = null;
        if (spec.reduction() instanceof ReadSpec.TopRows top) {
            int fixedCount = covers(keyColumns, spec.condition())
                    ? getColumns(spec.condition()).size()
                    : 0;
            order = OrderMatch.find(table, keyColumns, fixedCount, top);
        }
        return createPath(source, keyColumns, spec.condition(), order);
    }

    private ReadPath createPath(
            DeltaTarget source, List<Integer> keyColumns, KeyCondition condition, @Nullable OrderMatch order) {
        boolean coversCondition = covers(keyColumns, condition);
        return new ReadPath(
                source, coversCondition ? getRanges(condition) : List.of(KeyRange.ALL), false, coversCondition, order);
    }

    private List<KeyRange> getRanges(KeyCondition condition) {
        if (condition != convertedCondition) {
            convertedCondition = condition;
            convertedRanges = switch (condition) {
                case KeyCondition.All _ -> List.of(KeyRange.ALL);
                case KeyCondition.Equal equal -> createPrefixRanges(equal.keys(), _ -> true);
                case KeyCondition.Range range -> List.of(new KeyRange(range.lower(), range.upper()));
            };
        }
        return convertedRanges;
    }

    /** Prefers a path that covers the condition, and then one that is ordered. Ties go to the table, which comes first. */
    private static int getRank(ReadPath path) {
        return (path.coversCondition() ? 2 * Limits.MAX_COLUMN_COUNT : 0) + OrderMatch.getLength(path.order());
    }

    private static boolean covers(List<Integer> keyColumns, KeyCondition condition) {
        List<Integer> columns = getColumns(condition);
        return columns.size() <= keyColumns.size()
                && keyColumns.subList(0, columns.size()).equals(columns);
    }

    private static List<Integer> getColumns(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _ -> List.of();
            case KeyCondition.Equal equal -> equal.columns();
            case KeyCondition.Range range -> range.columns();
        };
    }

    private static List<KeyRange> createPrefixRanges(Set<Bytes> keys, Predicate<Bytes> isIncluded) {
        List<Bytes> included = new ArrayList<>();
        for (Bytes key : keys) {
            if (isIncluded.test(key)) {
                included.add(key);
            }
        }
        Collections.sort(included);
        List<KeyRange> ranges = new ArrayList<>(included.size());
        included.forEach(key -> ranges.add(KeyRange.ofPrefix(key)));
        return ranges;
    }
}
