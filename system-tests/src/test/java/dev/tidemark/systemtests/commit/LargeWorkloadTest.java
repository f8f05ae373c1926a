package dev.tidemark.systemtests.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import org.junit.jupiter.api.Test;

/** Large writes with joins are exact at their commit timestamp while their input changes. The workload exits with status 1 otherwise. */
class LargeWorkloadTest extends ThreeNodeFixture {
    @Test
    void rollupsAndOverlappingUpdatesAreExact() throws Exception {
        CommandResult result = CommandResult.runTidemark(
                "workload",
                "run",
                "large",
                "--url=" + cluster.getLocalCluster().getUrl(),
                "--large-rows=100000",
                "--ingest-rate=2000",
                "--small-rate=20",
                "--overlapping=3",
                "--repeats=1");

        assertThat(result.getSuccessfulOutput())
                .contains("Rollup by driver under ingest", "3 overlapping UPDATEs at once");
    }
}
