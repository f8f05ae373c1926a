package dev.tidemark.commit.reference;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.ForeignKey;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks one foreign key for the keys that some changes have touched. Each key has the counts of parents and children before the
 * changes, which are read only if the result depends on them, and the differences that the changes make.
 */
final class LinkCheck {
    /** This object and its collections while they are small. */
    private static final int CHECK_BYTES = 768;

    private static final int ENTRY_BYTES = 128;

    // The charges of a WorkBudget, which bound the memory of a fold too.
    private static final int CHECK_STEPS = 32;
    private static final int ENTRY_STEPS = 8;

    private final Link link;
    private final MemoryContext memory;
    private final Map<Key, Entry> entries = HashMap.newHashMap(1);
    private final List<Entry> uncheckedEntries = new ArrayList<>(1);

    /** Ordered, so that every evaluation reports the same one. */
    private final NavigableMap<Bytes, Entry> violations = new TreeMap<>();

    private final Counts parents;
    private final Counts children;

    /** The deferred checks that include the keys of this one, and the inverse. */
    private final List<LinkCheck> followers = new ArrayList<>(0);

    private final List<LinkCheck> followedChecks = new ArrayList<>(0);

    private static final class Entry {
        final Key key;
        long addedChildCount;
        long removedChildCount;

        /** The added parents minus the removed ones. */
        long parentDifference;

        /** The parents that have lost the key under RESTRICT. */
        long restrictedCount;

        /** The numbers of statements for which a deferred check has to examine the key, although its own differences are zero. */
        int lostParentCount;

        int gainedChildCount;
        boolean isUnchecked;

        Entry(Key key) {
            this.key = key;
        }

        boolean mayLackParent() {
            return parentDifference < 0
                    || lostParentCount > 0
                    || gainedChildCount > 0
                    || (addedChildCount > 0 && parentDifference == 0);
        }
    }

    LinkCheck(Link link, MemoryContext memory) {
        this.link = link;
        this.memory = memory;
        parents = new Counts(link.getParents());
        children = new Counts(link.getChildren());
        WorkBudget.chargeActive(CHECK_STEPS);
        memory.addBytes(CHECK_BYTES);
    }

    Link getLink() {
        return link;
    }

    /**
     * Adds a change of a row of the table {@code tableId}, or with a negative {@code diff} retracts one.
     *
     * @param check returns the check of {@code link}, and is called only if the change affects a key
     */
    static void addChange(
            Link link, Supplier<LinkCheck> check, int tableId, @Nullable Row oldRow, @Nullable Row newRow, long diff) {
        if (tableId == link.getChildId()) {
            Key oldKey = link.findChildKey(oldRow);
            Key newKey = link.findChildKey(newRow);
            if (oldKey != null && !oldKey.equals(newKey)) {
                check.get().markEntry(oldKey).removedChildCount += diff;
            }
            if (newKey != null && !newKey.equals(oldKey)) {
                check.get().addDifferences(newKey, diff, 0);
            }
        }
        if (tableId == link.getForeignKey().parentTableId()) {
            Key oldKey = link.findParentKey(oldRow);
            Key newKey = link.findParentKey(newRow);
            if (oldKey != null && !oldKey.equals(newKey)) {
                check.get().addDifferences(oldKey, 0, -diff);
            }
            if (oldKey != null
                    && link.getAction(newRow) == ForeignKey.ReferentialAction.RESTRICT
                    && !oldKey.isIdenticalTo(newKey)) {
                check.get().markEntry(oldKey).restrictedCount += diff;
            }
            if (newKey != null && !newKey.equals(oldKey)) {
                check.get().addDifferences(newKey, 0, diff);
            }
        }
    }

    private void addDifferences(Key key, long addedChildCount, long parentDifference) {
        Entry entry = markEntry(key);
        reportToFollowers(entry, -1);
        entry.addedChildCount += addedChildCount;
        entry.parentDifference += parentDifference;
        reportToFollowers(entry, 1);
    }

    private void reportToFollowers(Entry entry, int diff) {
        for (int index = 0; index < followers.size(); index++) {
            followers.get(index).addDeferredKey(entry, diff);
        }
    }

    /** Includes the keys that the changes of {@code earlier} may have violated, now and later. This check must read a state with those changes. */
    void followDeferredKeys(LinkCheck earlier) {
        if (!earlier.followers.contains(this)) {
            earlier.followers.add(this);
            followedChecks.add(earlier);
            earlier.entries.values().forEach(entry -> addDeferredKey(entry, 1));
        }
    }

    void stopFollowing() {
        followedChecks.forEach(earlier -> earlier.followers.remove(this));
        followedChecks.clear();
    }

    private void addDeferredKey(Entry earlier, int diff) {
        if (earlier.parentDifference < 0) {
            markEntry(earlier.key).lostParentCount += diff;
        } else if (earlier.mayLackParent()) {
            markEntry(earlier.key).gainedChildCount += diff;
        }
    }

    private Entry markEntry(Key key) {
        Entry entry = entries.get(key);
        if (entry == null) {
            WorkBudget.chargeActive(ENTRY_STEPS);
            entry = new Entry(key);
            entries.put(key, entry);
            memory.addBytes(ENTRY_BYTES + key.estimateHeapBytes());
        }
        markUnchecked(entry);
        return entry;
    }

    private void markUnchecked(Entry entry) {
        if (!entry.isUnchecked) {
            entry.isUnchecked = true;
            uncheckedEntries.add(entry);
        }
    }

    /** Returns the read of the parents that {@link #findViolation} would start with, if any. */
    @Nullable
    ReadSpec findParentRead() {
        List<Key> keys = listUnknownParents();
        return keys.isEmpty() ? null : link.getParents().createCountingRead(keys);
    }

    private List<Key> listUnknownParents() {
        List<Key> keys = new ArrayList<>();
        for (Entry entry : uncheckedEntries) {
            if (entry.mayLackParent() && entry.parentDifference == 0 && !parents.isKnown(entry.key)) {
                keys.add(entry.key);
            }
        }
        return keys;
    }

    /** Returns the error of the least violating key, if any. If {@code isDeferred}, only RESTRICT counts. */
    @Nullable
    SqlError findViolation(DataSource source, long timestamp, boolean isDeferred) {
        if (isDeferred && !hasRestriction()) {
            return null;
        }
        parents.readCounts(source, listUnknownParents(), timestamp);
        List<Key> keys = new ArrayList<>();
        for (Entry entry : uncheckedEntries) {
            if (forbidsChildren(entry)
                    && entry.addedChildCount <= entry.removedChildCount
                    && !children.isKnown(entry.key)) {
                keys.add(entry.key);
            }
        }
        children.readCounts(source, keys, timestamp);
        for (Entry entry : uncheckedEntries) {
            entry.isUnchecked = false;
            if (forbidsChildren(entry) && hasChildren(entry)) {
                violations.put(entry.key.encoded(), entry);
            } else {
                violations.remove(entry.key.encoded());
            }
        }
        uncheckedEntries.clear();
        for (Entry entry : violations.values()) {
            if (entry.restrictedCount > 0) {
                return link.createRemainingChildError(entry.key, true);
            }
            if (!isDeferred) {
                return entry.parentDifference < 0 || (entry.lostParentCount > 0 && entry.gainedChildCount == 0)
                        ? link.createRemainingChildError(entry.key, false)
                        : link.createMissingParentError(entry.key);
            }
        }
        return null;
    }

    private boolean hasRestriction() {
        return link.getForeignKey().onDelete() == ForeignKey.ReferentialAction.RESTRICT
                || link.getForeignKey().onUpdate() == ForeignKey.ReferentialAction.RESTRICT;
    }

    private boolean forbidsChildren(Entry entry) {
        return entry.restrictedCount > 0
                || entry.parentDifference < 0
                || (entry.mayLackParent() && parents.getCount(entry.key) == 0);
    }

    private boolean hasChildren(Entry entry) {
        long difference = entry.addedChildCount - entry.removedChildCount;
        return difference > 0 || children.getCount(entry.key) + difference > 0;
    }

    /** Applies the changes in {@code (afterTimestamp, timestamp]} to the counts that it has read. */
    void advanceTimestamp(DataSource source, long afterTimestamp, long timestamp) {
        parents.advanceTimestamp(source, afterTimestamp, timestamp);
        children.advanceTimestamp(source, afterTimestamp, timestamp);
    }

    /** Makes the next check read all counts again. */
    void forgetReads() {
        parents.counts.clear();
        children.counts.clear();
        parents.trackedKeys = null;
        children.trackedKeys = null;
        entries.values().forEach(this::markUnchecked);
    }

    /** The numbers of the rows of one table that have certain keys. */
    private final class Counts {
        private final KeyLookup lookup;
        private final Object2LongOpenHashMap<Key> counts = new Object2LongOpenHashMap<>(0);

        private KeyLookup.@Nullable TrackedKeys trackedKeys;

        Counts(KeyLookup lookup) {
            this.lookup = lookup;
        }

        boolean isKnown(Key key) {
            return counts.containsKey(key);
        }

        long getCount(Key key) {
            Verify.verify(isKnown(key), "the count of a key of table %s was not read", lookup.getTableId());
            return counts.getLong(key);
        }

        /** A read that fails leaves its keys unknown. */
        void readCounts(DataSource source, List<Key> keys, long timestamp) {
            if (!keys.isEmpty()) {
                lookup.readCounts(source, keys, timestamp, (key, count) -> {
                    counts.put(key, count);
                    if (trackedKeys != null) {
                        trackedKeys.addKey(key);
                    }
                });
            }
        }

        void advanceTimestamp(DataSource source, long afterTimestamp, long timestamp) {
            if (!counts.isEmpty()) {
                trackedKeys = trackedKeys == null ? lookup.createTrackedKeys(counts.keySet(), memory) : trackedKeys;
                lookup.readCountChanges(source, trackedKeys, afterTimestamp, timestamp, (key, difference) -> {
                    if (isKnown(key)) {
                        counts.addTo(key, difference);
                        markEntry(key);
                    }
                });
            }
        }
    }
}
