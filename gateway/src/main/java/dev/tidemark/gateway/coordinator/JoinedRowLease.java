package dev.tidemark.gateway.coordinator;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.protocol.SequencerRequest.LeaseRows;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.transport.Empty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows unchanged whose updates a join multiplies so much that no reservation outlasts a catch-up. It lists, by primary key,
 * only rows that the transaction read and others have since updated, so it never delays the insertion of another key.
 *
 * <p>The thread of one {@link CommitRound} uses it, and a background task renews the lease.
 */
final class JoinedRowLease implements AutoCloseable {
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(LeaseRows.TIMEOUT_MICROS) / 4;

    /** A lease that has not shortened the catch-ups after this many extensions ends for good, because other changes cause them. */
    private static final int MAX_EXTENSION_COUNT = 4;

    /** The renewals end after this multiple of the last slow catch-up, plus {@link #RESERVATION_WAIT_NANOS}. */
    private static final int CATCH_UP_FACTOR = 4;

    /** The time for which the token bucket of a table can withhold the reservation for the last catch-up. */
    private static final long RESERVATION_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_KEY_BYTES = 2 << 20;
    private static final int KEY_OVERHEAD_BYTES = 48;
    private static final int MAX_OPEN_READ_COUNT = 32;

    private final Services services;
    private final TransactionState state;
    private final Workspace workspace;
    private final long ownerId;
    private final Map<Integer, SortedSet<Bytes>> keysByTableId = new HashMap<>();
    private long keyBytes;
    private int extensionCount;
    private @Nullable Renewal renewal;

    private record Renewal(Cancellation cancellation, CompletableFuture<Empty> completion) {}

    JoinedRowLease(Services services, TransactionState state, Workspace workspace, long ownerId) {
        this.services = services;
        this.state = state;
        this.workspace = workspace;
        this.ownerId = ownerId;
    }

    /**
     * Adds the rows of {@code tableIds} that were updated or deleted between the workspace's timestamp and {@code timestamp}.
     *
     * @param catchUpNanos the duration of the last catch-up
     * @return whether it has sent the lease, which then holds from the latest snapshot on
     */
    boolean tryExtend(Set<Integer> tableIds, long timestamp, long catchUpNanos) {
        if (extensionCount == MAX_EXTENSION_COUNT) {
            close();
            return false;
        }
        List<ReadSpec> reads = workspace.getLive().collectStatementReads().toSpecs();
        tableIds.forEach(tableId -> addChangedKeys(tableId, reads, timestamp));
        if (keysByTableId.isEmpty()) {
            return false;
        }
        extensionCount++;
        if (renewal instanceof Renewal previous) {
            // A late renewal would replace the keys with the earlier ones.
            stopRenewal(previous, state.getCancellation());
        }
        Map<Integer, List<Bytes>> sortedKeys = new HashMap<>();
        keysByTableId.forEach((tableId, keys) -> sortedKeys.put(tableId, List.copyOf(keys)));
        LeaseRows request = new LeaseRows(ownerId, state.getArrivalTimestamp(), sortedKeys);
        startRenewal(request, services.platform().getNanos() + CATCH_UP_FACTOR * catchUpNanos + RESERVATION_WAIT_NANOS);
        services.sequencer().sendRequest(request, state.getCancellation());
        return true;
    }

    private void addChangedKeys(int tableId, List<ReadSpec> reads, long timestamp) {
        LiveTransaction live = workspace.getLive();
        List<ReadSpec> tableReads =
                reads.stream().filter(spec -> spec.tableId() == tableId).toList();
        for (List<ReadSpec> batch : Lists.partition(tableReads, MAX_OPEN_READ_COUNT)) {
            List<Integer> primaryKey = live.getCatalog().getTable(tableId).primaryKey();
            Cursors.openAll(batch, spec -> state.getSource().readChanges(spec, live.getTimestamp(), timestamp))
                    .drain(update -> {
                        if (update.diff() < 0 && keyBytes < MAX_KEY_BYTES) {
                            addKey(tableId, KeyCodec.encodeColumns(update.row(), primaryKey));
                        }
                    });
        }
    }

    private void addKey(int tableId, Bytes key) {
        if (keysByTableId.computeIfAbsent(tableId, _ -> new TreeSet<>()).add(key)) {
            keyBytes += KEY_OVERHEAD_BYTES + key.getLength();
        }
    }

    private void startRenewal(LeaseRows request, long deadlineNanos) {
        Renewal started = new Renewal(new Cancellation(), new CompletableFuture<>());
        renewal = started;
        Platform platform = services.platform();
        platform.runInBackground(() -> {
            try {
                while (platform.getNanos() - deadlineNanos < 0) {
                    platform.sleep(RENEWAL_INTERVAL_NANOS, started.cancellation());
                    // A call in flight is not cancelled, so that it precedes the next request for this lease.
                    services.sequencer().sendOnce(request, services.shutdown());
                }
            } catch (SqlException _) {
                // The renewal was stopped, or the sequencer is unreachable and the lease times out.
            } finally {
                started.completion().complete(Empty.INSTANCE);
            }
        });
    }

    private void stopRenewal(Renewal running, Cancellation cancellation) {
        running.cancellation().cancel(SqlError.of(SqlState.QUERY_CANCELED, "the renewal of the lease was stopped"));
        services.platform().awaitCompletion(running.completion(), cancellation);
    }

    /** Ends the lease in the background. */
    @Override
    public void close() {
        if (!(renewal instanceof Renewal last)) {
            return;
        }
        renewal = null;
        services.platform().runInBackground(() -> {
            try {
                stopRenewal(last, services.shutdown());
                services.sequencer().sendOnce(new LeaseRows(ownerId, 0, Map.of()), services.shutdown());
            } catch (SqlException _) {
                // The lease times out.
            }
        });
    }
}
