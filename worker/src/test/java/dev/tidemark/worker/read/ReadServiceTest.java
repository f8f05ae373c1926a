package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpBatch;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResults;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.BulkThrottle;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks which reads leave the thread that received them. */
class ReadServiceTest {
    private static final int ROW_COUNT = 5_000;
    private static final Bytes KEY = KeyCodec.encode(42L);

    private final TestLog log = new TestLog(1);
    private final AtomicLong faultCount = new AtomicLong();
    private final FrontierWaiters waiters = new FrontierWaiters();
    private TestReplica replica;
    private ReadService reads;
    private volatile Thread lastReader;

    @BeforeEach
    void loadItems() throws IOException {
        replica = new TestReplica() {
            @Override
            public PartitionReplica findServingReplica(int partition) {
                lastReader = Thread.currentThread();
                return getReplica();
            }
        };
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(TestSchema.AMOUNT)));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        waiters.setFrontier(log.appendEntry());
        log.applyTo(replica.getReplica());
        reads = new ReadService(
                replica,
                waiters,
                1,
                64 << 20,
                new MemoryPool(256 << 20),
                new BulkThrottle(1, 1, System.nanoTime()),
                new BulkThrottle(1, 1, System.nanoTime()),
                new SimpleMeterRegistry(),
                faultCount::get);
    }

    @AfterEach
    void closeReplica() throws IOException {
        reads.close();
        replica.close();
    }

    @Test
    void lookUpsMoveToPoolWhilePageFaultsAreFrequent() {
        var condition = new KeyCondition.Equal(List.of(TestSchema.ID), Set.of(KEY));
        faultCount.addAndGet(1);
        reads.sampleLoad();
        assertThat(isReadInline(condition)).isTrue();

        faultCount.addAndGet(100);
        reads.sampleLoad();
        reads.sampleLoad();
        assertThat(isReadInline(condition)).isFalse();

        for (int count = 0; count < 100; count++) {
            reads.sampleLoad();
        }
        assertThat(isReadInline(condition)).isTrue();
    }

    @Test
    void lookUpsStayInlineWhileFewOfThemFault() {
        var condition = new KeyCondition.Equal(List.of(TestSchema.ID), Set.of(KEY));
        for (int count = 0; count < 1_000; count++) {
            isReadInline(condition);
        }
        faultCount.addAndGet(10);
        reads.sampleLoad();

        // A cold read can exceed its slice.
        assertThat(IntStream.range(0, 100).anyMatch(_ -> isReadInline(condition)))
                .isTrue();
    }

    @Test
    void lookUpsInThePoolCountAsForegroundLoad() {
        var condition = new KeyCondition.Equal(List.of(TestSchema.ID), Set.of(KEY));
        faultCount.addAndGet(100);
        assertThat(reads.sampleLoad()).isFalse();
        for (int count = 0; count < 100; count++) {
            assertThat(isReadInline(condition)).isFalse();
        }
        assertThat(reads.sampleLoad()).isTrue();
    }

    @Test
    void longKeyListIsNeitherALookUpNorForegroundLoad() {
        Set<Bytes> keys = LongStream.range(0, 2_000)
                .mapToObj(id -> KeyCodec.encode(-id - 1))
                .collect(Collectors.toSet());
        var request = new WorkerProtocol.ReadRequest(
                ReadSpec.of(ITEMS_ID, new KeyCondition.Equal(List.of(TestSchema.ID), keys)),
                List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY)),
                null,
                log.getLastTimestamp(),
                false,
                0);
        for (int count = 0; count < 50; count++) {
            assertThat(reads.read(request).join()).isInstanceOf(WorkerProtocol.Rows.class);
        }

        assertThat(lastReader.getName()).startsWith("worker-page-");
        assertThat(reads.sampleLoad()).isFalse();
    }

    @Test
    void longScanDemotesNeitherItsFirstPagesNorOtherScansAtItsTimestamp() {
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(ROW_COUNT, ROW_COUNT + 20_000));
        waiters.setFrontier(log.appendEntry());
        log.applyTo(replica.getReplica());
        var range = new KeyCondition.Range(List.of(TestSchema.ID), KEY, KeyCodec.encode(Long.MAX_VALUE));
        List<WorkerProtocol.PartitionCursor> first = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        List<WorkerProtocol.PartitionCursor> second = readPage(range, first).unfinished();
        assertThat(second).isNotEmpty();
        do {
            readPage(range, second);
        } while (!lastReader.getName().startsWith("worker-scan-"));

        readPage(range, first);
        assertThat(lastReader.getName()).doesNotStartWith("worker-scan-");
        readPage(KeyCondition.ALL, second);
        assertThat(lastReader.getName()).startsWith("worker-page-");
    }

    @Test
    void onlyTheScanThatSortsTheMemtableMovesToPool() {
        var condition = new KeyCondition.Range(List.of(TestSchema.ID), KEY, KeyCodec.getPrefixEnd(KEY));

        assertThat(isReadInline(condition)).isFalse();
        assertThat(isReadInline(condition)).isTrue();
    }

    @Test
    void readsAtTheFrontierOnlyIfTheRequestPermitsThatLag() {
        ReadSpec spec = ReadSpec.of(ITEMS_ID, new KeyCondition.Equal(List.of(TestSchema.ID), Set.of(KEY)));
        var cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        long timestamp = log.getLastTimestamp() + 10;
        assertThat(reads.read(new WorkerProtocol.ReadRequest(spec, cursors, null, timestamp, false, 0, null, 9)))
                .isNotDone();
        var rows = (WorkerProtocol.Rows)
                reads.read(new WorkerProtocol.ReadRequest(spec, cursors, null, timestamp, false, 0, null, 15))
                        .join();
        assertThat(rows.updates()).containsExactly(new Update(TestSchema.createItem(42), 1));
    }

    @Test
    void batchWaitsForTheLatestTimestampThatAnyOfItsLookUpsNeeds() {
        long frontier = log.getLastTimestamp();
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(42, 43));
        long deletionTimestamp = log.appendEntry();
        CompletableFuture<LookUpResults> response = reads.lookUp(new LookUpBatch(List.of(
                createLookUp(frontier, 0), createLookUp(deletionTimestamp + 10, 10), createLookUp(frontier, 0))));
        assertThat(response).isNotDone();

        log.applyTo(replica.getReplica());
        waiters.setFrontier(deletionTimestamp);
        List<Row> rows = List.of(TestSchema.createItem(42));
        assertThat(response.join().results()).map(LookUpResult::rows).containsExactly(rows, List.of(), rows);
        assertThat(response.join().results()).noneMatch(LookUpResult::isDeclined);
    }

    @Test
    void batchMovesToPoolWhilePageFaultsAreFrequent() {
        LookUpBatch batch = new LookUpBatch(List.of(createLookUp(log.getLastTimestamp(), 0)));
        reads.lookUp(batch).join();
        assertThat(lastReader).isSameAs(Thread.currentThread());

        faultCount.addAndGet(100);
        reads.sampleLoad();
        assertThat(reads.lookUp(batch).join().results().getFirst().rows()).containsExactly(TestSchema.createItem(42));
        assertThat(lastReader).isNotSameAs(Thread.currentThread());
    }

    private static LookUp createLookUp(long timestamp, long maxLagMicros) {
        return new LookUp(
                ITEMS_ID,
                ITEMS_ID,
                1,
                KEY,
                LookUp.encodePartitions(List.of(0)),
                timestamp,
                maxLagMicros,
                TestSchema.ITEM_COLUMNS.size());
    }

    private WorkerProtocol.Rows readPage(KeyCondition condition, List<WorkerProtocol.PartitionCursor> cursors) {
        var request = new WorkerProtocol.ReadRequest(
                ReadSpec.of(ITEMS_ID, condition), cursors, null, log.getLastTimestamp(), false, 0);
        return (WorkerProtocol.Rows) reads.read(request).join();
    }

    private boolean isReadInline(KeyCondition condition) {
        var cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        var request = new WorkerProtocol.ReadRequest(
                ReadSpec.of(ITEMS_ID, condition), cursors, null, log.getLastTimestamp(), false, 0);
        var rows = (WorkerProtocol.Rows) reads.read(request).join();
        assertThat(rows.updates()).containsExactly(new Update(TestSchema.createItem(42), 1));
        return lastReader == Thread.currentThread();
    }
}
