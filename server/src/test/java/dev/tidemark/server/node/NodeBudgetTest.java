package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.tidemark.commit.format.Topology.Role;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeBudgetTest {
    @Test
    void onlyADedicatedLogReplicaHasALongTail() {
        NodeBudget dedicated = NodeBudget.divide(24L << 30, 8, Set.of(Role.LOG));
        NodeBudget shared = NodeBudget.divide(24L << 30, 32, EnumSet.allOf(Role.class));

        assertThat(dedicated.sequencerBytes()).isEqualTo(1 << 30);
        assertThat(shared.sequencerBytes()).isEqualTo(128 << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1L << 28, 1L << 30, 24L << 30})
    void sharesLeaveASixthOfTheHeapAndGoOnlyToTheRolesOfTheNode(long heapBytes) {
        for (Set<Role> roles : Sets.powerSet(EnumSet.allOf(Role.class))) {
            NodeBudget budget = NodeBudget.divide(heapBytes, 4, roles);
            assertThat(budget.statementBytes() + budget.workerBytes() + budget.logBytes() + budget.sequencerBytes())
                    .isLessThanOrEqualTo(heapBytes / 6 * 5);
            assertThat(budget.statementBytes() > 0)
                    .isEqualTo(roles.contains(Role.GATEWAY) || roles.contains(Role.WORKER));
            assertThat(budget.workerBytes() > 0).isEqualTo(roles.contains(Role.WORKER));
            assertThat(budget.logBytes() > 0).isEqualTo(roles.contains(Role.LOG));
        }
    }
}
