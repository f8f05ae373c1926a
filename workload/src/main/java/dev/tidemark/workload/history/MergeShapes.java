package dev.tidemark.workload.history;

import static dev.tidemark.workload.history.StatementShape.of;

import java.util.List;

/** The statements of {@link Feature#MERGE}. SQLite lacks MERGE, so each has an equivalent with the same parameters. */
final class MergeShapes {
    private static final List<Translation> TRANSLATIONS = List.of(
            new Translation(
                    "MERGE INTO history_stops t USING (SELECT CAST({dock} AS bigint) AS id, CAST({route} AS bigint) AS route_id) s ON t.id = s.id"
                            + " WHEN MATCHED AND t.route_id <> s.route_id THEN UPDATE SET route_id = s.route_id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.route_id)",
                    "INSERT INTO history_stops VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET route_id = excluded.route_id WHERE route_id <> excluded.route_id"),
            new Translation(
                    "MERGE INTO history_routes t USING (SELECT weight % 4 + 1 AS id, count(*) AS distance FROM history_flags WHERE account_id = {account} GROUP BY 1) s"
                            + " ON t.id = s.id WHEN MATCHED THEN UPDATE SET distance = t.distance + s.distance WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.distance)",
                    "INSERT INTO history_routes SELECT weight % 4 + 1, count(*) FROM history_flags WHERE account_id = ? GROUP BY 1"
                            + " ON CONFLICT (id) DO UPDATE SET distance = distance + excluded.distance"),
            new Translation(
                    "MERGE INTO history_stops t USING history_routes s ON t.route_id = s.id WHEN MATCHED AND s.distance % 10 = {digit} THEN DELETE",
                    "DELETE FROM history_stops WHERE route_id IN (SELECT id FROM history_routes WHERE distance % 10 = ?)"));

    static final List<StatementShape> MERGES =
            TRANSLATIONS.stream().map(Translation::merge).toList();

    private record Translation(StatementShape merge, String sqliteText) {
        Translation(String mergeTemplate, String sqliteText) {
            this(of(1, mergeTemplate), sqliteText);
        }
    }

    private MergeShapes() {}

    /** Returns {@code text} with its equivalent in place of a MERGE. */
    static String replaceMerge(String text) {
        String translated = text;
        for (Translation translation : TRANSLATIONS) {
            translated = translated.replace(translation.merge().text(), translation.sqliteText());
        }
        return translated;
    }
}
