package dev.tidemark.dataflow.sort;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.ByteReader;
import dev.tidemark.core.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** A temporary file of sorted runs. It is unlinked when it is opened, so it cannot outlive the process. */
final class SpillFile implements AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 15;
    private static final long MAX_FILE_BYTES = 32L << 30;

    private final FileChannel channel;
    private long sizeBytes;

    private record Block(long offset, int length, int checksum) {}

    SpillFile() {
        try {
            channel = FileChannel.open(
                    Files.createTempFile("tidemark-sort", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createFailure(e);
        }
    }

    /** Appends {@code entries}, and returns an iterator that reads them back one block at a time. */
    Iterator<SortEntry> writeRun(List<SortEntry> entries) {
        List<Block> blocks = new ArrayList<>();
        ByteWriter writer = new ByteWriter(2 * BLOCK_BYTES);
        for (SortEntry entry : entries) {
            writer.writeBytes(entry.key());
            writer.writeBytes(entry.row());
            writer.writeSigned(entry.diff());
            if (writer.getLength() >= BLOCK_BYTES) {
                blocks.add(writeBlock(writer));
            }
        }
        blocks.add(writeBlock(writer));
        return Iterators.concat(Iterators.transform(blocks.iterator(), this::readBlock));
    }

    private Block writeBlock(ByteWriter writer) {
        Block block = new Block(sizeBytes, writer.getLength(), computeChecksum(writer.getArray(), writer.getLength()));
        sizeBytes += block.length();
        if (sizeBytes > MAX_FILE_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "sort needs more than " + (MAX_FILE_BYTES >> 30) + " GiB of disk");
        }
        try {
            ByteBuffer buffer = ByteBuffer.wrap(writer.getArray(), 0, block.length());
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
        writer.reset();
        return block;
    }

    private Iterator<SortEntry> readBlock(Block block) {
        ByteBuffer buffer = ByteBuffer.allocate(block.length());
        try {
            int readCount = 0;
            while (buffer.hasRemaining() && readCount >= 0) {
                readCount = channel.read(buffer, block.offset() + buffer.position());
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
        if (computeChecksum(buffer.array(), buffer.position()) != block.checksum()) {
            throw new SqlException(SqlState.DATA_CORRUPTED, "checksum mismatch in the temporary file of a sort");
        }
        List<SortEntry> entries = new ArrayList<>();
        ByteReader reader = new ByteReader(buffer.array());
        while (reader.hasRemaining()) {
            entries.add(new SortEntry(reader.readBytes(), reader.readBytes(), reader.readSigned()));
        }
        return entries.iterator();
    }

    private static int computeChecksum(byte[] bytes, int length) {
        return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
    }

    private static SqlException createFailure(IOException cause) {
        return new SqlException(SqlState.INSUFFICIENT_RESOURCES, "cannot use the temporary file of a sort: " + cause);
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
