package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/** A small database with every kind of stored object. Files of earlier releases hold it, so only append checks. */
final class SampleDatabase {
    private static final List<String> STATEMENTS = List.of(
            "CREATE TABLE depots (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text NOT NULL UNIQUE)",
            "CREATE TABLE parcels (id bigint PRIMARY KEY, depot_id int NOT NULL, weight numeric(8, 2) CHECK (weight > 0), label jsonb)",
            "CREATE TABLE notes (body text)",
            "CREATE TABLE unused (id int PRIMARY KEY)",
            "CREATE INDEX ON parcels (depot_id)",
            "CREATE MATERIALIZED VIEW loads AS SELECT depot_id, sum(weight) AS weight FROM parcels GROUP BY depot_id",
            "CREATE MATERIALIZED VIEW named_loads AS SELECT name, count(*) AS parcel_count FROM parcels p JOIN depots d ON d.id = p.depot_id GROUP BY name",
            "CREATE USER auditor",
            "INSERT INTO depots (name) VALUES ('north'), ('south')",
            "INSERT INTO parcels SELECT i, 1 + i % 2, 1.5, '{\"fragile\": true}' FROM generate_series(1, 10000) AS i",
            "INSERT INTO notes VALUES ('same'), ('same'), (NULL)",
            "ALTER TABLE notes ADD COLUMN priority int DEFAULT 7",
            "DELETE FROM parcels WHERE id > 9000");

    private SampleDatabase() {}

    static void create(Connection connection) throws SQLException {
        Queries.executeAll(connection, STATEMENTS.toArray(String[]::new));
    }

    /** Checks the rows, and then that sequences, constraints and views keep working. It changes the database. */
    static void verify(Connection connection) throws SQLException {
        assertThat(queryText(connection, "SELECT count(*), sum(id), min(label::text) FROM parcels"))
                .isEqualTo("9000 40504500 {\"fragile\": true}");
        assertThat(queryText(connection, "SELECT * FROM notes ORDER BY 1")).isEqualTo("same 7, same 7, null 7");
        assertThat(queryText(connection, "SELECT count(*) FROM unused")).isEqualTo("0");
        assertThat(queryText(connection, "SELECT role FROM tidemark.users WHERE user_name = 'auditor'"))
                .isEqualTo("read_only");
        assertThat(queryText(connection, "INSERT INTO depots (name) VALUES ('east') RETURNING id > 2"))
                .isEqualTo("t");
        assertThatThrownBy(() -> queryText(connection, "INSERT INTO depots (name) VALUES ('north') RETURNING id"))
                .hasMessageContaining("unique");
        assertThat(queryText(connection, "UPDATE parcels SET depot_id = 2 WHERE depot_id = 1 AND id = 2 RETURNING id"))
                .isEqualTo("2");
        assertThat(queryText(connection, "SELECT * FROM loads ORDER BY 1")).isEqualTo("1 6748.50, 2 6751.50");
        assertThat(queryText(connection, "SELECT * FROM named_loads ORDER BY 1"))
                .isEqualTo("north 4499, south 4501");
    }

    static String queryText(Connection connection, String query) throws SQLException {
        return Queries.listRows(connection, query).stream()
                .map(row -> String.join(" ", row))
                .collect(Collectors.joining(", "));
    }
}
