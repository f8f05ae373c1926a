package dev.tidemark.worker.store;

import com.google.common.base.Verify;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Checksums;
import dev.tidemark.core.FileSync;
import dev.tidemark.core.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file that holds one record between a format version and a checksum, and is replaced atomically. */
public record RecordFile<T>(Path path, Codec<T> codec) {
    private static final int FORMAT_VERSION = 1;

    /** Returns the record, or null if the file does not exist. Throws {@link CorruptDataException} if it is damaged. */
    public @Nullable T read() throws IOException {
        if (!Files.exists(path)) {
            return null;
        }
        return LargeDecodings.decode(Files.size(path), this::decodeFile);
    }

    private T decodeFile() throws IOException {
        byte[] contents = Files.readAllBytes(path);
        int length = contents.length - Integer.BYTES;
        if (length < Integer.BYTES
                || Checksums.compute(contents, 0, length)
                        != ByteBuffer.wrap(contents).getInt(length)) {
            throw new CorruptDataException(path, "the checksum differs");
        }
        ByteReader reader = new ByteReader(contents, 0, length);
        int version = reader.readFixedInt();
        Verify.verify(
                version == FORMAT_VERSION, "%s has format version %s; expected %s", path, version, FORMAT_VERSION);
        return codec.read(reader);
    }

    /** Replaces the record durably. The names of the other files in the directory become durable before it does. */
    public void write(T record) throws IOException {
        Files.write(getTemporaryFile(), encodeRecord(record));
        replaceWithTemporaryFile();
    }

    /** As {@link #write(Object)}, but a lack of {@code space} throws {@link DiskFullException} and leaves the previous record. */
    public void write(T record, DiskSpace space) throws IOException {
        byte[] contents = encodeRecord(record);
        space.runWrite(path, contents.length, () -> Files.write(getTemporaryFile(), contents));
        replaceWithTemporaryFile();
    }

    /** As {@link #write(Object, DiskSpace)}, for a record that may use the space below the floor. */
    public void writeAsMetadata(T record, DiskSpace space) throws IOException {
        space.runMetadataWrite(path, () -> Files.write(getTemporaryFile(), encodeRecord(record)));
        replaceWithTemporaryFile();
    }

    private byte[] encodeRecord(T record) {
        ByteWriter writer = new ByteWriter(1 << 10);
        writer.writeFixedInt(FORMAT_VERSION);
        codec.write(writer, record);
        writer.writeFixedInt(Checksums.compute(writer.getArray(), 0, writer.getLength()));
        return writer.toByteArray();
    }

    private Path getTemporaryFile() {
        return path.resolveSibling(path.getFileName() + ".tmp");
    }

    private void replaceWithTemporaryFile() throws IOException {
        Path temporaryFile = getTemporaryFile();
        FileSync.syncPath(temporaryFile);
        Path directory = Objects.requireNonNull(path.getParent());
        FileSync.syncPath(directory);
        Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
        FileSync.syncPath(directory);
    }
}
