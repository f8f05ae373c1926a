package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Checks the requests and responses of one sequencer against the invariant of reservations: nothing that a holder has read changes before
 * its next attempt, except by an older holder, and no request waits in the sequencer beyond its bound.
 */
final class ReservationInvariant {
    private static final long MAX_COMMIT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_REQUEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /** Three slow replication rounds. */
    private static final long MAX_REPLICATION_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final Comparator<CommitRequest> AGE_ORDER = Comparator.comparingLong(CommitRequest::arrivalTimestamp)
            .thenComparingLong(ReservationInvariant::getOwnerId);

    private final SimulatedPlatform platform;
    private final SimulatedStore store;
    private final Map<Long, Grant> grantsByOwnerId = new HashMap<>();
    private final Multiset<Long> unansweredOwnerIds = HashMultiset.create();

    /** A request that arrives after its timeout can end the reservation of a later attempt. */
    private final Set<Long> repeatingOwnerIds = new HashSet<>();

    /** By timestamp, the commits of transactions that may have held a reservation. */
    private final TreeMap<Long, CommitRequest> holderCommits = new TreeMap<>();

    /** A reservation that holds from {@code timestamp} on, and does not time out before {@code minDeadlineNanos}. */
    private record Grant(CommitRequest request, long timestamp, long minDeadlineNanos) {}

    ReservationInvariant(SimulatedPlatform platform, SimulatedStore store) {
        this.platform = platform;
        this.store = store;
    }

    /** Call it before the sequencer, whose last timestamp is {@code timestamp}, receives {@code request}. */
    void observeRequest(CommitRequest request, long timestamp, CompletableFuture<SequencerResponse> recipient) {
        long arrivalNanos = platform.getNanos();
        long ownerId = getOwnerId(request);
        if (unansweredOwnerIds.add(ownerId, 1) > 0) {
            repeatingOwnerIds.add(ownerId);
        }
        Grant grant = grantsByOwnerId.remove(ownerId);
        // A future would swallow the failure of an assertion, and an event does not.
        recipient.thenAccept(response -> platform.schedule(0, () -> {
            unansweredOwnerIds.remove(ownerId);
            if (response instanceof SequencerResponse.Indeterminate) {
                return;
            }
            checkWait(request, response, platform.getNanos() - arrivalNanos);
            if (grant != null && arrivalNanos < grant.minDeadlineNanos() && !repeatingOwnerIds.contains(ownerId)) {
                checkReadsAreUnchanged(grant, timestamp);
            }
            recordResponse(request, response, arrivalNanos);
        }));
    }

    private void recordResponse(CommitRequest request, SequencerResponse response, long arrivalNanos) {
        CommitRequest.ReservationRequest terms = request.reservation();
        if (terms != null && response instanceof SequencerResponse.Committed committed) {
            committed.timestamps().forEach(timestamp -> holderCommits.put(timestamp, request));
        } else if (response instanceof SequencerResponse.Mismatch mismatch && mismatch.reserved()) {
            long timeoutMicros = Math.min(terms.timeoutMicros(), CommitRequest.ReservationRequest.MAX_TIMEOUT_MICROS);
            grantsByOwnerId.put(
                    terms.ownerId(),
                    new Grant(
                            request,
                            mismatch.timestamp(),
                            arrivalNanos + TimeUnit.MICROSECONDS.toNanos(timeoutMicros - 1)));
        }
    }

    /** A request that asks for no reservation waits only to commit. */
    private static void checkWait(CommitRequest request, SequencerResponse response, long waitNanos) {
        assertThat(waitNanos - MAX_REPLICATION_NANOS)
                .as("nanoseconds until the response %s", response)
                .isLessThanOrEqualTo(request.reservation() == null ? MAX_COMMIT_WAIT_NANOS : MAX_REQUEST_WAIT_NANOS);
    }

    private void checkReadsAreUnchanged(Grant grant, long timestamp) {
        if (holderCommits.subMap(grant.timestamp(), false, timestamp, true).values().stream()
                .anyMatch(commit -> AGE_ORDER.compare(commit, grant.request()) < 0)) {
            return;
        }
        for (ReadSpec read : grant.request().listDependencies()) {
            assertThat(selectRows(read, timestamp))
                    .as("rows of the reserved read %s", read)
                    .isEqualTo(selectRows(read, grant.timestamp()));
        }
    }

    private List<Row> selectRows(ReadSpec read, long timestamp) {
        return store.listRows(read.tableId(), timestamp).stream()
                .filter(RowSelector.compile(read)::matches)
                .toList();
    }

    private static long getOwnerId(CommitRequest request) {
        return request.reservation() == null ? 0 : request.reservation().ownerId();
    }
}
