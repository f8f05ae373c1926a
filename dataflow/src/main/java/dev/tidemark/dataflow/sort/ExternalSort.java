package dev.tidemark.dataflow.sort;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.operator.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts one stream of updates: in memory if it fits one run, and otherwise by merging runs from a temporary file. */
public final class ExternalSort implements AutoCloseable {
    /** Memory is taken from the pool in steps of this size, and a smaller sort takes none. */
    private static final long RESERVATION_STEP_BYTES = 1 << 18;

    private final List<SortKey> order;
    private final ByteWriter scratch = new ByteWriter(64);
    private final DataflowLimits limits;
    private final List<SortEntry> run = new ArrayList<>();
    private final List<Iterator<SortEntry>> spilledRuns = new ArrayList<>();
    private @Nullable SpillFile spillFile;
    private long runBytes;
    private long reservedBytes;

    public ExternalSort(List<SortKey> order, DataflowLimits limits) {
        this.order = order;
        this.limits = limits;
    }

    /** Returns the sorted updates of {@code input} and those added before. Closing the cursor closes this sort. */
    public UpdateCursor sort(UpdateCursor input) {
        UpdateCursor output = Cursors.defer(input, () -> {
            input.drain(this::add);
            Collections.sort(run);
            spilledRuns.add(run.iterator());
            return Cursors.fromIterator(Iterators.transform(
                    Iterators.mergeSorted(spilledRuns, Comparator.naturalOrder()), SortEntry::toUpdate));
        });
        return Cursors.withCloseAction(output, this::close);
    }

    public void add(Update update) {
        SortEntry entry = SortEntry.create(update, order, scratch);
        run.add(entry);
        runBytes += entry.estimateBytes();
        if (runBytes >= limits.sortRunBytes()) {
            if (spillFile == null) {
                spillFile = new SpillFile();
            }
            Collections.sort(run);
            spilledRuns.add(spillFile.writeRun(run));
            run.clear();
            runBytes = 0;
        } else if (runBytes >= reservedBytes + RESERVATION_STEP_BYTES) {
            limits.memoryPool().acquire(runBytes - reservedBytes);
            reservedBytes = runBytes;
        }
    }

    /** Frees the memory and the file. */
    @Override
    public void close() {
        limits.memoryPool().release(reservedBytes);
        reservedBytes = 0;
        if (spillFile != null) {
            spillFile.close();
        }
    }
}
