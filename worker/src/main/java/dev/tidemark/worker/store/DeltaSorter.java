package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.List;

/** Sorts any number of deltas of one keyspace into few runs, in bounded memory. Not thread-safe. */
public final class DeltaSorter {
    private static final int MERGE_WIDTH = 8;

    /** The heap that sorting an entry takes besides its key and delta. */
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private final RunDirectory directory;
    private final KeyspaceOptions options;
    private final DeltaBuffer buffer;
    private final long maxBufferBytes;

    /** The runs by the number of merges that their deltas have been through. */
    private final List<List<Run>> levels = new ArrayList<>();

    private long flushedBytes;

    /** Clears {@code buffer}, and writes it to a run whenever it takes {@code maxBufferBytes} of heap. */
    public DeltaSorter(RunDirectory directory, KeyspaceOptions options, DeltaBuffer buffer, long maxBufferBytes) {
        this.directory = directory;
        this.options = options;
        this.buffer = buffer;
        this.maxBufferBytes = maxBufferBytes;
        buffer.clear();
    }

    /** Returns the buffer, which has room for one more delta. */
    public DeltaBuffer reserveEntry() {
        if (buffer.getByteCount() + (long) ENTRY_OVERHEAD_BYTES * buffer.getEntryCount() >= maxBufferBytes) {
            flushBuffer();
        }
        return buffer;
    }

    /** Returns the size of all keys and deltas so far. */
    public long getByteCount() {
        return flushedBytes + buffer.getByteCount();
    }

    /** Returns runs whose sum is all deltas. The caller owns them. */
    public List<Run> finishRuns() {
        if (buffer.getEntryCount() > 0) {
            flushBuffer();
        }
        return listRuns();
    }

    /** Returns the sum of all deltas. The caller owns it. */
    public Run finishSingleRun() {
        if (levels.isEmpty()) {
            return DeltaRuns.writeBuffer(directory, options, buffer);
        }
        List<Run> runs = finishRuns();
        return runs.size() == 1 ? runs.getFirst() : mergeRuns(runs);
    }

    /** Releases what was written. No other call may follow. */
    public void discardRuns() {
        directory.releaseRuns(listRuns());
    }

    private List<Run> listRuns() {
        return levels.stream().flatMap(List::stream).toList();
    }

    private void flushBuffer() {
        directory.checkOpen();
        flushedBytes += buffer.getByteCount();
        addRun(DeltaRuns.writeBuffer(directory, options, buffer), 0);
        buffer.clear();
    }

    private void addRun(Run run, int level) {
        if (level == levels.size()) {
            levels.add(new ArrayList<>());
        }
        List<Run> runs = levels.get(level);
        runs.add(run);
        if (runs.size() == MERGE_WIDTH) {
            addRun(mergeRuns(runs), level + 1);
            runs.clear();
        }
    }

    private Run mergeRuns(List<Run> inputs) {
        Run merged = DeltaRuns.merge(directory, options, inputs);
        directory.releaseRuns(inputs);
        return merged;
    }
}
