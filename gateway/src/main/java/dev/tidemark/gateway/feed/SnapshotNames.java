package dev.tidemark.gateway.feed;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of an exported snapshot is its timestamp, so every gateway can import it. */
public final class SnapshotNames {
    private static final Pattern SYNTAX = Pattern.compile("(00\\p{XDigit}{6})-(\\p{XDigit}{8})-1");

    private SnapshotNames() {}

    public static String formatName(long timestamp) {
        return "%08X-%08X-1".formatted(timestamp >>> Integer.SIZE, (int) timestamp);
    }

    public static long parseName(String name) {
        Matcher halves = SYNTAX.matcher(name);
        if (!halves.matches()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + name + "\"");
        }
        return HexFormat.fromHexDigitsToLong(halves.group(1) + halves.group(2));
    }
}
