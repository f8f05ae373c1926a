package dev.tidemark.gateway.transaction;

import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.protocol.CommitRequest;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Measures the CPU time of the threads that order requests and lay out entries. Another thread decodes the recorded requests, as the
 * network does, so they are not in the ordering thread's cache. {@code docs/sequencer.md} has the command line.
 *
 * <p>Each argument is {@code NAME=VALUE}. The names are those of {@link #DEFAULTS}, and those of the {@link FreightMix.Kind}s, whose
 * value is a rate per second that replaces the one for {@code scale}.
 */
final class SequencerBenchmark {
    /** {@code scale} multiplies the rates of the peak day, and {@code lag-ms} is the age of the snapshots. */
    private static final Map<String, Double> DEFAULTS =
            Map.of("scale", 2.5, "duration-ms", 1000.0, "lag-ms", 20.0, "replays", 10.0);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The totals of one replay. {@code stagedCommitNanos} is the time for which staged commits delayed all others. */
    record Replay(
            long orderingNanos, long layoutNanos, long stagedCommitNanos, long logBytes, SequencerMetrics metrics) {}

    private SequencerBenchmark() {}

    static void main(String[] arguments) throws InterruptedException {
        Map<String, Double> options = new HashMap<>(DEFAULTS);
        Map<FreightMix.Kind, Long> explicitRates = new HashMap<>();
        for (String argument : arguments) {
            List<String> parts = Splitter.on('=').splitToList(argument);
            if (options.replace(parts.getFirst(), Double.valueOf(parts.getLast())) == null) {
                explicitRates.put(FreightMix.Kind.valueOf(parts.getFirst()), Long.valueOf(parts.getLast()));
            }
        }
        Map<FreightMix.Kind, Long> rates = FreightMix.computeRates(options.get("scale"));
        rates.putAll(explicitRates);
        int durationMillis = options.get("duration-ms").intValue();
        RequestRecorder recorder =
                new RequestRecorder(rates, durationMillis, options.get("lag-ms").intValue());
        long requestBytes = recorder.getRequestsByMillisecond().stream()
                .flatMap(List::stream)
                .mapToLong(request -> request.length)
                .sum();
        double seconds = durationMillis / 1e3;
        for (int count = options.get("replays").intValue(); count > 0; count--) {
            Replay replay = replayRequests(recorder);
            System.out.printf(
                    "cores: %.3f ordering, %.3f layout; per second: %.2f ms in staged commits, %.0f transactions, %.0f folds,"
                            + " %.0f mismatches, %.0f MB of requests, %.0f MB of log%n",
                    replay.orderingNanos() / 1e9 / seconds,
                    replay.layoutNanos() / 1e9 / seconds,
                    replay.stagedCommitNanos() / 1e6 / seconds,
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
        long stagedCommitNanos = 0;
        long orderingNanos = -THREADS.getCurrentThreadCpuTime();
        long layoutNanos;
        try (ExecutorService appender = Executors.newSingleThreadExecutor()) {
            for (int count = recorder.getRequestsByMillisecond().size(); count > 0; count--) {
                stagedCommitNanos += orderRequests(
                        sequencer,
                        decoded.take(),
                        batch -> appender.execute(
                                () -> logBytes.addAndGet(EntryFormat.getEncodedBytes(batch.assembleEntry()))));
            }
            orderingNanos += THREADS.getCurrentThreadCpuTime();
            layoutNanos = Futures.getUnchecked(appender.submit(THREADS::getCurrentThreadCpuTime));
        }
        Verify.verify(
                sequencer.getLastTimestamp() == recorder.getLastTimestamp(),
                "the replay ended at timestamp %s, but the recording at %s",
                sequencer.getLastTimestamp(),
                recorder.getLastTimestamp());
        return new Replay(orderingNanos, layoutNanos, stagedCommitNanos, logBytes.get(), metrics);
    }

    /** Orders {@code request} before any later one, so that a replay has the order of its recording. */
    static void orderRequest(
            Sequencer sequencer, SequencerRequest request, CompletableFuture<SequencerResponse> recipient) {
        sequencer.submitRequest(request, recipient);
        while (sequencer.hasRunnableCommits()) {
            sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        }
    }

    /** Returns the CPU time of the staged commits. A chunk takes its timestamp when its entry ends, so that happens as it was recorded. */
    private static long orderRequests(Sequencer sequencer, List<SequencerRequest> requests, Consumer<Batch> consumer) {
        long stagedCommitNanos = 0;
        for (SequencerRequest request : requests) {
            boolean isStaged = request instanceof CommitRequest commit && commit.stage() != null;
            stagedCommitNanos -= isStaged ? THREADS.getCurrentThreadCpuTime() : 0;
            orderRequest(sequencer, request, new CompletableFuture<>());
            stagedCommitNanos += isStaged ? THREADS.getCurrentThreadCpuTime() : 0;
            if (request instanceof SequencerRequest.AppendChunk) {
                takeBatches(sequencer, consumer);
            }
        }
        sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        takeBatches(sequencer, consumer);
        return stagedCommitNanos;
    }

    private static void takeBatches(Sequencer sequencer, Consumer<Batch> consumer) {
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            consumer.accept(batch);
        }
    }
}
