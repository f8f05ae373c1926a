package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkState;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.CountView;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The tables, indexes and views of the workload, and the stored description of the loaded dataset. */
final class FreightSchema {
    static final List<String> DATA_TABLES =
            List.of("shipments", "shipment_events", "holds", "reroutes", "dispatch_orders");

    static final List<String> TABLES = List.of(
            "CREATE TABLE freight_dataset (shipment_count bigint NOT NULL, event_count bigint NOT NULL,"
                    + " hold_count bigint NOT NULL, seed bigint NOT NULL, has_views boolean NOT NULL)",
            GeneratorGroup.CREATE_TABLE,
            "CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint NOT NULL, depot_id int NOT NULL, dock int,"
                    + " status text NOT NULL, destination text NOT NULL, eta timestamptz, version bigint NOT NULL)",
            "CREATE TABLE shipment_events (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, depot_id int NOT NULL,"
                    + " kind text NOT NULL, recorded_at timestamptz NOT NULL)",
            "CREATE TABLE holds (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, reason text NOT NULL,"
                    + " created_at timestamptz NOT NULL)",
            "CREATE TABLE reroutes (shipment_id bigint NOT NULL, from_depot_id int NOT NULL, to_depot_id int NOT NULL)",
            "CREATE TABLE dispatch_orders (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, depot_id int NOT NULL)");

    static final List<String> INDEXES = List.of(
            "CREATE INDEX shipments_truck_id ON shipments (truck_id)",
            "CREATE INDEX shipment_events_recorded_at ON shipment_events (recorded_at)",
            "CREATE INDEX holds_shipment_id ON holds (shipment_id)",
            "CREATE INDEX holds_created_at ON holds (created_at)");

    static final CountView SHIPMENTS_BY_DEPOT = new CountView("shipments_by_depot", "shipments", "depot_id, status");
    static final CountView EVENTS_BY_DEPOT = new CountView("events_by_depot", "shipment_events", "depot_id");
    static final List<CountView> COUNT_VIEWS = List.of(SHIPMENTS_BY_DEPOT, EVENTS_BY_DEPOT);
    private static final String HELD_SHIPMENTS_QUERY =
            "SELECT h.shipment_id, h.id AS hold_id, h.reason, s.depot_id, s.status"
                    + " FROM holds h JOIN shipments s ON s.id = h.shipment_id";

    private FreightSchema() {}

    /** PostgreSQL gets a plain view for the join, which its index on {@code holds.shipment_id} answers. */
    static List<String> getViewStatements(Dialect dialect) {
        List<String> statements = new ArrayList<>();
        COUNT_VIEWS.forEach(view -> statements.addAll(view.getCreateStatements(dialect)));
        statements.add("CREATE " + CountView.getObjectType(dialect) + " held_shipments AS " + HELD_SHIPMENTS_QUERY);
        return statements;
    }

    static List<String> getDropStatements(Dialect dialect) {
        List<String> statements = new ArrayList<>(List.of("DELETE FROM freight_dataset"));
        COUNT_VIEWS.forEach(view -> statements.addAll(view.getDropStatements(dialect)));
        statements.add("DROP " + CountView.getObjectType(dialect) + " IF EXISTS held_shipments");
        DATA_TABLES.forEach(table -> statements.add("DROP TABLE IF EXISTS " + table));
        statements.add("DROP TABLE IF EXISTS freight_messages");
        statements.add("DROP TABLE IF EXISTS freight_dataset");
        return statements;
    }

    static void writeDataset(RetryingClient client, Dataset dataset) throws SQLException {
        client.write(Sql.of(
                "INSERT INTO freight_dataset VALUES (?, ?, ?, ?, ?)",
                dataset.shipmentCount(),
                dataset.eventCount(),
                dataset.holdCount(),
                dataset.seed(),
                dataset.hasViews()));
    }

    static Dataset readDataset(RetryingClient client) throws SQLException {
        checkState(
                containsTable(client, "freight_dataset"),
                "table freight_dataset does not exist; run `workload init freight` first");
        ClientResult result = client.read(
                Sql.of("SELECT shipment_count, event_count, hold_count, seed, has_views FROM freight_dataset"));
        checkState(result.rowCount() == 1, "the load did not complete; run `workload init freight` again");
        return new Dataset(
                (int) result.getLong(0),
                result.getLong(1),
                (int) result.getLong(2),
                result.getLong(3),
                Boolean.TRUE.equals(result.rows().getFirst().get(4)));
    }

    static boolean containsTable(RetryingClient client, String table) throws SQLException {
        try {
            client.read(Sql.of("SELECT 1 FROM " + table + " LIMIT 1"));
            return true;
        } catch (SQLException e) {
            if ("42P01".equals(e.getSQLState())) {
                return false;
            }
            throw e;
        }
    }
}
