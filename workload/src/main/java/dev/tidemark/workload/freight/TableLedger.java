package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.StatementResult;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The acknowledged inserts and deletes of the tables other than {@code shipments}. Thread-safe. */
final class TableLedger {
    final AtomicLong lastEventId;
    final AtomicLong lastHoldId;
    final AtomicLong lastExpiredEventId = new AtomicLong();
    final LongAdder eventCount = new LongAdder();
    final LongAdder recentHoldCount = new LongAdder();
    final LongAdder rerouteCount = new LongAdder();
    final LongAdder rerouteShipmentIdSum = new LongAdder();

    private final Dataset dataset;
    private final long firstOrderId;
    private final AtomicLong nextOrderId;
    private final BitSet committedOrders = new BitSet();

    /** The aggregates that are read before and after a run. */
    record Totals(
            long eventCount,
            long lastEventId,
            long recentHoldCount,
            long lastHoldId,
            long rerouteCount,
            long rerouteShipmentIdSum,
            long lastOrderId) {
        static Totals readTotals(RetryingClient client, Dataset dataset) throws SQLException {
            StatementResult events = client.read(Sql.of("SELECT count(*), max(id) FROM shipment_events"));
            StatementResult holds = client.read(
                    Sql.of("SELECT count(*), max(id) FROM holds WHERE id > ?", (long) dataset.getBackdatedHoldCount()));
            StatementResult reroutes = client.read(Sql.of("SELECT count(*), sum(shipment_id) FROM reroutes"));
            StatementResult orders = client.read(Sql.of("SELECT max(id) FROM dispatch_orders"));
            return new Totals(
                    events.getLong(0),
                    events.getLong(1),
                    holds.getLong(0),
                    holds.getLong(1),
                    reroutes.getLong(0),
                    reroutes.getLong(1),
                    orders.getLong(0));
        }
    }

    TableLedger(Dataset dataset, Totals initial) {
        this.dataset = dataset;
        lastEventId = new AtomicLong(initial.lastEventId);
        lastHoldId = new AtomicLong(initial.lastHoldId);
        firstOrderId = initial.lastOrderId + 1;
        nextOrderId = new AtomicLong(firstOrderId);
        eventCount.add(initial.eventCount);
        recentHoldCount.add(initial.recentHoldCount);
        rerouteCount.add(initial.rerouteCount);
        rerouteShipmentIdSum.add(initial.rerouteShipmentIdSum);
    }

    /** Returns the first of {@code count} consecutive unused ids of {@code dispatch_orders}. */
    long allocateOrderIds(int count) {
        return nextOrderId.getAndAdd(count);
    }

    synchronized void recordCommittedOrder(long orderId) {
        committedOrders.set(Math.toIntExact(orderId - firstOrderId));
    }

    /** Compares the ledger with the tables, after all writes have ended. */
    void checkTables(RetryingClient client, Violations violations) throws SQLException {
        Totals stored = Totals.readTotals(client, dataset);
        violations.checkEquals("event_count", "rows of shipment_events", eventCount.sum(), stored.eventCount);
        violations.checkEquals(
                "hold_count", "holds that are not backdated", recentHoldCount.sum(), stored.recentHoldCount);
        violations.checkEquals("reroutes", "rows of reroutes", rerouteCount.sum(), stored.rerouteCount);
        violations.checkEquals("reroutes", "sum(shipment_id)", rerouteShipmentIdSum.sum(), stored.rerouteShipmentIdSum);
        Sql expiredEvents = Sql.of(
                "SELECT count(*) FROM shipment_events WHERE recorded_at <= ?",
                dataset.getEventTime(lastExpiredEventId.get()));
        violations.checkEquals(
                "expiry",
                "events at or before the last cutoff",
                0,
                client.read(expiredEvents).getLong(0));
        checkOrders(
                client.readIds(Sql.of("SELECT id - ? FROM dispatch_orders WHERE id >= ?", firstOrderId, firstOrderId)),
                violations);
    }

    /** Checks the stored orders, given as offsets from the first order id of this run. */
    synchronized void checkOrders(BitSet storedOrders, Violations violations) {
        storedOrders.stream()
                .filter(offset -> !committedOrders.get(offset))
                .forEach(offset -> violations.report(
                        "pipeline_leak", "order %d exists although its statement rolled back", firstOrderId + offset));
        committedOrders.stream()
                .filter(offset -> !storedOrders.get(offset))
                .forEach(offset -> violations.report(
                        "pipeline_loss",
                        "order %d is missing although its statement committed",
                        firstOrderId + offset));
    }
}
