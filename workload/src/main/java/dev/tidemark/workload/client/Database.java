package dev.tidemark.workload.client;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the sessions of a run and distributes them round-robin over the hosts. Thread-safe. */
public final class Database {
    /** Socket timeout for statements whose duration grows with the size of a table. */
    public static final Duration BULK_TIMEOUT = Duration.ofHours(1);

    private final ClusterUrl url;
    private final AtomicInteger nextHostIndex = new AtomicInteger();
    private final ClientCounters counters = new ClientCounters();
    private final Dialect dialect;

    /** Connects once to determine the dialect. */
    public Database(ClusterUrl url) throws SQLException {
        this.url = url;
        try (ClientSession session = openSession(Duration.ofSeconds(10), List.of())) {
            session.connectToAnyHost();
            dialect = session.getParameterStatus("tidemark.session_id") == null ? Dialect.POSTGRESQL : Dialect.TIDEMARK;
        }
    }

    public ClusterUrl getUrl() {
        return url;
    }

    public Dialect getDialect() {
        return dialect;
    }

    public ClientCounters getCounters() {
        return counters;
    }

    /** Creates a session that connects on first use, and runs {@code setupStatements} on each new connection. */
    public ClientSession openSession(Duration socketTimeout, List<String> setupStatements) {
        return new ClientSession(url, nextHostIndex.getAndIncrement(), socketTimeout, setupStatements, counters);
    }

    /** Creates a retrying client. In atomic mode each pipeline is one transaction, as it always is on PostgreSQL. */
    public RetryingClient openClient(Duration socketTimeout, boolean atomicMode) {
        List<String> setup = atomicMode && dialect == Dialect.TIDEMARK
                ? List.of("SET tidemark.pipeline_mode = 'atomic'")
                : List.of();
        return new RetryingClient(openSession(socketTimeout, setup), dialect, counters);
    }

    /** Creates a retrying client for loads, DDL and full scans. */
    public RetryingClient openBulkClient() {
        return openClient(BULK_TIMEOUT, false);
    }
}
