package dev.tidemark.gateway.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.WriteTracker;
import java.util.Set;

/** A read of one primary key that was sent before its timestamp was known, for the earlier {@code knownTimestamp}. */
record SpeculativeRead(ReadSpec spec, Set<Bytes> primaryKeys, long knownTimestamp, LookUpCall call) {
    /** Returns whether its rows are the result at {@code timestamp}. */
    boolean isValidAt(WriteTracker writes, long timestamp) {
        long unchangedSince = writes.findUnchangedSince(spec.tableId(), primaryKeys, timestamp);
        return unchangedSince <= knownTimestamp && knownTimestamp <= timestamp;
    }
}
