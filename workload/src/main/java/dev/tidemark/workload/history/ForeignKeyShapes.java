package dev.tidemark.workload.history;

import static dev.tidemark.workload.history.StatementShape.of;

import java.util.List;

/** The statements of {@link Feature#FOREIGN_KEY}. None can violate both a foreign key and another constraint. */
final class ForeignKeyShapes {
    static final List<StatementShape> BLIND_CHILD_INSERTS = List.of(
            of(3, "INSERT INTO history_stops VALUES ({unusedFlag}, {route})"),
            of(1, "INSERT INTO history_permits VALUES ({route})"));

    static final List<StatementShape> PARENT_AND_CHILD_WRITES = List.of(
            of(12, "INSERT INTO history_routes VALUES ({route}, 0) ON CONFLICT (id) DO NOTHING"),
            of(2, "UPDATE history_routes SET distance = distance + 1 WHERE id = {route}"),
            of(1, "UPDATE history_routes SET id = {route} WHERE id = {route}"),
            of(3, "DELETE FROM history_routes WHERE id = {route} RETURNING distance"),
            of(
                    5,
                    "INSERT INTO history_stops VALUES ({dock}, {route}) ON CONFLICT (id) DO UPDATE SET route_id = excluded.route_id"),
            of(2, "UPDATE history_stops SET route_id = route_id + 1 WHERE id = {dock} RETURNING route_id"),
            of(2, "DELETE FROM history_stops WHERE route_id = {route} RETURNING id"),
            of(
                    3,
                    "INSERT INTO history_visits VALUES ({dock}, {dock}) ON CONFLICT (id) DO UPDATE SET stop_id = excluded.stop_id"),
            of(2, "DELETE FROM history_visits WHERE stop_id IS NULL RETURNING id"),
            of(5, "DELETE FROM history_permits WHERE route_id = {route}"));

    private ForeignKeyShapes() {}
}
