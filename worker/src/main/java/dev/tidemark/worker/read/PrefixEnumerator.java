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
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Serves a read whose filter or order concerns the second column of a key but not the first. It lists the values of the first
 * column, and reads one part of the key for each.
 */
final class PrefixEnumerator {
    /** The rest of the key is read whole after this many seeks and ranges. */
    private static final int MAX_STEP_COUNT = 4096;

    private PrefixEnumerator() {}

    /** Returns {@code path} with ranges that each have one value in the first column, if {@code spec} names two columns and bounds none. */
    static ReadPath dividePath(StoredTable table, ReadPath path, ReadSpec spec, long timestamp) {
        // The keys of an aggregate are its groups, which have other columns than the condition of spec.
        if (path.source() instanceof LocalAggregate
                || !(spec.condition() instanceof KeyCondition.Range condition)
                || condition.columns().size() != 2
                || !path.coversCondition()
                || !path.ranges().equals(List.of(KeyRange.ALL))
                || (spec.reduction() instanceof ReadSpec.Estimate estimate && estimate.perKey())) {
            return path;
        }
        Set<Range<Bytes>> suffixes = FilterRanges.deriveRanges(
                        spec.filter(), condition.columns().subList(1, 2))
                .asRanges();
        Snapshot rows = table.getKeyspace().openSnapshot(timestamp);
        List<KeyRange> ranges = new ArrayList<>();
        Bytes position = Bytes.EMPTY;
        try (RangeScan scan = path.source().getKeyspace().openScan(timestamp)) {
            for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount += 1 + suffixes.size()) {
                Cursor entry = scan.startRange(position, KeyRange.ALL.upper());
                while (entry != null && entry.isTombstone()) {
                    entry = scan.next();
                }
                if (entry == null) {
                    return path.withRanges(ranges);
                }
                Bytes prefix = KeyCodec.encodeColumns(
                        path.readRow(table, rows, entry), condition.columns().subList(0, 1));
                List<KeyRange> parts = suffixes.stream()
                        .map(suffix -> KeyRange.of(FilterRanges.prependKey(prefix, suffix)))
                        .toList();
                position = KeyCodec.getPrefixEnd(prefix);
                if (position.getLength() > DerivedKeys.MAX_COLUMN_BYTES
                        || parts.stream().anyMatch(KeyRange::exceedsDerivedKeys)) {
                    return path;
                }
                ranges.addAll(parts);
            }
        }
        ranges.add(new KeyRange(position, KeyRange.ALL.upper()));
        return path.withRanges(ranges);
    }
}
