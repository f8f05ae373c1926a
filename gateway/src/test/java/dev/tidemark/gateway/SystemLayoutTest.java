package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.ViewEditor;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stored view reads the columns of a system table by their positions, until a higher planner version has it planned again. */
class SystemLayoutTest extends GatewayFixture {
    @Test
    void systemTablesKeepTheColumnsOfTheirPlannerVersion() throws IOException {
        String fileName = "system-tables-" + ViewDefinition.PLANNER_VERSION + ".txt";
        List<String> layouts = gateway.getSystemCatalog().listTables().stream()
                .map(SystemLayoutTest::formatLayout)
                .sorted()
                .toList();
        Files.write(Path.of("target", fileName), layouts);

        assertThat(layouts)
                .as("a changed layout needs a new PLANNER_VERSION; see docs/compatibility.md")
                .containsAll(Resources.readLines(Resources.getResource(fileName), StandardCharsets.UTF_8));
    }

    @ParameterizedTest
    @CsvSource({"V0_5, tidemark.feed_position", "V0_6, tidemark.feed_timestamp"})
    void storedViewScansOnlyTablesThatAllGatewaysHave(ClusterVersion version, String expectedName) {
        String text = "SELECT pg_current_xact_id()";
        BindContext context = new BindContext(
                Catalog.INITIAL.withClusterVersion(version.getNumber()), gateway.getSystemCatalog(), List.of());

        ViewDefinition view = ViewEditor.planDefinition(
                context,
                new Binder(context).bindQuery(StatementParser.parseQuery(text)),
                1,
                "current",
                false,
                text,
                false);

        List<String> names = new ArrayList<>();
        Plans.visitNodes(view.plan(), node -> {
            if (node instanceof Plan.SystemScan scan) {
                names.add(scan.name());
            }
        });
        assertThat(names).containsExactly(expectedName);
    }

    private static String formatLayout(SystemObject.Table table) {
        return table.columns().stream()
                .map(column -> column.name() + " " + column.type())
                .collect(Collectors.joining(", ", table.getQualifiedName() + ": ", ""));
    }
}
