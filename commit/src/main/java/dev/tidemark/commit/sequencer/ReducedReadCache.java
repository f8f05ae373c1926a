package dev.tidemark.commit.sequencer;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.operator.OrderedPrefix;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.sql.catalog.Catalog;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recent results of contended reads that reduce many rows to few: aggregates, and the first rows in an order, such as a maximum.
 *
 * <p>Applying all changes since its snapshot would cost a request more the longer it has waited to be folded, which makes the
 * others wait longer still. Here each change is applied once, for all requests with that read.
 */
final class ReducedReadCache {
    /** A read with fewer updates since its snapshot is cheap enough without an entry. */
    static final int MIN_UPDATE_COUNT = 8;

    /** The most rows of a cached result. */
    private static final int MAX_ROW_COUNT = 256;

    private static final int MAX_TOTAL_BYTES = 4 << 20;
    private static final int STEPS_PER_ROW = 2 * FoldBudgets.STEPS_PER_CHANGE;

    /** By accumulating read or by hint. The least recently used comes first. */
    private final LinkedHashMap<ReadSpec, Entry> entries = new LinkedHashMap<>();

    private long totalBytes;

    /**
     * The result at {@code timestamp} of an accumulating read, or of the prefix that a hint spans.
     *
     * @param changedAfterTimestamp its rows are known to have changed after this
     */
    record Entry(
            CarriedRead result,
            long timestamp,
            long changedAfterTimestamp,
            long catalogVersion,
            long specBytes,
            long rowBytes) {}

    /** Returns the cache key of each cacheable one of {@code reads}: its own spec, or for an ordered prefix that of its hint. */
    static Map<ReadSpec, ReadSpec> findKeys(List<CarriedRead> reads, Catalog catalog, WorkBudget scanBudget) {
        Map<ReadSpec, ReadSpec> keys = new HashMap<>();
        for (CarriedRead read : reads) {
            ReadSpec spec = read.spec();
            if (spec.reduction() instanceof ReadSpec.Accumulate
                    && !spec.countsKeys()
                    && read.rows().size() <= MAX_ROW_COUNT) {
                keys.put(spec, spec);
            } else if (spec.reduction() instanceof ReadSpec.TopRows top
                    && top.isHint()
                    && top.projection() == null
                    && top.limit() <= MAX_ROW_COUNT) {
                // A hint has more rows than its limit, because every partition contributes its first rows.
                scanBudget.chargeSteps((long) STEPS_PER_ROW * read.rows().size());
                OrderedPrefix prefix = OrderedPrefix.ofResult(spec, Lists.transform(read.rows(), Update::row));
                keys.put(prefix.createRead(catalog.getTable(spec.tableId())), spec);
            }
        }
        return keys;
    }

    /** Returns the entry of {@code key} if its rows have changed since {@code readTimestamp}. A request without a conflict gets null, because it must commit even if it is too costly to evaluate. */
    @Nullable
    Entry findChangedEntry(ReadSpec key, long readTimestamp, Catalog catalog) {
        Entry entry = entries.get(key);
        return entry != null
                        && entry.changedAfterTimestamp() >= readTimestamp
                        && entry.catalogVersion() == catalog.version()
                ? entry
                : null;
    }

    /**
     * Applies {@code updates} to {@code previous}, which is at {@code previousTimestamp}, and keeps the result as that at {@code timestamp}. Returns it, with the hint if
     * {@code key} is one; or returns null if the prefix has become shorter than the hint.
     */
    @Nullable
    List<CarriedRead> advanceRead(
            ReadSpec key,
            CarriedRead previous,
            long previousTimestamp,
            List<Update> updates,
            long timestamp,
            Catalog catalog,
            WorkBudget scanBudget) {
        boolean isHint = WorkingSet.isHint(key);
        if (isHint
                && previous.rows().size()
                                + updates.stream().mapToLong(Update::diff).sum()
                        < OrderedPrefix.getReduction(key).limit()) {
            removeEntry(key);
            return null;
        }
        CarriedRead result =
                updates.isEmpty() ? previous : scanBudget.run(() -> applyUpdates(key, previous, updates, catalog));
        Entry replaced = removeEntry(key);
        if (result.rows().size() <= MAX_ROW_COUNT) {
            long specBytes = replaced != null ? replaced.specBytes() : 2 * key.estimateHeapBytes();
            // The read of a prefix holds the values of its last row.
            long rowBytes = 2 * UpdateBatch.estimateHeapBytes(result.rows());
            long changedAfterTimestamp = Math.max(
                    updates.isEmpty() ? Long.MIN_VALUE : previousTimestamp,
                    replaced == null ? Long.MIN_VALUE : replaced.changedAfterTimestamp());
            entries.putLast(
                    key, new Entry(result, timestamp, changedAfterTimestamp, catalog.version(), specBytes, rowBytes));
            totalBytes += specBytes + rowBytes;
            while (totalBytes > MAX_TOTAL_BYTES) {
                removeEntry(entries.firstEntry().getKey());
            }
        }
        return isHint ? List.of(new CarriedRead(key, result.rows()), result) : List.of(result);
    }

    private static CarriedRead applyUpdates(ReadSpec key, CarriedRead previous, List<Update> updates, Catalog catalog) {
        WorkBudget.chargeActive((long) STEPS_PER_ROW * (previous.rows().size() + updates.size()));
        ReadSpec spec = previous.spec();
        List<Update> rows = Updates.applyChanges(spec, previous.rows(), Updates.accumulate(spec, updates));
        if (!WorkingSet.isHint(key)) {
            return new CarriedRead(spec, rows);
        }
        OrderedPrefix prefix = OrderedPrefix.ofResult(key, Lists.transform(rows, Update::row));
        return new CarriedRead(
                prefix.createRead(catalog.getTable(spec.tableId())),
                prefix.rows().stream().map(row -> new Update(row, 1)).toList());
    }

    private @Nullable Entry removeEntry(ReadSpec key) {
        Entry entry = entries.remove(key);
        totalBytes -= entry == null ? 0 : entry.specBytes() + entry.rowBytes();
        return entry;
    }
}
