package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import org.junit.jupiter.api.Test;

/** A new log leader knows the locks that committed under the previous one. */
class LockFailoverTest extends ProtocolFixture {
    @Test
    void onlyTheOverlappingLockerAbortsAfterALeaderChange() throws Exception {
        client.runQuery(formatInsert(1));
        int leaderId = cluster.getLeaderId();
        int gatewayId = leaderId % NODE_COUNT + 1;
        try (WireClient first = connect(gatewayId);
                WireClient overlapping = connect(gatewayId);
                WireClient unrelated = connect(gatewayId)) {
            assertThat(overlapping.runQuery(formatLock(0))).endsWith("Z(T)");
            assertThat(unrelated.runQuery(formatLock(1) + formatInsert(2))).endsWith("Z(T)");
            assertThat(first.runQuery(formatLock(0) + "COMMIT")).endsWith("C(COMMIT) Z(I)");

            cluster.killNodes(leaderId);
            cluster.startStoppedNodes();

            assertThat(unrelated.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
            assertThat(overlapping.runQuery("COMMIT")).isEqualTo("E(40001) Z(I)");
        }
    }

    private static String formatLock(long id) {
        return "BEGIN; SELECT FROM t WHERE id = " + id + " FOR UPDATE;";
    }
}
