package dev.tidemark.worker.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.VerifyException;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Cursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryApplierTest {
    private static final int PARTITION_COUNT = 4;
    private static final int BYTES_PER_THREAD = 200;

    private final TestLog log = new TestLog(PARTITION_COUNT);
    private final List<PartitionReplica> replicas = new ArrayList<>();
    private BackgroundPools pools;

    @BeforeEach
    void openReplicas(@TempDir Path directory) throws IOException {
        pools = new BackgroundPools(4, 256 << 20, new MemoryPool(16 << 20), new TestVolume(directory));
        for (int index = 0; index < 2 * PARTITION_COUNT; index++) {
            replicas.add(PartitionReplica.open(index % PARTITION_COUNT, directory.resolve("replica-" + index), pools));
        }
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(TestSchema.CATEGORY)));
    }

    @AfterEach
    void closeReplicas() {
        replicas.forEach(PartitionReplica::close);
        pools.close();
    }

    /** Unless {@code hasThreads}, the pool never runs a task. One replica starts ahead of the others. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false"})
    void groupsLeaveTheSameVersionsAsSingleEntries(long seed, boolean hasThreads) {
        Random random = new Random(seed);
        List<PartitionReplica> grouped = replicas.subList(0, PARTITION_COUNT);
        long firstId = 0;
        long endId = 0;
        for (int count = 0; count < 200; count++) {
            int rowCount = random.nextInt(random.nextInt(10) == 0 ? 100 : 8);
            if (random.nextInt(3) == 0 && firstId + rowCount <= endId) {
                log.addChanges(TestSchema.ITEMS_ID, TestSchema.createDeletions(firstId, firstId + rowCount));
                firstId += rowCount;
            } else {
                log.addChanges(TestSchema.ITEMS_ID, TestSchema.createInsertions(endId, endId + rowCount));
                endId += rowCount;
            }
            if (random.nextInt(15) == 0) {
                log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(0));
            } else {
                log.appendEntry();
            }
            if (count == 50) {
                log.applyTo(grouped.getLast());
            }
        }
        Executor pool = hasThreads ? pools.getApplyPool() : _ -> {};
        EntryApplier applier = new EntryApplier(_ -> {}, pool, BYTES_PER_THREAD);
        int groupCount = 0;
        for (long frontier = 0; frontier < log.getLastTimestamp(); groupCount++) {
            List<LogEntry> group = applier.selectGroup(log.listEntriesAfter(frontier), PARTITION_COUNT);
            applier.applyGroup(group, grouped);
            long groupEnd = group.getLast().lastTimestamp();
            assertThat(grouped).allMatch(replica -> replica.getAppliedTimestamp() >= groupEnd);
            frontier = groupEnd;
        }
        assertThat(groupCount).isBetween(20, 120);

        log.applyTo(replicas.subList(PARTITION_COUNT, replicas.size()));
        for (long timestamp = 1; timestamp <= log.getLastTimestamp(); timestamp++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                assertThat(listKeys(replicas.get(partition), timestamp))
                        .isEqualTo(listKeys(replicas.get(PARTITION_COUNT + partition), timestamp));
            }
        }
    }

    @Test
    void failureOnAnyThreadReachesTheCaller() {
        log.addChanges(TestSchema.ITEMS_ID, TestSchema.createInsertions(0, 100));
        long skippedTimestamp = log.getLastTimestamp();
        log.appendEntry();
        EntryApplier applier = new EntryApplier(_ -> {}, pools.getApplyPool(), BYTES_PER_THREAD);
        assertThatThrownBy(() -> applier.applyGroup(log.listEntriesAfter(skippedTimestamp), replicas))
                .hasRootCauseInstanceOf(VerifyException.class);
    }

    /** Returns the keys of the rows and of the index. */
    private static List<Bytes> listKeys(PartitionReplica replica, long timestamp) {
        List<Bytes> keys = new ArrayList<>();
        replica.resolveTable(TestSchema.ITEMS_ID).getDeltaTargets().forEach(target -> {
            Cursor cursor = target.getKeyspace().openSnapshot(timestamp).openCursor();
            for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
                if (!cursor.isTombstone()) {
                    keys.add(Bytes.wrap(cursor.copyKey()));
                }
            }
        });
        return keys;
    }
}
