package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Assigns timestamps, and lays out the next log entry by partition. */
final class BatchBuilder {
    private static final int INITIAL_SECTION_BYTES = 1024;
    private static final int NO_TABLE = Integer.MAX_VALUE;

    private final TimestampClock clock;
    private final ByteWriter control = new ByteWriter(64);
    private final ByteWriter header = new ByteWriter(32);
    private final List<ByteWriter> sections = new ArrayList<>();
    private List<Batch.Reply> replies = new ArrayList<>();
    private long previousTimestamp;
    private long lastTimestamp;
    private boolean hasTimestamp;
    private long sectionBytes;
    /** By partition, the changes of a table whose record has not been started yet. All are 0 between calls. */
    private int[] changeCounts = new int[0];

    /** Continues the chain at {@code previousTimestamp}, with timestamps above {@code usedTimestamp}. */
    BatchBuilder(SequencerClock clock, long previousTimestamp, long usedTimestamp) {
        this.previousTimestamp = previousTimestamp;
        lastTimestamp = Math.max(previousTimestamp, usedTimestamp);
        this.clock = new TimestampClock(clock, lastTimestamp);
    }

    /** Returns a timestamp above all earlier ones, whatever the clock does. Those of one entry are consecutive. */
    long takeTimestamp() {
        lastTimestamp = hasTimestamp ? lastTimestamp + 1 : Math.max(lastTimestamp + 1, clock.readMicros());
        hasTimestamp = true;
        return lastTimestamp;
    }

    long getLastTimestamp() {
        return lastTimestamp;
    }

    long getSectionBytes() {
        return sectionBytes;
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

    void addChunk(long stageId, SequencerRequest.ChunkData chunk) {
        ByteWriter section = getSection(chunk.partition());
        sectionBytes -= section.getLength();
        LogFormat.writePartitionRecord(section, new PartitionRecord.Chunk(stageId, chunk.tableId(), chunk.updates()));
        sectionBytes += section.getLength();
    }

    /** Adds the changes of one transaction, as one record per table and partition. {@code changes} may be at any position. */
    void addChanges(long timestamp, ChangeCursor changes, int partitionCount) {
        if (changeCounts.length < partitionCount) {
            changeCounts = new int[partitionCount];
        }
        for (int tableId = findLowestTableId(changes); tableId != NO_TABLE; ) {
            tableId = addTableChanges(timestamp, tableId, changes, partitionCount);
        }
    }

    void addOutcome(long timestamp, int tableId, RowChange insertion, int partitionCount) {
        ByteWriter section = getSection(Topology.getPartition(insertion.key(), partitionCount));
        sectionBytes -= section.getLength();
        prepareHeader(tableId, timestamp);
        LogFormat.startChanges(section, header, 1);
        EncodedChange.write(section, insertion);
        sectionBytes += section.getLength();
    }

    /** Returns the entry, and starts the next one. */
    Batch build() {
        if (!hasTimestamp) {
            takeTimestamp();
        }
        List<LogEntry.Section> entrySections = new ArrayList<>();
        for (int partition = 0; partition < sections.size(); partition++) {
            if (sections.get(partition).getLength() > 0) {
                entrySections.add(new LogEntry.Section(partition, takeBytes(sections.get(partition))));
            }
        }
        Batch batch =
                new Batch(new LogEntry(previousTimestamp, lastTimestamp, takeBytes(control), entrySections), replies);
        replies = new ArrayList<>();
        previousTimestamp = lastTimestamp;
        hasTimestamp = false;
        sectionBytes = 0;
        return batch;
    }

    /** Adds the changes of {@code tableId}, and returns the next higher id of a table in {@code changes}, or {@link #NO_TABLE}. */
    private int addTableChanges(long timestamp, int tableId, ChangeCursor changes, int partitionCount) {
        prepareHeader(tableId, timestamp);
        int nextTableId = NO_TABLE;
        for (changes.rewind(); changes.advance(); ) {
            if (changes.getTableId() == tableId) {
                changeCounts[Topology.getPartitionOfHash(changes.getKeyHash(), partitionCount)]++;
            } else if (changes.getTableId() > tableId) {
                nextTableId = Math.min(nextTableId, changes.getTableId());
            }
        }
        for (changes.rewind(); changes.advance(); ) {
            if (changes.getTableId() == tableId) {
                int partition = Topology.getPartitionOfHash(changes.getKeyHash(), partitionCount);
                ByteWriter section = getSection(partition);
                sectionBytes -= section.getLength();
                if (changeCounts[partition] > 0) {
                    LogFormat.startChanges(section, header, changeCounts[partition]);
                    changeCounts[partition] = 0;
                }
                changes.copyChange(section);
                sectionBytes += section.getLength();
            }
        }
        return nextTableId;
    }

    private void prepareHeader(int tableId, long timestamp) {
        header.reset();
        LogFormat.writeChangesHeader(header, tableId, timestamp);
    }

    private static int findLowestTableId(ChangeCursor changes) {
        int tableId = NO_TABLE;
        for (changes.rewind(); changes.advance(); ) {
            tableId = Math.min(tableId, changes.getTableId());
        }
        return tableId;
    }

    private ByteWriter getSection(int partition) {
        while (sections.size() <= partition) {
            sections.add(new ByteWriter(INITIAL_SECTION_BYTES));
        }
        return sections.get(partition);
    }

    private static Bytes takeBytes(ByteWriter writer) {
        Bytes bytes = Bytes.wrap(writer.toByteArray());
        writer.reset();
        return bytes;
    }
}
