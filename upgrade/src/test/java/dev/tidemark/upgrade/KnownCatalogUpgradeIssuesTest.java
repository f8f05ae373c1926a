package dev.tidemark.upgrade;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.statement.PlannerFixture;
import org.junit.jupiter.api.Test;

class KnownCatalogUpgradeIssuesTest {
    /** This catalog is also what release 0.5.0 has made of {@code DEFAULT current_user} of release 0.4.0. */
    @Test
    void userOfAnEarlierReleaseIsGuardedAfterRelease5() throws Exception {
        Catalog stored = new PlannerFixture()
                .applyDdl("CREATE TABLE notes (id int PRIMARY KEY, author text DEFAULT session_user)")
                .getCatalog()
                .withClusterVersion(ClusterVersion.V0_5.getNumber());

        expectFailure(
                "K525",
                () -> assertThat(AmbiguousUsers.mayAffectCatalog(stored)).isTrue());
    }
}
