package dev.tidemark.sql.function;

import dev.tidemark.sql.function.RegexSyntax.Atom;
import dev.tidemark.sql.function.RegexSyntax.Piece;
import dev.tidemark.sql.value.ValueMeter;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds all indexes of one text at which parts of a pattern can start or end, which RE2 does not expose. Each call simulates a
 * nondeterministic automaton in one pass over its range of the text. Not thread-safe.
 */
final class RegexAutomaton {
    private final RegexSyntax syntax;
    private final String text;
    private final WorkMeter meter = new WorkMeter();

    /** The states to enter at the current index. */
    private final List<State> pendingStates = new ArrayList<>();

    /** The entered states that consume a symbol. */
    private final List<State> consumingStates = new ArrayList<>();

    /** A state is entered at most once in each generation. */
    private long generation;

    /** A division of a range into {@code count} repetitions, of which the last starts at {@code lastStart}. */
    record Repetitions(int count, int lastStart) {
        private Repetitions prependRepetition(int start) {
            return new Repetitions(count + 1, count == 0 ? start : lastStart);
        }
    }

    /** The consuming states of a repetition that is being matched backward from the start of {@code later}. */
    private record PartialMatch(List<State> states, Repetitions later) {}

    private static final class State {
        private final List<State> successors;
        private @Nullable IntPredicate symbolTest;
        private @Nullable IntPredicate indexTest;
        private long enteredGeneration;

        private State(List<State> successors) {
            this.successors = successors;
        }
    }

    RegexAutomaton(RegexSyntax syntax, String text) {
        this.syntax = syntax;
        this.text = text;
    }

    /** Returns the last allowed index up to {@code limit} at which a match from {@code start} ends, the first if {@code isShortest}, or -1. */
    int findEnd(List<Piece> pieces, int start, int limit, boolean isShortest, IntPredicate isAllowed) {
        State accepting = new State(List.of());
        pendingStates.add(buildSequence(pieces, accepting, false));
        int end = -1;
        for (int index = start; ; index += consumeSymbol(consumingStates, text.codePointAt(index))) {
            enterStates(index);
            if (accepting.enteredGeneration == generation && isAllowed.test(index)) {
                end = index;
            }
            if (index >= limit || consumingStates.isEmpty() || (isShortest && end >= 0)) {
                return end;
            }
        }
    }

    /**
     * Returns for each of {@code segments} the offsets from {@code start} at which it and the later ones match up to {@code end}, or
     * up to any index if not {@code isAnchored}.
     */
    List<BitSet> findStarts(List<List<Piece>> segments, int start, int end, boolean isAnchored) {
        ValueMeter.reserveBytes((long) segments.size() * (end - start) / Byte.SIZE);
        List<BitSet> starts = new ArrayList<>();
        State initial = new State(List.of());
        for (List<Piece> segment : segments) {
            BitSet offsets = new BitSet();
            starts.add(offsets);
            State recorder = new State(List.of(initial));
            recorder.indexTest = index -> {
                offsets.set(index - start);
                return true;
            };
            initial = buildSequence(segment, recorder, true);
        }
        for (int index = end; ; index -= consumeSymbol(consumingStates, text.codePointBefore(index))) {
            if (index == end || !isAnchored) {
                pendingStates.add(initial);
            }
            enterStates(index);
            if (index <= start) {
                return starts;
            }
        }
    }

    /**
     * Divides the range from {@code start} to {@code end}, which repetitions of {@code pieces} must match. From left to right, each takes
     * the longest nonempty text that lets the rest match, or the shortest if {@code isShortest}.
     */
    Repetitions findRepetitions(List<Piece> pieces, int start, int end, boolean isShortest) {
        State accepting = new State(List.of());
        State initial = buildSequence(pieces, accepting, true);
        // Ordered by preference, so that a state that several of them reach belongs to the one with the preferred end.
        List<PartialMatch> matches = new ArrayList<>();
        Repetitions preferred = new Repetitions(0, end);
        for (int index = end; index > start; ) {
            if (preferred != null) {
                pendingStates.add(initial);
                enterStates(index);
                matches.add(isShortest ? 0 : matches.size(), new PartialMatch(List.copyOf(consumingStates), preferred));
            }
            int symbol = text.codePointBefore(index);
            index -= Character.charCount(symbol);
            generation++;
            preferred = null;
            List<PartialMatch> advancedMatches = new ArrayList<>();
            for (PartialMatch match : matches) {
                consumeSymbol(match.states(), symbol);
                enterPendingStates(index);
                if (preferred == null && accepting.enteredGeneration == generation) {
                    preferred = match.later().prependRepetition(index);
                }
                if (!consumingStates.isEmpty()) {
                    advancedMatches.add(new PartialMatch(List.copyOf(consumingStates), match.later()));
                }
            }
            matches = advancedMatches;
        }
        return Objects.requireNonNull(preferred);
    }

    private void enterStates(int index) {
        generation++;
        enterPendingStates(index);
    }

    private void enterPendingStates(int index) {
        consumingStates.clear();
        while (!pendingStates.isEmpty()) {
            State state = pendingStates.removeLast();
            meter.addSteps(1);
            if (state.enteredGeneration != generation) {
                state.enteredGeneration = generation;
                if (state.symbolTest != null) {
                    consumingStates.add(state);
                } else if (state.indexTest == null || state.indexTest.test(index)) {
                    pendingStates.addAll(state.successors);
                }
            }
        }
    }

    /** Returns the number of UTF-16 units of {@code symbol}. */
    private int consumeSymbol(List<State> states, int symbol) {
        for (State state : states) {
            if (state.symbolTest != null && state.symbolTest.test(symbol)) {
                pendingStates.addAll(state.successors);
            }
        }
        return Character.charCount(symbol);
    }

    /** Returns the state that matches {@code pieces} and then enters {@code successor}. */
    private State buildSequence(List<Piece> pieces, State successor, boolean isBackward) {
        State state = successor;
        for (Piece piece : isBackward ? pieces : pieces.reversed()) {
            state = buildPiece(piece, state, isBackward);
        }
        return state;
    }

    private State buildPiece(Piece piece, State successor, boolean isBackward) {
        State state = successor;
        int copyCount = piece.maxCount();
        if (piece.maxCount() == RegexSyntax.UNBOUNDED) {
            State loop = new State(new ArrayList<>(List.of(successor)));
            State body = buildAtom(piece.atom(), loop, isBackward);
            loop.successors.add(body);
            state = piece.minCount() == 0 ? loop : body;
            copyCount = piece.minCount() - 1;
        }
        for (int count = copyCount; count > 0; count--) {
            State body = buildAtom(piece.atom(), state, isBackward);
            state = count > piece.minCount() ? new State(List.of(body, successor)) : body;
        }
        return state;
    }

    private State buildAtom(Atom atom, State successor, boolean isBackward) {
        meter.addSteps(1);
        if (atom instanceof RegexSyntax.Group group) {
            List<State> branches = new ArrayList<>();
            for (List<Piece> branch : group.branches()) {
                branches.add(buildSequence(branch, successor, isBackward));
            }
            return new State(branches);
        }
        RegexSyntax.Text leaf = (RegexSyntax.Text) atom;
        State state = new State(List.of(successor));
        state.indexTest = findAnchorTest(leaf.translation());
        state.symbolTest = state.indexTest == null ? syntax.getSymbolTest(leaf) : null;
        return state;
    }

    private @Nullable IntPredicate findAnchorTest(String translation) {
        return switch (translation) {
            case "\\A" -> index -> index == 0;
            case "\\z" -> index -> index == text.length();
            case "^" -> index -> index == 0 || isLineBreak(index - 1);
            case "$" -> index -> index == text.length() || isLineBreak(index);
            case "\\b" -> index -> isWordCharacter(index - 1) != isWordCharacter(index);
            case "\\B" -> index -> isWordCharacter(index - 1) == isWordCharacter(index);
            default -> null;
        };
    }

    private boolean isLineBreak(int index) {
        return syntax.isNewlineSensitive() && text.charAt(index) == '\n';
    }

    private boolean isWordCharacter(int index) {
        return index >= 0 && index < text.length() && RegexClasses.isWordCharacter(text.charAt(index));
    }
}
