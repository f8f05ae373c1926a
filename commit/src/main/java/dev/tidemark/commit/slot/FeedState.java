package dev.tidemark.commit.slot;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidemark.core.Limits;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slots, and the definitions that their tables have had since the oldest restart point. It is immutable.
 *
 * @param versionsByTableId oldest first; empty while no slot is valid
 */
public record FeedState(Map<String, Slot> slots, Map<Integer, List<TableVersion>> versionsByTableId) {
    public static final FeedState EMPTY = new FeedState(Map.of(), Map.of());

    /** Describes the changes from {@code timestamp} on. {@code table} is null once the table is dropped or in no publication. */
    public record TableVersion(long timestamp, @Nullable PublishedTable table) {
        public TableVersion {
            table = table == null ? null : table.internColumns();
        }
    }

    /** Returns the state after {@code change}, which meets {@code catalog}. */
    public FeedState applyChange(SlotChange change, Catalog catalog) {
        Slot slot = slots.get(change.name());
        if (change.step() instanceof SlotChange.Create create) {
            if (slot != null || slots.size() >= Limits.MAX_SLOT_COUNT) {
                return this;
            }
            RestartPoint start = RestartPoint.createAfter(create.timestamp());
            Slot created = new Slot(
                    change.name(),
                    change.slotId(),
                    create.term(),
                    create.publicationNames(),
                    false,
                    start,
                    start.position(),
                    null);
            return replaceSlot(change.name(), created).applyCatalog(catalog, List.of(), create.timestamp());
        }
        if (slot == null || slot.id() != change.slotId()) {
            return this;
        }
        Slot changed = switch (change.step()) {
            case SlotChange.StartStream start -> slot.startStream(start.publicationNames());
            case SlotChange.Confirm confirm ->
                slot.isValid() ? slot.confirm(confirm.restart(), confirm.position()) : slot;
            case SlotChange.Invalidate invalidate -> slot.invalidate(invalidate.reason());
            case SlotChange.Drop _, SlotChange.Create _ -> null;
        };
        return replaceSlot(change.name(), changed);
    }

    /** Returns the state after {@code catalog} has taken effect at {@code timestamp}, in a transaction that has written {@code writtenTables}. */
    public FeedState applyCatalog(Catalog catalog, List<PublishedTable> writtenTables, long timestamp) {
        if (listValidSlots().findAny().isEmpty()) {
            return this;
        }
        if (catalog.isRestoring()) {
            // The restored rows are loaded before their tables are published.
            return new FeedState(
                    new TreeMap<>(Maps.transformValues(slots, slot -> slot.invalidate(Slot.Invalidation.RESTORE))),
                    Map.of());
        }
        Map<Integer, List<TableVersion>> changed = new TreeMap<>(versionsByTableId);
        Map<Integer, PublishedTable> writtenById = Maps.uniqueIndex(writtenTables, PublishedTable::id);
        for (int tableId :
                Sets.union(Sets.union(catalog.tables().keySet(), versionsByTableId.keySet()), writtenById.keySet())) {
            PublishedTable table = PublishedTable.describeTable(tableId, catalog);
            List<TableVersion> versions = versionsByTableId.getOrDefault(tableId, List.of());
            PublishedTable previous =
                    versions.isEmpty() ? null : versions.getLast().table();
            PublishedTable written = writtenById.get(tableId);
            if (!Objects.equals(table, previous) || (written != null && !written.equals(table))) {
                // Below cluster version 6 no table is listed as written, so any may be.
                PublishedTable transitional = written != null
                        ? written
                        : previous != null
                                ? previous.combineWith(table)
                                : table != null && replacesPublishedTable(tableId, catalog)
                                        ? table.withCopiedRows()
                                        : table;
                List<TableVersion> extended = new ArrayList<>(versions);
                extended.add(new TableVersion(timestamp, transitional));
                if (!Objects.equals(transitional, table)) {
                    extended.add(new TableVersion(timestamp + 1, table));
                }
                changed.put(tableId, extended);
            }
        }
        return changed.equals(versionsByTableId) ? this : new FeedState(slots, changed);
    }

    private boolean replacesPublishedTable(int tableId, Catalog catalog) {
        Publications publications = catalog.getPublications();
        return publications.getFirstId(tableId) != tableId
                && versionsByTableId.entrySet().stream()
                        .anyMatch(versions -> versions.getValue().getLast().table() != null
                                && publications.getFirstId(versions.getKey()) == publications.getFirstId(tableId));
    }

    /** Returns the oldest timestamp that a slot may read, or {@link Long#MAX_VALUE}. */
    public long getOldestTimestamp() {
        return listValidSlots().mapToLong(slot -> slot.restart().timestamp()).reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns the valid slot that is furthest behind, or null if there is none. */
    public @Nullable Slot findOldestSlot() {
        return listValidSlots()
                .min(Comparator.comparingLong(slot -> slot.restart().timestamp()))
                .orElse(null);
    }

    /** Returns how many former definitions and names the cluster state keeps only for the slots. */
    public long countRetainedDefinitions(Catalog catalog, long since) {
        long oldestTimestamp = getOldestTimestamp();
        return LongStream.concat(
                        versionsByTableId.values().stream()
                                .flatMap(versions -> versions.stream().skip(1))
                                .mapToLong(TableVersion::timestamp),
                        catalog.retiredNames().values().stream().mapToLong(Long::longValue))
                .filter(timestamp -> timestamp > oldestTimestamp && timestamp <= since)
                .count();
    }

    /** Returns the tables whose change at {@code timestamp} belongs to the feed of {@code slot}, in ascending order of id. */
    public SortedMap<Integer, PublishedTable> collectTables(Slot slot, long timestamp) {
        SortedMap<Integer, PublishedTable> tables = new TreeMap<>();
        versionsByTableId.forEach((tableId, versions) -> {
            int index = findVersionIndex(versions, timestamp);
            if (index >= 0
                    && versions.get(index).table() instanceof PublishedTable table
                    && slot.includesTable(table)) {
                tables.put(tableId, table);
            }
        });
        return tables;
    }

    /** Returns the first timestamp after {@code timestamp} at which a table has a new version, or {@link Long#MAX_VALUE}. */
    public long findNextVersionTimestamp(long timestamp) {
        return versionsByTableId.values().stream()
                .flatMap(List::stream)
                .mapToLong(TableVersion::timestamp)
                .filter(versionTimestamp -> versionTimestamp > timestamp)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    public HistoryHolds computeHolds() {
        return new HistoryHolds(listValidSlots().collect(Collectors.toMap(Slot::name, this::computeHolds)));
    }

    /** Returns the timestamp from which {@code slot} keeps each of its tables readable. */
    public Map<Integer, Long> computeHolds(Slot slot) {
        long restartTimestamp = slot.restart().timestamp();
        Map<Integer, Long> timestamps = new TreeMap<>();
        versionsByTableId.forEach((tableId, versions) -> versions.stream()
                .skip(Math.max(0, findVersionIndex(versions, restartTimestamp)))
                .filter(version -> version.table() != null && slot.includesTable(version.table()))
                .findFirst()
                .ifPresent(version -> timestamps.put(tableId, Math.max(restartTimestamp, version.timestamp() - 1))));
        if (!timestamps.isEmpty()) {
            timestamps.put(SystemTables.STATEMENT_CHANGES.id(), Collections.min(timestamps.values()));
        }
        return timestamps;
    }

    private Stream<Slot> listValidSlots() {
        return slots.values().stream().filter(Slot::isValid);
    }

    private FeedState replaceSlot(String name, @Nullable Slot slot) {
        Map<String, Slot> changed = new TreeMap<>(slots);
        changed.compute(name, (_, _) -> slot);
        return new FeedState(changed, versionsByTableId).discardOldVersions();
    }

    private FeedState discardOldVersions() {
        long oldestTimestamp = getOldestTimestamp();
        Map<Integer, List<TableVersion>> retained = new TreeMap<>();
        versionsByTableId.forEach((tableId, versions) -> {
            List<TableVersion> needed = versions.stream()
                    .skip(Math.max(0, findVersionIndex(versions, oldestTimestamp)))
                    .dropWhile(version -> version.table() == null)
                    .toList();
            if (!needed.isEmpty() && oldestTimestamp != Long.MAX_VALUE) {
                retained.put(tableId, needed);
            }
        });
        return new FeedState(slots, retained);
    }

    /** Returns the index of the version that is in effect at {@code timestamp}, or -1. */
    private static int findVersionIndex(List<TableVersion> versions, long timestamp) {
        int index = versions.size() - 1;
        while (index >= 0 && versions.get(index).timestamp() > timestamp) {
            index--;
        }
        return index;
    }
}
