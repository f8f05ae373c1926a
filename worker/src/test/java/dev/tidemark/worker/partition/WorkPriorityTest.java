package dev.tidemark.worker.partition;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.store.Keyspace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkPriorityTest {
    private static final long ROW_COUNT = 200_000;
    private static final int THREAD_COUNT = 2;
    private static final long STAGE_ID = 9;

    private final TestLog log = new TestLog(1);
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private BackgroundPools pools;
    private PartitionReplica replica;

    @BeforeEach
    void loadItems(@TempDir Path directory) throws IOException {
        pools = new BackgroundPools(THREAD_COUNT, 256 << 20, new MemoryPool(256 << 20), new TestVolume(directory));
        pools.setReplicaCount(1);
        replica = PartitionReplica.open(0, directory.resolve("partition"), pools);
        log.appendEntry(
                TestSchema.createCatalogChange(TestSchema.defineItems(TestSchema.ITEM_COLUMNS, List.of(), List.of())));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        applyEntry();
        replica.writeCheckpoint();
    }

    @AfterEach
    void closeReplica() {
        release.complete(true);
        replica.close();
        pools.close();
    }

    @Test
    void buildPausesOnlyUnderForegroundLoad() {
        pools.setForegroundLoad(true, 0);
        // This leaves the limit used up for an hour.
        AtomicBoolean isUrgent = new AtomicBoolean();
        pools.buildThrottle.pauseAfterSlice(
                System.nanoTime() + TimeUnit.HOURS.toNanos(1), 0, () -> isUrgent.getAndSet(true));
        Thread buildThread = CompletableFuture.supplyAsync(Thread::currentThread, pools.getBuildPool())
                .join();

        applyEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(TestSchema.LABEL)));

        waitUntil(() -> !isBuilding() || LockSupport.getBlocker(buildThread) == pools.buildThrottle);
        assertThat(isBuilding()).isTrue();
        pools.setForegroundLoad(false, 0);
        waitUntil(() -> !isBuilding());
    }

    @Test
    void sumsOfAnExpiryDoNotQueueBehindLargeSorts() {
        createAggregate();
        waitUntil(() -> !isBuilding());
        for (int count = 0; count < THREAD_COUNT; count++) {
            pools.getSortPool(Long.MAX_VALUE).execute(release::join);
        }
        long expiredCount = ROW_COUNT / 4;

        applyEntry(new ControlRecord.RangeStaged(
                STAGE_ID,
                ITEMS_ID,
                new RowRange(List.of(TestSchema.ID), Bytes.EMPTY, KeyCodec.encode(expiredCount)),
                log.getLastTimestamp(),
                new KeyBounds(KeyCodec.encode(0L), KeyCodec.encode(expiredCount - 1)),
                List.of(expiredCount)));

        CompletableFuture<?> preparation = replica.prepareStage(STAGE_ID, true);
        assertThat(preparation).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(StagedRange.PreparedBatches.class);
    }

    private void createAggregate() {
        var aggregate = new TableDefinition.LocalAccumulation(TestSchema.FIRST_FREE_ID, TestSchema.AMOUNT_BY_CATEGORY);
        applyEntry(TestSchema.createCatalogChange(
                TestSchema.defineItems(TestSchema.ITEM_COLUMNS, List.of(), List.of(aggregate))));
    }

    private boolean isBuilding() {
        return replica.getKeyspaces().stream().anyMatch(Keyspace::isBuilding);
    }

    private void applyEntry(ControlRecord... records) {
        log.appendEntry(records);
        log.applyTo(replica);
    }
}
