package dev.tidemark.gateway.feed;

import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.UpdateOrder.Part;
import dev.tidemark.core.memory.MemoryContext;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that is counted, because its first message names its last position, and then read once for each phase. An update of a unique
 * key is split if it may acquire a value that another releases. One thread uses it.
 */
final class LargeTransaction implements TransactionCursor {
    private static final double FALSE_SPLIT_PROBABILITY = 1e-7;
    private static final int FILTER_BYTES_PER_KEY = 5;

    /** Further keys only make the filter split more updates. */
    private static final long MAX_FILTER_KEY_COUNT = 8 << 20;

    private final long timestamp;
    private final MemoryContext memory;
    private final Queue<Pass> unreadPasses = new ArrayDeque<>();
    private PartitionChanges.Scope scope;
    private SortedMap<FeedPhase, Long> counts;
    private @Nullable BloomFilter<byte[]> releasedKeys;

    private @Nullable Pass pass;
    private PartitionChanges changes = new PartitionChanges(List.of());
    private long unreadCount;
    private boolean hasSplitUpdates;

    /** One read of a phase. {@code splitPart} is what it returns of a split update. */
    private record Pass(FeedPhase phase, Part splitPart) {}

    LargeTransaction(PartitionChanges.Scope windowScope, long timestamp, MemoryContext parentMemory) {
        this.timestamp = timestamp;
        memory = parentMemory.createChild();
        scope = windowScope;
        counts = scope.countChanges(timestamp);
        if (Iterables.any(counts.keySet(), FeedPhase::isMarker)) {
            applyMarkers();
        }
        for (FeedPhase phase : counts.keySet()) {
            if (!phase.isMarker()) {
                unreadPasses.add(new Pass(phase, Part.DELETION));
            }
            if (phase == FeedPhase.UNIQUE_UPDATE) {
                unreadPasses.add(new Pass(phase, Part.INSERTION));
            }
        }
    }

    private void applyMarkers() {
        SortedMap<Integer, PublishedTable> tables = new TreeMap<>(scope.tables().getTablesById());
        visitPhase(
                FeedPhase.SKIP_NET_CHANGES,
                marker -> tables.computeIfPresent(marker.tableId(), (_, table) -> table.withCopiedRows()));
        visitPhase(
                FeedPhase.SPLIT_NET_UPDATES,
                marker -> tables.computeIfPresent(marker.tableId(), (_, table) -> table.withSplitUpdates()));
        Set<Integer> operationTableIds = new HashSet<>();
        visitPhase(FeedPhase.USE_OPERATIONS, marker -> operationTableIds.add(marker.tableId()));
        scope = scope.withTables(tables, operationTableIds);
        counts = scope.countChanges(timestamp);
    }

    @Override
    public long getPositionCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum()
                + counts.getOrDefault(FeedPhase.UNIQUE_UPDATE, 0L);
    }

    @Override
    public @Nullable FeedChange readChange() {
        while (true) {
            KeyChange change = changes.pollChange();
            Verify.verify(
                    (change == null) == (unreadCount == 0),
                    "replicas disagree on the number of changes at timestamp %s",
                    timestamp);
            if (change == null) {
                if (!startNextPass()) {
                    return null;
                }
                continue;
            }
            unreadCount--;
            Part splitPart = Objects.requireNonNull(pass).splitPart();
            if (change.phase() == FeedPhase.UNIQUE_UPDATE && isSplit(change)) {
                hasSplitUpdates = true;
                return scope.tables().resolveChange(change, splitPart);
            }
            if (splitPart != Part.INSERTION) {
                return scope.tables().resolveChange(change);
            }
        }
    }

    private boolean startNextPass() {
        changes.close();
        do {
            pass = unreadPasses.poll();
        } while (pass != null && pass.splitPart() == Part.INSERTION && !hasSplitUpdates);
        if (!(pass instanceof Pass(FeedPhase phase, Part _))) {
            changes = new PartitionChanges(List.of());
            return false;
        }
        unreadCount = Objects.requireNonNull(counts.get(phase));
        if (phase == FeedPhase.UNIQUE_UPDATE && releasedKeys == null) {
            releasedKeys = collectReleasedKeys(
                    Math.min(unreadCount * scope.tables().countMaxUniqueKeys(), MAX_FILTER_KEY_COUNT));
        }
        changes = scope.readChanges(timestamp - 1, timestamp, phase);
        changes.startNextTimestamp();
        return true;
    }

    private BloomFilter<byte[]> collectReleasedKeys(long expectedCount) {
        memory.addBytes(expectedCount * FILTER_BYTES_PER_KEY);
        BloomFilter<byte[]> keys =
                BloomFilter.create(Funnels.byteArrayFunnel(), expectedCount, FALSE_SPLIT_PROBABILITY);
        visitPhase(
                FeedPhase.UNIQUE_UPDATE,
                update ->
                        scope.tables().computeTransfer(update).releasedKeys().forEach(key -> keys.put(key.getArray())));
        return keys;
    }

    private boolean isSplit(KeyChange update) {
        BloomFilter<byte[]> keys = Objects.requireNonNull(releasedKeys);
        return Iterables.any(
                scope.tables().computeTransfer(update).acquiredKeys(), key -> keys.mightContain(key.getArray()));
    }

    private void visitPhase(FeedPhase phase, Consumer<KeyChange> visitor) {
        if (!counts.containsKey(phase)) {
            return;
        }
        try (PartitionChanges visited = scope.readChanges(timestamp - 1, timestamp, phase)) {
            visited.startNextTimestamp();
            while (visited.pollChange() instanceof KeyChange change) {
                visitor.accept(change);
            }
        }
    }

    @Override
    public void close() {
        changes.close();
        memory.close();
    }
}
