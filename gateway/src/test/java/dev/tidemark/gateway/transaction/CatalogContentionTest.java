package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidemark.gateway.GatewayOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that change the catalog finish although other sessions keep changing it too. */
class CatalogContentionTest {
    private static final int COMPETITOR_COUNT = 6;

    /** After this many statements, the competitors hold the reservation of the catalog in turn. */
    private static final int WARM_UP_COUNT = 40;

    /** The competitors stop after this many statements, which ends a livelock. */
    private static final int MAX_COMPETING_COUNT = 300;

    private int competingCount;
    private boolean hasFinished;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN | CREATE TABLE notes (id int) | INSERT INTO notes VALUES (1) | COMMIT | TABLE notes",
                "BEGIN | CREATE INDEX ON audit (branch) | COMMIT",
                "BEGIN | CREATE TABLE notes (id int) | ROLLBACK"
            })
    void blockWithNewObjectsFinishes(String script) {
        for (long seed = 0; seed < 3; seed++) {
            PipelineSimulation simulation = new PipelineSimulation(seed, UnaryOperator.identity());
            simulation.createTables();
            competingCount = 0;
            hasFinished = false;
            for (int index = 0; index < COMPETITOR_COUNT; index++) {
                String table = "staging" + index;
                simulation.platform.runInBackground(() -> createAndDropTable(simulation, table));
            }
            simulation.platform.runInBackground(() -> {
                SimulatedConnection connection = connect(simulation);
                while (competingCount < WARM_UP_COUNT) {
                    execute(connection, "SHOW application_name");
                }
                Splitter.on('|').split(script).forEach(statement -> execute(connection, statement));
                hasFinished = true;
                connection.close();
            });
            simulation.platform.runUntilIdle(TimeUnit.MINUTES.toNanos(5));

            assertThat(competingCount)
                    .as("competing statements for seed %d", seed)
                    .isLessThan(MAX_COMPETING_COUNT);
            assertThat(simulation.cluster.getState().catalog().tables().values())
                    .noneMatch(table -> table.name().startsWith("$draft_"));
        }
    }

    private void createAndDropTable(PipelineSimulation simulation, String table) {
        SimulatedConnection connection = connect(simulation);
        while (!hasFinished && competingCount < MAX_COMPETING_COUNT) {
            execute(connection, "CREATE TABLE " + table + " (id int)");
            execute(connection, "DROP TABLE " + table);
            competingCount += 2;
        }
        connection.close();
    }

    private static SimulatedConnection connect(PipelineSimulation simulation) {
        return simulation.openConnection(GatewayOptions.DEFAULT_USER.name(), true);
    }

    private static void execute(SimulatedConnection connection, String sql) {
        Exchange exchange =
                connection.sendPipeline(List.of(Command.create(Command.Kind.DDL, sql, ""), Command.SYNC), true, 0);
        assertThat(exchange.errorState).as("%s", exchange).isNull();
    }
}
