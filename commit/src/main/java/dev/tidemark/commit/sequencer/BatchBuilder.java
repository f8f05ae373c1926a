package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Assigns timestamps, and collects the contents of the next log entry. */
final class BatchBuilder {
    /** Far below the clock tolerance of timed ids. Smaller gaps would only lengthen the timestamp differences in the entry. */
    private static final long MAX_LAG_MICROS = 10_000;

    private final TimestampClock clock;
    private final ByteWriter control = new ByteWriter(64);
    private final SectionWriter sectionWriter = new SectionWriter();
    private List<Batch.Part> parts = new ArrayList<>();
    private List<Batch.Reply> replies = new ArrayList<>();
    private long previousTimestamp;
    private long lastTimestamp;
    private boolean hasTimestamp;
    private boolean isConsecutive;
    private long sectionBytes;
    /** Continues the chain at {@code previousTimestamp}, with timestamps above {@code usedTimestamp}. */
    BatchBuilder(SequencerClock clock, long previousTimestamp, long usedTimestamp) {
        this.previousTimestamp = previousTimestamp;
        lastTimestamp = Math.max(previousTimestamp, usedTimestamp);
        this.clock = new TimestampClock(clock, lastTimestamp);
    }

    /** Returns a timestamp above all earlier ones, whatever the clock does. Those of one entry are consecutive until {@link #skipToClock}. */
    long takeTimestamp() {
        lastTimestamp =
                hasTimestamp || isConsecutive ? lastTimestamp + 1 : Math.max(lastTimestamp + 1, clock.readMicros());
        hasTimestamp = true;
        return lastTimestamp;
    }

    /**
     * Leaves a gap if the entry has been open for long, as it is while the log is slow. The outcomes of new timed ids would otherwise be
     * early, which costs every request in flight a mismatch, and every write of the next seconds a read.
     */
    void skipToClock() {
        if (hasTimestamp) {
            long nowMicros = clock.readMicros();
            lastTimestamp = nowMicros - lastTimestamp > MAX_LAG_MICROS ? nowMicros : lastTimestamp;
        }
    }

    /** Returns the next timestamp. Until {@link #endConsecutiveTimestamps} the further ones follow it without a gap, also across entries. */
    long startConsecutiveTimestamps() {
        lastTimestamp = hasTimestamp ? lastTimestamp : Math.max(lastTimestamp, clock.readMicros() - 1);
        isConsecutive = true;
        return lastTimestamp + 1;
    }

    void endConsecutiveTimestamps() {
        isConsecutive = false;
    }

    long getLastTimestamp() {
        return lastTimestamp;
    }

    long getSizeBytes() {
        return sectionBytes + control.getLength();
    }

    boolean isEmpty() {
        return replies.isEmpty();
    }

    void addReply(CompletableFuture<SequencerResponse> recipient, SequencerResponse response) {
        replies.add(new Batch.Reply(recipient, response));
    }

    void addControl(ControlRecord record) {
        LogFormat.writeControlRecord(control, record);
    }

    /** Adds records that take about {@code sizeBytes}. */
    void addPart(Batch.Part part, long sizeBytes) {
        parts.add(part);
        sectionBytes += sizeBytes;
    }

    /** Returns the batch, and starts the next one. */
    Batch build() {
        if (!hasTimestamp) {
            takeTimestamp();
        }
        LogEntry header = new LogEntry(previousTimestamp, lastTimestamp, Bytes.wrap(control.toByteArray()), List.of());
        Batch batch = new Batch(header, parts, sectionBytes, sectionWriter, replies);
        control.reset();
        parts = new ArrayList<>(parts.size());
        replies = new ArrayList<>(replies.size());
        previousTimestamp = lastTimestamp;
        hasTimestamp = false;
        sectionBytes = 0;
        return batch;
    }
}
