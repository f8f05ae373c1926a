package dev.tidemark.log.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive entries: a frame with the first index and a salt, then one {@link RecordHeader} and payload
 * per entry. The file's name means nothing, so starting a segment in a spare file changes no file system metadata. One
 * thread at a time modifies a segment, and any thread may read.
 */
final class Segment implements Closeable {
    static final int HEADER_BYTES = FileIo.FRAME_HEADER_BYTES + 2 * Long.BYTES;

    private final Path file;
    private final FileChannel channel;
    private final long salt;

    /** Only recovery changes it, before another thread can see this segment. */
    private long firstIndex;

    /** The position of each durable record, followed by the end of the last one. Guarded by itself. */
    private final LongArrayList positions = LongArrayList.of(HEADER_BYTES);

    /** The size of the file when it was opened. */
    private final long allocatedBytes;

    private long writePosition;

    /** Runs each write of a segment. */
    interface WriteRunner {
        /** {@code growthBytes} is at least what {@code write} adds to the file, and 0 if it adds nothing. */
        void runWrite(long growthBytes, LogSpace.FileWrite<?> write) throws IOException;
    }

    private record Record(long position, RecordHeader header, StoredEntry entry) {}

    private Segment(Path file, long firstIndex, long salt) throws IOException {
        this.file = file;
        this.channel = FileIo.openChannel(file);
        this.firstIndex = firstIndex;
        this.salt = salt;
        allocatedBytes = channel.size();
    }

    /** Starts a segment in {@code file}. Its header becomes durable with its first batch. */
    static Segment createSegment(Path file, long firstIndex, WriteRunner runner) throws IOException {
        Segment segment =
                new Segment(file, firstIndex, ThreadLocalRandom.current().nextLong() | 1);
        byte[] body = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(firstIndex)
                .putLong(segment.salt)
                .array();
        segment.writeRemaining(FileIo.encodeFrame(body), runner);
        return segment;
    }

    /** Opens {@code file} without reading its records. Returns null if {@code header} is damaged. */
    static @Nullable Segment openSegment(Path file, byte[] header) throws IOException {
        byte[] body = FileIo.decodeFrame(header, file);
        if (body == null) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(body);
        return new Segment(file, fields.getLong(), fields.getLong());
    }

    /**
     * Returns whether {@code file}, whose header is zero, has lost that header: it holds an entry above {@code snapshotIndex} that
     * starts a batch after the first. A spare holds only entries that a snapshot covers, and a crash can tear the first batch.
     */
    static boolean hasLostHeader(Path file, long snapshotIndex) throws IOException {
        try (FileChannel channel = FileIo.openChannel(file)) {
            long fileBytes = channel.size();
            for (long start = HEADER_BYTES; start < fileBytes; ) {
                int length = (int) Math.min(FileIo.TRANSFER_BYTES, fileBytes - start);
                ByteBuffer window = ByteBuffer.wrap(FileIo.readBytes(channel, start, length + RecordHeader.BYTES));
                int offset = 0;
                while (offset < length) {
                    Record record = RecordHeader.isPlausible(window, offset)
                            ? readRecord(channel, window.getLong(offset), start + offset, fileBytes)
                            : null;
                    if (record != null
                            && start + offset > HEADER_BYTES
                            && record.header().startsBatch()
                            && record.entry().index() > snapshotIndex) {
                        return true;
                    }
                    // A payload is skipped, because a client's data may look like a record.
                    offset += record == null
                            ? 1
                            : RecordHeader.BYTES + record.header().payloadBytes();
                }
                start += offset;
            }
            return false;
        }
    }

    Path getFile() {
        return file;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getNextIndex() {
        synchronized (positions) {
            return firstIndex + positions.size() - 1;
        }
    }

    long getSizeBytes() {
        synchronized (positions) {
            return positions.topLong();
        }
    }

    /**
     * Makes this segment start at the last entry of the snapshot, or at the next, if an earlier record is invalid. That entry must have
     * the snapshot's term, which proves that the later ones continue the snapshot. It must precede {@link #scanRecords}.
     */
    void skipCoveredDamage(EntryId snapshotEntry) throws IOException {
        long fileBytes = channel.size();
        long position = HEADER_BYTES;
        for (long index = firstIndex; index <= snapshotEntry.index(); index++) {
            Record record = readRecord(position, fileBytes);
            if (record == null || record.entry().index() != index) {
                Record next = findRecord(position, header -> header.index() >= snapshotEntry.index());
                if (next != null
                        && next.header().index() <= snapshotEntry.index() + 1
                        && next.header().term() == snapshotEntry.term()) {
                    firstIndex = next.header().index();
                    synchronized (positions) {
                        positions.set(0, next.position());
                    }
                }
                return;
            }
            position += RecordHeader.BYTES + record.header().payloadBytes();
        }
    }

    /** Reads and verifies records up to the first invalid one. */
    void scanRecords(Consumer<StoredEntry> consumer) throws IOException {
        long fileBytes = channel.size();
        while (true) {
            Record record = readRecord(getSizeBytes(), fileBytes);
            if (record == null || record.entry().index() != getNextIndex()) {
                return;
            }
            addPosition(record.entry());
            consumer.accept(record.entry());
        }
    }

    /**
     * Returns whether a later batch follows the invalid record at which the scan stopped. That record was then durable
     * once, so it is corrupt, and not torn by a crash.
     */
    boolean hasLaterBatch() throws IOException {
        return findRecord(getSizeBytes(), RecordHeader::startsBatch) != null;
    }

    /** Returns the first valid record from {@code startPosition} on whose header passes {@code filter}, or null. */
    private @Nullable Record findRecord(long startPosition, Predicate<RecordHeader> filter) throws IOException {
        long fileBytes = channel.size();
        for (long start = startPosition; start < fileBytes; start += FileIo.TRANSFER_BYTES) {
            int length = (int) Math.min(FileIo.TRANSFER_BYTES, fileBytes - start);
            ByteBuffer window = ByteBuffer.wrap(FileIo.readBytes(channel, start, length + Long.BYTES));
            for (int offset = 0; offset < length; offset++) {
                Record record = window.getLong(offset) == salt ? readRecord(start + offset, fileBytes) : null;
                if (record != null && filter.test(record.header())) {
                    return record;
                }
            }
        }
        return null;
    }

    /** Writes {@code entries} through {@code buffer} and makes them durable with one fdatasync. */
    void appendBatch(List<StoredEntry> entries, ByteBuffer buffer, WriteRunner runner) throws IOException {
        writePosition = getSizeBytes();
        buffer.clear();
        for (int offset = 0; offset < entries.size(); offset++) {
            StoredEntry entry = entries.get(offset);
            writeBuffered(RecordHeader.encodeHeader(salt, entry, offset == 0), buffer, runner);
            writeBuffered(entry.payload(), buffer, runner);
        }
        flushBuffer(buffer, runner);
        channel.force(false);
        entries.forEach(this::addPosition);
    }

    /** Returns the entry at {@code index}, or null if this segment does not hold it or has been discarded. */
    @Nullable
    StoredEntry readEntry(long index) throws IOException {
        long position;
        long endPosition;
        synchronized (positions) {
            if (index >= getNextIndex()) {
                return null;
            }
            position = positions.getLong((int) (index - firstIndex));
            endPosition = positions.getLong((int) (index - firstIndex) + 1);
        }
        Record record;
        try {
            record = readRecord(position, endPosition);
        } catch (ClosedChannelException discarded) {
            return null;
        }
        if (record == null && index < getNextIndex()) {
            throw new IOException("entry " + index + " at offset " + position + " of " + file + " is corrupt");
        }
        return record == null ? null : record.entry();
    }

    /** Durably removes everything from {@code nextIndex} on. The file must not be appended to afterwards. */
    void truncateFrom(long nextIndex) throws IOException {
        synchronized (positions) {
            positions.size((int) (nextIndex - firstIndex) + 1);
        }
        channel.truncate(getSizeBytes());
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void addPosition(StoredEntry entry) {
        synchronized (positions) {
            positions.add(positions.topLong() + RecordHeader.BYTES + entry.payload().length);
        }
    }

    private @Nullable Record readRecord(long position, long endPosition) throws IOException {
        return readRecord(channel, salt, position, endPosition);
    }

    private static @Nullable Record readRecord(FileChannel channel, long salt, long position, long endPosition)
            throws IOException {
        byte[] headerBytes = FileIo.readBytes(channel, position, RecordHeader.BYTES);
        RecordHeader header = RecordHeader.decodeHeader(headerBytes);
        long payloadPosition = position + RecordHeader.BYTES;
        if (header.salt() != salt
                || header.payloadBytes() < 0
                || header.payloadBytes() > endPosition - payloadPosition) {
            return null;
        }
        byte[] payload = FileIo.readBytes(channel, payloadPosition, header.payloadBytes());
        if (header.checksum() != RecordHeader.computeChecksum(headerBytes, payload)) {
            return null;
        }
        return new Record(
                position, header, new StoredEntry(header.term(), header.index(), header.isMembership(), payload));
    }

    private void writeBuffered(byte[] bytes, ByteBuffer buffer, WriteRunner runner) throws IOException {
        for (int offset = 0; offset < bytes.length; ) {
            if (!buffer.hasRemaining()) {
                flushBuffer(buffer, runner);
            }
            int count = Math.min(buffer.remaining(), bytes.length - offset);
            buffer.put(bytes, offset, count);
            offset += count;
        }
    }

    private void flushBuffer(ByteBuffer buffer, WriteRunner runner) throws IOException {
        writeRemaining(buffer.flip(), runner);
        buffer.clear();
    }

    /** A write that fails does not advance {@code source}, so it can be repeated. */
    private void writeRemaining(ByteBuffer source, WriteRunner runner) throws IOException {
        long endPosition = writePosition + source.remaining();
        while (source.hasRemaining()) {
            runner.runWrite(
                    Math.clamp(endPosition - allocatedBytes, 0, source.remaining()),
                    () -> channel.write(source, endPosition - source.remaining()));
        }
        writePosition = endPosition;
    }
}
