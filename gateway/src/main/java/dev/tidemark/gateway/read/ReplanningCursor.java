package dev.tidemark.gateway.read;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.SnapshotTracker;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a query, which starts over if DDL drops an index or a hidden table of its plan before it has returned a row. */
public final class ReplanningCursor implements UpdateCursor {
    private static final int MAX_RESTART_COUNT = 16;

    private final SnapshotTracker snapshots;
    private final Statement statement;
    private final Cancellation cancellation;
    private final Opener opener;
    private UpdateCursor rows = Cursors.EMPTY;
    private long catalogVersion;
    private int restartCount;
    private boolean hasReturnedRows;

    /** Starts the query with the latest catalog that the gateway knows of. */
    public interface Opener {
        UpdateCursor openQuery(boolean isRestart);
    }

    private ReplanningCursor(SnapshotTracker snapshots, Statement statement, Cancellation cancellation, Opener opener) {
        this.snapshots = snapshots;
        this.statement = statement;
        this.cancellation = cancellation;
        this.opener = opener;
        catalogVersion = snapshots.getSnapshot().catalog().version();
    }

    public static UpdateCursor open(
            SnapshotTracker snapshots, Statement statement, Cancellation cancellation, Opener opener) {
        ReplanningCursor cursor = new ReplanningCursor(snapshots, statement, cancellation, opener);
        cursor.startQuery();
        return cursor;
    }

    @Override
    public @Nullable List<Update> next() {
        while (true) {
            try {
                List<Update> batch = rows.next();
                hasReturnedRows |= batch != null && !batch.isEmpty();
                return batch;
            } catch (SqlException e) {
                prepareRestart(e);
                startQuery();
            }
        }
    }

    @Override
    public void close() {
        rows.close();
    }

    private void startQuery() {
        while (true) {
            try {
                rows = opener.openQuery(restartCount > 0);
                return;
            } catch (SqlException e) {
                prepareRestart(e);
            }
        }
    }

    /** Throws unless {@code failure} may be the result of DDL, and the query can start over. */
    private void prepareRestart(SqlException failure) {
        if (failure.getState() != SqlState.UNDEFINED_TABLE && failure.getState() != SqlState.SERIALIZATION_FAILURE) {
            throw failure;
        }
        Catalog catalog = snapshots.refreshSnapshot(cancellation).catalog();
        if (catalog.version() == catalogVersion) {
            throw failure;
        }
        catalogVersion = catalog.version();
        if (hasReturnedRows || ++restartCount > MAX_RESTART_COUNT) {
            // If a relation that the query names is gone, planning throws the error that says so.
            var _ = statement.planner().apply(catalog);
            throw failure.getState() == SqlState.UNDEFINED_TABLE
                    ? new PlanChangedException().toError().toException()
                    : failure;
        }
        rows.close();
        rows = Cursors.EMPTY;
    }
}
