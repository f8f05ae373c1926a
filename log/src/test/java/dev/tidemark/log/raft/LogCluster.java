package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogOptions;
import dev.tidemark.log.LogStatus;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Log replicas in one process, on an in-memory network and real files. */
final class LogCluster implements AutoCloseable {
    static final long TIMEOUT_MILLIS = 30_000;

    private static final int MAX_APPEND_ATTEMPTS = 3;
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final long MAX_UNWRITTEN_BYTES = 128 << 20;
    /** Keeps entry timestamps unique across terms, so that a lost entry cannot be mistaken for its replacement. */
    private static final AtomicLong NEXT_TIMESTAMP = new AtomicLong(1);

    private final Path directory;
    private final int segmentBytes;
    private final long maxUnwrittenBytes;
    private final List<NodeAddress> addresses;
    private final InMemoryNetwork network = new InMemoryNetwork();
    private final Map<NodeAddress, Replica> replicas = new ConcurrentHashMap<>();
    private int clientCount;

    record Replica(NodeAddress address, Transport transport, RaftLog log, RecordingStateMachine stateMachine) {
        LogEntry createNextEntry(int sectionBytes) {
            return createEntry(stateMachine.getLastTimestamp(), sectionBytes);
        }

        CompletableFuture<AppendResult> appendEntry(LogEntry entry) {
            return log.compareAndAppend(stateMachine.getLeadingTerm(), entry);
        }
    }

    LogCluster(Path directory, int replicaCount) {
        this(directory, replicaCount, SEGMENT_BYTES, MAX_UNWRITTEN_BYTES);
    }

    LogCluster(Path directory, int replicaCount, int segmentBytes, long maxUnwrittenBytes) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.maxUnwrittenBytes = maxUnwrittenBytes;
        addresses = IntStream.range(0, replicaCount)
                .mapToObj(LogCluster::createAddress)
                .toList();
    }

    static NodeAddress createAddress(int index) {
        return new NodeAddress("replica" + index, 1);
    }

    /** Creates an entry with sections for partitions 0 to 2, whose bytes depend on the partition and timestamp. */
    static LogEntry createEntry(long previousTimestamp, int sectionBytes) {
        long timestamp = NEXT_TIMESTAMP.getAndIncrement();
        List<LogEntry.Section> sections = new ArrayList<>();
        for (int partition = 0; partition < 3; partition++) {
            byte[] data = new byte[sectionBytes];
            new SplittableRandom(timestamp * 3 + partition).nextBytes(data);
            sections.add(new LogEntry.Section(partition, Bytes.wrap(data)));
        }
        return new LogEntry(previousTimestamp, timestamp, Bytes.wrap(new byte[] {(byte) timestamp}), sections);
    }

    List<NodeAddress> getAddresses() {
        return addresses;
    }

    InMemoryNetwork getNetwork() {
        return network;
    }

    Replica getReplica(NodeAddress address) {
        return Objects.requireNonNull(replicas.get(address));
    }

    Collection<Replica> listRunningReplicas() {
        return replicas.values();
    }

    Path getDirectory(NodeAddress address) {
        return directory.resolve(address.host());
    }

    Transport startClient() {
        return network.startNode(new NodeAddress("client", ++clientCount));
    }

    LogCluster startAll() {
        addresses.forEach(this::startReplica);
        return this;
    }

    Replica startReplica(NodeAddress address) {
        return startReplica(address, List.of());
    }

    Replica startReplica(NodeAddress address, List<NodeAddress> seeds) {
        Transport transport = network.startNode(address);
        RecordingStateMachine stateMachine = new RecordingStateMachine();
        LogOptions options =
                new LogOptions(getDirectory(address), addresses, seeds, null, segmentBytes, 1, maxUnwrittenBytes);
        RaftLog log = RaftLog.open(options, transport, stateMachine, new SimpleMeterRegistry());
        replicas.put(address, new Replica(address, transport, log, stateMachine));
        return getReplica(address);
    }

    /** Disconnects the replica before it stops, so its peers see a crash. */
    void killReplica(NodeAddress address) {
        network.stopNode(address);
        stopReplica(address);
    }

    void stopReplica(NodeAddress address) {
        Replica replica = replicas.remove(address);
        if (replica != null) {
            replica.log().close();
        }
        network.stopNode(address);
    }

    void killAll() {
        replicas.keySet().forEach(network::stopNode);
        List.copyOf(replicas.keySet()).forEach(this::stopReplica);
    }

    void wipeDisk(NodeAddress address) throws IOException {
        MoreFiles.deleteRecursively(getDirectory(address), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Copies the directory of a stopped replica. */
    Path backUpDisk(NodeAddress address) throws IOException {
        Path backup = Files.createTempDirectory(directory, "backup");
        copyFiles(getDirectory(address), backup);
        return backup;
    }

    void restoreDisk(NodeAddress address, Path backup) throws IOException {
        wipeDisk(address);
        copyFiles(backup, Files.createDirectory(getDirectory(address)));
    }

    Optional<Replica> findLeader() {
        return replicas.values().stream()
                .filter(replica -> replica.stateMachine().getLeadingTerm() > 0)
                .max(Comparator.comparingLong(replica -> replica.stateMachine().getLeadingTerm()));
    }

    Replica awaitLeader() {
        return awaitLeaderAfter(0);
    }

    Replica awaitLeaderAfter(long term) {
        AtomicReference<Replica> leader = new AtomicReference<>();
        waitUntil("a leader after term " + term, () -> {
            findLeader()
                    .filter(replica -> replica.stateMachine().getLeadingTerm() > term)
                    .ifPresent(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }

    /** Waits until every running replica has passed its rejoin gate, is in the leader's term and has applied what the leader has. */
    Replica awaitConvergence() {
        waitUntil("convergence", () -> {
            RecordingStateMachine leader = awaitLeader().stateMachine();
            long lastTimestamp = leader.getLastTimestamp();
            return replicas.values().stream()
                    .map(replica -> replica.log().getStatus())
                    .allMatch(status -> status.lastTimestamp() == lastTimestamp
                            && status.term() == leader.getLeadingTerm()
                            && (status.role() == LogStatus.Role.LEADER || status.role() == LogStatus.Role.FOLLOWER));
        });
        return awaitLeader();
    }

    /** Repeats the request after a change of leader, as the controller does. */
    void changeReplicas(List<NodeAddress> members) {
        waitUntil("the members " + members, () -> {
            RaftLog leader = awaitLeader().log();
            leader.setLearners(members);
            return leader.changeReplicas(members)
                    .handle((_, failure) -> failure == null)
                    .join();
        });
        replicas.values().forEach(replica -> replica.log().setLearners(List.of()));
    }

    /** Kills a follower, removes it as the controller would, and returns its address. */
    NodeAddress removeFollower() {
        NodeAddress follower = listOthers(awaitConvergence().address()).getFirst();
        killReplica(follower);
        changeReplicas(listOthers(follower));
        return follower;
    }

    List<NodeAddress> listOthers(NodeAddress address) {
        return addresses.stream().filter(other -> !other.equals(address)).toList();
    }

    /**
     * Appends {@code count} entries, all in flight at once, and returns them once they are committed. A slow disk or processor can
     * cause an election at any time. The next leader must then hold every acknowledged entry, and receives those that it lacks.
     */
    List<LogEntry> commitEntries(int count, int sectionBytes) {
        Replica leader = awaitLeader();
        List<LogEntry> entries = new ArrayList<>();
        while (entries.size() < count) {
            entries.add(
                    entries.isEmpty()
                            ? leader.createNextEntry(sectionBytes)
                            : createEntry(entries.getLast().lastTimestamp(), sectionBytes));
        }
        List<LogEntry> missing = entries;
        for (int attempt = 0; attempt < MAX_APPEND_ATTEMPTS && !missing.isEmpty(); attempt++) {
            missing = appendEntries(missing);
        }
        assertThat(missing.size())
                .as("uncommitted entries after %d terms", MAX_APPEND_ATTEMPTS)
                .isZero();
        return entries;
    }

    /** Returns the {@code entries} that an election has discarded. Fails if one is not acknowledged and no election follows. */
    private List<LogEntry> appendEntries(List<LogEntry> entries) {
        Replica leader = awaitLeader();
        long term = leader.stateMachine().getLeadingTerm();
        List<CompletableFuture<AppendResult>> results = entries.stream()
                .map(entry -> leader.log().compareAndAppend(term, entry))
                .toList();
        results.forEach(result -> assertThat(result).succeedsWithin(Duration.ofMillis(TIMEOUT_MILLIS)));
        List<Long> acknowledged = IntStream.range(0, entries.size())
                .filter(index -> results.get(index).join() instanceof AppendResult.Committed)
                .mapToObj(index -> entries.get(index).lastTimestamp())
                .toList();
        if (acknowledged.size() == entries.size()) {
            return List.of();
        }
        List<Long> committed = awaitLeaderAfter(term).stateMachine().getTimestamps();
        assertThat(acknowledged).isSubsetOf(committed);
        return entries.stream()
                .filter(entry -> !committed.contains(entry.lastTimestamp()))
                .toList();
    }

    @Override
    public void close() {
        killAll();
        network.close();
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : MoreFiles.listFiles(source)) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }
}
