package dev.tidemark.log.feed;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The payload of a Raft entry: both timestamps, the control bytes, then each section as its partition and its
 * length-prefixed data. A replica skips the sections that a cursor did not request without reading them.
 */
public final class EntryFormat {
    private static final int TIMESTAMPS_BYTES = 2 * Long.BYTES;

    private EntryFormat() {}

    /** Returns the size of the payload of {@code entry}. */
    public static long getEncodedBytes(LogEntry entry) {
        long sizeBytes =
                TIMESTAMPS_BYTES + Integer.BYTES + (long) entry.control().getLength();
        for (LogEntry.Section section : entry.sections()) {
            sizeBytes += 2 * Integer.BYTES + section.data().getLength();
        }
        return sizeBytes;
    }

    public static byte[] encodeEntry(LogEntry entry) {
        ByteBuffer payload = ByteBuffer.allocate(Math.toIntExact(getEncodedBytes(entry)));
        payload.putLong(entry.previousTimestamp()).putLong(entry.lastTimestamp());
        payload.putInt(entry.control().getLength()).put(entry.control().getArray());
        for (LogEntry.Section section : entry.sections()) {
            payload.putInt(section.partition())
                    .putInt(section.data().getLength())
                    .put(section.data().getArray());
        }
        return payload.array();
    }

    /** Decodes everything except the sections. */
    public static LogEntry decodeControl(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        return new LogEntry(buffer.getLong(), buffer.getLong(), readBytes(buffer), List.of());
    }

    /** Decodes the entry with only the sections of {@code partitions}. */
    static LogEntry decodeEntry(byte[] payload, BitSet partitions) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        List<LogEntry.Section> sections = new ArrayList<>();
        LogEntry entry = new LogEntry(buffer.getLong(), buffer.getLong(), readBytes(buffer), sections);
        while (buffer.hasRemaining()) {
            int partition = buffer.getInt();
            if (partitions.get(partition)) {
                sections.add(new LogEntry.Section(partition, readBytes(buffer)));
            } else {
                int length = buffer.getInt();
                buffer.position(buffer.position() + length);
            }
        }
        return entry;
    }

    private static Bytes readBytes(ByteBuffer buffer) {
        int length = buffer.getInt();
        int start = buffer.position();
        buffer.position(start + length);
        return Bytes.wrap(Arrays.copyOfRange(buffer.array(), start, start + length));
    }
}
