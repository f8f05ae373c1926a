package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.runPsql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** psql and pgJDBC describe a schema in Tidemark as they describe the same schema in PostgreSQL. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CatalogQueriesTest {
    private static final String[] SCHEMA = {
        "CREATE TABLE shipments (region int2, id bigint, code varchar(8) NOT NULL UNIQUE, weight numeric(6,2), pieces int DEFAULT 1 CHECK (pieces > 0 AND pieces < 100),"
                + " status text DEFAULT 'new', created_at timestamptz(3) DEFAULT now(), tags text[], \"Details\" jsonb, PRIMARY KEY (id, region))",
        "CREATE INDEX shipments_by_status ON shipments (status, \"Details\")",
        "CREATE TABLE notes (body text, initials char(2))",
        "CREATE VIEW heavy_shipments AS SELECT id, weight FROM shipments WHERE weight > 10",
        "CREATE MATERIALIZED VIEW status_counts AS SELECT status, count(*) FROM shipments GROUP BY status"
    };

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final String postgresUrl = PostgresServer.getShared().createDatabase();

    /** One metadata request. */
    interface MetadataQuery {
        ResultSet runQuery(DatabaseMetaData metadata) throws SQLException;
    }

    CatalogQueriesTest() throws Exception {
        runPsql(ClientPrograms.getLibpqUrl(cluster), SCHEMA);
        runPsql(ClientPrograms.toLibpqUrl(postgresUrl), SCHEMA);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\\d",
                "\\dt",
                "\\dt ship*",
                "\\di",
                "\\dv",
                "\\dm",
                "\\df",
                "\\d shipments",
                "\\d notes",
                "\\d shipments_pkey",
                "\\d heavy_shipments",
                "\\d status_counts",
                "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1",
                "SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name, character_maximum_length, numeric_precision, numeric_scale, datetime_precision"
                        + " FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3",
                "SELECT constraint_name, column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 1, 3",
                "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
                "SELECT generate_series(1, 3), unnest(ARRAY['a', 'b']), make_interval(1, mins => 2 + 1, days => 3)",
                "SELECT jsonb_agg(n ORDER BY n DESC) FILTER (WHERE n > 1), jsonb_object_agg(n, n * 1.5) FROM generate_series(1, 3) AS n",
                "SELECT 'public.Shipments'::regclass, to_regclass('missing'), 'int8[]'::regtype, to_regtype('hstore'), pg_typeof(1.5)"
            })
    void psqlPrintsTheSame(String command) throws Exception {
        assertThat(runPsql(ClientPrograms.getLibpqUrl(cluster), command))
                .isEqualTo(runPsql(ClientPrograms.toLibpqUrl(postgresUrl), command));
    }

    @Test
    void psqlDescribesServerObjectsAndDetails() throws Exception {
        assertThat(runPsql(
                        ClientPrograms.getLibpqUrl(cluster),
                        "\\l",
                        "\\du",
                        "\\dn",
                        "\\dt+",
                        "\\d+ shipments",
                        "\\d+ heavy_shipments",
                        "\\d tidemark.users"))
                .contains(
                        "UTF8",
                        "has_password",
                        "Superuser",
                        "public",
                        "permanent",
                        "shipments_pieces_check",
                        "WHERE weight > 10");
    }

    static Stream<Named<MetadataQuery>> listMetadataQueries() {
        return Stream.of(
                Named.of(
                        "tables",
                        metadata -> metadata.getTables(
                                null, "public", "%", new String[] {"TABLE", "VIEW", "MATERIALIZED VIEW"})),
                Named.of("columns", metadata -> metadata.getColumns(null, "public", "%", "%")),
                Named.of("primary keys", metadata -> metadata.getPrimaryKeys(null, "public", "shipments")),
                Named.of("indexes", metadata -> metadata.getIndexInfo(null, "public", "shipments", false, true)),
                Named.of(
                        "row identifier",
                        metadata -> metadata.getBestRowIdentifier(null, "public", "shipments", 0, false)),
                Named.of("foreign keys", metadata -> metadata.getImportedKeys(null, "public", "shipments")),
                Named.of("schemas", metadata -> metadata.getSchemas(null, "p%")));
    }

    @ParameterizedTest
    @MethodSource("listMetadataQueries")
    void jdbcMetadataIsTheSame(MetadataQuery query) throws SQLException {
        try (Connection tidemark = cluster.connect();
                Connection postgres = DriverManager.getConnection(postgresUrl)) {
            assertThat(readRows(query.runQuery(tidemark.getMetaData())))
                    .isEqualTo(readRows(query.runQuery(postgres.getMetaData())));
        }
    }

    @Test
    void jdbcLooksUpTypes() throws SQLException {
        try (Connection connection = cluster.connect()) {
            assertThat(readRows(connection.getMetaData().getTypeInfo()))
                    .anyMatch(row -> row.contains("TYPE_NAME=_interval, DATA_TYPE=" + Types.ARRAY));
            assertThat(connection
                            .createArrayOf("interval", new String[] {"1 day"})
                            .getBaseTypeName())
                    .isEqualTo("interval");
            assertThat(connection
                            .createStatement()
                            .executeQuery("SELECT \"Details\" FROM shipments")
                            .getMetaData()
                            .getColumnTypeName(1))
                    .isEqualTo("jsonb");
        }
    }

    /** Omits the database's name and the statistics, which differ. */
    private static List<String> readRows(ResultSet result) throws SQLException {
        ResultSetMetaData columns = result.getMetaData();
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(", ");
            for (int index = 1; index <= columns.getColumnCount(); index++) {
                if (!columns.getColumnLabel(index).matches("TABLE_CAT.*|CARDINALITY|PAGES")) {
                    row.add(columns.getColumnLabel(index) + "=" + result.getString(index));
                }
            }
            rows.add(row.toString());
        }
        return rows;
    }
}
