package dev.tidemark.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DdlPlannerTest {
    private final PlannerFixture fixture = PlannerFixture.createFreight();

    @Test
    void uniqueIndexAddsItsKeyTableBeforeFillingIt() {
        List<DdlStep.Result> steps =
                fixture.applyDdl("CREATE UNIQUE INDEX ON holds (reason)").getResults();
        int keyTableId = getTable(fixture.getCatalog(), "holds")
                .uniqueConstraints()
                .getFirst()
                .keyTableId();
        assertThat(steps).hasSize(2);
        assertThat(steps.getFirst().catalog().getTable(keyTableId).kind()).isEqualTo(TableKind.UNIQUE_KEYS);
        assertThat(getTable(steps.getFirst().catalog(), "holds").uniqueConstraints())
                .isEmpty();
        assertThat(steps.getLast().writes().getFirst().tableId()).isEqualTo(keyTableId);
        assertThat(fixture.applyDdl("DROP INDEX holds_reason_idx").getCatalog().tables())
                .doesNotContainKey(keyTableId);
    }

    @Test
    void addedIdentityTakesNoIdThatAnInterruptedRewriteHasNotReserved() {
        DdlPlan interrupted = ((Action.Ddl)
                        fixture.planStatement("ALTER TABLE holds ADD number bigint DEFAULT random(1, 9)")
                                .action())
                .plan();
        fixture.setCatalog(interrupted
                .steps()
                .getFirst()
                .apply(fixture.getCatalog(), StatementContext.EMPTY)
                .catalog());

        fixture.applyDdl("CREATE SEQUENCE bills; ALTER TABLE holds ADD number bigint GENERATED ALWAYS AS IDENTITY");

        assertThat(Sequences.listSequences(fixture.getCatalog()).values())
                .extracting(SequenceDefinition::name)
                .contains("bills", "holds_number_seq");
    }

    @Test
    void undoRemovesOnlyThePendingTable() {
        Catalog original = fixture.getCatalog();
        for (String text : List.of("ALTER TABLE stops ADD UNIQUE (position)", "CREATE TABLE copied AS TABLE stops")) {
            DdlPlan ddl = ((Action.Ddl) fixture.planStatement(text).action()).plan();
            DdlStep.Result first = ddl.steps().getFirst().apply(original, StatementContext.EMPTY);
            Catalog pending = first.catalog();
            assertThat(pending.tables()).hasSize(original.tables().size() + 1);
            Catalog undone = first.undo().apply(pending, StatementContext.EMPTY).catalog();
            assertThat(undone.tables()).isEqualTo(original.tables());
            assertThatThrownBy(() -> ddl.steps().getLast().apply(undone, StatementContext.EMPTY))
                    .hasMessageContaining("concurrent change");
        }
    }

    @Test
    void droppingEverythingLeavesOnlyTheSystemTables() {
        fixture.applyDdl("CREATE MATERIALIZED VIEW counts AS SELECT truck_id, count(*) FROM held GROUP BY 1");
        assertThat(fixture.describeError("DROP TABLE holds")).startsWith("2BP01");
        fixture.applyDdl("DROP TABLE holds, shipments, stops, reroutes CASCADE");
        assertThat(fixture.getCatalog().tables()).isEqualTo(Catalog.INITIAL.tables());
        assertThat(fixture.getCatalog().views()).isEmpty();
    }

    @Test
    void keyJoinHasAResultTableOnlyOnRequest() {
        String query = " AS SELECT h.shipment_id, h.id, s.status FROM holds h JOIN shipments s ON s.id = h.shipment_id";
        Catalog original = fixture.getCatalog();

        fixture.applyDdl("CREATE MATERIALIZED VIEW indexed" + query);
        assertThat(fixture.getCatalog().tables()).isEqualTo(original.tables());

        fixture.applyDdl("CREATE MATERIALIZED VIEW stored WITH (result_table)" + query);
        assertThat(fixture.getCatalog().tables()).hasSize(original.tables().size() + 1);

        assertThat(fixture.describeError("CREATE VIEW plain WITH (result_table)" + query))
                .startsWith("0A000");
    }

    @Test
    void toleratedConflictChangesNothingAndAddsANotice() {
        DdlStep.Result result = fixture.applyDdl("CREATE TABLE IF NOT EXISTS holds (a int)")
                .getResults()
                .getFirst();
        assertThat(result.catalog()).isNull();
        assertThat(result.notices())
                .containsExactly(SqlError.of(SqlState.DUPLICATE_TABLE, "relation \"holds\" already exists, skipping"));
    }

    @Test
    void usersAreReadOnlyByDefaultAndTheLastAdministratorStays() {
        fixture.applyDdl(
                "CREATE USER analyst PASSWORD 'secret'; CREATE USER chief ADMINISTRATOR; ALTER USER analyst SET timezone = 'UTC'");
        assertThat(fixture.getCatalog().users().get("analyst"))
                .usingRecursiveComparison()
                .ignoringFields("id", "passwordAssigned", "initialPasswordConfirmed")
                .isEqualTo(new UserDefinition(
                        "analyst",
                        UserDefinition.Role.READ_ONLY,
                        "verifier of 6 characters",
                        Map.of("timezone", "UTC")));
        assertThat(fixture.describeError("ALTER USER chief READ WRITE"))
                .isEqualTo("55000 cannot remove the last administrator");
        assertThat(((Action.Ddl) fixture.planStatement("ALTER SYSTEM SET timezone = 'UTC'")
                                .action())
                        .plan()
                        .administrative())
                .isTrue();
    }

    private static TableDefinition getTable(Catalog catalog, String name) {
        return RelationNames.getTable(catalog, new QualifiedName(null, name, 0));
    }
}
