package dev.tidemark.commit.slot;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Orders simultaneous updates for a consumer that checks unique keys after each of them. */
public final class UpdateOrder {
    private UpdateOrder() {}

    /** An update that is part of a cycle has no valid position. Its old row is deleted first, and its new row is inserted last. */
    public enum Part {
        WHOLE,
        DELETION,
        INSERTION;

        public @Nullable Row selectOldRow(@Nullable Row oldRow) {
            return this == INSERTION ? null : oldRow;
        }

        public @Nullable Row selectNewRow(@Nullable Row newRow) {
            return this == DELETION ? null : newRow;
        }
    }

    /** A part of the update at {@code index}. */
    public record Step(int index, Part part) {}

    /** Returns the steps in which each update acquires a key only after another has released it. They depend only on {@code updates}. */
    public static List<Step> orderUpdates(List<UniqueKeys.Transfer> updates) {
        Map<Bytes, Integer> acquirersByKey = new HashMap<>();
        for (int index = 0; index < updates.size(); index++) {
            for (Bytes key : updates.get(index).acquiredKeys()) {
                acquirersByKey.put(key, index);
            }
        }
        int[] blockerCounts = new int[updates.size()];
        for (UniqueKeys.Transfer update : updates) {
            for (Bytes key : update.releasedKeys()) {
                if (acquirersByKey.get(key) instanceof Integer acquirer) {
                    blockerCounts[acquirer]++;
                }
            }
        }
        Queue<Integer> unblocked = new ArrayDeque<>();
        for (int index = 0; index < updates.size(); index++) {
            if (blockerCounts[index] == 0) {
                unblocked.add(index);
            }
        }
        List<Step> steps = new ArrayList<>(updates.size());
        List<Step> insertions = new ArrayList<>();
        BitSet ordered = new BitSet();
        for (int first = 0; first < updates.size(); first = ordered.nextClearBit(first)) {
            boolean isSplit = unblocked.isEmpty();
            int index = isSplit ? first : unblocked.remove();
            ordered.set(index);
            steps.add(new Step(index, isSplit ? Part.DELETION : Part.WHOLE));
            if (isSplit) {
                insertions.add(new Step(index, Part.INSERTION));
            }
            for (Bytes key : updates.get(index).releasedKeys()) {
                if (acquirersByKey.get(key) instanceof Integer acquirer
                        && --blockerCounts[acquirer] == 0
                        && !ordered.get(acquirer)) {
                    unblocked.add(acquirer);
                }
            }
        }
        steps.addAll(insertions);
        return steps;
    }
}
