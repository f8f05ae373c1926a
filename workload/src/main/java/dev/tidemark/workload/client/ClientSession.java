package dev.tidemark.workload.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One connection, replaced by a connection to another host when it breaks. Confined to one thread at a time. */
public final class ClientSession implements AutoCloseable {
    private static final int FETCH_SIZE = 50_000;
    private static final int CONNECT_TIMEOUT_SECONDS = 3;
    private static final int LOGIN_TIMEOUT_SECONDS = 10;
    private static final int LOGIN_ROUND_TRIP_COUNT = 6;
    private static final int MAX_OPEN_STATEMENT_COUNT = 16;
    private static final int MAX_OPEN_TEXT_LENGTH = 256;

    private final ClusterUrl url;
    private final Duration socketTimeout;
    private final List<String> setupStatements;
    private final ClientCounters counters;
    private final HostTimeouts hostTimeouts;
    private final Class<? extends SocketFactory> socketFactory;
    private final List<String> notices = new ArrayList<>();

    /** The first short, parameterized statements of {@link #connection}, by text. Preparing and closing one costs a tenth of a read. */
    private final Map<String, PreparedStatement> openStatements = new HashMap<>();

    private final int initialHostIndex;
    private int hostIndex;
    private @Nullable Connection connection;
    private boolean isRequestOpen;

    /** Receives the rows of a streamed query. */
    public interface RowConsumer {
        void acceptRow(ResultSet row) throws SQLException;
    }

    ClientSession(
            ClusterUrl url,
            int hostIndex,
            Duration socketTimeout,
            List<String> setupStatements,
            ClientCounters counters,
            HostTimeouts hostTimeouts,
            Class<? extends SocketFactory> socketFactory) {
        this.url = url;
        this.initialHostIndex = hostIndex;
        this.hostIndex = hostIndex;
        this.socketTimeout = socketTimeout;
        this.setupStatements = setupStatements;
        this.counters = counters;
        this.hostTimeouts = hostTimeouts;
        this.socketFactory = socketFactory;
    }

    /** Returns the open connection, or tries each host once. A failure means that no statement was sent. */
    public Connection connectToAnyHost() throws SQLException {
        if (connection != null && connection.isClosed()) {
            failOver();
        }
        for (int attempt = 1; connection == null; attempt++) {
            hostIndex = hostTimeouts.avoidSilentHosts(hostIndex);
            try {
                connection = openConnection(hostIndex);
            } catch (SQLException e) {
                hostTimeouts.recordError(hostIndex++, e);
                if (attempt >= url.jdbcUrls().size()) {
                    throw e;
                }
            }
        }
        return connection;
    }

    /** Connects to one host, and waits up to {@code loginTimeout} for each of its responses. */
    public void connectToNextHost(Duration loginTimeout) throws SQLException {
        close();
        connection = openConnection(hostIndex, loginTimeout.toSeconds(), loginTimeout.toSeconds());
    }

    private Connection openConnection(int index) throws SQLException {
        return openConnection(
                index, CONNECT_TIMEOUT_SECONDS, Math.min(socketTimeout.toSeconds(), LOGIN_TIMEOUT_SECONDS));
    }

    private Connection openConnection(int index, long connectTimeoutSeconds, long loginTimeoutSeconds)
            throws SQLException {
        Properties properties = new Properties();
        if (Thread.currentThread().isVirtual()) {
            // With this, the driver logs in on a thread of its own. TLS and SCRAM would occupy a ClientLoop for
            // milliseconds.
            properties.setProperty(
                    "loginTimeout",
                    String.valueOf(connectTimeoutSeconds + LOGIN_ROUND_TRIP_COUNT * loginTimeoutSeconds));
        }
        properties.putAll(url.credentials());
        properties.setProperty("ApplicationName", "tidemark-workload");
        // Writes set their request ids outside BEGIN. PostgreSQL takes this for an application's setting.
        properties.setProperty("options", "-c tidemark.pooled=off");
        properties.setProperty("prepareThreshold", "2");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketFactory", socketFactory.getName());
        properties.setProperty("connectTimeout", String.valueOf(connectTimeoutSeconds));
        properties.setProperty("socketTimeout", String.valueOf(loginTimeoutSeconds));
        Connection opened = DriverManager.getConnection(
                url.jdbcUrls().get(index % url.jdbcUrls().size()), properties);
        try (Statement statement = opened.createStatement()) {
            for (String setupStatement : setupStatements) {
                statement.execute(setupStatement);
            }
            opened.setNetworkTimeout(Runnable::run, Math.toIntExact(socketTimeout.toMillis()));
            return opened;
        } catch (SQLException e) {
            opened.close();
            throw e;
        }
    }

    /** Sends all statements of {@code sql} with one Sync, and returns one result per statement. */
    public List<ClientResult> execute(Sql sql) throws SQLException {
        notices.clear();
        Connection current = connectToAnyHost();
        PreparedStatement statement = openStatements.get(sql.text());
        if (statement == null) {
            statement = current.prepareStatement(sql.text());
            if (sql.parameters().isEmpty()
                    || sql.text().length() > MAX_OPEN_TEXT_LENGTH
                    || openStatements.size() == MAX_OPEN_STATEMENT_COUNT) {
                try (PreparedStatement temporary = statement) {
                    return executeStatement(temporary, sql);
                }
            }
            openStatements.put(sql.text(), statement);
        }
        statement.clearParameters();
        return executeStatement(statement, sql);
    }

    private List<ClientResult> executeStatement(PreparedStatement statement, Sql sql) throws SQLException {
        bindParameters(statement, sql);
        try {
            boolean hasRows = statement.execute();
            hostTimeouts.recordResponse(hostIndex);
            return readResults(statement, hasRows);
        } catch (SQLException e) {
            hostTimeouts.recordError(hostIndex, e);
            throw e;
        } finally {
            for (SQLWarning notice = statement.getWarnings(); notice != null; notice = notice.getNextWarning()) {
                notices.add(String.valueOf(notice.getMessage()));
            }
        }
    }

    /** Records that the next statement sets a request id outside BEGIN, after which the server refuses writes without one. */
    public void markRequestOpen() {
        isRequestOpen = true;
    }

    /** Lets writes without a request id run. It takes a round trip only if a write with one has preceded. */
    public void endRequest() throws SQLException {
        if (isRequestOpen) {
            execute(Sql.of("RESET tidemark.request_id"));
            isRequestOpen = false;
        }
    }

    /** Binds the parameters of {@code sql} to a statement of any JDBC driver. */
    public static void bindParameters(PreparedStatement statement, Sql sql) throws SQLException {
        for (int index = 0; index < sql.parameters().size(); index++) {
            statement.setObject(index + 1, sql.parameters().get(index));
        }
    }

    private static List<ClientResult> readResults(Statement statement, boolean firstHasRows) throws SQLException {
        List<ClientResult> results = new ArrayList<>();
        for (boolean hasRows = firstHasRows;
                hasRows || statement.getLargeUpdateCount() >= 0;
                hasRows = statement.getMoreResults()) {
            results.add(
                    hasRows
                            ? ClientResult.readRows(statement.getResultSet())
                            : ClientResult.ofRowCount(statement.getLargeUpdateCount()));
        }
        return results;
    }

    /** Runs a query through a portal, so that its result need not fit in memory, and returns the row count. */
    public long streamRows(Sql query, RowConsumer consumer) throws SQLException {
        Connection current = connectToAnyHost();
        current.setAutoCommit(false);
        try (PreparedStatement statement = current.prepareStatement(query.text())) {
            bindParameters(statement, query);
            statement.setFetchSize(FETCH_SIZE);
            ResultSet resultSet = statement.executeQuery();
            long rowCount = 0;
            for (; resultSet.next(); rowCount++) {
                consumer.acceptRow(resultSet);
            }
            return rowCount;
        } finally {
            if (!current.isClosed()) {
                current.rollback();
                current.setAutoCommit(true);
            }
        }
    }

    /** Runs {@code COPY table FROM STDIN} with text-format {@code data}, and returns the row count. */
    public long copyIn(String table, byte[] data) throws SQLException {
        try {
            return connectToAnyHost()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table + " FROM STDIN", new ByteArrayInputStream(data));
        } catch (IOException e) {
            throw new SQLException("COPY into " + table + " was interrupted", "08006", e);
        }
    }

    /** Returns the notices and warnings of the last {@link #execute} call, whether or not it failed. */
    public List<String> getNotices() {
        return List.copyOf(notices);
    }

    /** Returns the latest value of a ParameterStatus on the current connection, or null if it has none. */
    public @Nullable String getParameterStatus(String name) {
        return connection instanceof PGConnection pgConnection ? pgConnection.getParameterStatus(name) : null;
    }

    /** Undoes earlier failovers, which would otherwise concentrate the sessions on the hosts that have not failed. */
    public void returnToInitialHost() {
        if (isOnOtherHost()) {
            close();
            hostIndex = initialHostIndex;
        }
    }

    /** As {@link #returnToInitialHost}, but few sessions at a time, and the connection stays unless that host accepts a new one. */
    public void tryReturnToInitialHost() {
        if (isOnOtherHost() && hostTimeouts.tryClaimReturn(initialHostIndex)) {
            try {
                Connection opened = openConnection(initialHostIndex);
                returnToInitialHost();
                connection = opened;
            } catch (SQLException e) {
                hostTimeouts.recordError(initialHostIndex, e);
            }
        }
    }

    private boolean isOnOtherHost() {
        return (hostIndex - initialHostIndex) % url.jdbcUrls().size() != 0;
    }

    /** Discards the connection; the next statement connects to another host, so that no single host gets all sessions. */
    public void failOver() {
        if (connection != null) {
            counters.reconnects.increment();
            int hostCount = url.jdbcUrls().size();
            hostIndex += 1 + initialHostIndex / hostCount % Math.max(1, hostCount - 1);
        }
        close();
    }

    @Override
    public void close() {
        openStatements.clear();
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException _) {
            // The socket is released even if the Terminate message cannot be sent.
        }
    }
}
