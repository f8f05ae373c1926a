package dev.tidemark.gateway.transaction;

import com.google.common.base.Verify;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.sequencer.Batch;
import dev.tidemark.commit.sequencer.Sequencer;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.log.feed.EntryFormat;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Measures the CPU time of the thread that orders requests. Another thread decodes the recorded requests, as the network does, so
 * they are not in the ordering thread's cache, and a third assembles the entries. {@code journal/sequencer-throughput.md} has the command line.
 *
 * <p>Arguments: the simulated milliseconds, the number of replays, the age of the snapshots in milliseconds, and optionally the {@link FreightMix.Kind}s to run instead of
 * the freight mix.
 */
final class SequencerBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The totals of one replay. */
    record Replay(long cpuNanos, long lastTimestamp, long logBytes, SequencerMetrics metrics) {}

    private SequencerBenchmark() {}

    static void main(String[] arguments) throws InterruptedException {
        int durationMillis = Integer.parseInt(arguments[0]);
        Set<FreightMix.Kind> kinds = EnumSet.noneOf(FreightMix.Kind.class);
        Arrays.stream(arguments).skip(3).map(FreightMix.Kind::valueOf).forEach(kinds::add);
        RequestRecorder recorder = new RequestRecorder(
                kinds.isEmpty() ? FreightMix.Kind.FREIGHT : kinds, durationMillis, Integer.parseInt(arguments[2]));
        long requestBytes = recorder.getRequestsByMillisecond().stream()
                .flatMap(List::stream)
                .mapToLong(request -> request.length)
                .sum();
        double seconds = durationMillis / 1e3;
        for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
            Replay replay = replayRequests(recorder);
            System.out.printf(
                    "%.3f cores; per second: %.0f transactions, %.0f folds, %.0f mismatches, %.0f MB of requests, %.0f MB of log%n",
                    replay.cpuNanos() / 1e9 / seconds,
                    replay.metrics().transactions().count() / seconds,
                    replay.metrics().folds().count() / seconds,
                    replay.metrics().mismatches().count() / seconds,
                    requestBytes / 1e6 / seconds,
                    replay.logBytes() / 1e6 / seconds);
        }
    }

    /** Orders the recorded requests with a new sequencer, in one entry per simulated millisecond and one per chunk. */
    static Replay replayRequests(RequestRecorder recorder) throws InterruptedException {
        BlockingQueue<List<SequencerRequest>> decoded = new ArrayBlockingQueue<>(4);
        Thread.ofPlatform().name("decoder").daemon().start(() -> {
            for (List<byte[]> requests : recorder.getRequestsByMillisecond()) {
                Uninterruptibles.putUninterruptibly(
                        decoded,
                        requests.stream()
                                .map(SequencerProtocol.SUBMIT.requestCodec()::decode)
                                .toList());
            }
        });
        SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());
        Sequencer sequencer = recorder.createSequencer(metrics);
        AtomicLong logBytes = new AtomicLong();
        long cpuNanos = -THREADS.getCurrentThreadCpuTime();
        try (ExecutorService appender = Executors.newSingleThreadExecutor()) {
            for (int count = recorder.getRequestsByMillisecond().size(); count > 0; count--) {
                orderRequests(
                        sequencer,
                        decoded.take(),
                        batch -> appender.execute(
                                () -> logBytes.addAndGet(EntryFormat.getEncodedBytes(batch.assembleEntry()))));
            }
            cpuNanos += THREADS.getCurrentThreadCpuTime();
        }
        Replay replay = new Replay(cpuNanos, sequencer.getLastTimestamp(), logBytes.get(), metrics);
        Verify.verify(
                replay.lastTimestamp() == recorder.getLastTimestamp(),
                "the replay ended at timestamp %s, but the recording at %s",
                replay.lastTimestamp(),
                recorder.getLastTimestamp());
        return replay;
    }

    /** Orders {@code request} before any later one, so that a replay has the order of its recording. */
    static void orderRequest(
            Sequencer sequencer, SequencerRequest request, CompletableFuture<SequencerResponse> recipient) {
        sequencer.submitRequest(request, recipient);
        while (sequencer.hasRunnableCommits()) {
            sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        }
    }

    /** A chunk takes its timestamp when its entry ends, so that happens as it was recorded. */
    private static void orderRequests(Sequencer sequencer, List<SequencerRequest> requests, Consumer<Batch> consumer) {
        for (SequencerRequest request : requests) {
            orderRequest(sequencer, request, new CompletableFuture<>());
            if (request instanceof SequencerRequest.AppendChunk) {
                takeBatches(sequencer, consumer);
            }
        }
        sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        takeBatches(sequencer, consumer);
    }

    private static void takeBatches(Sequencer sequencer, Consumer<Batch> consumer) {
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            consumer.accept(batch);
        }
    }
}
