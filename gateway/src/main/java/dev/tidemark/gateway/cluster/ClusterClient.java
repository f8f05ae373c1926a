package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Cancellation;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A gateway's access to the log leader, and what it knows of the cluster. Any thread may use it.
 *
 * @param holds the timestamps that must stay readable
 * @param shutdown cancelled when the gateway stops, which ends its background work
 */
public record ClusterClient(
        Platform platform,
        LeaderCaller leader,
        SnapshotTracker snapshots,
        SequencerClient sequencer,
        SequenceClient sequences,
        Set<HistoryHold> holds,
        Cancellation shutdown) {
    public static ClusterClient create(Platform platform, LeaderCaller leader) {
        return new ClusterClient(
                platform,
                leader,
                new SnapshotTracker(leader, platform),
                new SequencerClient(leader, platform),
                new SequenceClient(leader, platform),
                ConcurrentHashMap.newKeySet(),
                new Cancellation());
    }

    public HistoryHold holdHistory(long timestamp) {
        return new HistoryHold(holds, timestamp);
    }

    /** Appends {@code record} to the log. It may be appended more than once. */
    public void proposeRecord(ControlRecord record, Cancellation cancellation) {
        sequencer.sendRequest(new SequencerRequest.Propose(record), cancellation);
    }
}
