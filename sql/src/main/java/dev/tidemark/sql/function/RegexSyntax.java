package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One regular expression in PostgreSQL's syntax, parsed into a tree whose leaves are in RE2's. Any thread may use it. */
final class RegexSyntax {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** The limit on the length of a pattern after its bounded repetitions are expanded. */
    private static final int MAX_EXPANDED_LENGTH = 10_000;

    /** A class of letters takes about 14,000 characters in the translation. */
    private static final int MAX_TRANSLATED_LENGTH = 4 << 20;

    private static final int MAX_REPETITION_COUNT = 255;
    private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+?]|\\{(\\d{1,9})(,(\\d{0,9}))?\\})\\??");
    private static final Pattern UNSUPPORTED_GROUP = Pattern.compile("\\(\\?(<?[=!]|#)");

    /** RE2/J copies the rest of the pattern for each member of a class, so parsing takes quadratic time. */
    private static final int CHARACTER_PAIRS_PER_STEP = 4096;

    /** A shorter translation is compiled wherever it is first needed, because the result is cached. */
    private static final int MIN_CHARGED_LENGTH = 32 << 10;

    /** RE2/J's parser cannot be cancelled, so it gets a longer translation one leaf at a time. */
    private static final int MAX_COMPILED_LENGTH = 192 << 10;

    /** A shorter translation has no class of letters, and compiles about as quickly as the pattern is parsed. */
    private static final int MIN_DEFERRED_LENGTH = 8 << 10;

    /** The translated length of an element that does not count towards {@link #MIN_DEFERRED_LENGTH}, so that only large classes do. */
    private static final int LENGTH_PER_LITERAL = 20;

    private static final int BYTES_PER_ELEMENT = 1024;
    private static final int BYTES_PER_CHARACTER = 4;
    private static final int MAX_SHARED_TEST_BYTES = 4 << 20;

    /** Lets all patterns share the compiled form of a class. */
    private static final Cache<SymbolTestKey, IntPredicate> SHARED_SYMBOL_TESTS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_SHARED_TEST_BYTES)
            .<SymbolTestKey, IntPredicate>weigher((key, _) -> BYTES_PER_ELEMENT
                    + BYTES_PER_CHARACTER * key.leaf().translation().length())
            .build();

    private final String pattern;
    private final int options;
    private final RegexClasses classes;
    private final Map<String, Text> leaves = new HashMap<>();
    private final Map<Text, IntPredicate> symbolTests = new ConcurrentHashMap<>();
    private final Piece root;
    private int position;
    private int groupCount;

    /** The length of the distinct leaves. */
    private int translatedLength;

    /** The length of all leaves. */
    private long printedLength;

    private boolean hasWordBoundary;

    /** Whether a subexpression matches as much or as little as it can. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST,
        /** Only a result of {@link #combineWith}. */
        MIXED;

        Preference combineWith(Preference other) {
            if (this == NONE) {
                return other;
            }
            return other == NONE || other == this ? this : MIXED;
        }
    }

    private record SymbolTestKey(Text leaf, int options) {}

    sealed interface Atom {}

    /** An anchor, or a test of one symbol. */
    record Text(String translation) implements Atom {}

    /** {@code number} is 0 if the group does not capture. */
    record Group(int number, List<List<Piece>> branches) implements Atom {}

    /** {@code combinedPreference} and {@code hasCapture} cover all subexpressions. */
    record Piece(
            Atom atom,
            int minCount,
            int maxCount,
            Preference preference,
            Preference combinedPreference,
            boolean hasCapture,
            long expandedLength) {
        Piece removeRepetition() {
            return new Piece(
                    atom,
                    Math.max(0, minCount - 1),
                    maxCount == UNBOUNDED ? UNBOUNDED : maxCount - 1,
                    preference,
                    combinedPreference,
                    hasCapture,
                    expandedLength);
        }
    }

    /** {@code options} holds flags of {@link Pattern}. */
    RegexSyntax(String pattern, int options) {
        this.pattern = pattern;
        // The translation lists both cases of each letter, because RE2/J's case folding never ends for some, such as
        // U+1C80.
        this.options = options & ~Pattern.CASE_INSENSITIVE;
        classes = new RegexClasses(this.options != options, isNewlineSensitive());
        root = createPiece(parseGroup(0, 0));
        if (position < pattern.length()) {
            throw createInvalid("parentheses () not balanced");
        }
    }

    Piece getRoot() {
        return root;
    }

    int getGroupCount() {
        return groupCount;
    }

    boolean isNewlineSensitive() {
        return (options & Pattern.MULTILINE) != 0;
    }

    boolean hasWordBoundary() {
        return hasWordBoundary;
    }

    /** Returns the heap size of this tree and of what RE2 compiles from it. */
    long estimateBytes(boolean hasSearchPattern) {
        return BYTES_PER_ELEMENT * root.expandedLength()
                + BYTES_PER_CHARACTER * ((hasSearchPattern ? printedLength : 0) + pattern.length() + translatedLength);
    }

    /** Returns whether {@link #compileSearchPattern} is cheap, or costs at most the {@code searchSteps} of searching without it. */
    boolean shouldCompileSearchPattern(long searchSteps) {
        return printedLength
                        < Math.min(
                                MAX_COMPILED_LENGTH, MIN_DEFERRED_LENGTH + LENGTH_PER_LITERAL * root.expandedLength())
                || (printedLength <= MAX_COMPILED_LENGTH && estimateCompileSteps(printedLength) <= searchSteps);
    }

    private static long estimateCompileSteps(long translationLength) {
        return translationLength * translationLength / CHARACTER_PAIRS_PER_STEP;
    }

    /** Throws {@link SqlException} for an invalid leaf, as {@link #compileSearchPattern} does. */
    void compileSymbolTests() {
        leaves.values().forEach(leaf -> symbolTests.put(leaf, getSharedSymbolTest(leaf)));
    }

    /** Returns a pattern that finds the start of each match, and the end of a longest one. */
    Pattern compileSearchPattern() {
        boolean isLazy = root.preference() == Preference.SHORTEST;
        return compileTranslation(printPiece(root, isLazy), isLazy ? options : options | Pattern.LONGEST_MATCH);
    }

    IntPredicate getSymbolTest(Text leaf) {
        return symbolTests.computeIfAbsent(leaf, this::getSharedSymbolTest);
    }

    private IntPredicate getSharedSymbolTest(Text leaf) {
        SymbolTestKey key = new SymbolTestKey(leaf, options);
        IntPredicate test = SHARED_SYMBOL_TESTS.getIfPresent(key);
        if (test == null) {
            test = compileSymbolTest(leaf);
            SHARED_SYMBOL_TESTS.put(key, test);
        }
        return test;
    }

    private IntPredicate compileSymbolTest(Text leaf) {
        boolean isNegated = leaf.translation().startsWith("[^");
        List<Pattern> parts = RegexClasses.splitBracket(leaf.translation()).stream()
                .map(part -> compileTranslation(part, options))
                .toList();
        IntPredicate test = symbol ->
                isNegated != parts.stream().anyMatch(part -> part.matches(Character.toString(symbol)) != isNegated);
        BitSet asciiMembers = new BitSet();
        IntStream.rangeClosed(0, Ascii.MAX).filter(test).forEach(asciiMembers::set);
        return symbol -> symbol <= Ascii.MAX ? asciiMembers.get(symbol) : test.test(symbol);
    }

    private Pattern compileTranslation(String translation, int flags) {
        if (printedLength >= MIN_CHARGED_LENGTH) {
            WorkMeter.chargeOperation(estimateCompileSteps(translation.length()));
        }
        try {
            return Pattern.compile(translation, flags);
        } catch (PatternSyntaxException e) {
            throw createInvalid(e.getDescription());
        } catch (StackOverflowError e) {
            throw SqlException.createAbort(SqlError.fromFailure(e));
        }
    }

    private static String printAtom(Atom atom, boolean isLazy) {
        return switch (atom) {
            case Text(String translation) -> translation;
            case Group(int number, List<List<Piece>> branches) ->
                branches.stream()
                        .map(branch -> branch.stream()
                                .map(piece -> printPiece(piece, isLazy))
                                .collect(Collectors.joining()))
                        .collect(Collectors.joining("|", number == 0 ? "(?:" : "(", ")"));
        };
    }

    private static String printPiece(Piece piece, boolean isLazy) {
        String atom = printAtom(piece.atom(), isLazy);
        if (piece.minCount() == 1 && piece.maxCount() == 1) {
            return atom;
        }
        return atom + "{" + piece.minCount() + "," + (piece.maxCount() == UNBOUNDED ? "" : piece.maxCount())
                + (isLazy ? "}?" : "}");
    }

    /** Returns the preference of the first of {@code pieces} that has one. */
    static Preference getPreference(List<Piece> pieces) {
        for (Piece piece : pieces) {
            if (piece.preference() != Preference.NONE) {
                return piece.preference();
            }
        }
        return Preference.NONE;
    }

    /** Returns {@code atom} without a quantifier. */
    static Piece createPiece(Atom atom) {
        if (!(atom instanceof Group(int number, List<List<Piece>> branches))) {
            return new Piece(atom, 1, 1, Preference.NONE, Preference.NONE, false, 1);
        }
        Preference preference = branches.size() > 1 ? Preference.LONGEST : getPreference(branches.getFirst());
        Preference combined = preference;
        boolean hasCapture = number > 0;
        long expandedLength = 1;
        for (Piece piece : Iterables.concat(branches)) {
            combined = combined.combineWith(piece.combinedPreference());
            hasCapture |= piece.hasCapture();
            expandedLength += piece.expandedLength();
        }
        return new Piece(atom, 1, 1, preference, combined, hasCapture, expandedLength);
    }

    /** Parses up to the closing parenthesis. It refuses a pattern whose nesting or expansion would exhaust the stack or the heap. */
    private Group parseGroup(int number, int depth) {
        List<List<Piece>> branches = new ArrayList<>(List.of(new ArrayList<>()));
        long expandedLength = 0;
        while (position < pattern.length() && pattern.charAt(position) != ')') {
            if (consumeIf("|")) {
                branches.add(new ArrayList<>());
                expandedLength++;
            } else {
                Piece piece = parseQuantifier(parseAtom(depth));
                branches.getLast().add(piece);
                expandedLength += piece.expandedLength();
            }
            if (expandedLength > MAX_EXPANDED_LENGTH) {
                throw createInvalid("regular expression is too complex");
            }
        }
        return new Group(number, branches);
    }

    private Piece parseQuantifier(Atom atom) {
        Piece single = createPiece(atom);
        Matcher matcher = matchQuantifier();
        if (matcher == null) {
            return single;
        }
        String text = matcher.group();
        position += text.length();
        boolean isLazy = text.length() > 1 && text.endsWith("?");
        String bound = Strings.isNullOrEmpty(matcher.group(3)) ? matcher.group(1) : matcher.group(3);
        int count = bound == null ? 1 : Integer.parseInt(bound);
        int minCount = bound != null ? Integer.parseInt(matcher.group(1)) : text.startsWith("+") ? 1 : 0;
        if (count > MAX_REPETITION_COUNT || minCount > count) {
            throw createInvalid("invalid repetition count(s)");
        }
        boolean isUnbounded = bound == null ? !text.startsWith("?") : text.contains(",}");
        if (count == 0 && !isUnbounded) {
            return new Piece(atom, 0, 0, Preference.NONE, Preference.NONE, false, single.expandedLength());
        }
        boolean isFixed = matcher.group(1) != null && matcher.group(2) == null;
        Preference preference = isFixed ? single.preference() : isLazy ? Preference.SHORTEST : Preference.LONGEST;
        return new Piece(
                atom,
                minCount,
                isUnbounded ? UNBOUNDED : count,
                preference,
                preference.combineWith(single.combinedPreference()),
                single.hasCapture(),
                single.expandedLength() * Math.max(count, 1));
    }

    private @Nullable Matcher matchQuantifier() {
        if (position == pattern.length() || "*+?{".indexOf(pattern.charAt(position)) < 0) {
            return null;
        }
        Matcher matcher = QUANTIFIER.matcher(pattern.substring(position));
        return matcher.lookingAt() ? matcher : null;
    }

    private Atom parseAtom(int depth) {
        if (matchQuantifier() != null) {
            throw createInvalid("quantifier operand invalid");
        }
        int start = position;
        int symbol = pattern.codePointAt(position);
        if (symbol == '(') {
            return parseParentheses(depth + 1);
        }
        if (symbol == '[') {
            position = findBracketEnd(pattern, start);
            return createText(classes.translateBracket(pattern.substring(start, position)));
        }
        if (symbol == '\\') {
            position = RegexClasses.findEscapeEnd(pattern, start);
            String escape = pattern.substring(start, position);
            hasWordBoundary |= escape.equalsIgnoreCase("\\y");
            return createText(classes.translateEscape(escape));
        }
        position += Character.charCount(symbol);
        return createText(".^$".indexOf(symbol) >= 0 ? Character.toString(symbol) : classes.translateLiteral(symbol));
    }

    private Text createText(String translation) {
        printedLength += translation.length();
        translatedLength += leaves.containsKey(translation) ? 0 : translation.length();
        if (translatedLength > MAX_TRANSLATED_LENGTH) {
            throw createInvalid("regular expression is too complex");
        }
        return leaves.computeIfAbsent(translation, Text::new);
    }

    private Group parseParentheses(int depth) {
        if (depth > Limits.MAX_NESTING_DEPTH) {
            throw createInvalid("regular expression is too complex");
        }
        if (pattern.startsWith("(?", position)
                && UNSUPPORTED_GROUP.matcher(pattern.substring(position)).lookingAt()) {
            throw SqlException.createUnsupported("look-around or a comment in a regular expression");
        }
        String opening = pattern.startsWith("(?:", position) ? "(?:" : "(";
        position += opening.length();
        Group group = parseGroup(opening.equals("(") ? ++groupCount : 0, depth);
        if (!consumeIf(")")) {
            throw createInvalid("parentheses () not balanced");
        }
        return group;
    }

    private boolean consumeIf(String text) {
        boolean matches = pattern.startsWith(text, position);
        position += matches ? text.length() : 0;
        return matches;
    }

    /** Returns the index after the bracket expression at {@code start}. */
    static int findBracketEnd(String pattern, int start) {
        int index = start + (pattern.startsWith("[^", start) ? 2 : 1);
        for (index += pattern.startsWith("]", index) ? 1 : 0; index < pattern.length(); index++) {
            if (pattern.charAt(index) == ']') {
                return index + 1;
            }
            if (pattern.charAt(index) == '\\') {
                index++;
            } else if (pattern.startsWith("[:", index)) {
                index = Math.max(index, pattern.indexOf(":]", index + 2) + 1);
            }
        }
        throw createInvalid("brackets [] not balanced");
    }

    static SqlException createInvalid(String reason) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }
}
