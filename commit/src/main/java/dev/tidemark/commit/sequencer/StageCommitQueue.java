package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Makes staged transactions take turns, in the order in which their stages were opened, for their last catch-up. A staged commit forces a long catch-up on
 * every transaction that reads its tables, which no reservation covers, so a slow one could lose every race against
 * faster ones. Small commits never wait in this queue, and no result depends on it.
 *
 * <p>It also keeps the <em>claims</em> by which gateways find out, before a scan, that an older stage changes the same rows.
 */
final class StageCommitQueue {
    /** How long a transaction that is not first in the queue waits before its next attempt. */
    static final long RETRY_DELAY_MICROS = 25_000;

    /** A transaction leaves the queue if it sends neither an attempt nor a chunk for this long. */
    static final long IDLE_TIMEOUT_MICROS = 3_000_000;

    /** Bounds the memory of the claims, and the work and the size of a response. Further stages are not recorded. */
    private static final int MAX_CLAIM_COUNT = 256;

    private final SequencerClock clock;
    private final Map<Long, Claim> claimsByStageId = new TreeMap<>();
    private final Map<Long, Entry> entriesByStageId = new HashMap<>();

    /** The claim of a transaction that has had a mismatch, from {@code startMicros} until it is idle since {@code activeMicros}. */
    private record Entry(long stageId, Set<Integer> readTableIds, long startMicros, long activeMicros) {}

    /** {@code commitTimestamp} is 0 while the stage is open. */
    private record Claim(SequencerRequest.ClaimRows request, long activeMicros, long commitTimestamp) {
        boolean concerns(SequencerRequest.ClaimRows other) {
            return request.tableId() == other.tableId()
                    && (commitTimestamp == 0
                            ? request.stageId() != other.stageId()
                            : commitTimestamp > other.readTimestamp());
        }
    }

    StageCommitQueue(SequencerClock clock) {
        this.clock = clock;
    }

    /** Returns whether an older transaction is catching up with a table that {@code stage} changes. */
    boolean mustWait(CommitRequest.StageCommit stage) {
        long nowMicros = clock.getMonotonicMicros();
        entriesByStageId.values().removeIf(entry -> nowMicros - entry.activeMicros() > IDLE_TIMEOUT_MICROS);
        return entriesByStageId.values().stream()
                .anyMatch(entry -> entry.startMicros() <= nowMicros
                        && entry.stageId() < stage.stageId()
                        && !Collections.disjoint(
                                entry.readTableIds(), stage.keyBounds().keySet()));
    }

    SequencerResponse recordClaim(SequencerRequest.ClaimRows request) {
        long nowMicros = clock.getMonotonicMicros();
        renewClaim(request.stageId());
        claimsByStageId.values().removeIf(claim -> nowMicros - claim.activeMicros() > IDLE_TIMEOUT_MICROS);
        if (request.description() != null && claimsByStageId.size() < MAX_CLAIM_COUNT) {
            claimsByStageId.put(request.stageId(), new Claim(request, nowMicros, 0));
        }
        return new SequencerResponse.OlderClaims(claimsByStageId.values().stream()
                .filter(claim -> claim.concerns(request))
                .map(Claim::request)
                .map(older -> request.description() != null
                        ? older
                        : new SequencerRequest.ClaimRows(older.stageId(), older.tableId(), older.readTimestamp(), null))
                .toList());
    }

    private void renewClaim(long stageId) {
        claimsByStageId.computeIfPresent(
                stageId, (_, claim) -> new Claim(claim.request(), clock.getMonotonicMicros(), claim.commitTimestamp()));
    }

    /** A mismatch enqueues the stage. Its entry takes effect after a long retry delay, so a wait for a reservation delays no other stage. */
    void recordResponse(CommitRequest request, SequencerResponse response) {
        CommitRequest.StageCommit stage = request.stage();
        if (stage == null || response instanceof SequencerResponse.CatalogMismatch) {
            return;
        }
        if (!(response instanceof SequencerResponse.Mismatch mismatch)) {
            Claim claim = claimsByStageId.get(stage.stageId());
            removeStage(stage.stageId());
            if (claim != null && response instanceof SequencerResponse.Committed committed) {
                claimsByStageId.put(
                        stage.stageId(),
                        new Claim(claim.request(), clock.getMonotonicMicros(), committed.lastTimestamp()));
            }
            return;
        }
        renewClaim(stage.stageId());
        long delayMicros = mismatch.retryDelayMicros() > RETRY_DELAY_MICROS ? mismatch.retryDelayMicros() : 0;
        long startMicros = clock.getMonotonicMicros() + delayMicros;
        Set<Integer> readTableIds = request.reads().listDependencies().stream()
                .map(ReadSpec::tableId)
                .collect(Collectors.toSet());
        entriesByStageId.put(stage.stageId(), new Entry(stage.stageId(), readTableIds, startMicros, startMicros));
    }

    void recordChunk(long stageId) {
        renewClaim(stageId);
        entriesByStageId.computeIfPresent(
                stageId,
                (_, entry) ->
                        new Entry(stageId, entry.readTableIds(), entry.startMicros(), clock.getMonotonicMicros()));
    }

    void removeStage(long stageId) {
        entriesByStageId.remove(stageId);
        claimsByStageId.remove(stageId);
    }
}
