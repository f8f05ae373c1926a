package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Adds the usual additive rows, whose count and sums are integers, without decoding their keys. */
final class IntegerSums {
    /** The growth of the sums, and the room that {@link ByteWriter} reserves for a varint. */
    private static final int SLACK_BYTES = 16;

    private IntegerSums() {}

    /**
     * Returns the encoding of the sum of the encoded rows {@code left} and {@code right}, which is empty if that is zero. It returns null if
     * they have another type of sum, or one overflows.
     */
    static byte @Nullable [] tryAdd(byte[] left, byte[] right, int keyWidth) {
        ByteReader leftReader = openSums(left, keyWidth);
        ByteReader rightReader = openSums(right, keyWidth);
        ByteWriter output = new ByteWriter(left.length + SLACK_BYTES);
        output.writeRaw(left, 0, leftReader.getPosition());
        boolean isZero = true;
        while (leftReader.hasRemaining()) {
            if (leftReader.readByte() != ValueCodec.LONG || rightReader.readByte() != ValueCodec.LONG) {
                return null;
            }
            long leftValue = leftReader.readSigned();
            long rightValue = rightReader.readSigned();
            long sum = leftValue + rightValue;
            if (hasOverflowed(leftValue, rightValue, sum)) {
                return null;
            }
            output.writeByte(ValueCodec.LONG);
            output.writeSigned(sum);
            isZero &= sum == 0;
        }
        return isZero ? Cursor.NO_BYTES : output.toByteArray();
    }

    static boolean hasOverflowed(long left, long right, long sum) {
        return ((left ^ sum) & (right ^ sum)) < 0;
    }

    private static ByteReader openSums(byte[] row, int keyWidth) {
        ByteReader reader = new ByteReader(row);
        reader.readUnsigned();
        for (int column = 0; column < keyWidth; column++) {
            ValueCodec.skipValue(reader);
        }
        return reader;
    }
}
