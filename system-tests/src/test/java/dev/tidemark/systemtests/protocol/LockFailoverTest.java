package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import org.junit.jupiter.api.Test;

/** Row locks end with their gateway, and are lost while it is paused. The next leader knows the locks that have committed. */
class LockFailoverTest extends ProtocolFixture {
    @Test
    void onlyTheOverlappingLockerAbortsAfterALeaderChange() throws Exception {
        client.runQuery(formatInsert(1) + ";" + formatInsert(2));
        int leaderId = cluster.getLeaderId();
        int gatewayId = leaderId % NODE_COUNT + 1;
        try (WireClient second = connect(gatewayId % NODE_COUNT + 1);
                WireClient overlapsCommitted = connect(gatewayId);
                WireClient overlapsOpen = connect(gatewayId);
                WireClient unrelated = connect(gatewayId)) {
            assertThat(overlapsCommitted.runQuery(formatLock(0))).endsWith("Z(T)");
            assertThat(overlapsOpen.runQuery(formatLock(1))).endsWith("Z(T)");
            assertThat(unrelated.runQuery(formatLock(2) + formatInsert(3))).endsWith("Z(T)");

            restartNode(leaderId);
            cluster.pauseNode(gatewayId);
            try {
                assertThat(second.runQuery(formatLock(0) + "COMMIT;" + formatLock(1)))
                        .endsWith("Z(T)");
            } finally {
                cluster.resumeNode(gatewayId);
            }

            assertThat(unrelated.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
            assertThat(overlapsCommitted.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
            assertThat(overlapsOpen.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
            assertThat(second.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
    }

    @Test
    void nextLeaderKnowsTheLockThatCommittedWhileAGatewayWasPaused() throws Exception {
        int leaderId = cluster.getLeaderId();
        int gatewayId = leaderId % NODE_COUNT + 1;
        try (WireClient overlapping = connect(gatewayId);
                WireClient waiter = connect(leaderId)) {
            assertThat(overlapping.runQuery(formatLock(0))).endsWith("Z(T)");
            cluster.pauseNode(gatewayId);
            try {
                assertThat(waiter.runQuery(formatLock(0) + "COMMIT")).endsWith("C(COMMIT) Z(I)");
            } finally {
                cluster.resumeNode(gatewayId);
            }

            restartNode(leaderId);

            assertThat(overlapping.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
        }
    }

    @Test
    void lockEndsWithItsGateway() throws Exception {
        int leaderId = cluster.getLeaderId();
        int gatewayId = leaderId % NODE_COUNT + 1;
        try (WireClient holder = connect(gatewayId);
                WireClient waiter = connect(leaderId)) {
            assertThat(holder.runQuery(formatLock(0))).endsWith("Z(T)");
            restartNode(gatewayId);
            assertThat(waiter.runQuery(formatLock(0) + "COMMIT")).endsWith("C(COMMIT) Z(I)");
        }
    }

    private void restartNode(int nodeId) throws Exception {
        cluster.killNodes(nodeId);
        cluster.startStoppedNodes();
    }

    private static String formatLock(long id) {
        return "BEGIN; SELECT FROM t WHERE id = " + id + " FOR UPDATE;";
    }
}
