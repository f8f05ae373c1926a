package dev.tidemark.transport;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures echo calls between two transports in one process, each with one event loop per lane. With a security
 * directory for 127.0.0.1 as its argument it uses TLS.
 */
final class TransportBenchmark {
    private static final Endpoint<byte[], byte[]> ECHO =
            Endpoint.of("echo", Lane.INTERACTIVE, byte[].class, byte[].class);
    private static final long PHASE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TIMEOUT_MILLIS = 10_000;

    private TransportBenchmark() {}

    static void main(String[] arguments) throws Exception {
        MutualTls tls = arguments.length == 0
                ? null
                : MutualTls.load(
                        Path.of(arguments[0], "node.crt"),
                        Path.of(arguments[0], "node.key"),
                        Path.of(arguments[0], "ca.crt"));
        PeerOptions options = new PeerOptions("benchmark", tls, Map.of());
        NodeAddress address = TestPorts.allocateAddress();
        try (NettyTransport server = new NettyTransport(address, 1, options);
                NettyTransport client = new NettyTransport(TestPorts.allocateAddress(), 1, options)) {
            server.register(ECHO, CompletableFuture::completedFuture);
            server.listen(address.host());
            for (int round = 0; round < 4; round++) {
                System.out.printf(
                        "round %d: 100 B, 1 in flight %,.0f/s; 100 B, 256 in flight %,.0f/s; 1 MiB, 4 in flight %,.0f/s%n",
                        round,
                        measureRate(client, address, 100, 1),
                        measureRate(client, address, 100, 256),
                        measureRate(client, address, 1 << 20, 4));
            }
        }
    }

    private static double measureRate(Transport client, NodeAddress target, int payloadBytes, int inFlightCount)
            throws InterruptedException {
        byte[] payload = new byte[payloadBytes];
        Semaphore permits = new Semaphore(inFlightCount);
        LongAdder responseCount = new LongAdder();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < PHASE_NANOS) {
            permits.acquire();
            client.call(target, ECHO, payload, TIMEOUT_MILLIS)
                    .thenRun(responseCount::increment)
                    .whenComplete((result, failure) -> permits.release());
        }
        permits.acquire(inFlightCount);
        return responseCount.sum() * 1e9 / (System.nanoTime() - startNanos);
    }
}
