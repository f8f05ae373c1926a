package dev.tidemark.commit.change;

import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.OperationRows;
import dev.tidemark.commit.format.OperationRows.Section;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link OperationRows} of a transaction. A publication of only some operations needs them for a table if a statement changes a
 * primary key or may insert one that it deletes, or if one of several writes has outgrown the memory. Not thread-safe.
 */
final class StatementOperations {
    private final List<LiveStatement> statements;
    private final Supplier<Catalog> catalog;
    private final MemoryContext memory;

    /** The updates that change a key. They stay in memory, because their order depends on all of them. */
    private final Map<TableWrite, Multiset<KeyMove>> movesByWrite = new HashMap<>(0);

    /** The deletions of the statements that write a table twice. An insertion of the same key would hide them. */
    private final Map<TableWrite, Multiset<TableUpdate>> deletionsByWrite = new HashMap<>(0);

    /** The released writes that have changed a key, and keep no moves because no stream of only some operations sends updates. */
    private final Set<TableWrite> writesWithDroppedMoves = new HashSet<>(0);

    /** For each statement that has released its updates. It is decided once, because a table needs all its halves or none. */
    private final Map<LiveStatement, HalfLog> logsByStatement = new IdentityHashMap<>(0);

    /** The statement at {@code index} logs its updates of {@code tableIds} as halves. */
    private record HalfLog(int index, IntSet tableIds) {}

    private record TableWrite(LiveStatement statement, int tableId) {}

    private record KeyMove(Bytes oldKey, Bytes newKey, TableUpdate retraction, TableUpdate addition) {
        /** Returns the updates that remove this move from those of its statement. */
        Stream<TableUpdate> streamInverseUpdates() {
            return Stream.of(retraction.withDiff(1), addition.withDiff(-1));
        }

        long estimateBytes() {
            return ChangeRouter.estimateBytes(retraction) + ChangeRouter.estimateBytes(addition);
        }
    }

    StatementOperations(List<LiveStatement> statements, Supplier<Catalog> catalog, MemoryContext memory) {
        this.statements = statements;
        this.catalog = catalog;
        this.memory = memory;
    }

    /** Notes an updated row, and returns whether it changes a key in a way that only a stage can record. */
    boolean observeRowUpdate(LiveStatement statement, TableDefinition table, Row oldRow, Row newRow, long diff) {
        if (statement.isDiscarded() || !omitsOperations(statement, table)) {
            return false;
        }
        Bytes oldKey = Publications.encodeVisibleKey(table, oldRow);
        Bytes newKey = Publications.encodeVisibleKey(table, newRow);
        if (oldKey.equals(newKey)) {
            return false;
        }
        KeyMove move = new KeyMove(
                oldKey, newKey, createUpdate(statement, table, oldRow), createUpdate(statement, table, newRow));
        movesByWrite
                .computeIfAbsent(new TableWrite(statement, table.id()), _ -> new Multiset<>())
                .add(move, diff);
        memory.addBytes(diff * move.estimateBytes());
        return true;
    }

    /** The same for {@link ChangeListener#addOwnDeletion}. */
    boolean observeOwnDeletion(LiveStatement statement, TableDefinition table, Row row, long diff) {
        if (statement.isDiscarded() || !omitsOperations(statement, table)) {
            return false;
        }
        TableUpdate deletion = createUpdate(statement, table, row);
        deletionsByWrite
                .computeIfAbsent(new TableWrite(statement, table.id()), _ -> new Multiset<>())
                .add(deletion, diff);
        memory.addBytes(diff * ChangeRouter.estimateBytes(deletion));
        return true;
    }

    /** Returns whether a statement writes a table twice whose publication omits operations. The sequencer's fold could make it delete a row. */
    boolean mayReinsertKeys() {
        for (LiveStatement statement : statements) {
            if (statement.getPlan() instanceof ExecutablePlan plan && !statement.isDiscarded()) {
                for (TableDefinition table : plan.listWrittenTables()) {
                    if (plan.writesTableTwice(table.id()) && omitsOperations(statement, table)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Frees the moves of the released {@code statement} in {@code table} unless a stream needs them. Returns the halves to stage, which cancel theirs. */
    List<Update> dropUnpublishedMoves(LiveStatement statement, TableDefinition table) {
        TableWrite write = new TableWrite(statement, table.id());
        if (!(logsByStatement.get(statement) instanceof HalfLog log)
                || (!writesWithDroppedMoves.contains(write)
                        && getPublications(statement)
                                .collectSelectedOperations(table)
                                .contains(Operation.UPDATE))) {
            return List.of();
        }
        writesWithDroppedMoves.add(write);
        List<Update> halves = new ArrayList<>();
        Objects.requireNonNull(movesByWrite.remove(write)).forEach((move, count) -> {
            memory.addBytes(-count * move.estimateBytes());
            if (log.tableIds().contains(table.id())) {
                move.streamInverseUpdates()
                        .forEach(update -> halves.add(createHalf(log.index(), update.withDiff(update.diff() * count))));
            }
        });
        return halves;
    }

    /** Returns whether {@code statement} may change a key of a table whose publication omits operations. */
    boolean mayChangeKeys(LiveStatement statement) {
        return statement.listWrittenTables().stream()
                .anyMatch(table -> omitsOperations(statement, table)
                        && analyzeWrite(statement, table).mayChangeKey());
    }

    /** Returns whether this object must see each update of the released {@code statement}, so that no worker may compute them. */
    boolean needsAllUpdates(LiveStatement statement) {
        return mayChangeKeys(statement)
                || (logsByStatement.get(statement) instanceof HalfLog log
                        && !log.tableIds().isEmpty());
    }

    /**
     * Returns the half to stage for an {@code update} that {@code statement} does not keep in memory, if any.
     *
     * @param isFinal whether no statement will follow
     * @param mayBeRead whether a later statement can read the rows of a blind write
     */
    @Nullable
    Update findHalf(LiveStatement statement, TableUpdate update, boolean isFinal, boolean mayBeRead) {
        HalfLog log = logsByStatement.get(statement);
        if (log == null) {
            log = new HalfLog(
                    statements.lastIndexOf(statement),
                    IntOpenHashSet.toSet(statement.listWrittenTables().stream()
                            .filter(table -> mayNeedHalves(statement, table, isFinal, mayBeRead))
                            .mapToInt(TableDefinition::id)));
            logsByStatement.put(statement, log);
        }
        return log.tableIds().contains(update.tableId()) ? createHalf(log.index(), update) : null;
    }

    private boolean mayNeedHalves(LiveStatement statement, TableDefinition table, boolean isFinal, boolean mayBeRead) {
        if (!omitsOperations(statement, table)) {
            return false;
        }
        PossibleWrites possible = analyzeWrite(statement, table);
        if (Collections.disjoint(
                possible.operations(), getPublications(statement).collectSelectedOperations(table))) {
            return false;
        }
        List<LiveStatement> writes = StagedStatementChanges.listWrites(statements, table.id());
        if (!possible.mayChangeKey() && isFinal && writes.size() == 1) {
            return false;
        }
        // Otherwise only blind insertions can follow, and the net changes of insertions are their operations.
        return mayBeRead
                || writes.stream()
                        .anyMatch(write ->
                                !analyzeWrite(write, table).operations().equals(Set.of(Operation.INSERT)));
    }

    /** Returns the ids of the tables that need the operations of {@code writes}, and for which all of those are known. */
    Set<Integer> selectTables(List<TransactionChanges.Write> writes) {
        Set<Integer> tableIds = new HashSet<>();
        writes.stream()
                .filter(write -> write.table() != null)
                .collect(Collectors.groupingBy(TransactionChanges.Write::tableId))
                .forEach((tableId, tableWrites) -> {
                    boolean hidesOperations = tableWrites.size() > 1
                            && tableWrites.stream().anyMatch(write -> write.allChanges() == null)
                            && tableWrites.stream()
                                    .anyMatch(write -> !write.operations().equals(Set.of(Operation.INSERT)));
                    if (tableWrites.stream()
                                    .anyMatch(write -> Objects.requireNonNull(write.table())
                                            .omitsOperations())
                            && (hidesOperations
                                    || tableWrites.stream()
                                            .anyMatch(write -> hasDroppedMoves(write)
                                                    || !getMoves(write).isEmpty()
                                                    || !listDeletions(write).isEmpty()))
                            && tableWrites.stream().allMatch(this::isKnown)) {
                        tableIds.add(tableId);
                    }
                });
        return tableIds;
    }

    /** A publication that was created or altered after a write has released its updates may need those that it has not logged. */
    private boolean isKnown(TransactionChanges.Write write) {
        if (hasDroppedMoves(write) && isSelected(write, Set.of(Operation.UPDATE))) {
            return false;
        }
        return write.allChanges() != null || hasHalves(write) || !isSelected(write, write.operations());
    }

    /** Returns whether a publication of only some operations has one of {@code candidates} for the table of {@code write}. */
    private static boolean isSelected(TransactionChanges.Write write, Set<Operation> candidates) {
        return Objects.requireNonNull(write.table()).operationsByPublication().values().stream()
                .anyMatch(operations ->
                        Publication.omitsOperations(operations) && !Collections.disjoint(operations, candidates));
    }

    private boolean hasDroppedMoves(TransactionChanges.Write write) {
        return writesWithDroppedMoves.contains(new TableWrite(write.statement(), write.tableId()));
    }

    /**
     * Returns the rows to stage for the result {@code tableIds} of {@link #selectTables}, besides the halves that are staged already.
     *
     * @param indexes of the statements
     */
    List<Update> listRows(
            List<TransactionChanges.Write> writes,
            Set<Integer> tableIds,
            TransactionChanges changes,
            Map<LiveStatement, Integer> indexes) {
        List<Update> rows = new ArrayList<>();
        tableIds.forEach(tableId -> addChange(
                rows, 0, Section.BEFORE_HALVES, StatementChange.createMarker(FeedPhase.USE_OPERATIONS, tableId)));
        for (TransactionChanges.Write write : writes) {
            if (!tableIds.contains(write.tableId())
                    || !(write.table() instanceof PublishedTable table)
                    || (write.allChanges() == null && !hasHalves(write))) {
                continue;
            }
            int index = Objects.requireNonNull(indexes.get(write.statement()));
            int versionIndex = changes.getVersionIndex(table);
            List<KeyMove> moves = orderMoves(getMoves(write));
            List<TableUpdate> deletions = listDeletions(write);
            List<TableUpdate> inverseUpdates = Stream.concat(
                            deletions.stream().map(deletion -> deletion.withDiff(1)),
                            moves.stream().flatMap(KeyMove::streamInverseUpdates))
                    .toList();
            List<RowChange> others = List.of();
            if (write.allChanges() == null) {
                inverseUpdates.forEach(update -> rows.add(createHalf(index, update)));
            } else {
                others = inverseUpdates.isEmpty()
                        ? write.allChanges().get()
                        : StagedStatementChanges.pairUpdates(Stream.concat(
                                write.statement().getUpdates().stream()
                                        .filter(update -> update.tableId() == write.tableId()),
                                inverseUpdates.stream()));
            }
            // A move may take the key of a deleted row, and a cascade may change a moved row again.
            Set<Row> movedRows =
                    moves.stream().map(move -> move.addition().row()).collect(Collectors.toSet());
            Map<Boolean, List<RowChange>> byPrecedence = others.stream()
                    .collect(Collectors.partitioningBy(
                            change -> change.newRow() == null && !movedRows.contains(change.oldRow())));
            Section section = write.isCascade() ? Section.AFTER_HALVES : Section.BEFORE_HALVES;
            Stream.of(
                            deletions.stream()
                                    .map(deletion -> new StatementChange(
                                            FeedPhase.OPERATION, table.id(), versionIndex, deletion.row(), null)),
                            StatementChanges.orderChanges(
                                    table, versionIndex, byPrecedence.getOrDefault(true, List.of()))
                                    .stream(),
                            moves.stream()
                                    .map(move -> new StatementChange(
                                            FeedPhase.OPERATION,
                                            table.id(),
                                            versionIndex,
                                            move.retraction().row(),
                                            move.addition().row())),
                            StatementChanges.orderChanges(
                                    table, versionIndex, byPrecedence.getOrDefault(false, List.of()))
                                    .stream())
                    .flatMap(part -> part)
                    .forEach(change -> addChange(rows, index, section, change));
        }
        return rows;
    }

    /** Returns the moves in an order in which each finds its new key free. Those of a cycle have none, and stay changes of their keys. */
    private static List<KeyMove> orderMoves(Multiset<KeyMove> moves) {
        Map<Bytes, KeyMove> movesByNewKey = new LinkedHashMap<>();
        Set<Bytes> oldKeys = new HashSet<>();
        moves.forEach((move, _) -> {
            movesByNewKey.put(move.newKey(), move);
            oldKeys.add(move.oldKey());
        });
        List<KeyMove> ordered = new ArrayList<>();
        for (KeyMove last : List.copyOf(movesByNewKey.values())) {
            if (!oldKeys.contains(last.newKey())) {
                for (KeyMove move = last; move != null; move = movesByNewKey.remove(move.oldKey())) {
                    ordered.add(move);
                }
            }
        }
        return ordered;
    }

    private static void addChange(List<Update> rows, int statementIndex, Section section, StatementChange change) {
        rows.add(new Update(OperationRows.encodeChange(statementIndex, section, rows.size(), change), 1));
    }

    private static Update createHalf(int statementIndex, TableUpdate update) {
        return new Update(
                OperationRows.encodeHalf(
                        statementIndex, update.tableId(), update.key(), update.row(), update.diff() > 0),
                Math.abs(update.diff()));
    }

    private Multiset<KeyMove> getMoves(TransactionChanges.Write write) {
        Multiset<KeyMove> moves =
                write.isCascade() ? null : movesByWrite.get(new TableWrite(write.statement(), write.tableId()));
        return moves == null ? new Multiset<>() : moves;
    }

    private List<TableUpdate> listDeletions(TransactionChanges.Write write) {
        List<TableUpdate> deletions = new ArrayList<>();
        if (!write.isCascade()
                && deletionsByWrite.get(new TableWrite(write.statement(), write.tableId()))
                        instanceof Multiset<TableUpdate> counts) {
            counts.forEach((deletion, _) -> deletions.add(deletion));
        }
        return deletions;
    }

    private boolean hasHalves(TransactionChanges.Write write) {
        return logsByStatement.get(write.statement()) instanceof HalfLog log
                && log.tableIds().contains(write.tableId());
    }

    private static TableUpdate createUpdate(LiveStatement statement, TableDefinition table, Row row) {
        TableUpdate update = new TableUpdate(table.id(), table.encodePrimaryKey(row), row, 0, false);
        TableUpdate stored = statement.findUncommittedSchema() instanceof UncommittedSchema schema
                ? schema.trimUpdate(update)
                : update;
        // The estimate of its size must be the same when it is retracted.
        return new TableUpdate(
                table.id(), stored.key(), Row.wrapEncoded(stored.row().getEncoded()), 0, false);
    }

    private static PossibleWrites analyzeWrite(LiveStatement statement, TableDefinition table) {
        return PossibleWrites.analyzePlan(Objects.requireNonNull(statement.getPlan()), table);
    }

    private boolean omitsOperations(LiveStatement statement, TableDefinition table) {
        return getPublications(statement).omitsOperations(table)
                && catalog.get().hasReached(ClusterVersion.V0_6);
    }

    private Publications getPublications(LiveStatement statement) {
        return (statement.findUncommittedSchema() instanceof UncommittedSchema schema
                        ? schema.planned()
                        : catalog.get())
                .getPublications();
    }
}
