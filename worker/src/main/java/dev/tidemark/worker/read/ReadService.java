package dev.tidemark.worker.read;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpBatch;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResults;
import dev.tidemark.commit.protocol.RowBlock;
import dev.tidemark.commit.protocol.StorageProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.FailStop;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.transport.ResponseBudget;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.BulkThreads;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.read.PageScheduler.Kind;
import dev.tidemark.worker.store.BulkThrottle;
import dev.tidemark.worker.store.Throttle;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules reads. A first page starts on the thread that received or released it, so a small read needs no hand-off. If
 * that short slice is not enough it moves to the pool of look-ups, or to the {@link PageScheduler}, so that neither delays the other.
 */
public final class ReadService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadService.class);
    private static final long INLINE_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(150);
    private static final long PAGE_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_INLINE_KEY_COUNT = 256;
    private static final int MAX_INLINE_VISIT_COUNT = 512;

    /** More keys belong to a large statement, whose pages must not queue with those of small ones. */
    private static final int MAX_LOOK_UP_KEY_COUNT = 1024;

    /** With this many small reads between two calls of {@link #sampleLoad}, bulk work yields to them. */
    private static final int MIN_FOREGROUND_READ_COUNT = 20;

    /** Pages that are not yet sent may take the worker's memory divided by this. */
    private static final int RESPONSE_MEMORY_DIVISOR = 8;

    private static final Duration UNSENT_RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    private final ReplicaLookup replicas;
    private final MemoryPool statementMemory;
    private final FrontierWaiters waiters;
    private final PageFaultMonitor pageFaults;
    private final ExecutorService lookUpPool;
    private final PageScheduler scheduler;
    /** The validation of a whole stage is not divided into pages, so it would block the scheduler's threads. */
    private final ExecutorService validationPool;

    private final LongAdder smallReadCount = new LongAdder();
    private final ResponseBudget<WorkerProtocol.ReadResponse> responseBudget;
    private final Counter readCounter;
    private final Counter scannedRowCounter;
    private final Counter refusalCounter;

    public ReadService(
            ReplicaLookup replicas,
            FrontierWaiters waiters,
            int processorCount,
            long memoryBytes,
            MemoryPool statementMemory,
            Throttle scanThrottle,
            Throttle writeThrottle,
            MeterRegistry meters) {
        this(
                replicas,
                waiters,
                processorCount,
                memoryBytes,
                statementMemory,
                scanThrottle,
                writeThrottle,
                meters,
                PageFaultMonitor::readProcessFaultCount);
    }

    ReadService(
            ReplicaLookup replicas,
            FrontierWaiters waiters,
            int processorCount,
            long memoryBytes,
            MemoryPool statementMemory,
            Throttle scanThrottle,
            Throttle writeThrottle,
            MeterRegistry meters,
            LongSupplier faultCounter) {
        int threadCount = BackgroundPools.limitThreadCount(processorCount, memoryBytes);
        this.responseBudget = new ResponseBudget<>(
                memoryBytes / RESPONSE_MEMORY_DIVISOR, UNSENT_RESPONSE_TIMEOUT, ReadService::estimateHeapBytes);
        this.pageFaults = new PageFaultMonitor(faultCounter);
        this.replicas = replicas;
        this.statementMemory = statementMemory;
        this.waiters = waiters;
        this.lookUpPool = PageScheduler.createPool(
                Thread.ofPlatform().name("worker-look-up-", 0).daemon().factory(), Math.max(2, threadCount));
        this.scheduler = new PageScheduler(
                Math.max(2, threadCount), scanThrottle, writeThrottle, BulkThrottle::readThreadCpuNanos);
        this.validationPool =
                PageScheduler.createPool(BulkThreads.createFactory("worker-validation-"), Math.max(2, threadCount));
        this.readCounter = meters.counter("tidemark.worker.reads");
        this.scannedRowCounter = meters.counter("tidemark.worker.rows.scanned");
        this.refusalCounter = meters.counter("tidemark.worker.reads.refused");
        FunctionCounter.builder("tidemark.worker.page.faults", faultCounter, LongSupplier::getAsLong)
                .register(meters);
    }

    /** Returns the budget in which the transport must count the responses of {@link #read}. */
    public ResponseBudget<WorkerProtocol.ReadResponse> getResponseBudget() {
        return responseBudget;
    }

    /** Handles {@link WorkerProtocol#READ} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> read(WorkerProtocol.ReadRequest request) {
        long lagMicros = Math.clamp(request.timestamp() - waiters.getFrontier(), 0, request.maxLagMicros());
        if (lagMicros == 0) {
            return readAtTimestamp(request);
        }
        // The caller holds the history only from its own timestamp on.
        return readAtTimestamp(request.withLag(lagMicros))
                .thenApply(response ->
                        response instanceof WorkerProtocol.HistoryDiscarded(long since) && since <= request.timestamp()
                                ? new WorkerProtocol.Unavailable("the history starts at " + since)
                                : response);
    }

    /** Handles {@link WorkerProtocol#READ_BLOCK} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> readBlock(WorkerProtocol.ReadRequest request) {
        return read(request)
                .thenApply(response -> response instanceof WorkerProtocol.Rows rows
                        ? new WorkerProtocol.Rows(
                                RowBlock.packPage(rows.updates()), List.of(), rows.unfinished(), rows.scannedRowCount())
                        : response);
    }

    private CompletableFuture<WorkerProtocol.ReadResponse> readAtTimestamp(WorkerProtocol.ReadRequest request) {
        CompletableFuture<WorkerProtocol.ReadResponse> response = new CompletableFuture<>();
        runGuarded(response, () -> {
            request.partitions().forEach(cursor -> checkServing(cursor.partition()));
            runWhenApplied(request.timestamp(), response, () -> startRead(request, response));
        });
        return response;
    }

    /** Handles {@link LookUpProtocol#LOOK_UP} without blocking. */
    public CompletableFuture<LookUpResults> lookUp(LookUpBatch batch) {
        long minTimestamp = 0;
        for (LookUp lookUp : batch.lookUps()) {
            minTimestamp = Math.max(minTimestamp, lookUp.getMinTimestamp());
        }
        CompletableFuture<LookUpResults> response = new CompletableFuture<>();
        List<LookUpResult> results = new ArrayList<>(batch.lookUps().size());
        int maxVisitCount = pageFaults.isDiskAccessLikely() ? 0 : MAX_INLINE_VISIT_COUNT;
        waiters.runWhenApplied(
                minTimestamp,
                () -> answerLookUps(batch, results, maxVisitCount, response),
                _ -> completeLookUps(batch, results, response));
        return response;
    }

    /** Continues after {@code results}, and moves to a pool after {@code maxVisitCount} entries. */
    private void answerLookUps(
            LookUpBatch batch,
            List<LookUpResult> results,
            int maxVisitCount,
            CompletableFuture<LookUpResults> response) {
        long frontier = waiters.getFrontier();
        try {
            for (int visitCount = 0; results.size() < batch.lookUps().size(); ) {
                if (visitCount >= maxVisitCount) {
                    lookUpPool.execute(() -> answerLookUps(batch, results, Integer.MAX_VALUE, response));
                    return;
                }
                LookUpReader reader = new LookUpReader(batch.lookUps().get(results.size()), frontier);
                results.add(reader.readResult(replicas));
                visitCount += reader.getVisitCount();
            }
        } catch (InternalError e) {
            FailStop.halt("a read found an unreadable file", e);
        } catch (RuntimeException | StackOverflowError e) {
            // The caller repeats the read as a request, which reports the failure if it recurs.
            LOGGER.debug("a look-up failed", e);
        }
        completeLookUps(batch, results, response);
    }

    /** Declines the look-ups of {@code batch} that follow {@code results}. */
    private void completeLookUps(
            LookUpBatch batch, List<LookUpResult> results, CompletableFuture<LookUpResults> response) {
        int readCount = 0;
        long scannedRowCount = 0;
        for (LookUpResult result : results) {
            readCount += result.isDeclined() ? 0 : 1;
            scannedRowCount += Math.max(0, result.scannedRowCount());
        }
        while (results.size() < batch.lookUps().size()) {
            results.add(LookUpResult.DECLINED);
        }
        smallReadCount.add(readCount);
        readCounter.increment(readCount);
        scannedRowCounter.increment(scannedRowCount);
        response.complete(new LookUpResults(waiters.getFrontier(), results));
    }

    /** Handles {@link StorageProtocol#GET_REPORT} without blocking. */
    public CompletableFuture<StorageProtocol.Report> reportStorage() {
        return CompletableFuture.supplyAsync(() -> StorageReporter.createReport(replicas), lookUpPool);
    }

    /** Handles {@link WorkerProtocol#VALIDATE_STAGE} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> validateStage(WorkerProtocol.ValidateStage request) {
        CompletableFuture<WorkerProtocol.ReadResponse> response = new CompletableFuture<>();
        long newestTimestamp = Math.max(request.timestamp(), request.chunkTimestamp());
        Runnable validation = () -> response.complete(ReplicaAccess.read(
                replicas,
                request.partition(),
                request.timestamp(),
                newestTimestamp,
                replica -> StageValidator.validateStage(replica, request)));
        // A repeated validation is short, and may run while other commits are deferred.
        Executor pool = request.afterTimestamp() == 0 ? validationPool : lookUpPool;
        runGuarded(response, () -> {
            checkServing(request.partition());
            runWhenApplied(
                    newestTimestamp, response, () -> enqueueRequest(pool, Cancellation::new, response, validation));
        });
        return response;
    }

    /** Handles {@link WorkerProtocol#FIND_CHANGED_TABLES} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> findChangedTables(WorkerProtocol.FindChangedTables request) {
        CompletableFuture<WorkerProtocol.ReadResponse> response = new CompletableFuture<>();
        Runnable search = () -> completeRead(ChangedTableFinder.findChangedTables(replicas, request), response);
        runGuarded(response, () -> {
            request.partitions().forEach(this::checkServing);
            runWhenApplied(
                    request.timestamp(),
                    response,
                    () -> enqueueRequest(lookUpPool, Cancellation::new, response, search));
        });
        return response;
    }

    /** Handles {@link WorkerProtocol#COUNT_RANGE} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> countRange(WorkerProtocol.CountRange request) {
        CompletableFuture<WorkerProtocol.ReadResponse> response = new CompletableFuture<>();
        int partition = request.cursor().partition();
        Runnable count = () -> completeRead(
                ReplicaAccess.read(
                        replicas,
                        partition,
                        request.timestamp(),
                        request.timestamp(),
                        replica -> RangeCounter.countPage(replica, request, RangeCounter.PAGE_ENTRY_COUNT)),
                response);
        runGuarded(response, () -> {
            checkServing(partition);
            runWhenApplied(
                    request.timestamp(),
                    response,
                    () -> enqueueRequest(
                            scheduler.getExecutor(Kind.WRITE_SCAN, request.timestamp()),
                            Cancellation::new,
                            response,
                            count));
        });
        return response;
    }

    /** Handles {@link WorkerProtocol#READ_CHANGES} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> readChanges(WorkerProtocol.ReadChanges request) {
        CompletableFuture<WorkerProtocol.ReadResponse> response = new CompletableFuture<>();
        Runnable read =
                () -> completeRead(new ChangePageReader(request, PAGE_SLICE_NANOS).readPage(replicas), response);
        runGuarded(response, () -> {
            checkServing(request.cursor().partition());
            // The consumer paces the pages of changes, but nothing paces a count.
            Executor pool =
                    scheduler.getExecutor(request.maxPageBytes() == 0 ? Kind.SCAN : Kind.PRIORITY, request.timestamp());
            runWhenApplied(
                    request.timestamp(), response, () -> enqueueRequest(pool, Cancellation::new, response, read));
        });
        return response;
    }

    /** Handles {@link WorkerProtocol#PREPARE_STAGE} without blocking. */
    public CompletableFuture<WorkerProtocol.ReadResponse> prepareStage(WorkerProtocol.PrepareStage request) {
        CompletableFuture<WorkerProtocol.ReadResponse> response = new CompletableFuture<>();
        Runnable preparation = () -> CompletableFuture.allOf(listPreparedReplicas(request).stream()
                        .map(replica -> replica.prepareStage(request.stageId(), request.includesPartialBatches()))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        response.complete(new WorkerProtocol.Rows(List.of(), List.of(), List.of(), 0));
                    } else if (failure.getCause() instanceof SqlException error) {
                        response.completeExceptionally(error);
                    } else {
                        refuseRequest(response, new WorkerProtocol.Unavailable("a replica has stopped or is corrupt"));
                    }
                });
        runWhenApplied(
                request.chunkTimestamp(),
                response,
                () -> enqueueRequest(
                        scheduler.getExecutor(Kind.PRIORITY, request.chunkTimestamp()),
                        Cancellation::new,
                        response,
                        preparation));
        return response;
    }

    private List<PartitionReplica> listPreparedReplicas(WorkerProtocol.PrepareStage request) {
        if (request.partition() != null) {
            long timestamp = request.chunkTimestamp();
            PartitionReplica prepared =
                    ReplicaAccess.read(replicas, request.partition(), timestamp, timestamp, replica -> replica);
            return List.of(prepared);
        }
        return IntStream.range(0, replicas.getPartitionCount())
                .mapToObj(replicas::findServingReplica)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Moves all reads to the pools while data is not cached. One thread calls it about ten times per second.
     *
     * @return whether small reads are frequent
     */
    public boolean sampleLoad() {
        long readCount = smallReadCount.sumThenReset();
        pageFaults.takeSample(readCount);
        return readCount >= MIN_FOREGROUND_READ_COUNT;
    }

    @Override
    public void close() {
        lookUpPool.close();
        scheduler.close();
        validationPool.close();
    }

    private void startRead(
            WorkerProtocol.ReadRequest request, CompletableFuture<WorkerProtocol.ReadResponse> response) {
        ReadExecution execution = new ReadExecution(replicas, request);
        if (request.write() != null) {
            enqueueScan(request, execution, response);
            return;
        }
        boolean isFirstPage = isFirstPage(request);
        int keyCount = KeyCondition.countKeys(request.spec().condition());
        boolean startsInline = isFirstPage && keyCount <= MAX_INLINE_KEY_COUNT && !pageFaults.isDiskAccessLikely();
        boolean mayContinue;
        try {
            if (startsInline && execution.runInlineSlice(INLINE_SLICE_NANOS)) {
                smallReadCount.increment();
                completeOrRepeatRead(request, execution, response);
                return;
            }
            mayContinue = !startsInline || execution.mayContinueInPool();
        } catch (WorkBudget.ExhaustedException _) {
            mayContinue = false;
        }
        ReadExecution queued = mayContinue ? execution : new ReadExecution(replicas, request);
        if (isFirstPage && isLookUp(request, keyCount)) {
            smallReadCount.increment();
            enqueueRequest(lookUpPool, startReadTimeout(), response, () -> {
                queued.runTimeSlice(PAGE_SLICE_NANOS);
                completeOrRepeatRead(request, queued, response);
            });
        } else {
            enqueueScan(request, queued, response);
        }
    }

    /** Gateways read the changes of each transaction for the results that small statements share. */
    private static boolean isLookUp(WorkerProtocol.ReadRequest request, int keyCount) {
        return keyCount > 0
                ? keyCount <= MAX_LOOK_UP_KEY_COUNT
                : request.withTimestamps() || ReadPathSelector.findStoredAccumulation(request.spec()) != null;
    }

    /** Only the scheduler's threads wait for memory, so that large pages never delay small ones. */
    private void completeOrRepeatRead(
            WorkerProtocol.ReadRequest request,
            ReadExecution execution,
            CompletableFuture<WorkerProtocol.ReadResponse> response) {
        WorkerProtocol.Rows rows = execution.buildResponse();
        if (responseBudget.allowsResponse(rows)) {
            completeRead(rows, response);
        } else {
            enqueueScan(request, new ReadExecution(replicas, request), response);
        }
    }

    private void enqueueScan(
            WorkerProtocol.ReadRequest request,
            ReadExecution execution,
            CompletableFuture<WorkerProtocol.ReadResponse> response) {
        enqueueRequest(selectPageExecutor(request), startReadTimeout(), response, () -> {
            try {
                responseBudget.awaitCapacity();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw ReadRefusal.createUnavailable("the worker is stopping");
            }
            execution.runTimeSlice(PAGE_SLICE_NANOS);
            completeRead(execution.buildResponse(), response);
        });
    }

    /** A catch-up reads changes, and looks up the rows that join them. Without writes, many queries have the same timestamp. */
    private Executor selectPageExecutor(WorkerProtocol.ReadRequest request) {
        KeyCondition condition = request.spec().condition();
        boolean isWrite = request.write() != null;
        if (request.afterTimestamp() != null || (!isWrite && KeyCondition.countKeys(condition) > 0)) {
            return scheduler.getExecutor(Kind.PRIORITY, request.timestamp());
        }
        long scanHash =
                Objects.hash(request.spec().tableId(), condition instanceof KeyCondition.Range ? condition : null);
        return scheduler.getExecutor(
                isFirstPage(request) ? Kind.PRIORITY : isWrite ? Kind.WRITE_SCAN : Kind.SCAN,
                request.timestamp() ^ (scanHash << Integer.SIZE));
    }

    private static boolean isFirstPage(WorkerProtocol.ReadRequest request) {
        return Iterables.all(request.partitions(), cursor -> cursor.token().getLength() == 0);
    }

    /** Returns the cancellation of a page, which takes effect once its caller has stopped waiting. */
    private static Supplier<Cancellation> startReadTimeout() {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(WorkerProtocol.READ_TIMEOUT_MILLIS);
        return () -> {
            Cancellation cancellation = new Cancellation();
            if (System.nanoTime() - deadlineNanos > 0) {
                cancellation.cancel(SqlError.of(SqlState.INSUFFICIENT_RESOURCES, "the read timed out on this worker"));
            }
            return cancellation;
        };
    }

    /** Under overload, a request that has waited long is refused, because its caller has already tried elsewhere. */
    private void enqueueRequest(
            Executor pool,
            Supplier<Cancellation> cancellation,
            CompletableFuture<WorkerProtocol.ReadResponse> response,
            Runnable step) {
        long deadlineNanos = System.nanoTime() + QUEUE_TIMEOUT_NANOS;
        pool.execute(() -> {
            if (System.nanoTime() - deadlineNanos > 0) {
                refuseRequest(
                        response, new WorkerProtocol.Unavailable("the read timed out in the queue of this worker"));
            } else {
                try (MemoryContext values = statementMemory.openContext(cancellation, 0)) {
                    runGuarded(response, () -> values.run(step));
                }
            }
        });
    }

    private static long estimateHeapBytes(WorkerProtocol.ReadResponse response) {
        if (!(response instanceof WorkerProtocol.Rows rows)) {
            return 0;
        }
        long byteCount = UpdateBatch.estimateHeapBytes(rows.updates());
        if (rows.changes() != null) {
            byteCount += rows.changes().chunks().stream()
                    .mapToLong(chunk -> chunk.updates().getLength())
                    .sum();
            byteCount += rows.changes().returningRows().stream()
                    .mapToLong(Row::estimateHeapBytes)
                    .sum();
        }
        return byteCount;
    }

    private void completeRead(WorkerProtocol.Rows rows, CompletableFuture<WorkerProtocol.ReadResponse> response) {
        readCounter.increment();
        scannedRowCounter.increment(rows.scannedRowCount());
        response.complete(rows);
    }

    private void checkServing(int partition) {
        if (replicas.findServingReplica(partition) == null) {
            throw ReplicaAccess.createNotServing(partition);
        }
    }

    private void runWhenApplied(
            long timestamp, CompletableFuture<WorkerProtocol.ReadResponse> response, Runnable step) {
        waiters.runWhenApplied(
                timestamp,
                () -> runGuarded(response, step),
                reason -> refuseRequest(response, new WorkerProtocol.Unavailable(reason)));
    }

    /** Runs one step of a request, and turns its failure into the response, because the thread may be the apply thread. */
    private void runGuarded(CompletableFuture<WorkerProtocol.ReadResponse> response, Runnable step) {
        try {
            step.run();
        } catch (ReadRefusal refusal) {
            refuseRequest(response, refusal.getResponse());
        } catch (RejectedExecutionException _) {
            refuseRequest(response, new WorkerProtocol.Unavailable("the read queue is full or the worker is stopping"));
        } catch (SqlException e) {
            if (e.getState() == SqlState.INSUFFICIENT_RESOURCES) {
                refuseRequest(
                        response, new WorkerProtocol.Unavailable(e.getError().message()));
            } else {
                response.completeExceptionally(e);
            }
        } catch (InternalError e) {
            FailStop.halt("a read found an unreadable file", e);
        } catch (RuntimeException | StackOverflowError e) {
            if (Throwables.getRootCause(e) instanceof CancellationException) {
                refuseRequest(response, new WorkerProtocol.Unavailable("a replica has stopped or is corrupt"));
                return;
            }
            SqlError error = SqlError.fromFailure(e);
            if (error.state() == SqlState.INTERNAL_ERROR) {
                LOGGER.error("internal error in a read", e);
            }
            response.completeExceptionally(error.toException());
        }
    }

    private void refuseRequest(
            CompletableFuture<WorkerProtocol.ReadResponse> response, WorkerProtocol.ReadResponse refusal) {
        refusalCounter.increment();
        response.complete(refusal);
    }
}
