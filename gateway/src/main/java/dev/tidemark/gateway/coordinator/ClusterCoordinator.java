package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.control.GatewayStatus;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link Coordinator} of a gateway node. Its constructor does not wait for the cluster. */
public final class ClusterCoordinator implements Coordinator, AutoCloseable {
    private static final long CALL_TIMEOUT_MILLIS = 5_000;

    private final Services services;

    private final BooleanSupplier isNodeAccepted;

    ClusterCoordinator(Services services) {
        this(services, () -> true);
    }

    private ClusterCoordinator(Services services, BooleanSupplier isNodeAccepted) {
        this.services = services;
        this.isNodeAccepted = isNodeAccepted;
    }

    /** The coordinator is not ready until {@code isNodeAccepted} says that the cluster has accepted its node. */
    public ClusterCoordinator(
            int nodeId,
            QueryResources resources,
            Transport transport,
            LeaderClient leader,
            MeterRegistry registry,
            BooleanSupplier isNodeAccepted) {
        this(
                Services.create(
                        nodeId, Platform.SYSTEM, RequestLimits.DEFAULT, resources, transport, LeaderCaller.of(leader)),
                isNodeAccepted);
        services.snapshots().startPolling();
        registry.gauge("tidemark.coordinator.history.holds", services.holds(), Set::size);
        FunctionCounter.builder(
                        "tidemark.view.cache.hits",
                        services,
                        shared ->
                                shared.results().getHitCount() + shared.copies().getHitCount())
                .register(registry);
    }

    /** Returns what this gateway reports in its heartbeats, and frees the shared state of readers that have stopped. */
    public GatewayStatus getStatus() {
        long knownTimestamp = services.snapshots().getSnapshot().timestamp();
        services.recentChanges().discardIdleWindows(knownTimestamp);
        services.copies().discardIdleCopies(knownTimestamp);
        services.queries().discardQueries(knownTimestamp);
        return new GatewayStatus(
                services.sequencer().copyStageIds(),
                services.holds().stream().mapToLong(HistoryHold::getTimestamp).reduce(knownTimestamp, Math::min)
                        - services.copies().getMaxAgeMicros());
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
        return services.snapshots().getSnapshot().catalog();
    }

    @Override
    public Topology getTopology() {
        return services.snapshots().getSnapshot().topology();
    }

    @Override
    public Catalog refreshCatalog(Cancellation cancellation) {
        return services.snapshots().refreshSnapshot(cancellation).catalog();
    }

    @Override
    public long readLatestTimestamp(Cancellation cancellation) {
        return services.snapshots().refreshSnapshot(cancellation).timestamp();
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
    public @Nullable CommitReport changeCatalog(CatalogChange planned, Cancellation cancellation) {
        try (TransactionState state =
                new TransactionState(services, new TransactionOptions(null, null, Long.MAX_VALUE, (name, _) -> {
                    throw SqlException.createUnsupported("reading " + name + " in DDL");
                }))) {
            state.setCancellation(cancellation);
            return CatalogCommit.commitChange(state, planned);
        }
    }

    @Override
    public OutcomeStore getOutcomes() {
        return new ClusterOutcomeStore(services);
    }

    /** Appends {@code record} to the log. It may be appended more than once. */
    public void proposeRecord(ControlRecord record, Cancellation cancellation) {
        services.sequencer().sendRequest(new SequencerRequest.Propose(record), cancellation);
    }

    @Override
    public ClusterSource openSource(Cancellation cancellation) {
        return services.openSource(() -> cancellation, this::getCatalog, null, MemoryContext.UNTRACKED);
    }

    @Override
    public HistoryHold holdHistory(long timestamp) {
        return new HistoryHold(services.holds(), timestamp);
    }

    @Override
    public List<SequencerProtocol.ContendedKey> listContendedKeys(Cancellation cancellation) {
        return new RetryPolicy(services.platform(), cancellation)
                .repeatUntilAnswered(() -> services.leader()
                        .call(SequencerProtocol.GET_CONTENDED_KEYS, Empty.INSTANCE, CALL_TIMEOUT_MILLIS))
                .keys();
    }

    @Override
    public void close() {
        services.shutdown().cancel(SqlError.of(SqlState.ADMIN_SHUTDOWN, "the gateway is shutting down"));
        services.snapshots().close();
        // The memory pool outlives this coordinator.
        services.recentChanges().discardIdleWindows(Long.MAX_VALUE);
        services.copies().discardIdleCopies(Long.MAX_VALUE);
    }
}
