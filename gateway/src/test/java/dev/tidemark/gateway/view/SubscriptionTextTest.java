package dev.tidemark.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriptionTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id, sum(weight) OVER (ORDER BY id) FROM parcels   | true
            SELECT id, ntile(id) OVER (ORDER BY id) FROM parcels     | true
            SELECT 1, id, count(*) FROM parcels GROUP BY CUBE (1, 2) | true
            SELECT id, rank() OVER (ORDER BY id) FROM parcels        | false
            SELECT id, sum(weight) FROM parcels GROUP BY id          | false
            """)
    void raiseEndsOnlySubscriptionsToRevisedSql(String query, boolean isEnded) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(fixture.getCatalog().withClusterVersion(ClusterVersion.V0_5.getNumber()));
        fixture.applyDdl("CREATE TABLE parcels (id int PRIMARY KEY, weight float8)");
        SubscriptionText text = createText(query, fixture.getCatalog());

        text.checkMeaning(fixture.applyDdl("CREATE TABLE docks (id int)").getCatalog());
        Catalog raised =
                fixture.applyDdl("DROP TABLE docks").getCatalog().withClusterVersion(ClusterVersion.V0_6.getNumber());
        Throwable error = catchThrowable(() -> text.checkMeaning(raised));

        assertThat(error instanceof SqlException failure ? failure.getState() : error)
                .isEqualTo(isEnded ? SqlState.SERIALIZATION_FAILURE : null);
        // A subscription that starts after the raise continues through later DDL.
        fixture.setCatalog(raised);
        createText(query, raised)
                .checkMeaning(fixture.applyDdl("CREATE TABLE docks (id int)").getCatalog());
    }

    private static SubscriptionText createText(String query, Catalog catalog) {
        Function<Catalog, PlannedStatement> planner = current -> {
            PlannerFixture fixture = new PlannerFixture();
            fixture.setCatalog(current);
            return fixture.planStatement("SUBSCRIBE (" + query + ")");
        };
        PlannedStatement planned = planner.apply(catalog);
        Action.Subscribe action = (Action.Subscribe) planned.action();
        return new SubscriptionText(new Subscription.Request(
                action.plan(),
                catalog,
                planned.namedColumns(),
                action.usedColumns(),
                planner,
                StatementContext.EMPTY,
                true,
                false,
                null,
                null,
                false));
    }
}
