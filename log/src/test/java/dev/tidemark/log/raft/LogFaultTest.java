package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.feed.RemoteLogFeed;
import dev.tidemark.transport.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs seeded faults under load, on every replica that believes it leads. {@code -Dfault.seed} and {@code
 * -Dfault.count} select other and longer runs.
 */
class LogFaultTest {
    private static final long SEED = Long.getLong("fault.seed", 1);
    private static final int FAULT_COUNT = Integer.getInteger("fault.count", 10);

    @TempDir
    Path directory;

    private final Map<Long, Acknowledgment> acknowledged = new ConcurrentHashMap<>();
    private final Set<Long> rejected = ConcurrentHashMap.newKeySet();
    private final Map<Long, LogCluster.Replica> pendingAppends = new ConcurrentHashMap<>();
    private final List<Long> delivered = Collections.synchronizedList(new ArrayList<>());
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastObservedTimestamp = new AtomicLong();
    private final AtomicLong lastDeliveredTimestamp = new AtomicLong();
    private final AtomicLong readCount = new AtomicLong();
    private final Map<NodeAddress, Path> oldDisks = new HashMap<>();
    private volatile boolean isWriting = true;
    private volatile boolean isFollowing = true;
    private volatile String phase = "start";

    /** The {@code phase} of the test tells a loss from an acknowledgment that arrived during the final check. */
    private record Acknowledgment(NodeAddress replica, long term, String phase, Instant time) {}

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsEveryAcknowledgedEntry(int replicaCount) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, replicaCount).startAll();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            try {
                Future<?> writer = executor.submit(() -> runWriter(cluster));
                executor.execute(() -> runFollower(cluster));
                Random random = new Random(SEED);
                for (int index = 0; index < FAULT_COUNT; index++) {
                    phase = "fault " + index;
                    injectFault(cluster, random);
                }
                phase = "after the faults";
                int countBefore = acknowledged.size();
                waitUntil("progress after the faults", () -> acknowledged.size() > countBefore + 10);
                isWriting = false;
                writer.get();
                checkHistory(cluster);
            } finally {
                isWriting = false;
                isFollowing = false;
            }
        }
    }

    private void checkHistory(LogCluster cluster) {
        // An entry that is still in flight could be acknowledged after the history has been copied.
        waitUntil(
                "the running replicas have answered every append",
                () -> cluster.listRunningReplicas().stream().noneMatch(pendingAppends::containsValue));
        waitUntil(
                "the cursor and all replicas agree",
                () -> cluster.listRunningReplicas().stream()
                        .allMatch(replica ->
                                replica.stateMachine().getTimestamps().equals(List.copyOf(delivered))));
        phase = "final check";
        Set<Long> history = Set.copyOf(delivered);
        assertThat(violations).isEmpty();
        assertThat(Maps.filterKeys(acknowledged, timestamp -> !history.contains(timestamp)))
                .as("lost entries")
                .isEmpty();
        assertThat(Sets.intersection(rejected, history))
                .as("rejected entries that were applied")
                .isEmpty();
        assertThat(readCount).hasPositiveValue();
    }

    /** Loses a disk only while the other replicas are intact, which is what the log promises to survive. */
    private void injectFault(LogCluster cluster, Random random) throws Exception {
        waitUntil(
                "all replicas have caught up",
                () -> cluster.listRunningReplicas().stream()
                        .map(replica -> replica.log().getStatus().role())
                        .allMatch(role -> role == LogStatus.Role.LEADER || role == LogStatus.Role.FOLLOWER));
        List<NodeAddress> addresses = new ArrayList<>(cluster.getAddresses());
        Collections.shuffle(addresses, random);
        NodeAddress victim = random.nextBoolean() ? cluster.awaitLeader().address() : addresses.getFirst();
        NodeAddress other = cluster.listOthers(victim).get(random.nextInt(addresses.size() - 1));
        switch (random.nextInt(5)) {
            case 0 -> cluster.getNetwork().isolateNode(other);
            case 1 ->
                cluster.listOthers(victim).forEach(peer -> cluster.getNetwork().blockLink(peer, victim));
            case 2 ->
                cluster.listOthers(victim).forEach(peer -> cluster.getNetwork().blockLink(victim, peer));
            case 3 -> cluster.killReplica(other);
            default -> cluster.getNetwork().blockLink(victim, other);
        }
        Thread.sleep(random.nextInt(800));
        if (random.nextInt(4) == 0) {
            cluster.killAll();
        }
        cluster.killReplica(victim);
        Path oldDisk = oldDisks.put(victim, cluster.backUpDisk(victim));
        int diskFault = random.nextInt(3);
        if (diskFault == 0) {
            cluster.wipeDisk(victim);
        } else if (diskFault == 1 && oldDisk != null) {
            cluster.restoreDisk(victim, oldDisk);
        }
        cluster.getNetwork().healPartitions();
        cluster.listRunningReplicas().forEach(replica -> addresses.remove(replica.address()));
        for (NodeAddress stopped : addresses) {
            cluster.startReplica(stopped);
            Thread.sleep(random.nextInt(300));
        }
    }

    private void runWriter(LogCluster cluster) {
        while (isWriting) {
            for (LogCluster.Replica replica : cluster.listRunningReplicas()) {
                replica.log().allowTruncation(lastDeliveredTimestamp.get());
                if (replica.stateMachine().getLeadingTerm() > 0) {
                    LogEntry first = replica.createNextEntry(50);
                    appendEntry(replica, first);
                    appendEntry(replica, LogCluster.createEntry(first.lastTimestamp(), 50));
                    checkRead(replica);
                }
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
        }
    }

    private void appendEntry(LogCluster.Replica replica, LogEntry entry) {
        pendingAppends.put(entry.lastTimestamp(), replica);
        long term = replica.stateMachine().getLeadingTerm();
        replica.appendEntry(entry).thenAccept(result -> {
            switch (result) {
                case AppendResult.Committed() -> {
                    acknowledged.put(
                            entry.lastTimestamp(), new Acknowledgment(replica.address(), term, phase, Instant.now()));
                    lastObservedTimestamp.accumulateAndGet(entry.lastTimestamp(), Math::max);
                }
                case AppendResult.Mismatch() -> rejected.add(entry.lastTimestamp());
                case AppendResult.Indeterminate() -> {}
            }
            pendingAppends.remove(entry.lastTimestamp());
        });
    }

    private void checkRead(LogCluster.Replica replica) {
        long expectedMinimum = lastObservedTimestamp.get();
        replica.log().readLastTimestamp().thenAccept(timestamp -> {
            readCount.incrementAndGet();
            if (timestamp < expectedMinimum) {
                violations.add(
                        replica.address() + " read " + timestamp + " after " + expectedMinimum + " was observed");
            }
        });
    }

    private void runFollower(LogCluster cluster) {
        try (LogFeed.Cursor cursor =
                new RemoteLogFeed(cluster.startClient(), cluster::getAddresses, 0).openCursor(0, 0, Set.of(1))) {
            while (isFollowing && cursor.poll(20) instanceof LogFeed.Batch.Entries(List<LogEntry> entries)) {
                for (LogEntry entry : entries) {
                    if (entry.previousTimestamp() != lastDeliveredTimestamp.getAndSet(entry.lastTimestamp())) {
                        violations.add("the feed has a gap before " + entry.lastTimestamp());
                    }
                    delivered.add(entry.lastTimestamp());
                    lastObservedTimestamp.accumulateAndGet(entry.lastTimestamp(), Math::max);
                }
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }
}
