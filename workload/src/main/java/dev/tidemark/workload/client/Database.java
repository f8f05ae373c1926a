package dev.tidemark.workload.client;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;

/** Creates the sessions of a run and distributes them round-robin over the hosts. Thread-safe. */
public final class Database {
    /** Socket timeout for statements whose duration grows with the size of a table. */
    public static final Duration BULK_TIMEOUT = Duration.ofHours(1);

    private static final Duration SILENT_HOST_PERIOD = Duration.ofSeconds(10);

    private final ClusterUrl url;
    private final AtomicInteger nextHostIndex = new AtomicInteger();
    private final ClientCounters counters = new ClientCounters();
    private final HostTimeouts clientTimeouts;
    private final Dialect dialect;

    /** Connects once to determine the dialect. */
    public Database(ClusterUrl url) throws SQLException {
        this.url = url;
        clientTimeouts = new HostTimeouts(url.jdbcUrls().size(), SILENT_HOST_PERIOD);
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
        // The history checker directs these sessions at hosts with faults, so they avoid none.
        return createSession(
                socketTimeout,
                setupStatements,
                new HostTimeouts(url.jdbcUrls().size(), Duration.ZERO),
                KeepAliveSocketFactory.class);
    }

    private ClientSession createSession(
            Duration socketTimeout,
            List<String> setupStatements,
            HostTimeouts hostTimeouts,
            Class<? extends SocketFactory> socketFactory) {
        return new ClientSession(
                url,
                nextHostIndex.getAndIncrement(),
                socketTimeout,
                setupStatements,
                counters,
                hostTimeouts,
                socketFactory);
    }

    /** Creates a retrying client. In atomic mode each pipeline is one transaction, as it always is on PostgreSQL. */
    public RetryingClient openClient(Duration socketTimeout, boolean atomicMode) {
        return openClient(socketTimeout, atomicMode, KeepAliveSocketFactory.class);
    }

    /** Creates such a client with the sockets of {@code socketFactory}. */
    public RetryingClient openClient(
            Duration socketTimeout, boolean atomicMode, Class<? extends SocketFactory> socketFactory) {
        List<String> setup = atomicMode && dialect == Dialect.TIDEMARK
                ? List.of("SET tidemark.pipeline_mode = 'atomic'")
                : List.of();
        return new RetryingClient(
                createSession(socketTimeout, setup, clientTimeouts, socketFactory), dialect, counters);
    }

    /** Creates a retrying client for loads, DDL and full scans. */
    public RetryingClient openBulkClient() {
        return openClient(BULK_TIMEOUT, false);
    }
}
