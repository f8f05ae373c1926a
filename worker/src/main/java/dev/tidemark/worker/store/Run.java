package dev.tidemark.worker.store;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;

/**
 * An immutable file of sorted entries, mapped into memory. Any thread may read it while it holds a {@link
 * RunDirectory.Pin}.
 *
 * <pre>
 * file    = block* (key prefix:8, block offset:8)* bloom word:8* summary trailer
 * block   = entry* checksum:4
 * entry   = shared key length, key suffix length, key suffix, timestamp delta, value length + 1, value
 * trailer = metadata offset:8, summary length:4, format version:4, checksum:4 of all that follows the blocks
 * </pre>
 */
public final class Run {
    static final int FORMAT_VERSION = 2;
    static final Codec<Summary> SUMMARY_CODEC = Codec.of(Summary.class);

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final int INDEX_ENTRY_BYTES = 2 * Long.BYTES;
    private static final int TRAILER_BYTES = Long.BYTES + 3 * Integer.BYTES;

    private final long id;
    private final Path file;
    private final Arena arena;
    private final MemorySegment contents;
    private final long indexOffset;
    private final long bloomOffset;
    private final Summary summary;
    private final AtomicInteger ownerCount = new AtomicInteger();
    private volatile boolean synced;

    /**
     * The statistics of a run.
     *
     *  @param bloomWordCount 0 if the run has no Bloom filter
     */
    public record Summary(
            long entryCount, long tombstoneCount, int blockCount, int bloomWordCount, Bytes firstKey, Bytes lastKey) {}

    private Run(long id, Path file, Arena arena, MemorySegment contents) {
        this.id = id;
        this.file = file;
        this.arena = arena;
        this.contents = contents;
        long trailerOffset = contents.byteSize() - TRAILER_BYTES;
        checkIntegrity(trailerOffset >= 0, "the file is shorter than its trailer");
        indexOffset = contents.get(LONG, trailerOffset);
        checkIntegrity(indexOffset >= 0 && indexOffset <= trailerOffset, "the metadata offset is out of range");
        long checksumOffset = contents.byteSize() - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(
                contents.asSlice(indexOffset, checksumOffset - indexOffset).asByteBuffer());
        checkIntegrity((int) checksum.getValue() == contents.get(INT, checksumOffset), "the metadata checksum differs");
        int version = contents.get(INT, checksumOffset - Integer.BYTES);
        Verify.verify(
                version == FORMAT_VERSION, "%s has format version %s; expected %s", file, version, FORMAT_VERSION);
        int summaryLength = contents.get(INT, trailerOffset + Long.BYTES);
        summary = SUMMARY_CODEC.decode(
                contents.asSlice(trailerOffset - summaryLength, summaryLength).toArray(ValueLayout.JAVA_BYTE));
        bloomOffset = indexOffset + (long) summary.blockCount() * INDEX_ENTRY_BYTES;
    }

    /** Maps {@code file} and verifies its metadata. Each block is verified whenever it is read. */
    @SuppressWarnings("MustBeClosedChecker") // The run owns the arena, and closes it in unmap.
    static Run open(long id, Path file) {
        Arena arena = Arena.ofShared();
        Run run = null;
        try (FileChannel channel = FileChannel.open(file)) {
            run = new Run(id, file, arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
            return run;
        } catch (NoSuchFileException _) {
            throw new CorruptDataException(file, "the file is missing");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            if (run == null) {
                arena.close();
            }
        }
    }

    public long getId() {
        return id;
    }

    public long getByteCount() {
        return contents.byteSize();
    }

    public Summary getSummary() {
        return summary;
    }

    /** Reads every block, and throws {@link CorruptDataException} if one fails its checksum. */
    public void verifyBlocks() {
        byte[] buffer = Cursor.NO_BYTES;
        for (int block = 0; block < summary.blockCount(); block++) {
            buffer = readBlock(block, buffer);
        }
    }

    /** Makes the contents durable. Runs that no checkpoint ever lists are never forced to the disk. */
    public void sync() throws IOException {
        if (!synced) {
            RecordFile.syncPath(file);
            synced = true;
        }
    }

    /** Adds an owner, which must later pass the run to {@link RunDirectory#release}. */
    public Run retain() {
        ownerCount.incrementAndGet();
        return this;
    }

    /** Removes an owner and returns whether it was the last. */
    boolean removeOwner() {
        int remainingCount = ownerCount.decrementAndGet();
        Verify.verify(remainingCount >= 0, "%s was released more often than it was retained", file);
        return remainingCount == 0;
    }

    void unmap() {
        arena.close();
    }

    boolean mightContain(byte[] key, long keyHash) {
        byte[] firstKey = summary.firstKey().getArray();
        if (Keys.compare(key, key.length, firstKey, firstKey.length) < 0 || isAfterLastKey(key, key.length)) {
            return false;
        }
        if (summary.bloomWordCount() == 0) {
            return true;
        }
        long wordIndex = BloomFilter.getWordIndex(keyHash, summary.bloomWordCount());
        long mask = BloomFilter.getMask(keyHash);
        return (contents.get(LONG, bloomOffset + wordIndex * Long.BYTES) & mask) == mask;
    }

    boolean isAfterLastKey(byte[] key, int keyLength) {
        byte[] lastKey = summary.lastKey().getArray();
        return summary.blockCount() == 0 || Keys.compare(key, keyLength, lastKey, lastKey.length) > 0;
    }

    /** Returns {@link Keys#getPrefix} of the first key of {@code block}. */
    long getBlockPrefix(int block) {
        return contents.get(LONG, indexOffset + (long) block * INDEX_ENTRY_BYTES);
    }

    /** Returns the length of the entries of {@code block}. */
    int getBlockLength(int block) {
        return (int) (getBlockOffset(block + 1) - getBlockOffset(block)) - Integer.BYTES;
    }

    /** Copies the entries of {@code block} into {@code buffer} or a larger array, verifies them and returns the array. */
    byte[] readBlock(int block, byte[] buffer) {
        long offset = getBlockOffset(block);
        int length = getBlockLength(block);
        byte[] result = length <= buffer.length ? buffer : new byte[length + length / 8];
        MemorySegment.copy(contents, ValueLayout.JAVA_BYTE, offset, result, 0, length);
        checkIntegrity(
                Checksums.compute(result, 0, length) == contents.get(INT, offset + length), "a block checksum differs");
        return result;
    }

    private long getBlockOffset(int block) {
        return block == summary.blockCount()
                ? indexOffset
                : contents.get(LONG, indexOffset + (long) block * INDEX_ENTRY_BYTES + Long.BYTES);
    }

    private void checkIntegrity(boolean condition, String problem) {
        if (!condition) {
            throw new CorruptDataException(file, problem);
        }
    }
}
