package dev.tidemark.dataflow.source;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Limits;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The most bytes that the keys of one additive row may have together. The size is a function of the values alone, so every
 * node and every retraction reaches the same result. It is the length of texts and binary values, and 1 for other values.
 */
public enum RowSizeLimit {
    /** Twice a table's row, because a view stores a {@code jsonb} value together with its text. */
    VIEW(2L * Limits.MAX_ROW_BYTES, "a row of a materialized view"),
    /** Room for the longest computed value. */
    QUERY((long) Limits.MAX_MESSAGE_BYTES + Limits.MAX_ROW_BYTES, "the grouped and aggregated values of a row");

    /** A shorter text, and one that no view can hold, is measured in characters, which needs no pass over it. */
    private static final int MIN_ENCODED_TEXT_LENGTH = 1024;

    private static final char MAX_ONE_BYTE_CHARACTER = 0x7F;
    private static final char MAX_TWO_BYTE_CHARACTER = 0x7FF;

    private final long maxBytes;
    private final String subject;

    RowSizeLimit(long maxBytes, String subject) {
        this.maxBytes = maxBytes;
        this.subject = subject;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public SqlError createError() {
        return SqlError.of(SqlState.PROGRAM_LIMIT_EXCEEDED, subject + " must not exceed " + maxBytes + " bytes");
    }

    /** Returns the size of the first {@code columnCount} values of {@code row}. */
    public static long measureColumns(Row row, int columnCount) {
        long byteCount = 0;
        for (int column = 0; column < columnCount; column++) {
            byteCount += measureValue(row.get(column));
        }
        return byteCount;
    }

    public static long measureValue(@Nullable Object value) {
        // Every accumulated row passes here, and a pattern switch costs several times as much as these tests.
        if (value instanceof Long) {
            return 1;
        }
        if (value instanceof String text) {
            return measureText(text);
        }
        return switch (value) {
            case PaddedText padded -> measureText(padded.text()) + padded.spaceCount();
            case Row row -> 1 + measureColumns(row, row.getWidth());
            case Bytes bytes -> bytes.getLength();
            case Jsonb jsonb -> measureText(jsonb.getText());
            case BigDecimal number -> 1 + number.unscaledValue().bitLength() / Byte.SIZE;
            case null, default -> 1;
        };
    }

    private static long measureText(String text) {
        long byteCount = text.length();
        if (byteCount >= MIN_ENCODED_TEXT_LENGTH && byteCount <= VIEW.maxBytes) {
            for (int index = 0; index < text.length(); index++) {
                char next = text.charAt(index);
                if (next > MAX_ONE_BYTE_CHARACTER) {
                    byteCount += next <= MAX_TWO_BYTE_CHARACTER || Character.isSurrogate(next) ? 1 : 2;
                }
            }
        }
        return byteCount;
    }
}
