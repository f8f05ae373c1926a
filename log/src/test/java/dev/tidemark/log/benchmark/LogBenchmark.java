package dev.tidemark.log.benchmark;

import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.benchmark.BenchmarkReplica.Load;
import dev.tidemark.log.benchmark.BenchmarkReplica.Writer;
import dev.tidemark.log.feed.RemoteLogFeed;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures three replica processes on loopback with fsync, and four cursors in this process.
 *
 * <p>Arguments: an empty directory, the first of four ports, then any of {@code latency}, {@code throughput}, {@code
 * sweep}, {@code read} and {@code failover}.
 */
final class LogBenchmark implements AutoCloseable {
    private static final int UNPACED = 1_000_000_000;
    private static final int LOAD_SECONDS = 4;
    private static final int FAILOVER_COUNT = 11;
    private static final long TIMEOUT_MILLIS = 60_000;

    private final Path directory;
    private final List<NodeAddress> replicas;
    private final Map<NodeAddress, Process> processes = new HashMap<>();
    private final NettyTransport transport;
    private final LeaderClient client;
    private final Recorder deliveryNanos = new Recorder(3);
    private final AtomicLong longestSilenceNanos = new AtomicLong();

    private LogBenchmark(Path directory, int firstPort) throws IOException {
        this.directory = directory;
        replicas = listReplicas(firstPort);
        transport = NettyTransport.start(new NodeAddress("127.0.0.1", firstPort + replicas.size()));
        client = new LeaderClient(transport, () -> replicas);
    }

    static void main(String[] arguments) throws Exception {
        try (LogBenchmark benchmark = new LogBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]))) {
            benchmark.startCluster();
            for (String name : List.of(arguments).subList(2, arguments.length)) {
                benchmark.runScenario(name);
            }
        }
    }

    static List<NodeAddress> listReplicas(int firstPort) {
        return IntStream.range(0, 3)
                .mapToObj(index -> new NodeAddress("127.0.0.1", firstPort + index))
                .toList();
    }

    @Override
    public void close() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
        transport.close();
    }

    private void startCluster() throws Exception {
        for (NodeAddress replica : replicas) {
            startReplica(replica);
        }
        awaitLeader();
        for (int partition = 0; partition < BenchmarkReplica.PARTITION_COUNT; partition++) {
            LogFeed.Cursor cursor =
                    new RemoteLogFeed(transport, () -> replicas, partition).openCursor(0, 0, Set.of(partition));
            Thread.ofPlatform().daemon().start(() -> followLog(cursor));
        }
        runLoad("warm-up", new Writer(1024, UNPACED, 16));
    }

    private void runScenario(String name) throws Exception {
        switch (name) {
            case "latency" -> {
                runLoad("one in flight", new Writer(4096, UNPACED, 1));
                runLoad("paced", new Writer(1024, 2000, 64));
                runLoad("paced", new Writer(1024, 10_000, 64));
            }
            case "throughput" -> {
                runLoad("paced", new Writer(32 << 10, 3000, 64));
                runLoad("16 in flight", new Writer(32 << 10, UNPACED, 16));
            }
            case "sweep" -> {
                runLoad("large chunks", new Writer(1024, 2000, 64), new Writer(1 << 20, 286, 4));
                runLoad("small chunks", new Writer(1024, 2000, 64), new Writer(128 << 10, 2288, 8));
            }
            case "read" -> measureReads();
            case "failover" -> {
                for (String fault : List.of("kill", "pause", "stop")) {
                    measureFailover(fault);
                }
            }
            default -> throw new IllegalArgumentException("unknown scenario " + name);
        }
    }

    private void runLoad(String name, Writer... writers) {
        deliveryNanos.reset();
        Duration cpuBefore = getReplicaCpuTime();
        String report = client.call(BenchmarkReplica.RUN_LOAD, new Load(List.of(writers), LOAD_SECONDS), TIMEOUT_MILLIS)
                .join();
        System.out.printf(
                "%s%n%s  proposal to cursor: %s; replicas used %.1f cores%n",
                name,
                report,
                BenchmarkReplica.formatLatency(deliveryNanos.getIntervalHistogram()),
                getReplicaCpuTime().minus(cpuBefore).toMillis() / 1000.0 / LOAD_SECONDS);
    }

    private void measureReads() {
        Histogram latency = new Histogram(3);
        for (int index = 0; index < 20_000; index++) {
            long startNanos = System.nanoTime();
            client.call(BenchmarkReplica.READ, Empty.INSTANCE, TIMEOUT_MILLIS).join();
            latency.recordValue(System.nanoTime() - startNanos);
        }
        System.out.println("read timestamp from a client: " + BenchmarkReplica.formatLatency(latency));
    }

    private void measureFailover(String fault) throws Exception {
        List<Long> stallMillis = new ArrayList<>();
        while (stallMillis.size() < FAILOVER_COUNT) {
            NodeAddress leader = awaitLeader();
            Process process = processes.get(leader);
            longestSilenceNanos.set(0);
            switch (fault) {
                case "kill" -> process.destroyForcibly();
                case "pause" -> sendSignal(process, "STOP");
                default -> process.outputWriter().append("stop").flush();
            }
            Thread.sleep(2000);
            if (fault.equals("pause")) {
                sendSignal(process, "CONT");
            } else {
                process.waitFor();
                startReplica(leader);
            }
            awaitLeader();
            stallMillis.add(TimeUnit.NANOSECONDS.toMillis(longestSilenceNanos.get()));
        }
        Collections.sort(stallMillis);
        System.out.println("longest silence at a cursor in ms, " + fault + " of the leader: " + stallMillis);
    }

    private void followLog(LogFeed.Cursor cursor) {
        try {
            long lastDeliveryNanos = System.nanoTime();
            while (cursor.poll(TIMEOUT_MILLIS) instanceof LogFeed.Batch.Entries(List<LogEntry> entries)) {
                long nowNanos = System.nanoTime();
                longestSilenceNanos.accumulateAndGet(nowNanos - lastDeliveryNanos, Math::max);
                lastDeliveryNanos = nowNanos;
                entries.forEach(entry -> deliveryNanos.recordValue(nowNanos - entry.lastTimestamp()));
            }
            System.out.println("a cursor fell behind the truncation limit");
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    /** Waits for one leader and two followers. */
    private NodeAddress awaitLeader() throws InterruptedException {
        while (true) {
            Thread.sleep(200);
            List<LogStatus.Role> roles = replicas.stream()
                    .map(replica -> transport
                            .call(replica, LogStatus.ENDPOINT, Empty.INSTANCE, TIMEOUT_MILLIS)
                            .handle((status, failure) -> failure == null ? status.role() : LogStatus.Role.WAITING)
                            .join())
                    .toList();
            if (roles.contains(LogStatus.Role.LEADER) && Collections.frequency(roles, LogStatus.Role.FOLLOWER) == 2) {
                return replicas.get(roles.indexOf(LogStatus.Role.LEADER));
            }
        }
    }

    private void startReplica(NodeAddress replica) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                BenchmarkReplica.class.getName(),
                directory.resolve("replica" + replica.port()).toString(),
                String.valueOf(replicas.getFirst().port()),
                String.valueOf(replicas.indexOf(replica))));
        processes.put(
                replica,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                directory.resolve(replica.port() + ".log").toFile()))
                        .start());
    }

    private Duration getReplicaCpuTime() {
        return processes.values().stream()
                .map(process -> process.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    private static void sendSignal(Process process, String signal) throws IOException, InterruptedException {
        new ProcessBuilder("kill", "-" + signal, String.valueOf(process.pid()))
                .start()
                .waitFor();
    }
}
