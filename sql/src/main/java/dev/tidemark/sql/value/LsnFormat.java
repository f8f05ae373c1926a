package dev.tidemark.sql.value;

import dev.tidemark.core.TypeKind;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text format of {@code pg_lsn}: the upper and the lower 32 bits in hexadecimal. */
public final class LsnFormat {
    private static final Pattern SYNTAX = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

    private LsnFormat() {}

    public static long parseText(String text) {
        Matcher halves = SYNTAX.matcher(text);
        if (!halves.matches()) {
            throw ValueErrors.createInvalidSyntax(TypeKind.PG_LSN, text);
        }
        long value = HexFormat.fromHexDigitsToLong(halves.group(1)) << Integer.SIZE
                | HexFormat.fromHexDigitsToLong(halves.group(2));
        return Integers.checkRange(value, TypeKind.PG_LSN);
    }

    public static String formatText(long position) {
        return "%X/%X".formatted(position >>> Integer.SIZE, (int) position);
    }
}
