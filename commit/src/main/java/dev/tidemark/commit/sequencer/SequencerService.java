package dev.tidemark.commit.sequencer;

import com.google.common.base.Verify;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.commit.protocol.SequenceProtocol;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.FailStop;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LogStateMachine;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.ReplicatedLog;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a log replica, and on the leader the thread that runs the {@link Sequencer} and appends its batches.
 * Any thread may call any method.
 */
public final class SequencerService implements LogStateMachine, AutoCloseable {

    private static final int MAX_UNANSWERED_REQUEST_COUNT = 65_536;
    private static final int MAX_REQUESTS_PER_POLL = 64;
    /** While the log is busy, the thread orders about this many requests per wake-up, which costs as much as ordering one. */
    private static final int REQUESTS_PER_WAKE_UP = 8;

    /** Shards need longer runs, and take less time for them. */
    private static final int MAX_SHARDED_REQUESTS_PER_POLL = 512;

    private static final int SHARDED_REQUESTS_PER_WAKE_UP = 128;

    private static final long IDLE_PARK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long RESERVATION_PARK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long NOT_LEADING = -1;

    private final Transport transport;
    private final SequencerOptions options;
    private final @Nullable ShardThreads shardThreads;
    private final SequencerMetrics metrics;
    private final StandbyWarmUp warmUp;
    private final SubmissionQueue submissions = new SubmissionQueue();
    private final AtomicInteger unansweredCount = new AtomicInteger();
    private final Thread thread;
    private final EntryAppender appender;
    private volatile AppliedState applied = new AppliedState(ClusterState.INITIAL);
    private volatile long leadingTerm = NOT_LEADING;
    private volatile @Nullable ReplicatedLog log;
    private volatile @Nullable Epoch epoch;
    private volatile @Nullable SequenceAllocator sequences;
    private volatile DiskLimits diskLimits = DiskLimits.UNLIMITED;
    private volatile boolean closed;

    /** The end of the log that survived an override, or -1. */
    private volatile long overriddenTimestamp = -1;

    /** The highest timestamp that the lost entries are known to have used. */
    private volatile long lostTimestamp;

    /** Completes when this leader may append the first entry after an override. Guarded by this object. */
    private @Nullable CompletableFuture<Long> lostTimestampSearch;

    private final Function<ClusterState, CompletableFuture<Long>> lostTimestampSource;

    /** One sequencer, from its start until leadership ends or one of its entries fails. */
    private record Epoch(long term, Sequencer sequencer, AppendWindow window, AtomicBoolean failed, WriteRing writes) {}

    /** @param lostTimestampSource finds the highest timestamp that any node has seen after the state that survived an override. It must not block or fail. */
    public SequencerService(
            SequencerOptions options,
            Transport transport,
            MeterRegistry registry,
            Function<ClusterState, CompletableFuture<Long>> lostTimestampSource) {
        this.lostTimestampSource = lostTimestampSource;
        this.options = options;
        shardThreads = options.shardCount() == 1 ? null : new ShardThreads(options.shardCount(), registry);
        this.transport = transport;
        metrics = SequencerMetrics.register(registry);
        warmUp = new StandbyWarmUp(options.shardCount(), transport, registry);
        thread = MeteredThreads.createFactory("sequencer", registry).newThread(this::run);
        appender = new EntryAppender(MeteredThreads.createFactory("entry-appender", registry));
        registry.gauge("tidemark.sequencer.queue", unansweredCount);
        TimeGauge.builder(
                        "tidemark.sequencer.tail.span",
                        () -> epoch instanceof Epoch current
                                ? current.sequencer().getTailSpanMicros()
                                : 0,
                        TimeUnit.MICROSECONDS)
                .register(registry);
    }

    /** Starts to serve requests whenever {@code replicatedLog}, whose state machine this is, leads. */
    public void start(ReplicatedLog replicatedLog) {
        log = replicatedLog;
        transport.register(SequencerProtocol.SUBMIT, this::submitRequest);
        transport.register(SequencerProtocol.SUBMIT_FROM_GATEWAY, this::submitGatewayRequest);
        SequencerProtocol.READ_STATE.register(transport, replicatedLog, this::readState);
        SequenceProtocol.ALLOCATE_VALUES.registerAsync(
                transport,
                replicatedLog,
                request -> sequences instanceof SequenceAllocator allocator
                        ? allocator.allocateValues(request)
                        : CompletableFuture.failedFuture(LeaderClient.createNotLeaderError()));
        transport.register(SequencerProtocol.GET_CONTENDED_KEYS, _ -> {
            Epoch current = epoch;
            return current == null
                    ? CompletableFuture.failedFuture(LeaderClient.createNotLeaderError())
                    : CompletableFuture.completedFuture(current.sequencer().getContendedKeys());
        });
        warmUp.start(() -> LockSupport.unpark(thread));
        thread.start();
    }

    /** Returns the state after the last entry that this replica has applied. */
    public ClusterState getState() {
        return applied.getState();
    }

    public boolean isLeading() {
        return leadingTerm != NOT_LEADING;
    }

    /** A follower keeps {@code limits} too, so that a change of leader admits nothing that the last one refused. */
    public void setDiskLimits(DiskLimits limits) {
        diskLimits = limits;
    }

    /** Appends {@code record}. The future fails unless it is known to be committed. */
    public CompletableFuture<Empty> proposeRecord(ControlRecord record) {
        return submitRequest(new SequencerRequest.Propose(record)).thenApply(response -> switch (response) {
            case SequencerResponse.Done _ -> Empty.INSTANCE;
            case SequencerResponse.Refused(SqlError error) -> throw error.toException();
            default ->
                throw new SqlException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN, "the log leader changed during a proposal");
        });
    }

    @Override
    public void apply(long lastTimestamp, Bytes control) {
        applied.applyEntry(lastTimestamp, control);
    }

    @Override
    public Bytes saveSnapshot() {
        return applied.encode();
    }

    @Override
    public void restoreSnapshot(Bytes snapshot) {
        applied = AppliedState.decode(snapshot);
    }

    @Override
    public long getOverrideTerm() {
        return getState().getOverrideTerm();
    }

    @Override
    public void recordOverride(long lastTimestamp) {
        overriddenTimestamp = lastTimestamp;
    }

    @Override
    public synchronized void startLeading(long term, long lastTimestamp) {
        Verify.verify(
                lastTimestamp == getState().lastTimestamp(),
                "leading from timestamp %s with state at %s",
                lastTimestamp,
                getState().lastTimestamp());
        if (lastTimestamp != overriddenTimestamp || !getState().catalog().hasReached(ClusterVersion.V0_6)) {
            startServing(term);
            return;
        }
        // Neither the surviving log nor this clock bounds the lost timestamps. The controller waits too, because it
        // would trust lost checkpoints.
        CompletableFuture<Long> search = lostTimestampSource.apply(getState());
        lostTimestampSearch = search;
        // Unless a clock has jumped after the surviving entries, this bound holds even if no node knows a lost
        // timestamp.
        long clockBound = SequencerClock.SYSTEM.getWallMicros() + getState().clockLeadMicros();
        search.thenAccept(timestamp -> finishSearch(search, term, Math.max(timestamp, clockBound)));
    }

    private synchronized void finishSearch(CompletableFuture<Long> search, long term, long timestamp) {
        if (search == lostTimestampSearch) {
            lostTimestamp = Math.max(lostTimestamp, timestamp);
            startServing(term);
        }
    }

    private void startServing(long term) {
        leadingTerm = term;
        sequences = new SequenceAllocator(this::submitRequest, SequencerClock.SYSTEM);
        LockSupport.unpark(thread);
    }

    @Override
    public synchronized void stopLeading() {
        lostTimestampSearch = null;
        leadingTerm = NOT_LEADING;
        if (sequences instanceof SequenceAllocator allocator) {
            allocator.close();
        }
        LockSupport.unpark(thread);
    }

    @Override
    public void close() {
        closed = true;
        stopLeading();
    }

    /** The refusal makes the gateway look for the leader, and so learn of the override. */
    CompletableFuture<SequencerResponse> submitGatewayRequest(SequencerProtocol.GatewayRequest request) {
        return !isLeading() || OverrideTerms.spansOverride(request.firstTerm(), leadingTerm)
                ? CompletableFuture.failedFuture(LeaderClient.createNotLeaderError())
                : submitRequest(request.request());
    }

    private CompletableFuture<SequencerResponse> submitRequest(SequencerRequest request) {
        if (!isLeading()) {
            return CompletableFuture.failedFuture(LeaderClient.createNotLeaderError());
        }
        if (request instanceof CommitRequest && unansweredCount.get() >= MAX_UNANSWERED_REQUEST_COUNT) {
            return CompletableFuture.completedFuture(new SequencerResponse.Refused(SqlError.of(
                    SqlState.INSUFFICIENT_RESOURCES,
                    MAX_UNANSWERED_REQUEST_COUNT + " commits are already waiting for the log")));
        }
        Epoch leading = epoch;
        if (leading != null && request instanceof CommitRequest commit) {
            warmUp.offerSample(commit, getState(), leading.sequencer());
        }
        CompletableFuture<SequencerResponse> recipient = new CompletableFuture<>();
        int count = unansweredCount.incrementAndGet();
        recipient.whenComplete((_, _) -> unansweredCount.decrementAndGet());
        submissions.add(new Submission(request, recipient, options.shardCount()));
        // If no entry can be appended now, the end of one in flight or of the delay will wake the thread.
        Epoch current = epoch;
        if (current == null
                || request instanceof SequencerRequest.AppendChunk
                || current.window().getOpenEntryDelayNanos(System.nanoTime()) == 0
                || count % (shardThreads == null ? REQUESTS_PER_WAKE_UP : SHARDED_REQUESTS_PER_WAKE_UP) == 0) {
            LockSupport.unpark(thread);
        }
        return recipient;
    }

    private SequencerProtocol.StateResponse readState(SequencerProtocol.StateRequest request) {
        ClusterState current = getState();
        // In another term, an entry of another leader could end at the same timestamp as one that never committed.
        RecentWrites writes =
                request.writes() != null && epoch instanceof Epoch leading && leading.term() == leadingTerm
                        ? leading.writes().listWrites(request.writes(), current.lastTimestamp())
                        : null;
        return new SequencerProtocol.StateResponse(
                current.lastTimestamp(),
                current.catalog().version() == request.catalogVersion() ? null : current.catalog(),
                current.topology().version() == request.topologyVersion() ? null : current.topology(),
                current.getOutcomeHorizon(),
                writes,
                current.lostRanges());
    }

    private void run() {
        try {
            long usedTimestamp = 0;
            Sequencer.Resources resources = null;
            while (!closed) {
                long term = leadingTerm;
                if (term == NOT_LEADING) {
                    refuseSubmissions();
                }
                if (resources == null) {
                    // A follower allocates the tail, so that no commit waits for that after an election.
                    resources = new Sequencer.Resources(
                            options, Objects.requireNonNullElse(shardThreads, ShardRunner.INLINE));
                    continue;
                }
                if (term == NOT_LEADING) {
                    warmUp.orderPendingSample(getState());
                } else {
                    usedTimestamp = runEpoch(term, Math.max(usedTimestamp, lostTimestamp), resources);
                    resources = null;
                }
                LockSupport.parkNanos(IDLE_PARK_NANOS);
            }
            refuseSubmissions();
            appender.close();
            if (shardThreads != null) {
                shardThreads.close();
            }
        } catch (RuntimeException | Error e) {
            FailStop.halt("the sequencer failed", e);
        }
    }

    /** Runs one sequencer and returns the last timestamp that it took. */
    private long runEpoch(long term, long usedTimestamp, Sequencer.Resources resources) {
        Sequencer sequencer = applied.createSequencer(usedTimestamp, resources, SequencerClock.SYSTEM, metrics);
        Epoch current = new Epoch(term, sequencer, new AppendWindow(), new AtomicBoolean(), new WriteRing());
        epoch = current;
        ClusterState start = getState();
        if (start.lastTimestamp() == overriddenTimestamp) {
            // Workers roll back only after this first entry, so no request finds their outcomes missing before it.
            long nowMicros = Math.max(start.lastTimestamp(), SequencerClock.SYSTEM.getWallMicros());
            long expiryTimestamp = start.getOutcomeHorizon().computeExpiryAfterOverride(nowMicros);
            LostRange lostRange = start.catalog().hasReached(ClusterVersion.V0_6)
                    ? new LostRange(start.lastTimestamp(), Math.max(nowMicros, usedTimestamp + 1), term)
                    : null;
            sequencer.submitRequest(
                    new SequencerRequest.Propose(
                            new ControlRecord.RetentionAdvanced(0, 0, expiryTimestamp, 0, lostRange)),
                    new CompletableFuture<>());
        }
        long topologyVersion = -1;
        while (leadingTerm == term && !current.failed().get()) {
            Topology topology = getState().topology();
            if (topology.version() != topologyVersion) {
                topologyVersion = topology.version();
                current.window().setSpansHosts(topology.countHosts(Topology.Role.LOG) > 1);
                current.window()
                        .setWorkerCount(topology.listNodes(Topology.Role.WORKER).size());
            }
            sequencer.updateDiskLimits(diskLimits);
            boolean hasOrdered = orderSubmissions(sequencer);
            hasOrdered |= sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
            long delayNanos = sequencer.hasFullEntry()
                    ? current.window().getDelayNanos(System.nanoTime())
                    : current.window().getOpenEntryDelayNanos(System.nanoTime());
            if (!(delayNanos == 0 && appendBatch(current)) && !hasOrdered) {
                long parkNanos = sequencer.hasReservations() ? RESERVATION_PARK_NANOS : IDLE_PARK_NANOS;
                LockSupport.parkNanos(delayNanos == 0 ? parkNanos : Math.min(delayNanos, parkNanos));
            }
        }
        epoch = null;
        if (shardThreads != null) {
            shardThreads.releaseTasks();
        }
        sequencer
                .abandonRequests()
                .forEach(recipient -> recipient.completeExceptionally(LeaderClient.createNotLeaderError()));
        return sequencer.getLastTimestamp();
    }

    private boolean orderSubmissions(Sequencer sequencer) {
        if (sequencer.isBacklogged()) {
            return false;
        }
        List<Submission> polled = submissions.pollSubmissions(
                shardThreads == null ? MAX_REQUESTS_PER_POLL : MAX_SHARDED_REQUESTS_PER_POLL,
                sequencer.getBulkAllowanceBytes());
        sequencer.groupShardable(polled);
        sequencer.submitRequests(polled);
        return !polled.isEmpty();
    }

    private boolean appendBatch(Epoch current) {
        Batch batch = current.sequencer().pollBatch();
        if (batch == null) {
            return false;
        }
        long sizeBytes = batch.estimateBytes();
        long startNanos = System.nanoTime();
        current.window().setUnansweredCount(unansweredCount.get());
        current.window().recordAppend(sizeBytes, startNanos);
        appender.appendBatch(Objects.requireNonNull(log), current.term(), batch, current.writes())
                .whenComplete((result, failure) -> {
                    AppendResult outcome = failure == null ? result : new AppendResult.Indeterminate();
                    if (!(outcome instanceof AppendResult.Committed)) {
                        current.failed().set(true);
                    }
                    current.window().recordCompletion(sizeBytes, System.nanoTime() - startNanos);
                    LockSupport.unpark(thread);
                    batch.completeRequests(outcome);
                });
        return true;
    }

    private void refuseSubmissions() {
        List<Submission> polled;
        do {
            polled = submissions.pollSubmissions(MAX_REQUESTS_PER_POLL, Long.MAX_VALUE);
            polled.forEach(
                    submission -> submission.getRecipient().completeExceptionally(LeaderClient.createNotLeaderError()));
        } while (!polled.isEmpty());
    }
}
