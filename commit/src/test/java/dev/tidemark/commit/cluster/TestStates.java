package dev.tidemark.commit.cluster;

import dev.tidemark.commit.outcome.SessionIds;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** States that would take many records to reach. */
public final class TestStates {
    private TestStates() {}

    /** Returns {@code state} with the most fences. Their sessions have consecutive starts from {@code firstStartTimestamp}. */
    public static ClusterState fillFences(ClusterState state, long firstStartTimestamp) {
        Set<String> sessionIds = new LinkedHashSet<>();
        for (int index = 0; index < ClusterState.MAX_FENCED_SESSION_COUNT; index++) {
            sessionIds.add(SessionIds.createId("session", firstStartTimestamp + index));
        }
        return new ClusterState(
                state.lastTimestamp(),
                state.catalog(),
                state.topology(),
                0,
                0,
                state.stages(),
                state.sequences(),
                sessionIds,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                state.advisoryLocks(),
                state.feed(),
                null,
                List.of(),
                0);
    }
}
