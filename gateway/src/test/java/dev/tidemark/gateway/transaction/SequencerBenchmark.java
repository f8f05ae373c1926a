package dev.tidemark.gateway.transaction;

import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.sequencer.Batch;
import dev.tidemark.commit.sequencer.Sequencer;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.commit.sequencer.SequencerOptions;
import dev.tidemark.commit.sequencer.ShardRunner;
import dev.tidemark.commit.sequencer.ShardThreads;
import dev.tidemark.commit.sequencer.Submission;
import dev.tidemark.log.feed.EntryFormat;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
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
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Measures the CPU time of the threads that order requests and lay out entries. Other threads decode the recorded requests, as the
 * network does, so they are not in the ordering thread's cache. {@code journal/sharded-tail.md} has the command line.
 *
 * <p>Each argument is {@code NAME=VALUE}. The names are those of {@link #DEFAULTS}, and those of the {@link FreightMix.Kind}s, whose
 * value is a rate per second that replaces the one for {@code scale}.
 */
final class SequencerBenchmark {
    /** {@code scale} multiplies the rates of the peak day, {@code lag-ms} is the age of the snapshots, and {@code entry-us} the load in one entry. With {@code paced=1} requests arrive in real time, so that threads sleep and wake as in a cluster. */
    private static final Map<String, Double> DEFAULTS = Map.of(
            "scale",
            2.5,
            "duration-ms",
            1000.0,
            "lag-ms",
            20.0,
            "replays",
            10.0,
            "shards",
            1.0,
            "entry-us",
            500.0,
            "paced",
            0.0);

    private static final int DECODER_COUNT = 3;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The totals of one replay. {@code stagedCommitNanos} is the time for which staged commits delayed all others. */
    record Replay(
            long orderingNanos, long layoutNanos, long stagedCommitNanos, long logBytes, SequencerMetrics metrics) {}

    /** The requests of {@code entryMicros} arrive together, and with {@code isPaced} no earlier than in the recording. */
    record Arrivals(int entryMicros, boolean isPaced) {}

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
        SequencerOptions sequencerOptions = new SequencerOptions(
                RequestRecorder.MAX_TAIL_BYTES, options.get("shards").intValue());
        Arrivals arrivals = new Arrivals(options.get("entry-us").intValue(), options.get("paced") > 0);
        for (int count = options.get("replays").intValue(); count > 0; count--) {
            MeterRegistry registry = new SimpleMeterRegistry();
            try (ShardThreads threads = new ShardThreads(sequencerOptions.shardCount(), registry)) {
                Replay replay = replayRequests(recorder, sequencerOptions, threads, arrivals, _ -> {});
                System.out.printf(
                        "cores: %.3f ordering, %.3f busiest shard, %.3f layout; per second: %.2f ms in staged commits,"
                                + " %.0f transactions, %.0f folds, %.0f sharded, %.0f rollbacks, %.0f MB of requests, %.0f MB of log%n",
                        replay.orderingNanos() / 1e9 / seconds,
                        registry.get("tidemark.sequencer.cpu").functionCounters().stream()
                                        .mapToDouble(FunctionCounter::count)
                                        .max()
                                        .orElseThrow()
                                / seconds,
                        replay.layoutNanos() / 1e9 / seconds,
                        replay.stagedCommitNanos() / 1e6 / seconds,
                        replay.metrics().transactions().count() / seconds,
                        replay.metrics().folds().count() / seconds,
                        replay.metrics().shardedCommits().count() / seconds,
                        replay.metrics().shardRollbacks().count() / seconds,
                        requestBytes / 1e6 / seconds,
                        replay.logBytes() / 1e6 / seconds);
            }
        }
    }

    /** Orders the recorded requests with a new sequencer. {@code batchListener} receives its batches in order, on another thread. */
    static Replay replayRequests(
            RequestRecorder recorder,
            SequencerOptions options,
            ShardRunner runner,
            Arrivals arrivals,
            Consumer<Batch> batchListener)
            throws InterruptedException {
        SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());
        Sequencer sequencer = recorder.createSequencer(new Sequencer.Resources(options, runner), metrics);
        List<byte[]> requests = recorder.getRequestsByMillisecond().stream()
                .flatMap(List::stream)
                .toList();
        int durationMillis = recorder.getRequestsByMillisecond().size();
        List<List<byte[]>> groups = Lists.partition(
                requests, Math.ceilDiv(requests.size(), durationMillis * 1_000 / arrivals.entryMicros()));
        BlockingQueue<Future<List<Submission>>> decoded = new ArrayBlockingQueue<>(2 * DECODER_COUNT);
        AtomicLong logBytes = new AtomicLong();
        long stagedCommitNanos = 0;
        long orderingNanos;
        long layoutNanos;
        try (ExecutorService appender = Executors.newSingleThreadExecutor();
                ExecutorService decoders = Executors.newFixedThreadPool(DECODER_COUNT)) {
            Thread.ofPlatform().daemon().start(() -> {
                long dueNanos = System.nanoTime();
                for (List<byte[]> group : groups) {
                    dueNanos += arrivals.isPaced() ? 1_000L * arrivals.entryMicros() : 0;
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                    Uninterruptibles.putUninterruptibly(decoded, decoders.submit(() -> decodeRequests(group, options)));
                }
            });
            orderingNanos = -THREADS.getCurrentThreadCpuTime();
            for (int count = groups.size(); count > 0; count--) {
                stagedCommitNanos += orderRequests(
                        sequencer,
                        Futures.getUnchecked(decoded.take()),
                        batch -> appender.execute(() -> {
                            logBytes.addAndGet(EntryFormat.getEncodedBytes(batch.assembleEntry()));
                            batchListener.accept(batch);
                        }));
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

    private static List<Submission> decodeRequests(List<byte[]> requests, SequencerOptions options) {
        return requests.stream()
                .map(request -> new Submission(
                        SequencerProtocol.SUBMIT.requestCodec().decode(request),
                        new CompletableFuture<>(),
                        options.shardCount()))
                .toList();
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
    private static long orderRequests(Sequencer sequencer, List<Submission> submissions, Consumer<Batch> consumer) {
        long stagedCommitNanos = 0;
        int startIndex = 0;
        for (int index = 0; index <= submissions.size(); index++) {
            SequencerRequest request =
                    index < submissions.size() ? submissions.get(index).getRequest() : null;
            if (request instanceof CommitRequest commit && commit.stage() == null) {
                continue;
            }
            // No fold may wait in the queue, where later requests would pass it.
            sequencer.resumeCommits(Integer.MAX_VALUE);
            sequencer.submitRequests(submissions.subList(startIndex, index));
            startIndex = index + 1;
            if (request != null) {
                stagedCommitNanos -= request instanceof CommitRequest ? THREADS.getCurrentThreadCpuTime() : 0;
                orderRequest(sequencer, request, submissions.get(index).getRecipient());
                stagedCommitNanos += request instanceof CommitRequest ? THREADS.getCurrentThreadCpuTime() : 0;
            }
            takeBatches(sequencer, consumer);
        }
        return stagedCommitNanos;
    }

    private static void takeBatches(Sequencer sequencer, Consumer<Batch> consumer) {
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            consumer.accept(batch);
        }
    }
}
