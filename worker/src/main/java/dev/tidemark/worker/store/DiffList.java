package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Encodes the change of one key as a sequence of values, each preceded by its diff. */
public final class DiffList {
    private static final int MAX_HEADER_BYTES = 8;

    private DiffList() {}

    public static void write(ByteWriter writer, byte[] value, long diff) {
        write(writer, value, 0, value.length, diff);
    }

    public static void write(ByteWriter writer, byte[] array, int offset, int length, long diff) {
        writer.writeSigned(diff);
        writer.writeUnsigned(length);
        writer.writeRaw(array, offset, length);
    }

    public static void forEach(ByteReader list, ObjLongConsumer<byte[]> consumer) {
        while (list.hasRemaining()) {
            long diff = list.readSigned();
            consumer.accept(list.readBytes(), diff);
        }
    }

    /** Returns the net number of values that {@code list} adds. */
    public static long sumDiffs(ByteReader list) {
        long sum = 0;
        while (list.hasRemaining()) {
            sum += list.readSigned();
            list.skip(list.readCount());
        }
        return sum;
    }

    /** Returns the consolidated sum of two lists, or null if it is empty. */
    static byte @Nullable [] add(byte[] left, byte[] right) {
        ByteReader leftReader = new ByteReader(left);
        ByteReader rightReader = new ByteReader(right);
        long diffSum = leftReader.readSigned() + rightReader.readSigned();
        byte[] leftValue = leftReader.readBytes();
        byte[] rightValue = rightReader.readBytes();
        // An UPDATE stages two values for each key, which cancel in the indexes whose columns it does not change.
        if (diffSum == 0 && !leftReader.hasRemaining() && !rightReader.hasRemaining()) {
            return Arrays.equals(leftValue, rightValue) ? null : com.google.common.primitives.Bytes.concat(left, right);
        }
        Multiset<Bytes> values = new Multiset<>();
        forEach(new ByteReader(left), (value, diff) -> values.add(Bytes.wrap(value), diff));
        forEach(new ByteReader(right), (value, diff) -> values.add(Bytes.wrap(value), diff));
        if (values.isEmpty()) {
            return null;
        }
        ByteWriter sum = new ByteWriter(left.length + right.length + 2 * MAX_HEADER_BYTES);
        values.forEach((value, diff) -> write(sum, value.getArray(), diff));
        return sum.toByteArray();
    }
}
