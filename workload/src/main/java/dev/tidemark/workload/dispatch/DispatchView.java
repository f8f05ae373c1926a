package dev.tidemark.workload.dispatch;

import dev.tidemark.workload.client.Dialect;
import java.util.List;
import java.util.Locale;

/** The views of the workload, which are materialized on Tidemark and plain on PostgreSQL. */
enum DispatchView {
    INVOICED("SELECT account_id, count(*) AS invoice_count, sum(cents) AS cents FROM dispatch_invoices GROUP BY 1"),
    INVOICED_LATEST("SELECT account_id, sum(cents) AS cents, max(id) AS invoice_id FROM dispatch_invoices GROUP BY 1"),
    SETTLED("SELECT account_id, sum(cents) AS cents FROM dispatch_settlements GROUP BY 1"),
    YARD_LOADS(aggregateParcels("yard_id", "count(*) AS parcel_count, sum(p.volume) AS volume, sum(p.delay) AS delay")),
    YARD_PRIORITIES(aggregateParcels("yard_id", "max(p.priority) AS priority")),
    LANE_VALUES(aggregateParcels("lane_id", "sum(p.declared_value) AS declared_value")),
    ZONE_DUE_DAYS("SELECT zone, min(due_day) AS first_day, max(due_day) AS last_day FROM dispatch_parcels GROUP BY 1");

    static final int ZONE_COUNT = 6;

    private final String definition;

    DispatchView(String definition) {
        this.definition = definition;
    }

    String getName() {
        return "dispatch_" + name().toLowerCase(Locale.ROOT);
    }

    String getDefinition() {
        return definition;
    }

    List<String> getCreateStatements(Dialect dialect) {
        if (dialect == Dialect.TIDEMARK) {
            return List.of("CREATE MATERIALIZED VIEW " + getName() + " AS " + definition);
        }
        if (this != ZONE_DUE_DAYS) {
            return List.of("CREATE VIEW " + getName() + " AS " + definition);
        }
        // With GROUP BY, PostgreSQL would scan the zone instead of reading the two ends of an index.
        String extreme = "(SELECT %s(due_day) FROM dispatch_parcels p WHERE p.zone = z.zone)";
        return List.of(
                "CREATE INDEX ON dispatch_parcels (zone, due_day)",
                "CREATE VIEW %s AS SELECT zone, %s AS first_day, %s AS last_day FROM generate_series(0, %d) z (zone)"
                        .formatted(getName(), extreme.formatted("min"), extreme.formatted("max"), ZONE_COUNT - 1));
    }

    private static String aggregateParcels(String groupColumn, String aggregates) {
        return "SELECT t." + groupColumn + ", " + aggregates
                + " FROM dispatch_parcels p JOIN dispatch_trailers t ON t.id = p.trailer_id GROUP BY 1";
    }
}
