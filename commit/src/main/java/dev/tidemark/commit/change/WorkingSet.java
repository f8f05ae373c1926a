package dev.tidemark.commit.change;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and their results at one timestamp. Applying the updates that match the reads moves the results to a later
 * timestamp, so statements can be evaluated again without reading a table. Not thread-safe.
 */
public final class WorkingSet {
    /** Groups by spec. Plain equality reads that differ only in their keys share a group. */
    private final Map<ReadSpec, Group> groups = new LinkedHashMap<>();

    public static WorkingSet of(List<CarriedRead> reads) {
        WorkingSet workingSet = new WorkingSet();
        reads.forEach(read -> workingSet.add(read.spec(), read.rows()));
        return workingSet;
    }

    /** Returns whether the result of {@code spec} only guides the choice of other reads, so that nothing depends on it. */
    public static boolean isHint(ReadSpec spec) {
        return spec.reduction() instanceof ReadSpec.TopRows top && top.isHint();
    }

    /** Adds the known rows of {@code spec} to {@code rows}, and returns the part of it that is not known, if any. */
    @Nullable
    ReadSpec lookUp(ReadSpec spec, List<Update> rows) {
        Group group = groups.get(removeKeys(spec));
        if (group == null) {
            return spec;
        }
        group.isUsed = true;
        Set<Bytes> missingKeys = null;
        for (Bytes key : getKeys(spec)) {
            List<Update> known = group.rowsByKey.get(key);
            if (known != null) {
                rows.addAll(known);
            } else {
                missingKeys = missingKeys == null ? new HashSet<>() : missingKeys;
                missingKeys.add(key);
            }
        }
        return missingKeys == null ? null : group.createSpec(missingKeys);
    }

    /**
     * Answers as many keys as possible of {@code spec}, a read by primary key, from the rows that other reads returned. A
     * statement that picks a row and then fetches it by key, such as one that claims a job, can then be folded.
     *
     * @return whether it found any
     */
    boolean deriveKeys(ReadSpec spec, TableDefinition table) {
        Set<Bytes> keys = Updates.findPrimaryKeys(spec, table);
        if (keys == null || spec.filter() != null || spec.reduction() != null) {
            return false;
        }
        Map<Bytes, Update> rowsByKey = new HashMap<>();
        for (Group group : groups.values()) {
            if (group.shape.tableId() == table.id()
                    && group.shape.reduction() == null
                    && Updates.findPrimaryKeys(group.shape, table) == null) {
                group.rowsByKey
                        .values()
                        .forEach(rows ->
                                rows.forEach(update -> rowsByKey.put(table.encodePrimaryKey(update.row()), update)));
            }
        }
        rowsByKey.keySet().retainAll(keys);
        if (!rowsByKey.isEmpty()) {
            add(withKeys(spec, rowsByKey.keySet()), List.copyOf(rowsByKey.values()));
        }
        return !rowsByKey.isEmpty();
    }

    /** Records the complete result of {@code spec}. */
    public void add(ReadSpec spec, List<Update> rows) {
        Group group = groups.computeIfAbsent(removeKeys(spec), Group::new);
        Map<Bytes, List<Update>> rowsByKey = group.splitByKey(rows, getKeys(spec));
        for (Bytes key : getKeys(spec)) {
            group.rowsByKey.putIfAbsent(key, rowsByKey.getOrDefault(key, List.of()));
        }
    }

    /**
     * Applies the changes in {@code (afterTimestamp, timestamp]} and returns how many it read. They count in {@code memory}.
     *
     * @param budget counts the rows of the working set
     * @param evictedReads receives the reads that it has removed, because they have outgrown {@code budget}
     */
    long advanceTimestamp(
            DataSource source,
            long afterTimestamp,
            long timestamp,
            MemoryContext memory,
            SizeBudget budget,
            Consumer<ReadSpec> evictedReads) {
        Map<Group, UpdateCursor> cursors = new LinkedHashMap<>();
        long updateCount = 0;
        try {
            for (Group group : groups.values()) {
                if (!isHint(group.shape)) {
                    cursors.put(group, source.readChanges(group.createChangeSpec(), afterTimestamp, timestamp));
                }
            }
            for (Map.Entry<Group, UpdateCursor> entry : cursors.entrySet()) {
                Group group = entry.getKey();
                List<Update> changes = new ArrayList<>();
                boolean isComplete = collectChanges(entry.getValue(), budget.createForChanges(), memory, changes);
                updateCount += changes.size();
                if (!changes.isEmpty() && !group.tryApplyChanges(changes, isComplete, budget)) {
                    groups.remove(group.shape);
                    evictedReads.accept(group.createSpec());
                }
            }
        } finally {
            cursors.values().forEach(UpdateCursor::close);
        }
        return updateCount;
    }

    /** Adds the updates of {@code cursor} to {@code changes}, and returns false if it stopped because they exceed {@code budget}. */
    private static boolean collectChanges(
            UpdateCursor cursor, SizeBudget budget, MemoryContext memory, List<Update> changes) {
        try {
            cursor.drain(update -> {
                // A retraction frees a row that was counted before.
                memory.reserveBytes(update.diff() > 0 ? update.row().estimateHeapBytes() : 0);
                changes.add(update);
                budget.addOrThrow(update.row());
            });
            return true;
        } catch (TooLargeException _) {
            return false;
        }
    }

    /** Applies {@code changes} to the result of {@code spec}, which has been added. */
    public void applyChanges(ReadSpec spec, List<Update> changes) {
        Objects.requireNonNull(groups.get(removeKeys(spec))).applyChanges(changes);
    }

    /** Returns the hint with its rows, or null unless there is exactly one and it is ordered by columns. */
    @Nullable
    CarriedRead findOnlyHint() {
        Group found = null;
        for (Group group : groups.values()) {
            if (group.shape.reduction() instanceof ReadSpec.TopRows top && top.isHint()) {
                if (found != null || top.projection() != null) {
                    return null;
                }
                found = group;
            }
        }
        return found == null
                ? null
                : new CarriedRead(found.shape, found.rowsByKey.getOrDefault(Bytes.EMPTY, List.of()));
    }

    /** Marks every read as unused until its next look-up. Removes the hints, also from {@code budget}, so that current ones are read. */
    void startReevaluation(SizeBudget budget) {
        removeGroups(group -> isHint(group.shape), budget);
        groups.values().forEach(group -> group.isUsed = false);
    }

    /**
     * Removes the reads without a look-up since {@link #startReevaluation}, also from {@code budget}. Equality reads without a filter
     * stay, because they include the key probes, which an evaluation may defer.
     */
    void removeUnusedReads(SizeBudget budget) {
        removeGroups(group -> !group.isUsed && !group.isUnfilteredEquality(), budget);
    }

    private void removeGroups(Predicate<Group> isRemoved, SizeBudget budget) {
        for (Iterator<Group> iterator = groups.values().iterator(); iterator.hasNext(); ) {
            Group group = iterator.next();
            if (isRemoved.test(group)) {
                group.countRows(budget, -1);
                iterator.remove();
            }
        }
    }

    /** Removes the reads of more than {@code maxKeyCount} keys, and passes them to {@code removedReads}. */
    void removeLargeReads(int maxKeyCount, Consumer<ReadSpec> removedReads) {
        removeGroups(group -> group.rowsByKey.size() > maxKeyCount, removedReads);
    }

    /** The same for the aggregates of more than {@code maxKeyCount} keys, each of which answers only a read of exactly its keys. */
    void removeLargeAggregates(int maxKeyCount, Consumer<ReadSpec> removedReads) {
        removeGroups(
                group -> group.shape.reduction() instanceof ReadSpec.Accumulate
                        && group.shape.condition() instanceof KeyCondition.Equal equal
                        && equal.keys().size() > maxKeyCount,
                removedReads);
    }

    /** The same for all but the unfiltered equality reads, if those others are more than {@code maxCount}. Each takes its own read of changes. */
    void removeSeparateReads(int maxCount, Consumer<ReadSpec> removedReads) {
        Predicate<Group> isSeparate = group -> !isHint(group.shape) && !group.isUnfilteredEquality();
        if (groups.values().stream().filter(isSeparate).count() > maxCount) {
            removeGroups(isSeparate, removedReads);
        }
    }

    void collectTableIds(Set<Integer> tableIds) {
        groups.keySet().forEach(spec -> tableIds.add(spec.tableId()));
    }

    private void removeGroups(Predicate<Group> isRemoved, Consumer<ReadSpec> removedReads) {
        for (Group group : List.copyOf(groups.values())) {
            if (isRemoved.test(group)) {
                groups.remove(group.shape);
                removedReads.accept(group.createSpec());
            }
        }
    }

    void removeTables(IntPredicate isRemoved) {
        groups.keySet().removeIf(spec -> isRemoved.test(spec.tableId()));
    }

    void clear() {
        groups.clear();
    }

    /** The keys of the reads are views, which are valid until this set changes. */
    public List<CarriedRead> toReads() {
        List<CarriedRead> reads = new ArrayList<>(groups.size());
        for (Group group : groups.values()) {
            List<Update> rows = new ArrayList<>();
            group.rowsByKey.values().forEach(rows::addAll);
            reads.add(new CarriedRead(group.createSpec(Collections.unmodifiableSet(group.rowsByKey.keySet())), rows));
        }
        return reads;
    }

    /** Returns the group of {@code spec}: the spec itself, without its keys if it is a plain equality read. */
    static ReadSpec removeKeys(ReadSpec spec) {
        KeyCondition.Equal equal = findPlainEquality(spec);
        return equal == null ? spec : spec.withCondition(new KeyCondition.Equal(equal.columns(), Set.of()));
    }

    /** Returns the keys of a plain equality read, and one placeholder key for any other. */
    static Set<Bytes> getKeys(ReadSpec spec) {
        KeyCondition.Equal equal = findPlainEquality(spec);
        return equal == null ? Set.of(Bytes.EMPTY) : equal.keys();
    }

    /** Returns the read of {@code keys} in the group {@code shape}. */
    static ReadSpec withKeys(ReadSpec shape, Set<Bytes> keys) {
        KeyCondition.Equal equal = findPlainEquality(shape);
        return equal == null ? shape : shape.withCondition(new KeyCondition.Equal(equal.columns(), keys));
    }

    private static KeyCondition.@Nullable Equal findPlainEquality(ReadSpec spec) {
        return (spec.reduction() == null || spec.countsKeys()) && spec.condition() instanceof KeyCondition.Equal equal
                ? equal
                : null;
    }

    private static final class Group {
        private final ReadSpec shape;
        private final Map<Bytes, List<Update>> rowsByKey = new HashMap<>(4);
        private boolean isUsed = true;

        Group(ReadSpec shape) {
            this.shape = shape;
        }

        boolean isUnfilteredEquality() {
            return shape.filter() == null && findPlainEquality(shape) != null;
        }

        ReadSpec createSpec() {
            return createSpec(
                    rowsByKey.size() == 1
                            ? Set.of(rowsByKey.keySet().iterator().next())
                            : new HashSet<>(rowsByKey.keySet()));
        }

        ReadSpec createChangeSpec() {
            return shape.reduction() instanceof ReadSpec.Packed ? shape.withReduction(null) : createSpec();
        }

        ReadSpec createSpec(Set<Bytes> keys) {
            return withKeys(shape, keys);
        }

        /** Each of {@code updates} has one of {@code keys}. */
        Map<Bytes, List<Update>> splitByKey(List<Update> updates, Set<Bytes> keys) {
            if (keys.size() == 1) {
                return Map.of(keys.iterator().next(), updates);
            }
            KeyCondition.Equal equal = Objects.requireNonNull(findPlainEquality(shape));
            Map<Bytes, List<Update>> result = new HashMap<>();
            List<Integer> columns = shape.reduction() == null
                    ? equal.columns()
                    : IntStream.range(0, equal.columns().size()).boxed().toList();
            for (Update update : updates) {
                result.computeIfAbsent(KeyCodec.encodeColumns(update.row(), columns), _ -> new ArrayList<>(2))
                        .add(update);
            }
            return result;
        }

        /** Returns false, with its rows taken out of {@code budget}, if {@code changes} are incomplete or take it past its limits. */
        boolean tryApplyChanges(List<Update> changes, boolean isComplete, SizeBudget budget) {
            countRows(budget, -1);
            if (!isComplete) {
                return false;
            }
            applyChanges(changes);
            countRows(budget, 1);
            if (budget.isExceeded()) {
                countRows(budget, -1);
                return false;
            }
            return true;
        }

        private void countRows(SizeBudget budget, int sign) {
            rowsByKey
                    .values()
                    .forEach(rows -> rows.forEach(update ->
                            budget.add(sign, (long) sign * update.row().getEncoded().length)));
        }

        void applyChanges(List<Update> changes) {
            if (!changes.isEmpty()) {
                splitByKey(changes, rowsByKey.keySet())
                        .forEach((key, keyChanges) -> rowsByKey.merge(
                                key, keyChanges, (rows, added) -> Updates.applyChanges(shape, rows, added)));
            }
        }
    }
}
