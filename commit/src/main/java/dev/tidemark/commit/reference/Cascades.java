package dev.tidemark.commit.reference;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the changes that CASCADE and SET NULL make to the tables as the statement itself leaves them.
 *
 * <p>A parent row that loses its key, or changes its representation, gives the {@link Group} of that key's children an <em>assignment</em>. The outcome of a child
 * follows from the assignments of its groups, and may give further groups one. After a change, it first retracts every outcome that
 * depends on it, and then derives them again. Counting the reasons of each outcome would not do, because rows can reference each other.
 *
 * <p>It retains children only as encodings, because a {@link Row} keeps its decoded values, which may take many times as much heap.
 */
final class Cascades {
    /** This object and its collections while they are empty. */
    private static final int INSTANCE_BYTES = 832;

    private static final int LINK_BYTES = 448;
    private static final int GROUP_BYTES = 576;

    /** A child with its entries in a group, the changed children and the outcomes, without its encoding. */
    private static final int ROW_BYTES = 288;

    private static final int OUTCOME_BYTES = 64;
    private static final int ERROR_BYTES = 256;

    /** Keys that reference each other in a cycle could pass their new values around forever. */
    private static final int MAX_REVISIONS_PER_ROW = 64;

    private final List<Link> links;

    /** Has a link from its first group on. */
    private final Map<Link, LinkGroups> groupsByLink = new LinkedHashMap<>();

    private final StatementContext context;
    private final MemoryContext memory;
    private final ReferenceEnforcer.ChangeSink sink;
    private final Map<Child, Outcome> outcomes = new HashMap<>();
    private final Multiset<SqlError> errors = new Multiset<>();
    private Set<Group> changedGroups = new LinkedHashSet<>();
    private Set<Child> changedChildren = new LinkedHashSet<>();

    private record Child(TableDefinition table, Bytes row) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Child child && table.id() == child.table.id() && row.equals(child.row);
        }

        @Override
        public int hashCode() {
            return 31 * table.id() + row.hashCode();
        }
    }

    /** The error of a child, or else its new version, which is null if it is deleted. */
    private record Outcome(@Nullable Bytes newRow, @Nullable SqlError error) {
        long estimateHeapBytes() {
            if (error != null) {
                return ERROR_BYTES
                        + 2L
                                * (error.message().length()
                                        + Strings.nullToEmpty(error.detail()).length());
            }
            return newRow == null ? 0 : OUTCOME_BYTES + newRow.getLength();
        }
    }

    private record LinkGroups(
            Link link, Map<Key, Group> groups, Set<Key> loadedKeys, KeyLookup.TrackedKeys trackedKeys) {}

    /** The children of one key. */
    private static final class Group {
        final LinkGroups owner;
        final Key key;

        /** Those of the statement's own changes, and of outcomes. Each has two elements at most, while a correction is incomplete. */
        final List<Update> ownAssignments = new ArrayList<>(0);

        final List<Update> derivedAssignments = new ArrayList<>(0);

        /** The statement's own differences, and the other rows once the group is loaded. */
        @Nullable
        Multiset<Bytes> rows;

        /** The own assignment that the outcomes reflect. */
        @Nullable
        Row appliedAssignment;

        Group(LinkGroups owner, Key key) {
            this.owner = owner;
            this.key = key;
        }

        @Nullable
        Row findOwnAssignment() {
            return ownAssignments.isEmpty() ? null : ownAssignments.getFirst().row();
        }

        @Nullable
        Row findAssignment() {
            return ownAssignments.isEmpty() && !derivedAssignments.isEmpty()
                    ? derivedAssignments.getFirst().row()
                    : findOwnAssignment();
        }

        boolean isLoaded() {
            return owner.loadedKeys().contains(key);
        }

        void collectChildren(Collection<Child> children) {
            if (rows != null) {
                rows.forEach((row, _) -> children.add(new Child(owner.link().getChild(), row)));
            }
        }
    }

    /** {@code sink} receives the derived changes and their retractions. */
    Cascades(List<Link> links, StatementContext context, MemoryContext memory, ReferenceEnforcer.ChangeSink sink) {
        this.links = links;
        this.context = context;
        this.memory = memory;
        this.sink = sink;
        memory.addBytes(INSTANCE_BYTES);
    }

    /** Adds one of the statement's own changes, or with a negative {@code diff} retracts one. */
    void addChange(int tableId, @Nullable Row oldRow, @Nullable Row newRow, long diff) {
        addAssignments(tableId, oldRow, newRow, diff, true);
        for (Link link : links) {
            if (link.getChildId() == tableId) {
                addOwnRow(link, oldRow, -diff);
                addOwnRow(link, newRow, diff);
            }
        }
    }

    private void addOwnRow(Link link, @Nullable Row row, long diff) {
        if (row != null && link.findChildKey(row) instanceof Key key) {
            addRow(getGroup(link, key), row, diff);
        }
    }

    private void addRow(Group group, Row row, long diff) {
        group.rows = Objects.requireNonNullElseGet(group.rows, Multiset::new);
        int previousCount = group.rows.getDistinctCount();
        Bytes encoded = Bytes.wrap(row.getEncoded());
        group.rows.add(encoded, diff);
        memory.addBytes((long) (group.rows.getDistinctCount() - previousCount) * (ROW_BYTES + encoded.getLength()));
        if (group.isLoaded()) {
            changedChildren.add(new Child(group.owner.link().getChild(), encoded));
        }
    }

    private void addAssignments(int tableId, @Nullable Row oldRow, @Nullable Row newRow, long diff, boolean isOwn) {
        for (Link link : links) {
            ForeignKey.ReferentialAction action = link.getAction(newRow);
            if (link.getForeignKey().parentTableId() == tableId
                    && action.changesChildren()
                    && link.findParentKey(oldRow) instanceof Key key
                    && !key.isIdenticalTo(link.findParentKey(newRow))) {
                Group group = getGroup(link, key);
                addConsolidated(
                        isOwn ? group.ownAssignments : group.derivedAssignments,
                        link.computeAssignment(action, newRow),
                        diff);
                changedGroups.add(group);
            }
        }
    }

    private static void addConsolidated(List<Update> updates, Row row, long diff) {
        int index = Iterables.indexOf(updates, update -> update.row().equals(row));
        long sum = diff + (index < 0 ? 0 : updates.remove(index).diff());
        if (sum != 0) {
            updates.add(new Update(row, sum));
        }
    }

    private Group getGroup(Link link, Key key) {
        LinkGroups owner = groupsByLink.computeIfAbsent(link, _ -> {
            memory.addBytes(LINK_BYTES);
            Set<Key> loadedKeys = new HashSet<>();
            return new LinkGroups(
                    link, new HashMap<>(), loadedKeys, link.getChildren().createTrackedKeys(loadedKeys, memory));
        });
        return owner.groups().computeIfAbsent(key, _ -> {
            memory.addBytes(GROUP_BYTES + key.estimateHeapBytes());
            return new Group(owner, key);
        });
    }

    /** Applies the changes in {@code (afterTimestamp, timestamp]} to the rows that it has read. */
    void advanceTimestamp(DataSource source, long afterTimestamp, long timestamp) {
        for (LinkGroups owner : groupsByLink.values()) {
            if (!owner.loadedKeys().isEmpty()) {
                owner.link()
                        .getChildren()
                        .readRowChanges(source, owner.trackedKeys(), afterTimestamp, timestamp, (key, update) -> {
                            if (owner.loadedKeys().contains(key)) {
                                addRow(getGroup(owner.link(), key), update.row(), update.diff());
                            }
                        });
            }
        }
    }

    /** Brings the outcomes up to date. {@code checkpoint} runs after each row that is read or evaluated, and may throw. */
    void deriveChanges(DataSource source, long timestamp, Runnable checkpoint) {
        // A concurrent update of another column of a deleted parent retracts its assignment and adds it again.
        changedGroups.removeIf(group -> Objects.equals(group.findOwnAssignment(), group.appliedAssignment));
        changedGroups.forEach(group -> group.appliedAssignment = group.findOwnAssignment());
        retractDependentOutcomes(checkpoint);
        long revisionCount = 0;
        while (!changedGroups.isEmpty() || !changedChildren.isEmpty()) {
            loadGroups(source, timestamp, checkpoint);
            for (Child child : takeAffectedChildren()) {
                revisionCount += outcomes.containsKey(child) ? 1 : 0;
                setOutcome(child, computeOutcome(child));
                checkpoint.run();
            }
            if (revisionCount > (long) MAX_REVISIONS_PER_ROW * (outcomes.size() + 1)) {
                throw SqlException.createUnsupported("a cascade of updates through a cycle of keys");
            }
        }
    }

    /** Leaves the affected groups and children marked as changed. */
    private void retractDependentOutcomes(Runnable checkpoint) {
        if (outcomes.isEmpty()) {
            return;
        }
        Set<Group> groups = new LinkedHashSet<>();
        Set<Child> children = new LinkedHashSet<>();
        while (!changedGroups.isEmpty() || !changedChildren.isEmpty()) {
            groups.addAll(changedGroups);
            for (Child child : takeAffectedChildren()) {
                children.add(child);
                setOutcome(child, null);
                checkpoint.run();
            }
        }
        changedGroups = groups;
        changedChildren = children;
    }

    private Set<Child> takeAffectedChildren() {
        Set<Child> children = changedChildren;
        changedGroups.forEach(group -> group.collectChildren(children));
        changedGroups = new LinkedHashSet<>();
        changedChildren = new LinkedHashSet<>();
        return children;
    }

    private void loadGroups(DataSource source, long timestamp, Runnable checkpoint) {
        Map<Link, List<Group>> unloadedGroups = new LinkedHashMap<>();
        for (Group group : changedGroups) {
            if (group.findAssignment() != null && !group.isLoaded()) {
                unloadedGroups
                        .computeIfAbsent(group.owner.link(), _ -> new ArrayList<>())
                        .add(group);
            }
        }
        unloadedGroups.forEach((link, groups) -> {
            LinkGroups owner = groups.getFirst().owner;
            List<Key> keys = groups.stream().map(group -> group.key).toList();
            link.getChildren().readRows(source, keys, timestamp, (key, update) -> {
                addRow(getGroup(link, key), update.row(), update.diff());
                checkpoint.run();
            });
            owner.loadedKeys().addAll(keys);
            keys.forEach(owner.trackedKeys()::addKey);
        });
    }

    /** Returns null if the child does not change, or no longer exists. A deletion precedes any other assignment. */
    private @Nullable Outcome computeOutcome(Child child) {
        List<Group> groups = new ArrayList<>(1);
        Row row = decodeRow(child.row());
        for (Link link : links) {
            if (link.getChildId() == child.table().id()
                    && groupsByLink.get(link) instanceof LinkGroups owner
                    && link.findChildKey(row) instanceof Key key
                    && owner.groups().get(key) instanceof Group group
                    && group.findAssignment() instanceof Row assignment
                    && group.isLoaded()
                    && group.rows != null
                    && group.rows.getCount(child.row()) > 0) {
                if (assignment.getWidth() == 0) {
                    return new Outcome(null, null);
                }
                groups.add(group);
            }
        }
        try {
            for (Group group : groups) {
                row = group.owner.link().assignKey(row, Objects.requireNonNull(group.findAssignment()), context);
            }
            for (Group group : groups) {
                group.owner.link().checkChild(row, context);
            }
            return groups.isEmpty() ? null : new Outcome(Bytes.wrap(row.getEncoded()), null);
        } catch (SqlException e) {
            e.throwIfAbort();
            return new Outcome(null, e.getError());
        }
    }

    private void setOutcome(Child child, @Nullable Outcome outcome) {
        Outcome previous = outcome == null ? outcomes.remove(child) : outcomes.put(child, outcome);
        if (!Objects.equals(previous, outcome)) {
            applyOutcome(child, previous, -1);
            applyOutcome(child, outcome, 1);
        }
    }

    private void applyOutcome(Child child, @Nullable Outcome outcome, long diff) {
        if (outcome == null) {
            return;
        }
        memory.addBytes(diff * outcome.estimateHeapBytes());
        if (outcome.error() != null) {
            errors.add(outcome.error(), diff);
            return;
        }
        Row oldRow = decodeRow(child.row());
        Row newRow = outcome.newRow() == null ? null : decodeRow(outcome.newRow());
        addAssignments(child.table().id(), oldRow, newRow, diff, false);
        sink.addChange(child.table(), oldRow, newRow, diff);
    }

    private static Row decodeRow(Bytes encoded) {
        return Row.wrapEncoded(encoded.getArray());
    }

    Multiset<SqlError> getErrors() {
        return errors;
    }
}
