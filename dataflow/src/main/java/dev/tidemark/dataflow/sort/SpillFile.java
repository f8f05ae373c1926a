package dev.tidemark.dataflow.sort;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.disk.Watermarks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A temporary file of blocks. It is unlinked when it is opened, so it cannot outlive the process. Any thread may use it. */
final class SpillFile implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillFile.class);
    private static final int MAX_TRANSFER_BYTES = 1 << 20;
    private static final long MAX_FILE_BYTES = 32L << 30;

    private final FileChannel channel;
    private final Volume volume = Volume.ofFileSystem(Path.of(System.getProperty("java.io.tmpdir")));
    /** The file system may also hold the node's data. */
    private final Watermarks watermarks = volume.getWatermarks();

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
        if (volume.getFreeBytes() - length < watermarks.getSpillBytes(offset + length)) {
            throw SqlError.of(SqlState.DISK_FULL, "not enough disk space for the temporary file of a statement")
                    .withHint("Free space in the gateway's java.io.tmpdir, or sort, join or return fewer rows.")
                    .toException();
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
            LOGGER.warn(
                    "corrupt block of {} bytes at offset {} of the temporary file of a statement",
                    length,
                    offset,
                    new IOException(buffer.hasRemaining() ? "unexpected end of file" : "checksum mismatch"));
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
        // A statement that ends early closes the file while its sorts still run.
        if (!(cause instanceof ClosedChannelException)) {
            LOGGER.warn("cannot use the temporary file of a statement", cause);
        }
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
