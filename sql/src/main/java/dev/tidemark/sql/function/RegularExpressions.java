package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.value.ValueErrors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Compiles PostgreSQL's regular expressions for RE2, which matches in linear time and therefore has no back references or look-around. */
final class RegularExpressions {
    private static final int MAX_CACHED_BYTES = 32 << 20;

    /** One segment, so that the largest pattern fits. */
    private static final Cache<Key, Compiled> CACHE = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<Key, Compiled>weigher((key, compiled) ->
                    Ints.saturatedCast(compiled.syntax().estimateBytes(compiled.searchPattern() != null)
                            + key.pattern().length()
                            + key.flags().length()))
            .build();

    private static final Pattern EMBEDDED_FLAGS = Pattern.compile("(?:\\*\\*\\*:)?(?:\\(\\?([a-z]+)\\))?");

    private record Key(String pattern, String flags) {}

    /** {@code searchSteps} counts the work of the searches without a {@code searchPattern}. */
    private record Compiled(RegexSyntax syntax, @Nullable Pattern searchPattern, AtomicLong searchSteps) {}

    private RegularExpressions() {}

    /** {@code flags} holds the letters of {@code regexp_replace}; the caller interprets {@code g}. */
    static RegexMatcher createMatcher(String text, String pattern, String flags) {
        Compiled compiled = getCompiled(pattern, flags, text.length());
        WorkBudget.chargeActive(compiled.syntax().getRoot().expandedLength() * text.length());
        if (compiled.syntax().hasWordBoundary()
                && text.codePoints().anyMatch(symbol -> symbol > Ascii.MAX && RegexClasses.isWordCharacter(symbol))) {
            throw SqlException.createUnsupported(
                    "\\y or \\Y in a regular expression, for a text with letters outside ASCII");
        }
        return new RegexMatcher(compiled.syntax(), compiled.searchPattern(), text);
    }

    static String checkNotGlobal(String flags) {
        if (flags.contains("g")) {
            throw ValueErrors.createInvalidArgument("this function does not support the \"global\" option");
        }
        return flags;
    }

    /** A costly search pattern is compiled only after as much work without it, so evictions cannot make compilation dominate. */
    private static Compiled getCompiled(String pattern, String flags, int textLength) {
        Key key = new Key(pattern, flags);
        Compiled compiled = CACHE.getIfPresent(key);
        if (compiled == null) {
            compiled = compilePattern(pattern, flags);
            CACHE.put(key, compiled);
        }
        RegexSyntax syntax = compiled.syntax();
        long searchSteps = syntax.getRoot().expandedLength() * (textLength + 1L);
        if (compiled.searchPattern() == null
                && syntax.shouldCompileSearchPattern(compiled.searchSteps().addAndGet(searchSteps))) {
            compiled = new Compiled(syntax, syntax.compileSearchPattern(), compiled.searchSteps());
            CACHE.put(key, compiled);
        }
        return compiled;
    }

    private static Compiled compilePattern(String pattern, String flags) {
        if (pattern.startsWith("***=")) {
            throw SqlException.createUnsupported("the prefix ***= in a regular expression");
        }
        Matcher prefix = EMBEDDED_FLAGS.matcher(pattern);
        prefix.lookingAt();
        RegexSyntax syntax = new RegexSyntax(
                pattern.substring(prefix.end()), parseFlags(flags + Strings.nullToEmpty(prefix.group(1))));
        if (syntax.shouldCompileSearchPattern(0)) {
            return new Compiled(syntax, syntax.compileSearchPattern(), new AtomicLong());
        }
        syntax.compileSymbolTests();
        return new Compiled(syntax, null, new AtomicLong());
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
