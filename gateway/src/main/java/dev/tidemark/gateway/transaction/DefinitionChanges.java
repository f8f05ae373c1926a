package dev.tidemark.gateway.transaction;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.reference.ReferenceRules;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What other sessions' DDL has changed since a snapshot. Statements evaluate the rows of the snapshot with plans of the {@code latest}
 * shared catalog, so these checks throw 40001 where a result or an error would hold at no timestamp. The transaction's own tables are
 * only drafts in {@code latest}, and pass every check.
 */
record DefinitionChanges(Catalog snapshot, long snapshotTimestamp, Catalog latest) {
    /** Throws 40001 if {@code plan} depends on rows that its tables do not have at the snapshot. */
    void checkReads(ExecutablePlan plan) {
        // A constraint may look into a new table, which is truly empty at the snapshot, but not into a rewritten one.
        throwIf(collectScannedIds(plan).stream().anyMatch(this::isAdded)
                || (collectConstrainedIds(plan).stream().anyMatch(this::isAdded) && hasRemovedTable())
                || (plan.getReferenceRules() instanceof ReferenceRules rules
                        && rules.getCascadeTables().stream().anyMatch(child -> hasOtherForeignKeys(child.id()))));
    }

    /** Throws 40001 if a raise of the cluster version may have changed the rows of {@code source}, whose text names {@code relationIds}. */
    void checkVersionRaise(Plan source, Supplier<Set<Integer>> relationIds) {
        throwIf(snapshot.clusterVersion() != latest.clusterVersion()
                && (Plans.containsNode(source, WindowFunctions::callsRevisedFunction)
                        || relationIds.get().stream().anyMatch(this::mayBeReplanned)));
    }

    /** Throws 40001 if a table that {@code plan} scans, or one of its columns, had another name at the snapshot. */
    void checkScannedNames(ExecutablePlan plan) {
        for (int tableId : collectScannedIds(plan)) {
            if (findBaseTable(latest, tableId) instanceof TableDefinition table) {
                RetiredNames.checkUnchangedSince(
                        latest,
                        Map.of(
                                tableId,
                                ContiguousSet.closedOpen(0, table.columns().size())),
                        snapshotTimestamp,
                        SqlState.SERIALIZATION_FAILURE);
            }
        }
    }

    /** Throws 40001 if an error of the write {@code plan} may follow from a definition that the rows of the snapshot did not have. */
    void checkWriteError(ExecutablePlan plan) {
        throwIf(Sets.union(collectScannedIds(plan), collectConstrainedIds(plan)).stream()
                        .anyMatch(tableId -> !Objects.equals(findRules(snapshot, tableId), findRules(latest, tableId)))
                || !collectCounterIds(snapshot)
                        .containsAll(Sets.intersection(plan.getSequenceIds(), collectCounterIds(latest))));
    }

    /** Throws 40001 unless the same relations exist under the same names. */
    void checkRelationNames() {
        throwIf(!ObjectIds.listRelationNames(snapshot).equals(ObjectIds.listRelationNames(latest)));
    }

    /** Returns whether {@code plan}, which is planned with the snapshot's catalog, still finds the columns and indexes that it reads. */
    boolean keepsScannedRelations(ExecutablePlan plan) {
        return !Plans.containsNode(plan.getPlan().source(), node -> switch (node) {
            case Plan.Scan scan ->
                !(snapshot.tables().get(scan.tableId()) instanceof TableDefinition earlier
                        && latest.tables().get(scan.tableId()) instanceof TableDefinition later
                        && later.columns().equals(earlier.columns())
                        && later.indexes().containsAll(earlier.indexes())
                        && later.accumulations().containsAll(earlier.accumulations()));
            case Plan.ViewScan _ ->
                !latest.views().entrySet().containsAll(snapshot.views().entrySet());
            default -> false;
        });
    }

    private static void throwIf(boolean hasChanged) {
        if (hasChanged) {
            throw new PlanChangedException().toError().toException();
        }
    }

    /** A view from after the snapshot may read a replanned one. */
    private boolean mayBeReplanned(int relationId) {
        return latest.views().get(relationId) instanceof ViewDefinition later
                && (!(snapshot.views().get(relationId) instanceof ViewDefinition earlier)
                        || later.isReplannedSince(earlier));
    }

    private boolean isAdded(int tableId) {
        return isFilled(latest, tableId) && !isFilled(snapshot, tableId);
    }

    private boolean hasRemovedTable() {
        return snapshot.tables().values().stream()
                .anyMatch(table -> table.kind() == TableKind.BASE && findBaseTable(latest, table.id()) == null);
    }

    private boolean hasOtherForeignKeys(int tableId) {
        return findBaseTable(snapshot, tableId) instanceof TableDefinition earlier
                && findBaseTable(latest, tableId) instanceof TableDefinition later
                && !earlier.foreignKeys().equals(later.foreignKeys());
    }

    /** A draft, a pending replacement and a pending key table get their rows from the commit that puts them to use. */
    private static boolean isFilled(Catalog catalog, int tableId) {
        return catalog.tables().get(tableId) instanceof TableDefinition table
                && (table.kind() == TableKind.BASE
                        || (table.kind() == TableKind.UNIQUE_KEYS
                                && catalog.tables().values().stream()
                                        .filter(owner -> owner.kind() == TableKind.BASE)
                                        .flatMap(owner -> owner.uniqueConstraints().stream())
                                        .anyMatch(constraint -> constraint.keyTableId() == tableId)));
    }

    private static @Nullable TableDefinition findBaseTable(Catalog catalog, int tableId) {
        return catalog.tables().get(tableId) instanceof TableDefinition table && table.kind() == TableKind.BASE
                ? table
                : null;
    }

    /** Returns the base table {@code tableId} without the indexes and accumulations that cannot make a write fail. */
    private static @Nullable TableDefinition findRules(Catalog catalog, int tableId) {
        return findBaseTable(catalog, tableId) instanceof TableDefinition table
                ? table.withIndexes(table.listEvaluatedIndexes()).withAccumulations(List.of())
                : null;
    }

    private static Set<Integer> collectCounterIds(Catalog catalog) {
        return Sequences.listSequences(catalog).values().stream()
                .map(sequence -> sequence.counter().id())
                .collect(Collectors.toSet());
    }

    /** Returns the ids of the tables that {@code plan} writes, or that its foreign keys look into. */
    private static Set<Integer> collectConstrainedIds(ExecutablePlan plan) {
        Set<Integer> tableIds = new HashSet<>();
        plan.listWrittenTables().forEach(table -> tableIds.add(table.id()));
        if (plan.getReferenceRules() instanceof ReferenceRules rules) {
            tableIds.addAll(rules.collectTableIds());
        }
        return tableIds;
    }

    private static Set<Integer> collectScannedIds(ExecutablePlan plan) {
        Set<Integer> tableIds = new HashSet<>();
        Plans.visitNodes(plan.getPlan().source(), node -> {
            if (node instanceof Plan.Scan scan) {
                tableIds.add(scan.tableId());
            }
        });
        return tableIds;
    }
}
