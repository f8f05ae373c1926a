package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.SequencerRequest.LeaseRows;
import dev.tidemark.commit.protocol.SequencerResponse.RowLeased;
import dev.tidemark.core.Bytes;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that large transactions keep unchanged for longer than a reservation lasts. A commit that changes one waits on its gateway,
 * so it holds nothing in the sequencer meanwhile. No result depends on a lease. A holder yields only to older holders.
 */
final class RowLeases {
    /** Bounds the memory of the keys. A further lease takes effect at its first renewal after one has ended. */
    private static final int MAX_LEASE_COUNT = 16;

    private static final Comparator<LeaseRows> AGE_ORDER =
            Comparator.comparingLong(LeaseRows::arrivalTimestamp).thenComparingLong(LeaseRows::ownerId);

    private final Map<Long, Lease> leasesByOwnerId = new HashMap<>();

    private record Lease(LeaseRows rows, long expiryMicros) {
        boolean covers(CommitRequest request, List<EncodedEffect> effects) {
            if (request.stage() instanceof CommitRequest.StageCommit stage
                    && stage.keyBounds().entrySet().stream()
                            .anyMatch(entry -> hasKeyWithin(entry.getKey(), entry.getValue()))) {
                return true;
            }
            for (EncodedEffect effect : effects) {
                for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
                    List<Bytes> keys = rows.keysByTableId().get(changes.getTableId());
                    if (keys != null
                            && Collections.binarySearch(
                                            keys, changes.getChange().readKey())
                                    >= 0) {
                        return true;
                    }
                }
            }
            return false;
        }

        private boolean hasKeyWithin(int tableId, KeyBounds bounds) {
            List<Bytes> keys = rows.keysByTableId().getOrDefault(tableId, List.of());
            int index = Collections.binarySearch(keys, bounds.minKey());
            return index >= 0 || (~index < keys.size() && bounds.contains(keys.get(~index)));
        }
    }

    /** Starts, renews or ends the lease of the owner of {@code request}. */
    void applyRequest(LeaseRows request, long nowMicros) {
        if (request.keysByTableId().isEmpty()) {
            leasesByOwnerId.remove(request.ownerId());
        } else if (leasesByOwnerId.size() < MAX_LEASE_COUNT || leasesByOwnerId.containsKey(request.ownerId())) {
            leasesByOwnerId.put(request.ownerId(), new Lease(request, nowMicros + LeaseRows.TIMEOUT_MICROS));
        }
    }

    void expireLeases(long nowMicros) {
        if (!isEmpty()) {
            leasesByOwnerId.values().removeIf(lease -> lease.expiryMicros() <= nowMicros);
        }
    }

    boolean isEmpty() {
        return leasesByOwnerId.isEmpty();
    }

    boolean hasOwner(long ownerId) {
        return leasesByOwnerId.containsKey(ownerId);
    }

    boolean isHeldBy(CommitRequest request) {
        return findLease(request) != null;
    }

    /** Returns null unless {@code effects} or the stage of {@code request} may change a row of a lease to which it must yield. */
    @Nullable
    RowLeased findConflict(CommitRequest request, List<EncodedEffect> effects) {
        if (isEmpty()) {
            return null;
        }
        Lease own = findLease(request);
        for (Lease lease : leasesByOwnerId.values()) {
            if ((own == null || AGE_ORDER.compare(lease.rows(), own.rows()) < 0) && lease.covers(request, effects)) {
                return new RowLeased(lease.rows().ownerId());
            }
        }
        return null;
    }

    private @Nullable Lease findLease(CommitRequest request) {
        return request.reservation() == null
                ? null
                : leasesByOwnerId.get(request.reservation().ownerId());
    }
}
