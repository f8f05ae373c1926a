package dev.tidemark.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.VersionRange;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NettyTransportTest {
    private static final long TIMEOUT_MILLIS = 20_000;
    private static final Endpoint<Long, Long> INCREMENT =
            Endpoint.of("increment", Lane.INTERACTIVE, Long.class, Long.class);
    private static final Endpoint<Bytes, Bytes> ECHO = Endpoint.of("echo", Lane.BULK, Bytes.class, Bytes.class);

    private final NodeAddress serverAddress = TestPorts.allocateAddress();
    private final NettyTransport client = new NettyTransport(TestPorts.allocateAddress(), 1, PeerOptions.PLAINTEXT);
    private NettyTransport server;

    @BeforeEach
    void startServer() throws IOException {
        server = NettyTransport.start(serverAddress);
    }

    @AfterEach
    void closeTransports() {
        client.close();
        server.close();
    }

    @Test
    void deliversRequestsInOrder() {
        List<Long> received = new ArrayList<>();
        server.register(INCREMENT, value -> {
            received.add(value);
            return completedFuture(value + 1);
        });
        List<Long> values = LongStream.range(0, 30_000).boxed().toList();
        List<CompletableFuture<Long>> calls =
                values.stream().map(value -> callIncrement(client, value)).toList();
        values.forEach(value -> assertThat(calls.get(value.intValue()).join()).isEqualTo(value + 1));
        assertThat(received).isEqualTo(values);
    }

    @Test
    void transfersMessagesLargerThanTheOutboundBuffer() {
        server.register(ECHO, CompletableFuture::completedFuture);
        byte[] payload = new byte[9 << 20];
        new Random(1).nextBytes(payload);
        IntStream.range(0, 8)
                .mapToObj(index -> client.call(serverAddress, ECHO, Bytes.wrap(payload), TIMEOUT_MILLIS))
                .toList()
                .forEach(call -> assertThat(Arrays.equals(call.join().getArray(), payload))
                        .isTrue());
    }

    /** TLS does not hide lengths, so compression would show how much one user's values resemble another's. */
    @Test
    void batchesCallsFromAnotherHostWithoutCompression() {
        Endpoint<Bytes, Bytes> endpoint = ECHO.withLane(Lane.INTERACTIVE);
        server.register(endpoint, CompletableFuture::completedFuture);
        MeterRegistry meters = new SimpleMeterRegistry();
        server.bindTo(meters);
        try (NettyTransport remote = new NettyTransport(new NodeAddress("remote", 1), 2, PeerOptions.PLAINTEXT)) {
            List<CompletableFuture<Bytes>> calls = IntStream.range(0, 5000)
                    .mapToObj(length ->
                            remote.call(serverAddress, endpoint, Bytes.wrap(new byte[length]), TIMEOUT_MILLIS))
                    .toList();
            IntStream.range(0, 5000)
                    .forEach(length -> assertThat(calls.get(length).join()).isEqualTo(Bytes.wrap(new byte[length])));
        }
        assertThat(meters.get("tidemark.rpc.sent.bytes")
                        .tag("lane", "interactive")
                        .functionCounter()
                        .count())
                .isBetween(5000.0 * 2500, 5000.0 * (2500 + 100));
    }

    @Test
    void servesOtherLanesWhileTheBulkLaneIsBusy() {
        CompletableFuture<Bytes> release = new CompletableFuture<>();
        CompletableFuture<Empty> entered = new CompletableFuture<>();
        server.register(ECHO, request -> {
            entered.complete(Empty.INSTANCE);
            return completedFuture(release.join());
        });
        server.register(INCREMENT, value -> completedFuture(value + 1));
        CompletableFuture<Bytes> bulkCall = client.call(serverAddress, ECHO, Bytes.EMPTY, TIMEOUT_MILLIS);
        entered.join();
        assertThat(callIncrement(client, 1).join()).isEqualTo(2);
        release.complete(Bytes.EMPTY);
        assertThat(bulkCall.join()).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void reportsFailuresAlikeForLocalAndRemoteCalls() {
        for (Transport caller : List.of(client, server)) {
            assertTransportFailure(callIncrement(caller, 0), "does not serve", false);
        }
        server.register(INCREMENT, value -> switch (value.intValue()) {
            case 0 -> throw SqlException.createUnsupported("zero");
            case 1 -> CompletableFuture.failedFuture(new IllegalStateException("broken handler"));
            default -> new CompletableFuture<>();
        });
        for (Transport caller : List.of(client, server)) {
            assertThatThrownBy(callIncrement(caller, 0)::join)
                    .cause()
                    .isInstanceOf(SqlException.class)
                    .hasMessage("zero is not supported");
            assertTransportFailure(callIncrement(caller, 1), "broken handler", true);
            assertTransportFailure(caller.call(serverAddress, INCREMENT, 2L, 30), "no response within 30 ms", true);
        }
    }

    @Test
    void failsPendingCallsWhenThePeerStopsAndReconnectsAfterwards() throws Exception {
        CompletableFuture<Empty> received = new CompletableFuture<>();
        server.register(INCREMENT, value -> {
            received.complete(Empty.INSTANCE);
            return new CompletableFuture<>();
        });
        CompletableFuture<Long> pending = callIncrement(client, 1);
        received.join();
        server.close();
        assertTransportFailure(pending, "closed", true);
        assertTransportFailure(callIncrement(client, 1), "cannot connect", false);
        startServer();
        server.register(INCREMENT, value -> completedFuture(value + 1));
        Thread.sleep(50);
        assertThat(callIncrement(client, 1).join()).isEqualTo(2);
    }

    @Test
    void refusesCallsPastThePendingLimit() {
        server.register(INCREMENT, value -> new CompletableFuture<>());
        for (int index = 0; index < ClientConnection.MAX_PENDING_CALLS; index++) {
            callIncrement(client, index);
        }
        assertTransportFailure(callIncrement(client, 0), "already pending", false);
    }

    @Test
    void closesConnectionsOfOtherProtocolsAndVersions() throws IOException {
        byte[] otherVersion =
                ByteBufUtil.getBytes(new Preamble(new VersionRange(99, 99), 0, false, Lane.CONTROL).encode());
        assertThat(readUntilClosed(otherVersion)).hasSameSizeAs(otherVersion).isNotEqualTo(otherVersion);
        assertThat(readUntilClosed("GET / HTTP/1.1\r\n".getBytes(StandardCharsets.UTF_8)))
                .isEmpty();
    }

    @Test
    void acceptsExactlyThePeersWhoseVersionsOverlap() {
        Preamble own = new Preamble(new VersionRange(6, 7), 0, false, Lane.CONTROL);
        for (int min = 0; min < 10; min++) {
            for (int max = min; max < 10; max++) {
                List<Preamble> received = new ArrayList<>();
                new EmbeddedChannel(new Preamble.Decoder(received::add))
                        .writeInbound(new Preamble(new VersionRange(min, max), 0, false, Lane.CONTROL).encode());
                assertThat(own.findIncompatibility(received.getFirst()) == null)
                        .as("%d to %d", min, max)
                        .isEqualTo(min <= 7 && max >= 6);
            }
        }
    }

    @Test
    void refusesAClusterVersionAboveItsOwn() {
        server.requireVersion(VersionRange.SUPPORTED.max());
        assertThatThrownBy(() -> server.requireVersion(VersionRange.SUPPORTED.max() + 1))
                .hasMessageContaining("install a later release");
        assertThat(new VersionRange(5, 7).startAt(6)).isEqualTo(new VersionRange(6, 7));
    }

    @Test
    void refusesNodesOfAnotherCluster() {
        server.register(INCREMENT, value -> completedFuture(value + 1));
        try (NettyTransport other =
                new NettyTransport(TestPorts.allocateAddress(), 1, new PeerOptions("other", null, Map.of()))) {
            assertTransportFailure(callIncrement(other, 1), "another cluster name", false);
        }
    }

    @Test
    void refusesCallsFromAnotherLogOnAnOpenConnection() {
        Endpoint<Long, Long> report =
                Endpoint.of("report", Lane.CONTROL, Long.class, Long.class).withCrossLogAccess();
        server.register(INCREMENT, value -> completedFuture(value + 1));
        server.register(report, value -> completedFuture(value));
        server.bindToLog("first");
        assertThat(callIncrement(client, 1).join()).isEqualTo(2);

        client.bindToLog("second");
        assertTransportFailure(callIncrement(client, 1), "another log", false);
        assertThat(client.call(serverAddress, report, 1L, TIMEOUT_MILLIS).join())
                .isEqualTo(1);

        client.bindToLog("first");
        assertThat(callIncrement(client, 1).join()).isEqualTo(2);
    }

    private byte[] readUntilClosed(byte[] request) throws IOException {
        try (Socket socket = new Socket(serverAddress.host(), serverAddress.port())) {
            socket.setSoTimeout(5_000);
            socket.getOutputStream().write(request);
            return socket.getInputStream().readAllBytes();
        }
    }

    private CompletableFuture<Long> callIncrement(Transport caller, long value) {
        return caller.call(serverAddress, INCREMENT, value, TIMEOUT_MILLIS);
    }

    private static void assertTransportFailure(CompletableFuture<?> call, String reason, boolean possiblyDelivered) {
        assertThatThrownBy(call::join)
                .cause()
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        TransportException.class,
                        failure -> assertThat(failure.isPossiblyDelivered()).isEqualTo(possiblyDelivered));
    }
}
