package dev.tidemark.commit.control;

import dev.tidemark.commit.control.ControlProtocol.ArchiverAssignment;
import dev.tidemark.commit.control.ControlProtocol.ArchiverReport;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the log replica that writes the archive, and replaces one that is silent or makes no progress. Two archivers at a time waste
 * work but do no harm, so the choice is not in the log. Not thread-safe.
 */
final class ArchiverElection {
    static final long SILENCE_TIMEOUT_MILLIS = 3_000;

    private static final int NO_NODE = 0;

    private final TreeMap<Integer, Long> reportMillisByNodeId = new TreeMap<>();
    private final TreeMap<Integer, String> standbyFailuresByNodeId = new TreeMap<>();
    private int archiverId = NO_NODE;
    private long progressMillis;
    private @Nullable ArchiveStatus status;

    /** Returns null unless a node has reported that it has an archive. */
    @Nullable
    ArchiveStatus getStatus() {
        return status == null || !status.failure().isEmpty() || standbyFailuresByNodeId.isEmpty()
                ? status
                : status.withFailure(standbyFailuresByNodeId.firstEntry().getValue());
    }

    /** {@code isLeader} identifies the log leader, which has the least processor time to spare. */
    ArchiverAssignment acceptReport(ArchiverReport report, IntPredicate isLeader, long nowMillis) {
        if (status == null) {
            progressMillis = nowMillis;
            status = report.status();
        } else if (archiverId == NO_NODE && report.status().archivedTimestamp() > status.archivedTimestamp()) {
            // The first report may be from a node with an empty disk.
            status = report.status();
        }
        reportMillisByNodeId.put(report.nodeId(), nowMillis);
        reportMillisByNodeId.values().removeIf(millis -> nowMillis - millis >= SILENCE_TIMEOUT_MILLIS);
        standbyFailuresByNodeId.compute(report.nodeId(), (_, _) -> report.standbyFailure());
        standbyFailuresByNodeId.keySet().retainAll(reportMillisByNodeId.keySet());
        if (archiverId == NO_NODE && report.isActive()) {
            // A change of leader does not interrupt a base backup.
            archiverId = report.nodeId();
        }
        if (report.nodeId() == archiverId && report.isActive()) {
            if (report.status().archivedTimestamp() > status.archivedTimestamp()) {
                progressMillis = nowMillis;
            }
            status = report.status();
        }
        if (archiverId == NO_NODE) {
            if (nowMillis - progressMillis >= SILENCE_TIMEOUT_MILLIS) {
                assignArchiver(
                        reportMillisByNodeId.keySet().stream()
                                .min(Comparator.comparing(isLeader::test))
                                .orElseThrow(),
                        nowMillis);
            }
        } else if (!reportMillisByNodeId.containsKey(archiverId)
                || nowMillis - progressMillis >= ArchiveStatus.PROGRESS_TIMEOUT_MILLIS) {
            Integer nextId = reportMillisByNodeId.higherKey(archiverId);
            assignArchiver(nextId == null ? reportMillisByNodeId.firstKey() : nextId, nowMillis);
        }
        return new ArchiverAssignment(archiverId, status, null);
    }

    private void assignArchiver(int nodeId, long nowMillis) {
        archiverId = nodeId;
        progressMillis = nowMillis;
    }
}
