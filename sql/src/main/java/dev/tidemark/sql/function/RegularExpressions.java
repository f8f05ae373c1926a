package dev.tidemark.sql.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.value.ValueErrors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compiles PostgreSQL's regular expressions for RE2, which matches in linear time and therefore has no back references or look-around. */
final class RegularExpressions {
    /** The limit on the length of a pattern after its bounded repetitions are expanded. */
    private static final int MAX_EXPANDED_LENGTH = 10_000;

    private static final int MAX_CACHED_PATTERN_COUNT = 256;
    private static final Cache<Key, Pattern> CACHE =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_PATTERN_COUNT).build();
    private static final Pattern TOKEN = Pattern.compile(
            "(?s)\\\\.|\\[\\^?\\]?(?:\\[:\\w+:\\]|\\\\.|[^\\]])*\\]|\\{(?:\\d+,)?(\\d{1,9}),?\\}|\\(\\?<?[=!]|\\(\\?|.");

    private record Key(String pattern, String flags) {}

    private RegularExpressions() {}

    /** {@code flags} holds the letters of {@code regexp_replace}; the caller interprets {@code g}. */
    static Matcher createMatcher(String text, String pattern, String flags) {
        Key key = new Key(pattern, flags);
        Pattern compiled = CACHE.getIfPresent(key);
        if (compiled == null) {
            compiled = compilePattern(pattern, flags);
            CACHE.put(key, compiled);
        }
        WorkBudget.chargeActive((long) compiled.programSize() * text.length());
        return compiled.matcher(text);
    }

    private static Pattern compilePattern(String pattern, String flags) {
        int options = Pattern.DOTALL;
        for (char flag : flags.toCharArray()) {
            options = switch (flag) {
                case 'g' -> options;
                case 'i' -> options | Pattern.CASE_INSENSITIVE;
                case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
                case 'n', 'm' -> (options & ~Pattern.DOTALL) | Pattern.MULTILINE;
                case 's' -> (options | Pattern.DOTALL) & ~Pattern.MULTILINE;
                case 'b', 'e', 'p', 'q', 't', 'w', 'x' ->
                    throw SqlException.createUnsupported("regular expression option \"" + flag + "\"");
                default ->
                    throw ValueErrors.createInvalidArgument("invalid regular expression option: \"" + flag + "\"");
            };
        }
        List<String> tokens = splitTokens(pattern);
        boolean hasLazyQuantifier = IntStream.range(1, tokens.size())
                .anyMatch(index -> tokens.get(index).equals("?")
                        && "*+?{".indexOf(tokens.get(index - 1).charAt(0)) >= 0);
        try {
            return Pattern.compile(
                    tokens.stream().map(RegularExpressions::translateToken).collect(Collectors.joining()),
                    hasLazyQuantifier ? options : options | Pattern.LONGEST_MATCH);
        } catch (PatternSyntaxException e) {
            throw createInvalid(e.getDescription());
        }
    }

    /** Also refuses a pattern whose nesting or expansion would exhaust the stack or the heap. */
    private static List<String> splitTokens(String pattern) {
        List<String> tokens = new ArrayList<>();
        Deque<Long> groupStarts = new ArrayDeque<>();
        long expandedLength = 0;
        long atomLength = 0;
        for (Matcher matcher = TOKEN.matcher(pattern); matcher.find(); ) {
            String token = matcher.group();
            tokens.add(token);
            if (matcher.group(1) != null) {
                expandedLength += atomLength * Long.parseLong(matcher.group(1));
            } else {
                if (token.startsWith("(")) {
                    groupStarts.push(expandedLength);
                }
                atomLength = token.equals(")") && !groupStarts.isEmpty() ? expandedLength - groupStarts.pop() : 1;
                expandedLength++;
            }
            if (expandedLength > MAX_EXPANDED_LENGTH || groupStarts.size() > Limits.MAX_NESTING_DEPTH) {
                throw createInvalid("regular expression is too complex");
            }
        }
        return tokens;
    }

    private static String translateToken(String token) {
        return switch (token) {
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\b" -> "\\x08";
            case "\\B" -> "\\\\";
            case "\\w" -> "[\\pL\\d_]";
            case "\\W" -> "[^\\pL\\d_]";
            case "\\m",
                    "\\M",
                    "(?=",
                    "(?!",
                    "(?<=",
                    "(?<!",
                    "\\1",
                    "\\2",
                    "\\3",
                    "\\4",
                    "\\5",
                    "\\6",
                    "\\7",
                    "\\8",
                    "\\9" -> throw SqlException.createUnsupported(token + " in a regular expression");
            default ->
                token.startsWith("[")
                        ? token.replace("[:alpha:]", "\\pL")
                                .replace("[:alnum:]", "\\pL\\d")
                                .replace("[:upper:]", "\\p{Lu}")
                                .replace("[:lower:]", "\\p{Ll}")
                                .replace("\\w", "\\pL\\d_")
                        : token;
        };
    }

    private static SqlException createInvalid(String reason) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }
}
