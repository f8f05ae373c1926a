package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpBatch;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResults;
import dev.tidemark.commit.protocol.LookUpTarget;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.PeerOptions;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.TransportException;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Reads an index through workers whose responses the test sends. A worker returns the key and the timestamp of each look-up. */
class LookUpClientTest implements Transport {
    private static final NodeAddress LOCAL_ADDRESS = new NodeAddress("gateway", 0);
    private static final int REPLICA_COUNT = 3;
    private static final long FRONTIER = 100;
    private static final TableDefinition TABLE = TableDefinition.create(
                    100,
                    "items",
                    TableKind.BASE,
                    List.of(ColumnDefinition.of("id", SqlType.INT8), ColumnDefinition.of("owner", SqlType.INT8)),
                    List.of(0),
                    "items_pkey")
            .withIndexes(List.of(new TableDefinition.Index(101, "items_owner", List.of(1))));

    private final NettyTransport loops = new NettyTransport(LOCAL_ADDRESS, 1, PeerOptions.PLAINTEXT);
    private final BlockingQueue<SentCall> sentCalls = new LinkedBlockingQueue<>();
    private final BlockingQueue<SentCall> sentProbes = new LinkedBlockingQueue<>();
    private ReplicaChooser chooser = new ReplicaChooser(0, Platform.SYSTEM);
    private LookUpClient client = new LookUpClient(this, Platform.SYSTEM, chooser);
    private Topology topology = createTopology(1);

    private record SentCall(int nodeId, List<LookUp> lookUps, CompletableFuture<LookUpResults> response) {
        void sendRows() {
            response.complete(new LookUpResults(
                    FRONTIER,
                    lookUps.stream()
                            .map(lookUp -> new LookUpResult(List.of(Row.of(lookUp.key(), lookUp.timestamp())), 1))
                            .toList()));
        }
    }

    @AfterEach
    void stopLoops() {
        loops.close();
    }

    @Test
    void concurrentReadsShareOneCallForEachGroupAndGetTheirOwnRows() {
        topology = createTopology(8);
        List<LookUpCall> calls = runOnLoop(() ->
                LongStream.range(0, 20).mapToObj(key -> startCall(key, key + 1)).toList());

        List<SentCall> sent = Stream.generate(this::takeCall).limit(8).toList();
        assertThat(sent).allMatch(call -> call.lookUps().size() == 20);
        assertThat(sent.stream().flatMap(call -> call.lookUps().getFirst().listPartitions().stream()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 16).boxed().toList());
        sent.forEach(SentCall::sendRows);
        for (int key = 0; key < calls.size(); key++) {
            assertThat(calls.get(key).awaitRows()).hasSize(8).containsOnly(createRow(key, key + 1));
        }
        assertThat(sentCalls).isEmpty();
    }

    @Test
    void readThatWaitsForItsWorkerDoesNotDelayOthers() {
        for (int count = 0; count < 100; count++) {
            startCall(0, FRONTIER);
            takeCall().sendRows();
        }
        List<LookUpCall> calls =
                runOnLoop(() -> List.of(startCall(1, FRONTIER + 1), startCall(2, FRONTIER), startCall(3, FRONTIER)));

        assertThat(takeCall().lookUps()).hasSize(1);
        takeCall().sendRows();
        assertThat(calls.get(1).awaitRows()).containsExactly(createRow(2, FRONTIER));
        assertThat(calls.get(2).awaitRows()).containsExactly(createRow(3, FRONTIER));
    }

    @Test
    void slowReplicaIsHedgedAndThenAvoided() {
        LookUpCall call = startCall(1, 1);
        CompletableFuture<List<Update>> rows = CompletableFuture.supplyAsync(call::awaitRows);
        SentCall slow = takeCall();
        SentCall hedge = takeCall();
        assertThat(hedge.nodeId()).isNotEqualTo(slow.nodeId());
        hedge.sendRows();

        assertThat(rows.join()).containsExactly(createRow(1, 1));
        assertThat(IntStream.range(0, 100))
                .noneMatch(rotation ->
                        chooser.chooseReplica(topology, topology.replicas().getFirst(), Set.of(), rotation, true)
                                == slow.nodeId());
    }

    @Test
    void workerWithAnOldFrontierIsProbedAndAvoidedInALargeCluster() {
        ManualClock clock = new ManualClock();
        chooser = new ReplicaChooser(0, clock);
        client = new LookUpClient(this, clock, chooser);
        topology = createTopology(4);
        startCall(1, 1);
        List<SentCall> sent = Stream.generate(this::takeCall).limit(4).toList();
        SentCall lagging = sent.getLast();
        for (SentCall call : sent) {
            clock.nowNanos += call.equals(lagging) ? 2 * LagDetector.MAX_EXTRA_DELAY_NANOS : 0;
            long frontier = call.equals(lagging) ? FRONTIER : FRONTIER + 1;
            call.response().complete(new LookUpResults(frontier, List.of(new LookUpResult(List.of(), 0))));
        }

        client.updateLaggingWorkers();

        List<Integer> group = topology.replicas().get((lagging.nodeId() - 1) / REPLICA_COUNT);
        assertThat(sentProbes).isNotEmpty().allMatch(probe -> group.contains(probe.nodeId()));
        assertThat(IntStream.range(0, 100))
                .noneMatch(rotation ->
                        chooser.chooseReplica(topology, group, Set.of(), rotation, true) == lagging.nodeId());
    }

    @Test
    void workerWithALongQueueIsAvoidedInALargeCluster() {
        ManualClock clock = new ManualClock();
        chooser = new ReplicaChooser(0, clock);
        client = new LookUpClient(this, clock, chooser);
        topology = createTopology(4);
        startCall(1, 0);
        List<SentCall> sent = Stream.generate(this::takeCall).limit(4).toList();
        SentCall queued = sent.getLast();
        for (SentCall call : sent) {
            clock.nowNanos += call.equals(queued) ? 100 * LagDetector.MAX_EXTRA_DELAY_NANOS : 0;
            call.sendRows();
        }

        client.updateLaggingWorkers();
        client.updateLaggingWorkers();

        List<Integer> group = topology.replicas().get((queued.nodeId() - 1) / REPLICA_COUNT);
        assertThat(chooser.chooseReplica(topology, group, Set.of(), 0, true)).isNotEqualTo(queued.nodeId());
    }

    @Test
    void failureOfOneGroupLeavesNoResult() {
        topology = createTopology(2);
        LookUpCall call = startCall(1, 1);
        takeCall().sendRows();
        takeCall().response().completeExceptionally(new TransportException("the connection was closed", true));

        assertThat(call.awaitRows()).isNull();
        assertThat(chooser.hasSuspects()).isTrue();
    }

    @Test
    void declinedKeyspaceIsSkippedForSomeReads() {
        LookUpCall call = startCall(1, 1);
        takeCall().response().complete(new LookUpResults(FRONTIER, List.of(LookUpResult.DECLINED)));

        assertThat(call.awaitRows()).isNull();
        assertThat(Stream.generate(() -> startCall(1, 1) == null).limit(100).takeWhile(isSkipped -> isSkipped))
                .hasSize(32);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        SentCall call = new SentCall(target.port(), ((LookUpBatch) request).lookUps(), new CompletableFuture<>());
        (call.lookUps().isEmpty() ? sentProbes : sentCalls).add(call);
        return (CompletableFuture<R>) call.response();
    }

    @Override
    public NodeAddress getLocalAddress() {
        return LOCAL_ADDRESS;
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        throw new AssertionError("a gateway serves no look-ups");
    }

    private LookUpCall startCall(long key, long timestamp) {
        ReadSpec spec = ReadSpec.of(TABLE.id(), new KeyCondition.Equal(List.of(1), Set.of(KeyCodec.encode(key))));
        var context = new WorkerCall.Context(
                client.getPlatform(), () -> topology, chooser, Cancellation::new, null, MemoryContext.UNTRACKED);
        return client.tryStartCall(context, LookUpTarget.find(spec, TABLE), timestamp, 0);
    }

    /** Runs {@code task} on the loop's own thread, so that nothing is sent before it has returned. */
    private <T> T runOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                        task, (CarrierLoop) loops.getInteractiveLoops().next())
                .join();
    }

    private SentCall takeCall() {
        try {
            SentCall call = sentCalls.poll(30, TimeUnit.SECONDS);
            assertThat(call).as("the next call to a worker").isNotNull();
            return call;
        } catch (InterruptedException e) {
            throw new AssertionError("the test was interrupted", e);
        }
    }

    private static Update createRow(long key, long timestamp) {
        return new Update(Row.of(KeyCodec.encode(key), timestamp), 1);
    }

    /** Each group has two partitions, and its workers share another host than the gateway's. */
    static Topology createTopology(int groupCount) {
        return new Topology(
                groupCount,
                IntStream.rangeClosed(1, REPLICA_COUNT * groupCount)
                        .mapToObj(id ->
                                new Topology.Node(id, new NodeAddress("workers", id), Set.of(Topology.Role.WORKER)))
                        .collect(Collectors.toMap(Topology.Node::id, node -> node)),
                IntStream.range(0, 2 * groupCount)
                        .mapToObj(partition -> IntStream.rangeClosed(1, REPLICA_COUNT)
                                .mapToObj(replica -> partition % groupCount * REPLICA_COUNT + replica)
                                .toList())
                        .toList());
    }
}
