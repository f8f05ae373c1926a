package dev.tidemark.gateway.read;

import com.google.common.collect.ContiguousSet;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.transport.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** States that no table of {@code tableIds} has a change in {@code (afterTimestamp, timestamp]}. */
record UnchangedTables(Set<Integer> tableIds, long afterTimestamp, long timestamp) {
    static final UnchangedTables NONE = new UnchangedTables(Set.of(), 0, 0);

    /** Asks the workers which of {@code candidateIds} those are. */
    static UnchangedTables fetchTables(
            Transport transport,
            WorkerCall.Context context,
            List<Integer> candidateIds,
            long afterTimestamp,
            long timestamp) {
        Set<Integer> tableIds = new HashSet<>(candidateIds);
        try (WorkerCall call = new WorkerCall(
                context,
                ContiguousSet.closedOpen(0, context.topology().get().getPartitionCount()),
                false,
                (worker, cursors, _) -> transport.call(
                        worker,
                        WorkerProtocol.FIND_CHANGED_TABLES,
                        new WorkerProtocol.FindChangedTables(
                                candidateIds,
                                cursors.stream()
                                        .map(WorkerProtocol.PartitionCursor::partition)
                                        .toList(),
                                afterTimestamp,
                                timestamp),
                        WorkerProtocol.READ_TIMEOUT_MILLIS))) {
            for (WorkerProtocol.Rows page = call.next(); page != null; page = call.next()) {
                page.updates()
                        .forEach(changed -> tableIds.remove((int) changed.row().getLong(0)));
            }
        }
        return new UnchangedTables(tableIds, afterTimestamp, timestamp);
    }

    boolean coversRange(int tableId, long rangeAfterTimestamp, long rangeTimestamp) {
        return rangeAfterTimestamp >= afterTimestamp && rangeTimestamp <= timestamp && tableIds.contains(tableId);
    }
}
