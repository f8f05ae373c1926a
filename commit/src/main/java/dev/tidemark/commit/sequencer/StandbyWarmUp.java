package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.core.Bytes;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the sequencer's code loaded and compiled on the log's followers, because a new leader that first interprets it serves slowly for
 * most of a second. The leader sends them a sample of its commit requests. They order each in a sequencer of its own, whose entries are discarded.
 *
 * <p>Every replica, the leader too, also orders its first samples as stages, on another thread. Loading that code during the commit of the
 * first sweep would delay all other commits by about 20 ms. See journal/first-sweep.md.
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

    /** After this many, the code that commits a stage is compiled. */
    private static final int STAGED_SAMPLE_COUNT = 500;

    private final int shardCount;
    private final Transport transport;
    private final Counter sampleCounter;
    private final SequencerMetrics unexportedMetrics = SequencerMetrics.register(new SimpleMeterRegistry());
    private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());
    private final AtomicReference<@Nullable CommitRequest> pendingSample = new AtomicReference<>();
    private final AtomicInteger stagedSampleCount = new AtomicInteger();

    /** Its thread ends when it is idle, so it needs no shutdown. */
    private final Executor stageExecutor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("sequencer-warm-up").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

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
    void offerSample(CommitRequest request, ClusterState state, Sequencer sequencer) {
        long dueNanos = nextSampleNanos.get();
        long nowNanos = System.nanoTime();
        if (nowNanos - dueNanos < 0
                || request.stage() != null
                || request.newCatalog() != null
                || measureChanges(request) > MAX_SAMPLE_BYTES
                || !nextSampleNanos.compareAndSet(dueNanos, nowNanos + WARM_INTERVAL_NANOS)) {
            return;
        }
        CommitRequest sample = SampleReplay.createSample(request, collectPlans(request, sequencer));
        offerStagedSample(sample, state);
        for (Topology.Node node : state.topology().listNodes(Topology.Role.LOG)) {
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
            replaySample(sample, state, SampleReplay::orderCopies);
            offerStagedSample(sample, state);
            sampleCounter.increment();
        }
    }

    /** Starts to order {@code sample} as a stage, unless that is no longer needed or the previous one is still running. */
    private void offerStagedSample(CommitRequest sample, ClusterState state) {
        if (stagedSampleCount.get() < STAGED_SAMPLE_COUNT && SampleReplay.isStageable(sample)) {
            stageExecutor.execute(() -> {
                stagedSampleCount.incrementAndGet();
                replaySample(sample, state, SampleReplay::orderAsStage);
            });
        }
    }

    private void replaySample(CommitRequest sample, ClusterState state, Consumer<SampleReplay> action) {
        try {
            action.accept(new SampleReplay(sample, state, shardCount, unexportedMetrics));
        } catch (RuntimeException | StackOverflowError e) {
            // No state depends on a sample, and one request must not be able to stop all followers.
            LOGGER.warn("cannot order a sample of the leader's commit requests", e);
        }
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
}
