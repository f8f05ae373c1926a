package dev.tidemark.log.store;

import dev.tidemark.core.Checksums;
import dev.tidemark.core.FailStop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Positional file I/O that completes short transfers, and the checksummed frame that all log files share. */
final class FileIo {
    static final int FORMAT_VERSION = 1;

    /** Bounds the temporary direct buffer that the JDK caches per thread for transfers of heap buffers. */
    static final int TRANSFER_BYTES = 1 << 20;

    /** A frame is a CRC32C of the rest, the format version, the body's length and the body. */
    static final int FRAME_HEADER_BYTES = 3 * Integer.BYTES;

    private FileIo() {}

    static FileChannel openChannel(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    /** Reads {@code length} bytes at {@code position}. Bytes past the end of the file read as zeros. */
    static byte[] readBytes(FileChannel channel, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        int offset = 0;
        while (offset < length) {
            int count = channel.read(
                    ByteBuffer.wrap(bytes, offset, Math.min(TRANSFER_BYTES, length - offset)), position + offset);
            if (count < 0) {
                break;
            }
            offset += count;
        }
        return bytes;
    }

    /** Returns the position after the last byte. */
    static long writeFully(FileChannel channel, ByteBuffer source, long position) throws IOException {
        long next = position;
        while (source.hasRemaining()) {
            next += channel.write(source, next);
        }
        return next;
    }

    static ByteBuffer encodeFrame(byte[] body) {
        ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + body.length);
        frame.putInt(0).putInt(FORMAT_VERSION).putInt(body.length).put(body);
        return frame.putInt(0, computeFrameChecksum(frame.array(), body.length)).flip();
    }

    /**
     * Returns the body of the frame at the start of {@code bytes}, or null if the frame is damaged.
     *
     * @throws IOException if the frame is intact and has another format version, which must not be treated as damage
     */
    static byte @Nullable [] decodeFrame(byte[] bytes, Path file) throws IOException {
        if (bytes.length < FRAME_HEADER_BYTES) {
            return null;
        }
        ByteBuffer frame = ByteBuffer.wrap(bytes);
        int checksum = frame.getInt();
        int version = frame.getInt();
        int length = frame.getInt();
        if (length < 0 || length > frame.remaining() || checksum != computeFrameChecksum(bytes, length)) {
            return null;
        }
        if (version != FORMAT_VERSION) {
            throw new IOException(file + " has format version " + version + ", expected " + FORMAT_VERSION);
        }
        return Arrays.copyOfRange(bytes, FRAME_HEADER_BYTES, FRAME_HEADER_BYTES + length);
    }

    /** Stops the process, because a failed write or fsync leaves the file's content unknown. Never returns normally. */
    static UncheckedIOException haltOnFailure(String action, IOException cause) {
        FailStop.halt("cannot " + action, cause);
        return new UncheckedIOException(cause);
    }

    private static int computeFrameChecksum(byte[] frame, int bodyLength) {
        return Checksums.compute(frame, Integer.BYTES, FRAME_HEADER_BYTES - Integer.BYTES + bodyLength);
    }
}
