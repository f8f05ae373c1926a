package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.Cancellation;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Transport;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all transactions of one gateway share.
 *
 * @param instanceId identifies this process, so that the cluster can drop its stages when it dies
 */
record Services(
        long instanceId,
        Transport transport,
        ViewTracker views,
        SequencerClient sequencer,
        ReplicaChooser chooser,
        SequenceCache sequences,
        Set<HistoryHold> holds,
        Executor background) {
    ClusterSource openSource(
            Supplier<Cancellation> cancellation, Supplier<Catalog> catalog, @Nullable Integer replicaIndex) {
        return new ClusterSource(
                transport,
                new WorkerCall.Context(() -> views.getView().topology(), chooser, cancellation, replicaIndex),
                catalog);
    }
}
