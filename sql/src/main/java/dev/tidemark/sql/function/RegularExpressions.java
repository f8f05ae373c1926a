package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.WorkMeter;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles PostgreSQL's regular expressions for RE2, which matches in linear time and therefore has no back references or look-around. */
final class RegularExpressions {
    private static final int MAX_CACHED_PATTERN_COUNT = 256;
    private static final Cache<Key, Compiled> CACHE =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_PATTERN_COUNT).build();
    private static final Pattern EMBEDDED_FLAGS = Pattern.compile("(?:\\*\\*\\*:)?(?:\\(\\?([a-z]+)\\))?");

    /** Starts a class that is translated to a list of its ranges. */
    private static final Pattern LISTED_CLASS = Pattern.compile("\\\\[wW]|\\[:");

    /** A pattern with more such classes is compiled for the blocks of code points that its text has. */
    private static final int MAX_COMPLETE_CLASS_COUNT = 12;

    /** RE2/J copies the rest of the pattern for each member of a class, so parsing takes quadratic time. */
    private static final int CHARACTER_PAIRS_PER_STEP = 4096;

    /** A shorter translation is compiled wherever it is first needed, because the result is cached. */
    private static final int MIN_CHARGED_LENGTH = 32 << 10;

    private record Key(String pattern, String flags, CodePointBlocks blocks) {}

    /** {@code variant} matches the same texts with other priorities, and is null if these cannot change a group. */
    private record Compiled(
            Pattern pattern, @Nullable Pattern variant, boolean hasWordBoundary, boolean hasSkippableRepeatedGroup) {}

    private RegularExpressions() {}

    /** {@code flags} holds the letters of {@code regexp_replace}; the caller interprets {@code g}. */
    static Matcher createMatcher(String text, String pattern, String flags) {
        Compiled compiled = getCompiled(text, pattern, flags);
        WorkBudget.chargeActive((long) compiled.pattern().programSize() * text.length());
        if (compiled.hasWordBoundary()
                && text.codePoints().anyMatch(symbol -> symbol > Ascii.MAX && RegexClasses.isWordCharacter(symbol))) {
            throw SqlException.createUnsupported(
                    "\\y or \\Y in a regular expression, for a text with letters outside ASCII");
        }
        return compiled.pattern().matcher(text);
    }

    /** Refuses the current match of {@code matcher} if RE2's priorities and PostgreSQL's could divide it differently among its groups. */
    static void checkGroups(Matcher matcher, String pattern, String flags) {
        Compiled compiled = getCompiled(matcher.group(), pattern, flags);
        if (compiled.hasSkippableRepeatedGroup()) {
            throw SqlException.createUnsupported(
                            "capturing an optional group inside a repetition of a regular expression")
                    .getError()
                    .withHint("Write that group as (?:...).")
                    .toException();
        }
        if (!(compiled.variant() instanceof Pattern variant)) {
            return;
        }
        Matcher other = variant.matcher(matcher.group());
        if (other.matches() && !listGroups(matcher).equals(listGroups(other))) {
            throw SqlException.createUnsupported(
                    "a regular expression whose match can be divided among its groups in several ways");
        }
    }

    /** Reversing alternatives renumbers their groups, so the result ignores the numbers. */
    private static List<String> listGroups(Matcher matcher) {
        return IntStream.rangeClosed(1, matcher.groupCount())
                .mapToObj(matcher::group)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }

    static String checkNotGlobal(String flags) {
        if (flags.contains("g")) {
            throw ValueErrors.createInvalidArgument("this function does not support the \"global\" option");
        }
        return flags;
    }

    /** The result is exact for {@code text}, and need not be for others. */
    private static Compiled getCompiled(String text, String pattern, String flags) {
        Key key = new Key(pattern, flags, CodePointBlocks.ALL);
        Compiled compiled = CACHE.getIfPresent(key);
        if (compiled == null && hasManyListedClasses(pattern)) {
            key = new Key(pattern, flags, CodePointBlocks.collectBlocks(text));
            compiled = CACHE.getIfPresent(key);
        }
        if (compiled == null) {
            compiled = compilePattern(pattern, flags, key.blocks());
            CACHE.put(key, compiled);
        }
        return compiled;
    }

    private static boolean hasManyListedClasses(String pattern) {
        Matcher matcher = LISTED_CLASS.matcher(pattern);
        return IntStream.rangeClosed(0, MAX_COMPLETE_CLASS_COUNT).allMatch(_ -> matcher.find());
    }

    private static Compiled compilePattern(String pattern, String flags, CodePointBlocks blocks) {
        if (pattern.startsWith("***=")) {
            throw SqlException.createUnsupported("the prefix ***= in a regular expression");
        }
        Matcher prefix = EMBEDDED_FLAGS.matcher(pattern);
        prefix.lookingAt();
        int allOptions = parseFlags(flags + Strings.nullToEmpty(prefix.group(1)));
        // The translation lists both cases of each letter, because RE2/J's case folding never ends for some, such as
        // U+1C80.
        int options = allOptions & ~Pattern.CASE_INSENSITIVE;
        RegexSyntax syntax = new RegexSyntax(
                pattern.substring(prefix.end()),
                new RegexClasses(options != allOptions, (options & Pattern.MULTILINE) != 0, blocks));
        boolean isShortest = syntax.getPreference() == RegexSyntax.Preference.SHORTEST;
        String translation = syntax.print(isShortest, false);
        String variant = syntax.print(false, true);
        if (translation.length() >= MIN_CHARGED_LENGTH) {
            WorkMeter.chargeOperation((long) translation.length() * translation.length() / CHARACTER_PAIRS_PER_STEP);
        }
        try {
            Pattern compiled = Pattern.compile(translation, isShortest ? options : options | Pattern.LONGEST_MATCH);
            return new Compiled(
                    compiled,
                    compiled.groupCount() == 0 || variant.equals(translation)
                            ? null
                            : Pattern.compile(variant, options),
                    syntax.hasWordBoundary(),
                    syntax.hasSkippableRepeatedGroup());
        } catch (PatternSyntaxException e) {
            throw RegexSyntax.createInvalid(e.getDescription());
        }
    }

    private static int parseFlags(String flags) {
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
        return options;
    }
}
