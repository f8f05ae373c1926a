package dev.tidemark.gateway.read;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.WriteTracker;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A read of one primary key that was sent before its timestamp was known, for the earlier {@code knownTimestamp}. */
record SpeculativeRead(ReadSpec spec, Set<Bytes> primaryKeys, long knownTimestamp, WorkerCall call) {
    /** Returns the response if it is the whole result at {@code timestamp}. Otherwise it closes the call and returns null. */
    WorkerProtocol.@Nullable Rows awaitValidRows(WriteTracker writes, long timestamp) {
        long unchangedSince = writes.findUnchangedSince(spec.tableId(), primaryKeys, timestamp);
        WorkerProtocol.Rows rows = unchangedSince <= knownTimestamp && knownTimestamp <= timestamp ? awaitRows() : null;
        if (rows != null && rows.unfinished().isEmpty()) {
            return rows;
        }
        call.close();
        return null;
    }

    private WorkerProtocol.@Nullable Rows awaitRows() {
        try {
            return call.next();
        } catch (SqlException e) {
            // Nothing holds the history at the earlier timestamp.
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return null;
        }
    }
}
