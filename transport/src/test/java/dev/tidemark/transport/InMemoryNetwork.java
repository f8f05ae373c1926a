package dev.tidemark.transport;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import io.netty.util.HashedWheelTimer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Connects transports inside one process. Messages pass through their codecs and are delivered on one thread per node
 * and lane. A blocked link drops messages silently, so calls over it time out; a stopped node fails calls at once.
 */
public final class InMemoryNetwork implements AutoCloseable {
    private final Map<NodeAddress, Node> nodes = new ConcurrentHashMap<>();
    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Set<NodeAddress> isolatedNodes = ConcurrentHashMap.newKeySet();
    private final Map<NodeAddress, Lane> blockedLanesBySource = new ConcurrentHashMap<>();
    private final Map<Link, Integer> maxBytesByLink = new ConcurrentHashMap<>();
    private final Map<Map.Entry<NodeAddress, Lane>, Long> delayMillisBySource = new ConcurrentHashMap<>();
    private final HashedWheelTimer timer =
            new HashedWheelTimer(new DefaultThreadFactory("in-memory-timeout", true), 5, TimeUnit.MILLISECONDS);

    /** Starts a node without handlers at {@code address}, after stopping the one that was there. */
    public Transport startNode(NodeAddress address) {
        stopNode(address);
        Node node = new Node(address);
        nodes.put(address, node);
        return node;
    }

    /** Disconnects the node at {@code address} permanently, as if its process had been killed. */
    public void stopNode(NodeAddress address) {
        Node node = nodes.remove(address);
        if (node != null) {
            node.incomingCalls.forEach(call -> call.fail("the connection was closed", true));
        }
    }

    /** Drops the requests and responses that {@code source} sends to {@code target}. */
    public void blockLink(NodeAddress source, NodeAddress target) {
        blockedLinks.add(new Link(source, target));
    }

    /** Drops the requests and responses that {@code source} sends on {@code lane}. */
    public void blockLane(NodeAddress source, Lane lane) {
        blockedLanesBySource.put(source, lane);
    }

    /** Drops the requests and responses of over {@code maxBytes} that {@code source} sends to {@code target}. */
    public void limitMessageSize(NodeAddress source, NodeAddress target, int maxBytes) {
        maxBytesByLink.put(new Link(source, target), maxBytes);
    }

    /** Drops all messages between {@code address} and other nodes. */
    public void isolateNode(NodeAddress address) {
        isolatedNodes.add(address);
    }

    /** Delays all later messages that {@code source} sends. */
    public void delayNode(NodeAddress source, long delayMillis) {
        Stream.of(Lane.values()).forEach(lane -> delayLane(source, lane, delayMillis));
    }

    /** Delays the later messages that {@code source} sends on {@code lane}. */
    public void delayLane(NodeAddress source, Lane lane, long delayMillis) {
        delayMillisBySource.put(Map.entry(source, lane), delayMillis);
    }

    public void healPartitions() {
        blockedLinks.clear();
        blockedLanesBySource.clear();
        isolatedNodes.clear();
        maxBytesByLink.clear();
    }

    @Override
    public void close() {
        List.copyOf(nodes.keySet()).forEach(this::stopNode);
    }

    private void deliver(
            Node source, Node target, Lane lane, Consumer<ByteWriter> encoder, Consumer<ByteReader> decoder) {
        boolean isolated = isolatedNodes.contains(source.address) || isolatedNodes.contains(target.address);
        boolean blocked = blockedLinks.contains(new Link(source.address, target.address))
                || blockedLanesBySource.get(source.address) == lane;
        if (isolated || blocked || !source.isRunning()) {
            return;
        }
        ByteWriter writer = new ByteWriter(256);
        encoder.accept(writer);
        if (maxBytesByLink.get(new Link(source.address, target.address)) instanceof Integer maxBytes
                && writer.toByteArray().length > maxBytes) {
            return;
        }
        Runnable delivery = () -> target.executors.get(lane.ordinal()).execute(() -> {
            if (target.isRunning()) {
                decoder.accept(new ByteReader(writer.toByteArray()));
            }
        });
        if (delayMillisBySource.get(Map.entry(source.address, lane)) instanceof Long delayMillis) {
            timer.newTimeout(_ -> delivery.run(), delayMillis, TimeUnit.MILLISECONDS);
        } else {
            delivery.run();
        }
    }

    private record Link(NodeAddress source, NodeAddress target) {}

    private final class Node implements Transport {
        private final NodeAddress address;
        private final HandlerRegistry registry = new HandlerRegistry();
        private final Set<Call<?, ?>> incomingCalls = ConcurrentHashMap.newKeySet();
        private final List<Executor> executors = Stream.of(Lane.values())
                .<Executor>map(lane -> new ThreadPoolExecutor(
                        0,
                        1,
                        1,
                        TimeUnit.SECONDS,
                        new LinkedBlockingQueue<>(),
                        Thread.ofPlatform().daemon().factory()))
                .toList();

        Node(NodeAddress address) {
            this.address = address;
        }

        boolean isRunning() {
            return nodes.get(address) == this;
        }

        @Override
        public NodeAddress getLocalAddress() {
            return address;
        }

        @Override
        public <Q, R> CompletableFuture<R> call(
                NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            Call<Q, R> call = new Call<>(target, endpoint, request, timeoutMillis, registry.getLogTag());
            Node peer = nodes.get(target);
            if (peer == null || !isRunning()) {
                executors.get(endpoint.lane().ordinal()).execute(() -> call.fail("cannot connect", false));
            } else if (peer == this) {
                call.invokeLocally(registry, timer);
            } else {
                call.startTimeout(timer);
                peer.incomingCalls.add(call);
                call.whenComplete((response, failure) -> peer.incomingCalls.remove(call));
                deliver(
                        this,
                        peer,
                        endpoint.lane(),
                        call::writeRequest,
                        requestReader -> Frames.serveRequest(
                                requestReader,
                                peer.registry,
                                encoder -> deliver(
                                        peer,
                                        this,
                                        endpoint.lane(),
                                        encoder,
                                        reader -> Frames.completeCall(reader, call))));
            }
            return call;
        }

        @Override
        public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
            registry.register(endpoint, handler, null);
        }
    }
}
