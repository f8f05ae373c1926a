package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tidemark.core.FailStop;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.log.LogStateMachine;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.feed.EntryFormat;
import dev.tidemark.log.feed.FeedServer;
import dev.tidemark.log.store.LogSnapshot;
import dev.tidemark.log.store.StoredEntry;
import dev.tidemark.transport.NodeAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the acceptance rule to committed entries, and passes the accepted ones to the {@link LogStateMachine} and the
 * feed. JRaft calls it on one thread, and any thread may call the getters. An exception stops the process, because the
 * replica would otherwise diverge from its peers.
 */
final class RaftStateMachine extends StateMachineAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftStateMachine.class);

    private final NodeImpl node;
    private final LogStateMachine stateMachine;
    private final FeedServer feed;
    private final TruncationLimit truncationLimit;
    private final CommitNotifier commitNotifier;
    private final LeaderMonitor leaderMonitor;
    /** The term of the last accepted entry, or of the snapshot. */
    private long lastTerm;

    private volatile long lastTimestamp;
    private volatile @Nullable Leadership leadership;
    private volatile @Nullable NodeAddress followedLeader;
    private volatile boolean isRetiring;

    RaftStateMachine(
            NodeImpl node,
            LogStateMachine stateMachine,
            FeedServer feed,
            TruncationLimit truncationLimit,
            CommitNotifier commitNotifier,
            LeaderMonitor leaderMonitor) {
        this.node = node;
        this.stateMachine = stateMachine;
        this.feed = feed;
        this.truncationLimit = truncationLimit;
        this.commitNotifier = commitNotifier;
        this.leaderMonitor = leaderMonitor;
    }

    long getLastTimestamp() {
        return lastTimestamp;
    }

    @Nullable
    Leadership findLeadership() {
        return leadership;
    }

    @Nullable
    NodeAddress findLeader() {
        Leadership current = leadership;
        return current != null ? current.leader() : followedLeader;
    }

    /** Keeps the replica from leading again, as JRaft would in the same term if a leadership transfer timed out. */
    void disableLeadership() {
        isRetiring = true;
    }

    @Override
    public void onApply(Iterator entries) {
        runOrHalt(() -> {
            long lastProposedIndex = 0;
            for (; entries.hasNext(); entries.next()) {
                byte[] payload = RaftConversions.getPayload(entries.getData());
                boolean isAccepted = payload.length == 0
                        || applyEntry(new StoredEntry(entries.getTerm(), entries.getIndex(), false, payload));
                if (entries.done() instanceof Proposal proposal) {
                    proposal.completeCommit(entries.getIndex(), isAccepted);
                    lastProposedIndex = entries.getIndex();
                }
            }
            feed.releasePolls();
            Leadership current = leadership;
            if (current != null && lastProposedIndex != 0) {
                commitNotifier.notifyFollowers(current, lastProposedIndex);
            }
        });
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure completion) {
        if (OverrideTerms.spansOverride(lastTerm, writer.getCurrentMeta().getLastIncludedTerm())) {
            // A replica that started from this snapshot would not recognize the first entry after the override.
            completion.run(new Status(RaftError.ECANCELED, "no entry follows the override yet"));
            return;
        }
        runOrHalt(() -> {
            ((RaftSnapshotWriter) writer).setState(lastTimestamp, stateMachine.saveSnapshot());
            feed.markSnapshot();
            truncationLimit.deferSnapshot(lastTimestamp, completion);
        });
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        runOrHalt(() -> {
            LogSnapshot snapshot = ((RaftSnapshotStorage.Reader) reader).getSnapshot();
            stateMachine.restoreSnapshot(snapshot.state());
            lastTimestamp = snapshot.lastTimestamp();
            lastTerm = snapshot.lastEntry().term();
            feed.restoreSnapshot(snapshot, stateMachine.getOverrideTerm());
        });
        return true;
    }

    @Override
    public void onLeaderStart(long term) {
        if (!isRetiring) {
            runOrHalt(() -> {
                leadership = new Leadership(
                        node.getGroupId(),
                        term,
                        RaftConversions.toAddress(node.getServerId().toString()),
                        RaftConversions.toAddresses(node.getCurrentConf().getPeers()));
                LOGGER.info("leading term {} from timestamp {}", term, lastTimestamp);
                if (OverrideTerms.spansOverride(lastTerm, term)) {
                    stateMachine.recordOverride(lastTimestamp);
                }
                stateMachine.startLeading(term, lastTimestamp);
            });
        }
    }

    @Override
    public void onLeaderStop(Status reason) {
        Leadership ended = leadership;
        if (ended != null) {
            leadership = null;
            LOGGER.info("no longer leading term {}: {}", ended.term(), reason.getErrorMsg());
            if (reason.getRaftError() == RaftError.ERAFTTIMEDOUT) {
                leaderMonitor.notifyStepDown(ended.term(), ended.listFollowers());
            }
            runOrHalt(stateMachine::stopLeading);
        }
    }

    /** JRaft calls this for a joint entry, before it appends the entry that drops the old replicas. */
    @Override
    public void onConfigurationCommitted(Configuration configuration) {
        Leadership current = leadership;
        if (current != null) {
            leadership = new Leadership(
                    current.groupId(),
                    current.term(),
                    current.leader(),
                    RaftConversions.toAddresses(configuration.getPeers()));
        }
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        followedLeader = RaftConversions.toAddress(context.getLeaderId().toString());
    }

    @Override
    public void onStopFollowing(LeaderChangeContext context) {
        followedLeader = null;
    }

    @Override
    public void onError(RaftException error) {
        FailStop.halt("Raft failed: " + error.getStatus(), error);
    }

    /** Checks the timestamp chain. The term was checked earlier: JRaft appends an entry only in its expected term. */
    private boolean applyEntry(StoredEntry stored) {
        LogEntry entry = EntryFormat.decodeControl(stored.payload());
        if (entry.previousTimestamp() != lastTimestamp) {
            return false;
        }
        if (OverrideTerms.spansOverride(lastTerm, stored.term())) {
            feed.markOverride(
                    new LogFeed.Batch.Diverged(lastTimestamp, stateMachine.saveSnapshot()), entry.lastTimestamp());
        }
        lastTerm = stored.term();
        stateMachine.apply(entry.lastTimestamp(), entry.control());
        lastTimestamp = entry.lastTimestamp();
        feed.addEntry(stored, entry.lastTimestamp(), stateMachine.getOverrideTerm());
        return true;
    }

    private static void runOrHalt(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error failure) {
            FailStop.halt("the log's state machine failed", failure);
        }
    }
}
