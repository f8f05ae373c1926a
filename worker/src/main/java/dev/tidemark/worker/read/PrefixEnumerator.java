package dev.tidemark.worker.read;

import com.google.common.collect.Range;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.optimizer.FilterRanges;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.PageSetups;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves a read whose filter or order concerns the second column of a key but not the first. It lists the values of the first
 * column, and reads one part of the key for each.
 */
final class PrefixEnumerator {
    /** The rest of the key is read whole after this many seeks and ranges. */
    private static final int MAX_STEP_COUNT = 4096;

    /** An event loop visits this many entries, including tombstones, before it leaves the read to a pool. */
    private static final int MAX_INLINE_VISIT_COUNT = 256;

    private static final int RANGE_OVERHEAD_BYTES = 128;

    private final StoredTable table;
    private final ReadPath path;
    private final List<Integer> firstColumn;
    private final SetupKey key;

    /** The result of the enumeration, or null if the key must be read whole. */
    private record Ranges(@Nullable List<KeyRange> ranges) {}

    private record SetupKey(int sourceId, long timestamp, Set<Range<Bytes>> suffixes)
            implements PageSetups.Key<Ranges> {
        @Override
        public Class<Ranges> getValueType() {
            return Ranges.class;
        }
    }

    private PrefixEnumerator(StoredTable table, ReadPath path, List<Integer> firstColumn, SetupKey key) {
        this.table = table;
        this.path = path;
        this.firstColumn = firstColumn;
        this.key = key;
    }

    /** Returns null unless {@code spec} names two columns of {@code path} and bounds none. */
    static @Nullable PrefixEnumerator tryCreate(StoredTable table, ReadPath path, ReadSpec spec, long timestamp) {
        // The keys of an aggregate are its groups, which have other columns than the condition of spec.
        if (path.source() instanceof LocalAggregate
                || !(spec.condition() instanceof KeyCondition.Range condition)
                || condition.columns().size() != 2
                || !path.coversCondition()
                || !path.ranges().equals(List.of(KeyRange.ALL))
                || (spec.reduction() instanceof ReadSpec.Estimate estimate && estimate.perKey())) {
            return null;
        }
        Set<Range<Bytes>> suffixes = FilterRanges.deriveRanges(
                        spec.filter(), condition.columns().subList(1, 2))
                .asRanges();
        return new PrefixEnumerator(
                table,
                path,
                condition.columns().subList(0, 1),
                new SetupKey(path.source().getId(), timestamp, suffixes));
    }

    /**
     * Returns the path with ranges that each have one value in the first column, or null if {@code isInline} and that takes too long. The
     * ranges are the same for all pages, so those after the first share them until {@link #finishRead}.
     */
    @Nullable
    ReadPath dividePath(boolean isFirstPage, boolean isInline) {
        Ranges result = isFirstPage ? null : table.getPageSetups().findValue(key);
        if (result == null) {
            result = enumerateRanges(isInline ? MAX_INLINE_VISIT_COUNT : Long.MAX_VALUE);
            if (result == null) {
                return null;
            }
            if (!isFirstPage) {
                table.getPageSetups().tryRetainValue(key, result, measureRanges(result) + measureSuffixes());
            }
        }
        return result.ranges() == null ? path : path.withRanges(result.ranges());
    }

    void finishRead() {
        table.getPageSetups().removeValue(key);
    }

    private static int measureRanges(Ranges result) {
        return result.ranges() == null
                ? 0
                : result.ranges().stream()
                        .mapToInt(PrefixEnumerator::measureRange)
                        .sum();
    }

    private int measureSuffixes() {
        return key.suffixes().stream()
                .map(KeyRange::of)
                .mapToInt(PrefixEnumerator::measureRange)
                .sum();
    }

    private static int measureRange(KeyRange range) {
        return RANGE_OVERHEAD_BYTES + range.lower().getLength() + range.upper().getLength();
    }

    /** Returns null after {@code maxVisitCount} entries. */
    private @Nullable Ranges enumerateRanges(long maxVisitCount) {
        Set<Range<Bytes>> suffixes = key.suffixes();
        long timestamp = key.timestamp();
        long visitCount = 0;
        Snapshot rows = table.getKeyspace().openSnapshot(timestamp);
        List<KeyRange> ranges = new ArrayList<>();
        Bytes position = Bytes.EMPTY;
        try (RangeScan scan = path.source().getKeyspace().openScan(timestamp)) {
            for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount += 1 + suffixes.size()) {
                Cursor entry = scan.startRange(position, KeyRange.ALL.upper());
                while (++visitCount <= maxVisitCount && entry != null && entry.isTombstone()) {
                    entry = scan.next();
                }
                if (visitCount > maxVisitCount) {
                    return null;
                }
                if (entry == null) {
                    return new Ranges(ranges);
                }
                Bytes prefix = KeyCodec.encodeColumns(path.readRow(table, rows, entry), firstColumn);
                List<KeyRange> parts = suffixes.stream()
                        .map(suffix -> KeyRange.of(FilterRanges.prependKey(prefix, suffix)))
                        .toList();
                position = KeyCodec.getPrefixEnd(prefix);
                if (position.getLength() > DerivedKeys.MAX_COLUMN_BYTES
                        || parts.stream().anyMatch(KeyRange::exceedsDerivedKeys)) {
                    return new Ranges(null);
                }
                ranges.addAll(parts);
            }
        }
        ranges.add(new KeyRange(position, KeyRange.ALL.upper()));
        return new Ranges(ranges);
    }
}
