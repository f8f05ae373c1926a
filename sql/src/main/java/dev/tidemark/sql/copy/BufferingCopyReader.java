package dev.tidemark.sql.copy;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.Arrays;
import java.util.function.Consumer;

/** Keeps the bytes of an incomplete row from one chunk to the next. */
abstract class BufferingCopyReader implements CopyReader {
    /** The longest input for one row. The escapes of the text format can take four bytes for one. */
    static final int MAX_INPUT_ROW_BYTES = 4 * Limits.MAX_ROW_BYTES;

    final CopyLocation location;
    private byte[] buffer = new byte[0];
    private int pendingLength;

    BufferingCopyReader(CopyLocation location) {
        this.location = location;
    }

    /** Reads the complete rows at the start of {@code bytes}, and returns the number of bytes that they take. */
    abstract int readRows(byte[] bytes, int length, boolean isLast, Consumer<Row> output);

    @Override
    public final void readChunk(byte[] chunk, int offset, int length, Consumer<Row> output) {
        int totalLength = pendingLength + length;
        if (totalLength > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(totalLength, 2 * pendingLength));
        }
        System.arraycopy(chunk, offset, buffer, pendingLength, length);
        int consumedLength = readRows(buffer, totalLength, false, output);
        pendingLength = totalLength - consumedLength;
        if (pendingLength > MAX_INPUT_ROW_BYTES) {
            throw location.addLine(SqlError.of(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "COPY row is longer than " + MAX_INPUT_ROW_BYTES + " bytes")
                    .withHint("Check the format, and look for an unterminated quoted field."));
        }
        if (consumedLength > 0) {
            System.arraycopy(buffer, consumedLength, buffer, 0, pendingLength);
        }
    }

    @Override
    public final void finishInput(Consumer<Row> output) {
        readRows(buffer, pendingLength, true, output);
        pendingLength = 0;
    }
}
