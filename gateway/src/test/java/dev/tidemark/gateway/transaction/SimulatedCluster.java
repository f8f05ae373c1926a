package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ChunkEncoder;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.SequenceProtocol;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.sequencer.AppliedState;
import dev.tidemark.commit.sequencer.Batch;
import dev.tidemark.commit.sequencer.Sequencer;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.commit.sequencer.SequencerOptions;
import dev.tidemark.commit.sequencer.Submission;
import dev.tidemark.commit.sequencer.WriteRing;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.TransportException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * The real sequencer over a simulated log, workers and network. While faults are on, messages are delayed, lost or
 * delivered after their sender has given up, leaders change with entries in flight, and the wall clock freezes and jumps.
 */
final class SimulatedCluster implements Transport, LeaderCaller, SequencerClock {
    private static final int PARTITION_COUNT = 3;
    private static final long NETWORK_DELAY_NANOS = 300_000;

    /** A request whose call has timed out can arrive this late, and start or renew a lease. */
    static final long MAX_REQUEST_DELAY_NANOS = 30 * 30 * NETWORK_DELAY_NANOS;

    private static final long REPLICATION_DELAY_NANOS = 1_500_000;
    private static final int WRITE_RING_CAPACITY = 16;
    private static final long RUN_DELAY_NANOS = 1_500_000;
    private static final long TICK_NANOS = 2_000_000;

    private final SimulatedPlatform platform;
    private final SequencerOptions options;
    private final List<Submission> queuedSubmissions = new ArrayList<>();
    private final SimulatedStore store = new SimulatedStore(PARTITION_COUNT);
    private final SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());
    private final Queue<Batch> batchesInFlight = new ArrayDeque<>();
    private AppliedState applied;
    private Sequencer sequencer;
    private WriteRing writes = new WriteRing(WRITE_RING_CAPACITY);
    private final SimulatedSequences sequences;
    private ReservationInvariant reservationInvariant;
    private double faultProbability;
    private long workerDelayNanos;
    private LongFunction<CompletableFuture<?>> lostResponseAction;
    private final Set<Bytes> leasedKeys = new HashSet<>();
    private long wallOffsetMicros = 1_000_000_000;
    private long tickCount;
    private boolean wallClockFrozen;
    private long logDigest;
    private double shortPageProbability = 0.1;
    private Predicate<WorkerProtocol.PrepareStage> hasWrongChecksum = _ -> false;
    private Consumer<Object> callListener = _ -> {};
    private Consumer<CommitRequest> commitListener = _ -> {};
    private boolean declinesRanges;
    private int encodedPageCount;
    private int outcomeReadCount;
    private int refillCount;
    private int unpreparedChunkCount;
    private int readCount;
    private int workerCallCount;
    private int changeKeyCount;
    private int laggingReadCount;

    SimulatedCluster(SimulatedPlatform platform, long maxTailBytes) {
        this(platform, new SequencerOptions(maxTailBytes, 1));
    }

    SimulatedCluster(SimulatedPlatform platform, SequencerOptions options) {
        this.platform = platform;
        this.options = options;
        Map<Integer, Topology.Node> nodes = new TreeMap<>();
        List.of(1, 2)
                .forEach(id -> nodes.put(
                        id, new Topology.Node(id, new NodeAddress("worker", id), Set.of(Topology.Role.WORKER))));
        applied = new AppliedState(ClusterState.INITIAL.apply(new ControlRecord.TopologyChanged(
                new Topology(1, nodes, Collections.nCopies(PARTITION_COUNT, List.of(1, 2))))));
        sequencer = applied.createSequencer(0, new Sequencer.Resources(options, this::runShards), this, metrics);
        sequences = new SimulatedSequences(platform, this::submit, this);
        reservationInvariant = new ReservationInvariant(platform, store);
        tick();
    }

    /** Returns a cluster whose sequencer, for every third seed, has 2 to 4 shards with short runs that often end early. */
    static SimulatedCluster createWithRandomShards(SimulatedPlatform platform, long maxTailBytes) {
        return platform.drawChance(1.0 / 3)
                ? createSharded(platform, maxTailBytes)
                : new SimulatedCluster(platform, maxTailBytes);
    }

    static SimulatedCluster createSharded(SimulatedPlatform platform, long maxTailBytes) {
        SplittableRandom random = platform.getRandom();
        int shardCount = random.nextInt(2, 5);
        long maxRunSteps = random.nextInt(4) == 0 ? 0 : Sequencer.FOLD_SLICE_STEPS;
        return new SimulatedCluster(platform, new SequencerOptions(maxTailBytes, shardCount, 1, maxRunSteps));
    }

    void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    /** Returns the keys of all leases so far. */
    Set<Bytes> getLeasedKeys() {
        return leasedKeys;
    }

    /** Makes every later call to a worker take {@code delayNanos} longer. */
    void setWorkerDelayNanos(long delayNanos) {
        workerDelayNanos = delayNanos;
    }

    /** Makes the workers answer like ones without an index, so that every large DELETE is staged as rows. */
    void declineRanges() {
        declinesRanges = true;
    }

    void reportWrongChecksums(Predicate<WorkerProtocol.PrepareStage> selector) {
        hasWrongChecksum = selector;
    }

    void setCommitListener(Consumer<CommitRequest> listener) {
        commitListener = listener;
    }

    /** {@code listener} receives the request of each call to the sequencer or to a worker. */
    void setCallListener(Consumer<Object> listener) {
        callListener = listener;
    }

    /** Loses the response to the next commit request, which must commit, after {@code action} has run with its timestamp. */
    void loseNextResponse(LongFunction<CompletableFuture<?>> action) {
        lostResponseAction = action;
    }

    void setShortPageProbability(double probability) {
        shortPageProbability = probability;
    }

    /** Returns the number of pages on which workers have evaluated a write. */
    int getEncodedPageCount() {
        return encodedPageCount;
    }

    /** Returns the number of chunks that were appended since workers were last asked to sort all chunks of a stage. */
    int getUnpreparedChunkCount() {
        return unpreparedChunkCount;
    }

    int getWorkerCallCount() {
        return workerCallCount;
    }

    int getReadCount() {
        return readCount;
    }

    /** Returns the number of keys in all requests for changes. */
    int getChangeKeyCount() {
        return changeKeyCount;
    }

    /** Returns the number of pages that were read before the timestamp of their request. */
    int getLaggingReadCount() {
        return laggingReadCount;
    }

    int getOutcomeReadCount() {
        return outcomeReadCount;
    }

    /** Returns the number of commit requests that refilled the head of a queue. */
    int getRefillCount() {
        return refillCount;
    }

    SimulatedSequences getSequences() {
        return sequences;
    }

    SimulatedStore getStore() {
        return store;
    }

    ClusterState getState() {
        return applied.getState();
    }

    SequencerMetrics getMetrics() {
        return metrics;
    }

    /** Returns a hash of all committed entries. */
    long getLogDigest() {
        return logDigest;
    }

    @Override
    public long getWallMicros() {
        return wallOffsetMicros + (wallClockFrozen ? 0 : getMonotonicMicros());
    }

    @Override
    public long getMonotonicMicros() {
        return platform.getNanos() / 1000;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        if (request instanceof SequenceProtocol.Request) {
            // The sessions of a gateway share this call, and any of them or the event loop may start it.
            return startDelivery(
                    endpoint, request, message -> sequences.serveCall(endpoint, (SequenceProtocol.Request) message));
        }
        return deliver(endpoint, request, message -> switch (message) {
            case SequencerRequest submission -> submit(submission);
            case SequencerProtocol.StateRequest state ->
                CompletableFuture.completedFuture(new SequencerProtocol.StateResponse(
                        getState().lastTimestamp(),
                        getState().catalog(),
                        getState().topology(),
                        getState().getOutcomeHorizon(),
                        state.writes() == null
                                ? null
                                : writes.listWrites(state.writes(), getState().lastTimestamp())));
            default -> throw new AssertionError(message);
        });
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        if (request instanceof WorkerProtocol.PrepareStage preparation && hasWrongChecksum.test(preparation)) {
            return CompletableFuture.failedFuture(new SqlException(SqlState.DATA_CORRUPTED, "wrong checksum"));
        }
        if (request instanceof WorkerProtocol.ReadRequest read
                && !getState().catalog().tables().containsKey(read.spec().tableId())) {
            return CompletableFuture.failedFuture(new SqlException(SqlState.UNDEFINED_TABLE, "the table was dropped"));
        }
        if (workerDelayNanos > 0) {
            platform.sleep(workerDelayNanos, new Cancellation());
        }
        return deliver(endpoint, request, message -> CompletableFuture.completedFuture(serveWorkerCall(message)));
    }

    @Override
    public NodeAddress getLocalAddress() {
        return new NodeAddress("gateway", 0);
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        throw new AssertionError("a coordinator serves no calls");
    }

    private Object serveWorkerCall(Object message) {
        workerCallCount++;
        boolean isRecovering = drawFault();
        if (message instanceof LookUpProtocol.LookUpBatch batch) {
            int pageSize = isRecovering ? 0 : drawPageSize();
            return new LookUpProtocol.LookUpResults(
                    store.getLastTimestamp(),
                    batch.lookUps().stream()
                            .map(lookUp -> isRecovering
                                    ? LookUpProtocol.LookUpResult.DECLINED
                                    : SimulatedLookUps.serveLookUp(
                                            lookUp, getState().catalog(), read -> readPage(read, pageSize)))
                            .toList());
        }
        return isRecovering ? new WorkerProtocol.Unavailable("recovering") : serveWorkerRequest(message);
    }

    private int drawPageSize() {
        return platform.drawChance(shortPageProbability) ? 2 : 100;
    }

    private WorkerProtocol.Rows readPage(WorkerProtocol.ReadRequest read, int pageSize) {
        assertThat(read.timestamp()).as("read timestamp").isLessThanOrEqualTo(store.getLastTimestamp());
        outcomeReadCount += read.spec().tableId() == SystemTables.EXPIRING_OUTCOMES.id() ? 1 : 0;
        return store.read(read.withLag(chooseLagMicros(read)), pageSize);
    }

    private WorkerProtocol.Rows serveWorkerRequest(Object message) {
        if (message instanceof WorkerProtocol.ReadRequest read) {
            if (read.afterTimestamp() != null && read.spec().condition() instanceof KeyCondition.Equal equal) {
                changeKeyCount += equal.keys().size();
            }
            WorkerProtocol.Rows page = readPage(read, drawPageSize());
            if (read.write() == null) {
                return page;
            }
            encodedPageCount++;
            return page.withChanges(ChunkEncoder.encodePage(
                    page.updates(), store.locateRows(read, page), read.write(), PARTITION_COUNT, () -> false));
        }
        if (message instanceof WorkerProtocol.FindChangedTables search) {
            return store.findChangedTables(search);
        }
        if (message instanceof WorkerProtocol.CountRange count) {
            return declinesRanges
                    ? new RangeCount(count.cursor().partition(), RangeCount.DECLINED, null).toPage(List.of(), 0)
                    : store.countRange(count, 7);
        }
        if (message instanceof WorkerProtocol.PrepareStage preparation) {
            unpreparedChunkCount = preparation.includesPartialBatches() ? 0 : unpreparedChunkCount;
            return new WorkerProtocol.Rows(List.of(), List.of(), List.of(), 0);
        }
        return store.validate((WorkerProtocol.ValidateStage) message);
    }

    /** Most workers lag as far as the request permits. */
    private long chooseLagMicros(WorkerProtocol.ReadRequest read) {
        readCount++;
        long lagMicros = readCount % 4 == 0 ? read.maxLagMicros() / 2 : read.maxLagMicros();
        laggingReadCount += lagMicros > 0 ? 1 : 0;
        return lagMicros;
    }

    /** Suspends the caller until the call has ended. */
    private <Q, R> CompletableFuture<R> deliver(
            Endpoint<Q, R> endpoint, Q request, Function<Object, CompletableFuture<?>> handler) {
        return platform.suspendUntil(startDelivery(endpoint, request, handler));
    }

    /** Passes both messages through their codecs. */
    @SuppressWarnings("unchecked")
    private <Q, R> CompletableFuture<R> startDelivery(
            Endpoint<Q, R> endpoint, Q request, Function<Object, CompletableFuture<?>> handler) {
        callListener.accept(request);
        CompletableFuture<R> result = new CompletableFuture<>();
        Q message = endpoint.requestCodec().decode(endpoint.requestCodec().encode(request));
        long delayNanos = platform.drawDelayNanos(NETWORK_DELAY_NANOS);
        if (drawFault()) {
            platform.schedule(delayNanos, () -> result.completeExceptionally(new TransportException("timeout", true)));
            delayNanos = platform.drawDelayNanos(30 * NETWORK_DELAY_NANOS);
        }
        platform.schedule(
                delayNanos,
                () -> handler.apply(message)
                        .whenComplete((response, failure) ->
                                platform.schedule(platform.drawDelayNanos(NETWORK_DELAY_NANOS), () -> {
                                    if (failure != null || drawFault()) {
                                        result.completeExceptionally(
                                                failure != null
                                                        ? failure
                                                        : new TransportException("connection lost", true));
                                    } else {
                                        result.complete(endpoint.responseCodec()
                                                .decode(endpoint.responseCodec().encode((R) response)));
                                    }
                                })));
        return result;
    }

    private CompletableFuture<SequencerResponse> submit(SequencerRequest request) {
        unpreparedChunkCount += request instanceof SequencerRequest.AppendChunk ? 1 : 0;
        Submission submission = new Submission(request, new CompletableFuture<>(), options.shardCount());
        queuedSubmissions.add(submission);
        if (options.shardCount() == 1) {
            orderSubmissions();
        } else if (queuedSubmissions.size() == 1) {
            platform.schedule(platform.drawDelayNanos(RUN_DELAY_NANOS), this::orderSubmissions);
        }
        if (request instanceof CommitRequest
                && lostResponseAction instanceof LongFunction<CompletableFuture<?>> action) {
            lostResponseAction = null;
            return submission
                    .getRecipient()
                    .thenComposeAsync(
                            response -> action.apply(((SequencerResponse.Committed) response).lastTimestamp()),
                            platform::runInBackground)
                    .thenApply(_ -> new SequencerResponse.Indeterminate());
        }
        return submission.getRecipient();
    }

    private void orderSubmissions() {
        List<Submission> submissions = new ArrayList<>(queuedSubmissions);
        queuedSubmissions.clear();
        sequencer.groupShardable(submissions);
        submissions.forEach(submission -> observeRequest(submission.getRequest(), submission.getRecipient()));
        sequencer.submitRequests(submissions);
        appendBatches();
    }

    /** An earlier shard runs past the request that a later one declines. */
    private void runShards(List<? extends Runnable> tasks) {
        List<Runnable> shuffled = new ArrayList<>(tasks);
        Collections.shuffle(shuffled, platform.getRandom());
        shuffled.forEach(Runnable::run);
    }

    private void observeRequest(SequencerRequest request, CompletableFuture<SequencerResponse> recipient) {
        if (request instanceof CommitRequest commit
                && commit.reads().head() instanceof QueueHead head
                && head.refill() != null) {
            refillCount++;
        }
        if (request instanceof CommitRequest commit) {
            commitListener.accept(commit);
            reservationInvariant.observeRequest(commit, sequencer.getLastTimestamp(), recipient);
        }
        if (request instanceof SequencerRequest.LeaseRows lease) {
            lease.keysByTableId().values().forEach(leasedKeys::addAll);
        }
    }

    private void tick() {
        if (drawFault()) {
            changeLeader();
        }
        if (drawFault()) {
            wallClockFrozen = platform.drawChance(0.3);
            wallOffsetMicros += platform.getRandom().nextLong(-1_000_000, 1_000_000);
        }
        // After an empty slice, the folds of the next tick wait in the queue.
        sequencer.resumeCommits(++tickCount % 3 == 0 ? 0 : Sequencer.FOLD_SLICE_STEPS);
        appendBatches();
        platform.schedule(TICK_NANOS, this::tick);
    }

    private void appendBatches() {
        while (batchesInFlight.size() < 2) {
            Batch batch = sequencer.pollBatch();
            if (batch == null) {
                return;
            }
            writes.addBatch(batch);
            batchesInFlight.add(batch);
            Sequencer proposer = sequencer;
            platform.schedule(platform.drawDelayNanos(REPLICATION_DELAY_NANOS), () -> {
                if (proposer == sequencer) {
                    Batch oldest = batchesInFlight.remove();
                    commit(oldest.assembleEntry());
                    oldest.completeRequests(new AppendResult.Committed());
                    appendBatches();
                }
            });
        }
    }

    /** The next leader has a prefix of the entries in flight, and their clients cannot tell which. */
    void changeLeader() {
        sequences.changeLeader();
        int survivingCount = platform.getRandom().nextInt(batchesInFlight.size() + 1);
        for (Batch batch = batchesInFlight.poll(); batch != null; batch = batchesInFlight.poll()) {
            if (survivingCount-- > 0) {
                commit(batch.assembleEntry());
            }
            batch.completeRequests(new AppendResult.Indeterminate());
        }
        sequencer
                .abandonRequests()
                .forEach(recipient -> recipient.completeExceptionally(new TransportException("not the leader", false)));
        writes = new WriteRing(WRITE_RING_CAPACITY);
        applied = AppliedState.decode(applied.encode());
        sequencer = applied.createSequencer(0, new Sequencer.Resources(options, this::runShards), this, metrics);
        reservationInvariant = new ReservationInvariant(platform, store);
    }

    private void commit(LogEntry entry) {
        store.apply(entry);
        applied.applyEntry(entry.lastTimestamp(), entry.control());
        if (entry.control().getLength() > 0) {
            // Any replica may load this state from its snapshot, and lead.
            AppliedState.decode(applied.encode())
                    .createSequencer(0, Sequencer.Resources.createSerial(0), this, metrics);
        }
        logDigest = 31 * logDigest + entry.sections().hashCode();
    }

    private boolean drawFault() {
        return platform.drawChance(faultProbability);
    }
}
