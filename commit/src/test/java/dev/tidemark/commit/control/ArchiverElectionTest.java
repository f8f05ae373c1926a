package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.ControlProtocol.ArchiverAssignment;
import dev.tidemark.commit.control.ControlProtocol.ArchiverReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ArchiverElectionTest {
    private static final long STEP_MILLIS = 250;
    private static final int LEADER_ID = 1;

    private final Set<Integer> runningIds = new TreeSet<>(Set.of(1, 2, 3));
    private final Set<Integer> failingIds = new TreeSet<>();
    private final Set<Integer> activeIds = new TreeSet<>();
    private final Map<Integer, ArchiveStatus> statusesByNodeId = new HashMap<>();
    private ArchiverElection election = new ArchiverElection();
    private long nowMillis;

    @Test
    void choosesOneFollowerAndKeepsItThroughAChangeOfLeader() {
        runFor(60_000);
        assertThat(activeIds).containsExactly(2);
        activeIds.clear();
        activeIds.add(3);
        election = new ArchiverElection();
        runFor(60_000);
        assertThat(activeIds).containsExactly(3);
    }

    @Test
    void replacesASilentArchiver() {
        runFor(10_000);
        runningIds.remove(2);
        runFor(ArchiverElection.SILENCE_TIMEOUT_MILLIS + 1_000);
        assertThat(election.getStatus().archivedTimestamp()).isEqualTo(nowMillis);
    }

    @Test
    void findsTheOnlyNodeThatReachesTheStoreWithinAMinute() {
        runFor(10_000);
        failingIds.addAll(Set.of(2, 3));
        runFor(10_000);
        assertThat(statusesByNodeId.get(LEADER_ID).failure()).isEqualTo("failed");
        runFor(40_000);
        assertThat(activeIds).containsExactly(LEADER_ID);
        assertThat(election.getStatus()).isEqualTo(new ArchiveStatus(nowMillis, 0, 0, 0, ""));
    }

    @Test
    void reportsAStandbyThatCannotTakeOverWithoutPassingItsFailureOn() {
        runFor(10_000);
        ArchiverAssignment assignment = election.acceptReport(
                new ArchiverReport(3, false, statusesByNodeId.get(3), "not mounted"), id -> id == LEADER_ID, nowMillis);
        assertThat(election.getStatus().failure()).isEqualTo("not mounted");
        assertThat(assignment.status().failure()).isEmpty();

        runFor(STEP_MILLIS);
        assertThat(election.getStatus().failure()).isEmpty();
    }

    @Test
    void newLeaderKeepsTheLatestStatusThatAnyNodeKnows() {
        ArchiveStatus saved = new ArchiveStatus(90, 10, 50, 0, "");
        statusesByNodeId.put(2, saved);
        runFor(2 * STEP_MILLIS);
        assertThat(statusesByNodeId.values()).containsOnly(saved);
    }

    private void runFor(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += STEP_MILLIS;
            runningIds.forEach(this::sendReport);
        }
    }

    private void sendReport(int nodeId) {
        ArchiveStatus status = statusesByNodeId.getOrDefault(nodeId, ArchiveStatus.UNKNOWN);
        if (activeIds.contains(nodeId)) {
            status = failingIds.contains(nodeId)
                    ? new ArchiveStatus(status.archivedTimestamp(), 0, 0, 0, "failed")
                    : new ArchiveStatus(nowMillis, 0, 0, 0, "");
        }
        ArchiverAssignment assignment = election.acceptReport(
                new ArchiverReport(nodeId, activeIds.contains(nodeId), status, null), id -> id == LEADER_ID, nowMillis);
        statusesByNodeId.put(nodeId, assignment.status());
        activeIds.remove(nodeId);
        if (assignment.nodeId() == nodeId) {
            activeIds.add(nodeId);
        }
    }
}
