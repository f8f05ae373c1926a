package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the bytes that merges read, and the layers that they leave, for different patterns of writes. */
class CompactionPolicyTest {
    private static final int FLUSH_COUNT = 100;
    private static final int WRITES_PER_FLUSH = 2_000;
    private static final int RETAINED_FLUSH_COUNT = 6;

    private RunDirectory directory;

    /** {@code amplification} is the size of all merge inputs divided by that of all flushes. */
    private record Cost(double amplification, int maxLayerCount) {}

    @BeforeEach
    void openDirectory(@TempDir Path path) throws IOException {
        directory = new RunDirectory(path, Set.of(), () -> 256 << 20);
    }

    @AfterEach
    void closeDirectory() {
        directory.close();
    }

    @Test
    void ascendingKeysAreRewrittenLessOftenThanScatteredOnes() {
        Cost scattered = measureCost(write -> write * 7_919 % 1_000_003, RETAINED_FLUSH_COUNT);
        // Concurrent writers make consecutive layers overlap a little.
        Cost ascending = measureCost(write -> write + write % 3 * 30, RETAINED_FLUSH_COUNT);

        assertThat(ascending.amplification()).isLessThan(0.8 * scattered.amplification());
        assertThat(ascending.maxLayerCount()).isLessThan(15);
    }

    @Test
    void retainedVersionsOfFewKeysAreNotRewritten() {
        Cost cost = measureCost(write -> write % 100, RETAINED_FLUSH_COUNT);

        assertThat(cost.amplification()).isLessThan(0.2);
        assertThat(cost.maxLayerCount()).isLessThanOrEqualTo(10);
    }

    @Test
    void versionsThatNeverExpireAreMergedBeforeLayersAccumulate() {
        assertThat(measureCost(write -> write % 100, FLUSH_COUNT).maxLayerCount())
                .isLessThanOrEqualTo(11);
    }

    @Test
    void retainedSumsOfFrequentCheckpointsAreNotRewritten() {
        ValueKind sums = new ValueKind.Additive(1);

        assertThat(measureCost(sums, write -> write % 100, 20).amplification()).isLessThan(0.2);
        assertThat(measureCost(sums, write -> write % 100, FLUSH_COUNT).maxLayerCount())
                .isLessThanOrEqualTo(35);
    }

    private Cost measureCost(LongUnaryOperator keyOfWrite, int retainedFlushCount) {
        return measureCost(ValueKind.REPLACING, keyOfWrite, retainedFlushCount);
    }

    private Cost measureCost(ValueKind kind, LongUnaryOperator keyOfWrite, int retainedFlushCount) {
        byte[] value = Row.of("x".repeat(35), 1L).getEncoded();
        Keyspace keyspace = new Keyspace(
                directory, new KeyspaceOptions(kind, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS), List.of(), 0);
        long timestamp = 0;
        long flushedBytes = 0;
        long mergedBytes = 0;
        int maxLayerCount = 0;
        for (int flush = 0; flush < FLUSH_COUNT; flush++) {
            for (int write = 0; write < WRITES_PER_FLUSH; write++) {
                timestamp++;
                keyspace.put(KeyCodec.encode(keyOfWrite.applyAsLong(timestamp)).getArray(), timestamp, value);
            }
            Horizon horizon = new Horizon(Math.max(0, timestamp - (long) retainedFlushCount * WRITES_PER_FLUSH), 0, 0);
            flushedBytes += keyspace.flushMemtable(
                            (Memtable) keyspace.sealMemtable().getFirst(), horizon)
                    .getByteCount();
            while (keyspace.planCompaction(horizon) instanceof Keyspace.Compaction merge) {
                mergedBytes += merge.inputBytes();
                merge.run();
            }
            assertThat(keyspace.getBacklogLevel()).isZero();
            maxLayerCount = Math.max(maxLayerCount, keyspace.getLayers().size() - 1);
        }
        return new Cost((double) mergedBytes / flushedBytes, maxLayerCount);
    }
}
