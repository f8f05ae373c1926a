package dev.tidemark.commit.format;

import com.google.common.base.Verify;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Encodes the sections and control bytes of log entries. Each starts with its format version, unless it is empty.
 *
 * <p>A record of a section starts with a number of changes. If that is 0, a {@link PartitionRecord} in its derived encoding follows.
 * Otherwise it is a {@link PartitionRecord.Changes}: the table, the timestamp as an offset from that of the previous such record,
 * and each {@link EncodedChange}.
 */
public final class LogFormat {
    private static final int CONTROL_VERSION = 1;
    private static final int SECTION_VERSION = 2;

    /** The sections of releases up to 0.4.0, which consist of records in their derived encoding. */
    private static final int DERIVED_SECTION_VERSION = 1;

    private static final Codec<PartitionRecord> PARTITION_CODEC = Codec.of(PartitionRecord.class);
    private static final Codec<ControlRecord> CONTROL_CODEC = Codec.of(ControlRecord.class);

    private LogFormat() {}

    /**
     * Starts a {@link PartitionRecord.Changes}. The caller appends {@code changeCount} results of {@link EncodedChange#write}, at least one.
     *
     * @param timestampOffset its timestamp minus that of the previous call for {@code section}, if any
     */
    public static void startChanges(ByteWriter section, int tableId, long timestampOffset, int changeCount) {
        writeVersionIfEmpty(section, SECTION_VERSION);
        section.writeUnsigned(changeCount);
        section.writeSigned(tableId);
        section.writeSigned(timestampOffset);
    }

    public static void writePartitionRecord(ByteWriter section, PartitionRecord record) {
        writeVersionIfEmpty(section, SECTION_VERSION);
        section.writeUnsigned(0);
        PARTITION_CODEC.write(section, record);
    }

    public static void writeControlRecord(ByteWriter control, ControlRecord record) {
        writeVersionIfEmpty(control, CONTROL_VERSION);
        CONTROL_CODEC.write(control, record);
    }

    public static List<PartitionRecord> decodeSection(Bytes section) {
        if (section.getLength() == 0 || section.getArray()[0] != SECTION_VERSION) {
            return decodeRecords(section, DERIVED_SECTION_VERSION, PARTITION_CODEC);
        }
        ByteReader reader = new ByteReader(section.getArray(), 1, section.getLength() - 1);
        List<PartitionRecord> records = new ArrayList<>();
        long timestamp = 0;
        while (reader.hasRemaining()) {
            int changeCount = reader.readCount();
            if (changeCount == 0) {
                records.add(PARTITION_CODEC.read(reader));
                continue;
            }
            int tableId = (int) reader.readSigned();
            timestamp += reader.readSigned();
            List<RowChange> changes = new ArrayList<>(changeCount);
            while (changes.size() < changeCount) {
                changes.add(EncodedChange.read(section.getArray(), reader));
            }
            records.add(new PartitionRecord.Changes(tableId, timestamp, changes));
        }
        return records;
    }

    public static List<ControlRecord> decodeControl(Bytes control) {
        return decodeRecords(control, CONTROL_VERSION, CONTROL_CODEC);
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

    private static void writeVersionIfEmpty(ByteWriter writer, int version) {
        if (writer.getLength() == 0) {
            writer.writeByte(version);
        }
    }

    private static <T> List<T> decodeRecords(Bytes encoded, int expectedVersion, Codec<T> codec) {
        if (encoded.getLength() == 0) {
            return List.of();
        }
        ByteReader reader = new ByteReader(encoded.getArray());
        int version = reader.readByte();
        Verify.verify(version == expectedVersion, "log format version %s is not supported", version);
        List<T> records = new ArrayList<>();
        while (reader.hasRemaining()) {
            records.add(codec.read(reader));
        }
        return records;
    }
}
