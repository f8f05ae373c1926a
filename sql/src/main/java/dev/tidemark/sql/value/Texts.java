package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.tidemark.core.Limits;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.Set;
import java.util.regex.Pattern;

/** Operations on text that count code points, as SQL does, and the quoting of identifiers and literals. */
public final class Texts {
    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");
    /** The keywords that cannot be used as a name in every position. */
    public static final Set<String> KEYWORDS = Set.of(
            ("all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char "
                            + "character check coalesce collate collation column concurrently constraint create cross current_catalog current_date current_role current_schema "
                            + "current_time current_timestamp current_user dec decimal default deferrable desc distinct do else end except exists extract false fetch float for "
                            + "foreign freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull join json "
                            + "lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not notnull null nullif numeric offset on only or "
                            + "order out outer overlaps overlay placing position precision primary real references returning right row select session_user setof similar smallint "
                            + "some substring symmetric system_user table tablesample then time timestamp to trailing treat trim true union unique user using values varchar "
                            + "variadic verbose when where window with json_array json_arrayagg json_exists json_object json_objectagg json_query json_scalar "
                            + "json_serialize json_table json_value merge_action xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi "
                            + "xmlroot xmlserialize xmltable")
                    .split(" "));

    private Texts() {}

    public static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    /** Returns the characters from {@code start}, inclusive, to {@code end}, exclusive. Both are 0-based and may be out of range. */
    public static String sliceCharacters(String text, long start, long end) {
        int characterCount = countCharacters(text);
        int from = Math.clamp(start, 0, characterCount);
        int to = Math.clamp(end, from, characterCount);
        return characterCount == text.length()
                ? text.substring(from, to)
                : text.substring(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to));
    }

    public static String stripTrailingSpaces(String text) {
        return CharMatcher.is(' ').trimTrailingFrom(text);
    }

    public static PaddedText splitPadding(String text) {
        String stripped = stripTrailingSpaces(text);
        return new PaddedText(stripped, text.length() - stripped.length());
    }

    /** Refuses a computed value of {@code length} characters or elements that is too large to send, and announces it to the {@link ValueMeter}. */
    public static void checkLength(long length) {
        if (length > Limits.MAX_MESSAGE_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "requested length " + length + " exceeds the limit of " + Limits.MAX_MESSAGE_BYTES);
        }
        ValueMeter.reserveBytes(length);
    }

    /** Returns {@code name} as SQL text, in double quotes only if it needs them. */
    public static String quoteIdentifier(String name) {
        ValueMeter.reserveBytes(2L * name.length());
        return PLAIN_IDENTIFIER.matcher(name).matches() && !KEYWORDS.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String text) {
        ValueMeter.reserveBytes(2L * text.length());
        return (text.indexOf('\\') >= 0 ? "E'" : "'")
                + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    /** Returns the longest prefix of {@code text} that has whole characters and at most {@code maxBytes} bytes in UTF-8. */
    public static String truncateUtf8(String text, int maxBytes) {
        int length = Math.min(text.length(), maxBytes);
        while (length > 0
                && (Character.isHighSurrogate(text.charAt(length - 1))
                        || Utf8.encodedLength(text.substring(0, length)) > maxBytes)) {
            length--;
        }
        return text.substring(0, length);
    }
}
