package dev.tidemark.worker.store;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Checksums;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.FileSync;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Immutable sorted entries, in a mapped file or on the heap. Any thread may read it while it holds a {@link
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
    /** Version 3 added the filter of prefixes. */
    static final int FORMAT_VERSION = 3;

    static final Codec<Summary> SUMMARY_CODEC = Codec.of(Summary.class);

    private static final int MIN_FORMAT_VERSION = 2;
    private static final int TRAILER_BYTES = Long.BYTES + 3 * Integer.BYTES;

    /** The summary of every open run is on the heap, so it keeps only this much of a key. */
    private static final int MAX_SUMMARY_KEY_BYTES = 256;

    private final long id;
    private final Path file;
    private final RunContents contents;
    private final BlockIndex blockIndex;
    private final VerifiedWords metadata;
    private final int bloomStartIndex;
    // Copies from the summary, which save a look-up its cache misses.
    private final int bloomWordCount;
    private final int prefixWordCount;
    private final long firstKeyPrefix;
    private final long lastKeyPrefix;
    /** The prefix of a key that about seven eighths of the entries precede. */
    private final long lateKeyPrefix;

    private final Summary summary;
    private final AtomicInteger ownerCount = new AtomicInteger();
    private volatile boolean synced;

    /**
     * The statistics of a run.
     *
     * @param bloomWordCount the size of the Bloom filter if it holds whole keys, and otherwise 0
     * @param prefixWordCount its size if it holds each {@link ScanPrefix} instead, and otherwise 0
     */
    public record Summary(
            long entryCount,
            long tombstoneCount,
            int blockCount,
            int bloomWordCount,
            Bytes firstKey,
            Bytes lastKey,
            @Since(ClusterVersion.V0_5) int prefixWordCount) {
        private Summary truncateKeys() {
            return new Summary(
                    entryCount,
                    tombstoneCount,
                    blockCount,
                    bloomWordCount,
                    truncateKey(firstKey),
                    truncateKey(lastKey),
                    prefixWordCount);
        }

        private static Bytes truncateKey(Bytes key) {
            return Bytes.wrap(Arrays.copyOf(key.getArray(), Math.min(key.getLength(), MAX_SUMMARY_KEY_BYTES)));
        }
    }

    /** Takes ownership of {@code contents} and verifies its metadata. Each block and word of metadata is verified whenever it is read. */
    Run(long id, Path file, RunContents contents) {
        this.id = id;
        this.file = file;
        this.contents = contents;
        long trailerOffset = contents.getByteCount() - TRAILER_BYTES;
        checkIntegrity(trailerOffset >= 0, "the file is shorter than its trailer");
        long indexOffset = contents.getLong(trailerOffset, false);
        checkIntegrity(
                indexOffset >= Math.max(0, contents.getByteCount() - Integer.MAX_VALUE) && indexOffset <= trailerOffset,
                "the metadata offset is out of range");
        long checksumOffset = contents.getByteCount() - Integer.BYTES;
        metadata = new VerifiedWords(file, contents, indexOffset, (int) (trailerOffset - indexOffset) / Long.BYTES);
        LargeBlock verified = new LargeBlock(file, contents, indexOffset, (int) (checksumOffset - indexOffset));
        int trailerPosition = (int) (trailerOffset - indexOffset);
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES - Integer.BYTES);
        verified.copyBytes(trailerPosition, trailer.array(), 0, trailer.capacity());
        int version = trailer.getInt(Long.BYTES + Integer.BYTES);
        Verify.verify(
                version >= MIN_FORMAT_VERSION && version <= FORMAT_VERSION,
                "%s has format version %s; expected %s to %s",
                file,
                version,
                MIN_FORMAT_VERSION,
                FORMAT_VERSION);
        byte[] encodedSummary = new byte[trailer.getInt(Long.BYTES)];
        verified.copyBytes(trailerPosition - encodedSummary.length, encodedSummary, 0, encodedSummary.length);
        summary = SUMMARY_CODEC.decode(encodedSummary).truncateKeys();
        blockIndex = new BlockIndex(metadata, indexOffset, summary.blockCount());
        bloomStartIndex = summary.blockCount() * BlockIndex.ENTRY_WORD_COUNT;
        bloomWordCount = summary.bloomWordCount();
        prefixWordCount = summary.prefixWordCount();
        firstKeyPrefix = summary.blockCount() == 0 ? 0 : blockIndex.getPrefix(0);
        lateKeyPrefix =
                summary.blockCount() < 8 ? -1 : blockIndex.getPrefix(summary.blockCount() - summary.blockCount() / 8);
        lastKeyPrefix = Keys.getPrefix(
                summary.lastKey().getArray(), 0, summary.lastKey().getLength());
    }

    /** Maps {@code file}. */
    static Run open(long id, Path file) {
        return open(id, file, true);
    }

    /** Checks every block of the run in {@code file}, which need not be open, and makes it durable. */
    public static void verifyAndSync(long id, Path file, DiskSpace space) throws IOException {
        Run run = open(id, file, false);
        try {
            run.verifyBlocks();
            run.sync(space, () -> false);
        } finally {
            run.freeMemory();
        }
    }

    private static Run open(long id, Path file, boolean isShared) {
        RunContents contents;
        try {
            contents = RunContents.Mapped.mapFile(file, isShared);
        } catch (NoSuchFileException _) {
            throw new CorruptDataException(file, "the file is missing");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            return new Run(id, file, contents);
        } catch (InternalError fault) {
            contents.close();
            throw MappingFaults.createException(file, fault);
        } catch (RuntimeException e) {
            contents.close();
            throw e;
        }
    }

    /** Returns whether the run in {@code file}, which need not be open, has a key of more than {@code maxLength} bytes. */
    public static boolean containsLongerKey(Path file, int maxLength) {
        Run run = open(0, file);
        try {
            return new RunCursor(run).findLongerKey(maxLength);
        } finally {
            run.freeMemory();
        }
    }

    /** Throws {@link CorruptDataException} if any part of {@code file}, which need not be open, is damaged. */
    public static void verifyFile(Path file) {
        Run run = open(0, file);
        try {
            run.verifyBlocks();
        } finally {
            run.freeMemory();
        }
    }

    public long getId() {
        return id;
    }

    public long getByteCount() {
        return contents.getByteCount();
    }

    /** Returns whether reading it can neither wait for the disk nor find damage. */
    public boolean isOnHeap() {
        return contents instanceof RunContents.Heap;
    }

    public Summary getSummary() {
        return summary;
    }

    /** Reads every block, and throws {@link CorruptDataException} if one fails its checksum. */
    public void verifyBlocks() {
        byte[] buffer = Cursor.NO_BYTES;
        for (int block = 0; block < summary.blockCount(); block++) {
            buffer = readBlock(block, getBlockLength(block), buffer, true);
        }
    }

    /** Makes the contents durable. Runs that no checkpoint ever lists are never forced to the disk. See {@link RunContents#writeBack}. */
    public void sync(DiskSpace space, BooleanSupplier isPaced) throws IOException {
        if (!synced) {
            contents.writeBack(file, space, isPaced);
            try {
                FileSync.syncPath(file);
            } catch (NoSuchFileException _) {
                throw new CorruptDataException(file, "the file is missing");
            }
            synced = true;
        }
    }

    /** Adds an owner, which must later pass the run to {@link RunDirectory#releaseRuns}. */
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

    void freeMemory() {
        contents.close();
    }

    boolean mightContain(byte[] key, long keyHash) {
        if (Long.compareUnsigned(Keys.getPrefix(key, 0, key.length), firstKeyPrefix) < 0
                || isAfterLastKey(key, key.length)) {
            return false;
        }
        return mightContainHash(keyHash, bloomWordCount);
    }

    /** Returns true only if all keys of this run follow nearly all keys of {@code other}. */
    boolean ascendsFrom(Run other) {
        return Long.compareUnsigned(firstKeyPrefix, other.lateKeyPrefix) > 0;
    }

    boolean mightContainPrefix(ScanPrefix prefix) {
        return mightContainHash(prefix.hash(), prefixWordCount);
    }

    FilterBuilder.Kind getFilterKind() {
        if (prefixWordCount > 0) {
            return FilterBuilder.Kind.PREFIXES;
        }
        return bloomWordCount > 0 ? FilterBuilder.Kind.KEYS : FilterBuilder.Kind.NONE;
    }

    /** Returns true for every key if the run is empty. It may return false for a key that starts like a long last key. */
    boolean isAfterLastKey(byte[] key, int keyLength) {
        int comparison = Long.compareUnsigned(Keys.getPrefix(key, 0, keyLength), lastKeyPrefix);
        if (comparison != 0) {
            return comparison > 0;
        }
        byte[] lastKey = summary.lastKey().getArray();
        return summary.blockCount() == 0
                || Keys.compare(key, Math.min(keyLength, MAX_SUMMARY_KEY_BYTES), lastKey, lastKey.length) > 0;
    }

    BlockIndex getBlockIndex() {
        return blockIndex;
    }

    /** Returns the length of the entries of {@code block}. */
    int getBlockLength(int block) {
        return (int) (blockIndex.getOffset(block + 1) - blockIndex.getOffset(block)) - Integer.BYTES;
    }

    /** Copies the {@code length} bytes of entries of {@code block} into {@code buffer} or a larger array, verifies them and returns the array. */
    byte[] readBlock(int block, int length, byte[] buffer, boolean isScan) {
        long offset = blockIndex.getOffset(block);
        byte[] result =
                length + Integer.BYTES <= buffer.length ? buffer : new byte[length + length / 8 + Integer.BYTES];
        // A failed copy must not leave an earlier block that is valid.
        ByteBuffer.wrap(result).putInt(length, 0);
        try {
            contents.copyBytes(offset, result, length + Integer.BYTES, isScan);
            checkIntegrity(
                    Checksums.compute(result, 0, length)
                            == ByteBuffer.wrap(result).getInt(length),
                    "a block checksum differs");
        } catch (InternalError fault) {
            throw MappingFaults.createException(file, fault);
        }
        return result;
    }

    /** Verifies the entries of {@code block} and returns them without a copy. */
    LargeBlock mapBlock(int block) {
        return new LargeBlock(file, contents, blockIndex.getOffset(block), getBlockLength(block));
    }

    private boolean mightContainHash(long hash, int wordCount) {
        long mask = BloomFilter.getMask(hash);
        return wordCount == 0
                || (metadata.getWord(bloomStartIndex + BloomFilter.getWordIndex(hash, wordCount)) & mask) == mask;
    }

    private void checkIntegrity(boolean condition, String problem) {
        if (!condition) {
            MappingFaults.throwPendingError();
            throw new CorruptDataException(file, problem);
        }
    }
}
