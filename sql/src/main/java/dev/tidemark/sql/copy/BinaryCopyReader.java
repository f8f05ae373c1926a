package dev.tidemark.sql.copy;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the binary format: a header, then per row a field count and length-prefixed fields, and a trailer. */
final class BinaryCopyReader extends BufferingCopyReader {
    static final Bytes SIGNATURE = Bytes.wrap("PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1));
    /** The signature, the flags and the length of the header extension. */
    static final int HEADER_BYTES = SIGNATURE.getLength() + 2 * Integer.BYTES;
    /** Takes the place of a field count at the end of the data, and of a field length for NULL. */
    static final int ABSENT = -1;

    private final List<SqlType> types;
    private boolean hasHeader;
    private boolean hasEnded;

    BinaryCopyReader(CopyLocation location, List<SqlType> types) {
        super(location);
        this.types = types;
    }

    @Override
    int readRows(byte[] bytes, int length, boolean isLast, Consumer<Row> output) {
        ByteBuffer input = ByteBuffer.wrap(bytes, 0, length);
        hasHeader = hasHeader || readHeader(input);
        while (hasHeader && !hasEnded && input.remaining() >= Short.BYTES) {
            int fieldCount = input.getShort(input.position());
            if (fieldCount == ABSENT) {
                hasEnded = true;
                input.getShort();
            } else if (fieldCount != types.size()) {
                throw location.createFormatError("row field count is " + fieldCount + ", expected " + types.size());
            } else if (isRowComplete(input)) {
                output.accept(readRow(input));
                location.advanceLine();
            } else {
                break;
            }
        }
        if (hasEnded && input.hasRemaining()) {
            throw location.createFormatError("received copy data after EOF marker");
        }
        if (isLast && (!hasHeader || input.hasRemaining())) {
            throw location.createFormatError(
                    hasHeader ? "unexpected EOF in COPY data" : "COPY file signature not recognized");
        }
        return input.position();
    }

    /** Returns false if the header is incomplete. */
    private boolean readHeader(ByteBuffer input) {
        if (input.remaining() < HEADER_BYTES) {
            return false;
        }
        if (!Bytes.wrap(input.array()).startsWith(SIGNATURE)) {
            throw location.createFormatError("COPY file signature not recognized");
        }
        int criticalFlags = input.getShort(SIGNATURE.getLength());
        int extensionLength = input.getInt(HEADER_BYTES - Integer.BYTES);
        if (criticalFlags != 0 || extensionLength < 0) {
            throw location.createFormatError("invalid COPY file header");
        }
        boolean isComplete = input.remaining() - HEADER_BYTES >= extensionLength;
        input.position(isComplete ? HEADER_BYTES + extensionLength : 0);
        return isComplete;
    }

    private boolean isRowComplete(ByteBuffer input) {
        long position = (long) input.position() + Short.BYTES;
        for (int column = 0; column < types.size(); column++) {
            if (position + Integer.BYTES > input.limit()) {
                return false;
            }
            int length = input.getInt((int) position);
            if (length < ABSENT) {
                throw location.addColumn(
                        SqlError.of(SqlState.BAD_COPY_FILE_FORMAT, "invalid field size"), column, null);
            }
            position += (long) Integer.BYTES + Math.max(0, length);
        }
        return position <= input.limit();
    }

    private Row readRow(ByteBuffer input) {
        @Nullable Object[] values = new Object[input.getShort()];
        for (int column = 0; column < values.length; column++) {
            int length = input.getInt();
            if (length != ABSENT) {
                try {
                    values[column] =
                            ValueFormats.parseBinary(input.array(), input.position(), length, types.get(column));
                } catch (SqlException e) {
                    throw location.addColumn(e.getError(), column, null);
                }
                input.position(input.position() + length);
            }
        }
        return Row.of(values);
    }
}
