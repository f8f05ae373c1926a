package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.log.feed.RemoteLogFeed;
import dev.tidemark.transport.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFeedTest {
    private static final Set<Integer> ALL_PARTITIONS = Set.of(0, 1, 2);

    @TempDir
    Path directory;

    @Test
    void deliversAcceptedEntriesWithTheRequestedSectionsAcrossFailover() throws InterruptedException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll();
                LogFeed.Cursor cursor = createFeed(cluster).openCursor(0, 0, Set.of(0, 2))) {
            List<LogEntry> entries = new ArrayList<>(cluster.commitEntries(50, 100));
            LogCluster.Replica leader = cluster.awaitConvergence();
            leader.appendEntry(LogCluster.createEntry(0, 100)).join();
            entries.addAll(cluster.commitEntries(50, 100));
            List<LogEntry> delivered = readEntries(cursor, 100);

            long oldTerm = leader.stateMachine().getLeadingTerm();
            cluster.getNetwork().isolateNode(leader.address());
            cluster.awaitLeaderAfter(oldTerm);
            entries.addAll(cluster.commitEntries(50, 100));
            delivered.addAll(readEntries(cursor, 50));

            assertThat(delivered)
                    .isEqualTo(entries.stream()
                            .map(entry -> new LogEntry(
                                    entry.previousTimestamp(),
                                    entry.lastTimestamp(),
                                    entry.control(),
                                    List.of(
                                            entry.sections().get(0),
                                            entry.sections().get(2))))
                            .toList());
            assertThat(cursor.poll(10)).isEqualTo(new LogFeed.Batch.Entries(List.of()));
        }
    }

    @Test
    void readsEntriesBeyondTheCacheFromAnyTimestampAfterARestart() throws InterruptedException {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            List<LogEntry> entries = new ArrayList<>(cluster.commitEntries(30, 20_000));
            entries.addAll(cluster.commitEntries(1, 12 << 20));
            entries.addAll(cluster.commitEntries(30, 10));
            cluster.killAll();
            cluster.startAll();

            for (int start : List.of(0, 17, 30, 45)) {
                try (LogFeed.Cursor cursor =
                        createFeed(cluster).openCursor(entries.get(start).previousTimestamp(), 0, ALL_PARTITIONS)) {
                    List<LogEntry> expected = entries.subList(start, entries.size());
                    assertThat(readEntries(cursor, expected.size()).equals(expected))
                            .as("the entries from index %s are equal", start)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void emptyReplicaReceivesEveryEntryAboveTheTruncationLimit() throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();
            AtomicLong limit = new AtomicLong();
            waitUntil("truncation", () -> {
                limit.set(cluster.commitEntries(2, 2000).getLast().lastTimestamp());
                cluster.listRunningReplicas().forEach(replica -> replica.log().allowTruncation(limit.get()));
                return cluster.listRunningReplicas().stream()
                        .allMatch(replica -> replica.log().getStatus().firstIndex() > 1);
            });
            List<LogEntry> retained = cluster.commitEntries(100, 2000);
            Thread.sleep(Duration.ofMillis(2200));
            NodeAddress wiped = cluster.listOthers(leader.address()).getFirst();
            cluster.killReplica(wiped);
            cluster.wipeDisk(wiped);
            RecordingStateMachine restored = cluster.startReplica(wiped).stateMachine();
            cluster.awaitConvergence();

            assertThat(restored.getRestoreCount()).isOne();
            assertThat(restored.getTimestamps()).isEqualTo(leader.stateMachine().getTimestamps());
            LogFeed wipedFeed = new RemoteLogFeed(cluster.startClient(), () -> List.of(wiped), 0);
            try (LogFeed.Cursor cursor = wipedFeed.openCursor(limit.get(), 0, ALL_PARTITIONS)) {
                assertThat(readEntries(cursor, retained.size())).isEqualTo(retained);
            }
            try (LogFeed.Cursor cursor = createFeed(cluster).openCursor(0, 0, ALL_PARTITIONS)) {
                assertThat(cursor.poll(LogCluster.TIMEOUT_MILLIS)).isEqualTo(new LogFeed.Batch.Truncated());
            }

            cluster.killAll();
            cluster.startAll();
            assertThat(cluster.awaitConvergence().stateMachine().getTimestamps())
                    .isEqualTo(restored.getTimestamps());
        }
    }

    private static LogFeed createFeed(LogCluster cluster) {
        return new RemoteLogFeed(cluster.startClient(), cluster::getAddresses, 0);
    }

    private static List<LogEntry> readEntries(LogFeed.Cursor cursor, int count) throws InterruptedException {
        List<LogEntry> entries = new ArrayList<>();
        while (entries.size() < count) {
            assertThat(cursor.poll(LogCluster.TIMEOUT_MILLIS))
                    .isInstanceOfSatisfying(LogFeed.Batch.Entries.class, batch -> {
                        assertThat(batch.entries().size()).isPositive();
                        entries.addAll(batch.entries());
                    });
        }
        return entries;
    }
}
