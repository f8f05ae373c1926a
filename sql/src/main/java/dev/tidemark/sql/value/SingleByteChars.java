package dev.tidemark.sql.value;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * The values of {@code "char"}. Each is its own text: empty, an ASCII character, or the octal escape of another byte. The casts of
 * release 0.5.0 yield any single character instead.
 */
public final class SingleByteChars {
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-3][0-7]{2}");
    private static final int MIN_NON_ASCII = 0x80;
    private static final int OCTAL_RADIX = 8;

    private SingleByteChars() {}

    public static String parseText(String text) {
        int value = getFirstByte(text);
        if (value >= MIN_NON_ASCII) {
            return "\\" + Integer.toOctalString(value);
        }
        return value == 0 ? "" : Character.toString(value);
    }

    /** Returns the byte that {@code text} escapes, or else its first byte in UTF-8, or 0 if it is empty. */
    static int getFirstByte(String text) {
        if (OCTAL_ESCAPE.matcher(text).matches()) {
            return Integer.parseInt(text.substring(1), OCTAL_RADIX);
        }
        return text.isEmpty()
                ? 0
                : Byte.toUnsignedInt(Character.toString(text.codePointAt(0)).getBytes(StandardCharsets.UTF_8)[0]);
    }
}
