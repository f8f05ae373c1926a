package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.runProgram;
import static dev.tidemark.systemtests.clients.ClientPrograms.runPsql;
import static dev.tidemark.systemtests.clients.ClientPrograms.toLibpqUrl;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the real migration tools and pg_dump, unmodified, against an empty database. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MigrationToolsTest {
    private static final Path MIGRATIONS = ClientPrograms.RESOURCES.resolve("migrations");

    @AutoClose
    private TestCluster cluster;

    private String url;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(1);
        url = AtomicModeFixture.formatUrl(cluster.getSqlPort(1));
        runPsql(
                ClientPrograms.getLibpqUrl(cluster),
                "CREATE USER " + AtomicModeFixture.USER_NAME + " READ WRITE",
                "ALTER SYSTEM SET tidemark.pipeline_mode = 'atomic'");
    }

    /** Flyway's {@code clean} drops every relation. */
    @BeforeEach
    void cleanDatabase() {
        createFlyway("flyway").clean();
    }

    private Flyway createFlyway(String... directories) {
        return Flyway.configure()
                .dataSource(url, null, null)
                .cleanDisabled(false)
                .locations(Stream.of(directories)
                        .map(name -> "filesystem:" + MIGRATIONS.resolve(name))
                        .toArray(String[]::new))
                .load();
    }

    private static String queryRows(String jdbcUrl, String query) throws IOException, InterruptedException {
        return runPsql(toLibpqUrl(jdbcUrl), "COPY (" + query + ") TO STDOUT (FORMAT csv)");
    }

    @Test
    void concurrentFlywayRunsApplyEachMigrationOnce() throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Integer> migration = () -> createFlyway("flyway").migrate().migrationsExecuted;
            Future<Integer> other = executor.submit(migration);
            assertThat(migration.call() + other.get()).isEqualTo(3);
        }
        createFlyway("flyway").validate();

        assertThatThrownBy(createFlyway("flyway", "flyway-failing")::migrate)
                .isInstanceOf(FlywayException.class)
                .hasMessageContaining("23505");

        assertThat(queryRows(url, "SELECT * FROM tender_prices ORDER BY id"))
                .isEqualTo("100,north,150.00\n150,south,200.00\n");
        assertThat(queryRows(url, "SELECT count(*), to_regclass('lanes') FROM flyway_schema_history"))
                .isEqualTo("3,\n");
    }

    @Test
    void liquibaseUpdatesAndRollsBack() throws Exception {
        runLiquibase("update");
        assertThat(queryRows(url, "SELECT * FROM tender_prices")).isEqualTo("100,north,1.50,150\n");

        runLiquibase("rollback-count", "--count=1");
        assertThat(queryRows(url, "SELECT *, (SELECT count(*) FROM databasechangelog) FROM tenders"))
                .isEqualTo("100,1,2\n");
    }

    private void runLiquibase(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "liquibase.integration.commandline.LiquibaseCommandLine",
                "--analytics-enabled=false",
                "--search-path=" + MIGRATIONS,
                "--changelog-file=liquibase.yaml",
                "--url=" + url));
        command.addAll(List.of(arguments));
        CommandResult.run(new ProcessBuilder(command)).getSuccessfulOutput();
    }

    @Test
    void alembicGeneratesAppliesAndRevertsRevisions(@TempDir Path directory) throws Exception {
        assertThat(runProgram("python", MIGRATIONS.resolve("migrate_alembic.py"), toLibpqUrl(url), directory))
                .containsSubsequence("rows: [(100, 1, 'open', 150, '2')]", "rows: [(100, 1, 'open', '2.00')]");
    }

    @Test
    void djangoMigratesFlushesAndLoadsFixtures(@TempDir Path directory) throws Exception {
        assertThat(runProgram("python", MIGRATIONS.resolve("migrate_django.py"), toLibpqUrl(url), directory))
                .isEqualTo("[(1, 'first', 'dispatchers'), (2, 'second', 'dispatchers'), (3, 'third', None)]\nFalse\n");
    }

    @ParameterizedTest
    @CsvSource({"split, false", "atomic, true"})
    void dumpOfPostgresRestoresRowsKeysAndSequences(String mode, boolean isSingleTransaction, @TempDir Path directory)
            throws Exception {
        String sourceUrl = PostgresServer.getShared().createDatabase();
        runPsql(toLibpqUrl(sourceUrl), "\\i " + MIGRATIONS.resolve("dump_source.sql"));
        Path dump = directory.resolve("dump.sql");
        runProgram("pg_dump", "--file=" + dump, toLibpqUrl(sourceUrl));

        runPsql(
                toLibpqUrl(url),
                "SET tidemark.pipeline_mode = " + mode,
                isSingleTransaction ? "BEGIN" : "",
                "\\i " + dump,
                "COMMIT");

        for (String query : List.of(
                "SELECT * FROM carriers ORDER BY id",
                "SELECT id, number, carrier_id, status, terms, extract(epoch FROM created_at) FROM tenders ORDER BY id",
                "SELECT * FROM notes ORDER BY body",
                "SELECT * FROM lanes ORDER BY mode",
                "SELECT * FROM land_lanes",
                "SELECT * FROM note_documents, note_count ORDER BY 1",
                "SELECT pubname, tablename FROM pg_publication_tables",
                "SELECT classoid, objsubid, description FROM pg_description WHERE objoid >= 16384 ORDER BY 3",
                "SELECT * FROM tender_counts ORDER BY name",
                "SELECT conname, contype FROM pg_constraint WHERE connamespace = 2200 AND contype <> 'n' ORDER BY 1")) {
            assertThat(queryRows(url, query)).as(query).isEqualTo(queryRows(sourceUrl, query));
        }
        String[] writes = {
            "INSERT INTO carriers (name) VALUES ('west') RETURNING *",
            "INSERT INTO tenders (carrier_id) VALUES (3) RETURNING id, number",
            "INSERT INTO carriers (name) VALUES ('NORTH') ON CONFLICT (lower(name)) DO NOTHING",
            "INSERT INTO tenders (terms) VALUES ('{\"n\": 7}') ON CONFLICT (((terms ->> 'n')::int)) WHERE status IN ('open', 'won') AND terms IS NOT NULL DO NOTHING",
            "INSERT INTO lanes DEFAULT VALUES RETURNING *",
            "DELETE FROM carriers WHERE id = 1",
            "SELECT count(*) FROM open_tenders"
        };
        assertThat(runPsql(toLibpqUrl(url), "COPY carriers TO STDOUT").lines())
                .containsExactlyInAnyOrderElementsOf(runPsql(toLibpqUrl(sourceUrl), "COPY carriers TO STDOUT")
                        .lines()
                        .toList());
        assertThat(runPsql(toLibpqUrl(url), writes)).isEqualTo(runPsql(toLibpqUrl(sourceUrl), writes));
        assertThat(runPsql(toLibpqUrl(url), "EXPLAIN SELECT * FROM tenders WHERE id = 7"))
                .contains("Key lookup on tenders");
        // Flyway's clean drops no publication.
        runPsql(toLibpqUrl(url), "DROP PUBLICATION billing");
    }
}
