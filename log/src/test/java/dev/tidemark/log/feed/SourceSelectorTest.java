package dev.tidemark.log.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
    private static final NodeAddress WORKER = new NodeAddress("worker", 1);
    private static final NodeAddress FIRST = new NodeAddress("first", 1);
    private static final NodeAddress LEADER = new NodeAddress("leader", 1);
    private static final NodeAddress SECOND = new NodeAddress("second", 1);
    private static final List<NodeAddress> REPLICAS = List.of(FIRST, LEADER, SECOND);

    @Test
    void dividesRemoteCursorsEvenlyAmongTheFollowers() {
        assertThat(IntStream.range(4, 8)
                        .mapToObj(nodeId -> selectSource(new SourceSelector(WORKER, nodeId, _ -> false))))
                .containsExactlyInAnyOrder(FIRST, FIRST, SECOND, SECOND);
    }

    @Test
    void prefersTheFollowerWhoseLastLagIsOlder() {
        SourceSelector selector = new SourceSelector(WORKER, 0, FIRST::equals);
        selector.recordDelivery(SECOND, 2 * SourceSelector.MAX_LAG_MICROS, 0);
        selector.recordDelivery(FIRST, SourceSelector.MAX_LAG_MICROS, 1);
        assertThat(selectSource(selector)).isEqualTo(FIRST);

        selector.recordDelivery(FIRST, SourceSelector.MAX_LAG_MICROS - 1, 2);
        assertThat(selectSource(selector)).isEqualTo(SECOND);
        selector.recordDelivery(SECOND, 1, 3);
        assertThat(selectSource(selector)).isEqualTo(FIRST);
        selector.recordDelivery(FIRST, 1, 4);
        assertThat(selectSource(selector)).isEqualTo(SECOND);

        selector.recordDelivery(SECOND, 3 * SourceSelector.MAX_LAG_MICROS, 5 + SourceSelector.PROBE_INTERVAL_NANOS);
        assertThat(selectSource(selector)).isEqualTo(FIRST);
    }

    @Test
    void comparesOnlyAFollowerOnAnotherHostWithTheOtherFollower() {
        SourceSelector remote = new SourceSelector(WORKER, 0, FIRST::equals);
        selectSource(remote);
        assertThat(remote.claimComparison(0)).isEqualTo(SECOND);
        assertThat(remote.claimComparison(1)).isNull();
        assertThat(remote.claimComparison(SourceSelector.COMPARISON_INTERVAL_NANOS))
                .isEqualTo(SECOND);

        for (NodeAddress replica : REPLICAS) {
            SourceSelector local = new SourceSelector(new NodeAddress(replica.host(), 2), 0, _ -> false);
            selectSource(local);
            assertThat(local.claimComparison(0)).isNull();
        }
    }

    @Test
    void prefersAReplicaOnTheSameHost() {
        for (NodeAddress replica : REPLICAS) {
            assertThat(selectSource(new SourceSelector(new NodeAddress(replica.host(), 2), 0, _ -> true)))
                    .isEqualTo(replica);
        }
    }

    @Test
    void prefersAFollowerButNotTheLeaderInTheSameZone() {
        for (int nodeId = 0; nodeId < 2; nodeId++) {
            assertThat(selectSource(new SourceSelector(WORKER, nodeId, SECOND::equals)))
                    .isEqualTo(SECOND);
            assertThat(selectSource(new SourceSelector(WORKER, nodeId, LEADER::equals)))
                    .isNotEqualTo(LEADER);
        }
    }

    @Test
    void usesTheLeaderUntilAFollowerIsRestored() {
        SourceSelector selector = new SourceSelector(WORKER, 0, _ -> false);
        selector.avoidReplica(FIRST, 0);
        assertThat(selectSource(selector)).isEqualTo(SECOND);
        selector.avoidReplica(SECOND, 0);
        assertThat(selector.selectSource(REPLICAS, LEADER, SECOND)).isEqualTo(LEADER);
        assertThat(selector.isProbeDue(FIRST, SourceSelector.PROBE_INTERVAL_NANOS))
                .isFalse();
        assertThat(selector.isProbeDue(FIRST, SourceSelector.PROBE_INTERVAL_NANOS + 1))
                .isTrue();
        selector.restoreReplica(FIRST);
        assertThat(selectSource(selector)).isEqualTo(FIRST);
    }

    @Test
    void restoresAFollowerOnlyIfItDeliversSoonAfterItWasAvoided() {
        SourceSelector selector = new SourceSelector(WORKER, 0, _ -> false);
        selector.avoidReplica(FIRST, 0);
        selector.recordLateDelivery(FIRST, SourceSelector.MAX_LATENESS_NANOS);
        assertThat(selectSource(selector)).isEqualTo(SECOND);
        selector.avoidReplica(FIRST, 0);
        selector.recordLateDelivery(FIRST, SourceSelector.MAX_LATENESS_NANOS - 1);
        assertThat(selectSource(selector)).isEqualTo(FIRST);
    }

    private static NodeAddress selectSource(SourceSelector selector) {
        return selector.selectSource(REPLICAS, LEADER, LEADER);
    }
}
