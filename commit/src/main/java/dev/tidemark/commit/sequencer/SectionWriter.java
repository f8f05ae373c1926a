package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.SystemTables;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** Lays out the records of one log entry after another by partition. It reuses its buffers. One thread at a time uses it. */
final class SectionWriter {
    private static final int INITIAL_SECTION_BYTES = 1024;
    private static final int NO_TABLE = Integer.MAX_VALUE;

    private final ChangeMerger merger = new ChangeMerger();
    private final WrittenKeys writtenKeys = new WrittenKeys();
    private final List<Section> sections = new ArrayList<>();

    /** By partition, the changes of a table whose record has not been started yet. All are 0 between calls. */
    private int[] changeCounts = new int[0];

    /** The records of one partition in the current entry. */
    private static final class Section {
        final ByteWriter bytes = new ByteWriter(INITIAL_SECTION_BYTES);
        long lastTimestamp;

        void startChanges(int tableId, long timestamp, int changeCount) {
            LogFormat.startChanges(bytes, tableId, timestamp - lastTimestamp, changeCount);
            lastTimestamp = timestamp;
        }

        Bytes takeBytes() {
            Bytes taken = Bytes.wrap(bytes.toByteArray());
            bytes.reset();
            lastTimestamp = 0;
            return taken;
        }
    }

    void addReference(long stageId, ChunkReference reference) {
        LogFormat.writePartitionRecord(
                getSection(reference.partition()).bytes,
                new PartitionRecord.ReferencedChunk(stageId, reference.tableId(), reference.rows()));
    }

    void addChunk(long stageId, ChunkData chunk) {
        LogFormat.writePartitionRecord(
                getSection(chunk.partition()).bytes,
                new PartitionRecord.Chunk(stageId, chunk.tableId(), chunk.updates()));
    }

    /** Adds the net changes of the statements of one transaction, as one record per table and partition. */
    void addEffects(long timestamp, List<EncodedEffect> effects, int partitionCount) {
        ChangeCursor changes = merger.merge(effects);
        if (changeCounts.length < partitionCount) {
            changeCounts = new int[partitionCount];
        }
        for (int tableId = findLowestTableId(changes); tableId != NO_TABLE; ) {
            tableId = addTableChanges(timestamp, tableId, changes, partitionCount);
        }
    }

    /** Returns the changes of the keys that several statements of the last {@link #addEffects} may have changed, in order. */
    List<TableChanges> getRepeatedChanges() {
        return merger.getRepeatedChanges();
    }

    void addStatementChanges(long timestamp, List<StatementChange> changes, int partitionCount) {
        if (!changes.isEmpty()) {
            Section section =
                    getSection(Topology.getPartitionOfHash(HashCommon.mix(Long.hashCode(timestamp)), partitionCount));
            section.startChanges(SystemTables.STATEMENT_CHANGES.id(), timestamp, changes.size());
            for (int index = 0; index < changes.size(); index++) {
                EncodedChange.write(section.bytes, changes.get(index).createInsertion(index));
            }
        }
    }

    void addOutcome(long timestamp, int tableId, RowChange insertion, int partitionCount) {
        Section section = getSection(Topology.getPartition(insertion.key(), partitionCount));
        section.startChanges(tableId, timestamp, 1);
        EncodedChange.write(section.bytes, insertion);
    }

    /** Returns the sections that have records, and starts those of the next entry. */
    List<LogEntry.Section> takeSections() {
        List<LogEntry.Section> entrySections = new ArrayList<>();
        for (int partition = 0; partition < sections.size(); partition++) {
            Section section = sections.get(partition);
            if (section.bytes.getLength() > 0) {
                entrySections.add(new LogEntry.Section(partition, section.takeBytes()));
            }
        }
        return entrySections;
    }

    /** Returns the keys of the effects since the previous call, for the entry that ends at {@code timestamp}. */
    List<RecentWrites.TableWrite> takeWrites(long timestamp) {
        return writtenKeys.takeWrites(timestamp);
    }

    /** Adds the changes of {@code tableId}, and returns the next higher id of a table in {@code changes}, or {@link #NO_TABLE}. */
    private int addTableChanges(long timestamp, int tableId, ChangeCursor changes, int partitionCount) {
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
                Section section = getSection(partition);
                if (changeCounts[partition] > 0) {
                    section.startChanges(tableId, timestamp, changeCounts[partition]);
                    changeCounts[partition] = 0;
                }
                changes.copyChange(section.bytes);
                writtenKeys.addKey(tableId, changes.getKeyHash());
            }
        }
        return nextTableId;
    }

    private static int findLowestTableId(ChangeCursor changes) {
        int tableId = NO_TABLE;
        for (changes.rewind(); changes.advance(); ) {
            tableId = Math.min(tableId, changes.getTableId());
        }
        return tableId;
    }

    private Section getSection(int partition) {
        while (sections.size() <= partition) {
            sections.add(new Section());
        }
        return sections.get(partition);
    }
}
