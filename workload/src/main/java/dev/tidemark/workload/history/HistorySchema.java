package dev.tidemark.workload.history;

import com.google.common.collect.Iterables;
import dev.tidemark.workload.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The schema of the history workload, in the subset of SQL that has the same meaning in SQLite and PostgreSQL. */
final class HistorySchema {
    static final String MATERIALIZED_VIEW = "MATERIALIZED VIEW";
    static final int DOCK_COUNT = 12;
    static final int ACCOUNT_COUNT = 400;
    static final int GROUP_COUNT = 40;

    /** With its payload, half of {@code history_bulk} exceeds the size at which a change set is staged. */
    static final int BULK_ROW_COUNT = 20_000;

    /** A parent precedes its children. */
    static final List<Relation> TABLES = List.of(
            new Relation(
                    "history_accounts",
                    "id bigint PRIMARY KEY, group_id int NOT NULL, balance bigint NOT NULL CHECK (balance >= 0), code bigint UNIQUE, note text"),
            new Relation("history_flags", "id bigint PRIMARY KEY, account_id bigint NOT NULL, weight int NOT NULL"),
            new Relation("history_audit", "account_id bigint NOT NULL, amount bigint NOT NULL"),
            new Relation(
                    "history_bulk",
                    "id bigint PRIMARY KEY, account_id bigint NOT NULL, age bigint NOT NULL, payload text NOT NULL"),
            new Relation("history_jobs", "id bigint PRIMARY KEY, priority int NOT NULL, owner bigint"),
            new Relation(
                    "history_docks",
                    "id bigint PRIMARY KEY, quantity bigint NOT NULL, carrier bigint, gate bigint NOT NULL DEFAULT 0"),
            new Relation(
                    CopyStatements.TABLE_NAME,
                    "account_id bigint NOT NULL, amount bigint NOT NULL, payload text NOT NULL"),
            new Relation("history_batches", "id bigint PRIMARY KEY, amount bigint NOT NULL, payload text"),
            new Relation("history_routes", "id bigint PRIMARY KEY, distance bigint NOT NULL"),
            new Relation(
                    "history_stops",
                    "id bigint PRIMARY KEY, route_id bigint NOT NULL REFERENCES history_routes ON DELETE CASCADE ON UPDATE CASCADE"),
            new Relation(
                    "history_visits",
                    "id bigint PRIMARY KEY, stop_id bigint REFERENCES history_stops ON DELETE SET NULL"),
            new Relation("history_permits", "route_id bigint NOT NULL REFERENCES history_routes ON UPDATE CASCADE"),
            new Relation("history_numbers", "n bigint PRIMARY KEY"));

    static final List<Relation> VIEWS = List.of(
            new Relation(
                    "history_totals",
                    "SELECT group_id, count(*) AS account_count, sum(balance) AS total FROM history_accounts GROUP BY group_id"),
            new Relation(
                    "history_flagged",
                    "SELECT f.account_id, f.id AS flag_id, f.weight, a.balance FROM history_flags f JOIN history_accounts a ON a.id = f.account_id"),
            new Relation(
                    "history_bulk_totals",
                    "SELECT account_id, count(*) AS row_count, sum(age) AS total FROM history_bulk GROUP BY account_id"),
            new Relation(
                    "history_stored_flags",
                    "SELECT f.account_id, f.id AS flag_id, a.group_id, a.balance FROM history_flags f JOIN history_accounts a ON a.id = f.account_id",
                    true),
            new Relation(
                    "history_peaks", "SELECT account_id, max(weight) AS weight FROM history_flags GROUP BY account_id"),
            new Relation(
                    "history_import_totals",
                    "SELECT account_id % 10 AS digit, count(*) AS row_count, sum(amount) AS total FROM history_imports GROUP BY 1"),
            new Relation(
                    "history_batch_totals",
                    "SELECT amount % 10 AS digit, count(*) AS row_count, sum(amount) AS total FROM history_batches GROUP BY 1"),
            new Relation(
                    "history_group_flags",
                    "SELECT a.group_id, f.weight, count(*) AS flag_count FROM history_flags f JOIN history_accounts a ON a.id = f.account_id GROUP BY a.group_id, f.weight"),
            new Relation(
                    "history_group_weights",
                    "SELECT a.group_id, count(*) AS flag_count, sum(f.weight) AS total FROM history_flags f JOIN history_accounts a ON a.id = f.account_id GROUP BY a.group_id"),
            new Relation(
                    "history_group_extremes",
                    "SELECT a.group_id, min(f.id) AS first_id, max(f.weight) AS weight FROM history_flags f JOIN history_accounts a ON a.id = f.account_id GROUP BY a.group_id"),
            new Relation(
                    "history_group_ages",
                    "SELECT a.group_id, sum(b.age) AS total FROM history_bulk b JOIN history_accounts a ON a.id = b.account_id GROUP BY a.group_id"));

    /** Views that are created, read and dropped while the load runs. */
    static final List<Relation> TRANSIENT_VIEWS = List.of(
            new Relation("history_rich", "SELECT id, balance FROM history_accounts WHERE balance > 300"),
            new Relation(
                    "history_extremes",
                    "SELECT group_id, min(balance) AS lowest, max(balance) AS highest FROM history_accounts GROUP BY group_id"),
            new Relation(
                    "history_unflagged",
                    "SELECT a.id, a.group_id FROM history_accounts a LEFT JOIN history_flags f ON f.account_id = a.id WHERE f.id IS NULL"),
            new Relation(
                    "history_bulk_groups",
                    "SELECT a.group_id, count(*) AS row_count, sum(b.age) AS total FROM history_bulk b JOIN history_accounts a ON a.id = b.account_id GROUP BY a.group_id"),
            new Relation("history_large_groups", "SELECT group_id, total FROM history_totals WHERE account_count > 5"),
            new Relation(
                    "history_bulk_owners",
                    "SELECT a.group_id, b.id, b.age FROM history_bulk b LEFT JOIN history_accounts a ON a.id = b.account_id"),
            new Relation(
                    "history_flag_counts",
                    "SELECT weight, count(*) AS flag_count FROM history_flags GROUP BY weight",
                    true),
            new Relation(
                    "history_neighbors",
                    "SELECT a.id, f.id AS flag_id FROM history_accounts a JOIN history_flags f ON f.account_id BETWEEN a.id AND a.id + 1 WHERE a.code IS NULL AND a.group_id < 8"));

    private static final List<String> INDEXES = List.of(
            "CREATE INDEX history_accounts_group ON history_accounts (group_id)",
            "CREATE INDEX history_flags_account ON history_flags (account_id)",
            "CREATE INDEX history_audit_account ON history_audit (account_id)",
            "CREATE INDEX history_bulk_account ON history_bulk (account_id)",
            "CREATE INDEX history_batches_amount ON history_batches (amount)",
            "CREATE INDEX history_stops_route ON history_stops (route_id)",
            "CREATE INDEX history_jobs_priority ON history_jobs (priority)");

    /**
     * A table with its column definitions, or a view with its query.
     *
     * @param hasResultTable whether the materialized form of the view is created {@code WITH (result_table)}
     */
    record Relation(String name, String definition, boolean hasResultTable) {
        Relation(String name, String definition) {
            this(name, definition, false);
        }

        String formatCreateView(String viewType) {
            String options = hasResultTable && !viewType.equals("VIEW") ? " WITH (result_table)" : "";
            return "CREATE " + viewType + " " + name + options + " AS " + definition;
        }

        String formatDrop(String objectType) {
            return "DROP " + objectType + " IF EXISTS " + name;
        }

        Sql createFullScan() {
            return Sql.of("SELECT * FROM " + name);
        }
    }

    private HistorySchema() {}

    /** Returns the DDL that replaces any earlier schema; {@code viewType} is VIEW or MATERIALIZED VIEW. */
    static List<String> getCreateStatements(String viewType) {
        List<String> statements = new ArrayList<>();
        Iterables.concat(TRANSIENT_VIEWS, VIEWS).forEach(view -> statements.add(view.formatDrop(viewType)));
        TABLES.reversed().forEach(table -> statements.add(table.formatDrop("TABLE")));
        TABLES.forEach(table -> statements.add("CREATE TABLE " + table.name + " (" + table.definition + ")"));
        statements.addAll(INDEXES);
        VIEWS.forEach(view -> statements.add(view.formatCreateView(viewType)));
        return statements;
    }

    /** Returns the writes that create the initial rows. */
    static List<Sql> getInitialWrites() {
        String numbers = IntStream.rangeClosed(1, BULK_ROW_COUNT)
                .mapToObj(number -> "(" + number + ")")
                .collect(Collectors.joining(","));
        return List.of(
                Sql.of("INSERT INTO history_numbers VALUES " + numbers),
                Sql.of(
                        "INSERT INTO history_accounts (id, group_id, balance) SELECT n, n % ?, 100 FROM history_numbers WHERE n <= ?",
                        GROUP_COUNT, ACCOUNT_COUNT));
    }
}
