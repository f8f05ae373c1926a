package dev.tidemark.commit.format;

import com.google.common.base.Verify;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Encodes the sections and control bytes of log entries. Each starts with the format version, unless it is empty. */
public final class LogFormat {
    private static final int VERSION = 1;
    private static final Codec<PartitionRecord> PARTITION_CODEC = Codec.of(PartitionRecord.class);
    private static final Codec<ControlRecord> CONTROL_CODEC = Codec.of(ControlRecord.class);

    /** The tag and the component mask of {@link PartitionRecord.Changes}. */
    private static final byte[] CHANGES_PREFIX =
            Arrays.copyOf(PARTITION_CODEC.encode(new PartitionRecord.Changes(0, 0, List.of())), Integer.BYTES + 1);

    private LogFormat() {}

    /** Writes the leading bytes that the {@link PartitionRecord.Changes} of one table and transaction have in every partition. */
    public static void writeChangesHeader(ByteWriter header, int tableId, long timestamp) {
        header.writeRaw(CHANGES_PREFIX, 0, CHANGES_PREFIX.length);
        header.writeSigned(tableId);
        header.writeSigned(timestamp);
    }

    /** Starts the record that has {@code header}. The caller appends {@code changeCount} results of {@link EncodedChange#write}. */
    public static void startChanges(ByteWriter section, ByteWriter header, int changeCount) {
        writeVersionIfEmpty(section);
        section.writeRaw(header.getArray(), 0, header.getLength());
        section.writeUnsigned(changeCount);
    }

    public static void writePartitionRecord(ByteWriter section, PartitionRecord record) {
        writeRecord(section, PARTITION_CODEC, record);
    }

    public static void writeControlRecord(ByteWriter control, ControlRecord record) {
        writeRecord(control, CONTROL_CODEC, record);
    }

    public static List<PartitionRecord> decodeSection(Bytes section) {
        return decodeRecords(section, PARTITION_CODEC);
    }

    public static List<ControlRecord> decodeControl(Bytes control) {
        return decodeRecords(control, CONTROL_CODEC);
    }

    /** Appends one update to the contents of a chunk. */
    public static void writeUpdate(ByteWriter chunk, Row row, long diff) {
        chunk.writeSigned(diff);
        chunk.writeBytes(row.getEncoded());
    }

    public static void readUpdates(Bytes chunk, ObjLongConsumer<Row> consumer) {
        ByteReader reader = new ByteReader(chunk.getArray());
        while (reader.hasRemaining()) {
            long diff = reader.readSigned();
            consumer.accept(Row.wrapEncoded(reader.readBytes()), diff);
        }
    }

    private static <T> void writeRecord(ByteWriter writer, Codec<T> codec, T record) {
        writeVersionIfEmpty(writer);
        codec.write(writer, record);
    }

    private static void writeVersionIfEmpty(ByteWriter writer) {
        if (writer.getLength() == 0) {
            writer.writeByte(VERSION);
        }
    }

    private static <T> List<T> decodeRecords(Bytes encoded, Codec<T> codec) {
        if (encoded.getLength() == 0) {
            return List.of();
        }
        ByteReader reader = new ByteReader(encoded.getArray());
        int version = reader.readByte();
        Verify.verify(version == VERSION, "log format version %s is not supported; expected %s", version, VERSION);
        List<T> records = new ArrayList<>();
        while (reader.hasRemaining()) {
            records.add(codec.read(reader));
        }
        return records;
    }
}
