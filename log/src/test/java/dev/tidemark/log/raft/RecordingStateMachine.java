package dev.tidemark.log.raft;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.log.LogStateMachine;
import java.util.ArrayList;
import java.util.List;

/** Records the timestamps of the entries that it applies. */
final class RecordingStateMachine implements LogStateMachine {
    private static final Codec<State> CODEC = Codec.of(State.class);

    private final List<Long> timestamps = new ArrayList<>();
    private long leadingTerm;
    private int restoreCount;

    private record State(List<Long> timestamps) {}

    synchronized List<Long> getTimestamps() {
        return List.copyOf(timestamps);
    }

    synchronized long getLastTimestamp() {
        return timestamps.isEmpty() ? 0 : timestamps.getLast();
    }

    synchronized long getLeadingTerm() {
        return leadingTerm;
    }

    synchronized int getRestoreCount() {
        return restoreCount;
    }

    @Override
    public synchronized void apply(long lastTimestamp, Bytes control) {
        timestamps.add(lastTimestamp);
    }

    @Override
    public synchronized Bytes saveSnapshot() {
        return Bytes.wrap(CODEC.encode(new State(timestamps)));
    }

    @Override
    public synchronized void restoreSnapshot(Bytes snapshot) {
        timestamps.clear();
        timestamps.addAll(CODEC.decode(snapshot.getArray()).timestamps());
        restoreCount++;
    }

    @Override
    public synchronized void startLeading(long term, long lastTimestamp) {
        leadingTerm = term;
    }

    @Override
    public synchronized void stopLeading() {
        leadingTerm = 0;
    }
}
