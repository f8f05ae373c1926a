package dev.tidemark.log.store;

import com.google.common.io.MoreFiles;
import dev.tidemark.core.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the longest valid run of entries that continues the snapshot. A torn tail is cut off silently, because it was
 * never acknowledged. Anything else that is invalid goes to the {@link Quarantine}.
 */
final class SegmentRecovery {
    private final Path directory;
    private final SpareFiles spareFiles;
    private final Quarantine quarantine;

    SegmentRecovery(Path directory, SpareFiles spareFiles, Quarantine quarantine) {
        this.directory = directory;
        this.spareFiles = spareFiles;
        this.quarantine = quarantine;
    }

    /** Returns the non-empty valid segments in order, and passes each of their entries to {@code consumer}. */
    List<Segment> recoverSegments(EntryId snapshotEntry, Consumer<StoredEntry> consumer) throws IOException {
        long snapshotIndex = snapshotEntry.index();
        List<Segment> remaining = openSegments(snapshotIndex);
        while (remaining.size() > 1 && remaining.get(1).getFirstIndex() <= snapshotIndex + 1) {
            spareFiles.discardSegment(remaining.removeFirst());
        }
        if (!remaining.isEmpty()) {
            remaining.getFirst().skipCoveredDamage(snapshotEntry);
        }
        List<Segment> valid = new ArrayList<>();
        while (!remaining.isEmpty()
                && (valid.isEmpty()
                        ? remaining.getFirst().getFirstIndex() <= snapshotIndex + 1
                        : remaining.getFirst().getFirstIndex()
                                == valid.getLast().getNextIndex())) {
            valid.add(remaining.removeFirst());
            valid.getLast().scanRecords(consumer);
        }
        for (Segment unreachable : remaining) {
            unreachable.close();
            quarantine.moveFile(
                    unreachable.getFile(), "entries before " + unreachable.getFirstIndex() + " are missing");
        }
        if (!valid.isEmpty()) {
            sealLastSegment(valid);
        }
        FileSync.syncPath(directory);
        return valid;
    }

    private void sealLastSegment(List<Segment> segments) throws IOException {
        Segment last = segments.getLast();
        if (last.hasLaterBatch()) {
            quarantine.copyFile(last.getFile(), "entry " + last.getNextIndex() + " is corrupt");
        }
        if (last.getNextIndex() == last.getFirstIndex()) {
            segments.removeLast().close();
            Files.delete(last.getFile());
        } else {
            last.truncateFrom(last.getNextIndex());
        }
    }

    private List<Segment> openSegments(long snapshotIndex) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(directory)) {
            if (!file.toString().endsWith(SpareFiles.SUFFIX)) {
                continue;
            }
            byte[] header;
            try (FileChannel channel = FileIo.openChannel(file)) {
                header = FileIo.readBytes(channel, 0, Segment.HEADER_BYTES);
            }
            Segment segment = Segment.openSegment(file, header);
            if (segment != null) {
                segments.add(segment);
            } else if (Arrays.equals(header, new byte[Segment.HEADER_BYTES])
                    && !Segment.hasLostHeader(file, snapshotIndex)) {
                spareFiles.adoptFile(file);
            } else {
                quarantine.moveFile(file, "its header is corrupt");
            }
        }
        segments.sort(Comparator.comparingLong(Segment::getFirstIndex));
        return segments;
    }
}
