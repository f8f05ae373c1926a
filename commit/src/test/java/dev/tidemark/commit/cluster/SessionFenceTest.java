package dev.tidemark.commit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.SessionIds;
import org.junit.jupiter.api.Test;

class SessionFenceTest {
    @Test
    void evictedFenceStillStopsItsSession() {
        ClusterState full = TestStates.fillFences(ClusterState.INITIAL, 100);
        assertThat(full.isSessionFenced(SessionIds.createId("other", 100))).isFalse();

        ClusterState state = ClusterState.decode(
                full.apply(new ControlRecord.SessionFenced("last")).encode());

        assertThat(state.fencedSessionIds()).hasSize(ClusterState.MAX_FENCED_SESSION_COUNT);
        assertThat(state.isSessionFenced(SessionIds.createId("session", 100))).isTrue();
        assertThat(state.isSessionFenced(SessionIds.createId("other", 101))).isFalse();
        assertThat(state.isSessionFenced("view-maintenance")).isFalse();
    }
}
