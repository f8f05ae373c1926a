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
    private static final int HASH_BATCH_SIZE = 256;

    private final RunDirectory directory;
    private final long id;
    private final ByteWriter buffer = new ByteWriter(16 * BLOCK_BYTES);
    private final ByteWriter metadata = new ByteWriter(BLOCK_BYTES);
    private final long[] bloomWords;
    private final KeyBuffer previousKey = new KeyBuffer();
    private final long[] pendingHashes = new long[HASH_BATCH_SIZE];
    /** Null while all output fits the buffer. */
    private @Nullable FileChannel channel;

    private boolean isFinished;
    private int pendingHashCount;
    private Bytes firstKey = Bytes.EMPTY;
    private long previousTimestamp;
    private long writtenBytes;
    private int blockStart;
    private int blockEntryCount;
    private int blockCount;
    private long entryCount;
    private long tombstoneCount;

    /** Creates a writer whose Bloom filter is sized for {@code bloomKeyCount} keys; 0 omits the filter. */
    RunWriter(RunDirectory directory, long bloomKeyCount) {
        this.directory = directory;
        this.id = directory.allocateId();
        this.bloomWords = new long[BloomFilter.getWordCount(bloomKeyCount)];
    }

    /** Appends the key and value of {@code entry} with {@code timestamp}. */
    void append(Cursor entry, long timestamp) {
        int sharedLength =
                Keys.findMismatch(previousKey.array, 0, entry.key, 0, Math.min(previousKey.length, entry.keyLength));
        boolean isNewKey = entryCount == 0 || sharedLength < entry.keyLength;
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
        if (isNewKey) {
            addKey(entry);
        }
        tombstoneCount += entry.isTombstone() ? 1 : 0;
        previousTimestamp = timestamp;
        entryCount++;
        if (++blockEntryCount == MAX_BLOCK_ENTRY_COUNT || buffer.getLength() - blockStart >= BLOCK_BYTES) {
            finishBlock();
        }
    }

    /** Counts the last entry, a delta that only retracts its key, as a tombstone. */
    void countRetraction() {
        tombstoneCount++;
    }

    boolean endsWithKey(Cursor entry) {
        return entryCount > 0 && previousKey.matchesKey(entry);
    }

    /** Completes the run, which the caller owns. */
    Run finish() {
        if (buffer.getLength() > blockStart) {
            finishBlock();
        }
        addPendingHashes();
        for (long word : bloomWords) {
            metadata.writeFixedLong(word);
        }
        Bytes lastKey = Bytes.wrap(previousKey.toByteArray());
        byte[] summary = Run.SUMMARY_CODEC.encode(
                new Run.Summary(entryCount, tombstoneCount, blockCount, bloomWords.length, firstKey, lastKey));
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
        writeBuffer(buffer);
        writeBuffer(metadata);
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

    private void addKey(Cursor entry) {
        previousKey.copyFrom(entry);
        if (bloomWords.length > 0) {
            pendingHashes[pendingHashCount++] = Keys.getHash(entry.key, entry.keyLength);
            if (pendingHashCount == pendingHashes.length) {
                addPendingHashes();
            }
        }
    }

    /** Each key misses the processor's caches in a large filter. In a loop of their own those misses overlap. */
    private void addPendingHashes() {
        for (int index = 0; index < pendingHashCount; index++) {
            long keyHash = pendingHashes[index];
            bloomWords[BloomFilter.getWordIndex(keyHash, bloomWords.length)] |= BloomFilter.getMask(keyHash);
        }
        pendingHashCount = 0;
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
        if (buffer.getLength() >= WRITE_BYTES) {
            directory.checkOpen();
            writeBuffer(buffer);
        }
        blockStart = buffer.getLength();
    }

    private void writeBuffer(ByteWriter source) {
        try {
            directory.getSpace().runWrite(directory.getFile(id), source.getLength(), () -> appendToFile(source));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        writtenBytes += source.getLength();
        source.reset();
    }

    private void appendToFile(ByteWriter source) throws IOException {
        if (channel == null) {
            channel = FileChannel.open(directory.getFile(id), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        }
        // The channel stages each write in a cached direct buffer of the same size, so writes are bounded.
        for (int offset = 0; offset < source.getLength(); ) {
            int length = Math.min(WRITE_BYTES, source.getLength() - offset);
            offset += channel.write(ByteBuffer.wrap(source.getArray(), offset, length));
        }
    }
}
