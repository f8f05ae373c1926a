package dev.tidemark.sql.function;

import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One regular expression in PostgreSQL's syntax, parsed so that it can be printed in RE2's with other priorities. */
final class RegexSyntax {
    /** The limit on the length of a pattern after its bounded repetitions are expanded. */
    private static final int MAX_EXPANDED_LENGTH = 10_000;

    /** A class of letters takes about 14,000 characters in the translation. */
    private static final int MAX_TRANSLATED_LENGTH = 4 << 20;

    private static final int MAX_REPETITION_COUNT = 255;
    private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+?]|\\{(\\d{1,9})(,(\\d{0,9}))?\\})\\??");
    private static final Pattern UNSUPPORTED_GROUP = Pattern.compile("\\(\\?(<?[=!]|#)");

    private final String pattern;
    private final RegexClasses classes;
    private final Group root;
    private int position;
    private int translatedLength;
    private boolean hasWordBoundary;

    /** Whether a subexpression matches as much or as little as it can. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    private sealed interface Atom {}

    private record Text(String translation) implements Atom {}

    private record Group(String opening, List<List<Piece>> branches) implements Atom {}

    /** {@code quantifier} is empty if there is none, and lacks the mark of laziness. */
    private record Piece(Atom atom, String quantifier, Preference preference, long expandedLength) {
        boolean canRepeat() {
            return !quantifier.matches("\\??|\\{(\\d+,)?0*[01]\\}");
        }

        boolean isOptional() {
            return quantifier.matches("[*?]|\\{0+[,}].*");
        }
    }

    RegexSyntax(String pattern, RegexClasses classes) {
        this.pattern = pattern;
        this.classes = classes;
        root = parseGroup("(?:", 0);
        if (position < pattern.length()) {
            throw createInvalid("parentheses () not balanced");
        }
    }

    /** Returns the preference of the whole pattern, which is that of its first part that has one. */
    Preference getPreference() {
        return getPreference(root);
    }

    /** Returns whether one round of a repetition can skip a capturing group in it. RE2 then keeps the text of an earlier round, and PostgreSQL does not. */
    boolean hasSkippableRepeatedGroup() {
        return hasSkippableRepeatedGroup(root, false, false);
    }

    private static boolean hasSkippableRepeatedGroup(Group group, boolean isRepeated, boolean isSkippable) {
        boolean mayBeAbsent = isSkippable || (isRepeated && group.branches().size() > 1);
        return (isSkippable && group.opening().equals("("))
                || group.branches().stream()
                        .flatMap(List::stream)
                        .anyMatch(piece -> piece.atom() instanceof Group inner
                                && hasSkippableRepeatedGroup(
                                        inner,
                                        isRepeated || piece.canRepeat(),
                                        mayBeAbsent || (isRepeated && piece.isOptional())));
    }

    boolean hasWordBoundary() {
        return hasWordBoundary;
    }

    /** Returns the pattern for RE2, with every quantifier lazy if {@code isLazy}, and its alternatives in reverse if {@code isReversed}. */
    String print(boolean isLazy, boolean isReversed) {
        return printAtom(root, isLazy, isReversed);
    }

    private static String printAtom(Atom atom, boolean isLazy, boolean isReversed) {
        return switch (atom) {
            case Text(String translation) -> translation;
            case Group(String opening, List<List<Piece>> branches) ->
                (isReversed ? branches.reversed() : branches)
                        .stream()
                                .map(branch -> branch.stream()
                                        .map(piece -> printPiece(piece, isLazy, isReversed))
                                        .collect(Collectors.joining()))
                                .collect(Collectors.joining("|", opening, ")"));
        };
    }

    private static String printPiece(Piece piece, boolean isLazy, boolean isReversed) {
        boolean hasMark = !piece.quantifier().isEmpty() && (isLazy || piece.preference() == Preference.SHORTEST);
        return printAtom(piece.atom(), isLazy, isReversed) + piece.quantifier() + (hasMark ? "?" : "");
    }

    private static Preference getPreference(Atom atom) {
        if (!(atom instanceof Group group)) {
            return Preference.NONE;
        }
        return group.branches().size() > 1
                ? Preference.LONGEST
                : group.branches().getFirst().stream()
                        .map(Piece::preference)
                        .filter(preference -> preference != Preference.NONE)
                        .findFirst()
                        .orElse(Preference.NONE);
    }

    private static long measureAtom(Atom atom) {
        return atom instanceof Group group
                ? 1
                        + group.branches().stream()
                                .flatMap(List::stream)
                                .mapToLong(Piece::expandedLength)
                                .sum()
                : 1;
    }

    /** Parses up to the closing parenthesis. It refuses a pattern whose nesting or expansion would exhaust the stack or the heap. */
    private Group parseGroup(String opening, int depth) {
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
        return new Group(opening, branches);
    }

    private Piece parseQuantifier(Atom atom) {
        Matcher matcher = matchQuantifier();
        if (matcher == null) {
            return new Piece(atom, "", getPreference(atom), measureAtom(atom));
        }
        String text = matcher.group();
        position += text.length();
        boolean isLazy = text.length() > 1 && text.endsWith("?");
        String bound = Strings.isNullOrEmpty(matcher.group(3)) ? matcher.group(1) : matcher.group(3);
        int count = bound == null ? 1 : Integer.parseInt(bound);
        if (count > MAX_REPETITION_COUNT) {
            throw createInvalid("invalid repetition count(s)");
        }
        boolean isFixed = matcher.group(1) != null && matcher.group(2) == null;
        Preference preference = isLazy ? Preference.SHORTEST : Preference.LONGEST;
        return new Piece(
                atom,
                isLazy ? text.substring(0, text.length() - 1) : text,
                isFixed ? getPreference(atom) : preference,
                measureAtom(atom) * Math.max(count, 1));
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
        translatedLength += translation.length();
        if (translatedLength > MAX_TRANSLATED_LENGTH) {
            throw createInvalid("regular expression is too complex");
        }
        return new Text(translation);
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
        Group group = parseGroup(opening, depth);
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
