package dev.tidemark.commit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.sql.catalog.Catalog;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SessionFenceTest {
    @Test
    void evictedFenceStillStopsItsSession() {
        Set<String> sessionIds = new LinkedHashSet<>();
        for (int index = 0; index < ClusterState.MAX_FENCED_SESSION_COUNT; index++) {
            sessionIds.add(SessionIds.createId("session", 100 + index));
        }
        ClusterState full = new ClusterState(
                1_000_000,
                Catalog.INITIAL,
                Topology.UNINITIALIZED,
                0,
                0,
                Map.of(),
                Map.of(),
                sessionIds,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                Map.of(),
                null);
        assertThat(full.isSessionFenced(SessionIds.createId("other", 100))).isFalse();

        ClusterState state = ClusterState.decode(
                full.apply(new ControlRecord.SessionFenced("last")).encode());

        assertThat(state.fencedSessionIds()).hasSize(ClusterState.MAX_FENCED_SESSION_COUNT);
        assertThat(state.isSessionFenced(SessionIds.createId("session", 100))).isTrue();
        assertThat(state.isSessionFenced(SessionIds.createId("other", 101))).isFalse();
        assertThat(state.isSessionFenced("view-maintenance")).isFalse();
    }
}
