package dev.tidemark.sql.ddl;

import com.google.common.collect.Lists;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewCreation;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.view.MaterializedViews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The two steps of a {@link TableRewrite}. The first adds an empty, pending table with its key tables. The second fills them with one
 * INSERT, which catches up with concurrent writes like any other, and commits with the catalog in which they replace the old table.
 *
 * @param original the catalog before the step
 * @param editor has the changes of the statement, under the id of the old table
 * @param changed the table in {@code editor}
 */
record TableReplacement(
        Catalog original,
        CatalogEditor editor,
        TableRewrite rewrite,
        TableDefinition changed,
        SystemCatalog systemCatalog) {
    /** Returns why {@code table} cannot be replaced, or null if it can. */
    static @Nullable String findObstacle(CatalogEditor catalog, TableDefinition table) {
        return new DependentViews(catalog, table).findUnplannableReader() instanceof ViewDefinition view
                ? "view \"" + view.name() + "\" of an earlier release reads it"
                : null;
    }

    DdlStep.Result addPendingTables() {
        checkPermitted();
        CatalogEditor pendingEditor = new CatalogEditor(original);
        Integer existingId = findPendingId();
        int id = existingId != null
                ? existingId
                : pendingEditor.allocateIds(1
                        + changed.uniqueConstraints().size()
                        + rewrite.listNewIdentities(changed).size());
        createPendingTables(id).forEach(pendingEditor::putTable);
        return new DdlStep.Result(pendingEditor.buildCatalog(), List.of(), List.of(), (latest, _) -> {
            CatalogEditor undoEditor = new CatalogEditor(latest);
            PendingTables.removeReplacements(undoEditor, changed.id(), pendingId -> pendingId == id);
            return undoEditor.buildResult(List.of());
        });
    }

    /** Of {@code validation}, only the checks of new foreign keys remain, because the INSERT checks the other constraints. */
    DdlStep.Result replaceTable(RowValidation validation) {
        checkPermitted();
        if (!(findPendingId() instanceof Integer id)) {
            throw new DdlStep.MissingPendingTableException();
        }
        List<ViewDefinition> views = new DependentViews(editor, changed).listAllReaders();
        views.forEach(view -> editor.getViews().remove(view.id()));
        editor.putTable(createFinalTable(id));
        editor.getTables().remove(changed.id());
        editor.getSequences()
                .replaceAll((_, sequence) -> sequence.owner() instanceof SequenceDefinition.Owner owner
                                && owner.tableId() == changed.id()
                        ? sequence.withOwner(new SequenceDefinition.Owner(id, owner.position(), owner.isBuiltIn()))
                        : sequence);
        editor.setPublications(editor.getPublications().withReplacedTable(changed.id(), id));
        PendingTables.removeUnusedKeyTables(editor, changed.id());
        for (TableDefinition child : editor.buildCatalog().listChildTables(changed.id())) {
            editor.putTable(child.withForeignKeys(child.foreignKeys().stream()
                    .map(key -> key.parentTableId() == changed.id() ? key.withParentTableId(id) : key)
                    .toList()));
        }
        Catalog replaced = editor.buildCatalog();
        DdlStep.Result result = editor.buildResult(Relations.concat(
                List.of(rewrite.planCopy(replaced.getTable(id), replaced, systemCatalog)),
                validation.planParentChecks(changed, original)));
        return new DdlStep.Result(restoreViews(replaced, views, id), result.writes(), result.notices(), null)
                .withWriteCatalog(original);
    }

    private void checkPermitted() {
        if (findObstacle(editor, changed) instanceof String obstacle) {
            throw SqlException.createUnsupported("rewriting table \"" + changed.name() + "\" while " + obstacle);
        }
        for (TableDefinition child : editor.getTables().values()) {
            for (ForeignKey key : child.foreignKeys()) {
                if ((child.id() == changed.id() && rewrite.changesValues(key.columns()))
                        || (key.parentTableId() == changed.id() && rewrite.changesValues(key.parentColumns()))) {
                    throw SqlException.createUnsupported(
                                    "computing new values for a column of foreign key \"" + key.name() + "\"")
                            .getError()
                            .withHint("Drop the foreign key first, and add it afterwards.")
                            .toException();
                }
            }
        }
    }

    private @Nullable Integer findPendingId() {
        return original.tables().values().stream()
                .filter(table -> table.name().equals(PendingTables.getReplacementName(changed.id())))
                .map(TableDefinition::id)
                .filter(id -> createPendingTables(id).stream()
                        .allMatch(table -> table.equals(original.tables().get(table.id()))))
                .findFirst()
                .orElse(null);
    }

    /** Returns the table {@code id} with only what the INSERT needs, and then its key tables, which have the next ids. */
    private List<TableDefinition> createPendingTables(int id) {
        List<TableDefinition> keyTables = new ArrayList<>();
        List<TableDefinition.UniqueConstraint> constraints = new ArrayList<>();
        for (TableDefinition.UniqueConstraint old : changed.uniqueConstraints()) {
            constraints.add(old.withStorage(old.name(), id + 1 + keyTables.size()));
            keyTables.add(PendingTables.createKeyTable(
                    changed.withStorage(id, changed.primaryKey(), ""), constraints.getLast()));
        }
        List<ColumnDefinition> columns = new ArrayList<>(Lists.transform(
                changed.columns(),
                column -> ColumnDefinition.of(column.name(), column.type()).withHidden(column.hidden())));
        // Another statement may use this table only if it needs the same ids for its sequences.
        int sequenceId = id + keyTables.size();
        for (int position : rewrite.listNewIdentities(changed)) {
            columns.set(position, columns.get(position).withSequence(++sequenceId, false, false, null));
        }
        return Relations.concat(
                List.of(TableDefinition.create(
                                id,
                                PendingTables.getReplacementName(changed.id()),
                                TableKind.SYSTEM,
                                columns,
                                changed.primaryKey(),
                                changed.primaryKeyName())
                        .withUniqueConstraints(constraints)),
                keyTables);
    }

    /** A new sequence gets an id that the first step has reserved, because the INSERT takes its values even if it then fails. */
    private TableDefinition createFinalTable(int id) {
        List<ColumnDefinition> columns =
                new ArrayList<>(Lists.transform(changed.columns(), ColumnDefinition::withoutHistory));
        for (int position : rewrite.listNewIdentities(changed)) {
            ColumnDefinition column = columns.get(position);
            int sequenceId = Objects.requireNonNull(
                    original.getTable(id).columns().get(position).sequenceId());
            columns.set(
                    position,
                    column.withSequence(sequenceId, column.generatedAlways(), column.serial(), column.numbering()));
            if (editor.getSequences().remove(column.sequenceId()) instanceof SequenceDefinition sequence) {
                editor.getSequences().put(sequenceId, sequence.withId(sequenceId));
            }
        }
        return changed.withStorage(id, changed.primaryKey(), changed.primaryKeyName())
                .withColumns(columns)
                .withUniqueConstraints(original.getTable(id).uniqueConstraints())
                .withAccumulations(List.of())
                .withIndexes(changed.indexes().stream()
                        .filter(index -> !index.name().startsWith(MaterializedViews.HIDDEN_NAME_PREFIX))
                        .map(index -> index.withId(editor.allocateId()))
                        .toList());
    }

    /** Plans {@code views} again over the table {@code tableId}. They get new ids, because they have no rows at earlier timestamps either. All keep their grants and comments. */
    private Catalog restoreViews(Catalog replaced, List<ViewDefinition> views, int tableId) {
        Map<Integer, Integer> newIds = new HashMap<>(Map.of(changed.id(), tableId));
        Catalog catalog = replaced;
        for (ViewDefinition stored : views) {
            AtomicInteger nextId = new AtomicInteger(catalog.nextId());
            int id = nextId.getAndIncrement();
            ViewCreation creation = Objects.requireNonNull(stored.creation()).replaceIds(newIds, catalog);
            Map<Integer, ViewDefinition> restored = new TreeMap<>(catalog.views());
            restored.put(
                    id,
                    ViewRebinder.rebindView(stored, id, creation, catalog, systemCatalog, nextId::getAndIncrement)
                            .withIndexes(stored.indexes().stream()
                                    .map(index -> index.withId(nextId.getAndIncrement()))
                                    .toList()));
            catalog = MaterializedViews.reconcileStorage(
                    catalog.withDefinitions(nextId.get(), catalog.tables(), restored), creation.toContext());
            newIds.put(stored.id(), id);
        }
        return CommentEditor.replaceOwners(catalog, newIds)
                .withPrivileges(catalog.getPrivileges().mapRelations(id -> newIds.getOrDefault(id, id)));
    }
}
