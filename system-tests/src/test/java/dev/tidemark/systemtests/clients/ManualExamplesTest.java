package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.HOME;
import static dev.tidemark.systemtests.clients.ClientPrograms.getLibpqUrl;
import static dev.tidemark.systemtests.clients.ClientPrograms.runProgram;
import static dev.tidemark.systemtests.clients.ClientPrograms.runPsql;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every {@code sql} block of the README and the manual through psql. */
class ManualExamplesTest extends ThreeNodeFixture {
    private static final Pattern SQL_BLOCK = Pattern.compile("^```sql\n(.*?)^```", Pattern.DOTALL | Pattern.MULTILINE);
    private static final String DROP_OBJECTS =
            "DROP TABLE IF EXISTS shipments, reroutes, holds, jobs, example_offsets, example_events CASCADE";

    @TempDir
    private Path directory;

    @Test
    void readmeExampleUpdatesItsView() throws Exception {
        runPsql(getLibpqUrl(cluster), DROP_OBJECTS);
        assertThat(runExamples(HOME.resolve("README.md"))).containsPattern("1 \\| released \\| 33334");
    }

    @Test
    void manualExamplesSucceed() throws Exception {
        StringBuilder output = new StringBuilder();
        try (Stream<Path> pages = Files.list(HOME.resolve("docs"))) {
            for (Path page : pages.filter(path -> path.toString().endsWith(".md"))
                    .sorted()
                    .toList()) {
                runPsql(
                        getLibpqUrl(cluster),
                        DROP_OBJECTS,
                        "CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint, depot_id int, dock int, status text)",
                        "CREATE TABLE reroutes (shipment_id bigint, to_depot_id int)",
                        "CREATE TABLE holds (shipment_id bigint)",
                        "CREATE TABLE example_offsets (topic text, kafka_partition int, next_offset bigint)",
                        "CREATE TABLE example_events (id text, status text)",
                        "CREATE TABLE jobs (id int PRIMARY KEY, owner text)");
                output.append(runExamples(page));
            }
        }
        assertThat(output)
                .contains("INSERT 0 2", "COPY 1", "ALTER SYSTEM", "committed", "dock 2")
                .containsPattern("1 \\| +7 \\| released \\| +1");
    }

    @Test
    void undoRecipeRestoresOnlyTheDeletedRows() throws Exception {
        runPsql(
                getLibpqUrl(cluster),
                DROP_OBJECTS,
                "CREATE TABLE shipments (id bigint, depot_id int)",
                "INSERT INTO shipments VALUES (8, 1)");

        runExamples(HOME.resolve("docs/backup.md"));

        try (Connection connection = cluster.connect()) {
            assertThat(listRows(connection, "SELECT string_agg(id::text, ' ' ORDER BY id) FROM shipments"))
                    .containsExactly(List.of("1 2 3 8"));
        }
    }

    /** Runs the blocks of {@code page} in one session, with the users and the COPY input that they presuppose. */
    private String runExamples(Path page) throws IOException, InterruptedException {
        String examples = SQL_BLOCK
                .matcher(Files.readString(page))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        String users = "DROP USER IF EXISTS dispatch;\n"
                + (examples.contains("CREATE USER dispatch") ? "" : "CREATE USER dispatch;\n");
        Path script = Files.writeString(
                directory.resolve("examples.sql"),
                users + examples.replaceAll("(?m)FROM STDIN.*$", "$0\nid,status\n1,late\n\\\\."));
        return runProgram(
                "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--dbname=" + getLibpqUrl(cluster), "--file=" + script);
    }
}
