package dev.tidemark.commit.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of a parent has equivalent plans in all catalogs with the same definitions, whatever order their tables were added in. */
class ReferenceOrderTest {
    private final PlannerFixture schema = new PlannerFixture().applyDdl("""
            CREATE TABLE depots (id int PRIMARY KEY);
            CREATE TABLE docks (id int PRIMARY KEY, depot_id int REFERENCES depots ON DELETE CASCADE);
            CREATE TABLE trucks (depot_id int REFERENCES depots, dock_id int REFERENCES docks);
            CREATE TABLE holds (depot_id int REFERENCES depots ON DELETE SET NULL, dock_id int REFERENCES docks)""");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM depots",
                "INSERT INTO depots VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2",
                "TRUNCATE depots CASCADE"
            })
    void plansDoNotDependOnTheOrderOfTheTables(String write) {
        List<TableDefinition> tables =
                new ArrayList<>(schema.getCatalog().tables().values());
        List<ExecutablePlan> expected = compilePlans(write);
        Random random = new Random(1);
        for (int round = 0; round < 10; round++) {
            Collections.shuffle(tables, random);
            Map<Integer, TableDefinition> shuffled = new LinkedHashMap<>();
            tables.forEach(table -> shuffled.put(table.id(), table));
            schema.setCatalog(new Catalog(round, schema.getCatalog().nextId(), shuffled, Map.of(), Map.of(), Map.of()));

            assertThat(compilePlans(write))
                    .zipSatisfy(
                            expected,
                            (plan, other) ->
                                    assertThat(plan.isEquivalent(other)).isTrue());
        }
    }

    private List<ExecutablePlan> compilePlans(String write) {
        Action action = schema.planStatement(write).action();
        List<? extends StatementPlan> plans =
                action instanceof Action.Truncate truncate ? truncate.plans() : List.of(((Action.Write) action).plan());
        return plans.stream()
                .map(plan -> ExecutablePlan.compile(plan, schema.getCatalog()))
                .toList();
    }
}
