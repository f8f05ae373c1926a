package dev.tidemark.log.benchmark;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogOptions;
import dev.tidemark.log.LogStateMachine;
import dev.tidemark.log.raft.RaftLog;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * One replica process of {@link LogBenchmark}. While it leads, it appends an entry every 5 ms, and runs the requested
 * loads. An entry's timestamp is the time of its proposal on the monotonic clock, which the processes of one machine share.
 */
final class BenchmarkReplica implements LogStateMachine {
    static final Endpoint<Load, String> RUN_LOAD =
            Endpoint.of("benchmark.runLoad", Lane.INTERACTIVE, Load.class, String.class);
    static final Endpoint<Empty, Long> READ = Endpoint.of("benchmark.read", Lane.INTERACTIVE, Empty.class, Long.class);
    static final int PARTITION_COUNT = 4;

    private static final long TRUNCATION_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final RaftLog log;
    private volatile long appliedTimestamp;
    private long term;
    private long proposedTimestamp;

    /** Entries of one size, proposed at {@code entriesPerSecond} with at most {@code maxInFlight} pending. */
    record Writer(int entryBytes, int entriesPerSecond, int maxInFlight) {}

    record Load(List<Writer> writers, int seconds) {}

    private BenchmarkReplica(LogOptions options, Transport transport) {
        log = RaftLog.open(options, transport, this, new SimpleMeterRegistry());
        transport.register(RUN_LOAD, this::runLoad);
        transport.register(READ, request -> log.readLastTimestamp());
    }

    static void main(String[] arguments) throws Exception {
        List<NodeAddress> addresses = LogBenchmark.listReplicas(Integer.parseInt(arguments[1]));
        BenchmarkReplica replica = new BenchmarkReplica(
                new LogOptions(Path.of(arguments[0]), addresses, List.of(), null),
                NettyTransport.start(addresses.get(Integer.parseInt(arguments[2]))));
        ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
        while (parent.isAlive() && System.in.available() == 0) {
            replica.appendEntry(List.of());
            replica.log.allowTruncation(replica.appliedTimestamp - TRUNCATION_LAG_NANOS);
            Thread.sleep(5);
        }
        replica.log.close();
        System.exit(0);
    }

    static String formatLatency(Histogram nanos) {
        return "p50 %.2f p99 %.2f max %.1f ms"
                .formatted(
                        nanos.getValueAtPercentile(50) / 1e6,
                        nanos.getValueAtPercentile(99) / 1e6,
                        nanos.getMaxValue() / 1e6);
    }

    @Override
    public void apply(long lastTimestamp, Bytes control) {
        appliedTimestamp = lastTimestamp;
    }

    @Override
    public Bytes saveSnapshot() {
        return Bytes.EMPTY;
    }

    @Override
    public void restoreSnapshot(Bytes snapshot) {}

    @Override
    public synchronized void startLeading(long newTerm, long lastTimestamp) {
        term = newTerm;
        proposedTimestamp = lastTimestamp;
    }

    @Override
    public synchronized void stopLeading() {
        term = 0;
    }

    private synchronized CompletableFuture<AppendResult> appendEntry(List<LogEntry.Section> sections) {
        long previousTimestamp = proposedTimestamp;
        proposedTimestamp = Math.max(previousTimestamp + 1, System.nanoTime());
        return log.compareAndAppend(term, new LogEntry(previousTimestamp, proposedTimestamp, Bytes.EMPTY, sections));
    }

    private CompletableFuture<String> runLoad(Load load) {
        Executor executor = task -> Thread.ofPlatform().start(task);
        return load.writers().stream()
                .map(writer -> CompletableFuture.supplyAsync(() -> runWriter(writer, load.seconds()), executor))
                .reduce((first, second) -> first.thenCombine(second, String::concat))
                .orElseThrow();
    }

    private String runWriter(Writer writer, int seconds) {
        byte[] data = new byte[writer.entryBytes() / PARTITION_COUNT];
        ThreadLocalRandom.current().nextBytes(data);
        List<LogEntry.Section> sections = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new LogEntry.Section(partition, Bytes.wrap(data)))
                .toList();
        Histogram latency = new ConcurrentHistogram(3);
        AtomicLong failureCount = new AtomicLong();
        Semaphore permits = new Semaphore(writer.maxInFlight());
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        for (long dueNanos = System.nanoTime();
                System.nanoTime() < endNanos;
                dueNanos += TimeUnit.SECONDS.toNanos(1) / writer.entriesPerSecond()) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            permits.acquireUninterruptibly();
            long startNanos = System.nanoTime();
            appendEntry(sections).thenAccept(result -> {
                if (result instanceof AppendResult.Committed) {
                    latency.recordValue(System.nanoTime() - startNanos);
                } else {
                    failureCount.incrementAndGet();
                }
                permits.release();
            });
        }
        permits.acquireUninterruptibly(writer.maxInFlight());
        long rate = latency.getTotalCount() / seconds;
        return "  commit of %d B: %d/s, %d MB/s, %s, %d failed%n"
                .formatted(
                        writer.entryBytes(),
                        rate,
                        rate * writer.entryBytes() / 1_000_000,
                        formatLatency(latency),
                        failureCount.get());
    }
}
