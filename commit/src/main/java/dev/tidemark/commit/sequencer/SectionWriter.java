package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Lays out the records of one log entry after another by partition. It reuses its buffers. One thread at a time uses it. */
final class SectionWriter {
    private static final int INITIAL_SECTION_BYTES = 1024;
    private static final int NO_TABLE = Integer.MAX_VALUE;

    private final ChangeMerger merger = new ChangeMerger();
    private final WrittenKeys writtenKeys = new WrittenKeys();
    private final ByteWriter header = new ByteWriter(32);
    private final List<ByteWriter> sections = new ArrayList<>();

    /** By partition, the changes of a table whose record has not been started yet. All are 0 between calls. */
    private int[] changeCounts = new int[0];

    void addReference(long stageId, ChunkReference reference) {
        LogFormat.writePartitionRecord(
                getSection(reference.partition()),
                new PartitionRecord.ReferencedChunk(stageId, reference.tableId(), reference.rows()));
    }

    void addChunk(long stageId, ChunkData chunk) {
        LogFormat.writePartitionRecord(
                getSection(chunk.partition()), new PartitionRecord.Chunk(stageId, chunk.tableId(), chunk.updates()));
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

    void addOutcome(long timestamp, int tableId, RowChange insertion, int partitionCount) {
        ByteWriter section = getSection(Topology.getPartition(insertion.key(), partitionCount));
        prepareHeader(tableId, timestamp);
        LogFormat.startChanges(section, header, 1);
        EncodedChange.write(section, insertion);
    }

    /** Returns the sections that have records, and starts those of the next entry. */
    List<LogEntry.Section> takeSections() {
        List<LogEntry.Section> entrySections = new ArrayList<>();
        for (int partition = 0; partition < sections.size(); partition++) {
            ByteWriter section = sections.get(partition);
            if (section.getLength() > 0) {
                entrySections.add(new LogEntry.Section(partition, Bytes.wrap(section.toByteArray())));
                section.reset();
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
                if (changeCounts[partition] > 0) {
                    LogFormat.startChanges(section, header, changeCounts[partition]);
                    changeCounts[partition] = 0;
                }
                changes.copyChange(section);
                writtenKeys.addKey(tableId, changes.getKeyHash());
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
}
