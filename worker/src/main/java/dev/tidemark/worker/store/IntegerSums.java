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

    /** Like the other overload. Returns null instead of false. */
    static byte @Nullable [] tryAdd(byte[] left, byte[] right, int keyWidth) {
        ByteWriter output = new ByteWriter(left.length + SLACK_BYTES);
        return tryAdd(left, 0, left.length, right, keyWidth, output) ? output.toByteArray() : null;
    }

    /**
     * Replaces {@code output} by the encoding of the sum of the encoded rows in {@code left} and {@code right}, which is empty if that is zero.
     * It returns false if they have another type of sum, or one overflows.
     */
    static boolean tryAdd(byte[] left, int leftOffset, int leftLength, byte[] right, int keyWidth, ByteWriter output) {
        ByteReader leftReader = new ByteReader(left, leftOffset, leftLength);
        ByteReader rightReader = new ByteReader(right);
        skipKeyColumns(leftReader, keyWidth);
        skipKeyColumns(rightReader, keyWidth);
        output.reset();
        output.writeRaw(left, leftOffset, leftReader.getPosition() - leftOffset);
        boolean isZero = true;
        while (leftReader.hasRemaining()) {
            if (leftReader.readByte() != ValueCodec.LONG || rightReader.readByte() != ValueCodec.LONG) {
                return false;
            }
            long leftValue = leftReader.readSigned();
            long rightValue = rightReader.readSigned();
            long sum = leftValue + rightValue;
            if (hasOverflowed(leftValue, rightValue, sum)) {
                return false;
            }
            output.writeByte(ValueCodec.LONG);
            output.writeSigned(sum);
            isZero &= sum == 0;
        }
        if (isZero) {
            output.reset();
        }
        return true;
    }

    static boolean hasOverflowed(long left, long right, long sum) {
        return ((left ^ sum) & (right ^ sum)) < 0;
    }

    /** Moves {@code row} from its start to its first sum, and returns the number of sums. */
    static int skipKeyColumns(ByteReader row, int keyWidth) {
        int width = (int) row.readUnsigned();
        for (int column = 0; column < keyWidth; column++) {
            ValueCodec.skipValue(row);
        }
        return width - keyWidth;
    }
}
