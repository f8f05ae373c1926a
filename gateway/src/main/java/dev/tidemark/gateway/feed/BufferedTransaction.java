package dev.tidemark.gateway.feed;

import com.google.common.collect.Lists;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.slot.UpdateOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A transaction whose changes are all in memory. Its updates of unique keys are split only if they form a cycle. */
final class BufferedTransaction implements TransactionCursor {
    private final Iterator<FeedChange> unreadChanges;
    private final long positionCount;

    /** {@code changes} are in the order of partition, table and key, and must have no {@link FeedPhase#SPLIT_NET_UPDATES}. It reorders them. */
    BufferedTransaction(PartitionChanges.Scope scope, List<KeyChange> changes) {
        changes.sort(Comparator.comparing(KeyChange::phase));
        if (!changes.isEmpty() && changes.getFirst().phase().isMarker()) {
            removeSkippedChanges(changes);
        }
        List<FeedChange> ordered = new ArrayList<>(changes.size());
        int uniqueUpdateCount = 0;
        for (int index = 0; index < changes.size(); ) {
            int startIndex = index;
            while (index < changes.size() && changes.get(index).phase() == FeedPhase.UNIQUE_UPDATE) {
                index++;
            }
            if (index > startIndex) {
                List<KeyChange> updates = changes.subList(startIndex, index);
                uniqueUpdateCount = updates.size();
                UpdateOrder.orderUpdates(List.copyOf(Lists.transform(updates, scope::computeTransfer)))
                        .forEach(step -> ordered.add(scope.resolveChange(updates.get(step.index()), step.part())));
            } else if (!changes.get(index++).phase().isMarker()) {
                ordered.add(scope.resolveChange(changes.get(startIndex), UpdateOrder.Part.WHOLE));
            }
        }
        unreadChanges = ordered.iterator();
        positionCount = changes.size() + uniqueUpdateCount;
    }

    private static void removeSkippedChanges(List<KeyChange> changes) {
        Set<Integer> skippedIds = new HashSet<>();
        changes.stream()
                .takeWhile(change -> change.phase().isMarker())
                .forEach(marker -> skippedIds.add(marker.tableId()));
        changes.removeIf(change -> skippedIds.contains(change.tableId())
                && !change.phase().isMarker()
                && change.phase() != FeedPhase.AFTER_REWRITE);
    }

    @Override
    public long getPositionCount() {
        return positionCount;
    }

    @Override
    public @Nullable FeedChange readChange() {
        return unreadChanges.hasNext() ? unreadChanges.next() : null;
    }
}
