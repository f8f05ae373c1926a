package dev.tidemark.server.archive;

import dev.tidemark.commit.format.LostRange;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.log.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The segments of the log {@code logId}. A name consists of the last timestamp and the one before the first, so names sort by their end. */
record LogSegments(ObjectStore store, String logId) {
    private static final Codec<LogEntry> CODEC = Codec.of(LogEntry.class);
    private static final Pattern NAME_SYNTAX = Pattern.compile("(\\d{19})-(\\d{19})");

    /** Identifies the segment with the entries in {@code (previousTimestamp, lastTimestamp]}. */
    record SegmentName(long previousTimestamp, long lastTimestamp) {
        boolean containsTimestamp(long timestamp) {
            return previousTimestamp < timestamp && timestamp <= lastTimestamp;
        }
    }

    static String formatTimestamp(long timestamp) {
        return String.format(Locale.ROOT, "%019d", timestamp);
    }

    /** Returns once the segment has been read back. */
    SegmentName writeSegment(List<LogEntry> entries) throws IOException {
        SegmentName name = new SegmentName(
                entries.getFirst().previousTimestamp(), entries.getLast().lastTimestamp());
        ArchiveFormat.writeRecords(store, formatKey(name), CODEC, entries);
        ArchiveFormat.verifyObject(store, formatKey(name));
        return name;
    }

    boolean hasSegment(SegmentName name) throws IOException {
        return store.hasObject(formatKey(name));
    }

    List<LogEntry> readSegment(SegmentName name) throws IOException {
        return ArchiveFormat.readRecords(store, formatKey(name), CODEC);
    }

    /** Returns the segments that end at or after {@code minTimestamp}, in the order of their ends. */
    List<SegmentName> listSegments(long minTimestamp) throws IOException {
        List<SegmentName> names = new ArrayList<>();
        for (String name : store.listNames(getDirectory(), formatTimestamp(minTimestamp))) {
            Matcher matcher = NAME_SYNTAX.matcher(name);
            if (matcher.matches()) {
                names.add(new SegmentName(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(1))));
            }
        }
        return names;
    }

    /**
     * Returns the newest intact segment or null, and marks the damaged ones after it. It lists fewer names if {@code expectedTimestamp} is close
     * below its end.
     */
    @Nullable
    SegmentName findLastSegment(long expectedTimestamp) throws IOException {
        for (SegmentName name : listSegments(expectedTimestamp).reversed()) {
            try {
                ArchiveFormat.verifyObject(store, formatKey(name));
                return name;
            } catch (DamagedArchiveException damage) {
                new DamageMarkers(store, logId).recordDamage(damage);
            }
        }
        return expectedTimestamp == 0 ? null : findLastSegment(0);
    }

    /**
     * Must precede each segment with an entry after the overrides of {@code lostRanges}. The store has a marker for each override that it has
     * admitted. This fails if it has lost entries beyond the range of the first other one, which happens only if the store did not answer during
     * that override, because no chain could tell them from the new ones.
     */
    void admitOverrides(List<LostRange> lostRanges) throws IOException {
        int admittedCount = lostRanges.size();
        while (admittedCount > 0 && !store.hasObject(formatMarkerKey(lostRanges.get(admittedCount - 1)))) {
            admittedCount--;
        }
        List<LostRange> newRanges = lostRanges.subList(admittedCount, lostRanges.size());
        if (!newRanges.isEmpty()
                && !listSegments(newRanges.getFirst().beforeTimestamp()).isEmpty()) {
            throw new IOException(
                    "it holds commits that force-rejoin has discarded, and the log has reused their timestamps; keep it for earlier times, and set 'archive' to a new location");
        }
        for (LostRange range : newRanges) {
            store.writeObject(formatMarkerKey(range), new byte[0]);
        }
    }

    /** Deletes the segments that end before {@code timestamp}, oldest first, and what interrupted writes have left of them. */
    void deleteSegmentsBefore(long timestamp) throws IOException {
        String firstRetainedName = formatTimestamp(timestamp);
        for (String name : store.listNames(getDirectory(), "")) {
            if (NAME_SYNTAX.matcher(name).lookingAt() && name.compareTo(firstRetainedName) < 0) {
                store.deleteObject(getDirectory() + name);
            }
        }
    }

    String formatKey(SegmentName name) {
        return getDirectory() + formatTimestamp(name.lastTimestamp()) + "-" + formatTimestamp(name.previousTimestamp());
    }

    /** An override that was itself lost can have the term of a later one. */
    private String formatMarkerKey(LostRange range) {
        return logId + "/overrides/" + range.overrideTerm() + "-" + formatTimestamp(range.beforeTimestamp());
    }

    private String getDirectory() {
        return logId + "/log/";
    }
}
