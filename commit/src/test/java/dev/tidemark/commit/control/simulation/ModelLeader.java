package dev.tidemark.commit.control.simulation;

import dev.tidemark.commit.control.LogMembership;
import dev.tidemark.commit.control.simulation.ModelDisk.Entry;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Kind;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Message;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.log.raft.FollowerProgress;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The leader of one term, whose membership and end the real {@link LogMembership} and {@link FollowerProgress} decide. Like JRaft, it sends entries before it syncs
 * them, keeps the acknowledgments of a follower that has restarted, and makes every change through a joint entry.
 */
final class ModelLeader implements LogMembership.Observations {
    static final Duration DOWN_TIMEOUT = Duration.ofSeconds(20);

    private static final long APPEND_TIMEOUT_MILLIS = 2000;
    private static final long TICK_MILLIS = 200;
    private static final long LIVENESS_MILLIS = 2000;
    private static final int MAX_REQUEST_ENTRY_COUNT = 16;

    final long term;
    int commitIndex;

    private final ModelRaft raft;
    private final SimulatedLog cluster;
    private final SimulatedNetwork network;
    private final ModelDisk disk;
    private final NodeAddress address;
    private final long startMillis;
    private final int firstIndex;
    private final Map<NodeAddress, Peer> peers = new HashMap<>();
    private final TreeMap<Integer, CompletableFuture<VoteRestriction>> barriersByIndex = new TreeMap<>();
    /** The membership entry that is not committed yet, or 0. */
    private int changeIndex;

    private List<NodeAddress> learners = List.of();
    private final FollowerProgress progress = new FollowerProgress();

    private final class Peer {
        int sentIndex = disk.entries.size();
        int acknowledgedIndex;
        /** Unlike {@link #acknowledgedIndex}, this falls when the follower refuses a request. */
        int matchedIndex;

        long responseMillis = network.getMillis();
        long heartbeatMillis = Long.MIN_VALUE;
    }

    ModelLeader(ModelRaft raft) {
        this.raft = raft;
        cluster = raft.process.cluster;
        network = cluster.network;
        disk = raft.process.disk;
        address = raft.process.getLocalAddress();
        term = raft.getTerm();
        startMillis = network.getMillis();
        firstIndex = disk.entries.size() + 1;
        changeIndex = appendEntry(raft.getMembership());
        scheduleAction(TICK_MILLIS, this::runTick);
    }

    boolean hasCommitted() {
        return commitIndex >= firstIndex;
    }

    boolean acceptsProposals() {
        return hasCommitted() && raft.getMembership().replicas().contains(address);
    }

    CompletableFuture<VoteRestriction> commitBarrier() {
        return barriersByIndex.computeIfAbsent(appendEntry(raft.getMembership()), _ -> new CompletableFuture<>());
    }

    void failBarriers() {
        barriersByIndex
                .values()
                .forEach(barrier -> barrier.completeExceptionally(new IllegalStateException("not leading")));
    }

    void transferLeadership(NodeAddress successor) {
        if (changeIndex == 0 && getPeer(successor).acknowledgedIndex >= commitIndex) {
            raft.sendRequest(successor, Kind.APPEND, follower -> {
                if (follower.getTerm() == term) {
                    follower.startCandidacy();
                }
            });
        }
    }

    int appendEntry(Membership membership) {
        int index = disk.entries.size() + 1;
        disk.entries.add(new Entry(new EntryId(term, index), membership));
        scheduleAction(0, () -> listFollowers().forEach(this::sendEntries));
        scheduleAction(network.random.nextInt(network.random.nextInt(4) == 0 ? 400 : 10), () -> {
            disk.syncedCount = disk.isHung ? disk.syncedCount : Math.max(disk.syncedCount, index);
            advanceCommitIndex();
        });
        return index;
    }

    private void runTick() {
        List<NodeAddress> responsive = raft.getMembership().listMembers().stream()
                .filter(this::isReplicating)
                .toList();
        if (cluster.hasElectionTimers && !ModelRaft.isQuorum(raft.getMembership(), responsive)) {
            raft.stepDown();
            return;
        }
        if (cluster.hasElectionTimers
                && !raft.process.isPreviousRelease
                && progress.detectReplicationFailure(
                        address,
                        raft.getMembership(),
                        disk.syncedCount,
                        follower -> cluster.processes.get(follower).disk.syncedCount,
                        getNanos())) {
            raft.resignLeadership();
            return;
        }
        listFollowers().forEach(follower -> sendRequest(follower, getPeer(follower).matchedIndex, List.of()));
        for (NodeAddress node : cluster.listRunningAddresses()) {
            network.sendMessage(new Message(
                    node, address, Kind.NODE_HEARTBEAT, () -> getPeer(node).heartbeatMillis = network.getMillis()));
        }
        if (changeIndex == 0) {
            advanceMembership();
        }
        if (acceptsProposals() && cluster.hasClients && network.random.nextInt(3) == 0) {
            appendEntry(raft.getMembership());
        } else {
            listFollowers().forEach(this::sendEntries);
        }
        scheduleAction(TICK_MILLIS, this::runTick);
    }

    private void advanceMembership() {
        List<NodeAddress> current = raft.getMembership().replicas();
        LogMembership rule = new LogMembership(cluster.topology, current, DOWN_TIMEOUT, this);
        learners = rule.listLearners();
        List<NodeAddress> next = rule.computeNext();
        if (!next.contains(address)) {
            transferLeadership(next.get(network.random.nextInt(next.size())));
        } else if (!next.equals(current)) {
            cluster.checkChange(current, next);
            changeIndex = appendEntry(new Membership(next, current));
        }
    }

    private void sendEntries(NodeAddress follower) {
        Peer peer = getPeer(follower);
        int previousIndex = peer.sentIndex;
        peer.sentIndex = Math.min(disk.entries.size(), previousIndex + MAX_REQUEST_ENTRY_COUNT);
        sendRequest(follower, previousIndex, List.copyOf(disk.entries.subList(previousIndex, peer.sentIndex)));
    }

    private void sendRequest(NodeAddress follower, int previousIndex, List<Entry> entries) {
        Peer peer = getPeer(follower);
        EntryId previous = disk.getId(previousIndex);
        int lastIndex = previousIndex + entries.size();
        FollowerProgress.Request request =
                new FollowerProgress.Request(term, lastIndex, !entries.isEmpty(), commitIndex, getNanos());
        AtomicBoolean isAnswered = new AtomicBoolean();
        if (request.hasEntries()) {
            scheduleAction(APPEND_TIMEOUT_MILLIS, () -> {
                if (!isAnswered.get()) {
                    progress.recordFailure(follower);
                }
            });
        }
        raft.sendRequest(follower, Kind.APPEND, request.hasEntries(), receiver -> {
            ModelDisk receiverDisk = receiver.process.disk;
            ModelDisk diskBeforeAppend = entries.isEmpty() ? receiverDisk : receiverDisk.copySyncedData();
            boolean isAppended = receiver.appendEntries(address, term, previous, entries);
            if (isAppended && !receiver.process.gate.permitsAcknowledgment(term)) {
                return;
            }
            int receivedIndex = receiverDisk.entries.size();
            int retryIndex = Math.max(0, Math.min(receivedIndex, previousIndex - 8));
            receiver.sendResponse(raft, term, () -> {
                isAnswered.set(true);
                peer.responseMillis = network.getMillis();
                if (isAppended) {
                    progress.recordAcknowledgment(follower, request, receivedIndex, getNanos());
                    peer.matchedIndex = Math.max(peer.matchedIndex, lastIndex);
                    peer.acknowledgedIndex = Math.max(peer.acknowledgedIndex, lastIndex);
                    advanceCommitIndex();
                } else {
                    peer.sentIndex = Math.min(peer.sentIndex, retryIndex);
                    peer.matchedIndex = Math.min(peer.matchedIndex, retryIndex);
                }
            });
            if (isAppended && !entries.isEmpty()) {
                cluster.promiseListener.recordPromise(address, diskBeforeAppend);
            }
        });
    }

    private void advanceCommitIndex() {
        for (int index = disk.entries.size();
                raft.leader == this && index > commitIndex && index >= firstIndex;
                index--) {
            Membership membership = disk.entries.get(index - 1).membership();
            int checkedIndex = index;
            List<NodeAddress> holders = membership.listMembers().stream()
                    .filter(node ->
                            (node.equals(address) ? disk.syncedCount : getPeer(node).acknowledgedIndex) >= checkedIndex)
                    .toList();
            if (ModelRaft.isQuorum(membership, holders)) {
                commitIndex = index;
                cluster.checkCommit(disk.entries.subList(0, index), holders);
                finishCommit(membership);
            }
        }
    }

    private void finishCommit(Membership membership) {
        Membership stable = new Membership(membership.replicas(), List.of());
        while (!barriersByIndex.isEmpty() && barriersByIndex.firstKey() <= commitIndex) {
            Map.Entry<Integer, CompletableFuture<VoteRestriction>> barrier = barriersByIndex.pollFirstEntry();
            cluster.recordEvent("barrier");
            barrier.getValue()
                    .complete(new VoteRestriction(
                            raft.restriction.clusterId(), term, disk.getId(barrier.getKey()), stable));
        }
        if (changeIndex != 0 && changeIndex <= commitIndex) {
            changeIndex = membership.equals(stable) ? 0 : appendEntry(stable);
            if (changeIndex == 0 && !stable.replicas().contains(address)) {
                raft.stepDown();
            }
        }
    }

    private Set<NodeAddress> listFollowers() {
        Set<NodeAddress> followers = new LinkedHashSet<>(raft.getMembership().listMembers());
        followers.addAll(learners);
        followers.remove(address);
        return followers;
    }

    @Override
    public boolean isLive(Node node) {
        return getPeer(node.address()).heartbeatMillis > network.getMillis() - LIVENESS_MILLIS;
    }

    /** Release 0.5.0 adds a replica that answers and lacks fewer than 1,000 entries. */
    @Override
    public boolean hasCopiedLog(Node node) {
        return raft.process.isPreviousRelease
                ? getPeer(node.address()).acknowledgedIndex > 0 && isReplicating(node.address())
                : progress.hasCopiedLog(node.address(), getNanos());
    }

    @Override
    public long getSilenceMillis(Node node) {
        return isReplicating(node.address())
                ? 0
                : network.getMillis() - Math.max(startMillis, getPeer(node.address()).heartbeatMillis);
    }

    @Override
    public boolean mayBePaused(Node node) {
        return !raft.process.isPreviousRelease
                && cluster.findProcess(node.address()).isPresent();
    }

    private long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(network.getMillis());
    }

    private boolean isReplicating(NodeAddress node) {
        return node.equals(address)
                || network.getMillis() - getPeer(node).responseMillis < ModelRaft.ELECTION_TIMEOUT_MILLIS;
    }

    private Peer getPeer(NodeAddress node) {
        return peers.computeIfAbsent(node, _ -> new Peer());
    }

    private void scheduleAction(long delayMillis, Runnable action) {
        raft.process.scheduleAction(delayMillis, () -> {
            if (raft.leader == this) {
                action.run();
            }
        });
    }
}
