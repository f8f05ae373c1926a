package dev.tidemark.dataflow.sort;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.operator.Cursors;
import dev.tidemark.dataflow.operator.Execution;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts one stream of updates: in memory if it fits one run, and otherwise by merging runs from a temporary file. */
public final class ExternalSort {
    /** Memory is taken from the pool in steps of this size, and a smaller sort takes none. */
    private static final long RESERVATION_STEP_BYTES = 1 << 18;

    private final Comparator<Update> comparator;
    private final DataflowLimits limits;
    private final List<Update> run = new ArrayList<>();
    private final List<Iterator<Update>> spilledRuns = new ArrayList<>();
    private @Nullable SpillFile spillFile;
    private long runBytes;
    private long reservedBytes;

    public ExternalSort(Comparator<Row> order, DataflowLimits limits) {
        this.comparator = Comparator.comparing(Update::row, order);
        this.limits = limits;
    }

    /** Returns the sorted updates. Closing the cursor frees the memory and the file. */
    public UpdateCursor sort(UpdateCursor input) {
        UpdateCursor output = Cursors.defer(input, () -> {
            input.drain(this::add);
            run.sort(comparator);
            spilledRuns.add(run.iterator());
            return Cursors.fromIterator(
                    spillFile == null ? run.iterator() : Iterators.mergeSorted(spilledRuns, comparator));
        });
        return Cursors.withCloseAction(output, this::releaseResources);
    }

    private void add(Update update) {
        run.add(update);
        runBytes += Execution.estimateBytes(update.row());
        if (runBytes >= limits.sortRunBytes()) {
            if (spillFile == null) {
                spillFile = new SpillFile();
            }
            run.sort(comparator);
            spilledRuns.add(spillFile.writeRun(run));
            run.clear();
            runBytes = 0;
        } else if (runBytes >= reservedBytes + RESERVATION_STEP_BYTES) {
            limits.memoryPool().acquire(runBytes - reservedBytes);
            reservedBytes = runBytes;
        }
    }

    private void releaseResources() {
        limits.memoryPool().release(reservedBytes);
        reservedBytes = 0;
        if (spillFile != null) {
            spillFile.close();
        }
    }
}
