package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The acknowledged inserts and deletes of the tables other than {@code shipments}. Thread-safe. */
final class TableTracker {
    final IdSequence eventIds;
    final IdSequence holdIds;
    final IdSequence orderIds;
    final AtomicLong lastExpiredEventId = new AtomicLong();
    final LongAdder eventCount = new LongAdder();
    final LongAdder recentHoldCount = new LongAdder();
    final LongAdder rerouteCount = new LongAdder();
    final LongAdder rerouteShipmentIdSum = new LongAdder();

    private final Dataset dataset;
    private final GeneratorShare share;
    private final Totals initial;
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
            ClientResult events = client.read(Sql.of("SELECT count(*), max(id) FROM shipment_events"));
            ClientResult holds = client.read(
                    Sql.of("SELECT count(*), max(id) FROM holds WHERE id > ?", (long) dataset.getBackdatedHoldCount()));
            ClientResult reroutes = client.read(Sql.of("SELECT count(*), sum(shipment_id) FROM reroutes"));
            ClientResult orders = client.read(Sql.of("SELECT max(id) FROM dispatch_orders"));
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

    /** What one generator has added to the {@link Totals}. */
    record Changes(long eventCount, long recentHoldCount, long rerouteCount, long rerouteShipmentIdSum) {}

    /** The unused ids of one table that belong to this generator. */
    final class IdSequence {
        private final long lastUsedId;
        private final AtomicLong nextOffset = new AtomicLong();

        private IdSequence(long lastUsedId) {
            this.lastUsedId = lastUsedId;
        }

        long[] allocateIds(int count) {
            long firstOffset = nextOffset.getAndAdd(count);
            return LongStream.range(firstOffset, firstOffset + count)
                    .map(this::getId)
                    .toArray();
        }

        long getLastId() {
            return getId(nextOffset.get() - 1);
        }

        private long getId(long offset) {
            return share.getNewId(lastUsedId, offset);
        }
    }

    TableTracker(Dataset dataset, GeneratorShare share, Totals initial) {
        this.dataset = dataset;
        this.share = share;
        this.initial = initial;
        eventIds = new IdSequence(initial.lastEventId);
        holdIds = new IdSequence(initial.lastHoldId);
        orderIds = new IdSequence(initial.lastOrderId);
    }

    Changes getChanges() {
        return new Changes(eventCount.sum(), recentHoldCount.sum(), rerouteCount.sum(), rerouteShipmentIdSum.sum());
    }

    synchronized void recordCommittedOrder(long orderId) {
        committedOrders.set(Math.toIntExact((orderId - orderIds.getId(0)) / share.count()));
    }

    /** Compares the tables with the {@code changes} of all generators, after all writes have ended. */
    void checkTotals(RetryingClient client, List<Changes> changes, Violations violations) throws SQLException {
        Totals stored = Totals.readTotals(client, dataset);
        violations.checkEquals(
                "event_count",
                "rows of shipment_events",
                initial.eventCount + sumChanges(changes, Changes::eventCount),
                stored.eventCount);
        violations.checkEquals(
                "hold_count",
                "holds that are not backdated",
                initial.recentHoldCount + sumChanges(changes, Changes::recentHoldCount),
                stored.recentHoldCount);
        violations.checkEquals(
                "reroutes",
                "rows of reroutes",
                initial.rerouteCount + sumChanges(changes, Changes::rerouteCount),
                stored.rerouteCount);
        violations.checkEquals(
                "reroutes",
                "sum(shipment_id)",
                initial.rerouteShipmentIdSum + sumChanges(changes, Changes::rerouteShipmentIdSum),
                stored.rerouteShipmentIdSum);
        Sql expiredEvents = Sql.of(
                "SELECT count(*) FROM shipment_events WHERE recorded_at <= ?",
                dataset.getEventTime(lastExpiredEventId.get()));
        violations.checkEquals(
                "expiry",
                "events at or before the last cutoff",
                0,
                client.read(expiredEvents).getLong(0));
    }

    /** Returns the offsets in {@link #orderIds} of this generator's stored orders. */
    BitSet readOrders(RetryingClient client) throws SQLException {
        return client.readIds(Sql.of(
                "SELECT gap / ? FROM (SELECT id - ? AS gap FROM dispatch_orders) o WHERE gap >= 0 AND gap % ? = 0",
                share.count(), orderIds.getId(0), share.count()));
    }

    private static long sumChanges(List<Changes> changes, ToLongFunction<Changes> field) {
        return changes.stream().mapToLong(field).sum();
    }

    /** Checks the stored orders, given as offsets in {@link #orderIds}. */
    synchronized void checkOrders(BitSet storedOrders, Violations violations) {
        storedOrders.stream()
                .filter(offset -> !committedOrders.get(offset))
                .forEach(offset -> violations.report(
                        "pipeline_leak", "order %d exists although its statement rolled back", orderIds.getId(offset)));
        committedOrders.stream()
                .filter(offset -> !storedOrders.get(offset))
                .forEach(offset -> violations.report(
                        "pipeline_loss",
                        "order %d is missing although its statement committed",
                        orderIds.getId(offset)));
    }
}
