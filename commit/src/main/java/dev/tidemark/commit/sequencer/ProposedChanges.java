package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a commit request would change. Its rows are decoded only if a reservation of their table needs them. Not thread-safe. */
final class ProposedChanges {
    private final CommitRequest request;
    private final List<EncodedEffect> effects;
    private @Nullable List<TableChanges> decodedChanges;

    ProposedChanges(CommitRequest request, List<EncodedEffect> effects) {
        this.request = request;
        this.effects = effects;
    }

    /** Returns the changes of {@code request} at its read timestamp. */
    static ProposedChanges ofUnfolded(CommitRequest request) {
        return new ProposedChanges(
                request, FoldEvaluator.Result.ofUnchanged(request).effects());
    }

    CommitRequest getRequest() {
        return request;
    }

    /** Returns the bounds of the keys that the stage changes, by table id, or none without a stage. */
    Map<Integer, KeyBounds> getStagedBounds() {
        return request.stage() == null ? Map.of() : request.stage().keyBounds();
    }

    /** Returns whether {@code predicate} accepts the cursor at one of the changes outside the stage. */
    boolean containsChange(Predicate<ChangeCursor> predicate) {
        for (EncodedEffect effect : effects) {
            for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
                if (predicate.test(changes)) {
                    return true;
                }
            }
        }
        return false;
    }

    List<TableChanges> decodeChanges() {
        if (decodedChanges == null) {
            decodedChanges = effects.stream()
                    .flatMap(effect -> new ChangeCursor(effect.changes()).decodeRemaining().stream())
                    .toList();
        }
        return decodedChanges;
    }
}
