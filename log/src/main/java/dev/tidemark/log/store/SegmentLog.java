package dev.tidemark.log.store;

import com.google.common.base.Verify;
import dev.tidemark.core.FileSync;
import dev.tidemark.core.disk.Watermarks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable entries of one replica. One thread at a time modifies the log, and any thread may read. A full disk blocks an append. Any other I/O error or a
 * corrupt record stops the process; recovery then discards the record, and the leader supplies it again.
 */
public final class SegmentLog implements Closeable {
    private final Path directory;
    private final int segmentBytes;
    private final SnapshotFile snapshotFile;
    private final LogSpace space;
    private final SpareFiles spareFiles;
    private final ConcurrentNavigableMap<Long, Segment> segmentsByFirstIndex = new ConcurrentSkipListMap<>();
    private final ConcurrentNavigableMap<Long, StoredEntry> membershipsByIndex = new ConcurrentSkipListMap<>();
    private final EntryCache cache = new EntryCache(EntryCache.BASE_BYTES);
    private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(FileIo.TRANSFER_BYTES);
    private volatile long firstIndex;
    /** Has a term of 0 while the log is empty. */
    private volatile EntryId lastEntry;

    private @Nullable Segment writableSegment;

    SegmentLog(
            Path directory,
            int segmentBytes,
            SnapshotFile snapshotFile,
            Quarantine quarantine,
            LogSpace space,
            SpareFiles spareFiles)
            throws IOException {
        EntryId snapshotEntry = snapshotFile.getLastEntry();
        long snapshotIndex = snapshotEntry.index();
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.snapshotFile = snapshotFile;
        this.space = space;
        this.spareFiles = spareFiles;
        lastEntry = new EntryId(0, snapshotIndex);
        new SegmentRecovery(directory, spareFiles, quarantine)
                .recoverSegments(snapshotEntry, this::publishEntry)
                .forEach(segment -> segmentsByFirstIndex.put(segment.getFirstIndex(), segment));
        firstIndex = segmentsByFirstIndex.isEmpty() ? snapshotIndex + 1 : segmentsByFirstIndex.firstKey();
        spareFiles.prepareFirstFile();
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public EntryId getLastEntry() {
        return lastEntry;
    }

    public long getSizeBytes() {
        return segmentsByFirstIndex.values().stream()
                .mapToLong(Segment::getSizeBytes)
                .sum();
    }

    public List<StoredEntry> listMembershipEntries() {
        return List.copyOf(membershipsByIndex.values());
    }

    /** Returns the entry at {@code index}, or null if the log does not hold it. Blocks if the entry is not cached. */
    public @Nullable StoredEntry findEntry(long index) {
        if (index < firstIndex) {
            return null;
        }
        StoredEntry cached = cache.findEntry(index);
        if (cached != null) {
            return cached;
        }
        Map.Entry<Long, Segment> segment = segmentsByFirstIndex.floorEntry(index);
        try {
            return segment == null ? null : segment.getValue().readEntry(index);
        } catch (IOException failure) {
            throw FileIo.haltOnFailure("read log entry " + index, failure);
        }
    }

    /** Makes {@code entries}, which must continue the log, durable with one fdatasync per segment that they touch. */
    public void appendEntries(List<StoredEntry> entries) {
        try {
            for (int start = 0; start < entries.size(); ) {
                start += appendBatch(entries.subList(start, entries.size()));
            }
        } catch (IOException failure) {
            throw FileIo.haltOnFailure("append to the log in " + directory, failure);
        }
    }

    /** Discards the segments whose entries are all below {@code firstKeptIndex}, which a snapshot must cover. */
    public void truncatePrefix(long firstKeptIndex) {
        if (firstKeptIndex > lastEntry.index()) {
            resetLog(firstKeptIndex);
            return;
        }
        Long keptSegmentIndex = segmentsByFirstIndex.floorKey(firstKeptIndex);
        if (keptSegmentIndex != null) {
            firstIndex = keptSegmentIndex;
            membershipsByIndex.headMap(keptSegmentIndex).clear();
            Map<Long, Segment> discarded = segmentsByFirstIndex.headMap(keptSegmentIndex);
            discarded.values().forEach(spareFiles::discardSegment);
            discarded.clear();
        }
    }

    /** Durably removes the entries above {@code lastKeptIndex}. */
    public void truncateSuffix(long lastKeptIndex) {
        if (lastKeptIndex >= lastEntry.index()) {
            return;
        }
        StoredEntry lastKept = findEntry(lastKeptIndex);
        lastEntry = lastKept == null ? new EntryId(0, lastKeptIndex) : lastKept.getId();
        writableSegment = null;
        cache.clear();
        membershipsByIndex.tailMap(lastKeptIndex, false).clear();
        try {
            // Newest first, so that a crash leaves a log without gaps.
            while (!segmentsByFirstIndex.isEmpty() && segmentsByFirstIndex.lastKey() > lastKeptIndex) {
                Segment removed = segmentsByFirstIndex.pollLastEntry().getValue();
                removed.close();
                Files.delete(removed.getFile());
            }
            FileSync.syncPath(directory);
            if (!segmentsByFirstIndex.isEmpty()) {
                segmentsByFirstIndex.lastEntry().getValue().truncateFrom(lastKeptIndex + 1);
            }
        } catch (IOException failure) {
            throw FileIo.haltOnFailure("truncate the log in " + directory, failure);
        }
    }

    /** Durably removes all entries. The next one will have {@code nextIndex}. */
    public void resetLog(long nextIndex) {
        truncateSuffix(firstIndex - 1);
        firstIndex = nextIndex;
        lastEntry = new EntryId(0, nextIndex - 1);
    }

    @Override
    public void close() throws IOException {
        spareFiles.close();
        for (Segment segment : segmentsByFirstIndex.values()) {
            segment.close();
        }
    }

    /** Appends the entries that fit one segment, at least one, and returns their count. */
    private int appendBatch(List<StoredEntry> entries) throws IOException {
        long nextIndex = lastEntry.index() + 1;
        Segment segment = writableSegment;
        if (segment == null || segment.getSizeBytes() + getRecordBytes(entries.getFirst()) > segmentBytes) {
            segment = Segment.createSegment(takeFile(), nextIndex, this::runWrite);
            segmentsByFirstIndex.put(nextIndex, segment);
            writableSegment = segment;
        }
        long endPosition = segment.getSizeBytes();
        int count = 0;
        for (StoredEntry entry : entries) {
            endPosition += getRecordBytes(entry);
            if (count > 0 && endPosition > segmentBytes) {
                break;
            }
            Verify.verify(
                    entry.index() == nextIndex + count, "index %s, expected %s", entry.index(), nextIndex + count);
            count++;
        }
        List<StoredEntry> batch = entries.subList(0, count);
        segment.appendBatch(batch, writeBuffer, this::runWrite);
        batch.forEach(this::publishEntry);
        return count;
    }

    private Path takeFile() throws IOException {
        if (spareFiles.pollSpare() instanceof Path spare) {
            return spare;
        }
        // Appends have outrun the background thread, or the disk is nearly full.
        Path file = space.runWrite(spareFiles::createFile, this::reclaimSpace);
        FileSync.syncPath(directory);
        return file;
    }

    private void runWrite(long growthBytes, LogSpace.FileWrite<?> write) throws IOException {
        space.runWrite(() -> growthBytes == 0 || leavesSpaceForSnapshot(growthBytes), write, this::reclaimSpace);
    }

    /** A log that filled the volume could not store the snapshot that lets it shrink. A worker stops earlier than this. */
    private boolean leavesSpaceForSnapshot(long growthBytes) {
        Watermarks watermarks = space.getVolume().getWatermarks();
        // A file system that reports no size reports no free space either.
        return watermarks.totalBytes() == 0
                || space.getVolume().getFreeBytes() - growthBytes
                        >= watermarks.getFloorBytes() / 2
                                + Math.min(snapshotFile.getStateBytes(), watermarks.getReserveBytes() / 8);
    }

    /** The owner's call of {@link #truncatePrefix} would come only after the append that is waiting. */
    private void reclaimSpace() throws IOException {
        truncatePrefix(Math.min(snapshotFile.getLastEntry().index(), lastEntry.index()));
        spareFiles.deleteSpares();
    }

    private void publishEntry(StoredEntry entry) {
        cache.addEntry(entry, System.nanoTime());
        if (entry.isMembership()) {
            membershipsByIndex.put(entry.index(), entry);
        }
        lastEntry = entry.getId();
    }

    private static long getRecordBytes(StoredEntry entry) {
        return RecordHeader.BYTES + (long) entry.payload().length;
    }
}
