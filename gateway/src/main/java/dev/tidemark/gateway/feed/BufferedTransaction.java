package dev.tidemark.gateway.feed;

import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.slot.UpdateOrder;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A transaction whose changes are all in memory. Its updates of unique keys are split only if they form a cycle. */
final class BufferedTransaction implements TransactionCursor {
    private final FeedTables tables;
    private final List<KeyChange> changes;

    /** The part of {@link #changes} with the phase {@link FeedPhase#UNIQUE_UPDATE}. */
    private final List<KeyChange> uniqueUpdates;

    private Iterator<UpdateOrder.Step> unreadSteps = Collections.emptyIterator();
    private int nextIndex;

    /** {@code changes} are in the order of partition, table and key, and must have no {@link FeedPhase#SPLIT_NET_UPDATES}. It reorders them. */
    BufferedTransaction(FeedTables tables, List<KeyChange> changes) {
        this.changes = changes;
        changes.sort(Comparator.comparing(KeyChange::phase));
        Set<Integer> skippedIds = new HashSet<>();
        Set<Integer> operationTableIds = new HashSet<>();
        for (; nextIndex < changes.size() && changes.get(nextIndex).phase().isMarker(); nextIndex++) {
            KeyChange marker = changes.get(nextIndex);
            (marker.phase() == FeedPhase.USE_OPERATIONS ? operationTableIds : skippedIds).add(marker.tableId());
        }
        this.tables = operationTableIds.isEmpty() ? tables : new FeedTables(tables.getTablesById(), operationTableIds);
        if (!skippedIds.isEmpty()) {
            changes.removeIf(change -> skippedIds.contains(change.tableId())
                    && !change.phase().isMarker()
                    && change.phase().compareTo(FeedPhase.AFTER_REWRITE) < 0);
        }
        uniqueUpdates = changes.subList(findPhaseEnd(FeedPhase.UPDATE), findPhaseEnd(FeedPhase.UNIQUE_UPDATE));
    }

    private int findPhaseEnd(FeedPhase phase) {
        int index = 0;
        while (index < changes.size() && changes.get(index).phase().compareTo(phase) <= 0) {
            index++;
        }
        return index;
    }

    @Override
    public long getPositionCount() {
        return changes.size() + uniqueUpdates.size();
    }

    @Override
    public @Nullable FeedChange readChange() {
        if (nextIndex < changes.size() && changes.get(nextIndex).phase() == FeedPhase.UNIQUE_UPDATE) {
            nextIndex += uniqueUpdates.size();
            unreadSteps = UpdateOrder.orderUpdates(
                            uniqueUpdates.stream().map(tables::computeTransfer).toList())
                    .iterator();
        }
        if (unreadSteps.hasNext()) {
            UpdateOrder.Step step = unreadSteps.next();
            return tables.resolveChange(uniqueUpdates.get(step.index()), step.part());
        }
        return nextIndex < changes.size() ? tables.resolveChange(changes.get(nextIndex++)) : null;
    }
}
