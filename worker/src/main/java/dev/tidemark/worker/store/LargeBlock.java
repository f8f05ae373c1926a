package dev.tidemark.worker.store;

import dev.tidemark.core.Checksums;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checksummed bytes of a {@link Run} that are too many to copy at once. They stay in the file, which can change after they were verified, so
 * each chunk is verified again when it is copied. Not thread-safe.
 */
final class LargeBlock {
    private static final int CHUNK_BYTES = 8 << 10;

    private final Path file;
    private final RunContents contents;
    private final long offset;
    private final int length;
    private final int[] chunkChecksums;
    private final byte[] chunk;
    private int chunkIndex = -1;

    /** Verifies the {@code length} bytes at {@code offset} against the checksum that follows them. */
    LargeBlock(Path file, RunContents contents, long offset, int length) {
        this.file = file;
        this.contents = contents;
        this.offset = offset;
        this.length = length;
        chunk = new byte[Math.clamp(length, Integer.BYTES, CHUNK_BYTES)];
        chunkChecksums = new int[Math.ceilDiv(length, CHUNK_BYTES)];
        CRC32C checksum = new CRC32C();
        for (int index = 0; index < chunkChecksums.length; index++) {
            int chunkLength = copyChunk(index);
            checksum.update(chunk, 0, chunkLength);
            chunkChecksums[index] = Checksums.compute(chunk, 0, chunkLength);
        }
        copyFromFile(offset + length, Integer.BYTES);
        checkChecksum((int) checksum.getValue(), ByteBuffer.wrap(chunk).getInt());
    }

    int getLength() {
        return length;
    }

    /** Copies the {@code byteCount} bytes at {@code position} in this block to {@code target}. */
    void copyBytes(int position, byte[] target, int targetOffset, int byteCount) {
        int copiedCount = 0;
        while (copiedCount < byteCount) {
            loadChunk((position + copiedCount) / CHUNK_BYTES);
            int chunkOffset = (position + copiedCount) % CHUNK_BYTES;
            int count = Math.min(byteCount - copiedCount, CHUNK_BYTES - chunkOffset);
            System.arraycopy(chunk, chunkOffset, target, targetOffset + copiedCount, count);
            copiedCount += count;
        }
    }

    private void loadChunk(int index) {
        if (index != chunkIndex) {
            chunkIndex = -1;
            checkChecksum(Checksums.compute(chunk, 0, copyChunk(index)), chunkChecksums[index]);
            chunkIndex = index;
        }
    }

    /** Returns the length of the chunk. */
    private int copyChunk(int index) {
        int chunkLength = Math.min(CHUNK_BYTES, length - index * CHUNK_BYTES);
        copyFromFile(offset + (long) index * CHUNK_BYTES, chunkLength);
        return chunkLength;
    }

    /** A failed copy leaves the previous chunk, which can have the same checksum, so this always checks for a fault. */
    private void copyFromFile(long fileOffset, int byteCount) {
        try {
            contents.copyBytes(fileOffset, chunk, byteCount, true);
            MappingFaults.throwPendingError();
        } catch (InternalError fault) {
            throw MappingFaults.createException(file, fault);
        }
    }

    private void checkChecksum(int actual, int expected) {
        if (actual != expected) {
            throw new CorruptDataException(
                    file, "the checksum of %d bytes at offset %d differs".formatted(length, offset));
        }
    }
}
