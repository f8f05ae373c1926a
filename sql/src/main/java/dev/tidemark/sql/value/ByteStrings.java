package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.TypeKind;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The hex and escape formats of {@code bytea}. */
public final class ByteStrings {
    private static final String HEX_PREFIX = "\\x";
    private static final Pattern OCTAL_BYTE = Pattern.compile("[0-3][0-7][0-7]");

    private ByteStrings() {}

    static Bytes parseText(String text) {
        return text.startsWith(HEX_PREFIX) ? parseHex(text.substring(HEX_PREFIX.length())) : parseEscaped(text);
    }

    static String formatText(Bytes bytes) {
        return HEX_PREFIX + bytes;
    }

    public static Bytes parseHex(String digits) {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            Splitter.on(CharMatcher.anyOf(" \t\r\n"))
                    .split(digits)
                    .forEach(group -> bytes.writeBytes(HexFormat.of().parseHex(group)));
            return Bytes.wrap(bytes.toByteArray());
        } catch (IllegalArgumentException e) {
            throw ValueErrors.createInvalidArgument("invalid hexadecimal data: " + ValueErrors.quoteInput(digits));
        }
    }

    public static Bytes parseEscaped(String text) {
        byte[] input = text.getBytes(StandardCharsets.UTF_8);
        int length = 0;
        for (int index = 0; index < input.length; index++) {
            byte next = input[index];
            if (next == '\\') {
                String escape = new String(
                        input, index + 1, Math.min(3, input.length - index - 1), StandardCharsets.ISO_8859_1);
                if (escape.startsWith("\\")) {
                    index++;
                } else if (OCTAL_BYTE.matcher(escape).matches()) {
                    next = (byte) Integer.parseInt(escape, 8);
                    index += escape.length();
                } else {
                    throw ValueErrors.createInvalidSyntax(TypeKind.BYTEA, text);
                }
            }
            input[length++] = next;
        }
        return Bytes.wrap(Arrays.copyOf(input, length));
    }

    public static String formatEscaped(Bytes bytes) {
        StringBuilder text = new StringBuilder();
        for (byte next : bytes.getArray()) {
            if (next <= 0) {
                text.append("\\%03o".formatted(next));
            } else {
                text.append(next == '\\' ? "\\\\" : Character.toString(next));
            }
        }
        return text.toString();
    }
}
