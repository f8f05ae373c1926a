package dev.tidemark.workload.load;

import dev.tidemark.workload.client.Dialect;
import java.util.List;

/**
 * A maintained {@code count(*)} per group. Tidemark has a materialized view. PostgreSQL has a summary table that
 * statement-level triggers update, sharded by backend so that concurrent writers rarely wait for the same row.
 *
 * @param groupColumns comma-separated columns of {@code table}
 */
public record CountView(String name, String table, String groupColumns) {
    /** Returns the SQL object type of a view that is always current. */
    public static String getObjectType(Dialect dialect) {
        return dialect == Dialect.TIDEMARK ? "MATERIALIZED VIEW" : "VIEW";
    }

    /** Returns the query that computes the view's contents from the table. */
    public String getQuery() {
        return "SELECT %1$s, count(*) AS row_count FROM %2$s GROUP BY %1$s".formatted(groupColumns, table);
    }

    public List<String> getCreateStatements(Dialect dialect) {
        if (dialect == Dialect.TIDEMARK) {
            return List.of("CREATE MATERIALIZED VIEW " + name + " AS " + getQuery());
        }
        String inserted = "SELECT " + groupColumns + ", 1 AS diff FROM new_rows";
        String deleted = "SELECT " + groupColumns + ", -1 AS diff FROM old_rows";
        return List.of(
                "CREATE TABLE %s_shards WITH (fillfactor = 50) AS SELECT *, 0 AS shard FROM (%s) counts"
                        .formatted(name, getQuery()),
                "ALTER TABLE %s_shards ADD PRIMARY KEY (%s, shard)".formatted(name, groupColumns),
                ("CREATE VIEW %1$s AS SELECT %2$s, sum(row_count) AS row_count FROM %1$s_shards"
                                + " GROUP BY %2$s HAVING sum(row_count) <> 0")
                        .formatted(name, groupColumns),
                formatTrigger("insert", "NEW TABLE AS new_rows", inserted),
                formatTrigger("delete", "OLD TABLE AS old_rows", deleted),
                formatTrigger(
                        "update", "OLD TABLE AS old_rows NEW TABLE AS new_rows", inserted + " UNION ALL " + deleted));
    }

    public List<String> getDropStatements(Dialect dialect) {
        String dropView = "DROP " + getObjectType(dialect) + " IF EXISTS " + name;
        return dialect == Dialect.TIDEMARK
                ? List.of(dropView)
                : List.of(
                        dropView,
                        "DROP TABLE IF EXISTS " + name + "_shards",
                        "DROP FUNCTION IF EXISTS %1$s_insert, %1$s_update, %1$s_delete CASCADE".formatted(name));
    }

    /** The ORDER BY gives all writers one lock order. */
    private String formatTrigger(String event, String transitionTables, String diffQuery) {
        return """
                CREATE FUNCTION %1$s_%2$s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  INSERT INTO %1$s_shards AS target
                  SELECT %3$s, sum(diff), pg_backend_pid() %% 64 FROM (%4$s) diffs
                  GROUP BY %3$s HAVING sum(diff) <> 0 ORDER BY %3$s
                  ON CONFLICT (%3$s, shard) DO UPDATE SET row_count = target.row_count + excluded.row_count;
                  RETURN NULL;
                END $$;
                CREATE TRIGGER %1$s_%2$s AFTER %2$s ON %5$s REFERENCING %6$s
                FOR EACH STATEMENT EXECUTE FUNCTION %1$s_%2$s()""".formatted(name, event, groupColumns, diffQuery, table, transitionTables);
    }
}
