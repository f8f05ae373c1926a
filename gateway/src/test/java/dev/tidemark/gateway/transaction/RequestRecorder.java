package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.sequencer.Batch;
import dev.tidemark.commit.sequencer.Sequencer;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.admission.LargeWriteQueue;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.read.ReadCaches;
import dev.tidemark.log.AppendResult;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs {@link FreightMix} through the real coordinator and sequencer on one thread, in simulated time, and records the encoded
 * requests. Each statement is evaluated {@link #lagMillis} before it is ordered, so it conflicts as it would in a cluster.
 */
final class RequestRecorder implements Transport, LeaderCaller {
    private static final int PARTITION_COUNT = 48;
    static final long MAX_TAIL_BYTES = 128 << 20;
    private static final NodeAddress ADDRESS = new NodeAddress("worker", 1);
    private static final TransactionOptions OPTIONS = new TransactionOptions(null, null, 0, (_, _) -> List.of());

    /** Under this clock timestamps are consecutive, so they do not depend on how requests are grouped into entries. */
    private static final SequencerClock STOPPED_CLOCK = new SequencerClock() {
        @Override
        public long getWallMicros() {
            return 0;
        }

        @Override
        public long getMonotonicMicros() {
            return 0;
        }
    };

    private final FreightStore store = new FreightStore(PARTITION_COUNT);
    private final QueryResources resources = QueryResources.createStandalone();
    private final TransactionServices services = TransactionServices.create(
            1,
            RequestLimits.DEFAULT,
            resources,
            ClusterClient.create(Platform.SYSTEM, this),
            this,
            ReadCaches.create(resources.memory(), Platform.SYSTEM),
            LargeWriteQueue.createDefault(resources.memory()),
            SimulatedGateway.createUnlimitedLag(Platform.SYSTEM));
    private final ClusterState initialState = createState();
    private final Sequencer sequencer = createSequencer(
            Sequencer.Resources.createSerial(MAX_TAIL_BYTES), SequencerMetrics.register(new SimpleMeterRegistry()));
    private final List<List<byte[]>> requestsByMillisecond = new ArrayList<>();
    private final List<Long> timestampsByMillisecond = new ArrayList<>();
    private final int lagMillis;

    /** Records {@code durationMillis} of commits, at {@code rates} per second. */
    RequestRecorder(Map<FreightMix.Kind, Long> rates, int durationMillis, int lagMillis) {
        this.lagMillis = lagMillis;
        FreightMix mix = new FreightMix();
        Random random = new Random(1);
        for (long millis = 0; millis < durationMillis; millis++) {
            timestampsByMillisecond.add(sequencer.getLastTimestamp());
            requestsByMillisecond.add(new ArrayList<>());
            services.cluster().snapshots().refreshSnapshot(new Cancellation());
            List<FreightMix.Kind> arrivals = new ArrayList<>();
            for (Map.Entry<FreightMix.Kind, Long> rate : rates.entrySet()) {
                long count = (millis + 1) * rate.getValue() / 1000 - millis * rate.getValue() / 1000;
                arrivals.addAll(Collections.nCopies((int) count, rate.getKey()));
            }
            Collections.shuffle(arrivals, random);
            arrivals.forEach(kind -> commitSteps(mix.drawSteps(kind)));
        }
    }

    /** Returns the requests as they arrive from the network. */
    List<List<byte[]>> getRequestsByMillisecond() {
        return requestsByMillisecond;
    }

    long getLastTimestamp() {
        return sequencer.getLastTimestamp();
    }

    /** Returns a sequencer in the state before the first request. */
    Sequencer createSequencer(Sequencer.Resources resources, SequencerMetrics metrics) {
        Sequencer created = new Sequencer(initialState, 0, resources, STOPPED_CLOCK, metrics);
        Objects.requireNonNull(created.pollBatch(), "the first heartbeat");
        return created;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        if (!(request instanceof SequencerRequest submission)) {
            return CompletableFuture.completedFuture((R) new SequencerProtocol.StateResponse(
                    getLaggingTimestamp(),
                    initialState.catalog(),
                    initialState.topology(),
                    OutcomeHorizon.INITIAL,
                    null));
        }
        requestsByMillisecond
                .getLast()
                .add(SequencerProtocol.SUBMIT.requestCodec().encode(submission));
        CompletableFuture<SequencerResponse> response = new CompletableFuture<>();
        SequencerBenchmark.orderRequest(sequencer, submission, response);
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            store.apply(batch.assembleEntry(), initialState.catalog());
            batch.completeRequests(new AppendResult.Committed());
        }
        return (CompletableFuture<R>) response;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        if (request instanceof LookUpProtocol.LookUpBatch batch) {
            return CompletableFuture.completedFuture((R) new LookUpProtocol.LookUpResults(
                    0, Collections.nCopies(batch.lookUps().size(), LookUpProtocol.LookUpResult.DECLINED)));
        }
        if (request instanceof WorkerProtocol.CountRange count) {
            return CompletableFuture.completedFuture(
                    (R) store.countExpiredEvents(count.cursor().partition()).toPage(List.of(), 0));
        }
        return CompletableFuture.completedFuture((R)
                (request instanceof WorkerProtocol.ReadRequest read
                        ? store.read(read, initialState.catalog())
                        : new WorkerProtocol.Rows(List.of(), List.of(), List.of(), 0)));
    }

    @Override
    public NodeAddress getLocalAddress() {
        return ADDRESS;
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        throw new UnsupportedOperationException("cannot serve " + endpoint.name());
    }

    private void commitSteps(List<PipelineStep> steps) {
        TransactionState state = new TransactionState(services, OPTIONS);
        ClusterSnapshot clusterSnapshot =
                services.cluster().snapshots().getSnapshot().withTimestamp(getLaggingTimestamp());
        List<CommitRequest.Boundary> boundaries = new ArrayList<>();
        try (StepEvaluator evaluator = new StepEvaluator(state, new StepList(), clusterSnapshot, false)) {
            for (PipelineStep step : steps) {
                evaluator.addStep(new Step.Pending(step.statement()));
                if (step.transactionId() != null) {
                    int endIndex =
                            evaluator.getLiveTransaction().getStatements().size();
                    boundaries.add(new CommitRequest.Boundary(endIndex, step.transactionId(), step.commitPoint()));
                }
            }
            SqlError error =
                    new CommitRound(state, evaluator, boundaries, null).run().error();
            if (error != null && error.state() != SqlState.UNIQUE_VIOLATION) {
                throw error.toException();
            }
        }
    }

    private long getLaggingTimestamp() {
        return timestampsByMillisecond.get(Math.max(0, timestampsByMillisecond.size() - 1 - lagMillis));
    }

    private static ClusterState createState() {
        Catalog catalog = Catalog.INITIAL;
        for (String sql : FreightMix.SCHEMA) {
            for (DdlStep step : FreightMix.planDdl(sql, catalog)) {
                catalog = step.apply(catalog, StatementContext.EMPTY).catalog();
            }
        }
        Topology topology = new Topology(
                1,
                Map.of(1, new Topology.Node(1, ADDRESS, Set.of(Topology.Role.WORKER))),
                Collections.nCopies(PARTITION_COUNT, List.of(1)));
        return ClusterState.INITIAL
                .apply(new ControlRecord.TopologyChanged(topology))
                .apply(new ControlRecord.CatalogChanged(catalog))
                .applyEntry(1_800_000_000_000_000L, Bytes.EMPTY);
    }
}
