package dev.tidemark.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OptimizerTest {
    private final PlannerFixture fixture = PlannerFixture.createFreight();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            shipments WHERE id = 5::smallint AND truck_id = 3          | using shipments_pkey | Key: id =
            shipments WHERE $1 = truck_id                              | using shipments_truck_id_idx | Key: truck_id = $1
            shipments WHERE id IN (1, 2, 3000000000)                   | using shipments_pkey | {1,2,3000000000}
            shipments WHERE id = ANY ($1)                              | using shipments_pkey | Key: id = ANY ($1)
            shipments WHERE id = 1 OR id = $1 OR (id = 3 AND dock = 2) | using shipments_pkey | Key: id = ANY (ARRAY[1, $1, 3])
            shipments WHERE NOT (id <> 4)                              | using shipments_pkey | Key: id = 4
            shipments WHERE id = 1 OR truck_id = 2                     | Union all            | using shipments_truck_id_idx
            shipments WHERE id BETWEEN 1 AND 9                         | Range scan           | Range: id >= 1 AND id <= 9
            holds WHERE now() - interval '6 hours' > created_at        | Range scan           | Range: created_at < now()
            stops WHERE position = 2 AND truck_id = 1                  | using stops_pkey     | Key: truck_id = 1 AND position = 2
            stops WHERE truck_id = 1 AND position > 2                  | Range scan           | Range: truck_id = 1 AND position > 2
            stops WHERE (truck_id, position) IN ((1, 2), (3, 4))       | using stops_pkey     | position = ANY
            stops WHERE (truck_id, position) > (1, 2)                  | Range scan           | Range: (truck_id, position) > (1, 2)
            holds WHERE (created_at, id) <= ($1, $2)                   | using holds_created_at_idx | Range: (created_at, id) <= ($1, $2)
            shipments WHERE truck_id = 1 AND id > 2                    | using shipments_truck_id_idx | Range: truck_id = 1 AND id > 2
            stops WHERE code IS NULL                                   | using stops_code_key | Key: code IS NULL
            stops WHERE code IS NULL ORDER BY truck_id LIMIT 1         | using stops_code_key | Key: code IS NULL
            stops WHERE code IS NULL AND truck_id = 1                  | using stops_pkey     | Key: truck_id = 1
            stops WHERE code LIKE 'a\\%b_%'                             | using stops_code_key | Range: code ^@ 'a%b'
            stops WHERE code LIKE $1                                   | using stops_code_key | Range: code ^@
            holds WHERE created_at > (SELECT eta FROM shipments WHERE id = 1) | Join lookup on holds | Range: created_at >
            shipments s JOIN stops p ON p.truck_id = s.truck_id AND p.position > s.dock WHERE s.id = 1 | Join lookup on stops | Range: truck_id = shipments.truck_id AND position > shipments.dock
            stops WHERE code = 'x'                                     | using stops_code_key | Key: code =
            """)
    void choosesTheNarrowestAccessPath(String source, String title, String condition) {
        assertThat(fixture.explainStatement("SELECT * FROM " + source))
                .contains(title, condition)
                .doesNotContain("Full scan");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM shipments WHERE 1 = 0",
                "SELECT * FROM holds h, shipments s WHERE s.id = h.shipment_id AND s.truck_id = $1",
                "SELECT * FROM shipments s LEFT JOIN holds h ON s.id = h.shipment_id WHERE h.id = $1",
                "SELECT * FROM shipments s FULL JOIN holds h ON s.id = h.shipment_id WHERE h.id = $1",
                "SELECT * FROM held JOIN stops USING (truck_id) WHERE hold_id = $1",
                "SELECT * FROM held WHERE truck_id = $1",
                "SELECT * FROM holds h, shipments s WHERE h.created_at BETWEEN s.eta AND s.eta + interval '1 hour' AND s.truck_id = $1",
                "SELECT * FROM holds h JOIN shipments s ON s.id = h.id OR s.id = h.shipment_id WHERE h.id = $1",
                "SELECT (SELECT count(*) FROM holds h WHERE h.created_at > s.eta) FROM shipments s WHERE truck_id = $1",
                "DELETE FROM shipments s WHERE id = $1 AND NOT EXISTS (SELECT FROM holds h WHERE h.created_at > s.eta)",
                "SELECT * FROM (SELECT truck_id, count(*) FROM shipments GROUP BY 1) t WHERE truck_id = $1",
                "SELECT * FROM (SELECT id FROM holds UNION SELECT id FROM shipments) t WHERE id = $1",
                "SELECT (SELECT count(*) FROM holds h WHERE h.shipment_id = s.id) FROM shipments s WHERE truck_id = $1",
                "SELECT (SELECT count(*) FROM holds h WHERE h.shipment_id = s.id AND h.created_at < s.eta) FROM shipments s WHERE truck_id = $1",
                "SELECT * FROM shipments s, LATERAL (SELECT * FROM holds WHERE shipment_id = s.id ORDER BY created_at LIMIT 1) h WHERE truck_id = $1",
                "SELECT * FROM shipments s WHERE truck_id = $1 AND (dock = 1 OR EXISTS (SELECT FROM holds WHERE shipment_id = s.id))",
                "UPDATE shipments SET dock = 1 WHERE truck_id = $1 AND id NOT IN (SELECT shipment_id FROM holds)",
                "UPDATE shipments SET dock = 1 WHERE id = (SELECT shipment_id FROM holds WHERE id = $1)",
                "UPDATE shipments SET dock = 1 WHERE truck_id = (SELECT max(truck_id) FROM shipments WHERE id IN (1, 2))",
                "UPDATE shipments s SET dock = 1 WHERE EXISTS (SELECT FROM holds h WHERE h.shipment_id = s.id AND h.id = $1)",
                "UPDATE shipments s SET dock = 1 WHERE EXISTS (SELECT FROM holds h WHERE h.shipment_id = s.id AND h.id = $1 AND h.created_at < s.eta)",
                "UPDATE shipments s SET dock = v.dock FROM (VALUES (1, 2), (3, 4)) v (id, dock) WHERE s.id = v.id",
                "UPDATE shipments s SET dock = v.dock FROM unnest($1::bigint[], $2::int[]) v (id, dock) WHERE s.id = v.id",
                "DELETE FROM holds USING shipments s WHERE s.id = shipment_id AND s.truck_id = $1",
                "DELETE FROM holds WHERE id IN (SELECT id FROM holds WHERE shipment_id = $1 ORDER BY created_at LIMIT 1 FOR UPDATE SKIP LOCKED)",
                "INSERT INTO stops VALUES (1, 2, 'a'), (3, 4, 'b') ON CONFLICT DO NOTHING",
                "INSERT INTO stops VALUES (1, 2, 'a'), (3, 4, 'b') ON CONFLICT (code) DO UPDATE SET position = excluded.position"
            })
    void selectiveStatementScansNoTable(String text) {
        assertThat(fixture.explainStatement(text)).doesNotContain("Full scan");
    }

    @ParameterizedTest
    @CsvSource({"= ANY, IN", "<> ALL, NOT IN"})
    void comparisonWithAnArrayOfRowsIsPlannedAsASubquery(String quantifier, String membership) {
        String rows = "(SELECT shipment_id FROM holds ORDER BY id LIMIT 100)";

        assertThat(fixture.explainStatement("DELETE FROM shipments WHERE id " + quantifier + " (ARRAY" + rows + ")"))
                .isEqualTo(fixture.explainStatement("DELETE FROM shipments WHERE id " + membership + " " + rows));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT * FROM holds ORDER BY created_at DESC LIMIT 5                     | Ordered scan on holds using holds_created_at_idx | first rows only
        SELECT * FROM stops WHERE truck_id = 1 ORDER BY position LIMIT 5         | Ordered scan on stops using stops_pkey           | Key: truck_id = 1
        SELECT max(created_at) FROM holds                                        | Ordered scan on holds using holds_created_at_idx | Limit 1
        SELECT * FROM holds h JOIN shipments s ON s.id = h.shipment_id ORDER BY h.id LIMIT 5 | Ordered scan on holds using holds_pkey | Join lookup on shipments
        SELECT * FROM holds ORDER BY id % 7 LIMIT 5                              | Full scan on holds                               | first rows only
        SELECT shipment_id, count(*) FROM holds GROUP BY 1                       | Full scan on holds                               | partial aggregates
        SELECT * FROM holds h FULL JOIN shipments s ON s.id = h.shipment_id      | Left join                                        | Anti join
        """)
    void explainShowsTheOperatorsThatRun(String text, String operator, String detail) {
        assertThat(fixture.explainStatement(text)).contains(operator, detail);
    }

    @Test
    void explainShowsWhetherAViewIsReadOrEvaluated() {
        PlannerFixture views = fixture.copy();
        views.applyDdl(
                "CREATE MATERIALIZED VIEW docked AS SELECT s.dock, h.id FROM holds h JOIN shipments s ON s.id = h.shipment_id WHERE s.dock > 0");
        assertThat(views.explainStatement("SELECT * FROM docked")).contains("Stored: in a hidden table");
        assertThat(views.explainStatement("SELECT * FROM docked WHERE id = 1"))
                .contains("Evaluate view docked", "Key lookup on holds using holds_pkey")
                .doesNotContain("Full scan");
    }

    @Test
    void infersTheKeyOfASubqueryFromThatOfItsOuterQuery() {
        assertThat(
                        fixture.explainStatement(
                                "DELETE FROM shipments s WHERE id = $1 AND NOT EXISTS (SELECT FROM holds h WHERE h.shipment_id = s.id)"))
                .isEqualTo("""
                Write to shipments
                  -> Anti join on shipments.id = holds.shipment_id
                       -> Key lookup on shipments using shipments_pkey
                            Key: id = $1
                            Filter: id = $1
                       -> Key lookup on holds using holds_shipment_id_idx
                            Key: shipment_id = $1
                            Filter: shipment_id = $1""");
    }

    @Test
    void boundsADateOrTimestampColumnThatIsComparedWithAnInstant() {
        fixture.applyDdl("CREATE TABLE visits (day date PRIMARY KEY, at timestamp); CREATE INDEX ON visits (at)");
        assertThat(fixture.explainStatement("DELETE FROM visits WHERE at < now()"))
                .contains("Range scan on visits using visits_at_idx");
        assertThat(fixture.explainStatement("DELETE FROM visits WHERE localtimestamp > day"))
                .contains("Range scan on visits using visits_pkey");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM shipments WHERE dock IS NULL ORDER BY truck_id LIMIT 10",
                "SELECT max(truck_id) FROM shipments WHERE dock IS NULL"
            })
    void prefersAnIndexInTheRequestedOrderToANullTest(String text) {
        fixture.applyDdl("CREATE INDEX ON shipments (dock)");
        assertThat(fixture.explainStatement(text)).doesNotContain("shipments_dock_idx");
    }

    @Test
    void keepsAPredicateAboveALimit() {
        assertThat(fixture.explainStatement(
                        "SELECT * FROM (SELECT * FROM holds ORDER BY reason LIMIT 5) h WHERE id = 1"))
                .startsWith("Sort by")
                .contains("Filter: holds.id = 1", "Full scan on holds");
    }

    @Test
    void plansAreEqualForEqualInputsAndSmallForPointStatements() {
        String text = "UPDATE shipments SET dock = $1, version = version + 1 WHERE id = $2 RETURNING version";
        StatementPlan plan = ((Action.Write) fixture.planStatement(text).action()).plan();
        assertThat(((Action.Write) PlannerFixture.createFreight()
                                .planStatement(text)
                                .action())
                        .plan())
                .isEqualTo(plan);
        assertThat(Codec.of(StatementPlan.class).encode(plan)).hasSizeLessThan(1024);
    }
}
