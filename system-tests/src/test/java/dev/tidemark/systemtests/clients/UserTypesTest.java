package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.runProgram;
import static dev.tidemark.systemtests.clients.ClientPrograms.runPsql;
import static dev.tidemark.systemtests.clients.ClientPrograms.toLibpqUrl;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Enums, domains and comments through real clients, and under DDL of other sessions. */
class UserTypesTest extends ThreeNodeFixture {
    private static final String[] SCHEMA = {
        "CREATE TYPE stage AS ENUM ('tendered', 'loaded', 'delivered')",
        "CREATE DOMAIN weight AS int NOT NULL DEFAULT 1 CHECK (VALUE > 0)",
        "CREATE TABLE loads (id int PRIMARY KEY, stage stage DEFAULT 'tendered', history stage[], weight weight)",
        "INSERT INTO loads VALUES (1, 'delivered', '{loaded}', 5), (2, 'loaded', NULL, 6), (3, 'tendered', '{}', 7)",
        "COMMENT ON TABLE loads IS 'freight'",
        "COMMENT ON COLUMN loads.weight IS 'in kg'",
        "COMMENT ON TYPE stage IS 'of a load'"
    };

    private String url;
    private String postgresUrl;

    @BeforeAll
    void createSchema() throws Exception {
        url = "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(1) + "/tidemark?user=tidemark";
        postgresUrl = PostgresServer.getShared().createDatabase();
        runPsql(toLibpqUrl(url), "ALTER SYSTEM SET tidemark.pipeline_mode = 'atomic'");
        runPsql(toLibpqUrl(url), SCHEMA);
        runPsql(toLibpqUrl(postgresUrl), SCHEMA);
    }

    @AfterEach
    void dropDocks() throws Exception {
        runPsql(toLibpqUrl(url), "DROP TABLE IF EXISTS visits CASCADE", "DROP TYPE IF EXISTS dock");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\d loads", "\\dT", "\\dD", "\\dT+ stage"})
    void psqlPrintsTheSame(String command) throws Exception {
        String[] commands = {"\\pset format unaligned", command};
        assertThat(runPsql(toLibpqUrl(url), commands))
                .isEqualTo(runPsql(toLibpqUrl(postgresUrl), commands).replace("|postgres|", "|tidemark|"));
    }

    @Test
    void psqlShowsComments() throws Exception {
        assertThat(runPsql(toLibpqUrl(url), "\\dt+", "\\d+ loads")).containsSubsequence("freight", "in kg");
    }

    @Test
    void pythonDriversBehaveAsOnPostgres() throws Exception {
        Path script = ClientPrograms.RESOURCES.resolve("use_types.py");
        assertThat(runProgram("python", script, toLibpqUrl(url)))
                .isEqualTo(runProgram("python", script, toLibpqUrl(postgresUrl)));
    }

    @Test
    void jooqGeneratesTheSameCode() throws Exception {
        runPsql(toLibpqUrl(postgresUrl), "COMMENT ON SCHEMA public IS NULL");
        assertThat(new JooqFramework().describeSchema(url))
                .isEqualTo(new JooqFramework().describeSchema(postgresUrl).replace("((VALUE > 0))", "(VALUE > 0)"));
    }

    @Test
    void jdbcBehavesAsOnPostgres() throws SQLException {
        assertThat(useJdbc(url)).isEqualTo(useJdbc(postgresUrl));
    }

    private static List<Object> useJdbc(String jdbcUrl) throws SQLException {
        List<Object> results = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection(jdbcUrl + "&prepareThreshold=-1");
                PreparedStatement query = connection.prepareStatement(
                        "SELECT stage, history FROM loads WHERE stage = ? AND stage = ANY (?)")) {
            query.setObject(1, "delivered", Types.OTHER);
            query.setArray(2, connection.createArrayOf("stage", new String[] {"loaded", "delivered"}));
            try (ResultSet row = query.executeQuery()) {
                assertThat(row.next()).isTrue();
                results.addAll(List.of(row.getObject(1), row.getMetaData().getColumnTypeName(1), List.of((Object[])
                        row.getArray(2).getArray())));
            }
            query.setString(1, "delivered");
            assertSqlState(query::executeQuery, "42883");
            try (ResultSet columns = connection.getMetaData().getColumns(null, "public", "loads", "%")) {
                while (columns.next()) {
                    for (String name :
                            List.of("TYPE_NAME", "DATA_TYPE", "SOURCE_DATA_TYPE", "IS_NULLABLE", "REMARKS")) {
                        results.add(String.valueOf(columns.getObject(name)));
                    }
                }
            }
        }
        return results;
    }

    @Test
    void labelOfAnotherGatewayIsUsableAtOnce() throws SQLException {
        try (Connection owner = cluster.connect(1);
                Connection other = cluster.connect(2)) {
            createDocks(owner);
            try (PreparedStatement insert = other.prepareStatement("INSERT INTO visits VALUES (?)")) {
                for (int round = 0; round < 10; round++) {
                    for (String prefix : List.of("bound", "literal", "cast")) {
                        String label = prefix + round;
                        executeAll(owner, "ALTER TYPE dock ADD VALUE '" + label + "' BEFORE 'south'");
                        insert.setObject(1, label, Types.OTHER);
                        switch (prefix) {
                            case "bound" -> insert.execute();
                            case "literal" -> executeAll(other, "INSERT INTO visits VALUES ('" + label + "')");
                            default -> executeAll(other, "INSERT INTO visits VALUES ('" + label + "'::text::dock)");
                        }
                    }
                }
            }
            assertThat(
                            listRows(
                                    other,
                                    "SELECT ARRAY['north'::dock] || array_agg(dock ORDER BY dock) || 'south'::dock FROM visits"))
                    .isEqualTo(listRows(owner, "SELECT enum_range(NULL::dock)"));
        }
    }

    @Test
    void transactionWhoseLabelGetsAnotherValueFails() throws SQLException {
        try (Connection first = cluster.connect(1);
                Connection second = cluster.connect(2)) {
            createDocks(first);
            executeAll(first, "BEGIN", "ALTER TYPE dock ADD VALUE 'east'");
            try (PreparedStatement insert = first.prepareStatement("INSERT INTO visits VALUES (?)")) {
                insert.setObject(1, "east", Types.OTHER);
                insert.execute();
            }
            executeAll(second, "ALTER TYPE dock ADD VALUE 'west'");
            assertSqlState(() -> executeAll(first, "COMMIT"), "40001");
            assertThat(listRows(first, "SELECT count(*), enum_range(NULL::dock) FROM visits"))
                    .containsExactly(List.of("0", "{north,south,west}"));
        }
    }

    @Test
    void laterLabelsAndTablesDoNotFailATransactionWithLiterals() throws SQLException {
        try (Connection first = cluster.connect(1);
                Connection second = cluster.connect(2)) {
            createDocks(first);
            executeAll(
                    first,
                    "BEGIN",
                    "INSERT INTO visits VALUES ('north')",
                    "SELECT * FROM visits WHERE dock = 'north'",
                    "CREATE INDEX ON visits (dock)");
            executeAll(second, "ALTER TYPE dock ADD VALUE 'west' BEFORE 'north'");
            executeAll(first, "COMMIT");
            assertThat(listRows(second, "SELECT * FROM visits")).containsExactly(List.of("north"));
        }
    }

    @Test
    void preparedLiteralDoesNotOutliveItsLabel() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            createDocks(connection);
            executeAll(
                    connection,
                    "BEGIN",
                    "ALTER TYPE dock ADD VALUE 'east'",
                    "PREPARE visit AS INSERT INTO visits VALUES ('east')",
                    "ROLLBACK");
            assertSqlState(() -> executeAll(connection, "EXECUTE visit"), "22P02");
        }
    }

    @Test
    void labelCannotBeAddedUnderStoredRowsThatDependOnTheList() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            createDocks(connection);
            for (String column : List.of("dock::text::dock", "enum_last(dock)")) {
                executeAll(connection, "CREATE MATERIALIZED VIEW derived AS SELECT " + column + " FROM visits");
                assertSqlState(() -> executeAll(connection, "ALTER TYPE dock ADD VALUE 'east'"), "0A000");
                executeAll(connection, "DROP MATERIALIZED VIEW derived");
            }
            assertSqlState(() -> executeAll(connection, "SUBSCRIBE (SELECT enum_last(NULL::dock))"), "0A000");
        }
    }

    @Test
    void readOnlyUserCannotChangeTypesOrComments() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            executeAll(connection, "CREATE USER reader READ ONLY", "SET ROLE reader");
            for (String sql : List.of(
                    "CREATE TYPE dock AS ENUM ()",
                    "ALTER TYPE stage ADD VALUE 'lost'",
                    "DROP DOMAIN weight CASCADE",
                    "COMMENT ON TABLE loads IS NULL")) {
                assertSqlState(() -> executeAll(connection, sql), "42501");
            }
        }
    }

    private static void createDocks(Connection connection) throws SQLException {
        executeAll(connection, "CREATE TYPE dock AS ENUM ('north', 'south')", "CREATE TABLE visits (dock dock)");
    }

    private static void assertSqlState(ThrowingCallable call, String sqlState) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
