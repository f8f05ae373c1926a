package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;
import java.util.List;

/**
 * What a log replica derives from the entries that it has applied, and a new {@link Sequencer} starts from. The lock history is
 * separate from the immutable {@link ClusterState}, because it is large and changes with every locker. Thread-safe.
 */
public final class AppliedState {
    private static final Codec<LockHistory.Snapshot> LOCK_CODEC = Codec.of(LockHistory.Snapshot.class);

    private volatile ClusterState state;
    private LockHistory locks;

    /** Starts without knowledge of the locks up to {@code state}. */
    public AppliedState(ClusterState state) {
        this.state = state;
        locks = new LockHistory(state.lastTimestamp());
    }

    /** Decodes the result of {@link #encode}, or the snapshot of a release up to 0.3.0, which ends after the cluster state. */
    public static AppliedState decode(Bytes encoded) {
        ByteReader reader = new ByteReader(encoded.getArray());
        AppliedState decoded = new AppliedState(ClusterState.read(reader));
        if (reader.hasRemaining()) {
            decoded.locks = new LockHistory(LOCK_CODEC.read(reader));
        }
        return decoded;
    }

    /** Returns bytes that {@link ClusterState#decode} accepts too. */
    public synchronized Bytes encode() {
        ByteWriter writer = new ByteWriter(4096);
        state.write(writer);
        LOCK_CODEC.write(writer, locks.takeSnapshot(state.since()));
        return Bytes.wrap(writer.toByteArray());
    }

    public ClusterState getState() {
        return state;
    }

    public synchronized void applyEntry(long lastTimestamp, Bytes control) {
        List<ControlRecord> records = LogFormat.decodeControl(control);
        for (ControlRecord record : records) {
            if (record instanceof ControlRecord.RowsLocked locked) {
                locks.recordCommit(locked);
            }
        }
        state = state.applyRecords(lastTimestamp, records);
    }

    /** Returns a sequencer that continues after the last applied entry. See its constructor for the parameters. */
    public synchronized Sequencer createSequencer(
            long usedTimestamp, Sequencer.Resources resources, SequencerClock clock, SequencerMetrics metrics) {
        LockHistory copy = new LockHistory(locks.takeSnapshot(state.since()));
        return new Sequencer(state, copy, usedTimestamp, resources, clock, metrics);
    }
}
