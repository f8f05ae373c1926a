package dev.tidemark.sql.copy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the text and CSV formats. */
final class DelimitedCopyWriter implements CopyWriter {
    private static final int MAX_RETAINED_CAPACITY = 64 << 10;

    private final CopyOptions options;
    private final List<String> columnNames;
    private final List<SqlType> types;
    private final ZoneId zone;
    private final boolean isCsv;
    private final boolean[] forcesQuotes;

    /** Indexed by character. All special characters are single bytes. */
    private final boolean[] specialCharacters = new boolean[1 << Byte.SIZE];

    private final StringBuilder line = new StringBuilder();

    DelimitedCopyWriter(CopyOptions options, List<String> columnNames, List<SqlType> types, ZoneId zone) {
        this.options = options;
        this.columnNames = columnNames;
        this.types = types;
        this.zone = zone;
        isCsv = options.format() == CopyOptions.Format.CSV;
        forcesQuotes = CopyOptions.selectColumns(options.forceQuote(), columnNames);
        String special = (char) options.delimiter()
                + (isCsv ? "\r\n" + (char) options.quote() : "\\" + LineParser.ESCAPED_CHARACTERS);
        special.chars().forEach(character -> specialCharacters[character] = true);
    }

    @Override
    public byte[] formatHeader() {
        if (options.header() == CopyOptions.Header.ABSENT) {
            return new byte[0];
        }
        for (int column = 0; column < columnNames.size(); column++) {
            appendField(column, columnNames.get(column), false);
        }
        return finishLine();
    }

    @Override
    public byte[] formatRow(Row row) {
        for (int column = 0; column < types.size(); column++) {
            Object value = row.get(column);
            appendField(
                    column,
                    value == null ? null : ValueFormats.formatText(value, types.get(column), zone),
                    forcesQuotes[column]);
        }
        return finishLine();
    }

    @Override
    public byte[] formatTrailer() {
        return new byte[0];
    }

    private byte[] finishLine() {
        String text = line.append('\n').toString();
        line.setLength(0);
        if (line.capacity() > MAX_RETAINED_CAPACITY) {
            line.trimToSize();
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private void appendField(int column, @Nullable String text, boolean isQuotingForced) {
        if (column > 0) {
            line.append((char) options.delimiter());
        }
        if (text != null && text.length() > MAX_RETAINED_CAPACITY) {
            // A builder that the text fills exactly would double for the next character.
            line.ensureCapacity(line.length() + text.length() + MAX_RETAINED_CAPACITY);
        }
        if (text == null) {
            line.append(options.nullText());
        } else if (isCsv
                && (isQuotingForced
                        || text.equals(options.nullText())
                        || (types.size() == 1 && text.equals("\\."))
                        || containsSpecialCharacter(text))) {
            appendQuoted(text);
        } else if (!isCsv && containsSpecialCharacter(text)) {
            appendEscaped(text);
        } else {
            line.append(text);
        }
    }

    private boolean containsSpecialCharacter(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (isSpecial(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private boolean isSpecial(char character) {
        return character < specialCharacters.length && specialCharacters[character];
    }

    private void appendQuoted(String text) {
        line.append((char) options.quote());
        for (int position = 0; position < text.length(); position++) {
            char next = text.charAt(position);
            if (next == options.quote() || next == options.escape()) {
                line.append((char) options.escape());
            }
            line.append(next);
        }
        line.append((char) options.quote());
    }

    private void appendEscaped(String text) {
        for (int position = 0; position < text.length(); position++) {
            char next = text.charAt(position);
            if (isSpecial(next)) {
                line.append('\\');
            }
            int index = LineParser.ESCAPED_CHARACTERS.indexOf(next);
            line.append(index < 0 ? next : LineParser.ESCAPE_LETTERS.charAt(index));
        }
    }
}
