package dev.tidemark.worker;

import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.RowReference;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.sequencer.Batch;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.partition.PartitionReplica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A log in memory, which tests append to and truncate. Any thread may use it. */
public final class TestLog implements LogFeed {
    private final int partitionCount;
    private final List<LogEntry> entries = new ArrayList<>();
    private final Map<Integer, ByteWriter> sections = new TreeMap<>();
    private final ByteWriter control = new ByteWriter(64);
    private long lastTimestamp;
    private long nextTimestamp = 1;
    private long truncatedTimestamp;
    private volatile long overrideTimestamp;
    private volatile long lastOverrideTerm;
    private volatile boolean isSilent;

    public TestLog(int partitionCount) {
        this(partitionCount, true);
    }

    /** Unless {@code isUpgraded}, the log starts like one of release 0.3.0. */
    public TestLog(int partitionCount, boolean isUpgraded) {
        this.partitionCount = partitionCount;
        if (isUpgraded) {
            LogFormat.writeControlRecord(
                    control, new ControlRecord.DataUpgraded(ControlRecord.DataUpgraded.UNIQUE_KEYS_VERIFIED));
        }
    }

    public synchronized long getLastTimestamp() {
        return lastTimestamp;
    }

    /** Returns the timestamp of the transaction that is being written. */
    public synchronized long getNextTimestamp() {
        return nextTimestamp;
    }

    /** Starts another transaction in the same entry. */
    public synchronized void advanceTimestamp() {
        nextTimestamp++;
    }

    public synchronized void addChanges(int tableId, List<RowChange> changes) {
        changes.stream()
                .collect(Collectors.groupingBy(change -> Topology.getPartition(change.key(), partitionCount)))
                .forEach((partition, group) ->
                        addRecord(partition, new PartitionRecord.Changes(tableId, nextTimestamp, group)));
    }

    public synchronized void addChunk(long stageId, TableDefinition table, List<Update> updates) {
        Map<Integer, ByteWriter> chunks = new HashMap<>();
        for (Update update : updates) {
            int partition = Topology.getPartition(table.encodePrimaryKey(update.row()), partitionCount);
            LogFormat.writeUpdate(
                    chunks.computeIfAbsent(partition, _ -> new ByteWriter(64)), update.row(), update.diff());
        }
        chunks.forEach((partition, chunk) ->
                addRecord(partition, new PartitionRecord.Chunk(stageId, table.id(), Bytes.wrap(chunk.toByteArray()))));
    }

    /** Adds what a worker has computed from one page. */
    public synchronized void addEncodedChanges(long stageId, EncodedChanges changes) {
        changes.chunks()
                .forEach(chunk -> addRecord(
                        chunk.partition(), new PartitionRecord.Chunk(stageId, chunk.tableId(), chunk.updates())));
        if (changes.reference() instanceof ChunkReference(int partition, int tableId, RowReference rows)) {
            addRecord(partition, new PartitionRecord.ReferencedChunk(stageId, tableId, rows));
        }
    }

    /** Appends an entry with the records that were added and {@code controlRecords}, and returns its last timestamp. */
    public synchronized long appendEntry(ControlRecord... controlRecords) {
        Arrays.stream(controlRecords).forEach(record -> LogFormat.writeControlRecord(control, record));
        List<LogEntry.Section> encoded = new ArrayList<>();
        sections.forEach(
                (partition, data) -> encoded.add(new LogEntry.Section(partition, Bytes.wrap(data.toByteArray()))));
        entries.add(new LogEntry(lastTimestamp, nextTimestamp, Bytes.wrap(control.toByteArray()), encoded));
        sections.clear();
        control.reset();
        lastTimestamp = nextTimestamp++;
        notifyAll();
        return lastTimestamp;
    }

    /** Appends the first entry after an override. */
    public synchronized void appendOverride(long overrideTerm) {
        overrideTimestamp = lastTimestamp;
        lastOverrideTerm = overrideTerm;
        appendEntry(new ControlRecord.RetentionAdvanced(
                0, 0, 0, 0, new LostRange(lastTimestamp, nextTimestamp, overrideTerm)));
    }

    /** While the log is silent, its cursors deliver nothing, as without a leader. */
    public void setSilent(boolean newIsSilent) {
        isSilent = newIsSilent;
    }

    /** Discards the entries that end at or before {@code timestamp}. */
    public synchronized void truncate(long timestamp) {
        truncatedTimestamp = timestamp;
        entries.removeIf(entry -> entry.lastTimestamp() <= timestamp);
    }

    public synchronized List<LogEntry> listEntriesAfter(long timestamp) {
        int start = entries.size();
        while (start > 0 && entries.get(start - 1).lastTimestamp() > timestamp) {
            start--;
        }
        return List.copyOf(entries.subList(start, entries.size()));
    }

    /** Applies the entries that {@code replica} lacks, on the calling thread. */
    public void applyTo(PartitionReplica replica) {
        applyTo(List.of(replica));
    }

    /** Applies each entry to all {@code replicas} in turn. They must have applied the same entries. */
    public void applyTo(List<PartitionReplica> replicas) {
        for (LogEntry entry : listEntriesAfter(replicas.getFirst().getAppliedTimestamp())) {
            List<ControlRecord> records = LogFormat.decodeControl(entry.control());
            for (PartitionReplica replica : replicas) {
                replica.startEntry(entry, records);
                replica.finishEntry(entry, records);
            }
        }
    }

    @Override
    public Cursor openCursor(long afterTimestamp, long overrideTerm, Set<Integer> partitions) {
        return new Cursor() {
            private long position = afterTimestamp;

            @Override
            public Batch poll(long timeoutMillis) throws InterruptedException {
                synchronized (TestLog.this) {
                    if (isSilent) {
                        TestLog.this.wait(timeoutMillis);
                        return new Batch.Entries(List.of());
                    }
                    if (position == lastTimestamp) {
                        TestLog.this.wait(timeoutMillis);
                    }
                    if (position < truncatedTimestamp) {
                        return new Batch.Truncated();
                    }
                    List<LogEntry> next = listEntriesAfter(position).stream()
                            .map(entry -> selectSections(entry, partitions))
                            .toList();
                    position = lastTimestamp;
                    return new Batch.Entries(next);
                }
            }

            @Override
            public boolean isStartVerified() {
                return !isSilent;
            }

            @Override
            public long getOverrideTerm() {
                return position > overrideTimestamp ? Math.max(overrideTerm, lastOverrideTerm) : overrideTerm;
            }

            @Override
            public void close() {
                position = Long.MAX_VALUE;
            }
        };
    }

    private static LogEntry selectSections(LogEntry entry, Set<Integer> partitions) {
        List<LogEntry.Section> selected = entry.sections().stream()
                .filter(section -> partitions.contains(section.partition()))
                .toList();
        return new LogEntry(entry.previousTimestamp(), entry.lastTimestamp(), entry.control(), selected);
    }

    private void addRecord(int partition, PartitionRecord record) {
        LogFormat.writePartitionRecord(sections.computeIfAbsent(partition, _ -> new ByteWriter(64)), record);
    }
}
