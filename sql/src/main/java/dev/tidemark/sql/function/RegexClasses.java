package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the escapes and bracket expressions of PostgreSQL's regular expressions for RE2, whose own classes know only ASCII. */
final class RegexClasses {
    private static final Pattern ESCAPE =
            Pattern.compile("(?s)\\\\(?:x\\p{XDigit}+|u\\p{XDigit}{4}|U\\p{XDigit}{8}|0[0-7]{0,2}|[1-3][0-7]{2}|c.|.)");

    /** The classes that RE2 has no name for, in the locale C.UTF-8. Each has hundreds of ranges. */
    private static final Map<String, IntPredicate> LISTED_CLASSES = Map.of(
            "alpha", Character::isAlphabetic,
            "alnum", symbol -> Character.isAlphabetic(symbol) || isDigit(symbol),
            "word", RegexClasses::isWordCharacter,
            "upper", Character::isUpperCase,
            "lower", Character::isLowerCase,
            "\\W", symbol -> !isWordCharacter(symbol),
            "\\S", symbol -> (symbol < '\t' || symbol > '\r') && symbol != 0x85 && !Character.isSpaceChar(symbol));

    private static final Map<String, String> COMPLETE_MEMBER_LISTS =
            Map.copyOf(Maps.transformValues(LISTED_CLASSES, RegexClasses::listMembers));

    /** The members of the other classes, for use between brackets. */
    private static final Map<String, String> CLASSES = Map.ofEntries(
            Map.entry("space", "\\t-\\r\\x85\\pZ"),
            Map.entry("blank", "\\t "),
            Map.entry("cntrl", "\\p{Cc}"),
            Map.entry("punct", "\\pP\\pS"),
            Map.entry("graph", "\\pL\\pM\\pN\\pP\\pS\\p{Cf}\\p{Co}"),
            Map.entry("print", "\\pL\\pM\\pN\\pP\\pS\\p{Cf}\\p{Co}\\p{Zs}"),
            Map.entry("digit", "0-9"),
            Map.entry("xdigit", "0-9A-Fa-f"),
            Map.entry("ascii", "\\x00-\\x7f"));

    private static final Map<Character, String> CLASS_ESCAPES = Map.of('d', "digit", 's', "space", 'w', "word");

    private static final int[] CASED_SYMBOLS = IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(symbol -> Character.toLowerCase(symbol) != symbol || Character.toUpperCase(symbol) != symbol)
            .toArray();

    private static final int BRACKET_PART_LENGTH = 32 << 10;

    private final WorkMeter meter = new WorkMeter();
    private final boolean ignoresCase;
    private final boolean isNewlineSensitive;

    RegexClasses(boolean ignoresCase, boolean isNewlineSensitive) {
        this.ignoresCase = ignoresCase;
        this.isNewlineSensitive = isNewlineSensitive;
    }

    static boolean isWordCharacter(int symbol) {
        return Character.isAlphabetic(symbol) || isDigit(symbol) || symbol == '_';
    }

    private static boolean isDigit(int symbol) {
        return symbol >= '0' && symbol <= '9';
    }

    private static @Nullable String findMembers(String className) {
        return COMPLETE_MEMBER_LISTS.getOrDefault(className, CLASSES.get(className));
    }

    private static String listMembers(IntPredicate isMember) {
        StringBuilder ranges = new StringBuilder();
        for (int symbol = 0; symbol <= Character.MAX_CODE_POINT; symbol++) {
            if (isMember.test(symbol)) {
                ranges.append(formatCharacter(symbol)).append('-');
                while (symbol < Character.MAX_CODE_POINT && isMember.test(symbol + 1)) {
                    symbol++;
                }
                ranges.append(formatCharacter(symbol));
            }
        }
        return ranges.toString();
    }

    private static String formatCharacter(int symbol) {
        return "\\x{" + Integer.toHexString(symbol) + "}";
    }

    /** Returns the index after the escape at {@code start}. */
    static int findEscapeEnd(String pattern, int start) {
        Matcher matcher = ESCAPE.matcher(pattern).region(start, pattern.length());
        if (!matcher.lookingAt()) {
            throw createInvalidEscape();
        }
        return matcher.end();
    }

    String translateLiteral(int symbol) {
        return ignoresCase ? "[" + translateRange(symbol, symbol) + "]" : formatCharacter(symbol);
    }

    private String translateRange(int first, int last) {
        StringBuilder members =
                new StringBuilder(formatCharacter(first)).append('-').append(formatCharacter(last));
        if (ignoresCase) {
            Arrays.stream(CASED_SYMBOLS)
                    .filter(symbol -> symbol >= first && symbol <= last)
                    .flatMap(symbol -> IntStream.of(Character.toLowerCase(symbol), Character.toUpperCase(symbol)))
                    .filter(symbol -> symbol < first || symbol > last)
                    .forEach(symbol -> members.append(formatCharacter(symbol)));
        }
        return members.toString();
    }

    /** Translates an escape outside brackets. */
    String translateEscape(String escape) {
        char letter = escape.charAt(1);
        if (CLASS_ESCAPES.get(Ascii.toLowerCase(letter)) instanceof String name) {
            return (Ascii.isUpperCase(letter) ? "[^" : "[") + findMembers(name) + "]";
        }
        if (escape.matches("\\\\[mM1-9]")) {
            throw SqlException.createUnsupported(escape + " in a regular expression");
        }
        return switch (letter) {
            case 'y' -> "\\b";
            case 'Y' -> "\\B";
            case 'A' -> "\\A";
            case 'Z' -> "\\z";
            default -> translateLiteral(decodeCharacter(escape));
        };
    }

    private static int decodeCharacter(String escape) {
        int letter = escape.codePointAt(1);
        int namedIndex = "abBefnrtv".indexOf(letter);
        if (namedIndex >= 0) {
            return "\u0007\b\\\u001b\f\n\r\t\u000b".charAt(namedIndex);
        }
        if (letter > Ascii.MAX || !Character.isLetterOrDigit(letter)) {
            return letter;
        }
        if (letter == '0' || (isDigit(letter) && escape.length() > 2)) {
            return Integer.parseInt(escape.substring(1), 8);
        }
        if (letter == 'c' && escape.length() > 2) {
            return escape.charAt(2) & 0x1f;
        }
        if (!(Ints.tryParse(escape.substring(2), 16) instanceof Integer symbol)) {
            throw createInvalidEscape();
        }
        return symbol;
    }

    String translateBracket(String bracket) {
        boolean isNegated = bracket.startsWith("[^");
        String body = bracket.substring(isNegated ? 2 : 1, bracket.length() - 1);
        StringBuilder result = new StringBuilder(isNegated ? "[^" : "[");
        Set<String> addedClasses = new HashSet<>();
        for (int index = 0, end; index < body.length(); index = end) {
            meter.addSteps(1);
            end = findMemberEnd(body, index);
            String member = body.substring(index, end);
            if (findClass(member) instanceof String members) {
                result.append(addedClasses.add(member) ? members : "");
            } else if (body.startsWith("-", end) && end + 1 < body.length()) {
                int lastStart = end + 1;
                end = findMemberEnd(body, lastStart);
                result.append(translateRange(decodeMember(member), decodeMember(body.substring(lastStart, end))));
            } else {
                result.append(translateRange(decodeMember(member), decodeMember(member)));
            }
        }
        return result.append(isNegated && isNewlineSensitive ? "\\n]" : "]").toString();
    }

    /** Splits a long translated bracket expression, which RE2/J parses in quadratic time, into several with the same negation. */
    static List<String> splitBracket(String translation) {
        String opening = translation.startsWith("[^") ? "[^" : "[";
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int end; (end = translation.indexOf("}\\x{", start + BRACKET_PART_LENGTH) + 1) > 0; start = end) {
            parts.add((start == 0 ? "" : opening) + translation.substring(start, end) + "]");
        }
        parts.add((start == 0 ? "" : opening) + translation.substring(start));
        return parts;
    }

    private static int findMemberEnd(String body, int start) {
        if (Stream.of("[.", "[=", "[:<", "[:>").anyMatch(prefix -> body.startsWith(prefix, start))) {
            throw SqlException.createUnsupported(
                    "a collating element or a word boundary between brackets in a regular expression");
        }
        if (body.startsWith("[:", start)) {
            return Math.max(start + 2, body.indexOf(":]", start + 2) + 2);
        }
        return body.charAt(start) == '\\' ? findEscapeEnd(body, start) : body.offsetByCodePoints(start, 1);
    }

    private static int decodeMember(String member) {
        if (member.startsWith("[:")) {
            throw RegexSyntax.createInvalid("invalid character class");
        }
        return member.startsWith("\\") ? decodeCharacter(member) : member.codePointAt(0);
    }

    private @Nullable String findClass(String member) {
        return switch (member) {
            case "\\d", "\\s", "\\w" -> findMembers(Objects.requireNonNull(CLASS_ESCAPES.get(member.charAt(1))));
            case "\\D" -> member;
            case "\\S", "\\W" -> findMembers(member);
            default ->
                member.startsWith("[:") && member.indexOf('\\') < 0
                        ? findMembers(CharMatcher.anyOf("[:]")
                                .trimFrom(ignoresCase ? member.replaceFirst("upper|lower", "alpha") : member))
                        : null;
        };
    }

    private static SqlException createInvalidEscape() {
        return RegexSyntax.createInvalid("invalid escape \\ sequence");
    }
}
