package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.ViewDefinition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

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

    private static String formatLayout(SystemObject.Table table) {
        return table.columns().stream()
                .map(column -> column.name() + " " + column.type())
                .collect(Collectors.joining(", ", table.getQualifiedName() + ": ", ""));
    }
}
