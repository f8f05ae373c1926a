package dev.tidemark.commit.change;

import com.google.common.collect.Streams;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.sort.SpillQueue;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.TopRowBuffer;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Rows of one table in a temporary file. The first read by some columns sorts a copy by those, so that no look-up scans. All
 * additions must precede the first read. Not thread-safe.
 */
final class SpilledRows implements AutoCloseable {
    private final SpillQueue rows = new SpillQueue();
    private final Map<List<Integer>, SpillStore> indexes = new HashMap<>(0);
    private final List<Integer> primaryKey;
    private final DataflowLimits limits;

    SpilledRows(List<Integer> primaryKey, DataflowLimits limits) {
        this.primaryKey = primaryKey;
        this.limits = limits;
    }

    void addUpdate(Update update) {
        rows.add(update);
    }

    /** Returns the result of {@code spec} for these rows. Several cursors may be open at the same time. */
    UpdateCursor readRows(ReadSpec spec, Cancellation cancellation) {
        return Cursors.defer(Cursors.EMPTY, () -> {
            RowSelector selector = RowSelector.compile(spec);
            UpdateCursor selected =
                    Cursors.mapUpdates(findRows(spec.condition(), cancellation), cancellation, (update, output) -> {
                        if (selector.matchesFilter(update.row())) {
                            output.add(update);
                        }
                    });
            // The reader of a hint keeps all its rows in memory.
            if (spec.reduction() instanceof ReadSpec.TopRows top && top.isHint()) {
                return selectTopRows(selected, new TopRowBuffer(top, spec.filter(), primaryKey));
            }
            return Cursors.create(
                    () -> selected.next() instanceof List<Update> batch ? Updates.accumulate(spec, batch) : null,
                    selected::close);
        });
    }

    private UpdateCursor selectTopRows(UpdateCursor selected, TopRowBuffer buffer) {
        try (MemoryContext memory = limits.memory().createChild()) {
            selected.drain(update -> {
                long previousBytes = buffer.getSizeBytes();
                // A hint may lack a row whose sort key fails.
                if (buffer.tryAdd(update.row())) {
                    memory.reserveBytes(buffer.getSizeBytes() - previousBytes);
                }
            });
        }
        return Cursors.fromIterator(
                buffer.listRows().stream().map(row -> new Update(row, 1)).iterator());
    }

    private UpdateCursor findRows(KeyCondition condition, Cancellation cancellation) {
        return switch (condition) {
            case KeyCondition.All _, KeyCondition.Computed _ -> rows.openCursor();
            case KeyCondition.Equal(List<Integer> columns, Set<Bytes> keys) ->
                Cursors.fromIterator(getIndex(columns, cancellation).iteratePrefixes(new TreeSet<>(keys)));
            case KeyCondition.Hashed hashed -> findRows(hashed.range(), cancellation);
            case KeyCondition.Range range ->
                Cursors.fromIterator(
                        Streams.stream(getIndex(range.columns(), cancellation).iterateFrom(range.lower()))
                                .dropWhile(update -> precedesRange(update.row(), range))
                                .takeWhile(update -> range.matches(update.row()))
                                .iterator());
        };
    }

    /** An index compares a bound that is longer than a key with the bytes that follow that key. */
    private static boolean precedesRange(Row row, KeyCondition.Range range) {
        return KeyCodec.encodeColumns(row, range.columns()).compareTo(range.lower()) < 0;
    }

    private SpillStore getIndex(List<Integer> columns, Cancellation cancellation) {
        return indexes.computeIfAbsent(columns, _ -> {
            SpillStore index = new SpillStore(limits, cancellation);
            try {
                rows.openCursor().drain(update -> {
                    cancellation.throwIfCancelled();
                    index.add(KeyCodec.encodeColumns(update.row(), columns), update.row(), update.diff());
                });
            } catch (RuntimeException e) {
                index.close();
                throw e;
            }
            return index;
        });
    }

    @Override
    public void close() {
        indexes.values().forEach(SpillStore::close);
        rows.close();
    }
}
