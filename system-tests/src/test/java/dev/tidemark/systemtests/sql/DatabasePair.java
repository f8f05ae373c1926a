package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** A session on a cluster and one on a new PostgreSQL database. Closing it drops the relations and types that it created. */
final class DatabasePair implements AutoCloseable {
    private final Connection tidemark;
    private final Connection postgres;

    /** With {@code usesSimpleQueries}, literals reach the cluster's literal normalization. */
    DatabasePair(TestCluster cluster, boolean usesSimpleQueries) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("preferQueryMode", usesSimpleQueries ? "simple" : "extended");
        tidemark = DriverManager.getConnection(cluster.getJdbcUrl(), properties);
        postgres = DriverManager.getConnection(PostgresServer.getShared().createDatabase(), properties);
        StatementOutcome.execute(postgres, "SET jit = off; SET synchronous_commit = off", false);
    }

    Connection getTidemark() {
        return tidemark;
    }

    /** Makes the cluster plan with random estimates, or with its own for a {@code seed} of 0. */
    void setEstimateSeed(int seed) {
        assertThat(StatementOutcome.execute(tidemark, "SET tidemark.estimate_seed = " + seed, false)
                        .message())
                .isNull();
    }

    Connection getPostgres() {
        return postgres;
    }

    @Override
    public void close() throws SQLException {
        try (tidemark;
                postgres;
                Statement statement = tidemark.createStatement()) {
            List<String> drops = new ArrayList<>();
            try (ResultSet relations = statement.executeQuery("""
                    SELECT 'DROP ' || CASE relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' WHEN 'S' THEN 'SEQUENCE' ELSE 'MATERIALIZED VIEW' END
                        || ' IF EXISTS ' || quote_ident(relname) || ' CASCADE'
                    FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'v', 'm', 'S') ORDER BY relkind = 'S'""")) {
                while (relations.next()) {
                    drops.add(relations.getString(1));
                }
            }
            try (ResultSet types = statement.executeQuery(
                    "SELECT 'DROP TYPE IF EXISTS ' || quote_ident(typname) || ' CASCADE' FROM pg_type WHERE typtype IN ('d', 'e')")) {
                while (types.next()) {
                    drops.add(types.getString(1));
                }
            }
            for (String drop : drops) {
                statement.execute(drop);
            }
        }
    }
}
