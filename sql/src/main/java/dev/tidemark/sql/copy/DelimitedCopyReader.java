package dev.tidemark.sql.copy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits text or CSV input into lines. As in PostgreSQL, all lines must end as the first one does. */
final class DelimitedCopyReader extends BufferingCopyReader {
    private static final byte[] UTF8_BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final CopyOptions options;
    private final LineParser parser;
    private final boolean isCsv;
    /** The bytes that can change the state of the scan. */
    private final boolean[] isSpecial = new boolean[1 << Byte.SIZE];

    private boolean isAtStart = true;
    private boolean expectsHeader;
    private boolean isInQuotes;
    private boolean hasEnded;
    /** The length of the start of the pending line that has been scanned already. */
    private int scannedLength;

    private @Nullable String terminator;

    DelimitedCopyReader(CopyOptions options, CopyLocation location, LineParser parser) {
        super(location);
        this.options = options;
        this.parser = parser;
        isCsv = options.format() == CopyOptions.Format.CSV;
        expectsHeader = options.header() != CopyOptions.Header.ABSENT;
        isSpecial['\r'] = true;
        isSpecial['\n'] = true;
        isSpecial[isCsv ? options.quote() : '\\'] = true;
        isSpecial[isCsv ? options.escape() : '\\'] = true;
    }

    @Override
    int readRows(byte[] bytes, int length, boolean isLast, Consumer<Row> output) {
        if (isAtStart && length < UTF8_BYTE_ORDER_MARK.length && !isLast) {
            return 0;
        }
        int lineStart = isAtStart ? skipByteOrderMark(bytes, length) : 0;
        isAtStart = false;
        // A special byte is interpreted together with its successor, so the last byte waits for the next chunk.
        int scanEnd = isLast ? length : length - 1;
        int index = lineStart + scannedLength;
        while (index < scanEnd && !hasEnded) {
            byte next = bytes[index++];
            if (!isSpecial[next & 0xFF]) {
                continue;
            }
            int successor = index < length ? bytes[index] : -1;
            if (next != '\r' && next != '\n') {
                index += scanQuoting(next, successor);
            } else if (!isInQuotes) {
                int lineEnd = index - 1;
                index += checkTerminator(next, successor) - 1;
                readLine(bytes, lineStart, lineEnd, output);
                lineStart = index;
            } else if (next == ("\r".equals(terminator) ? '\r' : '\n')) {
                location.advanceLine();
            }
        }
        scannedLength = index - lineStart;
        if (isLast && !hasEnded && lineStart < length) {
            readLine(bytes, lineStart, length, output);
        }
        return hasEnded ? length : lineStart;
    }

    /** Returns the number of further bytes that the quote or escape character {@code next} makes literal. */
    private int scanQuoting(byte next, int successor) {
        if (!isCsv || (isInQuotes && next == options.escape() && (successor == options.quote() || successor == next))) {
            return 1;
        }
        isInQuotes ^= next == options.quote();
        return 0;
    }

    /** Returns the length of the line terminator that starts with {@code next}. */
    private int checkTerminator(byte next, int successor) {
        String found = next == '\n' ? "\n" : successor == '\n' && !"\r".equals(terminator) ? "\r\n" : "\r";
        if (terminator == null) {
            terminator = found;
        } else if (!terminator.equals(found)) {
            String message = (isCsv ? "unquoted " : "literal ") + (next == '\n' ? "newline" : "carriage return")
                    + " found in data";
            String remedy = isCsv
                    ? "quote a field that contains a line break."
                    : "write a line break in a field as \\r or \\n.";
            throw location.addLine(SqlError.of(SqlState.BAD_COPY_FILE_FORMAT, message)
                    .withHint("End all lines as the first one ends, and " + remedy));
        }
        return found.length();
    }

    private void readLine(byte[] bytes, int start, int end, Consumer<Row> output) {
        if (!isCsv && end - start == 2 && bytes[start] == '\\' && bytes[start + 1] == '.') {
            hasEnded = true;
        } else if (!expectsHeader) {
            output.accept(parser.parseLine(bytes, start, end));
        } else {
            parser.verifyHeader(bytes, start, end);
        }
        expectsHeader = false;
        location.advanceLine();
    }

    /** Returns the length of the mark that editors put before UTF-8 text, if it is present. */
    private int skipByteOrderMark(byte[] bytes, int length) {
        if (!options.encoding().equals(StandardCharsets.UTF_8)) {
            return 0;
        }
        if (length >= 2 && Set.of("fffe", "feff").contains(HexFormat.of().formatHex(bytes, 0, 2))) {
            throw location.addLine(
                    SqlError.of(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "COPY data starts with a UTF-16 byte order mark")
                            .withHint("Save the file as UTF-8."));
        }
        int markLength = UTF8_BYTE_ORDER_MARK.length;
        return Arrays.equals(bytes, 0, Math.min(length, markLength), UTF8_BYTE_ORDER_MARK, 0, markLength)
                ? markLength
                : 0;
    }
}
