package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.cluster.SequenceClient;
import dev.tidemark.gateway.outcome.OutcomeStore;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.transaction.Transaction;
import dev.tidemark.gateway.transaction.TransactionOptions;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The gateway's access to the cluster. Any thread may call any method; those that take a {@link Cancellation} block. */
public interface Coordinator {
    /** Returns whether the cluster has been reached, has a topology and has been upgraded to this release. */
    boolean isReady();

    /** Returns a recent catalog, which can lack changes made through other gateways. */
    Catalog getCatalog();

    Topology getTopology();

    /** Returns the memory and the threads that all work of this gateway shares. */
    QueryResources getResources();

    /** Returns a catalog that includes every change committed before the call. */
    Catalog refreshCatalog(Cancellation cancellation);

    /** Returns a catalog that includes every change that {@link #awaitCatalogLeases} has followed. It normally asks no other node. */
    Catalog getLeasedCatalog(Cancellation cancellation);

    /** Waits until {@link #getLeasedCatalog} includes the changes committed before the call, on every gateway. */
    void awaitCatalogLeases();

    /** Returns a timestamp that includes every transaction committed before the call. */
    long readLatestTimestamp(Cancellation cancellation);

    /** Throws 72000 if an override has discarded the history at {@code timestamp}. It must follow {@link #readLatestTimestamp}. */
    void checkNotLost(long timestamp);

    Transaction beginTransaction(TransactionOptions options);

    /** Begins one query, or one commit of statements that have not been answered, for less than a transaction costs. */
    default ClusterExecution beginDirectExecution(TransactionOptions options) {
        return beginTransaction(options);
    }

    /**
     * Replaces the catalog, atomically with {@code writes}, which is planned against the catalog before the change.
     *
     * @param digest that of the DDL statement, which the outcome of a request id records
     * @return null, with nothing written, if the version of {@code newCatalog} is no longer the next one
     */
    default @Nullable CommitReport changeCatalog(
            Catalog newCatalog, List<Statement> writes, TransactionId id, long digest, Cancellation cancellation) {
        return changeCatalog(
                new CatalogChange(
                        newCatalog,
                        writes,
                        id,
                        OutcomeSignature.createForDefinition(digest, List.of(), 0),
                        _ -> Optional.empty(),
                        null),
                cancellation);
    }

    /**
     * Commits {@code newCatalog} without writes. If other DDL precedes it, the same round commits what {@code rebaser} makes of the later catalog, and
     * can reserve that. A loop over single attempts would starve.
     *
     * @return null, with nothing written, if {@code rebaser} returns nothing
     */
    default @Nullable CommitReport changeCatalog(
            Catalog newCatalog,
            Function<Catalog, Optional<Catalog>> rebaser,
            TransactionId id,
            Cancellation cancellation) {
        return changeCatalog(
                new CatalogChange(
                        newCatalog,
                        List.of(),
                        id,
                        OutcomeSignature.createForDefinition(0, List.of(), 0),
                        rebaser,
                        null),
                cancellation);
    }

    /** Commits {@code planned}. Returns null, with nothing written, if the step must be repeated on a later catalog. */
    default @Nullable CommitReport changeCatalog(CatalogChange planned, Cancellation cancellation) {
        return changeCatalog(planned, cancellation, _ -> {});
    }

    /** The same. {@code observer} receives the execution before it starts, and may only read its progress. */
    @Nullable
    CommitReport changeCatalog(CatalogChange planned, Cancellation cancellation, Consumer<ClusterExecution> observer);

    OutcomeStore getOutcomes();

    AdvisoryLockClient getAdvisoryLocks();

    SequenceClient getSequences();

    /** Forgets the outcomes of permanent ids from before {@code timestamp}, and returns up to when it has. The ids stay unusable. */
    long purgeOutcomes(long timestamp, Cancellation cancellation);

    /** Returns the stored tables. The caller must hold the history that it reads. */
    ClusterSource openSource(Cancellation cancellation);

    /** Returns a recent result of each of {@code reads}, which have a {@link ReadSpec.Estimate}. */
    Map<ReadSpec, Long> estimateRows(Collection<ReadSpec> reads, Cancellation cancellation);

    /** Makes {@link #estimateRows} measure again. */
    void discardEstimates();

    /** Keeps {@code timestamp} readable until the hold is moved or closed. */
    HistoryHold holdHistory(long timestamp);

    /** Returns the keys on which commits have recently conflicted most. */
    List<SequencerProtocol.ContendedKey> listContendedKeys(Cancellation cancellation);
}
