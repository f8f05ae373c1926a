package dev.tidemark.gateway.transaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.protocol.SequencerRequest.LeaseRows;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.ClusterClient;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows unchanged whose updates a join multiplies so much that no reservation outlasts a catch-up. It first only collects their
 * primary keys, and takes the lease once these would have held back the changes of a later catch-up. Insertions, and updates of ever
 * new rows, never pass that test, so they cause no lease.
 *
 * <p>The thread of one {@link CommitRound} uses it, and a background task renews the lease.
 */
final class JoinedRowLease implements AutoCloseable {
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(LeaseRows.TIMEOUT_MICROS) / 4;
    private static final int MAX_LEASE_COUNT = 2;

    /** A lease ends after this multiple of the preceding catch-up, plus {@link #COMMIT_TIMEOUT_NANOS}. */
    private static final int CATCH_UP_FACTOR = 4;

    /** The time for the catch-ups with other rows, and for the reservation of the last one. */
    private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(45);

    /** A slower catch-up could outlast {@link #MAX_DURATION_NANOS}, so it causes no lease. */
    private static final long MAX_CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The collected keys must divide the number of changed rows of a catch-up by at least this. */
    private static final int MIN_REDUCTION_FACTOR = 4;

    private static final int MAX_KEY_BYTES = 2 << 20;
    private static final int KEY_OVERHEAD_BYTES = 48;
    private static final int MAX_OPEN_READ_COUNT = 32;

    private final ClusterClient cluster;
    private final TransactionState state;
    private final StepEvaluator evaluator;
    private final long ownerId;
    private final Set<RowKey> collectedKeys = new HashSet<>();
    private long keyBytes;
    private int leaseCount;

    /** The number of rows that changed during the last catch-up without a lease. */
    private int baselineRowCount;

    private @Nullable Renewal renewal;

    private record RowKey(int tableId, Bytes key) {}

    private record Renewal(AtomicReference<LeaseRows> request, long deadlineNanos, Cancellation cancellation) {}

    JoinedRowLease(TransactionState state, StepEvaluator evaluator, long ownerId) {
        cluster = state.getCluster();
        this.state = state;
        this.evaluator = evaluator;
        this.ownerId = ownerId;
    }

    /**
     * Takes, extends or ends the lease, according to the changes between the evaluator's timestamp and {@code timestamp}.
     *
     * @param catchUpNanos the duration of the last catch-up, which had {@code fanOut}
     * @return whether it has taken the lease, which then holds from the latest snapshot on
     */
    boolean reviseLease(JoinFanOut fanOut, long timestamp, long catchUpNanos) {
        if (keyBytes > MAX_KEY_BYTES || (renewal == null && leaseCount == MAX_LEASE_COUNT)) {
            return false;
        }
        Set<RowKey> changedKeys = readChangedKeys(fanOut, timestamp);
        Set<RowKey> newKeys = Sets.difference(changedKeys, collectedKeys).immutableCopy();
        collectedKeys.addAll(newKeys);
        baselineRowCount = renewal == null ? changedKeys.size() : baselineRowCount;
        if (keyBytes > MAX_KEY_BYTES
                || (renewal != null && hasExpired(renewal))
                || MIN_REDUCTION_FACTOR * newKeys.size() > baselineRowCount
                || newKeys.stream().anyMatch(key -> fanOut.isAggregated(key.tableId()))) {
            releaseRows();
        } else if (renewal != null) {
            renewal.request().set(createRequest());
        } else if (!changedKeys.isEmpty()
                && MIN_REDUCTION_FACTOR * fanOut.getNewKeyMatchCount() <= fanOut.getMatchCount()
                && catchUpNanos <= MAX_CATCH_UP_NANOS) {
            acquireRows(Math.min(MAX_DURATION_NANOS, CATCH_UP_FACTOR * catchUpNanos + COMMIT_TIMEOUT_NANOS));
            return true;
        }
        return false;
    }

    /** Adds the keys that were not collected before to {@link #keyBytes}, and omits those past its limit. */
    private Set<RowKey> readChangedKeys(JoinFanOut fanOut, long timestamp) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        List<ReadSpec> reads = liveTransaction
                .collectStatementReads(ReadSet.createCopyTarget())
                .toSpecs();
        Set<RowKey> changedKeys = new HashSet<>();
        for (int tableId : fanOut.getTableIds()) {
            // A read set keeps the reduction of a read that counts keys, whose changes are not rows of the table.
            List<ReadSpec> tableReads = reads.stream()
                    .filter(spec -> spec.tableId() == tableId)
                    .map(spec -> spec.withReduction(null))
                    .toList();
            for (List<ReadSpec> batch : Lists.partition(tableReads, MAX_OPEN_READ_COUNT)) {
                List<Integer> primaryKey =
                        liveTransaction.getCatalog().getTable(tableId).primaryKey();
                Cursors.openAll(
                                batch,
                                spec -> state.getSource().readChanges(spec, liveTransaction.getTimestamp(), timestamp))
                        .drain(update -> {
                            if (keyBytes <= MAX_KEY_BYTES
                                    && (update.diff() < 0 || fanOut.isAggregated(tableId))
                                    && fanOut.selectsRow(tableId, update.row())) {
                                addKey(
                                        new RowKey(tableId, KeyCodec.encodeColumns(update.row(), primaryKey)),
                                        changedKeys);
                            }
                        });
            }
        }
        return changedKeys;
    }

    private void addKey(RowKey key, Set<RowKey> changedKeys) {
        if (changedKeys.add(key) && !collectedKeys.contains(key)) {
            int byteCount = KEY_OVERHEAD_BYTES + key.key().getLength();
            keyBytes += byteCount;
            state.getLimits().memory().addBytes(byteCount);
        }
    }

    private LeaseRows createRequest() {
        Map<Integer, List<Bytes>> keysByTableId = collectedKeys.stream()
                .sorted(Comparator.comparing(RowKey::key))
                .collect(Collectors.groupingBy(RowKey::tableId, Collectors.mapping(RowKey::key, Collectors.toList())));
        return new LeaseRows(ownerId, state.getArrivalTimestamp(), keysByTableId);
    }

    private void acquireRows(long durationNanos) {
        leaseCount++;
        LeaseRows request = createRequest();
        cluster.sequencer().sendRequest(request, state.getCancellation());
        Renewal started = new Renewal(
                new AtomicReference<>(request), cluster.platform().getNanos() + durationNanos, new Cancellation());
        renewal = started;
        cluster.platform().runInBackground(() -> renewLease(started));
    }

    private boolean hasExpired(Renewal running) {
        return cluster.platform().getNanos() - running.deadlineNanos() >= 0;
    }

    /** Ends the lease after its last renewal has been answered, so that no renewal can follow the end. */
    private void renewLease(Renewal running) {
        try {
            while (waitForRenewal(running.cancellation()) && !hasExpired(running)) {
                cluster.sequencer()
                        .sendOnce(Objects.requireNonNull(running.request().get()), cluster.shutdown());
            }
            cluster.sequencer().sendOnce(new LeaseRows(ownerId, 0, Map.of()), cluster.shutdown());
        } catch (SqlException _) {
            // The sequencer is unreachable or the gateway is stopping, and the lease times out.
        }
    }

    /** Returns false as soon as {@code cancellation} is cancelled. */
    private boolean waitForRenewal(Cancellation cancellation) {
        try {
            cluster.platform().sleep(RENEWAL_INTERVAL_NANOS, cancellation);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    /** Ends the lease, if there is one, in the background. */
    void releaseRows() {
        if (renewal != null) {
            renewal.cancellation().cancel(SqlError.of(SqlState.QUERY_CANCELED, "the lease was released"));
            renewal = null;
        }
    }

    @Override
    public void close() {
        releaseRows();
        if (keyBytes != 0) {
            state.getLimits().memory().addBytes(-keyBytes);
        }
    }
}
