package dev.tidemark.server.archive;

import dev.tidemark.commit.control.ClockSample;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@link ClockSample}s of the log {@code logId}, which convert a time of day to a timestamp. A name holds a whole sample. There are none
 * while timestamps equal the leader's clock.
 */
public record ClockSamples(ObjectStore store, String logId) {
    /** Timestamps closer than this are one answer, because samples are not exact. */
    private static final long RESOLUTION_MICROS = 1_000_000;

    private static final Pattern NAME_SYNTAX = Pattern.compile("(\\d{19})-(\\d{19})");

    /** A timestamp at which the leader's clock showed a time, or {@code isSkipped} it by a jump. */
    private record Crossing(long timestamp, boolean isSkipped) {}

    /** Writes {@code sample} unless the stored ones predict it. */
    void addSample(ClockSample sample) throws IOException {
        ClockSample previous = listSamples().reversed().stream()
                .filter(stored -> stored.timestamp() <= sample.timestamp())
                .findFirst()
                .orElse(ClockSample.INITIAL);
        if (!previous.predictsSample(sample)) {
            ArchiveFormat.writeMarker(store, formatKey(sample));
        }
    }

    /** Keeps the sample that applies at {@code timestamp}. */
    void deleteSamplesBefore(long timestamp) throws IOException {
        List<ClockSample> samples = listSamples();
        for (int index = 1; index < samples.size() && samples.get(index).timestamp() <= timestamp; index++) {
            store.deleteObject(formatKey(samples.get(index - 1)));
        }
    }

    /** Returns the timestamp at which the leader's clock showed {@code wallMicros}, and fails if it did so twice. */
    public long convertTime(long wallMicros, ArchiveListing listing, Consumer<String> warningListener)
            throws IOException {
        List<ClockSample> samples = listSamples();
        List<Crossing> crossings = listCrossings(wallMicros, samples, listing);
        crossings = filterIfAny(crossings, crossing -> !crossing.isSkipped());
        crossings = filterIfAny(crossings, crossing -> crossing.timestamp() <= listing.getLastTimestamp());
        long timestamp = crossings.getFirst().timestamp();
        if (crossings.getLast().timestamp() - timestamp > RESOLUTION_MICROS) {
            throw new OperatorException(
                    "the log leader's clock was set back, and passed that time more than once; choose one of the commit timestamps %s",
                    crossings.stream().map(Crossing::timestamp).toList());
        }
        if (timestamp != wallMicros) {
            warningListener.accept(
                    "the log leader's clock had been set back, so that time corresponds to about timestamp "
                            + timestamp);
        } else if (samples.stream().anyMatch(sample -> sample.timestamp() > timestamp && sample.getLeadMicros() > 0)) {
            warningListener.accept(
                    "the log leader's clock was set back later. If it was ahead at that time, the result lacks the last commits");
        }
        return timestamp;
    }

    /** Returns at least one crossing, in ascending order. */
    private static List<Crossing> listCrossings(long wallMicros, List<ClockSample> samples, ArchiveListing listing)
            throws IOException {
        List<Crossing> crossings = new ArrayList<>();
        ClockSample current = ClockSample.INITIAL;
        for (ClockSample next : samples) {
            long timestamp = current.computeTimestamp(wallMicros);
            if (current.hasReached(wallMicros) && timestamp < next.timestamp()) {
                // The jump forward that the next sample corrects has left an entry of about that length.
                boolean isSkipped =
                        next.getLeadMicros() > 0 && listing.measureEntrySpan(timestamp) > next.getLeadMicros() / 2;
                crossings.add(new Crossing(timestamp, isSkipped));
            } else if (current.hasReached(wallMicros) && !next.hasReached(wallMicros)) {
                crossings.add(new Crossing(next.timestamp(), true));
            }
            current = next;
        }
        if (current.hasReached(wallMicros) || crossings.isEmpty()) {
            crossings.add(new Crossing(current.computeTimestamp(wallMicros), false));
        }
        return crossings;
    }

    private static List<Crossing> filterIfAny(List<Crossing> crossings, Predicate<Crossing> condition) {
        List<Crossing> matches = crossings.stream().filter(condition).toList();
        return matches.isEmpty() ? crossings : matches;
    }

    /** Returns the samples in the order of their timestamps. */
    private List<ClockSample> listSamples() throws IOException {
        return store.listNames(getDirectory(), "").stream()
                .map(NAME_SYNTAX::matcher)
                .filter(Matcher::matches)
                .map(name -> new ClockSample(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    private String formatKey(ClockSample sample) {
        return getDirectory() + LogSegments.formatTimestamp(sample.timestamp()) + "-"
                + LogSegments.formatTimestamp(sample.wallMicros());
    }

    private String getDirectory() {
        return logId + "/clock/";
    }
}
