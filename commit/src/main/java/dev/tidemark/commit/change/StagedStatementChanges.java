package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.commit.change.TransactionChanges.Write;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.reference.ReferenceRules;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.logical.Relations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link StatementChange}s of a transaction in its stage, which only sums the updates of its statements. The sequencer
 * derives those of a small transaction by itself, unless that has DDL or a row that one statement inserts and deletes. Not thread-safe.
 */
final class StagedStatementChanges {
    private static final int KEY_BYTES = 64;

    /** The key of a staged update only selects its partition, and all changes of a transaction must be in one. */
    private static final Bytes PARTITION_KEY = KeyCodec.encode(0L);

    private final List<LiveStatement> statements;
    private final Supplier<Catalog> catalog;
    private final MemoryContext memory;

    /**
     * For each table that a statement writes without keeping its updates, the keys of the earlier statements' rows if they may be
     * transient, and otherwise null. No later statement can read such a table.
     */
    private final Map<Integer, @Nullable Set<Bytes>> watchedKeysByTableId = new HashMap<>(0);

    /** The updates of watched keys, for the statements that keep no others. */
    private final Map<LiveStatement, List<TableUpdate>> retainedUpdates = new IdentityHashMap<>(0);

    private final StatementOperations operations;
    private List<StatementChange> stagedChanges = List.of();
    private List<Update> stagedOperationRows = List.of();

    /** {@code needsStage} is whether the sequencer would not derive the same {@code changes}. */
    record Result(
            List<StatementChange> changes,
            List<PublishedTable> writtenTables,
            boolean needsStage,
            List<Update> operationRows) {
        Result(List<StatementChange> changes, List<PublishedTable> writtenTables, boolean needsStage) {
            this(changes, writtenTables, needsStage, List.of());
        }
    }

    /** {@code catalog} supplies the shared catalog of {@code statements}. */
    StagedStatementChanges(
            List<LiveStatement> statements,
            Supplier<Catalog> catalog,
            StatementOperations operations,
            MemoryContext memory) {
        this.operations = operations;
        this.statements = statements;
        this.catalog = catalog;
        this.memory = memory;
    }

    /** Notes an update that stays in memory. A catch-up can add a row that a later statement deletes. */
    void observeUpdate(TableUpdate update) {
        if (update.diff() > 0 && watchedKeysByTableId.get(update.tableId()) instanceof Set<Bytes> keys) {
            watchKey(keys, update);
        }
    }

    /** Notes an update of {@code statement} that is otherwise only in the stage. */
    void observeReleasedUpdate(LiveStatement statement, TableUpdate update) {
        if (!hasPublications()) {
            return;
        }
        if (!watchedKeysByTableId.containsKey(update.tableId())) {
            watchedKeysByTableId.put(update.tableId(), collectWatchedKeys(statement, update.tableId()));
        }
        if (watchedKeysByTableId.get(update.tableId()) instanceof Set<Bytes> keys && keys.contains(update.key())) {
            retainedUpdates.computeIfAbsent(statement, _ -> new ArrayList<>()).add(update);
            memory.addBytes(ChangeRouter.estimateBytes(update));
        }
    }

    /** Returns whether the feed may need all changes of the last statement. */
    boolean needsLastUpdates() {
        if (mayCascadeInsertions()
                || (hasPublications() && !statements.isEmpty() && operations.mayChangeKeys(statements.getLast()))) {
            return true;
        }
        if (statements.size() < 2 || !hasPublications()) {
            return false;
        }
        LiveStatement last = statements.getLast();
        return last.listWrittenTables().stream()
                .anyMatch(table -> table.kind() == TableKind.BASE
                        && (last.hasUncommittedSchema() || mayNeedOrderedChanges(table)));
    }

    /** See {@link StatementChanges#selectTables}. */
    private boolean mayNeedOrderedChanges(TableDefinition table) {
        Publications publications = catalog.get().getPublications();
        if (!publications.omitsOperations(table)
                && (table.uniqueConstraints().isEmpty() || !publications.includesTable(table))) {
            return false;
        }
        List<LiveStatement> writes = listWrites(statements, table.id());
        return writes.size() > 1 && Iterables.any(writes, LiveStatement::readsOverlay);
    }

    /** Returns whether a statement may insert a published row that its own cascade deletes. No change set has such a row. */
    boolean mayCascadeInsertions() {
        for (LiveStatement statement : statements) {
            if (statement.getReferenceRules() instanceof ReferenceRules rules && !statement.isDiscarded()) {
                for (TableDefinition table : rules.getInsertedCascadeTables()) {
                    if (mayBePublished(statement, table)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /**
     * Returns what the feed needs of {@code transaction}, which commits with {@code newCatalog}, if any.
     *
     * @throws SqlException 0A000 if consumers could not be sent its writes
     */
    Result deriveChanges(
            List<LiveStatement> transaction, @Nullable Catalog newCatalog, IntFunction<ExecutablePlan> planner) {
        Catalog shared = catalog.get();
        Catalog next = Objects.requireNonNullElse(newCatalog, shared);
        if (!hasPublications() && next.publications() == null) {
            return new Result(List.of(), List.of(), false);
        }
        List<LiveStatement> committed = transaction.stream()
                .filter(statement -> !statement.isDiscarded())
                .toList();
        Map<LiveStatement, Integer> indexes = new IdentityHashMap<>();
        statements.forEach(statement -> indexes.put(statement, indexes.size()));
        StatementTables tables = new StatementTables(
                shared, next, statement -> planner.apply(Objects.requireNonNull(indexes.get(statement))));
        if (shared.hasReached(ClusterVersion.V0_6)) {
            List<Write> writes = collectWrites(committed, tables::describeTable);
            Set<Integer> operationTableIds = operations.selectTables(writes);
            TransactionChanges changes =
                    new TransactionChanges(writes, tables::describeCommittedTable, operationTableIds);
            return new Result(
                    changes.getChanges(),
                    newCatalog == null ? List.of() : changes.listTables(),
                    !changes.getChanges().isEmpty(),
                    operations.listRows(writes, operationTableIds, changes, indexes));
        }
        if (!hasPublications()) {
            return new Result(List.of(), List.of(), false);
        }
        RewriteChanges rewrites = new RewriteChanges(shared, next);
        List<StatementChange> afterRewrites =
                rewrites.listChanges(committed, (statement, tableId) -> pairUpdates(statement, tableId, _ -> true));
        List<TableChanges> repeatedChanges =
                collectWrites(committed, (_, tableId) -> tables.describeCommittedTable(tableId)).stream()
                        .map(write -> new TableChanges(write.tableId(), false, write.repeatedChanges()))
                        .toList();
        return new Result(
                Relations.concat(TransientRows.listChanges(repeatedChanges, rewrites::describeNetTable), afterRewrites),
                List.of(),
                !afterRewrites.isEmpty());
    }

    /** Returns the writes of {@code transaction} in order. A row that a statement inserts and deletes follows it as two further ones. */
    private List<Write> collectWrites(
            List<LiveStatement> transaction, BiFunction<LiveStatement, Integer, @Nullable PublishedTable> describer) {
        Map<Integer, Set<Bytes>> repeatedKeysByTableId = new HashMap<>();
        List<Write> writes = new ArrayList<>();
        for (LiveStatement statement : transaction) {
            for (TableDefinition table : listDistinctTables(statement)) {
                int tableId = table.id();
                Set<Operation> operations = statement.listOperations(tableId);
                if (operations.isEmpty()) {
                    continue;
                }
                PublishedTable published = describer.apply(statement, tableId);
                Set<Bytes> repeatedKeys = published == null
                        ? Set.of()
                        : repeatedKeysByTableId.computeIfAbsent(tableId, _ -> findRepeatedKeys(transaction, table));
                writes.add(new Write(
                        statement,
                        false,
                        tableId,
                        published,
                        operations,
                        repeatedKeys.isEmpty() ? List.of() : pairUpdates(statement, tableId, repeatedKeys::contains),
                        statement.isOnlyStaged() ? null : () -> pairUpdates(statement, tableId, _ -> true)));
                List<Row> rows = statement.listCascadedInsertions(tableId);
                if (!rows.isEmpty()) {
                    List<RowChange> insertions =
                            Lists.transform(rows, row -> new RowChange(table.encodePrimaryKey(row), null, row));
                    List<RowChange> deletions =
                            Lists.transform(rows, row -> new RowChange(table.encodePrimaryKey(row), row, null));
                    writes.add(new Write(
                            statement,
                            true,
                            tableId,
                            published,
                            Set.of(Operation.INSERT),
                            insertions,
                            () -> insertions));
                    writes.add(new Write(
                            statement, true, tableId, published, Set.of(Operation.DELETE), deletions, () -> deletions));
                }
            }
        }
        return writes;
    }

    /** Passes the updates to {@code stage} that leave it with exactly the changes of {@code result}. */
    void replaceChanges(Result result, Consumer<TableUpdate> stage) {
        if (!result.changes().equals(stagedChanges)) {
            stageChanges(stagedChanges, -1, stage);
            stagedChanges = result.changes();
            stageChanges(stagedChanges, 1, stage);
        }
        if (!result.operationRows().equals(stagedOperationRows)) {
            stagedOperationRows.forEach(update -> stage.accept(createUpdate(update.row(), -update.diff())));
            stagedOperationRows = result.operationRows();
            stagedOperationRows.forEach(update -> stage.accept(createUpdate(update.row(), update.diff())));
        }
    }

    private static void stageChanges(List<StatementChange> changes, long diff, Consumer<TableUpdate> stage) {
        for (int index = 0; index < changes.size(); index++) {
            stage.accept(createUpdate(
                    Objects.requireNonNull(
                            changes.get(index).createInsertion(index).newRow()),
                    diff));
        }
    }

    /** Returns an update of a {@code row} of {@link SystemTables#STATEMENT_CHANGES}. */
    static TableUpdate createUpdate(Row row, long diff) {
        return new TableUpdate(SystemTables.STATEMENT_CHANGES.id(), PARTITION_KEY, row, diff, false);
    }

    /** Returns whether there has ever been one, or an open transaction has created one. */
    private boolean hasPublications() {
        return catalog.get().tables().containsKey(SystemTables.STATEMENT_CHANGES.id());
    }

    private boolean mayBePublished(LiveStatement statement, TableDefinition table) {
        return statement.hasUncommittedSchema()
                ? hasPublications()
                : catalog.get().getPublications().includesTable(table);
    }

    private @Nullable Set<Bytes> collectWatchedKeys(LiveStatement released, int tableId) {
        int index = statements.indexOf(released);
        if (!released.readsOverlay()
                || released.listWrittenTables().stream()
                        .noneMatch(table -> table.id() == tableId && mayBePublished(released, table))
                || listWrites(statements.subList(0, index), tableId).isEmpty()) {
            return null;
        }
        Set<Bytes> keys = new HashSet<>();
        statements.subList(0, index).stream()
                .flatMap(statement -> statement.getUpdates().stream())
                .filter(update -> update.tableId() == tableId && update.diff() > 0)
                .forEach(update -> watchKey(keys, update));
        return keys;
    }

    private void watchKey(Set<Bytes> keys, TableUpdate update) {
        memory.addBytes(keys.add(update.key()) ? KEY_BYTES : 0);
    }

    /** Returns the keys of {@code table} that several statements of {@code transaction} write, or that one inserts and deletes. */
    private Set<Bytes> findRepeatedKeys(List<LiveStatement> transaction, TableDefinition table) {
        List<LiveStatement> writes = listWrites(transaction, table.id());
        Set<Bytes> repeatedKeys = new HashSet<>();
        writes.forEach(write ->
                write.listCascadedInsertions(table.id()).forEach(row -> repeatedKeys.add(table.encodePrimaryKey(row))));
        if (writes.size() < 2 || !Iterables.any(writes, LiveStatement::readsOverlay)) {
            return repeatedKeys;
        }
        Map<Bytes, LiveStatement> firstWritesByKey = new HashMap<>();
        for (LiveStatement write : writes) {
            streamUpdates(write)
                    .filter(update -> update.tableId() == table.id())
                    .forEach(update -> {
                        LiveStatement first = write == writes.getLast()
                                ? firstWritesByKey.get(update.key())
                                : firstWritesByKey.putIfAbsent(update.key(), write);
                        if (first != null && first != write) {
                            repeatedKeys.add(update.key());
                        }
                    });
        }
        return repeatedKeys;
    }

    /** Returns the net changes that {@code statement} makes to the selected keys: first its deletions, then its updates, then its insertions. */
    private List<RowChange> pairUpdates(LiveStatement statement, int tableId, Predicate<Bytes> isSelected) {
        return pairUpdates(streamUpdates(statement)
                .filter(update -> update.tableId() == tableId && isSelected.test(update.key())));
    }

    /** The same for {@code updates} of one table. */
    static List<RowChange> pairUpdates(Stream<TableUpdate> updates) {
        Map<TableUpdate, Long> diffs = new LinkedHashMap<>();
        updates.forEach(update -> diffs.merge(
                new TableUpdate(update.tableId(), update.key(), update.row(), 0, false), update.diff(), Long::sum));
        Map<Bytes, RowChange> changes = new LinkedHashMap<>();
        diffs.forEach((update, diff) -> {
            if (diff != 0) {
                RowChange known = changes.getOrDefault(update.key(), new RowChange(update.key(), null, null));
                changes.put(
                        update.key(),
                        diff < 0
                                ? new RowChange(update.key(), update.row(), known.newRow())
                                : new RowChange(update.key(), known.oldRow(), update.row()));
            }
        });
        return changes.values().stream()
                .sorted(Comparator.comparing(change -> FeedPhase.classifyNetChange(change.oldRow(), change.newRow())))
                .toList();
    }

    private static Collection<TableDefinition> listDistinctTables(LiveStatement statement) {
        Map<Integer, TableDefinition> tables = new LinkedHashMap<>();
        statement.listWrittenTables().forEach(table -> tables.put(table.id(), table));
        return tables.values();
    }

    private Stream<TableUpdate> streamUpdates(LiveStatement statement) {
        return retainedUpdates.getOrDefault(statement, statement.getUpdates()).stream();
    }

    /** Returns those of {@code statements} that may commit changes of the table {@code tableId}. */
    static List<LiveStatement> listWrites(List<LiveStatement> statements, int tableId) {
        return statements.stream()
                .filter(statement -> !statement.isDiscarded()
                        && Iterables.any(statement.listWrittenTables(), table -> table.id() == tableId))
                .toList();
    }
}
