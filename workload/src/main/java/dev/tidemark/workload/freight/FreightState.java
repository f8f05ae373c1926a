package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.CountView;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state that all sessions of a run share. */
record FreightState(
        Dataset dataset,
        GeneratorShare share,
        TruckShare trucks,
        VersionTracker versions,
        TableTracker tables,
        Violations violations) {
    private static final Sql CHANGED_VERSIONS = Sql.of("SELECT id, version FROM shipments WHERE version <> 0");
    private static final String JOIN_VIEW = "held_shipments";
    private static final long MAX_SAMPLED_ID = 200_000;

    /** Initializes the trackers from the tables, so that a run can follow earlier runs without a new load. */
    static FreightState readInitialState(
            RetryingClient client, Dataset dataset, GeneratorShare share, Violations violations) throws SQLException {
        VersionTracker versions = new VersionTracker(dataset.shipmentCount(), violations);
        client.streamRows(CHANGED_VERSIONS, row -> versions.setInitialVersion(row.getInt(1), row.getInt(2)));
        return new FreightState(
                dataset,
                share,
                TruckShare.assignTrucks(dataset, share),
                versions,
                new TableTracker(dataset, share, TableTracker.Totals.readTotals(client, dataset)),
                violations);
    }

    /** Commits a statement that must increment the version of exactly {@code shipmentIds}. */
    ClientResult incrementVersions(RetryingClient client, Sql statement, int... shipmentIds) throws SQLException {
        versions.beginWrite(shipmentIds);
        boolean applied = false;
        try {
            ClientResult result = client.write(statement);
            applied = true;
            violations.checkEquals("row_count", statement, shipmentIds.length, result.rowCount());
            return result;
        } finally {
            versions.endWrite(applied, shipmentIds);
        }
    }

    /** Compares the tables with the trackers and the views with their queries, after all writes have ended. */
    void checkFinalState(RetryingClient client, List<TableTracker.Changes> changes) throws SQLException {
        int[] storedVersions = new int[dataset.shipmentCount() + 1];
        client.streamRows(CHANGED_VERSIONS, row -> storedVersions[row.getInt(1)] = row.getInt(2));
        versions.checkFinalVersions(storedVersions, trucks::ownsShipment);
        tables.checkOrders(tables.readOrders(client), violations);
        if (!share.isFirst()) {
            return;
        }
        violations.checkEquals(
                "shipment_count",
                "rows of shipments",
                dataset.shipmentCount(),
                client.read(Sql.of("SELECT count(*) FROM shipments")).getLong(0));
        tables.checkTotals(client, changes, violations);
        if (dataset.hasViews()) {
            for (CountView view : FreightSchema.COUNT_VIEWS) {
                checkView(client, view.name(), "SELECT * FROM " + view.name(), view.getQuery());
            }
            // Every hold has one shipment, so the join has the totals of the holds.
            String totals = "SELECT reason, count(*), sum(%s), sum(shipment_id) FROM %s GROUP BY reason";
            checkView(client, JOIN_VIEW, totals.formatted("hold_id", JOIN_VIEW), totals.formatted("id", "holds"));
            checkJoinedSample(client);
        }
    }

    /** Joins on the client, because the server may answer the view and its query with the same plan. */
    private void checkJoinedSample(RetryingClient client) throws SQLException {
        Map<@Nullable Object, List<@Nullable Object>> shipmentsById = new HashMap<>();
        client.read(Sql.of("SELECT id, depot_id, status FROM shipments WHERE id <= ?", MAX_SAMPLED_ID))
                .rows()
                .forEach(shipment -> shipmentsById.put(shipment.getFirst(), shipment.subList(1, shipment.size())));
        ClientResult expected =
                client.read(Sql.of("SELECT shipment_id, id, reason FROM holds WHERE shipment_id <= ?", MAX_SAMPLED_ID));
        expected.rows().forEach(hold -> hold.addAll(shipmentsById.getOrDefault(hold.getFirst(), List.of())));
        expected.describeDifference(
                        client.read(Sql.of("SELECT * FROM " + JOIN_VIEW + " WHERE shipment_id <= ?", MAX_SAMPLED_ID)))
                .ifPresent(difference -> violations.report("view", "%s: %s", JOIN_VIEW, difference));
    }

    private void checkView(RetryingClient client, String name, String viewQuery, String recomputation)
            throws SQLException {
        ClientResult actual = client.read(Sql.of(viewQuery));
        client.read(Sql.of(recomputation))
                .describeDifference(actual)
                .ifPresent(difference -> violations.report("view", "%s: %s", name, difference));
    }
}
