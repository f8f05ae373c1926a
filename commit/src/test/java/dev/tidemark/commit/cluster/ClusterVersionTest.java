package dev.tidemark.commit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusterVersionTest {
    @Test
    void isTheHighestOfAllCatalogsAlsoAcrossSnapshots() {
        Random random = new Random(1);
        ClusterState state = ClusterState.INITIAL;
        int expectedVersion = 0;
        for (int step = 1; step < 100; step++) {
            int proposedVersion = random.nextInt(step);
            Catalog next = state.catalog().withNextVersion().withClusterVersion(proposedVersion);
            expectedVersion = Math.max(expectedVersion, proposedVersion);

            state = ClusterState.decode(
                    state.apply(new ControlRecord.CatalogChanged(next)).encode());

            assertThat(state.catalog().clusterVersion()).isEqualTo(expectedVersion);
        }
    }
}
