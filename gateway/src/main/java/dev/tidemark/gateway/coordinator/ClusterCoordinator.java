package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.control.GatewayStatus;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.admission.LargeWriteQueue;
import dev.tidemark.gateway.admission.WorkerLagLimit;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.RetryPolicy;
import dev.tidemark.gateway.cluster.SequenceClient;
import dev.tidemark.gateway.outcome.OutcomeStore;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.gateway.read.ReadCaches;
import dev.tidemark.gateway.read.RowEstimates;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.transaction.CatalogCommit;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.transaction.ClusterTransaction;
import dev.tidemark.gateway.transaction.DirectExecution;
import dev.tidemark.gateway.transaction.Transaction;
import dev.tidemark.gateway.transaction.TransactionOptions;
import dev.tidemark.gateway.transaction.TransactionServices;
import dev.tidemark.gateway.transaction.TransactionState;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Coordinator} of a gateway node. Its constructor does not wait for the cluster. */
public final class ClusterCoordinator implements Coordinator, AutoCloseable {
    private static final long CALL_TIMEOUT_MILLIS = 5_000;

    private final TransactionServices services;

    private final ClusterClient cluster;
    private final ReadCaches caches;
    private final AdvisoryLockClient advisoryLocks;
    private final RowEstimates estimates = new RowEstimates();
    private final BooleanSupplier isNodeAccepted;

    public ClusterCoordinator(TransactionServices services) {
        this(services, () -> true);
    }

    private ClusterCoordinator(TransactionServices services, BooleanSupplier isNodeAccepted) {
        this.services = services;
        cluster = services.cluster();
        caches = services.workers().caches();
        advisoryLocks = new AdvisoryLockClient(cluster);
        this.isNodeAccepted = isNodeAccepted;
    }

    /** The coordinator is not ready until {@code isNodeAccepted} says that the cluster has accepted its node. */
    public ClusterCoordinator(
            int nodeId,
            RequestLimits limits,
            QueryResources resources,
            Transport transport,
            LeaderClient leader,
            MeterRegistry registry,
            BooleanSupplier isNodeAccepted) {
        ClusterClient client = ClusterClient.create(Platform.SYSTEM, LeaderCaller.of(leader));
        this(
                TransactionServices.create(
                        nodeId,
                        limits,
                        resources,
                        client,
                        transport,
                        ReadCaches.create(resources.memory(), Platform.SYSTEM),
                        LargeWriteQueue.createDefault(resources.memory()),
                        WorkerLagLimit.createDefault(client, transport)),
                isNodeAccepted);
        cluster.snapshots().startPolling();
        registry.gauge("tidemark.coordinator.history.holds", cluster.holds(), Set::size);
        registry.gauge(
                "tidemark.gateway.admission.waiting",
                Tags.of("resource", "concurrent large writes"),
                services.largeWrites(),
                LargeWriteQueue::countWaiters);
        FunctionCounter.builder("tidemark.view.cache.hits", caches, ReadCaches::getHitCount)
                .register(registry);
    }

    /** Returns what this gateway reports in its heartbeats, and frees the shared state of readers that have stopped. */
    public GatewayStatus getStatus() {
        long knownTimestamp = cluster.snapshots().getSnapshot().timestamp();
        caches.discardIdleEntries(knownTimestamp);
        return new GatewayStatus(
                cluster.sequencer().copyStageIds(),
                cluster.holds().stream().mapToLong(HistoryHold::getTimestamp).reduce(knownTimestamp, Math::min)
                        - caches.copies().getMaxAgeMicros());
    }

    @Override
    public QueryResources getResources() {
        return services.resources();
    }

    @Override
    public boolean isReady() {
        return isNodeAccepted.getAsBoolean()
                && getTopology().getPartitionCount() > 0
                && getCatalog().isUpgraded();
    }

    @Override
    public Catalog getCatalog() {
        return cluster.snapshots().getSnapshot().catalog();
    }

    @Override
    public Topology getTopology() {
        return cluster.snapshots().getSnapshot().topology();
    }

    @Override
    public Catalog refreshCatalog(Cancellation cancellation) {
        return cluster.snapshots().refreshSnapshot(cancellation).catalog();
    }

    @Override
    public Catalog getLeasedCatalog(Cancellation cancellation) {
        return cluster.snapshots().getLeasedSnapshot(cancellation).catalog();
    }

    @Override
    public void awaitCatalogLeases() {
        cluster.snapshots().awaitLeaseExpiry();
    }

    @Override
    public long readLatestTimestamp(Cancellation cancellation) {
        return cluster.snapshots().refreshSnapshot(cancellation).timestamp();
    }

    @Override
    public void checkNotLost(long timestamp) {
        cluster.snapshots().checkNotLost(timestamp);
    }

    @Override
    public Transaction beginTransaction(TransactionOptions options) {
        return new ClusterTransaction(new TransactionState(services, options));
    }

    @Override
    public ClusterExecution beginDirectExecution(TransactionOptions options) {
        return new DirectExecution(new TransactionState(services, options));
    }

    @Override
    public @Nullable CommitReport changeCatalog(
            CatalogChange planned, Cancellation cancellation, Consumer<ClusterExecution> observer) {
        try (TransactionState state = new TransactionState(
                services,
                new TransactionOptions(
                        null,
                        null,
                        Long.MAX_VALUE,
                        (name, _) -> {
                            throw SqlException.createUnsupported("reading " + name + " in DDL");
                        },
                        null,
                        planned.session(),
                        null,
                        _ -> List.of()))) {
            state.setCancellation(cancellation);
            observer.accept(new DirectExecution(state));
            return CatalogCommit.commitChange(state, planned);
        }
    }

    @Override
    public AdvisoryLockClient getAdvisoryLocks() {
        return advisoryLocks;
    }

    @Override
    public SequenceClient getSequences() {
        return cluster.sequences();
    }

    @Override
    public OutcomeStore getOutcomes() {
        return services.outcomes();
    }

    @Override
    public long purgeOutcomes(long timestamp, Cancellation cancellation) {
        return new OutcomePurge(this, cluster, cancellation).purgeOutcomes(timestamp);
    }

    /** Appends {@code record} to the log. It may be appended more than once. */
    public void proposeRecord(ControlRecord record, Cancellation cancellation) {
        cluster.proposeRecord(record, cancellation);
    }

    @Override
    public ClusterSource openSource(Cancellation cancellation) {
        return services.workers().openSource(cancellation);
    }

    @Override
    public Map<ReadSpec, Long> estimateRows(Collection<ReadSpec> reads, Cancellation cancellation) {
        return estimates.estimateRows(
                reads, () -> openSource(cancellation), cluster.snapshots().getSnapshot());
    }

    @Override
    public void discardEstimates() {
        estimates.discardAll();
    }

    @Override
    public HistoryHold holdHistory(long timestamp) {
        return cluster.holdHistory(timestamp);
    }

    @Override
    public List<SequencerProtocol.ContendedKey> listContendedKeys(Cancellation cancellation) {
        return new RetryPolicy(cluster.platform(), cancellation)
                .repeatUntilAnswered(() -> cluster.leader()
                        .call(SequencerProtocol.GET_CONTENDED_KEYS, Empty.INSTANCE, CALL_TIMEOUT_MILLIS))
                .keys();
    }

    @Override
    public void close() {
        cluster.shutdown().cancel(SqlError.of(SqlState.ADMIN_SHUTDOWN, "the gateway is shutting down"));
        cluster.snapshots().close();
        // The memory pool outlives this coordinator.
        caches.discardIdleEntries(Long.MAX_VALUE);
    }
}
