package dev.tidemark.server.archive;

import dev.tidemark.log.LogEntry;
import dev.tidemark.server.archive.LogSegments.SegmentName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Archived entries without a gap. After an override an entry can have two successors, but it always has one predecessor, and the surviving
 * entries have the later timestamps. So a chain is built backward from its newest segment, and uses each earlier one only up to where the next starts.
 */
public final class SegmentChain {
    private final LogSegments segments;

    /** By the timestamp up to which the chain uses them. */
    private final NavigableMap<Long, SegmentName> namesByEnd = new TreeMap<>();

    /** Receives entries in order. */
    public interface EntryConsumer {
        void acceptEntry(LogEntry entry) throws IOException;
    }

    private SegmentChain(LogSegments segments, SegmentName newest) {
        this.segments = segments;
        namesByEnd.put(newest.lastTimestamp(), newest);
    }

    /** Returns the chains of {@code names}, which are in the order of their ends, newest first. */
    static List<SegmentChain> listChains(LogSegments segments, List<SegmentName> names) {
        List<SegmentChain> chains = new ArrayList<>();
        for (SegmentName name : names.reversed()) {
            if (chains.isEmpty() || name.lastTimestamp() < chains.getLast().getStartTimestamp()) {
                chains.add(new SegmentChain(segments, name));
            } else if (name.previousTimestamp() < chains.getLast().getStartTimestamp()) {
                chains.getLast().namesByEnd.put(chains.getLast().getStartTimestamp(), name);
            }
        }
        return chains;
    }

    /** Returns the timestamp that the first entry follows. */
    long getStartTimestamp() {
        return namesByEnd.firstEntry().getValue().previousTimestamp();
    }

    public long getLastTimestamp() {
        return namesByEnd.lastKey();
    }

    boolean containsTimestamp(long timestamp) {
        return timestamp >= getStartTimestamp() && timestamp <= getLastTimestamp();
    }

    /** Returns whether the chain passes from one segment to the next at {@code timestamp}, or ends there. */
    boolean hasLinkEnd(long timestamp) {
        return namesByEnd.containsKey(timestamp);
    }

    /** Returns the entry that includes {@code timestamp}, or null. */
    @Nullable
    LogEntry findEntry(long timestamp) throws IOException {
        if (!containsTimestamp(timestamp)) {
            return null;
        }
        return readUsedEntries(Objects.requireNonNull(namesByEnd.ceilingEntry(timestamp))).stream()
                .filter(entry -> entry.previousTimestamp() < timestamp && timestamp <= entry.lastTimestamp())
                .findFirst()
                .orElse(null);
    }

    /** Returns whether each of {@code timestamps} starts or ends an entry of this chain. One of a lost entry does not. */
    boolean hasEntryBoundaries(NavigableSet<Long> timestamps) throws IOException {
        if (timestamps.first() < getStartTimestamp() || timestamps.last() > getLastTimestamp()) {
            return false;
        }
        Set<Long> boundaries = new HashSet<>(Set.of(getStartTimestamp()));
        for (long timestamp : timestamps) {
            if (!boundaries.contains(timestamp)) {
                readUsedEntries(Objects.requireNonNull(namesByEnd.ceilingEntry(timestamp)))
                        .forEach(entry -> boundaries.add(entry.lastTimestamp()));
            }
        }
        return boundaries.containsAll(timestamps);
    }

    /** Passes {@code consumer} the entries from the one that follows {@code afterTimestamp} to the one that includes {@code timestamp}, or fails. */
    public void readEntries(long afterTimestamp, long timestamp, EntryConsumer consumer) throws IOException {
        long position = afterTimestamp;
        for (Map.Entry<Long, SegmentName> link :
                namesByEnd.tailMap(afterTimestamp, false).entrySet()) {
            if (position >= timestamp) {
                break;
            }
            for (LogEntry entry : readUsedEntries(link)) {
                if (entry.previousTimestamp() == position && position < timestamp) {
                    consumer.acceptEntry(entry);
                    position = entry.lastTimestamp();
                }
            }
            if (position < Math.min(timestamp, link.getKey())) {
                break;
            }
        }
        if (position < timestamp) {
            throw new IOException("no archived entry follows timestamp " + position);
        }
    }

    private List<LogEntry> readUsedEntries(Map.Entry<Long, SegmentName> link) throws IOException {
        return segments.readSegment(link.getValue()).stream()
                .filter(entry -> entry.lastTimestamp() <= link.getKey())
                .toList();
    }
}
