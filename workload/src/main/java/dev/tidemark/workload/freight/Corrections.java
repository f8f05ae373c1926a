package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Corrections of Zipf-distributed shipments: 80% by key, 10% by index, 5% with a subquery, 5% INSERT ... SELECT. */
final class Corrections implements RequestSource {
    static final String SET_DOCK = "UPDATE shipments SET dock = ?, version = version + 1 WHERE id = ?";
    private static final String SET_DOCK_RETURNING = SET_DOCK + " RETURNING version";
    private static final String MOVE_TRUCK =
            "UPDATE shipments SET depot_id = ?, version = version + 1 WHERE truck_id = ? AND status <> 'delivered'";
    private static final String RELEASE = "UPDATE shipments s SET status = 'released', version = version + 1"
            + " WHERE id = ? AND NOT EXISTS (SELECT 1 FROM holds h WHERE h.shipment_id = s.id)";
    private static final String REROUTE =
            "INSERT INTO reroutes SELECT id, depot_id, ? FROM shipments WHERE truck_id = ?";

    private final FreightState state;
    private final Dataset dataset;
    private final RandomGenerator random;
    private final IntSupplier keys;

    Corrections(FreightState state, RandomGenerator random) {
        this.state = state;
        this.dataset = state.dataset();
        this.random = random;
        this.keys = state.trucks().createKeys(random);
    }

    @Override
    public Request createRequest() {
        int id = keys.getAsInt();
        int percentile = random.nextInt(100);
        if (percentile < 80) {
            return new Request(RequestKind.UPDATE_BY_KEY, client -> setDock(client, id));
        } else if (percentile < 90) {
            return new Request(RequestKind.UPDATE_BY_INDEX, client -> moveTruck(client, dataset.getTruckId(id)));
        } else if (percentile < 95) {
            int activeId = dataset.isDelivered(id) ? id - dataset.getTruckCount() : id;
            return new Request(RequestKind.UPDATE_SUBQUERY, client -> releaseShipment(client, activeId));
        }
        return new Request(RequestKind.INSERT_SELECT, client -> rerouteTruck(client, dataset.getTruckId(id)));
    }

    private void setDock(RetryingClient client, int id) throws SQLException {
        int lowerBound = state.versions().getLowerBound(id);
        ClientResult result =
                state.incrementVersions(client, Sql.of(SET_DOCK_RETURNING, Dataset.drawDock(random), (long) id), id);
        // An outcome resolved by look-up has a row count but no RETURNING row.
        if (!result.rows().isEmpty()) {
            state.versions().checkReturnedVersion(id, lowerBound, result.getLong(0));
        }
    }

    private void moveTruck(RetryingClient client, long truckId) throws SQLException {
        int[] activeIds = Arrays.stream(dataset.getShipmentIds(truckId))
                .filter(id -> !dataset.isDelivered(id))
                .toArray();
        state.incrementVersions(client, Sql.of(MOVE_TRUCK, Dataset.drawDepotId(random), truckId), activeIds);
    }

    private void releaseShipment(RetryingClient client, int id) throws SQLException {
        Sql statement = Sql.of(RELEASE, (long) id);
        state.versions().beginWrite(id);
        long rowCount = 0;
        try {
            rowCount = client.write(statement).rowCount();
        } finally {
            state.versions().endWrite(rowCount > 0, id);
        }
        OptionalLong holdCount = dataset.getFixedHoldCount(id);
        long expectedCount = holdCount.isEmpty() ? Math.min(rowCount, 1) : holdCount.getAsLong() == 0 ? 1 : 0;
        state.violations().checkEquals("row_count", statement, expectedCount, rowCount);
    }

    private void rerouteTruck(RetryingClient client, long truckId) throws SQLException {
        Sql statement = Sql.of(REROUTE, Dataset.drawDepotId(random), truckId);
        state.violations()
                .checkEquals(
                        "row_count",
                        statement,
                        Dataset.SHIPMENTS_PER_TRUCK,
                        client.write(statement).rowCount());
        state.tables().rerouteCount.add(Dataset.SHIPMENTS_PER_TRUCK);
        state.tables()
                .rerouteShipmentIdSum
                .add(Arrays.stream(dataset.getShipmentIds(truckId))
                        .asLongStream()
                        .sum());
    }
}
