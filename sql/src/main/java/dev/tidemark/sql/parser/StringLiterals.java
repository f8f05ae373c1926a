package dev.tidemark.sql.parser;

import dev.tidemark.sql.value.ValueFormats;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Decodes standard, escape and dollar-quoted string literals. */
final class StringLiterals {
    private static final Pattern ESCAPE = Pattern.compile(
            "(?<continuation>'\\s+')|''|\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
                    + "|(?<codePoint>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
            Pattern.DOTALL);

    /** A doubled quote, or the end of one part of a string and the start of the next. */
    private static final Pattern QUOTE_PAIR = Pattern.compile("'\\s*'");

    private StringLiterals() {}

    static String decodeString(Token token) {
        String text = token.getText();
        return switch (text.charAt(0)) {
            case '\'' -> decodeQuotes(text.substring(1, text.length() - 1));
            case '$' -> {
                int delimiterLength = text.indexOf('$', 1) + 1;
                yield text.substring(delimiterLength, text.length() - delimiterLength);
            }
            default -> decodeEscapes(text.substring(2, text.length() - 1), token);
        };
    }

    private static String decodeQuotes(String body) {
        return body.indexOf('\'') < 0
                ? body
                : QUOTE_PAIR.matcher(body).replaceAll(pair -> pair.group().length() == 2 ? "'" : "");
    }

    /** Octal and hexadecimal escapes denote bytes, so the result is assembled in UTF-8 and then validated. */
    private static String decodeEscapes(String body, Token token) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Matcher escape = ESCAPE.matcher(body);
        int copiedLength = 0;
        while (escape.find()) {
            bytes.writeBytes(body.substring(copiedLength, escape.start()).getBytes(StandardCharsets.UTF_8));
            copiedLength = escape.end();
            if (escape.group("octal") != null) {
                bytes.write(Integer.parseInt(escape.group("octal"), 8));
            } else if (escape.group("hex") != null) {
                bytes.write(HexFormat.fromHexDigits(escape.group("hex")));
            } else if (escape.group("continuation") == null) {
                bytes.writeBytes(decodeCharacter(escape, token).getBytes(StandardCharsets.UTF_8));
            }
        }
        bytes.writeBytes(body.substring(copiedLength).getBytes(StandardCharsets.UTF_8));
        return ValueFormats.decodeUtf8(bytes.toByteArray(), 0, bytes.size());
    }

    private static String decodeCharacter(Matcher escape, Token token) {
        if (escape.group("codePoint") != null) {
            return convertCodePoint(
                    HexFormat.fromHexDigits(escape.group("codePoint").substring(1)), token);
        }
        if (escape.group("high") != null) {
            return Character.toString(Character.toCodePoint((char) HexFormat.fromHexDigits(escape.group("high")), (char)
                    HexFormat.fromHexDigits(escape.group("low"))));
        }
        String character = Objects.requireNonNullElse(escape.group("other"), "'");
        return switch (character) {
            case "b" -> "\b";
            case "f" -> "\f";
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            case "v" -> "\u000B";
            case "u", "U" -> throw Tokens.createSyntaxError("invalid Unicode escape", token);
            default -> character;
        };
    }

    private static String convertCodePoint(int codePoint, Token token) {
        if (codePoint == 0
                || !Character.isValidCodePoint(codePoint)
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw Tokens.createSyntaxError("invalid Unicode escape value", token);
        }
        return Character.toString(codePoint);
    }
}
