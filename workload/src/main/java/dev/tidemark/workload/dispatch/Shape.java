package dev.tidemark.workload.dispatch;

import dev.tidemark.workload.client.Sql;
import java.util.List;

/** The statements of the workload. Those that no guard protects come first. */
public enum Shape {
    UPDATE_POINT,
    UPSERT,
    INGEST_INVOICE,
    INGEST_SIGHTING,
    PROBE,
    READ_SUM_VIEW,
    READ_MINMAX_VIEW,
    READ_JOIN_VIEW,
    CLAIM_TASK,
    UPDATE_FROM_JOIN,
    GUARD_SUBQUERY_SUM,
    GUARD_NOT_EXISTS,
    GUARD_JOIN_SUM,
    GUARD_JOIN_MAX,
    GUARD_JOIN_LARGE,
    SETTLE_BALANCE,
    SETTLE_WITH_MAX,
    CLAIM_SIGHTINGS;

    private static final String COUNT_CHANGE = ", change_count = p.change_count + 1 ";

    /** Returns the shapes that are measured by default. The others run beside them at a fixed rate. */
    public static List<Shape> listMeasuredShapes() {
        return List.of(values()).stream()
                .filter(shape ->
                        !List.of(INGEST_INVOICE, INGEST_SIGHTING, PROBE).contains(shape))
                .toList();
    }

    /** Returns whether PostgreSQL needs SERIALIZABLE to keep the invariants. Otherwise it runs at READ COMMITTED. */
    boolean needsSerializable() {
        return compareTo(GUARD_SUBQUERY_SUM) >= 0;
    }

    boolean isQuery() {
        return this == READ_SUM_VIEW || this == READ_MINMAX_VIEW || this == READ_JOIN_VIEW;
    }

    /** Returns the shapes that keep changing what this one reads. */
    List<Shape> listInputWriters() {
        return switch (this) {
            case READ_SUM_VIEW, SETTLE_BALANCE, SETTLE_WITH_MAX -> List.of(INGEST_INVOICE);
            case CLAIM_SIGHTINGS -> List.of(INGEST_SIGHTING);
            case READ_MINMAX_VIEW, READ_JOIN_VIEW -> List.of(UPDATE_POINT);
            default -> List.of();
        };
    }

    /** A query returns one row, whose first column is true if the values are possible. */
    Sql createStatement(DispatchKeys keys) {
        return switch (this) {
            case UPDATE_POINT ->
                updateParcel("delay = delay + 1, due_day = (due_day + 1) % 3", "WHERE id = ?", keys.drawParcel());
            case UPSERT ->
                Sql.of(
                        "INSERT INTO dispatch_locations AS p VALUES (?, ?, 1) ON CONFLICT (trailer_id)"
                                + " DO UPDATE SET milepost = excluded.milepost" + COUNT_CHANGE,
                        keys.drawTrailer(),
                        keys.drawBelow(2000));
            case INGEST_INVOICE ->
                Sql.of("INSERT INTO dispatch_invoices (account_id, cents) VALUES (?, 9000)", keys.yard());
            case INGEST_SIGHTING -> Sql.of("INSERT INTO dispatch_sightings (parcel_id) VALUES (?)", keys.drawParcel());
            case PROBE ->
                Sql.of("UPDATE dispatch_probes SET change_count = change_count + 1 WHERE id = ?", keys.yard());
            case READ_SUM_VIEW ->
                Sql.of(
                        "SELECT cents = 9000 * invoice_count, cents FROM dispatch_invoiced WHERE account_id = ?",
                        keys.yard());
            case READ_MINMAX_VIEW ->
                Sql.of(
                        "SELECT first_day = 0 AND last_day = 2 FROM dispatch_zone_due_days WHERE zone = ?",
                        keys.drawBelow(DispatchView.ZONE_COUNT));
            case READ_JOIN_VIEW ->
                Sql.of(
                        "SELECT parcel_count = 100 AND volume <= 860, delay FROM dispatch_yard_loads WHERE yard_id = ?",
                        keys.yard());
            case CLAIM_TASK ->
                Sql.of("UPDATE dispatch_tasks p SET status = 'taken'" + COUNT_CHANGE + "WHERE id = (SELECT id FROM"
                        + " dispatch_tasks WHERE status = 'open' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)");
            case UPDATE_FROM_JOIN ->
                updateParcel(
                        "delay = delay + 10",
                        "FROM dispatch_trailers t WHERE t.id = p.trailer_id AND t.carrier_id = ? AND p.service = ?",
                        keys.drawTrailer() / 2,
                        keys.drawBelow(10));
            case GUARD_SUBQUERY_SUM -> moveParcel(keys.drawParcel(), keys.drawTrailer());
            case GUARD_NOT_EXISTS -> assignDoor(keys.drawParcel(), keys.drawBelow(300));
            case GUARD_JOIN_SUM -> changeGuardedSum("volume", "yard_loads", "yard", "max_volume", keys.yard(), keys);
            case GUARD_JOIN_LARGE ->
                changeGuardedSum("declared_value", "lane_values", "lane", "max_value", keys.getLane(), keys);
            case GUARD_JOIN_MAX ->
                updateParcel(
                        "priority = 1 + top.priority",
                        "FROM dispatch_yard_priorities top WHERE top.yard_id = ? AND p.id = ?",
                        keys.yard(),
                        keys.drawParcel());
            case SETTLE_BALANCE -> settleBalance("dispatch_invoiced", "NULL", keys.yard());
            case SETTLE_WITH_MAX -> settleBalance("dispatch_invoiced_latest", "i.invoice_id", keys.yard());
            case CLAIM_SIGHTINGS ->
                Sql.of(
                        "INSERT INTO dispatch_confirmations (sighting_id) SELECT s.id FROM dispatch_sightings s"
                                + " JOIN dispatch_parcels p ON p.id = s.parcel_id WHERE p.trailer_id = ?"
                                + " AND NOT EXISTS (SELECT FROM dispatch_confirmations c WHERE c.sighting_id = s.id)",
                        keys.drawTrailer());
        };
    }

    private static Sql updateParcel(String assignments, String condition, Object... parameters) {
        return Sql.of("UPDATE dispatch_parcels p SET " + assignments + COUNT_CHANGE + condition, parameters);
    }

    private static Sql moveParcel(long parcel, int trailer) {
        return updateParcel(
                "trailer_id = ?",
                "WHERE id = ? AND (SELECT max_weight FROM dispatch_trailers WHERE id = ?) - p.weight"
                        + " >= (SELECT coalesce(sum(weight), 0) FROM dispatch_parcels WHERE trailer_id = ?)",
                trailer,
                parcel,
                trailer,
                trailer);
    }

    private static Sql assignDoor(long parcel, int door) {
        return updateParcel(
                "door = ?",
                "WHERE id = ? AND NOT EXISTS (SELECT FROM dispatch_parcels q WHERE q.yard_id = p.yard_id AND q.door = ?)",
                door,
                parcel,
                door);
    }

    /** Sets {@code column} of a parcel, unless its sum in {@code view} would exceed the limit of its yard or lane. */
    private static Sql changeGuardedSum(
            String column, String view, String group, String limitColumn, int groupId, DispatchKeys keys) {
        int value = 1 + keys.drawBelow(24);
        return updateParcel(
                column + " = ?",
                ("WHERE id = ? AND ? - p.%1$s <= (SELECT %4$s FROM dispatch_%3$ss WHERE id = ?)"
                                + " - (SELECT %1$s FROM dispatch_%2$s WHERE %3$s_id = ?)")
                        .formatted(column, view, group, limitColumn),
                value,
                keys.drawParcel(),
                value,
                groupId,
                groupId);
    }

    private static Sql settleBalance(String invoicedView, String invoiceId, int account) {
        return Sql.of(
                "INSERT INTO dispatch_settlements (account_id, cents, invoice_id) SELECT i.account_id,"
                        + " least(2500, i.cents - coalesce(s.cents, 0)), " + invoiceId + " FROM " + invoicedView
                        + " i LEFT JOIN dispatch_settled s ON s.account_id = i.account_id"
                        + " WHERE i.account_id = ? AND coalesce(s.cents, 0) < i.cents",
                account);
    }
}
