package dev.tidemark.server.archive;

import com.google.common.primitives.Longs;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.sequencer.Batch;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.worker.store.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A log with one entry in each step of virtual time. It can be truncated and overridden, and its timestamps can jump. */
final class ModelLog implements LogFeed {
    static final long STEP_MILLIS = 500;

    /** The surviving entries by their previous timestamp. */
    final TreeMap<Long, LogEntry> entries = new TreeMap<>();

    /** Every entry that was ever committed, by its last timestamp. */
    final TreeMap<Long, LogEntry> allEntries = new TreeMap<>();

    final Map<Long, Long> servedMillisByTimestamp = new HashMap<>();
    long lastTimestamp;
    long truncatedTimestamp;
    long servedMillis;
    int divergenceCount;

    private final Random random;
    private final long minTimestampStep;
    private long maxTimestamp;

    /** The surviving overrides, by the last timestamp of their first entry. */
    private final TreeMap<Long, LostRange> lostRanges = new TreeMap<>();

    private long overrideCount;

    /** Timestamps advance by {@code minTimestampStep} to 4 more, so a step of 1 gives adjacent ones. */
    ModelLog(Random random, long minTimestampStep) {
        this.minTimestampStep = minTimestampStep;
        this.random = random;
    }

    long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(servedMillis);
    }

    ClusterState getState() {
        List<ControlRecord> records = new ArrayList<>();
        records.add(new ControlRecord.RetentionAdvanced(0, 0, 0, servedMillis));
        lostRanges.values().forEach(range -> records.add(new ControlRecord.RetentionAdvanced(0, 0, 0, 0, range)));
        return ClusterState.INITIAL.applyRecords(lastTimestamp, records);
    }

    void appendEntry() {
        servedMillis += STEP_MILLIS;
        maxTimestamp += minTimestampStep + random.nextInt(5);
        LogEntry entry =
                new LogEntry(lastTimestamp, maxTimestamp, Bytes.wrap(Longs.toByteArray(overrideCount)), List.of());
        entries.put(lastTimestamp, entry);
        allEntries.put(maxTimestamp, entry);
        servedMillisByTimestamp.put(maxTimestamp, servedMillis);
        lastTimestamp = maxTimestamp;
    }

    void advanceClock(Duration jump) {
        maxTimestamp += TimeUnit.MICROSECONDS.convert(jump);
    }

    void overrideLog() {
        overrideLog(false);
    }

    /** If {@code reusesTimestamps}, no node has told the new leader of the lost entries. */
    void overrideLog(boolean reusesTimestamps) {
        overrideLog(random.nextInt(40), reusesTimestamps);
    }

    void overrideLog(int lostCount, boolean reusesTimestamps) {
        for (int count = lostCount; count > 0 && entries.size() > 4; count--) {
            lastTimestamp = entries.pollLastEntry().getKey();
        }
        truncatedTimestamp = Math.min(truncatedTimestamp, lastTimestamp);
        maxTimestamp = reusesTimestamps ? lastTimestamp : maxTimestamp;
        lostRanges.tailMap(lastTimestamp, false).clear();
        LostRange range = new LostRange(lastTimestamp, maxTimestamp + 1, ++overrideCount);
        appendEntry();
        lostRanges.put(lastTimestamp, range);
    }

    boolean hasSurvived(long timestamp) {
        return timestamp == lastTimestamp || entries.containsKey(timestamp);
    }

    /** Returns the entries after {@code afterTimestamp} that the log held when {@code timestamp} was its end. */
    List<LogEntry> listHistory(long afterTimestamp, long timestamp) {
        List<LogEntry> history = new ArrayList<>();
        for (long end = timestamp;
                end > afterTimestamp;
                end = allEntries.get(end).previousTimestamp()) {
            history.add(allEntries.get(end));
        }
        return history.reversed();
    }

    @Override
    public Cursor openCursor(long afterTimestamp, long overrideTerm, Set<Integer> partitions) {
        return new Cursor() {
            private long position = afterTimestamp;

            @Override
            public Batch poll(long timeoutMillis) {
                // Like the real log, this knows of a lost position only from the first entry after an override.
                Map.Entry<Long, LostRange> override = lostRanges.higherEntry(position);
                if (override != null && override.getValue().afterTimestamp() < position) {
                    divergenceCount++;
                    return new Batch.Diverged(override.getValue().afterTimestamp(), Bytes.EMPTY);
                }
                if (position < truncatedTimestamp || !hasSurvived(position)) {
                    return new Batch.Truncated();
                }
                List<LogEntry> next = List.copyOf(entries.tailMap(position).values());
                position = lastTimestamp;
                return new Batch.Entries(next);
            }

            @Override
            public boolean isStartVerified() {
                return true;
            }

            @Override
            public long getOverrideTerm() {
                return getState().getOverrideTerm();
            }

            @Override
            public void close() {}
        };
    }
}
