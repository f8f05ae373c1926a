package dev.tidemark.commit.control.simulation;

import dev.tidemark.commit.control.simulation.ModelDisk.Entry;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Kind;
import dev.tidemark.log.raft.FollowerProgress;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The follower and candidate of Raft, with JRaft's rules for pre-votes. It consults the gate where the real replica does. A
 * response counts however late it arrives, because no safety rule may rely on a timeout.
 */
final class ModelRaft {
    static final int ELECTION_TIMEOUT_MILLIS = 600;

    final ModelProcess process;
    final VoteRestriction restriction;

    @Nullable
    ModelLeader leader;
    /** It outlasts {@link #leader}. */
    @Nullable
    ModelLeader lastLeader;

    private final SimulatedLog cluster;
    private final ModelDisk disk;
    private final NodeAddress address;
    private long leaderContactMillis = -ELECTION_TIMEOUT_MILLIS;
    private @Nullable NodeAddress followedLeader;
    private long resignationEndMillis;
    /** The pre-votes for the next term. */
    private final Set<NodeAddress> preVoters = new LinkedHashSet<>();
    /** The votes in the current term, or none if this replica is no candidate. */
    private final Set<NodeAddress> voters = new LinkedHashSet<>();

    ModelRaft(ModelProcess process, VoteRestriction restriction) {
        this.process = process;
        this.restriction = restriction;
        cluster = process.cluster;
        disk = process.disk;
        address = process.getLocalAddress();
        scheduleElectionTimer();
    }

    static boolean isQuorum(Membership membership, Collection<NodeAddress> nodes) {
        return membership.listGroups().stream()
                .allMatch(group -> 2 * group.stream().filter(nodes::contains).count() > group.size());
    }

    long getTerm() {
        return disk.state.term();
    }

    Membership getMembership() {
        return disk.getMembership(disk.entries.size(), restriction.membership().replicas());
    }

    CompletableFuture<VoteRestriction> commitBarrier() {
        return leader != null && leader.acceptsProposals()
                ? leader.commitBarrier()
                : CompletableFuture.failedFuture(new IllegalStateException(address + " does not lead"));
    }

    void observeTerm(long term) {
        if (term > getTerm()) {
            stepDown();
            disk.state = disk.state.withVote(term, null);
        }
    }

    void stepDown() {
        if (leader != null) {
            leader.failBarriers();
            leader = null;
        }
        disk.syncEntries();
        voters.clear();
        preVoters.clear();
    }

    /** The longest log would win again, so the replica starts no election for a while. */
    void resignLeadership() {
        cluster.recordEvent("resignation");
        stepDown();
        resignationEndMillis = cluster.network.getMillis() + FollowerProgress.RESIGNATION_PERIOD.toMillis();
    }

    @Nullable
    NodeAddress findFollowedLeader() {
        return leader == null && (hasValidLeader() || process.isDiskHanging()) ? followedLeader : null;
    }

    void sendRequest(NodeAddress target, Kind kind, Consumer<ModelRaft> handler) {
        sendRequest(target, kind, false, handler);
    }

    void sendRequest(NodeAddress target, Kind kind, boolean hasEntries, Consumer<ModelRaft> handler) {
        process.sendRequest(target, kind, hasEntries, peer -> {
            if (peer.raft != null) {
                peer.runRaftAction(() -> handler.accept(peer.raft));
            }
        });
    }

    /** {@code handler} runs only if the caller is still in {@code callerTerm}, after it has seen the local term. */
    void sendResponse(ModelRaft caller, long callerTerm, Runnable handler) {
        long localTerm = getTerm();
        process.sendResponse(
                caller.process,
                Kind.RAFT_RESPONSE,
                () -> caller.process.runRaftAction(() -> {
                    caller.observeTerm(localTerm);
                    if (caller.getTerm() == callerTerm) {
                        handler.run();
                    }
                }));
    }

    /** Returns whether the entries continue the local log, which then has them on its disk. */
    boolean appendEntries(NodeAddress sender, long term, EntryId previous, List<Entry> entries) {
        if (term < getTerm()) {
            return false;
        }
        observeTerm(term);
        stepDown();
        leaderContactMillis = cluster.network.getMillis();
        followedLeader = sender;
        if (previous.index() > disk.entries.size()
                || !disk.getId((int) previous.index()).equals(previous)) {
            return false;
        }
        for (Entry entry : entries) {
            int index = (int) entry.id().index();
            if (index <= disk.entries.size() && !disk.getId(index).equals(entry.id())) {
                disk.entries.subList(index - 1, disk.entries.size()).clear();
            }
            if (index > disk.entries.size()) {
                disk.entries.add(entry);
            }
        }
        disk.syncEntries();
        return true;
    }

    /** A leadership transfer calls this without a pre-vote. */
    void startCandidacy() {
        if (!mayCampaign()) {
            return;
        }
        stepDown();
        long term = getTerm() + 1;
        disk.state = disk.state.withVote(term, address);
        voters.add(address);
        EntryId lastEntry = disk.getLastId();
        listPeers().forEach(peer -> sendRequest(peer, Kind.VOTE, voter -> voter.handleVote(this, term, lastEntry)));
    }

    void startPreVote() {
        if (!mayCampaign()) {
            return;
        }
        long term = getTerm();
        EntryId lastEntry = disk.getLastId();
        preVoters.clear();
        preVoters.add(address);
        listPeers()
                .forEach(peer -> sendRequest(peer, Kind.PRE_VOTE, voter -> voter.handlePreVote(this, term, lastEntry)));
    }

    private void handlePreVote(ModelRaft candidate, long candidateTerm, EntryId lastEntry) {
        process.gate
                .answerCandidate(
                        candidate.address,
                        candidateTerm + 1,
                        lastEntry,
                        () -> !hasValidLeader()
                                && (process.gate.vouchesForMember(candidate.address)
                                        || (getMembership().listMembers().contains(candidate.address)
                                                && lastEntry.isAtLeast(disk.getLastId()))))
                .ifPresent(isGranted -> sendResponse(candidate, candidateTerm, () -> {
                    if (isGranted && !candidate.preVoters.isEmpty()) {
                        candidate.preVoters.add(address);
                        if (isQuorum(candidate.getMembership(), candidate.preVoters)) {
                            candidate.startCandidacy();
                        }
                    }
                }));
    }

    private void handleVote(ModelRaft candidate, long term, EntryId lastEntry) {
        ModelDisk diskBeforeVote = disk.copySyncedData();
        process.gate
                .answerCandidate(candidate.address, term, lastEntry, () -> castVote(candidate.address, term, lastEntry))
                .ifPresent(isGranted -> {
                    sendResponse(candidate, term, () -> {
                        if (isGranted && !candidate.voters.isEmpty()) {
                            candidate.countVote(address);
                        }
                    });
                    if (isGranted) {
                        cluster.promiseListener.recordPromise(candidate.address, diskBeforeVote);
                    }
                });
    }

    private boolean castVote(NodeAddress candidate, long term, EntryId lastEntry) {
        observeTerm(term);
        if (term == getTerm() && disk.state.vote() == null && lastEntry.isAtLeast(disk.getLastId())) {
            disk.state = disk.state.withVote(term, candidate);
        }
        return term == getTerm() && candidate.equals(disk.state.vote());
    }

    private void countVote(NodeAddress voter) {
        voters.add(voter);
        if (isQuorum(getMembership(), voters)) {
            cluster.checkElection(this, voters);
            stepDown();
            leader = new ModelLeader(this);
            lastLeader = leader;
        }
    }

    private boolean hasValidLeader() {
        return leader != null || cluster.network.getMillis() - leaderContactMillis < ELECTION_TIMEOUT_MILLIS;
    }

    private boolean mayCampaign() {
        return leader == null
                && !process.isDiskHanging()
                && cluster.network.getMillis() >= resignationEndMillis
                && getMembership().listMembers().contains(address)
                && process.gate.permitsVoteFor(disk.getLastId());
    }

    private List<NodeAddress> listPeers() {
        return getMembership().listMembers().stream()
                .filter(member -> !member.equals(address))
                .toList();
    }

    private void scheduleElectionTimer() {
        process.scheduleAction(
                ELECTION_TIMEOUT_MILLIS + cluster.network.random.nextInt(ELECTION_TIMEOUT_MILLIS), () -> {
                    if (!hasValidLeader() && cluster.hasElectionTimers) {
                        startPreVote();
                    }
                    scheduleElectionTimer();
                });
    }
}
