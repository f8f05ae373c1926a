package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.operations.SampleDatabase.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/** The kinds of stored object that release 0.5.0 has added to the {@link SampleDatabase}. Its files hold them, so only append checks. */
final class SampleDatabaseAdditions {
    private SampleDatabaseAdditions() {}

    static void create(Connection connection) throws SQLException {
        executeAll(
                connection,
                "CREATE SEQUENCE ticket_numbers START 500 INCREMENT 5",
                "CREATE TABLE routes (id int PRIMARY KEY, miles int, yards int GENERATED ALWAYS AS (miles * 1760) STORED)",
                "CREATE TABLE stops (ticket bigint PRIMARY KEY DEFAULT nextval('ticket_numbers'),"
                        + " route_id int REFERENCES routes ON DELETE CASCADE, is_open boolean)",
                "CREATE INDEX open_stops ON stops (route_id DESC) WHERE is_open",
                "INSERT INTO routes (id, miles) VALUES (1, 2), (2, 3)",
                "INSERT INTO stops (route_id, is_open) VALUES (1, true), (1, false), (2, true)",
                "CREATE TYPE stage AS ENUM ('tendered', 'delivered')",
                "ALTER TYPE stage ADD VALUE 'loaded' AFTER 'tendered'",
                "CREATE DOMAIN tons AS int NOT NULL DEFAULT 1 CHECK (VALUE > 0)",
                "CREATE TABLE orders (id int PRIMARY KEY, code text, stage stage, weight tons)",
                "CREATE UNIQUE INDEX open_codes ON orders (lower(code)) WHERE stage <> 'delivered'",
                "COMMENT ON TABLE orders IS 'by customer'",
                "INSERT INTO orders VALUES (1, 'A', 'delivered', 2), (2, 'a', 'loaded', 3), (3, 'B', 'tendered', DEFAULT)",
                "CREATE MATERIALIZED VIEW stage_weights AS SELECT stage, sum(weight) FROM orders GROUP BY stage",
                "CREATE TABLE outbox (id int PRIMARY KEY, topic text)",
                "CREATE ROLE planners",
                "CREATE ROLE scheduler LOGIN",
                "GRANT SELECT ON routes TO planners",
                "GRANT planners TO scheduler",
                "CREATE TABLE scans (id int PRIMARY KEY, dock int)",
                "CREATE INDEX ON scans (dock)",
                "INSERT INTO scans SELECT i, i % 2 FROM generate_series(1, 10000) AS i",
                "CREATE PUBLICATION warehouse FOR TABLE outbox, routes, scans",
                "SELECT * FROM tidemark.create_slot('loader', 'warehouse')",
                "UPDATE routes SET miles = 4 WHERE id = 2",
                "SET tidemark.pipeline_mode = 'atomic'",
                "BEGIN; INSERT INTO outbox VALUES (1, 'sent'); DELETE FROM outbox; COMMIT",
                "RESET tidemark.pipeline_mode",
                // A rewrite of a published table.
                "ALTER TABLE outbox ALTER id TYPE text",
                // A range deletion, which the slot keeps from being merged away.
                "DELETE FROM scans WHERE id <= 9990");
    }

    /** Checks the rows, and then that the definitions keep working. It changes the database. */
    static void verify(Connection connection) throws SQLException {
        assertThat(queryText(connection, "SELECT * FROM routes ORDER BY id")).isEqualTo("1 2 3520, 2 4 7040");
        assertThat(queryText(connection, "SELECT count(*), min(id) FROM scans WHERE dock = 1"))
                .isEqualTo("5 9991");
        assertThat(queryText(connection, "SELECT ticket FROM stops WHERE route_id = 1 AND is_open"))
                .isEqualTo("500");
        assertThat(queryText(connection, "SELECT tablename FROM pg_publication_tables ORDER BY 1"))
                .isEqualTo("outbox, routes, scans");
        assertThat(
                        queryText(
                                connection,
                                "SELECT has_table_privilege('scheduler', 'routes', 'SELECT'), has_table_privilege('scheduler', 'stops', 'SELECT')"))
                .isEqualTo("t f");
        assertThat(queryText(connection, "UPDATE routes SET miles = 1 WHERE id = 2 RETURNING yards"))
                .isEqualTo("1760");
        assertThat(queryText(
                        connection,
                        "INSERT INTO stops (route_id) VALUES (2) RETURNING ticket > 510 AND ticket % 5 = 0"))
                .isEqualTo("t");
        assertThatThrownBy(() -> executeAll(connection, "INSERT INTO stops (route_id) VALUES (3)"))
                .hasMessageContaining("foreign key");
        executeAll(connection, "DELETE FROM routes WHERE id = 2");
        assertThat(queryText(connection, "SELECT ticket FROM stops ORDER BY 1")).isEqualTo("500, 505");
        verifyTypesAndIndexes(connection);
    }

    private static void verifyTypesAndIndexes(Connection connection) throws SQLException {
        assertThat(queryText(connection, "SELECT * FROM stage_weights ORDER BY stage"))
                .isEqualTo("tendered 1, loaded 3, delivered 2");
        assertThat(queryText(connection, "SELECT obj_description('orders'::regclass, 'pg_class')"))
                .isEqualTo("by customer");
        assertThat(queryText(connection, "SELECT id FROM orders WHERE lower(code) = 'a' AND stage <> 'delivered'"))
                .isEqualTo("2");
        assertThatThrownBy(() -> executeAll(connection, "INSERT INTO orders VALUES (4, 'b', 'loaded', 1)"))
                .hasMessageContaining("open_codes");
        assertThatThrownBy(() -> executeAll(connection, "INSERT INTO orders VALUES (4, 'c', 'loaded', 0)"))
                .hasMessageContaining("tons");
        assertThat(queryText(connection, "INSERT INTO orders VALUES (4, 'b', 'delivered') RETURNING weight"))
                .isEqualTo("1");
    }

    /** Checks the history that the slot holds, which a backup lacks. It must precede {@link #verify}. */
    static void verifySlot(Connection connection) throws SQLException {
        String subscription = "SUBSCRIBE %s WITH (slot 'loader') UP TO " + readLatestTimestamp(connection);
        assertThat(Queries.listRows(connection, subscription.formatted("routes")))
                .map(row -> String.join(" ", row.subList(2, row.size())))
                .containsExactlyInAnyOrder("-1 2 3 5280", "1 2 4 7040");
        assertThat(Queries.listRows(connection, subscription.formatted("scans")))
                .hasSize(9990)
                .allMatch(row -> row.get(2).equals("-1"));
    }
}
