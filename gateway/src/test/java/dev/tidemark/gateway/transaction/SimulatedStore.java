package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.ScanPositions;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.RowReference;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol.PartitionCursor;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A plain multi-version copy of the tables that checks the invariants of every entry as it applies it. */
final class SimulatedStore {
    private final int partitionCount;
    private final Map<Integer, TreeMap<Bytes, TreeMap<Long, Optional<Row>>>> tables = new HashMap<>();
    private final Map<Long, Map<Integer, Multiset<Row>>> stages = new HashMap<>();
    private final Map<Long, ControlRecord.RangeStaged> ranges = new HashMap<>();
    private Catalog catalog = Catalog.INITIAL;
    private long lastTimestamp;
    private int referenceCount;
    private int rangeCount;
    private int hiddenTableReadCount;
    private int historyReadCount;
    private boolean hasExactChangeCounts;
    private final List<WorkerProtocol.ValidateStage> validations = new ArrayList<>();

    SimulatedStore(int partitionCount) {
        this.partitionCount = partitionCount;
    }

    /** Otherwise half of the estimates of the number of changes are 0. */
    void enableExactChangeCounts() {
        hasExactChangeCounts = true;
    }

    long getLastTimestamp() {
        return lastTimestamp;
    }

    int getHiddenTableReadCount() {
        return hiddenTableReadCount;
    }

    /** Returns the number of reads of changes with their timestamps. */
    int getHistoryReadCount() {
        return historyReadCount;
    }

    void apply(LogEntry entry) {
        assertThat(entry.previousTimestamp()).isEqualTo(lastTimestamp).isLessThan(entry.lastTimestamp());
        for (LogEntry.Section section : entry.sections()) {
            LogFormat.decodeSection(section.data()).forEach(record -> applyRecord(entry, section.partition(), record));
        }
        for (ControlRecord record : LogFormat.decodeControl(entry.control())) {
            if (record instanceof ControlRecord.StageCommitted committed) {
                if (ranges.remove(committed.stageId()) instanceof ControlRecord.RangeStaged range) {
                    checkRangeCommit(range, committed, entry.lastTimestamp());
                }
                if (committed.firstPartTimestamp() != null) {
                    commitStage(committed.stageId(), committed.firstPartTimestamp());
                }
                commitStage(committed.getLastPartId(), entry.lastTimestamp());
            } else if (record instanceof ControlRecord.RangeStaged range) {
                stageRange(range);
            } else if (record instanceof ControlRecord.CatalogChanged(Catalog newCatalog, var _)) {
                catalog = newCatalog;
                catalog.tables().values().forEach(this::padRows);
            }
        }
        lastTimestamp = entry.lastTimestamp();
    }

    private void stageRange(ControlRecord.RangeStaged range) {
        rangeCount++;
        assertThat(ranges.put(range.stageId(), range))
                .as("earlier range of the stage")
                .isNull();
        assertThat(stages).as("chunks before the range").doesNotContainKey(range.stageId());
        for (int partition = 0; partition < partitionCount; partition++) {
            List<Row> rows =
                    listRows(range.tableId(), range.snapshotTimestamp(), partition, range.primaryKeys()).stream()
                            .filter(range.range()::containsRow)
                            .toList();
            assertThat((long) rows.size()).isEqualTo(range.rowCounts().get(partition));
            rows.forEach(row -> getStagedRows(range.stageId(), range.tableId()).add(row, -1));
        }
    }

    /** Workers delete the range, so it must be the sum of the rows at the snapshot and the corrections. */
    private void checkRangeCommit(
            ControlRecord.RangeStaged range, ControlRecord.StageCommitted committed, long timestamp) {
        assertThat(committed.firstPartTimestamp()).isNull();
        assertThat(stages.getOrDefault(range.stageId(), Map.of()).keySet()).isSubsetOf(range.tableId());
        Multiset<Row> difference = new Multiset<>();
        getStagedRows(range.stageId(), range.tableId()).forEach(difference::add);
        listRows(range.tableId(), timestamp - 1).stream()
                .filter(range.range()::containsRow)
                .forEach(row -> difference.add(row, 1));
        assertThat(difference.findFirst())
                .as("row that only the range or only the stage deletes")
                .isNull();
    }

    /** Returns the number of ranges that were staged. */
    int getRangeCount() {
        return rangeCount;
    }

    /** Counts at most {@code pageSize} rows. A token is the last key that is counted already. */
    WorkerProtocol.Rows countRange(WorkerProtocol.CountRange request, int pageSize) {
        TableDefinition table = catalog.getTable(request.tableId());
        int partition = request.cursor().partition();
        List<Bytes> keys = listRows(table.id(), request.timestamp()).stream()
                .filter(request.range()::containsRow)
                .map(table::encodePrimaryKey)
                .filter(key -> Topology.getPartition(key, partitionCount) == partition
                        && key.compareTo(request.cursor().token()) > 0)
                .limit(pageSize)
                .toList();
        return new RangeCount(
                        partition, keys.size(), keys.isEmpty() ? null : new KeyBounds(keys.getFirst(), keys.getLast()))
                .toPage(
                        keys.size() < pageSize ? List.of() : List.of(new PartitionCursor(partition, keys.getLast())),
                        keys.size());
    }

    /** Gives every version of every row the values of the columns that were added to {@code table}. */
    private void padRows(TableDefinition table) {
        getTable(table.id())
                .values()
                .forEach(versions -> versions.replaceAll((_, version) -> version.map(row ->
                        Row.of(IntStream.range(0, table.columns().size())
                                .mapToObj(index -> index < row.getWidth()
                                        ? row.get(index)
                                        : table.columns().get(index).missingValue())
                                .toArray()))));
    }

    List<Row> listRows(int tableId, long timestamp) {
        return getTable(tableId).values().stream()
                .flatMap(versions -> findRow(versions, timestamp).stream())
                .toList();
    }

    /** Answers with at most {@code pageSize} updates per partition. A token is the number of updates already sent. */
    WorkerProtocol.Rows read(WorkerProtocol.ReadRequest request, int pageSize) {
        hiddenTableReadCount += isAdditive(request.spec().tableId()) ? 1 : 0;
        historyReadCount += request.withTimestamps() ? 1 : 0;
        List<Update> page = new ArrayList<>();
        List<Long> pageTimestamps = new ArrayList<>();
        List<PartitionCursor> unfinished = new ArrayList<>();
        for (PartitionCursor cursor : request.partitions()) {
            List<Long> timestamps = new ArrayList<>();
            List<Update> updates = request.withTimestamps()
                    ? selectHistory(request, cursor.partition(), timestamps)
                    : select(request, cursor.partition());
            int startIndex = cursor.token().getLength() == 0
                    ? 0
                    : Codec.of(Integer.class).decode(cursor.token().getArray());
            int endIndex = Math.min(updates.size(), startIndex + pageSize);
            page.addAll(updates.subList(startIndex, endIndex));
            if (request.withTimestamps()) {
                pageTimestamps.addAll(timestamps.subList(startIndex, endIndex));
            }
            if (endIndex < updates.size()) {
                unfinished.add(new PartitionCursor(
                        cursor.partition(), Bytes.wrap(Codec.of(Integer.class).encode(endIndex))));
            }
        }
        return new WorkerProtocol.Rows(page, pageTimestamps, unfinished, page.size());
    }

    /** Returns the positions of the rows of {@code page} in the order of the primary key, or null if it is empty. */
    ScanPositions locateRows(WorkerProtocol.ReadRequest request, WorkerProtocol.Rows page) {
        if (page.updates().isEmpty()) {
            return null;
        }
        TableDefinition table = catalog.getTable(request.spec().tableId());
        int partition = Iterables.getOnlyElement(request.partitions()).partition();
        KeyBounds keys = new KeyBounds(
                table.encodePrimaryKey(page.updates().getFirst().row()),
                table.encodePrimaryKey(page.updates().getLast().row()));
        List<Row> visited = listRows(table.id(), request.timestamp(), partition, keys);
        return new ScanPositions(
                partition,
                request.timestamp(),
                table.primaryKey(),
                keys,
                IntArrayList.toList(page.updates().stream().mapToInt(update -> visited.indexOf(update.row()))));
    }

    int getReferenceCount() {
        return referenceCount;
    }

    private List<Row> listRows(int tableId, long timestamp, int partition, KeyBounds keys) {
        return getTable(tableId).subMap(keys.minKey(), true, keys.maxKey(), true).entrySet().stream()
                .filter(entry -> Topology.getPartition(entry.getKey(), partitionCount) == partition)
                .flatMap(entry -> findRow(entry.getValue(), timestamp).stream())
                .toList();
    }

    WorkerProtocol.Rows findChangedTables(WorkerProtocol.FindChangedTables request) {
        List<Update> changedIds = request.tableIds().stream()
                .filter(id -> getTable(id).entrySet().stream()
                        .anyMatch(entry ->
                                request.partitions().contains(Topology.getPartition(entry.getKey(), partitionCount))
                                        && !entry.getValue()
                                                .subMap(request.afterTimestamp(), false, request.timestamp(), true)
                                                .isEmpty()))
                .map(id -> new Update(Row.of((long) id), 1))
                .toList();
        return new WorkerProtocol.Rows(changedIds, List.of(), List.of(), 0);
    }

    List<WorkerProtocol.ValidateStage> getValidations() {
        return validations;
    }

    WorkerProtocol.Rows validate(WorkerProtocol.ValidateStage request) {
        validations.add(request);
        TableDefinition table = catalog.getTable(request.tableId());
        Multiset<Bytes> keyCounts = new Multiset<>();
        listRows(table.id(), request.timestamp()).forEach(row -> keyCounts.add(table.encodePrimaryKey(row), 1));
        Multiset<Row> staged = new Multiset<>();
        getStagedRows(request.stageId(), table.id()).forEach(staged::add);
        getStagedRows(PartitionRecord.Chunk.getSecondPartId(request.stageId()), table.id())
                .forEach(staged::add);
        staged.forEach((row, diff) -> keyCounts.add(table.encodePrimaryKey(row), diff));
        List<Update> duplicates = new ArrayList<>();
        staged.forEach((row, diff) -> {
            Bytes key = table.encodePrimaryKey(row);
            if (diff > 0
                    && keyCounts.getCount(key) > 1
                    && Topology.getPartition(key, partitionCount) == request.partition()) {
                duplicates.add(new Update(row, 1));
            }
        });
        return new WorkerProtocol.Rows(duplicates.stream().limit(1).toList(), List.of(), List.of(), 0);
    }

    private List<Update> select(WorkerProtocol.ReadRequest request, int partition) {
        RowSelector selector = RowSelector.compile(request.spec());
        List<Update> updates = new ArrayList<>();
        getTable(request.spec().tableId()).forEach((key, versions) -> {
            if (Topology.getPartition(key, partitionCount) == partition) {
                Row oldRow = request.afterTimestamp() == null
                        ? null
                        : findRow(versions, request.afterTimestamp()).orElse(null);
                Row newRow = findRow(versions, request.timestamp()).orElse(null);
                if (!Objects.equals(oldRow, newRow)) {
                    Updates.addMatches(new RowChange(key, oldRow, newRow), selector::matches, updates);
                }
            }
        });
        if (request.spec().reduction() instanceof ReadSpec.CopyEnd) {
            return List.of();
        }
        if (request.spec().reduction() instanceof ReadSpec.Estimate && request.afterTimestamp() != null) {
            boolean isExact = hasExactChangeCounts || HashCommon.mix(request.timestamp()) % 2 == 0;
            return List.of(new Update(Row.of(isExact ? (long) updates.size() : 0L), 1));
        }
        if (request.spec().reduction() instanceof ReadSpec.Estimate) {
            // No result may depend on an estimate, so these are arbitrary.
            return List.of(new Update(
                    Row.of(1L << Math.floorMod(HashCommon.mix(request.timestamp() + updates.size()), 20)), 1));
        }
        if (request.spec().reduction() instanceof ReadSpec.Columns columns) {
            updates.replaceAll(update -> new Update(columns.projectRow(update.row()), update.diff()));
        }
        return Updates.accumulate(request.spec(), updates);
    }

    /** Returns the changes of each transaction separately, and adds their timestamps to {@code timestamps}. */
    private List<Update> selectHistory(WorkerProtocol.ReadRequest request, int partition, List<Long> timestamps) {
        RowSelector selector = RowSelector.compile(request.spec());
        List<Update> updates = new ArrayList<>();
        getTable(request.spec().tableId()).forEach((key, versions) -> {
            if (Topology.getPartition(key, partitionCount) == partition) {
                versions.subMap(request.afterTimestamp(), false, request.timestamp(), true)
                        .forEach((timestamp, row) -> {
                            Row oldRow = findRow(versions, timestamp - 1).orElse(null);
                            Updates.addMatches(
                                    new RowChange(key, oldRow, row.orElse(null)), selector::matches, updates);
                            timestamps.addAll(Collections.nCopies(updates.size() - timestamps.size(), timestamp));
                        });
            }
        });
        return updates;
    }

    private boolean isAdditive(int tableId) {
        return catalog.getTable(tableId).kind() == TableKind.ACCUMULATION;
    }

    private void addRow(TableDefinition table, Row addition, long timestamp) {
        TreeMap<Long, Optional<Row>> versions =
                getTable(table.id()).computeIfAbsent(table.encodePrimaryKey(addition), _ -> new TreeMap<>());
        assertThat(versions.higherKey(timestamp))
                .as("later version of %s", addition)
                .isNull();
        Row stored = findRow(versions, timestamp).orElse(null);
        versions.put(
                timestamp,
                Optional.ofNullable(
                        stored == null
                                ? addition
                                : AdditiveRows.add(
                                        stored, addition, table.primaryKey().size())));
    }

    private void applyRecord(LogEntry entry, int partition, PartitionRecord record) {
        switch (record) {
            case PartitionRecord.Chunk chunk ->
                LogFormat.readUpdates(chunk.updates(), getStagedRows(chunk.stageId(), chunk.tableId())::add);
            case PartitionRecord.ReferencedChunk(long stageId, int tableId, RowReference reference) -> {
                referenceCount++;
                Bytes chunk =
                        reference.deriveChunk(listRows(tableId, reference.timestamp(), partition, reference.keys())
                                .iterator());
                assertThat(chunk).as("derived chunk").isNotNull();
                LogFormat.readUpdates(chunk, getStagedRows(stageId, tableId)::add);
            }
            case PartitionRecord.Changes changes -> {
                assertThat(changes.timestamp()).isBetween(entry.previousTimestamp() + 1, entry.lastTimestamp());
                for (RowChange change : changes.changes()) {
                    assertThat(Topology.getPartition(change.key(), partitionCount))
                            .isEqualTo(partition);
                    applyChange(changes.tableId(), change, changes.timestamp());
                }
            }
        }
    }

    private void commitStage(long stageId, long timestamp) {
        stages.getOrDefault(stageId, Map.of())
                .forEach((tableId, rows) -> commitStaged(catalog.getTable(tableId), rows, timestamp));
    }

    private void commitStaged(TableDefinition table, Multiset<Row> rows, long timestamp) {
        if (isAdditive(table.id())) {
            rows.forEach((row, diff) -> addRow(
                    table, AdditiveRows.multiply(row, diff, table.primaryKey().size()), timestamp));
            return;
        }
        Map<Bytes, Row> oldRows = new HashMap<>();
        Map<Bytes, Row> newRows = new HashMap<>();
        rows.forEach((row, diff) -> {
            assertThat(Math.abs(diff)).as("staged multiplicity of %s", row).isEqualTo(1);
            assertThat((diff < 0 ? oldRows : newRows).put(table.encodePrimaryKey(row), row))
                    .as("second staged row with the key of %s", row)
                    .isNull();
        });
        Stream.concat(oldRows.keySet().stream(), newRows.keySet().stream())
                .distinct()
                .forEach(key ->
                        applyChange(table.id(), new RowChange(key, oldRows.get(key), newRows.get(key)), timestamp));
    }

    private void applyChange(int tableId, RowChange change, long timestamp) {
        if (isAdditive(tableId)) {
            addRow(catalog.getTable(tableId), change.newRow(), timestamp);
            return;
        }
        TreeMap<Long, Optional<Row>> versions = getTable(tableId).computeIfAbsent(change.key(), _ -> new TreeMap<>());
        assertThat(versions.ceilingKey(timestamp))
                .as("later version of key %s", change.key())
                .isNull();
        assertThat(change.oldRow())
                .as("retracted row of table %s", tableId)
                .isEqualTo(findRow(versions, timestamp).orElse(null));
        versions.put(timestamp, Optional.ofNullable(change.newRow()));
    }

    private Multiset<Row> getStagedRows(long stageId, int tableId) {
        return stages.computeIfAbsent(stageId, _ -> new TreeMap<>()).computeIfAbsent(tableId, _ -> new Multiset<>());
    }

    private TreeMap<Bytes, TreeMap<Long, Optional<Row>>> getTable(int tableId) {
        return tables.computeIfAbsent(tableId, _ -> new TreeMap<>());
    }

    private static Optional<Row> findRow(TreeMap<Long, Optional<Row>> versions, long timestamp) {
        Map.Entry<Long, Optional<Row>> version = versions.floorEntry(timestamp);
        return version == null ? Optional.empty() : version.getValue();
    }
}
