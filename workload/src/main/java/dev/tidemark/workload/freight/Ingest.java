package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Batches of events. One transaction inserts the events and a hold per 100; a second upserts a shipment per 10. */
final class Ingest implements RequestSource {
    private final FreightState state;
    private final Dataset dataset;
    private final RandomGenerator random;
    private final int batchSize;
    private final String insertText;
    private final String upsertText;

    Ingest(FreightState state, RandomGenerator random, int batchSize) {
        this.state = state;
        this.dataset = state.dataset();
        this.random = random;
        this.batchSize = batchSize;
        insertText = "INSERT INTO holds VALUES " + Sql.repeatRow("(?, ?, ?, now())", batchSize / 100)
                + "; INSERT INTO shipment_events VALUES " + Sql.repeatRow("(?, ?, ?, ?, ?)", batchSize);
        upsertText = "INSERT INTO shipments VALUES " + Sql.repeatRow("(?, ?, ?, ?, ?, ?, ?, ?)", batchSize / 10)
                + " ON CONFLICT (id) DO UPDATE SET depot_id = excluded.depot_id, status = excluded.status,"
                + " eta = excluded.eta, version = shipments.version + 1";
    }

    /** Returns the request that deletes the events beyond the retention period. */
    static Request createExpiry(FreightState state) {
        return new Request(RequestKind.EXPIRY, client -> {
            TableTracker tables = state.tables();
            long cutoffId = tables.eventIds.getLastId() - state.dataset().eventCount();
            Sql delete = Sql.of(
                    "DELETE FROM shipment_events WHERE recorded_at <= ?",
                    state.dataset().getEventTime(cutoffId));
            tables.eventCount.add(-client.write(delete).rowCount());
            tables.lastExpiredEventId.set(cutoffId);
        });
    }

    @Override
    public Request createRequest() {
        return new Request(RequestKind.INGEST, this::sendBatch);
    }

    /** Allocates the event ids only now, so that an unsent batch leaves no gap. */
    private void sendBatch(RetryingClient client) throws SQLException {
        int upsertCount = batchSize / 10;
        int holdCount = batchSize / 100;
        int[] upsertIds = random.ints(1, dataset.shipmentCount() + 1)
                .filter(id -> state.trucks().ownsShipment(id))
                .distinct()
                .limit(upsertCount)
                .sorted()
                .toArray();
        long[] shipmentIds =
                random.longs(batchSize, 1, dataset.shipmentCount() + 1L).toArray();
        List<@Nullable Object> insertParameters = new ArrayList<>();
        List<@Nullable Object> upsertParameters = new ArrayList<>();
        for (int index = 0; index < upsertCount; index++) {
            shipmentIds[index] = upsertIds[index];
            upsertParameters.addAll(dataset.createShipment(upsertIds[index], 1, random));
        }
        for (int index = upsertCount; index < upsertCount + holdCount; index++) {
            shipmentIds[index] = dataset.getShipmentId(Dataset.HoldClass.INGESTED, shipmentIds[index]);
            insertParameters.addAll(List.of(
                    state.tables().holdIds.allocateIds(1)[0],
                    shipmentIds[index],
                    Dataset.drawElement(Dataset.HOLD_REASONS, random)));
        }
        long[] eventIds = state.tables().eventIds.allocateIds(batchSize);
        for (int index = 0; index < batchSize; index++) {
            insertParameters.addAll(dataset.createEvent(eventIds[index], shipmentIds[index], random));
        }
        client.write(new Sql(insertText, insertParameters));
        state.tables().eventCount.add(batchSize);
        state.tables().recentHoldCount.add(holdCount);
        state.incrementVersions(client, new Sql(upsertText, upsertParameters), upsertIds);
    }
}
