package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ImmediateViews;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.ViewDeltas;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;

/** Observes the updates of a stage, and stages their deltas to the immediate views beside them. Not thread-safe. */
final class StagedViewDeltas {
    private static final int PENDING_CHECK_INTERVAL = 1 << 14;
    private static final int MAX_PENDING_ROW_COUNT = 1 << 16;

    /** A masked row of a join input, which stays in memory for the catch-up. */
    private static final int JOINED_ROW_BYTES = 256;

    private final LiveTransaction live;
    private final DataSource source;
    private final MemoryContext memory;
    private final Output output;
    private final ReadSet lookups = new ReadSet();

    /** One for each transaction of the stage. */
    private final List<ViewDeltas> parts = new ArrayList<>(2);

    private ImmediateViews views;
    private long timestamp;
    private long updateCount;

    /** Stages additive rows. */
    interface Output {
        void addViewDelta(TableUpdate addition, boolean isSecondPart);
    }

    StagedViewDeltas(LiveTransaction live, DataSource source, MemoryContext memory, Output output) {
        this.live = live;
        this.source = source;
        this.memory = memory;
        this.output = output;
        views = ImmediateViews.of(live.getCatalog());
        timestamp = live.getTimestamp();
        parts.add(new ViewDeltas(views, null, addition -> output.addViewDelta(addition, false)));
    }

    void addUpdate(TableUpdate update) {
        parts.getLast().addUpdate(update.tableId(), update.row(), update.diff());
        if (++updateCount % PENDING_CHECK_INTERVAL == 0) {
            limitPendingRows();
        }
    }

    /** Adds what a worker has summed of its updates to the table {@code tableId}. */
    void addViewInputs(int tableId, List<Update> updates) {
        updates.forEach(update -> parts.getLast().addUpdate(tableId, update.row(), update.diff()));
        limitPendingRows();
    }

    void beginSecondPart() {
        flush();
        parts.add(new ViewDeltas(views, parts.getFirst(), addition -> output.addViewDelta(addition, true)));
    }

    /** Makes the staged deltas those of the staged updates, at the transaction's current timestamp. */
    void flush() {
        long previousTimestamp = timestamp;
        timestamp = live.getTimestamp();
        if (timestamp != previousTimestamp) {
            parts.forEach(part -> part.advance(spec -> source.readChanges(spec, previousTimestamp, timestamp)));
        }
        memory.reserveBytes((long) JOINED_ROW_BYTES * parts.getLast().countPendingRows());
        parts.getLast().flush(spec -> {
            lookups.add(spec);
            return source.read(spec, timestamp);
        });
    }

    /** Returns the reads that the staged deltas depend on. */
    List<ReadSpec> listLookups() {
        return lookups.toSpecs();
    }

    /** Returns whether a write to the table {@code tableId} maintains the same views under {@code catalog}. */
    boolean isValidFor(int tableId, Catalog catalog) {
        return views.listCopyTableIds(tableId).equals(ImmediateViews.of(catalog).listCopyTableIds(tableId));
    }

    /** {@link #isValidFor} must hold for every table with staged updates. */
    void setCatalog(Catalog catalog) {
        views = ImmediateViews.of(catalog);
        parts.forEach(part -> part.setViews(views));
    }

    private void limitPendingRows() {
        if (parts.getLast().countPendingRows() > MAX_PENDING_ROW_COUNT) {
            flush();
        }
    }
}
