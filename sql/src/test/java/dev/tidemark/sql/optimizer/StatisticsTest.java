package dev.tidemark.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.Planner;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements ask for estimates, and what their plans do with the answers. */
class StatisticsTest {
    private final Planner planner = new Planner(List.of(), password -> password);
    private final Catalog catalog = PlannerFixture.createFreight().applyDdl("""
            CREATE TABLE parcels (id int PRIMARY KEY, status text, customer int, code text UNIQUE, due int, tries int);
            CREATE INDEX by_status ON parcels (status);
            CREATE INDEX by_customer ON parcels (customer);
            CREATE INDEX pending ON parcels (due) WHERE tries < 5 AND customer IS NOT NULL
            """).getCatalog();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM parcels WHERE id = $1 AND status = $2",
                "UPDATE parcels SET due = 1 WHERE id = ANY ($1) AND status = $2 AND customer = $3",
                "SELECT * FROM parcels WHERE code = $1 AND status = $2",
                "SELECT * FROM parcels WHERE customer = $1 ORDER BY id LIMIT 5",
                "SELECT * FROM shipments s JOIN holds h ON h.shipment_id = s.id WHERE s.id = $1",
                "UPDATE shipments SET depot_id = $1 WHERE truck_id = $2 AND status <> 'delivered'",
                "DELETE FROM holds WHERE created_at < $1"
            })
    void statementWithoutAlternativesHasNoProbes(String text) {
        assertThat(plan(text, Map.of()).probes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"status", "customer"})
    void smallerCountChoosesTheIndex(String rareColumn) {
        int position = rareColumn.equals("status") ? 1 : 2;
        String plan = explain(
                "SELECT id FROM parcels WHERE status = $1 AND customer = $2",
                probe -> probe instanceof Probe.RowCount count
                                && count.path().getColumns().contains(position)
                        ? 4
                        : 65_536);

        assertThat(plan).contains("using by_" + rareColumn);
    }

    @ParameterizedTest
    @CsvSource({
        "'tries < 5 AND customer IS NOT NULL', true",
        "'tries < 4 AND customer <> 3', true",
        "'tries <= 4 AND customer <> 3', true",
        "'tries IN (1, 2) AND customer <> 3', true",
        "'(tries = 1 OR tries < 0) AND customer <> 3', true",
        "'tries <= 5 AND customer <> 3', false",
        "'tries < 6 AND customer <> 3', false",
        "'tries > 2 AND customer <> 3', false",
        "'tries IN (1, 7) AND customer <> 3', false",
        "'(tries = 1 OR status = ''a'') AND customer <> 3', false",
        "'tries < 5', false"
    })
    void partialIndexServesOnlyConditionsThatImplyItsPredicate(String condition, boolean isUsed) {
        String plan = explain("SELECT id FROM parcels WHERE due = 1 AND " + condition, _ -> 4);

        assertThat(plan.contains("using pending")).as(plan).isEqualTo(isUsed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void parameterDecidesWhetherPartialIndexServes(boolean isImplied) {
        String plan = explain(
                "SELECT id FROM parcels WHERE due = 1 AND tries = $1 AND customer <> 3", _ -> isImplied ? 1 : 0);

        assertThat(plan.contains("using pending")).as(plan).isEqualTo(isImplied);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderedScanNeedsMatchesAtItsStart(boolean hasEarlyMatch) {
        String plan =
                explain("SELECT id FROM parcels WHERE status = $1 ORDER BY customer LIMIT 5", probe -> switch (probe) {
                    case Probe.EarlyMatch _ -> hasEarlyMatch ? 1 : 16;
                    case Probe.RowCount count when count.path() instanceof AccessPath.Full -> 1 << 20;
                    default -> 1 << 16;
                });

        assertThat(plan).contains(hasEarlyMatch ? "using by_customer" : "using by_status");
    }

    /** A write catches up on all changes of a table that it scans. */
    @ParameterizedTest
    @CsvSource({
        "h.id, 4096, true",
        "h.id, 65536, true",
        "h.id, 262144, true",
        "h.id, 16777216, false",
        "length(h.reason), 65536, true",
        "length(h.reason), 1048576, true"
    })
    void writeLooksItsTargetUpUnlessTheJoinedTableIsFarLarger(
            String joinedKey, long joinedRowCount, boolean isLookedUp) {
        int targetId = Iterables.find(
                        catalog.tables().values(), table -> table.name().equals("shipments"))
                .id();
        String plan = explain(
                "UPDATE shipments s SET status = h.reason FROM holds h WHERE s.id = " + joinedKey,
                probe ->
                        probe instanceof Probe.RowCount count && count.tableId() == targetId ? 65_536 : joinedRowCount);

        assertThat(plan.contains("Join lookup on shipments")).as(plan).isEqualTo(isLookedUp);
    }

    @Test
    void writeScansATargetThatHasNoIndexOnTheJoinKey() {
        assertThat(explain("UPDATE shipments s SET status = h.reason FROM holds h WHERE h.id = s.dock", _ -> 65_536))
                .contains("Join lookup on holds");
    }

    private String explain(String text, ToLongFunction<Probe> prober) {
        Map<Probe, Long> results = new HashMap<>();
        PlannedStatement planned = plan("EXPLAIN " + text, results);
        while (!planned.probes().isEmpty()) {
            planned.probes().forEach(probe -> results.put(probe, prober.applyAsLong(probe)));
            planned = plan("EXPLAIN " + text, results);
        }
        return String.join("\n", ((Action.Explain) planned.action()).lines());
    }

    private PlannedStatement plan(String text, Map<Probe, Long> results) {
        return planner.plan(StatementParser.parse(text).getFirst(), catalog, List.of(), results);
    }
}
