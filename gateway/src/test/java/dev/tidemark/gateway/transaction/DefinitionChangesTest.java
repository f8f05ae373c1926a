package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.PlannerFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionChangesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE subtotals                                                          | true
            TABLE added                                                              | true
            SELECT sum(weight) OVER (ORDER BY id ROWS 1 PRECEDING) FROM parcels      | true
            SELECT ntile(id) OVER (ORDER BY id) FROM parcels                         | true
            SELECT rank() OVER (ORDER BY id) FROM parcels                            | false
            TABLE ids                                                                | false
            TABLE parcels                                                            | false
            """)
    void snapshotFromBeforeTheRaiseRefusesOnlyRevisedQueries(String query, boolean isRefused) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(fixture.getCatalog().withClusterVersion(ClusterVersion.V0_5.getNumber()));
        Catalog snapshot = fixture.applyDdl("""
                CREATE TABLE parcels (id int PRIMARY KEY, weight float8); CREATE VIEW ids AS SELECT id FROM parcels;
                CREATE VIEW subtotals AS SELECT id, count(*) FROM parcels GROUP BY id""").getCatalog();
        // As the raise does, this gives the view another plan with another planner version.
        fixture.setCatalog(snapshot.withClusterVersion(ClusterVersion.V0_6.getNumber()));
        Catalog raised = fixture.applyDdl("""
                CREATE OR REPLACE VIEW subtotals AS SELECT id, count(*) FROM parcels GROUP BY ROLLUP (id);
                CREATE VIEW added AS TABLE subtotals""").getCatalog();
        PlannedStatement planned = fixture.planStatement(query);

        checkVersionRaise(new DefinitionChanges(raised, 1, raised), planned);
        Throwable error = catchThrowable(() -> checkVersionRaise(new DefinitionChanges(snapshot, 1, raised), planned));

        assertThat(error instanceof SqlException failure ? failure.getState() : error)
                .isEqualTo(isRefused ? SqlState.SERIALIZATION_FAILURE : null);
    }

    private static void checkVersionRaise(DefinitionChanges changes, PlannedStatement planned) {
        changes.checkVersionRaise(((Action.Query) planned.action()).plan().source(), planned.namedColumns()::keySet);
    }
}
