package dev.tidemark.systemtests.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import org.junit.jupiter.api.Test;

/** Guards that read subqueries and views hold under contention. The workload exits with status 1 if one was exceeded. */
class DispatchWorkloadTest extends ThreeNodeFixture {
    @Test
    void everyShapeKeepsItsInvariant() throws Exception {
        CommandResult result = CommandResult.runTidemark(
                "workload",
                "run",
                "dispatch",
                "--url=" + cluster.getLocalCluster().getUrl(),
                "--parcels=20000",
                "--sessions=12",
                "--input-rate=200",
                "--warmup=0",
                "--duration=1");

        assertThat(result.getSuccessfulOutput()).contains("guard_join_large", "claim_task", "mix");
    }
}
