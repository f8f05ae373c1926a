package dev.tidemark.commit.control.simulation;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;

/** The state and the entries of one replica. A crash keeps only the first {@link #syncedCount} entries. */
final class ModelDisk {
    final List<Entry> entries = new ArrayList<>();
    ReplicaState state;
    int syncedCount;
    /** Whether the writes of a leader never finish. */
    boolean isHung;

    /**
     * Entries are compared by identity, so that two leaders of one term could not hide a difference.
     *
     * @param membership the latest membership in the log up to this entry, which also decides its commit
     */
    record Entry(EntryId id, Membership membership) {}

    ModelDisk(NodeAddress address) {
        state = new ReplicaState(address, null, 0, null, false);
    }

    ModelDisk copySyncedData() {
        ModelDisk copy = new ModelDisk(state.address());
        copy.state = state;
        copy.entries.addAll(entries.subList(0, syncedCount));
        copy.syncedCount = syncedCount;
        return copy;
    }

    boolean lacksData() {
        return state.clusterId() == null || state.hasLostData();
    }

    void syncEntries() {
        syncedCount = entries.size();
    }

    EntryId getId(int index) {
        return index == 0 ? EntryId.ORIGIN : entries.get(index - 1).id();
    }

    EntryId getLastId() {
        return getId(entries.size());
    }

    /** Returns the last synced entry that changes the membership or begins a term, which JRaft does with a membership entry. */
    EntryId getMembershipEntry() {
        int index = syncedCount;
        while (index > 1
                && getId(index - 1).term() == getId(index).term()
                && entries.get(index - 2)
                        .membership()
                        .equals(entries.get(index - 1).membership())) {
            index--;
        }
        return getId(index);
    }

    Membership getMembership(int index, List<NodeAddress> initialReplicas) {
        return index == 0
                ? new Membership(initialReplicas, List.of())
                : entries.get(index - 1).membership();
    }
}
