package dev.tidemark.server.archive;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.codec.Codec;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** The format of every object: a magic number, a version, and a zstd frame with a checksum. That holds the object's name, a count and the records. */
final class ArchiveFormat {
    /** An object ends with the record that takes it past this size, before compression. */
    static final int TARGET_OBJECT_BYTES = 16 << 20;

    private static final int MAGIC = 0x54444D41;
    private static final int FORMAT_VERSION = 1;
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MAX_NAME_BYTES = 1 << 10;

    private ArchiveFormat() {}

    static <T> void writeRecords(ObjectStore store, String key, Codec<T> codec, List<T> records) throws IOException {
        ByteArrayOutputStream contents = new ByteArrayOutputStream();
        DataOutputStream header = new DataOutputStream(contents);
        header.writeInt(MAGIC);
        header.writeInt(FORMAT_VERSION);
        try (OutputStream output = new BufferedOutputStream(
                new ZstdOutputStreamNoFinalizer(contents, COMPRESSION_LEVEL).setChecksum(true))) {
            ByteWriter writer = new ByteWriter(1 << 10);
            writer.writeString(key);
            writer.writeUnsigned(records.size());
            output.write(writer.getArray(), 0, writer.getLength());
            for (T record : records) {
                writer.reset();
                codec.write(writer, record);
                output.write(writer.getArray(), 0, writer.getLength());
            }
        }
        store.writeObject(key, contents.toByteArray());
    }

    /** Writes an object whose name is all that it says. */
    static void writeMarker(ObjectStore store, String key) throws IOException {
        writeRecords(store, key, Codec.of(String.class), List.of());
    }

    /** Reads an object, checks its checksum and name, and returns its stored size. */
    static int verifyObject(ObjectStore store, String key) throws IOException {
        byte[] contents = store.readObject(key);
        openRecords(key, contents, MAX_NAME_BYTES);
        return contents.length;
    }

    static <T> List<T> readRecords(ObjectStore store, String key, Codec<T> codec) throws IOException {
        ByteReader reader = openRecords(key, store.readObject(key), Integer.MAX_VALUE);
        List<T> records = new ArrayList<>();
        for (long count = reader.readUnsigned(); count > 0; count--) {
            records.add(codec.read(reader));
        }
        return records;
    }

    /** Verifies all of {@code contents}, but keeps only the first {@code maxBytes} of what they decompress to. */
    private static ByteReader openRecords(String key, byte[] contents, int maxBytes) throws DamagedArchiveException {
        ByteReader reader = new ByteReader(decompressObject(key, contents, maxBytes));
        if (!reader.hasRemaining() || !reader.readString().equals(key)) {
            throw new DamagedArchiveException(key, "holds another object");
        }
        return reader;
    }

    private static byte[] decompressObject(String key, byte[] contents, int maxBytes) throws DamagedArchiveException {
        DataInputStream header = new DataInputStream(new ByteArrayInputStream(contents));
        try (InputStream input = new ZstdInputStreamNoFinalizer(header)) {
            if (header.readInt() != MAGIC) {
                throw new IOException("it is no object of a Tidemark archive");
            }
            int version = header.readInt();
            if (version != FORMAT_VERSION) {
                throw new IOException("it has format version " + version + ", which needs another release");
            }
            byte[] decompressed = input.readNBytes(maxBytes);
            input.transferTo(OutputStream.nullOutputStream());
            return decompressed;
        } catch (IOException failure) {
            throw new DamagedArchiveException(key, "is unreadable: " + failure);
        }
    }
}
