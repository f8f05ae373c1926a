package dev.tidemark.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sql.statement.PlannerFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL does not change what a stored view means. */
class StoredDefinitionTest {
    @ParameterizedTest
    @ValueSource(strings = {"DROP COLUMN reason", "ALTER COLUMN reason DROP NOT NULL"})
    void protectsTheColumnThatTellsTheMatchesOfAnOuterJoin(String alteration) {
        PlannerFixture fixture = new PlannerFixture().applyDdl("""
                CREATE TABLE trucks (id int PRIMARY KEY);
                CREATE TABLE holds (reason text NOT NULL, truck_id int, note text NOT NULL);
                CREATE MATERIALIZED VIEW hold_counts AS
                SELECT t.id, count(h) FROM trucks t LEFT JOIN holds h ON h.truck_id = t.id GROUP BY t.id""");

        assertThat(fixture.describeError("ALTER TABLE holds " + alteration))
                .endsWith("view \"hold_counts\" reads column \"reason\"");
        assertThat(fixture.describeError("ALTER TABLE holds " + alteration.replace("reason", "note")))
                .isEqualTo("no error");
    }
}
