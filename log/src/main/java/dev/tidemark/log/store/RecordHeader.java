package dev.tidemark.log.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Precedes each payload in a segment.
 *
 * @param salt the segment's random number, which tells its records from those of an earlier use of the file
 * @param checksum the CRC32C of the other fields, except the salt, and of the payload
 * @param startsBatch whether all earlier records were durable when this one was written
 */
record RecordHeader(
        long salt, int checksum, int payloadBytes, long term, long index, boolean isMembership, boolean startsBatch) {
    static final int BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + 1;

    private static final int CHECKED_OFFSET = Long.BYTES + Integer.BYTES;
    private static final long MAX_PLAUSIBLE_INDEX = 1L << 48;
    private static final int MEMBERSHIP_FLAG = 1;
    private static final int BATCH_START_FLAG = 2;

    static byte[] encodeHeader(long salt, StoredEntry entry, boolean startsBatch) {
        ByteBuffer header = ByteBuffer.allocate(BYTES)
                .putLong(salt)
                .putInt(0)
                .putInt(entry.payload().length)
                .putLong(entry.term())
                .putLong(entry.index())
                .put((byte) ((entry.isMembership() ? MEMBERSHIP_FLAG : 0) | (startsBatch ? BATCH_START_FLAG : 0)));
        return header.putInt(Long.BYTES, computeChecksum(header.array(), entry.payload()))
                .array();
    }

    /** Returns whether a header of any segment may start at {@code offset}. Few other bytes pass. */
    static boolean isPlausible(ByteBuffer bytes, int offset) {
        long index = bytes.getLong(offset + BYTES - 1 - Long.BYTES);
        long term = bytes.getLong(offset + CHECKED_OFFSET + Integer.BYTES);
        return index > 0
                && index < MAX_PLAUSIBLE_INDEX
                && term > 0
                && term <= Integer.MAX_VALUE
                && (bytes.getLong(offset) & 1) != 0
                && (bytes.get(offset + BYTES - 1) & ~(MEMBERSHIP_FLAG | BATCH_START_FLAG)) == 0;
    }

    static RecordHeader decodeHeader(byte[] bytes) {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        int flags = bytes[BYTES - 1];
        return new RecordHeader(
                header.getLong(),
                header.getInt(),
                header.getInt(),
                header.getLong(),
                header.getLong(),
                (flags & MEMBERSHIP_FLAG) != 0,
                (flags & BATCH_START_FLAG) != 0);
    }

    static int computeChecksum(byte[] header, byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(header, CHECKED_OFFSET, BYTES - CHECKED_OFFSET);
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
