package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Run} from entries in cursor order. Not thread-safe. */
final class RunWriter implements AutoCloseable {
    /** A point read copies, verifies and decodes one block, so blocks are small. The index costs 16 bytes for each. */
    private static final int BLOCK_BYTES = 768;

    /** Index entries are so short that a seek would otherwise spend most of its time decoding them. */
    private static final int MAX_BLOCK_ENTRY_COUNT = 32;

    private static final int WRITE_BYTES = 256 << 10;

    /**
     * Linux caches an aligned write of this size as one huge page, and maps it as one, so a look-up misses the TLB far less often. A file
     * is written in these once it has that size, which keeps the buffers of small runs small.
     */
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    private final RunDirectory directory;
    private final long id;
    private final ByteWriter buffer = new ByteWriter(16 * BLOCK_BYTES);
    private final ByteWriter metadata = new ByteWriter(BLOCK_BYTES);
    private final FilterBuilder filter;
    private final KeyBuffer previousKey = new KeyBuffer();
    /** Null while all output fits the buffer. */
    private @Nullable FileChannel channel;

    private boolean isFinished;
    private Bytes firstKey = Bytes.EMPTY;
    private long previousTimestamp;
    private long writtenBytes;
    private int blockStart;
    private int blockEntryCount;
    private int blockCount;
    private long entryCount;
    private long tombstoneCount;

    RunWriter(RunDirectory directory, FilterBuilder filter) {
        this.directory = directory;
        this.id = directory.allocateId();
        this.filter = filter;
    }

    /** Appends the key and value of {@code entry} with {@code timestamp}. */
    void append(Cursor entry, long timestamp) {
        appendEntry(entry, timestamp, false);
    }

    /** Like {@link #append}, but returns false instead if the run ends with the key of {@code entry}. */
    boolean tryAppendNewKey(Cursor entry, long timestamp) {
        return appendEntry(entry, timestamp, true);
    }

    private boolean appendEntry(Cursor entry, long timestamp, boolean requiresNewKey) {
        int sharedLength =
                Keys.findMismatch(previousKey.array, 0, entry.key, 0, Math.min(previousKey.length, entry.keyLength));
        boolean isNewKey = entryCount == 0 || sharedLength < entry.keyLength;
        if (requiresNewKey && !isNewKey) {
            return false;
        }
        if (isNewKey) {
            filter.addKey(entry, sharedLength);
            previousKey.copyFrom(entry);
        }
        if (buffer.getLength() == blockStart) {
            startBlock(entry);
            sharedLength = 0;
        }
        buffer.writeUnsigned(sharedLength);
        buffer.writeUnsigned(entry.keyLength - sharedLength);
        buffer.writeRaw(entry.key, sharedLength, entry.keyLength - sharedLength);
        buffer.writeSigned(timestamp - previousTimestamp);
        buffer.writeUnsigned(entry.valueLength + 1);
        if (entry.valueLength > 0) {
            entry.writeValue(buffer);
        }
        tombstoneCount += entry.isTombstone() ? 1 : 0;
        previousTimestamp = timestamp;
        entryCount++;
        if (++blockEntryCount == MAX_BLOCK_ENTRY_COUNT || buffer.getLength() - blockStart >= BLOCK_BYTES) {
            finishBlock();
        }
        return true;
    }

    /** Counts the last entry, a delta that only retracts its key, as a tombstone. */
    void countRetraction() {
        tombstoneCount++;
    }

    /** Completes the run, which the caller owns. */
    Run finish() {
        if (buffer.getLength() > blockStart) {
            finishBlock();
        }
        filter.writeWords(metadata);
        Bytes lastKey = Bytes.wrap(previousKey.toByteArray());
        byte[] summary = Run.SUMMARY_CODEC.encode(new Run.Summary(
                entryCount,
                tombstoneCount,
                blockCount,
                filter.getWordCount(FilterBuilder.Kind.KEYS),
                firstKey,
                lastKey,
                filter.getWordCount(FilterBuilder.Kind.PREFIXES)));
        metadata.writeRaw(summary, 0, summary.length);
        metadata.writeFixedLong(writtenBytes + buffer.getLength());
        metadata.writeFixedInt(summary.length);
        metadata.writeFixedInt(Run.FORMAT_VERSION);
        metadata.writeFixedInt(Checksums.compute(metadata.getArray(), 0, metadata.getLength()));
        if (channel == null && buffer.getLength() + metadata.getLength() <= WRITE_BYTES) {
            buffer.writeRaw(metadata.getArray(), 0, metadata.getLength());
            metadata.reset();
            Run run = directory.tryCreateHeapRun(id, buffer);
            if (run != null) {
                return run;
            }
        }
        for (int offset = 0; offset < metadata.getLength(); offset += WRITE_BYTES) {
            buffer.writeRaw(metadata.getArray(), offset, Math.min(WRITE_BYTES, metadata.getLength() - offset));
            writeAlignedBytes();
        }
        writeBytes(0, buffer.getLength());
        isFinished = true;
        return directory.openRun(id);
    }

    /** Deletes the file of an unfinished run. */
    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
                if (!isFinished) {
                    Files.deleteIfExists(directory.getFile(id));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startBlock(Cursor entry) {
        if (blockCount++ == 0) {
            firstKey = Bytes.wrap(entry.copyKey());
        }
        metadata.writeFixedLong(Keys.getPrefix(entry.key, 0, entry.keyLength));
        metadata.writeFixedLong(writtenBytes + blockStart);
        previousTimestamp = 0;
        blockEntryCount = 0;
    }

    private void finishBlock() {
        buffer.writeFixedInt(Checksums.compute(buffer.getArray(), blockStart, buffer.getLength() - blockStart));
        writeAlignedBytes();
        blockStart = buffer.getLength();
        if (blockCount % Throttle.BLOCKS_PER_CHECK == 0) {
            Throttle.pauseIfDue();
        }
    }

    /** Writes the start of the buffer in whole units, and keeps the rest. The channel stages each in a cached direct buffer of its size. */
    private void writeAlignedBytes() {
        int offset = 0;
        for (int length = getWriteUnit(); buffer.getLength() - offset >= length; length = getWriteUnit()) {
            directory.checkOpen();
            writeBytes(offset, length);
            offset += length;
        }
        if (offset > 0) {
            int remainingLength = buffer.getLength() - offset;
            buffer.reset();
            buffer.writeRaw(buffer.getArray(), offset, remainingLength);
        }
    }

    private int getWriteUnit() {
        return writtenBytes < HUGE_PAGE_BYTES ? WRITE_BYTES : HUGE_PAGE_BYTES;
    }

    private void writeBytes(int offset, int length) {
        try {
            directory.getSpace().runWrite(directory.getFile(id), length, () -> appendToFile(offset, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        writtenBytes += length;
    }

    private void appendToFile(int offset, int length) throws IOException {
        if (channel == null) {
            channel = FileChannel.open(directory.getFile(id), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        }
        for (ByteBuffer source = ByteBuffer.wrap(buffer.getArray(), offset, length); source.hasRemaining(); ) {
            channel.write(source);
        }
    }
}
