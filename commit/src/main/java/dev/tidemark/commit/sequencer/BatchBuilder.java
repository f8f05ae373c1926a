package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Assigns timestamps, and lays out the next log entry by partition. */
final class BatchBuilder {
    private static final int INITIAL_SECTION_BYTES = 1024;

    private final TimestampClock clock;
    private final ByteWriter control = new ByteWriter(64);
    private final List<ByteWriter> sections = new ArrayList<>();
    private List<Batch.Reply> replies = new ArrayList<>();
    private long previousTimestamp;
    private long lastTimestamp;
    private boolean hasTimestamp;
    private long sectionBytes;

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
        addRecord(chunk.partition(), new PartitionRecord.Chunk(stageId, chunk.tableId(), chunk.updates()));
    }

    void addChanges(long timestamp, TableChanges table, int partitionCount) {
        List<RowChange> changes = table.changes();
        if (changes.size() == 1) {
            addRecord(
                    Topology.getPartition(changes.getFirst().key(), partitionCount),
                    new PartitionRecord.Changes(table.tableId(), timestamp, changes));
            return;
        }
        Map<Integer, List<RowChange>> changesByPartition = new HashMap<>();
        for (RowChange change : changes) {
            changesByPartition
                    .computeIfAbsent(Topology.getPartition(change.key(), partitionCount), _ -> new ArrayList<>())
                    .add(change);
        }
        changesByPartition.forEach((partition, partitionChanges) ->
                addRecord(partition, new PartitionRecord.Changes(table.tableId(), timestamp, partitionChanges)));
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

    private void addRecord(int partition, PartitionRecord record) {
        while (sections.size() <= partition) {
            sections.add(new ByteWriter(INITIAL_SECTION_BYTES));
        }
        ByteWriter section = sections.get(partition);
        sectionBytes -= section.getLength();
        LogFormat.writePartitionRecord(section, record);
        sectionBytes += section.getLength();
    }

    private static Bytes takeBytes(ByteWriter writer) {
        Bytes bytes = Bytes.wrap(writer.toByteArray());
        writer.reset();
        return bytes;
    }
}
