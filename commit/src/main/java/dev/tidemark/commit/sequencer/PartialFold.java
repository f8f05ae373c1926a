package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the changes of some keys alter in a request. The folds of all shards add up to that of the whole tail. */
sealed interface PartialFold {
    /** None of the keys has a change that concerns the request. */
    PartialFold UNCHANGED = new Unchanged();

    /** Returns an effect of the statement at {@code index} whose changes are right for these keys, unless their table is unsharded. */
    EncodedEffect getEffect(CommitRequest request, int index);

    /** Returns the result if no other key has changed, or null if the request must be folded as a whole. */
    FoldEvaluator.@Nullable Result createResult(CommitRequest request);

    /** Returns the fold of the keys of both, or null if the request must be folded as a whole. It consumes both. */
    static @Nullable PartialFold combine(PartialFold left, PartialFold right) {
        if (left instanceof Unchanged || right instanceof Unchanged) {
            return left instanceof Unchanged ? right : left;
        }
        return left instanceof ByRow leftRows && right instanceof ByRow rightRows ? leftRows.add(rightRows) : null;
    }

    private static EncodedEffect getUnfoldedEffect(CommitRequest request, int index) {
        return Objects.requireNonNull(request.statements().get(index).effect());
    }

    /** See {@link #UNCHANGED}. */
    record Unchanged() implements PartialFold {
        @Override
        public EncodedEffect getEffect(CommitRequest request, int index) {
            return getUnfoldedEffect(request, index);
        }

        @Override
        public FoldEvaluator.Result createResult(CommitRequest request) {
            return FoldEvaluator.Result.ofUnchanged(request);
        }
    }

    /** A fold as a whole that changes no other keys. It holds only if no other key that the request read has changed. */
    record Whole(FoldEvaluator.Result result) implements PartialFold {
        @Override
        public EncodedEffect getEffect(CommitRequest request, int index) {
            return result.effects().get(index);
        }

        @Override
        public FoldEvaluator.Result createResult(CommitRequest request) {
            return result;
        }
    }

    /** {@code patches} has an element for each statement, which is null if that is unchanged. */
    record ByRow(@Nullable StatementPatch[] patches, long updateCount, long evaluatedBytes) implements PartialFold {
        static final int MAX_EVALUATED_BYTES = Math.min(2 * RequestLimits.DEFAULT.maxBytes(), Limits.MAX_ROW_BYTES);

        @Override
        public EncodedEffect getEffect(CommitRequest request, int index) {
            return patches[index] instanceof StatementPatch patch
                            && !(request.statements().get(index).selection() instanceof Selection.Copied)
                    ? patch.getEffect()
                    : getUnfoldedEffect(request, index);
        }

        @Override
        public FoldEvaluator.@Nullable Result createResult(CommitRequest request) {
            List<EncodedEffect> effects = new ArrayList<>(patches.length);
            for (StatementPatch patch : patches) {
                if (patch != null && !patch.givesReceivedResult()) {
                    return null;
                }
                effects.add(patch == null ? getUnfoldedEffect(request, effects.size()) : patch.getEffect());
            }
            return new FoldEvaluator.Result(effects, null, List.of(), updateCount);
        }

        private @Nullable ByRow add(ByRow other) {
            for (int index = 0; index < patches.length; index++) {
                StatementPatch added = other.patches[index];
                if (patches[index] == null) {
                    patches[index] = added;
                } else if (added != null) {
                    patches[index].addPatch(added);
                }
            }
            long byteCount = evaluatedBytes + other.evaluatedBytes;
            return byteCount > MAX_EVALUATED_BYTES
                    ? null
                    : new ByRow(patches, updateCount + other.updateCount, byteCount);
        }
    }
}
