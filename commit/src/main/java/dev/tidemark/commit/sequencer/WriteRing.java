package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.commit.protocol.RecentWrites.TableWrite;
import dev.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The written keys of the last entries of one sequencer, from which the leader answers requests for {@link RecentWrites}. Its work
 * for a request follows the entries since the gateway's previous one, and not the number of reads.
 *
 * <p>A response follows the chain of timestamps backwards, and ends at the first entry that is missing here. So an entry that can change
 * reads in another way than by its keys is simply left out. One thread at a time adds entries, and any thread may read.
 */
public final class WriteRing {
    private static final int DEFAULT_CAPACITY = 256;
    /** A response ends with the entry that takes it past this many writes and keys together. */
    private static final int MAX_RESPONSE_SIZE = 8192;

    private final AtomicReferenceArray<@Nullable Entry> entries;
    private volatile long entryCount;
    private boolean isFirstEntry = true;

    private record Entry(long previousTimestamp, long lastTimestamp, List<TableWrite> writes) {}

    WriteRing() {
        this(DEFAULT_CAPACITY);
    }

    public WriteRing(int capacity) {
        entries = new AtomicReferenceArray<>(capacity);
    }

    /** Adds the next entry of the sequencer before it is appended. It may never commit. */
    public void addBatch(Batch batch) {
        addEntry(batch.assembleEntry(), batch.getWrites());
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    void addEntry(LogEntry entry, List<TableWrite> writes) {
        // After an override, only this sequencer's first entry shows that a worker has discarded the entries that were
        // lost.
        if (!isFirstEntry && LogFormat.decodeControl(entry.control()).stream().allMatch(WriteRing::changesNoRead)) {
            entries.set(getIndex(entryCount), new Entry(entry.previousTimestamp(), entry.lastTimestamp(), writes));
            entryCount++;
        }
        isFirstEntry = false;
    }

    /** Returns the writes up to {@code timestamp}, at which an entry ends that has committed before the end of this sequencer's term. */
    public RecentWrites listWrites(RecentWrites.Request request, long timestamp) {
        List<TableWrite> writes = new ArrayList<>();
        long since = timestamp;
        int responseSize = 0;
        long endNumber = entryCount;
        for (long number = endNumber - 1;
                number >= Math.max(0, endNumber - entries.length())
                        && since > request.afterTimestamp()
                        && responseSize <= MAX_RESPONSE_SIZE;
                number--) {
            Entry entry = Objects.requireNonNull(entries.get(getIndex(number)));
            if (entry.lastTimestamp() < since) {
                break;
            }
            if (entry.lastTimestamp() == since) {
                responseSize += selectWrites(entry, request, writes);
                since = entry.previousTimestamp();
            }
        }
        return new RecentWrites(since, writes);
    }

    /** Adds to {@code writes}, and returns how many writes and keys it has added. */
    private static int selectWrites(Entry entry, RecentWrites.Request request, List<TableWrite> writes) {
        int size = 0;
        for (TableWrite write : entry.writes()) {
            if (request.tableIds().contains(write.tableId())) {
                writes.add(
                        request.keyedTableIds().contains(write.tableId())
                                ? write
                                : new TableWrite(write.tableId(), write.timestamp(), null));
                size += 1 + writes.getLast().getKeyCount();
            }
        }
        return size;
    }

    /** Only frequent records are listed, because leaving out an entry is always correct. */
    private static boolean changesNoRead(ControlRecord record) {
        return record instanceof ControlRecord.RowsLocked
                || record instanceof ControlRecord.ChunkAppended
                || record instanceof ControlRecord.SequenceAdvanced;
    }

    private int getIndex(long entryNumber) {
        return (int) (entryNumber % entries.length());
    }
}
