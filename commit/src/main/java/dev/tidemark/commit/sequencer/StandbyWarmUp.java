package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.AppendResult;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the sequencer's code loaded and compiled on the log's followers, because a new leader that first interprets it serves slowly for
 * most of a second. The leader sends them a sample of its commit requests. They order each in a sequencer of its own, whose entries are discarded.
 */
final class StandbyWarmUp {
    /** The response says whether the follower has ordered enough samples. */
    private static final Endpoint<CommitRequest, Boolean> ENDPOINT =
            Endpoint.of("sequencer.warm-up", Lane.INTERACTIVE, CommitRequest.class, Boolean.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(StandbyWarmUp.class);
    private static final int WARM_SAMPLE_COUNT = 3_000;

    /** A larger sample would take the leader's bandwidth from the log, and runs no other code. */
    private static final long MAX_SAMPLE_BYTES = 64 << 10;

    private static final long COLD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long WARM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long CALL_TIMEOUT_MILLIS = 1_000;
    private static final int MAX_COPY_COUNT = 40;
    private static final int FOLDED_COPY_COUNT = 10;
    private static final int MAX_COPIED_BYTES = 128 << 10;
    private static final long TAIL_BYTES = 256 << 10;

    /** The tail starts this long before a sample's read, so that it covers the time of its request id. */
    private static final long TAIL_LEAD_MICROS = 1_000_000;

    private final int shardCount;
    private final Transport transport;
    private final Counter sampleCounter;
    private final SequencerMetrics unexportedMetrics = SequencerMetrics.register(new SimpleMeterRegistry());
    private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());
    private final AtomicReference<@Nullable CommitRequest> pendingSample = new AtomicReference<>();

    StandbyWarmUp(int shardCount, Transport transport, MeterRegistry registry) {
        this.shardCount = shardCount;
        this.transport = transport;
        sampleCounter = registry.counter("tidemark.sequencer.warm.up.samples");
    }

    /** Accepts samples from the leader, and calls {@code listener} when one waits for {@link #orderPendingSample}. */
    void start(Runnable listener) {
        transport.register(ENDPOINT, sample -> {
            pendingSample.set(sample);
            listener.run();
            return CompletableFuture.completedFuture(sampleCounter.count() >= WARM_SAMPLE_COUNT);
        });
    }

    /** Sends {@code request} to the followers if a sample is due. Any thread of the leader may call this. */
    void offerSample(CommitRequest request, Topology topology, Sequencer sequencer) {
        long dueNanos = nextSampleNanos.get();
        long nowNanos = System.nanoTime();
        if (nowNanos - dueNanos < 0
                || request.stage() != null
                || request.newCatalog() != null
                || measureChanges(request) > MAX_SAMPLE_BYTES
                || !nextSampleNanos.compareAndSet(dueNanos, nowNanos + WARM_INTERVAL_NANOS)) {
            return;
        }
        CommitRequest sample =
                copyRequest(request, request.readTimestamp(), collectPlans(request, sequencer), request.transactions());
        for (Topology.Node node : topology.listNodes(Topology.Role.LOG)) {
            if (!node.address().equals(transport.getLocalAddress())) {
                transport
                        .call(node.address(), ENDPOINT, sample, CALL_TIMEOUT_MILLIS)
                        .thenAccept(isWarm -> {
                            if (!isWarm) {
                                nextSampleNanos.compareAndSet(
                                        nowNanos + WARM_INTERVAL_NANOS, nowNanos + COLD_INTERVAL_NANOS);
                            }
                        });
            }
        }
    }

    /** Orders the latest sample, if there is one. Only the sequencer thread may call this, while it does not lead. */
    void orderPendingSample(ClusterState state) {
        CommitRequest sample = pendingSample.getAndSet(null);
        if (sample != null && state.topology().getPartitionCount() > 0) {
            try {
                orderSample(sample, state, shardCount, unexportedMetrics);
            } catch (RuntimeException | StackOverflowError e) {
                // No state depends on a sample, and one request must not be able to stop all followers.
                LOGGER.warn("cannot order a sample of the leader's commit requests", e);
            }
            sampleCounter.increment();
        }
    }

    /**
     * Orders {@code sample}, and then copies of it: some that conflict with its changes, and more that read after them. One execution per sample would
     * never reach the optimizing compiler.
     */
    static void orderSample(CommitRequest sample, ClusterState state, int shardCount, SequencerMetrics metrics) {
        Sequencer sequencer = new Sequencer(
                state.applyEntry(Math.max(0, sample.readTimestamp() - TAIL_LEAD_MICROS), Bytes.EMPTY),
                sample.readTimestamp(),
                new Sequencer.Resources(
                        new SequencerOptions(TAIL_BYTES, 1).withForcedShards(shardCount), ShardRunner.INLINE),
                SequencerClock.SYSTEM,
                metrics);
        Submission first = new Submission(sample, new CompletableFuture<>(), shardCount);
        // The shards fold the repeated request too, and roll it back.
        sequencer.submitRequests(Collections.nCopies(Math.min(shardCount, 2), first));
        int copyCount = Math.clamp(MAX_COPIED_BYTES / (first.getChangeBytes() + 1), 1, MAX_COPY_COUNT);
        boolean foldsByRow = sample.statements().stream().allMatch(statement -> statement.selection() != null);
        for (int number = 1; number <= copyCount; number++) {
            boolean conflicts = number <= (foldsByRow ? FOLDED_COPY_COUNT : 1);
            CommitRequest copy = copyRequest(
                    sample,
                    conflicts ? sample.readTimestamp() : sequencer.getLastTimestamp(),
                    Map.of(),
                    renameTransactions(sample, number));
            Submission submission = new Submission(copy, new CompletableFuture<>(), number % 2 == 0 ? 1 : shardCount);
            sequencer.submitRequests(List.of(submission));
            sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        }
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            batch.assembleEntry();
            batch.completeRequests(new AppendResult.Committed());
        }
    }

    /** Returns the transactions of {@code sample} with ids that the sequencer takes for others. */
    private static List<CommitRequest.TransactionEnd> renameTransactions(CommitRequest sample, int number) {
        return sample.transactions().stream()
                .map(end -> new CommitRequest.TransactionEnd(
                        end.endIndex(),
                        end.commitPoint(),
                        end.idHash() + number,
                        end.idTime(),
                        end.firstId(),
                        end.signature(),
                        end.skipsProbe()))
                .toList();
    }

    private static long measureChanges(CommitRequest request) {
        return request.statements().stream()
                .mapToLong(statement -> statement.effect() == null
                        ? 0
                        : statement.effect().changes().getLength())
                .sum();
    }

    private static Map<PlanDigest, Bytes> collectPlans(CommitRequest request, Sequencer sequencer) {
        Map<PlanDigest, Bytes> plans = new HashMap<>(request.plans());
        for (CommitRequest.StatementRequest statement : request.statements()) {
            if (statement.program() != null) {
                plans.computeIfAbsent(Program.decode(statement.program()).plan(), sequencer::findEncodedPlan);
            }
        }
        return plans;
    }

    private static CommitRequest copyRequest(
            CommitRequest request,
            long readTimestamp,
            Map<PlanDigest, Bytes> plans,
            List<CommitRequest.TransactionEnd> transactions) {
        return new CommitRequest(
                readTimestamp,
                request.catalogVersion(),
                request.arrivalTimestamp(),
                request.reads(),
                request.statements(),
                plans,
                request.error(),
                transactions,
                null,
                null,
                null,
                null);
    }
}
