package dev.tidemark.sql.value;

import dev.tidemark.core.SqlException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** The text form of {@code "char"}. A value is a string of at most one character, and stands for the first byte of that in UTF-8. */
public final class SingleByteChars {
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-3][0-7]{2}");
    private static final int MIN_NON_ASCII = 0x80;

    private SingleByteChars() {}

    static String parseText(String text) {
        int value = OCTAL_ESCAPE.matcher(text).matches() ? Integer.parseInt(text.substring(1), 8) : getFirstByte(text);
        if (value < MIN_NON_ASCII) {
            return value == 0 ? "" : Character.toString(value);
        }
        if (value < 0xC2 || value > 0xF4) {
            throw SqlException.createUnsupported("the \"char\" value " + text + ", which starts no UTF-8 character,");
        }
        // This is the least code point whose encoding starts with that byte.
        return Character.toString(
                value < 0xE0
                        ? (value & 0x1F) << 6
                        : value < 0xF0
                                ? Math.max((value & 0x0F) << 12, 0x800)
                                : Math.max((value & 0x07) << 18, 0x10000));
    }

    private static int getFirstByte(String text) {
        return text.isEmpty()
                ? 0
                : Byte.toUnsignedInt(Character.toString(text.codePointAt(0)).getBytes(StandardCharsets.UTF_8)[0]);
    }

    public static String formatText(String value) {
        return value.isEmpty() || value.charAt(0) < MIN_NON_ASCII
                ? value
                : "\\" + Integer.toOctalString(getFirstByte(value));
    }
}
