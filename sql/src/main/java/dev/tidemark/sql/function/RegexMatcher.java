package dev.tidemark.sql.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.function.RegexSyntax.Group;
import dev.tidemark.sql.function.RegexSyntax.Piece;
import dev.tidemark.sql.function.RegexSyntax.Preference;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The successive matches of a pattern in one text. RE2 prefers earlier alternatives, whereas in PostgreSQL each part of a pattern, from
 * left to right, takes the longest or shortest text that lets the rest match. So RE2 only searches, and this class chooses the end of
 * a shortest match and the text of each group. Not thread-safe.
 */
final class RegexMatcher {
    private final RegexSyntax syntax;
    private final String text;
    private final RegexAutomaton automaton;
    private final @Nullable Matcher searcher;
    private @Nullable BitSet matchStarts;
    private int searchIndex;
    private Range match = new Range(0, 0);

    /** By group number. Null until a group of the current match is read. */
    private @Nullable Range @Nullable [] groups;

    private record Range(int start, int end) {}

    /** Charges {@code stepsPerRead} for each character that RE2 reads, which lets a search be cancelled. */
    private record MeteredText(String text, int stepsPerRead, WorkMeter meter) implements CharSequence {
        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            meter.addSteps(stepsPerRead);
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    /** If {@code pattern} is null, the automaton also searches. */
    RegexMatcher(RegexSyntax syntax, @Nullable Pattern pattern, String text) {
        this.syntax = syntax;
        this.text = text;
        automaton = new RegexAutomaton(syntax, text);
        searcher =
                pattern == null ? null : pattern.matcher(new MeteredText(text, pattern.programSize(), new WorkMeter()));
    }

    /** Advances to the next match, and returns whether there is one. */
    boolean findNext() {
        int start = searchIndex > text.length() ? -1 : findStart();
        if (start < 0) {
            return false;
        }
        List<Piece> root = List.of(syntax.getRoot());
        int end = searcher == null || isShortest(root)
                ? automaton.findEnd(root, start, text.length(), isShortest(root), _ -> true)
                : searcher.end();
        match = new Range(start, end);
        groups = null;
        searchIndex = end;
        if (start == end) {
            searchIndex += end < text.length() ? Character.charCount(text.codePointAt(end)) : 1;
        }
        return true;
    }

    private int findStart() {
        if (searcher != null) {
            try {
                return searcher.find(searchIndex) ? searcher.start() : -1;
            } catch (StackOverflowError e) {
                // RE2/J recurses over adjacent optional elements.
                throw SqlException.createAbort(SqlError.fromFailure(e));
            }
        }
        if (matchStarts == null) {
            matchStarts = automaton
                    .findStarts(List.of(List.of(syntax.getRoot())), 0, text.length(), false)
                    .getFirst();
        }
        return matchStarts.nextSetBit(searchIndex);
    }

    int getStart() {
        return match.start();
    }

    int getEnd() {
        return match.end();
    }

    int getGroupCount() {
        return syntax.getGroupCount();
    }

    /** Returns the whole match if {@code number} is 0, and null for a group that took no part in it. */
    @Nullable
    String getGroup(int number) {
        if (number == 0) {
            return text.substring(match.start(), match.end());
        }
        if (groups == null) {
            groups = new Range[getGroupCount() + 1];
            capturePiece(syntax.getRoot(), match, groups);
        }
        return groups[number] instanceof Range(int start, int end) ? text.substring(start, end) : null;
    }

    /** Stores in {@code result} the groups of {@code piece}, which matches {@code range}. Only its last repetition captures. */
    private void capturePiece(Piece piece, Range range, @Nullable Range[] result) {
        if (!piece.hasCapture() || !(piece.atom() instanceof Group group)) {
            return;
        }
        boolean isEmpty = range.start() == range.end();
        if (isEmpty && piece.minCount() == 0 && isShortest(List.of(RegexSyntax.createPiece(group)))) {
            return;
        }
        Range last =
                isEmpty || piece.maxCount() == 1 ? range : new Range(findLastRepetition(piece, range), range.end());
        boolean mustMatch = group.branches().size() == 1 && piece.minCount() > 0;
        for (List<Piece> branch : group.branches()) {
            if (mustMatch || automaton.findEnd(branch, last.start(), last.end(), false, _ -> true) == last.end()) {
                result[group.number()] = last;
                captureBranch(branch, last, result);
                return;
            }
        }
    }

    private void captureBranch(List<Piece> branch, Range range, @Nullable Range[] result) {
        if (branch.stream().anyMatch(Piece::hasCapture)) {
            List<List<Piece>> segments = splitBranch(branch);
            List<Range> ranges = divideRange(segments, range);
            for (int index = 0; index < segments.size(); index++) {
                capturePiece(segments.get(index).getFirst(), ranges.get(index), result);
            }
        }
    }

    /** Adjacent pieces choose their text together, unless they capture or have conflicting preferences. */
    private static List<List<Piece>> splitBranch(List<Piece> branch) {
        List<List<Piece>> segments = new ArrayList<>();
        List<Piece> segment = new ArrayList<>();
        Preference preference = Preference.NONE;
        for (Piece piece : branch) {
            preference = preference.combineWith(piece.combinedPreference());
            if (piece.hasCapture() || preference == Preference.MIXED) {
                segments.add(segment);
                segments.add(List.of(piece));
                segment = new ArrayList<>();
                preference = Preference.NONE;
            } else {
                segment.add(piece);
            }
        }
        segments.add(segment);
        segments.removeIf(List::isEmpty);
        return segments;
    }

    /** Returns the part of {@code range} that each of {@code segments} takes. */
    private List<Range> divideRange(List<List<Piece>> segments, Range range) {
        List<BitSet> laterStarts =
                automaton.findStarts(segments.subList(1, segments.size()), range.start(), range.end(), true);
        List<Range> ranges = new ArrayList<>();
        int start = range.start();
        for (BitSet offsets : laterStarts) {
            List<Piece> segment = segments.get(ranges.size());
            int end = automaton.findEnd(
                    segment, start, range.end(), isShortest(segment), index -> offsets.get(index - range.start()));
            ranges.add(new Range(start, end));
            start = end;
        }
        ranges.add(new Range(start, range.end()));
        return ranges;
    }

    /**
     * Returns the start of the last repetition of {@code piece} in the nonempty {@code range}. If one is required, the earlier ones
     * choose together by the quantifier's preference. Otherwise each chooses a nonempty text by the atom's.
     */
    private int findLastRepetition(Piece piece, Range range) {
        List<Piece> single = List.of(RegexSyntax.createPiece(piece.atom()));
        Piece others = piece.removeRepetition();
        if (piece.minCount() > 0) {
            return divideRange(List.of(List.of(others), single), range)
                    .getLast()
                    .start();
        }
        RegexAutomaton.Repetitions unbounded =
                automaton.findRepetitions(single, range.start(), range.end(), isShortest(single));
        if (unbounded.count() <= piece.maxCount()) {
            return unbounded.lastStart();
        }
        int start = range.start();
        for (; ; others = others.removeRepetition()) {
            BitSet offsets = automaton
                    .findStarts(List.of(List.of(others)), range.start(), range.end(), true)
                    .getFirst();
            offsets.clear(start - range.start());
            int end = automaton.findEnd(
                    single, start, range.end(), isShortest(single), index -> offsets.get(index - range.start()));
            if (end == range.end()) {
                return start;
            }
            start = end;
        }
    }

    private static boolean isShortest(List<Piece> pieces) {
        return RegexSyntax.getPreference(pieces) == Preference.SHORTEST;
    }
}
