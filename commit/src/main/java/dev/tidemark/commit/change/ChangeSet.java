package dev.tidemark.commit.change;

import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The table updates of a {@link LiveStatement}, wherever they are. */
sealed interface ChangeSet {
    /** The updates are only in the stage. */
    record Staged() implements ChangeSet {}

    /** The statement was evaluated elsewhere, and reads no table. */
    record Fixed(Effect effect) implements ChangeSet {}

    /** The updates are in memory, and possibly in a stage too. Not thread-safe. */
    final class InMemory implements ChangeSet {
        private List<TableUpdate> updates = new ArrayList<>(2);
        private boolean hasCorrections;

        /** The corrections since the last {@link #consolidateUpdates}. */
        private int correctionCount;

        /** Null until {@link #resolveChanges} has succeeded after the last update. */
        private @Nullable List<TableChanges> changes;

        /** {@code isCorrection} tells whether a catch-up has produced {@code update}, which may then cancel an earlier one. */
        void addUpdate(TableUpdate update, boolean isCorrection) {
            updates.add(update);
            hasCorrections |= isCorrection;
            correctionCount += isCorrection ? 1 : 0;
            changes = null;
        }

        /** Removes the updates that cancel each other, and returns true, if at least a third are new corrections. */
        boolean consolidateUpdates() {
            if (correctionCount == 0 || correctionCount < updates.size() / 3) {
                return false;
            }
            Map<TableUpdate, Long> diffs = new LinkedHashMap<>();
            updates.forEach(update -> diffs.merge(update.withDiff(0), update.diff(), Long::sum));
            diffs.values().removeIf(diff -> diff == 0);
            updates = new ArrayList<>(diffs.size());
            diffs.forEach((update, diff) -> updates.add(update.withDiff(diff)));
            correctionCount = 0;
            return true;
        }

        /** Throws as {@link ChangeResolver#resolveChanges} does. */
        void resolveChanges(Catalog catalog) {
            if (changes == null) {
                changes = ChangeResolver.resolveChanges(updates, hasCorrections, catalog);
            }
        }
    }

    /** Returns the updates that are in memory. */
    default List<TableUpdate> getUpdates() {
        return this instanceof InMemory inMemory ? inMemory.updates : List.of();
    }

    /** Returns the net changes, or none if they are staged or not resolved. */
    default List<TableChanges> getChanges() {
        return switch (this) {
            case Staged _ -> List.of();
            case Fixed(Effect effect) -> effect.changes();
            case InMemory inMemory -> Objects.requireNonNullElse(inMemory.changes, List.of());
        };
    }
}
