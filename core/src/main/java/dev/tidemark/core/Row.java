package dev.tidemark.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable tuple of values, represented as {@link TypeKind} describes.
 *
 * <p>A row converts lazily between its values and its encoding and keeps both, so a row that only passes through a node
 * is never decoded. Two rows are equal if their encodings are, which is stricter than SQL equality: {@code 1.0} and
 * {@code 1.00} differ. Use {@link KeyCodec} to group or join. Any thread may use a row.
 */
public final class Row {
    public static final Row EMPTY = of();

    /** The row, its arrays and the {@link Update} that refers to it. */
    private static final int OBJECT_BYTES = 96;

    private static final int VALUE_BYTES = 32;
    /** Fewer values are kept whatever their size. */
    private static final int MIN_DISCARDED_VALUE_COUNT = 64;

    /** Values with a shorter average encoding take several times as much heap as the holders of their row count. */
    private static final int MIN_KEPT_VALUE_BYTES = 32;

    private static final int MIN_SEARCHED_TEXT_LENGTH = 4 << 20;
    private static final char MAX_LATIN1_CHARACTER = 0xFF;

    private static final VarHandle VALUES = findField("values", Object[].class);
    private static final VarHandle ENCODED = findField("encoded", Bytes.class);

    private @Nullable Object @Nullable [] values;
    private @Nullable Bytes encoded;

    /** Replaces {@link #values} for many small decoded values, such as the elements of a {@code text[]}. */
    private volatile @Nullable WeakReference<@Nullable Object[]> discardableValues;

    private Row(@Nullable Object @Nullable [] values, @Nullable Bytes encoded) {
        this.values = values;
        this.encoded = encoded;
    }

    /** Takes ownership of {@code values}, which the caller must not modify afterwards. */
    public static Row of(@Nullable Object... values) {
        return new Row(values, null);
    }

    /** Takes ownership of {@code encoded}, the result of {@link #getEncoded}. */
    public static Row wrapEncoded(byte[] encoded) {
        return new Row(null, Bytes.wrap(encoded));
    }

    public @Nullable Object get(int index) {
        return getValues()[index];
    }

    /** Returns a row that agrees with this one in {@code columns}, without decoding the others. */
    public Row decodeColumns(BitSet columns) {
        return values != null || columns.isEmpty() ? this : of(ValueCodec.decodeColumns(getEncoded(), columns));
    }

    /** Returns the integer at {@code index}, which must not be NULL. */
    public long getLong(int index) {
        return (Long) Objects.requireNonNull(get(index));
    }

    /** Returns the number of columns, without decoding them. */
    public int getWidth() {
        @Nullable Object[] decoded = values;
        return decoded != null ? decoded.length : ValueCodec.decodeWidth(getEncoded());
    }

    /** Returns the backing array, which the caller must not modify. */
    public @Nullable Object[] getValues() {
        @Nullable Object[] result = values;
        VarHandle.acquireFence();
        return result != null ? result : decodeValues();
    }

    private @Nullable Object[] decodeValues() {
        WeakReference<@Nullable Object[]> reference = discardableValues;
        @Nullable Object[] result = reference == null ? null : reference.get();
        if (result == null) {
            byte[] encoding = Objects.requireNonNull(encoded).getArray();
            result = ValueCodec.decodeRow(encoding);
            if (result.length >= MIN_DISCARDED_VALUE_COUNT && encoding.length / result.length < MIN_KEPT_VALUE_BYTES) {
                discardableValues = new WeakReference<>(result);
            } else {
                VALUES.setRelease(this, result);
            }
        }
        return result;
    }

    /** Makes each array of many small values in this row keep only its encoding, as if it had been decoded from that. Returns the size to count for the row. */
    public long compactArrays() {
        long byteCount = OBJECT_BYTES;
        for (Object value : getValues()) {
            long valueBytes = estimateValueBytes(value);
            if (value instanceof Row array
                    && array.values instanceof Object[] elements
                    && elements.length >= MIN_DISCARDED_VALUE_COUNT
                    && valueBytes / elements.length < VALUE_BYTES + MIN_KEPT_VALUE_BYTES) {
                ENCODED.setRelease(array, array.getEncodedBytes());
                array.discardableValues = new WeakReference<>(elements);
                VALUES.setRelease(array, (Object[]) null);
                valueBytes = Math.min(valueBytes, 4L * array.getEncoded().length);
            }
            byteCount += valueBytes;
        }
        return byteCount;
    }

    /** Returns the encoding, which the caller must not modify. */
    public byte[] getEncoded() {
        return getEncodedBytes().getArray();
    }

    /** Returns the approximate heap size, without encoding or decoding. A row that has an encoding counts in both forms. */
    public long estimateHeapBytes() {
        Bytes knownEncoding = encoded;
        if (knownEncoding != null) {
            return OBJECT_BYTES + 2L * knownEncoding.getLength() + (long) VALUE_BYTES * getWidth();
        }
        long byteCount = OBJECT_BYTES;
        for (Object value : getValues()) {
            byteCount += estimateValueBytes(value);
        }
        return byteCount;
    }

    /** Returns the approximate heap size of one value and of the reference to it. */
    public static long estimateValueBytes(@Nullable Object value) {
        // Every operator measures every row, and a pattern switch costs several times as much as these tests.
        if (value == null || value instanceof Long) {
            return VALUE_BYTES;
        }
        if (value instanceof String text) {
            return VALUE_BYTES + measureText(text);
        }
        return VALUE_BYTES
                + switch (value) {
                    case PaddedText padded -> measureText(padded.text());
                    case Row row -> row.estimateHeapBytes();
                    case Bytes bytes -> bytes.getLength();
                    case Jsonb jsonb -> measureText(jsonb.getText());
                    case BigDecimal number -> number.precision() / 2;
                    default -> 0;
                };
    }

    /** One character outside Latin-1 doubles the size of a string. Only a long one is worth the search. */
    private static long measureText(String text) {
        if (text.length() >= MIN_SEARCHED_TEXT_LENGTH) {
            for (int index = 0; index < text.length(); index++) {
                if (text.charAt(index) > MAX_LATIN1_CHARACTER) {
                    return 2L * text.length();
                }
            }
        }
        return text.length();
    }

    public Row concat(Row other) {
        @Nullable Object[] left = getValues();
        @Nullable Object[] right = other.getValues();
        @Nullable Object[] result = Arrays.copyOf(left, left.length + right.length);
        System.arraycopy(right, 0, result, left.length, right.length);
        return of(result);
    }

    /** Returns the columns from {@code fromIndex}, inclusive, to {@code toIndex}, exclusive. */
    public Row slice(int fromIndex, int toIndex) {
        return of(Arrays.copyOfRange(getValues(), fromIndex, toIndex));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Row row && getEncodedBytes().equals(row.getEncodedBytes()));
    }

    @Override
    public int hashCode() {
        return getEncodedBytes().hashCode();
    }

    @Override
    public String toString() {
        return Arrays.toString(getValues());
    }

    private Bytes getEncodedBytes() {
        Bytes result = encoded;
        if (result == null) {
            result = Bytes.wrap(ValueCodec.encodeRow(getValues()));
            ENCODED.setRelease(this, result);
        }
        return result;
    }

    private static VarHandle findField(String name, Class<?> type) {
        try {
            return MethodHandles.lookup().findVarHandle(Row.class, name, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("field " + name + " is missing", e);
        }
    }
}
