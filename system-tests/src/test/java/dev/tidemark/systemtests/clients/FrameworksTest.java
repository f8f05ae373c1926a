package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Frameworks work on an existing schema, with atomic mode set for their user and otherwise default settings. */
class FrameworksTest extends AtomicModeFixture {
    private static final int VALID_DOCK = 7;
    private static final int INVALID_DOCK = 0;

    static Stream<Named<Framework>> listFrameworks() {
        return Stream.of(
                Named.of("Spring", new SpringFramework()),
                Named.of("Hibernate", new HibernateFramework()),
                Named.of("jOOQ", new JooqFramework()),
                Named.of("SQLAlchemy", new PythonFramework("reroute_sqlalchemy.py")),
                Named.of("Django", new PythonFramework("reroute_django.py")));
    }

    @ParameterizedTest
    @MethodSource("listFrameworks")
    void behavesAsOnPostgres(Framework framework) throws Exception {
        String postgresUrl = PostgresServer.getShared().createDatabase();
        try (Connection postgres = DriverManager.getConnection(postgresUrl)) {
            loadSchema(postgres);
            executeAll(postgres, "COMMENT ON SCHEMA public IS NULL");
        }
        assertThat(framework.describeSchema(url)).isNotBlank().isEqualTo(framework.describeSchema(postgresUrl));
        assertThat(framework.useFeatures(url)).isNotBlank().isEqualTo(framework.useFeatures(postgresUrl));
    }

    @ParameterizedTest
    @MethodSource("listFrameworks")
    void rollsBackRetriesAndCommitsAReroute(Framework framework) throws Exception {
        assertThat(framework.runReroute(url, INVALID_DOCK, null)).isEqualTo("23514");
        assertThat(summarizeData()).containsExactly("0", "0", "0", "0", "0");

        // The retry must record that shipment 5 came from depot 3.
        assertThat(framework.runReroute(
                        url, VALID_DOCK, "UPDATE shipments SET depot_id = 3, version = version + 1 WHERE id = 5"))
                .isEqualTo("40001 committed");
        assertThat(summarizeData()).containsExactly("20", "21", "20", "20", "22");
    }

    @ParameterizedTest
    @MethodSource("listFrameworks")
    void commitsARerouteDespiteWritesToAnotherTruck(Framework framework) throws Exception {
        assertThat(framework.runReroute(url, VALID_DOCK, "UPDATE shipments SET dock = 2 WHERE truck_id = 2"))
                .isEqualTo("committed");
        assertThat(summarizeData()).containsExactly("20", "20", "20", "20", "20");
    }

    private List<String> summarizeData() throws SQLException {
        return listRows(administrator, """
                SELECT (SELECT count(*) FROM shipments WHERE depot_id = 2 AND dock = 7), (SELECT sum(version) FROM shipments),
                    count(*), count(DISTINCT shipment_id), coalesce(sum(from_depot_id), 0)
                FROM reroutes""").getFirst();
    }
}
