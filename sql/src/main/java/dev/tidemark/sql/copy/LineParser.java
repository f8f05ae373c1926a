package dev.tidemark.sql.copy;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits one text or CSV line into fields and converts them. A field without quotes or escapes is parsed in place. */
final class LineParser {
    static final String ESCAPE_LETTERS = "bfnrtv";
    static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000B";

    private final CopyOptions options;
    private final CopyLocation location;
    private final SqlType[] types;
    private final ZoneId zone;
    private final boolean isCsv;
    private final boolean isUtf8;

    /** Whether a field keeps its escapes until it is converted to UTF-8, because a numeric escape is a byte of that encoding. */
    private final boolean hasEncodedEscapes;

    private final byte[] nullBytes;
    private final boolean[] forcesNotNull;
    private final boolean[] forcesNull;

    private byte[] unescaped = new byte[0];
    /** The index of the next byte of the line. It exceeds the line's end after the last field. */
    private int position;
    // The content of the current field.
    private byte[] fieldBytes = unescaped;
    private int fieldStart;
    private int fieldLength;
    /** Whether the input ends with a backslash that escapes nothing. As in PostgreSQL, it is not part of the field. */
    private boolean hasTrailingBackslash;

    LineParser(CopyOptions options, CopyLocation location, List<SqlType> types, ZoneId zone) {
        this.options = options;
        this.location = location;
        this.types = types.toArray(new SqlType[0]);
        this.zone = zone;
        isCsv = options.format() == CopyOptions.Format.CSV;
        isUtf8 = options.encoding().equals(StandardCharsets.UTF_8);
        hasEncodedEscapes = !isCsv && !isUtf8;
        nullBytes = options.nullText().getBytes(options.encoding());
        forcesNotNull = CopyOptions.selectColumns(options.forceNotNull(), location.getColumnNames());
        forcesNull = CopyOptions.selectColumns(options.forceNull(), location.getColumnNames());
    }

    Row parseLine(byte[] line, int start, int end) {
        try {
            return parseFields(line, start, end);
        } catch (SqlException e) {
            throw explainError(e.getError(), new String(line, start, end - start, options.encoding()))
                    .toException();
        }
    }

    private Row parseFields(byte[] line, int start, int end) {
        @Nullable Object[] values = new Object[types.length];
        position = start;
        for (int column = 0; column < types.length; column++) {
            if (position > end) {
                throw location.createFormatError(
                        "missing data for column \"" + location.getColumnNames().get(column) + "\"");
            }
            boolean isNull = readField(line, end);
            if (isNull
                    ? forcesNotNull[column]
                    : !(forcesNull[column] && isNullText(fieldBytes, fieldStart, fieldLength))) {
                values[column] = convertField(column, types[column]);
            }
        }
        if (position <= end) {
            throw location.createFormatError("extra data after last expected column");
        }
        return Row.of(values);
    }

    /** Checks the syntax of the header line even if its names are ignored, because an open quote in it would hide all rows. */
    void verifyHeader(byte[] line, int start, int end) {
        boolean matchesNames = options.header() == CopyOptions.Header.MATCH;
        List<Object> names = new ArrayList<>();
        for (position = start; position <= end && names.size() <= types.length; ) {
            readField(line, end);
            if (matchesNames) {
                names.add(convertField(0, SqlType.TEXT));
            }
        }
        if (matchesNames && !names.equals(location.getColumnNames())) {
            throw location.createFormatError("column name mismatch in header line: got "
                    + ValueErrors.quoteInput(names.toString()) + ", expected \"" + location.getColumnNames() + "\"");
        }
    }

    /** Makes the next field the current one, and returns whether its raw text is the NULL marker. */
    private boolean readField(byte[] line, int end) {
        byte delimiter = options.delimiter();
        byte special = isCsv ? options.quote() : (byte) '\\';
        int start = position;
        int index = start;
        hasTrailingBackslash = false;
        while (index < end && line[index] != delimiter && line[index] != special) {
            index++;
        }
        if (index == end || line[index] == delimiter) {
            fieldBytes = line;
            fieldStart = start;
            fieldLength = index - start;
            position = index;
        } else {
            unescapeField(line, end);
            if (hasEncodedEscapes) {
                fieldBytes = line;
                fieldStart = start;
                fieldLength = position - start;
            }
        }
        return isNullText(line, start, position++ - start - (hasTrailingBackslash ? 1 : 0));
    }

    private void unescapeField(byte[] line, int end) {
        if (unescaped.length < end - position) {
            unescaped = new byte[2 * (end - position)];
        }
        fieldBytes = unescaped;
        fieldStart = 0;
        fieldLength = isCsv ? removeQuotes(line, end) : removeEscapes(line, end);
    }

    private boolean isNullText(byte[] bytes, int start, int length) {
        return length == nullBytes.length && Arrays.equals(bytes, start, start + length, nullBytes, 0, length);
    }

    private int removeQuotes(byte[] line, int end) {
        int length = 0;
        boolean isInQuotes = false;
        while (position < end && (isInQuotes || line[position] != options.delimiter())) {
            byte next = line[position++];
            if (isInQuotes
                    && next == options.escape()
                    && position < end
                    && (line[position] == options.quote() || line[position] == next)) {
                unescaped[length++] = line[position++];
            } else if (next == options.quote()) {
                isInQuotes = !isInQuotes;
            } else {
                unescaped[length++] = next;
            }
        }
        if (isInQuotes) {
            throw location.createFormatError("unterminated CSV quoted field");
        }
        return length;
    }

    private int removeEscapes(byte[] line, int end) {
        int length = 0;
        while (position < end && line[position] != options.delimiter()) {
            byte next = line[position++];
            if (next != '\\') {
                unescaped[length++] = next;
            } else if (position < end) {
                unescaped[length++] = (byte) readEscape(line, end);
            } else {
                hasTrailingBackslash = true;
            }
        }
        return length;
    }

    private int readEscape(byte[] line, int end) {
        if (Character.digit(line[position], 8) >= 0) {
            return readNumber(line, Math.min(end, position + 3), 8);
        }
        byte letter = line[position++];
        if (letter == 'x' && position < end && Character.digit(line[position], 16) >= 0) {
            return readNumber(line, Math.min(end, position + 2), 16);
        }
        if (letter == '.') {
            throw location.createFormatError("end-of-copy marker is not alone on its line");
        }
        int index = ESCAPE_LETTERS.indexOf(letter);
        return index < 0 ? letter : ESCAPED_CHARACTERS.charAt(index);
    }

    private int readNumber(byte[] line, int end, int radix) {
        int value = 0;
        while (position < end && Character.digit(line[position], radix) >= 0) {
            value = value * radix + Character.digit(line[position++], radix);
        }
        return value;
    }

    private Object convertField(int column, SqlType type) {
        try {
            if (isUtf8) {
                return ValueFormats.parseText(fieldBytes, fieldStart, fieldLength, type, zone);
            }
            byte[] utf8 = options.encoding()
                    .newDecoder()
                    .decode(ByteBuffer.wrap(fieldBytes, fieldStart, fieldLength))
                    .toString()
                    .getBytes(StandardCharsets.UTF_8);
            if (!hasEncodedEscapes) {
                return ValueFormats.parseText(utf8, 0, utf8.length, type, zone);
            }
            int nextPosition = position;
            position = 0;
            unescapeField(utf8, utf8.length);
            position = nextPosition;
            return ValueFormats.parseText(fieldBytes, fieldStart, fieldLength, type, zone);
        } catch (CharacterCodingException e) {
            throw location.addColumn(
                    SqlError.of(
                            SqlState.UNTRANSLATABLE_CHARACTER,
                            "invalid byte sequence for encoding " + options.encoding()),
                    column,
                    null);
        } catch (SqlException e) {
            if (e.getState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE) {
                throw location.addColumn(
                        e.getError()
                                .withHint("Save the file as UTF-8, or name its encoding, such as ENCODING 'WIN1252'."),
                        column,
                        null);
            }
            throw location.addColumn(
                    e.getError(),
                    column,
                    new String(
                            fieldBytes,
                            fieldStart,
                            fieldLength,
                            hasEncodedEscapes ? StandardCharsets.UTF_8 : options.encoding()));
        }
    }

    /** Adds a hint if the line shows one of the usual reasons for which a file does not fit its COPY statement. */
    private SqlError explainError(SqlError error, String line) {
        if (error.hint() != null) {
            return error;
        }
        if (line.isBlank()) {
            return error.withHint("The line is empty. Remove empty lines from the file.");
        }
        int separatorIndex = CharMatcher.anyOf(",;	|").indexIn(line);
        if (types.length > 1 && separatorIndex >= 0 && line.indexOf(options.delimiter()) < 0) {
            return error.withHint("The line does not contain the delimiter. Its fields may need DELIMITER "
                    + Texts.quoteLiteral(line.substring(separatorIndex, separatorIndex + 1))
                            .replace("'	'", "E'\t'") + ".");
        }
        if (error.state() == SqlState.BAD_COPY_FILE_FORMAT) {
            return error.withHint("Each line must have " + types.length + " fields, in this order: "
                    + String.join(", ", location.getColumnNames()) + ".");
        }
        return isCsv && fieldLength == 0 && nullBytes.length == 0
                ? error.withHint("A quoted empty field is NULL only with the option FORCE_NULL.")
                : error;
    }
}
