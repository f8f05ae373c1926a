package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes staged transactions take turns, in the order in which their stages were opened, for their last catch-up. A staged commit forces a long catch-up on
 * every transaction that reads its tables, which no reservation covers, so a slow one could lose every race against
 * faster ones. Small commits never wait for a turn, and no result depends on one.
 */
final class StageTurns {
    /** How long a transaction whose turn has not come waits before its next attempt. */
    static final long RETRY_DELAY_MICROS = 25_000;

    /** A transaction loses its turn if it sends neither an attempt nor a chunk for this long. */
    static final long IDLE_TIMEOUT_MICROS = 3_000_000;

    private final SequencerClock clock;
    private final Map<Long, Turn> turnsByStageId = new HashMap<>();

    /** The claim of a transaction that has had a mismatch, from {@code startMicros} until it is idle since {@code activeMicros}. */
    private record Turn(long stageId, Set<Integer> readTableIds, long startMicros, long activeMicros) {}

    StageTurns(SequencerClock clock) {
        this.clock = clock;
    }

    /** Returns whether an older transaction is catching up with a table that {@code stage} changes. */
    boolean mustWait(CommitRequest.StageCommit stage) {
        long nowMicros = clock.getMonotonicMicros();
        turnsByStageId.values().removeIf(turn -> nowMicros - turn.activeMicros() > IDLE_TIMEOUT_MICROS);
        return turnsByStageId.values().stream()
                .anyMatch(turn -> turn.startMicros() <= nowMicros
                        && turn.stageId() < stage.stageId()
                        && !Collections.disjoint(
                                turn.readTableIds(), stage.keyBounds().keySet()));
    }

    /** A mismatch claims a turn. It starts after a long retry delay, so a wait for a reservation delays no other stage. */
    void recordResponse(CommitRequest request, SequencerResponse response) {
        CommitRequest.StageCommit stage = request.stage();
        if (stage == null || response instanceof SequencerResponse.CatalogMismatch) {
            return;
        }
        if (!(response instanceof SequencerResponse.Mismatch mismatch)) {
            endTurn(stage.stageId());
            return;
        }
        long delayMicros = mismatch.retryDelayMicros() > RETRY_DELAY_MICROS ? mismatch.retryDelayMicros() : 0;
        long startMicros = clock.getMonotonicMicros() + delayMicros;
        Set<Integer> readTableIds = request.reads().listDependencies().stream()
                .map(ReadSpec::tableId)
                .collect(Collectors.toSet());
        turnsByStageId.put(stage.stageId(), new Turn(stage.stageId(), readTableIds, startMicros, startMicros));
    }

    void recordChunk(long stageId) {
        turnsByStageId.computeIfPresent(
                stageId,
                (_, turn) -> new Turn(stageId, turn.readTableIds(), turn.startMicros(), clock.getMonotonicMicros()));
    }

    void endTurn(long stageId) {
        turnsByStageId.remove(stageId);
    }
}
