package dev.tidemark.dataflow.sort;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** A temporary file of blocks. It is unlinked when it is opened, so it cannot outlive the process. Any thread may use it. */
final class SpillFile implements AutoCloseable {
    private static final int MAX_TRANSFER_BYTES = 1 << 20;
    private static final long MAX_FILE_BYTES = 32L << 30;

    private final FileChannel channel;
    private final AtomicLong sizeBytes = new AtomicLong();

    SpillFile() {
        try {
            channel = FileChannel.open(
                    Files.createTempFile("tidemark-spill", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createFailure(e);
        }
    }

    /** Appends {@code block}, and returns a function that reads it back. */
    Supplier<byte[]> writeBlock(byte[] block) {
        int length = block.length;
        long offset = sizeBytes.getAndAdd(length);
        if (offset + length > MAX_FILE_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a sort, join, aggregate or result needs more than " + (MAX_FILE_BYTES >> 30) + " GiB of disk");
        }
        try {
            ByteBuffer buffer = ByteBuffer.wrap(block);
            while (buffer.hasRemaining()) {
                buffer.position(buffer.position() + channel.write(sliceTransfer(buffer), offset + buffer.position()));
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
        int checksum = computeChecksum(block);
        return () -> readBlock(offset, length, checksum);
    }

    /** A channel copies each transfer through a direct buffer, which its thread then keeps. */
    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }

    private byte[] readBlock(long offset, int length, int checksum) {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try {
            int readCount = 0;
            while (buffer.hasRemaining() && readCount >= 0) {
                readCount = channel.read(sliceTransfer(buffer), offset + buffer.position());
                buffer.position(buffer.position() + Math.max(0, readCount));
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
        if (buffer.hasRemaining() || computeChecksum(buffer.array()) != checksum) {
            throw new SqlException(SqlState.DATA_CORRUPTED, "checksum mismatch in the temporary file of a statement");
        }
        return buffer.array();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static SqlException createFailure(IOException cause) {
        return new SqlException(
                SqlState.INSUFFICIENT_RESOURCES, "cannot use the temporary file of a statement: " + cause);
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw createFailure(e);
        }
    }
}
