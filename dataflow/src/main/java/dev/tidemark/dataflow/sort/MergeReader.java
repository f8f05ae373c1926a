package dev.tidemark.dataflow.sort;

import com.google.common.collect.AbstractIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the entries of several runs in order. It sums the diffs of equal entries, and skips those that cancel. */
public final class MergeReader {
    private final List<RunPosition> positions;
    private final ObjectHeapPriorityQueue<RunPosition> heap;
    private final EncodedEntry current = new EncodedEntry();
    private byte[] lastPrefix = Bytes.EMPTY.getArray();
    private boolean positioned;

    MergeReader(List<SortedRun> runs) {
        positions = runs.stream().map(RunPosition::new).toList();
        heap = new ObjectHeapPriorityQueue<>(runs.size(), RunPosition::compareEntries);
    }

    /** Moves to the next entry in the range of the last seek, and returns false if there is none. */
    public boolean moveToNext() {
        while (!heap.isEmpty() && heap.first().entry.comparePrefix(lastPrefix) <= 0) {
            long firstWord = heap.first().firstWord;
            current.moveTo(heap.first().entry);
            restoreHeap(heap.first().moveToNext());
            while (!heap.isEmpty()
                    && heap.first().firstWord == firstWord
                    && heap.first().entry.compareContent(current) == 0) {
                current.addDiff(heap.first().entry.getDiff());
                restoreHeap(heap.first().moveToNext());
            }
            if (current.getDiff() != 0) {
                return true;
            }
        }
        return false;
    }

    public Row getRow() {
        return current.copyRow();
    }

    public long getDiff() {
        return current.getDiff();
    }

    /** Returns the remaining entries in the range of the last seek. */
    public Iterator<Update> iterateUpdates() {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Update computeNext() {
                return moveToNext() ? new Update(getRow(), getDiff()) : endOfData();
            }
        };
    }

    EncodedEntry getEntry() {
        return current;
    }

    /** Returns whether a seek to {@code newPrefix} must return to entries that this reader may have passed. */
    boolean isBehind(Bytes newPrefix) {
        Bytes oldPrefix = Bytes.wrap(lastPrefix);
        return positioned && (newPrefix.compareTo(oldPrefix) <= 0 || newPrefix.startsWith(oldPrefix));
    }

    /** Restricts the reader to the entries whose key has a prefix from {@code lowerPrefix} to {@code upperPrefix}, and moves before the first. */
    void seek(Bytes lowerPrefix, Bytes upperPrefix) {
        boolean restarts = !positioned || isBehind(lowerPrefix);
        positioned = true;
        byte[] prefix = lowerPrefix.getArray();
        lastPrefix = upperPrefix.getArray();
        if (restarts) {
            heap.clear();
            for (RunPosition position : positions) {
                if (position.restartAt(prefix)) {
                    heap.enqueue(position);
                }
            }
        }
        while (!heap.isEmpty() && heap.first().entry.comparePrefix(prefix) < 0) {
            restoreHeap(heap.first().skipTo(prefix));
        }
    }

    /** Follows a move of the heap's first element, which {@code hasEntry} unless its run has ended. */
    private void restoreHeap(boolean hasEntry) {
        if (hasEntry) {
            heap.changed();
        } else {
            heap.dequeue();
        }
    }

    /** The next unread entry of one run. The methods that move it return false at the end of the run. */
    private static final class RunPosition {
        private final SortedRun run;
        private final EncodedEntry entry = new EncodedEntry();
        private long firstWord;
        private byte[] block = Bytes.EMPTY.getArray();
        private int blockIndex = -1;
        private int nextOffset;

        RunPosition(SortedRun run) {
            this.run = run;
        }

        int compareEntries(RunPosition other) {
            return firstWord != other.firstWord
                    ? Long.compare(firstWord, other.firstWord)
                    : entry.compareContent(other.entry);
        }

        boolean moveToNext() {
            if (nextOffset == block.length) {
                if (blockIndex + 1 == run.blocks().size()) {
                    return false;
                }
                openBlock(blockIndex + 1);
            }
            nextOffset = entry.moveTo(block, nextOffset);
            firstWord = entry.readWord(0);
            return true;
        }

        /** Moves to the first entry of the block in which the search for {@code prefix} starts. */
        boolean restartAt(byte[] prefix) {
            if (!run.blocks().isEmpty()) {
                openBlock(run.findBlock(prefix));
            }
            return moveToNext();
        }

        /** Moves forward to the first entry that does not sort before {@code prefix}. */
        boolean skipTo(byte[] prefix) {
            while (entry.comparePrefix(prefix) < 0) {
                if (nextOffset == block.length && blockIndex + 1 < run.blocks().size()) {
                    openBlock(Math.max(blockIndex + 1, run.findBlock(prefix)));
                }
                if (!moveToNext()) {
                    return false;
                }
            }
            return true;
        }

        private void openBlock(int index) {
            if (index != blockIndex) {
                block = run.blocks().get(index).loader().get();
                blockIndex = index;
            }
            nextOffset = 0;
        }
    }
}
