package dev.tidemark.workload.dispatch;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * Loads and checks the tables. A lane has 50 yards, a yard 5 trailers and 100 parcels, and a parcel moves only within its yard. No
 * constraint enforces an invariant, so each holds only if the statements that guard it are serializable.
 */
final class DispatchSchema {
    static final int YARDS_PER_LANE = 50;
    static final int TRAILERS_PER_YARD = 5;
    static final int PARCELS_PER_YARD = 100;

    private static final List<String> COUNTING_TABLES = List.of("parcels", "tasks", "locations", "probes");
    private static final List<String> GROWING_TABLES = List.of("sightings", "confirmations", "invoices", "settlements");
    private static final List<String> CONSTANT_TABLES = List.of("trailers", "yards", "lanes");

    /** Each query returns the rows that break the invariant. */
    private static final Map<String, String> INVARIANTS = Map.of(
            "trailer_weight", selectExcess("trailer_id", "weight", "trailers", "max_weight"),
            "yard_volume", selectExcess("yard_id", "volume", "yards", "max_volume"),
            "lane_value", selectExcess("yard_id / " + YARDS_PER_LANE, "declared_value", "lanes", "max_value"),
            "door", selectDuplicates("yard_id, door", "dispatch_parcels WHERE door IS NOT NULL"),
            "priority", selectDuplicates("yard_id, priority", "dispatch_parcels WHERE priority > 0"),
            "confirmation", selectDuplicates("sighting_id", "dispatch_confirmations"),
            "task", "SELECT id FROM dispatch_tasks WHERE change_count <> CASE WHEN status = 'open' THEN 0 ELSE 1 END",
            "balance",
                    "SELECT account_id FROM (SELECT account_id, cents FROM dispatch_invoices UNION ALL"
                            + " SELECT account_id, -cents FROM dispatch_settlements) entries GROUP BY 1 HAVING sum(cents) < 0");

    private DispatchSchema() {}

    static void loadTables(RetryingClient client, Dialect dialect, int yardCount) throws SQLException, IOException {
        for (List<String> tables : List.of(COUNTING_TABLES, GROWING_TABLES, CONSTANT_TABLES)) {
            client.executeAll(tables.stream()
                    .map(table -> "DROP TABLE IF EXISTS dispatch_" + table + " CASCADE")
                    .toList());
        }
        String script =
                Resources.toString(Resources.getResource(DispatchSchema.class, "schema.sql"), StandardCharsets.UTF_8);
        client.executeAll(Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(script.replace("${yards}", String.valueOf(yardCount))));
        for (DispatchView view : DispatchView.values()) {
            client.executeAll(view.getCreateStatements(dialect));
        }
        client.executeAll(dialect == Dialect.POSTGRESQL ? List.of("VACUUM ANALYZE") : List.of());
    }

    /** Returns a number that every row which a statement of the workload changes or inserts raises by one. */
    static long countChanges(RetryingClient client) throws SQLException {
        long changeCount = 0;
        for (String table : COUNTING_TABLES) {
            changeCount += client.read(Sql.of("SELECT sum(change_count) FROM dispatch_" + table))
                    .getLong(0);
        }
        for (String table : GROWING_TABLES) {
            changeCount += client.read(Sql.of("SELECT count(*) FROM dispatch_" + table))
                    .getLong(0);
        }
        return changeCount;
    }

    /** Checks the invariants, and compares each view with its definition. Nothing may write meanwhile. */
    static void checkTables(RetryingClient client, Violations violations) throws SQLException {
        for (Map.Entry<String, String> invariant : INVARIANTS.entrySet()) {
            violations.checkEquals(
                    invariant.getKey(),
                    "rows that break the invariant",
                    0,
                    client.read(Sql.of(invariant.getValue())).rowCount());
        }
        for (DispatchView view : DispatchView.values()) {
            client.read(Sql.of(view.getDefinition()))
                    .describeDifference(client.read(Sql.of("SELECT * FROM " + view.getName())))
                    .ifPresent(difference -> violations.report("view", "%s: %s", view.getName(), difference));
        }
    }

    private static String selectExcess(String group, String column, String limitTable, String limitColumn) {
        return ("SELECT l.id FROM (SELECT %s AS id, sum(%s) AS total FROM dispatch_parcels GROUP BY 1) p"
                        + " JOIN dispatch_%s l ON l.id = p.id WHERE p.total > l.%s")
                .formatted(group, column, limitTable, limitColumn);
    }

    private static String selectDuplicates(String columns, String source) {
        return "SELECT " + columns + " FROM " + source + " GROUP BY " + columns + " HAVING count(*) > 1";
    }
}
