package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates what the output of a row has beyond its {@link Row#estimateHeapBytes}: the padding of {@code char(n)} and the zeros of numbers. */
public final class OutputExpansion {
    /** Such a string takes two bytes per character, and three more while it is encoded. */
    private static final int NON_ASCII_FACTOR = 3;

    /** The heap size of every value is about this large. */
    private static final int MAX_IGNORED_LENGTH = 40;

    private final List<SqlType> types;
    private final int[] expandingColumns;

    public OutputExpansion(List<SqlType> types) {
        this.types = types;
        int[] columns = new int[types.size()];
        int count = 0;
        for (int index = 0; index < columns.length; index++) {
            if (mayExpand(types.get(index))) {
                columns[count++] = index;
            }
        }
        expandingColumns = Arrays.copyOf(columns, count);
    }

    private static boolean mayExpand(SqlType type) {
        return (type.kind() == TypeKind.BPCHAR || type.kind() == TypeKind.NUMERIC)
                && (type.precision() < 0
                        || type.precision() > MAX_IGNORED_LENGTH
                        || Math.abs(type.scale()) > MAX_IGNORED_LENGTH);
    }

    public boolean hasExpandingColumns() {
        return expandingColumns.length > 0;
    }

    public long estimateTotalBytes(Row row) {
        long byteCount = 0;
        for (int column : expandingColumns) {
            byteCount += estimateColumnBytes(row, column);
        }
        return byteCount;
    }

    /** Returns the expansion of the column that expands most. */
    public long estimateLargestBytes(Row row) {
        return IntStream.of(expandingColumns)
                .mapToLong(column -> estimateColumnBytes(row, column))
                .max()
                .orElse(0);
    }

    private long estimateColumnBytes(Row row, int column) {
        return estimateValueBytes(row.get(column), types.get(column).precision());
    }

    private static long estimateValueBytes(@Nullable Object value, int declaredLength) {
        return switch (value) {
            case String text -> Math.max(0, declaredLength - text.length());
            case PaddedText padded -> padded.spaceCount();
            case BigDecimal number -> Math.abs((long) number.scale());
            case Row array -> {
                long byteCount = 0;
                for (Object element : array.getValues()) {
                    byteCount += estimateValueBytes(element, declaredLength);
                }
                yield byteCount;
            }
            case null, default -> 0;
        };
    }

    /** Returns how many times more heap the expansion of {@code row} takes in a Java string than in the output. */
    public static int estimateStringFactor(Row row) {
        return isAscii(row) ? 1 : NON_ASCII_FACTOR;
    }

    private static boolean isAscii(@Nullable Object value) {
        return switch (value) {
            case String text -> CharMatcher.ascii().matchesAllOf(text);
            case PaddedText padded -> isAscii(padded.text());
            case Jsonb jsonb -> isAscii(jsonb.getText());
            case Row row -> Arrays.stream(row.getValues()).allMatch(OutputExpansion::isAscii);
            case null, default -> true;
        };
    }
}
