package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link StatementChange}s of a transaction in its stage, which only sums the updates of its statements. The sequencer
 * derives those of a small transaction by itself. Not thread-safe.
 */
final class StagedStatementChanges {
    private static final int KEY_BYTES = 64;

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

    private List<StatementChange> stagedChanges = List.of();

    /** {@code catalog} supplies the shared catalog of {@code statements}. */
    StagedStatementChanges(List<LiveStatement> statements, Supplier<Catalog> catalog, MemoryContext memory) {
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

    /** Returns whether the last statement may write a published table that an earlier one has rewritten. */
    boolean needsLastUpdates() {
        return hasPublications()
                && statements.size() > 1
                && statements.getLast().hasUncommittedSchema()
                && statements.getLast().listWrittenTables().stream()
                        .anyMatch(table -> !(catalog.get().tables().get(table.id()) instanceof TableDefinition stored
                                && catalog.get().getPublications().includesTable(stored)));
    }

    /**
     * Returns the changes that {@code transaction} makes to published tables after it has rewritten them.
     *
     * @param newCatalog the catalog that it commits
     * @throws SqlException 0A000 if consumers could not be sent its writes of such a table
     */
    List<StatementChange> listChangesAfterRewrites(List<LiveStatement> transaction, Catalog newCatalog) {
        List<StatementChange> result = new ArrayList<>();
        Set<Integer> copiedIds = new HashSet<>();
        Map<Integer, TableDefinition> rewritten = hasPublications() ? findRewrittenTables(newCatalog) : Map.of();
        for (LiveStatement statement : rewritten.isEmpty() ? List.<LiveStatement>of() : transaction) {
            for (TableDefinition table : listCommittedTables(statement)) {
                TableDefinition original =
                        rewritten.get(newCatalog.getPublications().getFirstId(table.id()));
                // The first write of a replacement is the copy.
                if (original == null || (table.id() != original.id() && copiedIds.add(table.id()))) {
                    continue;
                }
                if (table.id() == original.id() && hasSameColumnTypes(table, original)) {
                    continue;
                }
                List<RowChange> changes = pairUpdates(statement, update -> update.tableId() == table.id());
                if (statement.isOnlyStaged()
                        || !(changes.isEmpty() || newCatalog.tables().containsKey(table.id()))) {
                    throw createUnsupportedWriteError(original);
                }
                changes.forEach(change -> result.add(
                        new StatementChange(FeedPhase.AFTER_REWRITE, table.id(), change.oldRow(), change.newRow())));
            }
        }
        return result;
    }

    /** Returns the changes of the rows of published tables that {@code transaction} inserts and deletes. See {@link TransientRows}. */
    List<StatementChange> listTransientChanges(List<LiveStatement> transaction, @Nullable Catalog newCatalog) {
        if (!hasPublications()) {
            return List.of();
        }
        Map<Integer, TableDefinition> tables = findTablesReadAfterWrite(transaction);
        if (newCatalog != null) {
            Set<Integer> firstIds = findRewrittenTables(newCatalog).keySet();
            tables.keySet()
                    .removeIf(id -> newCatalog.tables().containsKey(id)
                            && firstIds.contains(newCatalog.getPublications().getFirstId(id)));
        }
        List<LiveStatement> writes = transaction.stream()
                .filter(statement ->
                        Iterables.any(listCommittedTables(statement), table -> tables.containsKey(table.id())))
                .toList();
        Map<Integer, Set<Bytes>> repeatedKeys = new HashMap<>();
        tables.keySet().forEach(tableId -> repeatedKeys.put(tableId, findSupersededKeys(writes, tableId)));
        repeatedKeys.values().removeIf(Set::isEmpty);
        List<TableChanges> changes = new ArrayList<>();
        for (LiveStatement write : writes) {
            repeatedKeys.forEach((tableId, keys) -> changes.add(new TableChanges(
                    tableId,
                    false,
                    pairUpdates(write, update -> update.tableId() == tableId && keys.contains(update.key())))));
        }
        return TransientRows.listChanges(changes, tables::get);
    }

    /** Passes the updates to {@code stage} that leave it with exactly {@code changes}. */
    void replaceChanges(List<StatementChange> changes, Consumer<TableUpdate> stage) {
        if (!changes.equals(stagedChanges)) {
            stageChanges(stagedChanges, -1, stage);
            stageChanges(changes, 1, stage);
            stagedChanges = changes;
        }
    }

    private static void stageChanges(List<StatementChange> changes, long diff, Consumer<TableUpdate> stage) {
        // The key of an update only selects its partition.
        Bytes firstKey = changes.isEmpty()
                ? Bytes.EMPTY
                : changes.getFirst().createInsertion(0).key();
        for (int index = 0; index < changes.size(); index++) {
            Row row = Objects.requireNonNull(
                    changes.get(index).createInsertion(index).newRow());
            stage.accept(new TableUpdate(SystemTables.STATEMENT_CHANGES.id(), firstKey, row, diff, false));
        }
    }

    private boolean hasPublications() {
        return !catalog.get().getPublications().byName().isEmpty();
    }

    private @Nullable Set<Bytes> collectWatchedKeys(LiveStatement released, int tableId) {
        int index = statements.indexOf(released);
        if (!findTablesReadAfterWrite(statements.subList(0, index + 1)).containsKey(tableId)) {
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

    /** Returns the published tables that a statement may read and write after another has written them. */
    private Map<Integer, TableDefinition> findTablesReadAfterWrite(List<LiveStatement> transaction) {
        Publications publications = catalog.get().getPublications();
        Set<Integer> writtenIds = new HashSet<>();
        Map<Integer, TableDefinition> tables = new HashMap<>();
        for (LiveStatement statement : transaction) {
            for (TableDefinition table : listCommittedTables(statement)) {
                if (!writtenIds.add(table.id()) && statement.readsOverlay() && publications.includesTable(table)) {
                    tables.putIfAbsent(table.id(), table);
                }
            }
        }
        return tables;
    }

    /** Returns at least the keys of the table {@code tableId} for which one of {@code writes} retracts the row of an earlier one. */
    private Set<Bytes> findSupersededKeys(List<LiveStatement> writes, int tableId) {
        Set<Bytes> writtenKeys = new HashSet<>();
        Set<Bytes> supersededKeys = new HashSet<>();
        for (LiveStatement write : writes) {
            streamUpdates(write)
                    .filter(update ->
                            update.tableId() == tableId && update.diff() < 0 && writtenKeys.contains(update.key()))
                    .forEach(update -> supersededKeys.add(update.key()));
            if (write != writes.getLast()) {
                streamUpdates(write)
                        .filter(update -> update.tableId() == tableId && update.diff() > 0)
                        .forEach(update -> writtenKeys.add(update.key()));
            }
        }
        return supersededKeys;
    }

    /** Returns the published tables that {@code newCatalog} replaces, by their {@linkplain Publications#getFirstId first id}. */
    private Map<Integer, TableDefinition> findRewrittenTables(Catalog newCatalog) {
        Publications publications = newCatalog.getPublications();
        Set<Integer> firstIds = new HashSet<>();
        publications.firstIdsByTableId().forEach((tableId, firstId) -> {
            if (!catalog.get().getPublications().firstIdsByTableId().containsKey(tableId)) {
                firstIds.add(firstId);
            }
        });
        Map<Integer, TableDefinition> tables = new HashMap<>();
        for (TableDefinition table : catalog.get().tables().values()) {
            if (firstIds.contains(publications.getFirstId(table.id()))
                    && catalog.get().getPublications().includesTable(table)) {
                tables.put(publications.getFirstId(table.id()), table);
            }
        }
        return tables;
    }

    /** Returns the net changes of the selected updates of {@code statement}: first its deletions, then its updates, then its insertions. */
    private List<RowChange> pairUpdates(LiveStatement statement, Predicate<TableUpdate> isSelected) {
        Map<TableUpdate, Long> diffs = new LinkedHashMap<>();
        streamUpdates(statement)
                .filter(isSelected)
                .forEach(update -> diffs.merge(
                        new TableUpdate(update.tableId(), update.key(), update.row(), 0, false),
                        update.diff(),
                        Long::sum));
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

    private Stream<TableUpdate> streamUpdates(LiveStatement statement) {
        return retainedUpdates.getOrDefault(statement, statement.getUpdates()).stream();
    }

    private static List<TableDefinition> listCommittedTables(LiveStatement statement) {
        return statement.isDiscarded() ? List.of() : statement.listWrittenTables();
    }

    /** The writes before a rewrite are sent with the columns that the table had before the transaction. */
    private static boolean hasSameColumnTypes(TableDefinition table, TableDefinition original) {
        return table.getColumnTypes().equals(original.getColumnTypes());
    }

    private static SqlException createUnsupportedWriteError(TableDefinition table) {
        return SqlException.createUnsupported(
                        "this combination of a rewrite and a write of the published table \"" + table.name() + "\"")
                .getError()
                .withDetail(
                        "The change feed cannot deliver a write that lies between a change of the table's columns and"
                                + " a rewrite, or that follows a rewrite and is too large to keep in memory.")
                .withHint("Commit the ALTER TABLE that rewrites the table in a transaction of its own.")
                .toException();
    }
}
