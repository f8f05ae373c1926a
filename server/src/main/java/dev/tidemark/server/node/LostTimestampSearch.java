package dev.tidemark.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the nodes and the archive for the highest timestamp of the entries that an override has lost, so that the log does not use it again.
 * One that does not answer within {@code timeout} is recognized later, by its override term.
 */
record LostTimestampSearch(Transport transport, Duration timeout) {
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    static final Endpoint<Timestamp, Timestamp> ASK_NODE =
            Endpoint.of("node.get-newest-timestamp", Lane.BULK, Timestamp.class, Timestamp.class);

    /** Separate from {@link #ASK_NODE}, because the store may hang. */
    static final Endpoint<Timestamp, Timestamp> ASK_ARCHIVE =
            Endpoint.of("archive.get-newest-timestamp", Lane.BULK, Timestamp.class, Timestamp.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(LostTimestampSearch.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Executor EXECUTOR =
            task -> Thread.ofVirtual().name("lost-timestamp-search").start(task);

    /** The end of the surviving log in a request, and the newest known timestamp in a response. */
    record Timestamp(long micros) {}

    /** Returns the newest known timestamp. It may block, and may return any lower value if that is not after {@code survivingTimestamp}. */
    interface Source {
        long readNewestTimestamp(long survivingTimestamp) throws IOException;
    }

    void registerSources(Source node, Source archive) {
        registerSource(ASK_NODE, node);
        registerSource(ASK_ARCHIVE, archive);
    }

    CompletableFuture<Long> findLostTimestamp(ClusterState surviving) {
        Timestamp request = new Timestamp(surviving.lastTimestamp());
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        for (Topology.Node node : surviving.topology().nodes().values()) {
            if (!node.roles().isEmpty()
                    || !surviving.topology().listPartitions(node.id()).isEmpty()) {
                answers.add(CompletableFuture.supplyAsync(() -> askNode(node.address(), ASK_NODE, request), EXECUTOR));
            }
            if (node.roles().contains(Topology.Role.LOG)) {
                answers.add(
                        CompletableFuture.supplyAsync(() -> askNode(node.address(), ASK_ARCHIVE, request), EXECUTOR));
            }
        }
        return answers.stream()
                .reduce(CompletableFuture.completedFuture(0L), (left, right) -> left.thenCombine(right, Math::max));
    }

    private void registerSource(Endpoint<Timestamp, Timestamp> endpoint, Source source) {
        transport.register(
                endpoint,
                request -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return new Timestamp(source.readNewestTimestamp(request.micros()));
                            } catch (IOException failure) {
                                throw new UncheckedIOException(failure);
                            }
                        },
                        EXECUTOR));
    }

    /** Returns 0 after {@code timeout}. */
    private long askNode(NodeAddress address, Endpoint<Timestamp, Timestamp> endpoint, Timestamp request) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                long remainingMillis = Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
                return transport
                        .call(address, endpoint, request, remainingMillis)
                        .join()
                        .micros();
            } catch (CompletionException failure) {
                if (deadlineNanos - System.nanoTime() < RETRY_DELAY.toNanos()) {
                    LOGGER.warn(
                            "the log continues after the override although {} of {} has failed: {}",
                            endpoint.name(),
                            address,
                            failure.getMessage());
                    return 0;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }
}
