package dev.tidemark.commit.sequencer;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.cluster.StateLimits;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.protocol.SequencerResponse.Done;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Orders requests into log entries. It is deterministic, does no I/O, and belongs to one thread.
 *
 * <p>It assumes that every batch it has produced will commit. After one does not, it must be discarded.
 */
public final class Sequencer {
    /** The steps that folds get between two calls of {@link #resumeCommits}: about a third of a millisecond. */
    public static final long FOLD_SLICE_STEPS = 32_768;

    private static final long HEARTBEAT_INTERVAL_MICROS = 50_000;
    private static final long CONTENTION_HALF_LIFE_MICROS = 10_000_000;

    /** A long queue of waiters resumes in slices, so that other commits are ordered between them. */
    private static final int MAX_RESUMED_COUNT = 16;

    /** A chunk waits for an entry that commits have not filled, but for no more than this many, so that a stage finishes under overload too. */
    private static final int MAX_PASSED_ENTRY_COUNT = 3;

    private final SequencerClock clock;
    private final SequencerMetrics metrics;
    private final Tail tail;
    private final EntryWriter entryWriter;
    private final FoldEvaluator foldEvaluator;
    private final ContentionTracker contention = new ContentionTracker();
    private final PlanRegistry plans = new PlanRegistry();
    private final CommitScheduler scheduler;
    private final DiskAdmission disks;
    private final FoldQueue foldQueue = new FoldQueue();

    private final @Nullable ShardedOrdering shards;
    private final int minRunLength;
    private final long startMicros;
    private final LockManager locks;
    private final Queue<Pending<SequencerRequest.AppendChunk>> pendingChunks = new ArrayDeque<>();
    private long commitRequestCount;
    private long lastBatchMicros;

    /** The entries that have been appended while the first of {@link #pendingChunks} waited. */
    private int passedEntryCount;

    /** Keeps the compiler from removing the loads of {@link Submission#prefetchRequests}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    private long lastDecayMicros;
    private volatile long tailSpanMicros;

    /** The step count of {@link #foldEvaluator} from which further folds wait for the next slice. */
    private long sliceEndSteps = FOLD_SLICE_STEPS;

    /** Where a commit comes from when it is ordered. */
    private enum Origin {
        GATEWAY,
        FOLD_QUEUE,
        RESERVATION
    }

    private record Pending<T>(T request, CompletableFuture<SequencerResponse> recipient) {}

    /** The options of a sequencer with its unused tail, which takes long to allocate, and the threads of its shards. */
    public static final class Resources {
        private final SequencerOptions options;
        private final ShardRunner runner;
        private final Tail tail;

        public Resources(SequencerOptions options, ShardRunner runner) {
            this.options = options;
            this.runner = runner;
            tail = new Tail(options.maxTailBytes(), options.shardCount());
        }

        /** Returns those of a sequencer without shards. */
        public static Resources createSerial(long maxTailBytes) {
            return new Resources(new SequencerOptions(maxTailBytes, 1), ShardRunner.INLINE);
        }
    }

    /** Starts without knowledge of earlier locks. */
    public Sequencer(
            ClusterState state,
            long usedTimestamp,
            Resources resources,
            SequencerClock clock,
            SequencerMetrics metrics) {
        this(state, new LockHistory(state.lastTimestamp()), usedTimestamp, resources, clock, metrics);
    }

    /**
     * Starts after the last applied entry, with an empty tail.
     *
     * @param usedTimestamp the last timestamp of a discarded sequencer of the same term, whose entries may still arrive
     */
    Sequencer(
            ClusterState state,
            LockHistory lockHistory,
            long usedTimestamp,
            Resources resources,
            SequencerClock clock,
            SequencerMetrics metrics) {
        this.clock = clock;
        this.metrics = metrics;
        tail = resources.tail;
        tail.start(state.lastTimestamp(), state.catalog());
        entryWriter = new EntryWriter(state, new BatchBuilder(clock, state.lastTimestamp(), usedTimestamp), tail);
        foldEvaluator = new FoldEvaluator(tail, plans, contention);
        disks = new DiskAdmission(entryWriter);
        scheduler = new CommitScheduler(tail, entryWriter, clock, metrics);
        locks = new LockManager(lockHistory, tail, entryWriter, clock);
        minRunLength = resources.options.minRunLength();
        shards = tail.getShardCount() == 1
                ? null
                : new ShardedOrdering(
                        new ShardedOrdering.Components(tail, entryWriter, plans, contention, metrics),
                        resources.options.maxRunSteps(),
                        resources.runner,
                        this::commitFolded);
        startMicros = clock.getMonotonicMicros();
        lastDecayMicros = startMicros;
        lastBatchMicros = lastDecayMicros - HEARTBEAT_INTERVAL_MICROS;
    }

    /** Moves the requests that the shards can order before the others, which would interrupt their runs. */
    public void groupShardable(List<Submission> submissions) {
        if (shards != null && submissions.size() >= minRunLength) {
            submissions.sort(Comparator.comparing(submission -> !shards.isShardable(submission)));
        }
    }

    /** Has the effect of {@link #submitRequest} for each of {@code submissions}. Long runs of small commits use the shards. */
    public void submitRequests(List<Submission> submissions) {
        if (!submissions.isEmpty()) {
            entryWriter.skipToClock();
        }
        prefetchChecksum += Submission.prefetchRequests(submissions, tail);
        boolean usesShards = submissions.size() >= minRunLength;
        for (int index = 0; index < submissions.size(); ) {
            int endIndex = index;
            while (usesShards
                    && shards != null
                    && endIndex < submissions.size()
                    && shards.isShardable(submissions.get(endIndex))) {
                endIndex++;
            }
            if (shards != null && endIndex - index >= minRunLength) {
                int orderedCount = shards.orderRun(submissions.subList(index, endIndex));
                // Further runs would probably end early too.
                usesShards = orderedCount + 1 >= minRunLength;
                index += orderedCount;
                endIndex = index;
            }
            for (; index <= endIndex && index < submissions.size(); index++) {
                submitRequest(
                        submissions.get(index).getRequest(),
                        submissions.get(index).getRecipient());
            }
        }
    }

    /** Orders {@code request}. {@code recipient} is completed through a later {@link Batch}. */
    public void submitRequest(SequencerRequest request, CompletableFuture<SequencerResponse> recipient) {
        switch (request) {
            case CommitRequest commit -> {
                plans.registerAll(commit.plans());
                foldEvaluator.addRefill(commit, entryWriter.getState().catalog());
                boolean isResuming = scheduler.hasResumableCommits();
                orderCommit(
                        new PendingCommit(commit, recipient, commitRequestCount++, clock.getMonotonicMicros()),
                        Origin.GATEWAY);
                if (!isResuming) {
                    resumeDeferredCommits();
                }
            }
            case LockRequest lockRequest -> locks.submitRequest(lockRequest, recipient);
            case SequencerRequest.AppendChunk chunk -> pendingChunks.add(new Pending<>(chunk, recipient));
            case SequencerRequest.Barrier barrier -> entryWriter.sendAfterCommit(recipient, appendBarrier(barrier));
            case SequencerRequest.Fence fence -> entryWriter.sendAfterCommit(recipient, appendFence(fence));
            case SequencerRequest.OpenStage open -> entryWriter.sendAfterCommit(recipient, openStage(open));
            case SequencerRequest.ClaimRows claim -> entryWriter.sendAfterCommit(recipient, scheduler.claimRows(claim));
            case SequencerRequest.AllocateSequence allocation ->
                entryWriter.sendAfterCommit(recipient, allocateSequence(allocation));
            case SequencerRequest.Propose(ControlRecord record) ->
                entryWriter.sendAfterCommit(recipient, appendProposal(record));
            case SequencerRequest.AwaitReservation wait -> scheduler.awaitReservation(wait, recipient);
            case SequencerRequest.LeaseRows lease -> {
                scheduler.leaseRows(lease);
                entryWriter.sendAfterCommit(recipient, new Done(entryWriter.takeTimestamp(), 0));
            }
        }
        scheduler.answerEndedWaits();
    }

    /**
     * Ends the reservations that have timed out, starts a slice of {@code sliceSteps} for folds, and orders waiting commits in it.
     * Call it between short runs of requests, every millisecond while {@link #hasReservations}, and again at once if it returns true.
     */
    public boolean resumeCommits(long sliceSteps) {
        sliceEndSteps = foldEvaluator.getStepCount() + sliceSteps;
        long nowMicros = clock.getMonotonicMicros();
        scheduler.expireReservations(nowMicros);
        locks.expireLeasesAndWaits(nowMicros);
        resumeDeferredCommits();
        // The commits that a reservation deferred are older, but must not starve these.
        for (boolean isFirst = true; !foldQueue.isEmpty() && (isFirst || hasStepsInSlice()); isFirst = false) {
            foldQueue.processNext(this::orderQueuedCommit);
        }
        if (nowMicros - lastDecayMicros >= CONTENTION_HALF_LIFE_MICROS) {
            lastDecayMicros = nowMicros;
            contention.decayCounts();
        }
        scheduler.answerEndedWaits();
        return hasRunnableCommits();
    }

    /** Returns whether commits wait for nothing but {@link #resumeCommits}. */
    public boolean hasRunnableCommits() {
        return scheduler.hasResumableCommits() || !foldQueue.isEmpty();
    }

    /** Returns the next entry to append, if any. An entry takes at most one chunk, so that chunks never crowd out commits. */
    public @Nullable Batch pollBatch() {
        if ((!entryWriter.hasFinishedBatch() || passedEntryCount >= MAX_PASSED_ENTRY_COUNT)
                && !pendingChunks.isEmpty()) {
            passedEntryCount = -1;
            Pending<SequencerRequest.AppendChunk> pending = pendingChunks.remove();
            entryWriter.sendAfterCommit(pending.recipient(), appendChunk(pending.request()));
        }
        long nowMicros = clock.getMonotonicMicros();
        Batch batch = entryWriter.pollBatch(nowMicros - lastBatchMicros >= HEARTBEAT_INTERVAL_MICROS);
        if (batch != null) {
            lastBatchMicros = nowMicros;
            passedEntryCount = pendingChunks.isEmpty() ? 0 : passedEntryCount + 1;
            // The tail of a new cluster starts at timestamp 0.
            tailSpanMicros = Math.min(nowMicros - startMicros, getLastTimestamp() - tail.getEvictedTimestamp());
        }
        return batch;
    }

    public void updateDiskLimits(DiskLimits limits) {
        disks.updateLimits(limits);
    }

    public boolean hasReservations() {
        return scheduler.hasShortReservations();
    }

    /** Returns whether a full entry is waiting, so that further requests should wait too. */
    public boolean isBacklogged() {
        return entryWriter.hasFinishedBatch();
    }

    /** Returns whether a finished entry or a chunk waits. A delay would not make such entries fewer. */
    boolean hasFullEntry() {
        return entryWriter.hasFinishedBatch() || !pendingChunks.isEmpty();
    }

    /** Returns how many bytes of bulk commits the next entry still takes. Its rest is for the other commits, which then need not wait for a later one. */
    long getBulkAllowanceBytes() {
        return entryWriter.getBulkAllowanceBytes();
    }

    public long getLastTimestamp() {
        return entryWriter.getLastTimestamp();
    }

    /** Returns the age up to which a snapshot gets no mismatch for evicted changes. Any thread may call this method. */
    long getTailSpanMicros() {
        return tailSpanMicros;
    }

    /** Returns the most contended keys. Any thread may call this method. */
    public SequencerProtocol.ContendedKeys getContendedKeys() {
        return contention.getMostContended();
    }

    /** Returns a plan that a gateway has sent, or null. Any thread may call this method. */
    @Nullable
    Bytes findEncodedPlan(PlanDigest digest) {
        return plans.findEncoded(digest);
    }

    /** Discards this sequencer, and returns the recipients whose requests are in no batch that it has handed out. */
    public List<CompletableFuture<SequencerResponse>> abandonRequests() {
        List<CompletableFuture<SequencerResponse>> recipients = new ArrayList<>();
        for (Batch batch = entryWriter.pollBatch(false); batch != null; batch = entryWriter.pollBatch(false)) {
            batch.getReplies().forEach(reply -> recipients.add(reply.recipient()));
        }
        pendingChunks.forEach(pending -> recipients.add(pending.recipient()));
        recipients.addAll(scheduler.listRecipients());
        foldQueue.listCommits().forEach(pending -> recipients.add(pending.recipient()));
        recipients.addAll(locks.listRecipients());
        return recipients;
    }

    /** Returns the steps that it took. */
    private long orderQueuedCommit(PendingCommit pending) {
        long startSteps = foldEvaluator.getStepCount();
        orderCommit(pending, Origin.FOLD_QUEUE);
        return foldEvaluator.getStepCount() - startSteps;
    }

    /** Validates {@code pending}, lets the scheduler defer it, folds it, and appends it. */
    private void orderCommit(PendingCommit pending, Origin origin) {
        CommitRequest request = pending.request();
        if (checkPreconditions(request) instanceof SequencerResponse refusal) {
            scheduler.sendResponse(pending, refusal);
        } else if (!scheduler.trySchedule(pending, origin == Origin.RESERVATION)) {
            foldCommit(pending, origin);
        }
        if (request.locks() != null) {
            locks.resumeWaiters();
        }
    }

    private boolean commitFolded(Submission submission, FoldEvaluator.Result result, @Nullable Tail target) {
        PendingCommit pending = new PendingCommit(
                (CommitRequest) submission.getRequest(),
                submission.getRecipient(),
                commitRequestCount++,
                clock.getMonotonicMicros());
        if (checkPreconditions(pending.request()) instanceof SequencerResponse refusal) {
            scheduler.sendResponse(pending, refusal);
            return false;
        }
        return appendUnlessDeferred(pending, result, target);
    }

    private void foldCommit(PendingCommit pending, Origin origin) {
        CommitRequest request = pending.request();
        if (origin == Origin.GATEWAY && foldEvaluator.isValidByHashes(request)) {
            appendUnlessDeferred(pending, FoldEvaluator.Result.ofUnchanged(request), tail);
        } else if (origin == Origin.GATEWAY && mustQueueFold(request)) {
            metrics.queuedFolds().increment();
            foldQueue.add(pending);
        } else if (foldEvaluator.foldRequest(request, entryWriter.getState(), entryWriter.getLastTimestamp() + 1)
                        instanceof FoldEvaluator.Result result
                && (result.foldedUpdateCount() == 0
                        || request.locks() == null
                        || !locks.preventsFolding(request.locks()))) {
            appendUnlessDeferred(pending, result, tail);
        } else {
            // The refill of another request can make one that needs it foldable.
            scheduler.handleMismatch(
                    foldEvaluator.needsRefill(request) ? pending : pending.withAwaitedReservation(),
                    origin == Origin.RESERVATION);
        }
    }

    /** The holder of a reservation never waits, because other commits wait for it. */
    private boolean mustQueueFold(CommitRequest request) {
        return (hasRunnableCommits() || !hasStepsInSlice()) && !scheduler.holdsReads(request);
    }

    private boolean hasStepsInSlice() {
        return foldEvaluator.getStepCount() < sliceEndSteps;
    }

    /** Returns the response to a request that cannot commit, whatever it read. */
    private @Nullable SequencerResponse checkPreconditions(CommitRequest request) {
        ClusterState state = entryWriter.getState();
        if (request.catalogVersion() != state.catalog().version()) {
            return new SequencerResponse.CatalogMismatch();
        }
        long absentTimestamp = 0;
        for (CommitRequest.TransactionEnd transaction : request.transactions()) {
            if (transaction.firstId() != null) {
                // A barrier after the read must stop the request, even if the time of its id is still to come.
                absentTimestamp = transaction.skipsProbe()
                        ? Math.min(request.readTimestamp(), entryWriter.computeAbsentTimestamp(transaction.idTime()))
                        : request.readTimestamp();
            }
            if (entryWriter.mayHaveOutcome(transaction.idHash(), absentTimestamp)) {
                return scheduler.createMismatch(false, 0);
            }
            SqlError refusal =
                    transaction.firstId() == null ? null : findRefusal(transaction.firstId(), transaction.idTime());
            if (refusal != null) {
                return new SequencerResponse.Refused(refusal);
            }
            if (transaction.firstId() instanceof TransactionId.Request id
                    && state.getOutcomeHorizon().refusesNewPermanentIds()
                    && id.isPermanent()) {
                return new SequencerResponse.Refused(OutcomeErrors.createPossiblyForgotten(id));
            }
        }
        if (request.locks() != null && locks.checkCommit(request.locks()) instanceof SequencerResponse response) {
            return response;
        }
        CommitRequest.StageCommit stage = request.stage();
        if (stage == null) {
            return null;
        }
        ClusterState.OpenStage openStage = state.stages().get(stage.stageId());
        return openStage != null && openStage.isComplete(stage.chunkCount()) ? null : refuseDroppedStage();
    }

    /** Returns whether it has appended the commit. {@code target} is the part of the tail that lacks its changes, if any. */
    private boolean appendUnlessDeferred(PendingCommit pending, FoldEvaluator.Result result, @Nullable Tail target) {
        if (StateLimits.findRefusal(entryWriter.getState(), pending.request(), result.effects())
                instanceof SqlError error) {
            scheduler.sendResponse(pending, new SequencerResponse.Refused(error));
        } else if (disks.checkCommit(pending.request(), result.effects()) instanceof SequencerResponse refusal) {
            scheduler.sendResponse(pending, refusal);
        } else if (!scheduler.tryDefer(pending, new ProposedChanges(pending.request(), result.effects()))) {
            scheduler.sendResponse(pending, appendCommit(pending.request(), result, target));
            return true;
        }
        return false;
    }

    private SequencerResponse appendCommit(CommitRequest request, FoldEvaluator.Result result, @Nullable Tail target) {
        List<Long> timestamps = entryWriter.appendTransactions(request, result, target);
        disks.recordCommit(request, result.effects());
        scheduler.chooseSuccessors(request, result);
        metrics.transactions().increment(timestamps.size());
        if (request.locks() != null) {
            locks.recordCommit(request.locks(), timestamps);
        }
        SequencerResponse.Folded folded = null;
        if (result.foldedUpdateCount() > 0) {
            metrics.folds().increment();
            folded = new SequencerResponse.Folded(
                    Lists.transform(result.effects(), EncodedEffect::output),
                    result.error(),
                    result.foldedUpdateCount());
        }
        return new SequencerResponse.Committed(
                timestamps,
                folded,
                result.error() == null ? entryWriter.getLastTimestamp() : entryWriter.takeTimestamp());
    }

    private void resumeDeferredCommits() {
        for (int count = 0;
                count < MAX_RESUMED_COUNT && scheduler.hasResumableCommits() && (count == 0 || hasStepsInSlice());
                count++) {
            orderCommit(scheduler.takeResumableCommit(), Origin.RESERVATION);
        }
    }

    private SequencerResponse appendChunk(SequencerRequest.AppendChunk request) {
        scheduler.renewStage(request.stageId());
        ClusterState.OpenStage stage = entryWriter.getState().stages().get(request.stageId());
        if (stage == null) {
            return refuseDroppedStage();
        }
        if (!stage.hasChunk(request.sequence())) {
            // A replica discards no history at or above the since of the entry that it applies, also on replay.
            long since = entryWriter.getState().since();
            if (request.references().stream()
                    .anyMatch(reference -> reference.rows().timestamp() < since)) {
                return new SequencerResponse.Refused(HistoryUsage.createDiscardedError(since));
            }
            if (disks.admitChunk(request) instanceof SequencerResponse refusal) {
                return refusal;
            }
            metrics.chunks().increment();
            long partId = request.isSecondPart()
                    ? PartitionRecord.Chunk.getSecondPartId(request.stageId())
                    : request.stageId();
            entryWriter.appendChunks(partId, request.chunks());
            entryWriter.appendReferences(partId, request.references());
            if (request.range() != null) {
                entryWriter.appendControl(request.range());
            }
            entryWriter.appendControl(new ControlRecord.ChunkAppended(request.stageId(), request.sequence()));
        }
        return new Done(entryWriter.takeTimestamp(), 0);
    }

    private SequencerResponse appendBarrier(SequencerRequest.Barrier barrier) {
        long timestamp = entryWriter.takeTimestamp();
        barrier.ids().forEach(id -> entryWriter.markTransactionId(id.encodeKey().hashCode(), timestamp));
        return new Done(timestamp, 0);
    }

    private SequencerResponse appendFence(SequencerRequest.Fence fence) {
        // The outcomes that a restore inserts leave no marker in the tail.
        if (entryWriter.getState().catalog().isRestoring()
                || fence.readTimestamp() < entryWriter.getState().restoreTimestamp()
                || entryWriter.mayHaveOutcome(fence.id().encodeKey().hashCode(), fence.readTimestamp())) {
            return scheduler.createMismatch(false, 0);
        }
        long timestamp = entryWriter.takeTimestamp();
        SqlError refusal = findRefusal(fence.id(), fence.id().parseTimeMicros().orElse(0));
        if (refusal != null) {
            return new SequencerResponse.Refused(refusal);
        }
        entryWriter.appendFence(fence.id(), timestamp);
        return new Done(timestamp, 0);
    }

    private SequencerResponse openStage(SequencerRequest.OpenStage request) {
        long stageId = entryWriter.takeTimestamp();
        entryWriter.appendControl(new ControlRecord.StageOpened(stageId, request.gatewayInstance()));
        return new Done(stageId, 0);
    }

    private SequencerResponse allocateSequence(SequencerRequest.AllocateSequence request) {
        long allocatedCount = entryWriter.getState().getAllocatedCount(request.sequenceId());
        entryWriter.appendControl(
                new ControlRecord.SequenceAdvanced(request.sequenceId(), allocatedCount + request.count()));
        return new Done(entryWriter.takeTimestamp(), allocatedCount + 1);
    }

    private SequencerResponse appendProposal(ControlRecord record) {
        if (record instanceof ControlRecord.SlotChanged(SlotChange change)) {
            long timestamp = entryWriter.takeTimestamp();
            entryWriter.appendControl(new ControlRecord.SlotChanged(change.withTimestamp(timestamp)));
            return new Done(timestamp, 0);
        }
        if (record instanceof ControlRecord.SessionFenced(String sessionId)
                && sessionId.length() > SessionIds.MAX_ID_LENGTH) {
            return createRefusal(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a session id has at most " + SessionIds.MAX_ID_LENGTH + " characters");
        }
        if (record instanceof ControlRecord.StageDropped(long droppedStageId)) {
            scheduler.removeStage(droppedStageId);
        }
        if (record instanceof ControlRecord.TopologyChanged(Topology topology)
                && topology.version() <= entryWriter.getState().topology().version()) {
            return createRefusal(
                    SqlState.SERIALIZATION_FAILURE,
                    "topology version " + topology.version() + " is not above the current one");
        }
        if (!(record instanceof ControlRecord.StageDropped(long stageId))
                || entryWriter.getState().stages().containsKey(stageId)) {
            entryWriter.appendControl(record);
        }
        return new Done(entryWriter.takeTimestamp(), 0);
    }

    /** Returns why {@code id} may not get an outcome, however long its request was delayed, or null if it may. */
    private @Nullable SqlError findRefusal(TransactionId id, long idTime) {
        ClusterState state = entryWriter.getState();
        return switch (id) {
            case TransactionId.Request request ->
                idTime == 0
                        ? null
                        : state.getOutcomeHorizon().findRefusal(request, idTime, entryWriter.getLastTimestamp());
            case TransactionId.Session session ->
                state.isSessionFenced(session.sessionId())
                        ? SqlError.of(
                                        SqlState.REQUEST_FENCED,
                                        "session " + session.sessionId()
                                                + " can no longer write, because a look-up of session outcomes has fenced it")
                                .withHint("Connect again.")
                        : null;
        };
    }

    private static SequencerResponse refuseDroppedStage() {
        return createRefusal(
                SqlState.SERIALIZATION_FAILURE,
                "the staged changes were dropped, because their gateway was unreachable");
    }

    private static SequencerResponse createRefusal(SqlState state, String message) {
        return new SequencerResponse.Refused(SqlError.of(state, message));
    }
}
