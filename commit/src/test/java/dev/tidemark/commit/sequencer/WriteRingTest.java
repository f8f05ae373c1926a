package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.commit.protocol.RecentWrites.TableWrite;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each entry ends at the timestamp after that of its predecessor. */
class WriteRingTest {
    private static final int TABLE_ID = 7;

    private final WriteRing ring = new WriteRing(8);
    private long lastTimestamp;

    @Test
    void listsTheRequestedTablesUpToTheCommittedTimestamp() {
        IntStream.range(0, 5).forEach(_ -> addEntry(2, null));
        RecentWrites writes = listWrites(2, 4);
        assertThat(writes.since()).isEqualTo(2);
        assertThat(writes.writes()).extracting(TableWrite::timestamp).containsExactly(4L, 3L);
        assertThat(writes.writes()).extracting(TableWrite::getKeyCount).containsOnly(2);

        assertThat(ring.listWrites(new RecentWrites.Request(3, List.of(TABLE_ID), List.of()), 4)
                        .writes())
                .containsExactly(new TableWrite(TABLE_ID, 4, null));
        assertThat(ring.listWrites(new RecentWrites.Request(3, List.of(TABLE_ID + 1), List.of()), 4)
                        .writes())
                .isEmpty();
    }

    @Test
    void knowsNothingOfTheFirstEntryOrOfOverwrittenOnes() {
        IntStream.range(0, 3).forEach(_ -> addEntry(1, null));
        assertThat(listWrites(0, 3).since()).isEqualTo(1);
        IntStream.range(0, 17).forEach(_ -> addEntry(1, null));
        assertThat(listWrites(0, 20).since()).isEqualTo(12);
        assertThat(listWrites(0, 5).since()).isEqualTo(5);
    }

    @Test
    void endsAtAnEntryThatCommitsAStage() {
        addEntry(1, null);
        addEntry(1, new ControlRecord.StageCommitted(1));
        addEntry(1, new ControlRecord.ChunkAppended(2, 0));
        assertThat(listWrites(0, 3).since()).isEqualTo(2);
    }

    @Test
    void boundsTheKeysOfATableAndOfAResponse() {
        IntStream.range(0, 5).forEach(_ -> addEntry(WrittenKeys.MAX_TABLE_KEY_COUNT, null));
        addEntry(WrittenKeys.MAX_TABLE_KEY_COUNT + 1, null);
        RecentWrites writes = listWrites(0, 6);
        assertThat(writes.since()).isEqualTo(3);
        assertThat(writes.writes().getFirst().keyHashes()).isNull();
        assertThat(writes.writes().getLast().getKeyHash(300)).isEqualTo(300);
    }

    private RecentWrites listWrites(long afterTimestamp, long timestamp) {
        return ring.listWrites(
                new RecentWrites.Request(afterTimestamp, List.of(TABLE_ID), List.of(TABLE_ID)), timestamp);
    }

    private void addEntry(int keyCount, ControlRecord record) {
        ByteWriter control = new ByteWriter(16);
        if (record != null) {
            LogFormat.writeControlRecord(control, record);
        }
        WrittenKeys keys = new WrittenKeys();
        IntStream.range(0, keyCount).forEach(hash -> keys.addKey(TABLE_ID, hash));
        lastTimestamp++;
        ring.addEntry(
                new LogEntry(lastTimestamp - 1, lastTimestamp, Bytes.wrap(control.toByteArray()), List.of()),
                keys.takeWrites(lastTimestamp));
    }
}
