package dev.tidemark.sql.copy;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of one COPY statement.
 *
 * @param forceQuote the columns whose values CSV output always quotes; like the next two, it may be {@code *} for all
 * @param forceNotNull the columns in which an unquoted {@code nullText} is not NULL
 * @param forceNull the columns in which a quoted {@code nullText} is NULL too
 * @param encoding the encoding of the input
 */
public record CopyOptions(
        Format format,
        byte delimiter,
        String nullText,
        Header header,
        byte quote,
        byte escape,
        List<String> forceQuote,
        List<String> forceNotNull,
        List<String> forceNull,
        Charset encoding) {
    private static final List<String> CSV_OPTIONS =
            List.of("quote", "escape", "force_quote", "force_not_null", "force_null");
    private static final List<String> TEXT_OPTIONS = List.of("delimiter", "null", "header");
    /** FREEZE and LOG_VERBOSITY do not change the result, and are accepted without effect. */
    private static final List<String> COMMON_OPTIONS =
            List.of("format", "encoding", "freeze", "log_verbosity", "on_error");

    private static final String RESERVED_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

    /** The file format. */
    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    /** Whether the first line holds the column names, and whether they are verified. */
    public enum Header {
        ABSENT,
        PRESENT,
        MATCH
    }

    /** Validates {@code options}, which maps each lower-case name to its values. An option without a value has an empty list. */
    public static CopyOptions parseOptions(Map<String, List<String>> options) {
        Format format = parseFormat(getValue(options, "format", "text"));
        options.keySet().forEach(name -> checkApplicable(name, format));
        if (!getValue(options, "on_error", "stop").equalsIgnoreCase("stop")) {
            throw SqlException.createUnsupported("COPY ON_ERROR other than stop");
        }
        boolean isCsv = format == Format.CSV;
        byte delimiter = getCharacter(options, "delimiter", isCsv ? ',' : '\t');
        byte quote = getCharacter(options, "quote", '"');
        String nullText = getValue(options, "null", isCsv ? "" : "\\N");
        if (delimiter == '\r'
                || delimiter == '\n'
                || (isCsv ? delimiter == quote : RESERVED_TEXT_DELIMITERS.indexOf(delimiter) >= 0)) {
            throw ValueErrors.createInvalidArgument("COPY delimiter cannot be \"" + (char) delimiter + "\"");
        }
        if (CharMatcher.anyOf("\r\n" + (char) delimiter + (isCsv ? (char) quote : ""))
                .matchesAnyOf(nullText)) {
            throw ValueErrors.createInvalidArgument(
                    "COPY null representation cannot contain a line break, the delimiter or the quote character");
        }
        return new CopyOptions(
                format,
                delimiter,
                nullText,
                parseHeader(options.get("header")),
                quote,
                getCharacter(options, "escape", (char) quote),
                options.getOrDefault("force_quote", List.of()),
                options.getOrDefault("force_not_null", List.of()),
                options.getOrDefault("force_null", List.of()),
                parseEncoding(getValue(options, "encoding", "utf8")));
    }

    /** Returns for each of {@code columnNames} whether the column list {@code selection} includes it. */
    static boolean[] selectColumns(List<String> selection, List<String> columnNames) {
        boolean[] isSelected = new boolean[columnNames.size()];
        for (String name : selection) {
            if (name.equals("*")) {
                Arrays.fill(isSelected, true);
            } else if (columnNames.contains(name)) {
                isSelected[columnNames.indexOf(name)] = true;
            } else {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE, "column \"" + name + "\" not referenced by COPY");
            }
        }
        return isSelected;
    }

    private static void checkApplicable(String name, Format format) {
        if (CSV_OPTIONS.contains(name)) {
            if (format != Format.CSV) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, "COPY " + Ascii.toUpperCase(name) + " requires CSV mode");
            }
        } else if (TEXT_OPTIONS.contains(name)) {
            if (format == Format.BINARY) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "cannot specify " + Ascii.toUpperCase(name) + " in BINARY mode");
            }
        } else if (name.equals("default") || name.equals("reject_limit")) {
            throw SqlException.createUnsupported("COPY option " + Ascii.toUpperCase(name));
        } else if (!COMMON_OPTIONS.contains(name)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
        }
    }

    private static String getValue(Map<String, List<String>> options, String name, String defaultValue) {
        List<String> values = options.getOrDefault(name, List.of(defaultValue));
        if (values.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires one parameter");
        }
        return values.getFirst();
    }

    private static byte getCharacter(Map<String, List<String>> options, String name, char defaultValue) {
        byte[] bytes = getValue(options, name, String.valueOf(defaultValue)).getBytes(StandardCharsets.UTF_8);
        if (bytes.length != 1) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
        }
        return bytes[0];
    }

    private static Format parseFormat(String name) {
        return Arrays.stream(Format.values())
                .filter(format -> format.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> ValueErrors.createInvalidArgument("COPY format \"" + name + "\" not recognized"));
    }

    private static Header parseHeader(@Nullable List<String> values) {
        if (values == null) {
            return Header.ABSENT;
        }
        String value = values.isEmpty() ? "true" : values.getFirst();
        if (value.equalsIgnoreCase("match")) {
            return Header.MATCH;
        }
        return ValueFormats.parseBoolean(value) ? Header.PRESENT : Header.ABSENT;
    }

    private static Charset parseEncoding(String name) {
        if (ValueFormats.isUtf8Name(name)) {
            return StandardCharsets.UTF_8;
        }
        return switch (CharMatcher.anyOf("-_").removeFrom(Ascii.toLowerCase(name))) {
            case "latin1", "iso88591" -> StandardCharsets.ISO_8859_1;
            case "win1252", "windows1252" -> Charset.forName("windows-1252");
            default -> throw SqlException.createUnsupported("COPY encoding " + name);
        };
    }
}
