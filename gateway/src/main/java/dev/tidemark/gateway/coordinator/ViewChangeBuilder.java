package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.CarriedViewDeltas;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.ImmediateViews;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.ViewChanges;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the deltas of the immediate views for a transaction that is not staged. */
final class ViewChangeBuilder {
    /** A look-up of at most this many keys goes through the gateway's result cache. */
    private static final int MAX_CACHED_KEY_COUNT = 4;

    private ViewChangeBuilder() {}

    /** Returns null if no statement targets an input of a view, and throws {@link TooLargeException} if the result does not fit a request. */
    static @Nullable ViewChanges build(LiveTransaction live, DataSource source, RequestLimits limits) {
        ImmediateViews views = ImmediateViews.of(live.getCatalog());
        if (views.isEmpty() || live.getStatements().stream().noneMatch(statement -> targetsInput(statement, views))) {
            return null;
        }
        WorkingSet lookups = new WorkingSet();
        CarriedViewDeltas computer =
                new CarriedViewDeltas(views, lookups, spec -> readRows(source, spec, live), limits);
        List<Bytes> deltas = new ArrayList<>(live.getSucceededCount());
        for (LiveStatement statement : live.getStatements().subList(0, live.getSucceededCount())) {
            boolean needsDeltas = !statement.isDiscarded() && targetsInput(statement, views);
            deltas.add(
                    needsDeltas ? computer.computeDeltas(statement.getEffect().changes()) : Bytes.EMPTY);
            if (needsDeltas && statement.getRowCount() == 0) {
                prefetchLookups(statement, live, computer);
            }
        }
        return new ViewChanges(CarriedReads.encode(lookups.toReads(), live.getCatalog()), deltas);
    }

    private static boolean targetsInput(LiveStatement statement, ImmediateViews views) {
        return statement.getPlan() instanceof ExecutablePlan plan
                && plan.getTargetTable() instanceof TableDefinition table
                && views.hasInput(table.id());
    }

    /** A guard that fails now may hold in the fold, which then changes a row that the statement has read by key. */
    private static void prefetchLookups(LiveStatement statement, LiveTransaction live, CarriedViewDeltas computer) {
        TableDefinition table = Objects.requireNonNull(
                Objects.requireNonNull(statement.getPlan()).getTargetTable());
        for (CarriedRead read : live.getCarriedReads()) {
            if (read.spec().tableId() == table.id()
                    && read.spec().reduction() == null
                    && read.rows().size() <= MAX_CACHED_KEY_COUNT
                    && Updates.findPrimaryKeys(read.spec(), table) != null) {
                read.rows().forEach(update -> computer.prefetchLookups(table.id(), update.row(), live.getCatalog()));
            }
        }
    }

    private static UpdateCursor readRows(DataSource source, ReadSpec spec, LiveTransaction live) {
        TableDefinition table = live.getCatalog().getTable(spec.tableId());
        if (Updates.findPrimaryKeys(spec, table) instanceof Set<Bytes> keys && keys.size() <= MAX_CACHED_KEY_COUNT) {
            ReadSpec.Columns columns = new ReadSpec.Columns(
                    IntStream.range(0, table.columns().size()).boxed().toList());
            if (PackedRows.findValue(source.readPacked(spec, columns, live.getTimestamp())) instanceof Bytes packed) {
                return UpdateCursor.of(PackedRows.unpackRows(packed));
            }
        }
        return source.read(spec, live.getTimestamp());
    }
}
