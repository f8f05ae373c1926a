package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads of Zipf-distributed shipments: 80% by key and 20% of the views, or all by key if there are no views. */
final class Reads implements RequestSource {
    private final FreightState state;
    private final RandomGenerator random;
    private final IntSupplier keys;

    Reads(FreightState state, RandomGenerator random) {
        this.state = state;
        this.random = random;
        this.keys = state.trucks().createKeys(random);
    }

    @Override
    public Request createRequest() {
        int id = keys.getAsInt();
        if (!state.dataset().hasViews() || random.nextInt(100) < 80) {
            return new Request(RequestKind.READ_BY_KEY, client -> readShipment(client, id));
        }
        return new Request(
                RequestKind.READ_VIEW,
                switch (random.nextInt(3)) {
                    case 0 ->
                        client -> readCounts(
                                client, "SELECT row_count, status FROM shipments_by_depot WHERE depot_id = ?");
                    case 1 -> client -> readCounts(client, "SELECT row_count FROM events_by_depot WHERE depot_id = ?");
                    default -> client -> readHolds(client, id);
                });
    }

    private void readShipment(RetryingClient client, int id) throws SQLException {
        int lowerBound = state.versions().getLowerBound(id);
        Sql query = Sql.of("SELECT version, depot_id, dock, status FROM shipments WHERE id = ?", (long) id);
        ClientResult result = client.read(query);
        state.violations().checkEquals("row_count", query, 1, result.rowCount());
        if (result.rowCount() == 1) {
            state.versions().checkObservedVersion(id, lowerBound, result.getLong(0));
        }
    }

    private void readCounts(RetryingClient client, String text) throws SQLException {
        Sql query = Sql.of(text, Dataset.drawDepotId(random));
        for (List<@Nullable Object> row : client.read(query).rows()) {
            if (!(row.getFirst() instanceof Long rowCount && rowCount > 0)) {
                state.violations().report("view", "%s returned %s, expected a positive count", query, row);
            }
        }
    }

    private void readHolds(RetryingClient client, int id) throws SQLException {
        Sql query =
                Sql.of("SELECT hold_id, reason, depot_id, status FROM held_shipments WHERE shipment_id = ?", (long) id);
        long rowCount = client.read(query).rowCount();
        state.dataset()
                .getFixedHoldCount(id)
                .ifPresent(expected -> state.violations().checkEquals("view", query, expected, rowCount));
    }
}
