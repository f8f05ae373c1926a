package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ForwardingSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reads of changes that the statements of a transaction make in each catch-up. It reads the changes of all of them at once, with
 * one read for each table and index, and tells which subscribers those affect. A subscriber is a number from 0. Not thread-safe.
 */
final class ChangeSubscriptions implements AutoCloseable {
    private static final int MAX_CACHED_CHANGE_COUNT = 65_536;
    private static final int MAX_CACHED_CHANGE_BYTES = 8 << 20;

    /** A read of its own costs a subscriber about as much as receiving this many changes. */
    private static final int CHANGES_PER_READ = 64;

    /** The subscriptions take at most the memory of a statement divided by this. */
    private static final int MEMORY_DIVISOR = 8;

    private final RequestLimits limits;
    private final long maxBytes;
    private final MemoryContext memory;
    private final Map<Integer, Map<ReadSpec, SubscriptionGroup>> groupsByTableId = new LinkedHashMap<>();

    /** The subscribers with a read that no group has. Every catch-up affects them. */
    private final BitSet unindexedSubscribers = new BitSet();

    private final BitSet affectedSubscribers = new BitSet();

    ChangeSubscriptions(TransactionHost host) {
        limits = host.getLimits();
        maxBytes = host.getDataflowLimits().maxStatementBytes() / MEMORY_DIVISOR;
        memory = host.getDataflowLimits().memory().createChild();
    }

    /** Adds {@code spec} to the reads of {@code subscriber}. It does not retain the keys of {@code spec}, which may be a view. */
    void subscribe(int subscriber, ReadSpec spec) {
        if (!isIndexable(spec) || memory.getUsedBytes() > maxBytes) {
            unindexedSubscribers.set(subscriber);
            return;
        }
        Map<ReadSpec, SubscriptionGroup> groups =
                groupsByTableId.computeIfAbsent(spec.tableId(), _ -> new LinkedHashMap<>());
        ReadSpec shape = SubscriptionGroup.createShape(spec, spec.filter());
        // Each statement can have other constants in its filter.
        if (groups.size() > limits.getMaxSeparateReadCount() && !groups.containsKey(shape)) {
            shape = SubscriptionGroup.createShape(spec, null);
        }
        memory.addBytes(groups.computeIfAbsent(shape, SubscriptionGroup::create).addSubscription(subscriber, spec));
    }

    private boolean isIndexable(ReadSpec spec) {
        return KeyCondition.countKeys(spec.condition()) <= limits.getMaxSentKeyCount()
                && !(spec.condition() instanceof KeyCondition.Hashed)
                && !spec.isTruncated()
                && (spec.reduction() == null || spec.reduction() instanceof ReadSpec.Accumulate);
    }

    /** Returns false if every catch-up affects {@code subscriber}, so that its further reads do not matter. */
    boolean isIndexed(int subscriber) {
        return !unindexedSubscribers.get(subscriber);
    }

    /**
     * Starts a catch-up: reads the changes in {@code (afterTimestamp, timestamp]}, and marks the subscribers that they affect.
     *
     * @return {@code source} with those changes cached. It is valid until the next call of {@link #subscribe}.
     */
    DataSource fetchChanges(DataSource source, long afterTimestamp, long timestamp) {
        affectedSubscribers.clear();
        affectedSubscribers.or(unindexedSubscribers);
        Map<SubscriptionGroup, UpdateCursor> cursors = new LinkedHashMap<>();
        Map<SubscriptionGroup, NavigableMap<Bytes, List<Update>>> changesByGroup = new HashMap<>();
        SizeBudget budget = new SizeBudget(MAX_CACHED_CHANGE_COUNT, MAX_CACHED_CHANGE_BYTES);
        try {
            for (SubscriptionGroup group :
                    Iterables.concat(Iterables.transform(groupsByTableId.values(), Map::values))) {
                if (group.isWidened() && group.countSubscribers() <= limits.getMaxSeparateReadCount()) {
                    group.markAllSubscribers(affectedSubscribers);
                } else {
                    cursors.put(group, source.readChanges(group.createRead(), afterTimestamp, timestamp));
                }
            }
            cursors.forEach((group, cursor) -> {
                try {
                    NavigableMap<Bytes, List<Update>> changesByKey = collectChanges(group, cursor, budget);
                    changesByKey.keySet().forEach(key -> group.markSubscribers(key, affectedSubscribers));
                    changesByGroup.put(group, changesByKey);
                } catch (TooLargeException _) {
                    group.markAllSubscribers(affectedSubscribers);
                }
            });
        } finally {
            cursors.values().forEach(UpdateCursor::close);
        }
        return new CachingChangeSource(source, afterTimestamp, timestamp, changesByGroup);
    }

    private static NavigableMap<Bytes, List<Update>> collectChanges(
            SubscriptionGroup group, UpdateCursor changes, SizeBudget totalBudget) {
        long maxCount =
                group.isWidened() ? (long) CHANGES_PER_READ * group.countSubscribers() : MAX_CACHED_CHANGE_COUNT;
        SizeBudget groupBudget = new SizeBudget(maxCount, MAX_CACHED_CHANGE_BYTES);
        NavigableMap<Bytes, List<Update>> changesByKey = new TreeMap<>();
        changes.drain(change -> {
            groupBudget.addOrThrow(change.row());
            totalBudget.addOrThrow(change.row());
            changesByKey
                    .computeIfAbsent(group.encodeChangedKey(change), _ -> new ArrayList<>(2))
                    .add(change);
        });
        return changesByKey;
    }

    /** Marks the subscribers that may select {@code row}, which the transaction itself has added to the table {@code tableId} or removed. */
    void markSubscribers(int tableId, Row row) {
        for (SubscriptionGroup group :
                groupsByTableId.getOrDefault(tableId, Map.of()).values()) {
            group.markSubscribers(group.encodeKey(row), affectedSubscribers);
        }
    }

    /** Returns false if no read of {@code subscriber} has a change in the current catch-up. */
    boolean isAffected(int subscriber) {
        return affectedSubscribers.get(subscriber);
    }

    @Override
    public void close() {
        memory.close();
    }

    private final class CachingChangeSource extends ForwardingSource {
        private final long cachedAfterTimestamp;
        private final long cachedTimestamp;
        private final Map<SubscriptionGroup, NavigableMap<Bytes, List<Update>>> changesByGroup;

        CachingChangeSource(
                DataSource source,
                long afterTimestamp,
                long timestamp,
                Map<SubscriptionGroup, NavigableMap<Bytes, List<Update>>> changesByGroup) {
            super(source);
            cachedAfterTimestamp = afterTimestamp;
            cachedTimestamp = timestamp;
            this.changesByGroup = changesByGroup;
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            List<Update> changes = null;
            if (afterTimestamp == cachedAfterTimestamp && timestamp == cachedTimestamp && isIndexable(spec)) {
                changes = findChanges(spec, spec.filter());
                changes = changes == null ? findChanges(spec, null) : changes;
            }
            return changes == null ? super.readChanges(spec, afterTimestamp, timestamp) : UpdateCursor.of(changes);
        }

        /** Returns the changes of {@code spec} from the group with {@code filter}, or null if that does not have them. */
        private @Nullable List<Update> findChanges(ReadSpec spec, @Nullable Expression filter) {
            SubscriptionGroup group = groupsByTableId
                    .getOrDefault(spec.tableId(), Map.of())
                    .get(SubscriptionGroup.createShape(spec, filter));
            if (group == null
                    || !(changesByGroup.get(group) instanceof NavigableMap<Bytes, List<Update>> changesByKey)
                    || !(group.selectChanges(spec.condition(), changesByKey)
                            instanceof Collection<List<Update>> candidates)) {
                return null;
            }
            List<Update> changes = new ArrayList<>();
            candidates.forEach(changes::addAll);
            if (changes.isEmpty() || group.shape.reduction() != null) {
                return changes;
            }
            RowSelector selector = RowSelector.compile(spec);
            changes.removeIf(change -> !selector.matches(change.row()));
            return Updates.accumulate(spec, changes);
        }
    }
}
