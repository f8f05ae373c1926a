package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one reservation protects. */
sealed interface ReservationScope
        permits ReadScope,
                ReservationScope.Keys,
                ReservationScope.StageReads,
                ReservationScope.CatalogVersion,
                ReservationScope.Claim {
    /** Returns whether a commit of {@code changes} could make the next attempt of the holder fail. */
    boolean covers(ProposedChanges changes);

    /** Returns the tables in which it may cover a commit that has no stage. */
    default Set<Integer> getTableIds() {
        return Set.of();
    }

    /** Rows by primary key. The keys of each table are in ascending order. */
    record Keys(Map<Integer, List<Bytes>> keysByTableId) implements ReservationScope {
        @Override
        public boolean covers(ProposedChanges changes) {
            return changes.getStagedBounds().entrySet().stream()
                            .anyMatch(entry -> hasKeyWithin(entry.getKey(), entry.getValue()))
                    || changes.containsChange(change -> keysByTableId.get(change.getTableId())
                                    instanceof List<Bytes> keys
                            && Collections.binarySearch(keys, change.getChange().readKey()) >= 0);
        }

        @Override
        public Set<Integer> getTableIds() {
            return keysByTableId.keySet();
        }

        private boolean hasKeyWithin(int tableId, KeyBounds bounds) {
            List<Bytes> keys = keysByTableId.getOrDefault(tableId, List.of());
            int index = Collections.binarySearch(keys, bounds.minKey());
            return index >= 0 || (~index < keys.size() && bounds.contains(keys.get(~index)));
        }
    }

    /** Only staged commits, each of which forces a catch-up on the readers of its rows that no other reservation outlasts. */
    record StageReads(List<ReadSpec> reads) implements ReservationScope {
        /** Keeps only the conditions of {@code specs}, because filters can be large. */
        static StageReads fromReads(List<ReadSpec> specs) {
            return new StageReads(specs.stream()
                    .map(spec -> ReadSpec.of(spec.tableId(), spec.condition()))
                    .toList());
        }

        @Override
        public boolean covers(ProposedChanges changes) {
            return changes.getRequest().stage() instanceof CommitRequest.StageCommit stage
                    && reads.stream().anyMatch(stage::mayChangeRead);
        }
    }

    /** Only DDL. A request that takes longer to build than the interval between DDL statements would never have the current version. */
    record CatalogVersion() implements ReservationScope {
        @Override
        public boolean covers(ProposedChanges changes) {
            return changes.getRequest().newCatalog() != null;
        }
    }

    /** Rows that only gateways can compare. {@code commitTimestamp} is {@link Long#MAX_VALUE} while the stage is open. */
    record Claim(SequencerRequest.ClaimRows request, long commitTimestamp) implements ReservationScope {
        @Override
        public boolean covers(ProposedChanges changes) {
            return false;
        }

        /** Returns whether the stage of {@code other} may change the same rows without seeing these changes. */
        boolean concerns(SequencerRequest.ClaimRows other) {
            return request.tableId() == other.tableId()
                    && request.stageId() != other.stageId()
                    && commitTimestamp > other.readTimestamp();
        }
    }
}
