package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.RowShape;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether the sequencer can fold a transaction by row, and describes what each of its statements scans. */
final class SelectionFinder {
    private final Catalog catalog;

    /** The targets of the earlier statements. */
    private final IntSet writtenTableIds = new IntArraySet();

    /** Those into which a fold may insert other rows, which no later statement would see. */
    private final IntSet copyTableIds = new IntArraySet();

    private SelectionFinder(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns the selection of each statement, which is null for a blind one, or null unless all can be folded by row. */
    static @Nullable List<@Nullable Selection> findSelections(LiveTransaction liveTransaction) {
        if (!liveTransaction.isSmall() || liveTransaction.getError() != null) {
            return null;
        }
        SelectionFinder finder = new SelectionFinder(liveTransaction.getCatalog());
        List<@Nullable Selection> selections = new ArrayList<>();
        for (LiveStatement statement : liveTransaction.getStatements()) {
            if (statement.getReferenceRules() != null) {
                return null;
            }
            Selection selection = statement.readsTables() ? finder.findSelection(statement) : null;
            if (selection == null ? statement.readsTables() : finder.copyTableIds.contains(selection.tableId())) {
                return null;
            }
            if (statement.getTargetTable() instanceof TableDefinition target) {
                finder.writtenTableIds.add(target.id());
                if (selection instanceof Selection.Copied) {
                    finder.copyTableIds.add(target.id());
                }
            }
            selections.add(selection);
        }
        return selections;
    }

    private @Nullable Selection findSelection(LiveStatement statement) {
        ExecutablePlan plan = Objects.requireNonNull(statement.getPlan());
        RowShape shape = plan.getRowShape();
        if ((shape == null && !(statement.isDiscarded() && plan.isSingleScanQuery()))
                || statement.insertsKeys()
                || statement.hasReceivedError()) {
            return null;
        }
        List<TableChanges> changes = statement.getEffect().changes();
        List<ReadSpec> reads = statement.getInitialReads();
        if (shape instanceof RowShape.Guarded guarded) {
            reads = reads.stream()
                    .filter(read -> !guarded.guardTableIds().contains(read.tableId()))
                    .toList();
        }
        // The changes of a second table are those of a unique constraint.
        if (changes.size() > 1 || reads.size() != 1) {
            return null;
        }
        ReadSpec read = reads.getFirst();
        Set<Bytes> keys = Updates.findPrimaryKeys(read, catalog.getTable(read.tableId()));
        Bytes onlyKey = keys != null && keys.size() == 1 ? keys.iterator().next() : null;
        int changeCount = changes.isEmpty() ? 0 : changes.getFirst().changes().size();
        if (shape instanceof RowShape.Copying) {
            return writtenTableIds.contains(read.tableId())
                    ? null
                    : new Selection.Copied(read.tableId(), read.condition());
        }
        if (shape instanceof RowShape.Guarded guarded) {
            return onlyKey != null && changeCount == 1 && Collections.disjoint(writtenTableIds, guarded.guardTableIds())
                    ? new Selection.Guarded(read.tableId(), onlyKey, guarded.guardTableIds())
                    : null;
        }
        if (onlyKey != null) {
            return new Selection.ByKey(read.tableId(), onlyKey);
        }
        return changeCount == statement.getRowCount() || statement.isDiscarded()
                ? new Selection.ByCondition(read.tableId(), read.condition())
                : null;
    }
}
