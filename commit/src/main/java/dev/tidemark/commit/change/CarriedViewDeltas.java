package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Computes the view deltas of the statements of one commit request, in order, from look-ups that the request can carry. Gateways use
 * it, and the sequencer does again when a fold changes a statement's rows or a looked-up row has changed. Not thread-safe.
 */
public final class CarriedViewDeltas {
    private final ImmediateViews views;
    private final WorkingSet lookups;
    private final Function<ReadSpec, UpdateCursor> reader;
    private final SizeBudget budget;
    private final ViewDeltas deltas;
    private final List<TableChanges> additions = new ArrayList<>(2);

    /** {@code reader} gets the look-ups that {@code lookups} cannot answer, and their results are added there. */
    public CarriedViewDeltas(
            ImmediateViews views, WorkingSet lookups, Function<ReadSpec, UpdateCursor> reader, RequestLimits limits) {
        this.views = views;
        this.lookups = lookups;
        this.reader = reader;
        budget = limits.createBudget();
        deltas = new ViewDeltas(views, null, this::addAddition);
    }

    /**
     * Returns the change list of the deltas of the next statement, which makes {@code changes}.
     *
     * @throws TooLargeException if the look-ups and the deltas outgrow a request
     */
    public Bytes computeDeltas(List<TableChanges> changes) {
        for (TableChanges table : changes) {
            if (views.hasInput(table.tableId())) {
                table.changes().forEach(change -> deltas.addChange(table.tableId(), change));
            }
        }
        deltas.flush(this::lookUpRows);
        Bytes encoded = additions.isEmpty() ? Bytes.EMPTY : ChangeCursor.encode(additions);
        additions.clear();
        return encoded;
    }

    /** Looks up what a change of {@code row} would need, in the joins where that is one row by primary key. */
    public void prefetchLookups(int tableId, Row row, Catalog catalog) {
        for (ImmediateView view : views.listViews(tableId)) {
            int inputIndex = view.findInputIndex(tableId);
            Bytes key = view.isJoin() ? view.encodeJoinKey(inputIndex, row) : null;
            ReadSpec spec = key == null ? null : view.createLookup(1 - inputIndex, Set.of(key));
            if (spec != null && Updates.findPrimaryKeys(spec, catalog.getTable(spec.tableId())) != null) {
                lookUpRows(spec).close();
            }
        }
    }

    /** Returns the rows of {@code spec}, or throws {@link TooLargeException} unless {@code reads} has them all. */
    public static UpdateCursor readKnownRows(WorkingSet reads, ReadSpec spec) {
        List<Update> rows = new ArrayList<>(1);
        if (reads.lookUp(spec, rows) != null) {
            throw new TooLargeException();
        }
        return UpdateCursor.of(rows);
    }

    private UpdateCursor lookUpRows(ReadSpec spec) {
        List<Update> rows = new ArrayList<>(1);
        ReadSpec missing = lookups.lookUp(spec, rows);
        if (missing != null) {
            List<Update> fetchedRows = new ArrayList<>(1);
            WorkingSet.getKeys(missing).forEach(key -> budget.addOrThrow(Row.of(key)));
            reader.apply(missing).drain(update -> {
                budget.addOrThrow(update.row());
                fetchedRows.add(update);
            });
            lookups.add(missing, fetchedRows);
            rows.addAll(fetchedRows);
        }
        return UpdateCursor.of(rows);
    }

    private void addAddition(TableUpdate addition) {
        budget.addOrThrow(addition.row());
        if (additions.isEmpty() || additions.getLast().tableId() != addition.tableId()) {
            additions.add(new TableChanges(addition.tableId(), true, new ArrayList<>(2)));
        }
        additions.getLast().changes().add(new RowChange(addition.key(), null, addition.row()));
    }
}
