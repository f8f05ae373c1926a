package dev.tidemark.workload.client;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Applies each write at most once. A write is sent again only after a retryable error, or after a look-up has reported
 * it as not committed, and a partly committed pipeline resumes at its first uncommitted transaction. Confined to one
 * thread at a time.
 */
public final class RetryingClient implements AutoCloseable {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(120);

    private final ClientSession session;
    private final Dialect dialect;
    private final ClientCounters counters;
    private final RequestIds requestIds = new RequestIds();

    /** A call that can be repeated without changing its effect. */
    public interface IdempotentCall<T> {
        T call(ClientSession session) throws SQLException;
    }

    private interface WriteAttempt {
        List<ClientResult> send(String requestId, int firstTransactionIndex) throws SQLException;
    }

    public RetryingClient(ClientSession session, Dialect dialect, ClientCounters counters) {
        this.session = session;
        this.dialect = dialect;
        this.counters = counters;
    }

    /** Repeats {@code call} until it succeeds, fails permanently or the retry timeout elapses. */
    public <T> T callWithRetries(IdempotentCall<T> call) throws SQLException {
        Backoff backoff = new Backoff(RETRY_TIMEOUT);
        while (true) {
            try {
                return call.call(session);
            } catch (SQLException e) {
                ErrorClass errorClass = ErrorClass.classifyError(e);
                if (errorClass == ErrorClass.RETRYABLE) {
                    counters.refusals.increment();
                }
                if (errorClass == ErrorClass.PERMANENT || !awaitRetry(backoff, e)) {
                    throw e;
                }
            }
        }
    }

    /** Runs a query. */
    public ClientResult read(Sql query) throws SQLException {
        return callWithRetries(current -> current.execute(query).getLast());
    }

    /** Sends the same text to either server. It retries only a single transaction that is known to have failed. */
    public List<ClientResult> sendWithoutRequestId(Sql request, boolean isOneTransaction) throws SQLException {
        return callWithRetries(current -> {
            current.endRequest();
            try {
                return current.execute(request);
            } catch (SQLException e) {
                throw isOneTransaction && ErrorClass.classifyError(e) != ErrorClass.UNKNOWN_OUTCOME
                        ? e
                        : new SQLException("cannot retry after " + ErrorClass.describeError(e), "XX000", e);
            }
        });
    }

    /** Connects now instead of on first use. */
    public void connectToAnyHost() throws SQLException {
        session.connectToAnyHost();
    }

    /** See {@link ClientSession#tryReturnToInitialHost}. It can take a connect timeout, so no request should wait for it. */
    public void tryReturnToInitialHost() {
        session.tryReturnToInitialHost();
    }

    /** Streams the rows of a query to an idempotent consumer; a retry starts again at the first row. */
    public void streamRows(Sql query, ClientSession.RowConsumer consumer) throws SQLException {
        callWithRetries(current -> current.streamRows(query, consumer));
    }

    /** Returns the set of the non-negative integers in the first column of a query. */
    public BitSet readIds(Sql query) throws SQLException {
        BitSet ids = new BitSet();
        streamRows(query, row -> ids.set(row.getInt(1)));
        return ids;
    }

    /** Runs DDL statements, each as its own transaction. */
    public void executeAll(List<String> statements) throws SQLException {
        for (String statement : statements) {
            callWithRetries(current -> {
                current.endRequest();
                return current.execute(Sql.of(statement));
            });
        }
    }

    /** Commits one transaction and returns the result of its last statement. */
    public ClientResult write(Sql transaction) throws SQLException {
        return writeTransactions(List.of(transaction), List.of(false)).getLastResult();
    }

    /**
     * Sends consecutive transactions as one split-mode pipeline.
     *
     * @param commitsWithNext for each transaction, whether it consists of blind writes that the next one commits
     */
    public WriteResult writeTransactions(List<Sql> transactions, List<Boolean> commitsWithNext) throws SQLException {
        return runWrite(transactions.size(), (requestId, firstIndex) -> {
            List<Sql> statements = new ArrayList<>();
            if (dialect == Dialect.TIDEMARK) {
                statements.add(RequestIds.createSetStatement(requestId));
            }
            for (int index = firstIndex; index < transactions.size(); index++) {
                statements.add(transactions.get(index));
                if (dialect == Dialect.POSTGRESQL && index < transactions.size() - 1 && !commitsWithNext.get(index)) {
                    statements.add(Sql.of("COMMIT"));
                }
            }
            List<ClientResult> results = session.execute(Sql.joinStatements(statements));
            return dialect == Dialect.TIDEMARK ? results.subList(1, results.size()) : results;
        });
    }

    /** Commits text-format {@code data} into {@code table} and returns the row count. */
    public long copyIn(String table, byte[] data) throws SQLException {
        return runWrite(1, (requestId, _) -> {
                    if (dialect == Dialect.TIDEMARK) {
                        session.execute(RequestIds.createSetStatementForCopy(requestId));
                    }
                    return List.of(ClientResult.ofRowCount(session.copyIn(table, data)));
                })
                .getLastResult()
                .rowCount();
    }

    private WriteResult runWrite(int transactionCount, WriteAttempt attempt) throws SQLException {
        Backoff backoff = new Backoff(RETRY_TIMEOUT);
        List<ClientResult> results = new ArrayList<>();
        while (true) {
            callWithRetries(ClientSession::connectToAnyHost);
            String requestId = requestIds.createId();
            if (dialect == Dialect.TIDEMARK) {
                session.markRequestOpen();
            }
            try {
                results.addAll(attempt.send(requestId, results.size()));
                return new WriteResult(transactionCount, results, null);
            } catch (SQLException e) {
                ErrorClass errorClass = ErrorClass.classifyError(e);
                if (errorClass == ErrorClass.PERMANENT) {
                    return new WriteResult(results.size(), results, e);
                }
                boolean unknown = errorClass == ErrorClass.UNKNOWN_OUTCOME;
                (unknown ? counters.unknownOutcomes : counters.refusals).increment();
                int pendingCount = transactionCount - results.size();
                if (unknown || pendingCount > 1) {
                    List<ClientResult> committed = lookUpCommittedPrefix(requestId, e);
                    counters.unknownCommitted.add(unknown && !committed.isEmpty() ? 1 : 0);
                    results.addAll(committed);
                }
                if (results.size() == transactionCount) {
                    return new WriteResult(transactionCount, results, null);
                }
                if (!awaitRetry(backoff, e)) {
                    return new WriteResult(results.size(), results, e);
                }
            }
        }
    }

    /** Returns the row counts of the committed transactions of a request. The look-up fences the others. */
    private List<ClientResult> lookUpCommittedPrefix(String requestId, SQLException cause) throws SQLException {
        if (dialect == Dialect.POSTGRESQL) {
            throw new SQLException(
                    "PostgreSQL has no outcome look-up to resolve " + ErrorClass.describeError(cause), "XX000", cause);
        }
        List<?> outcome = read(Sql.of(
                        "SELECT status, array_to_string(row_counts, ' ') FROM tidemark.outcome(?)", requestId))
                .rows()
                .getFirst();
        if ("unknown".equals(outcome.getFirst())) {
            throw new SQLException("the outcome of " + requestId + " is no longer retained", "TM003", cause);
        }
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(String.valueOf(outcome.getLast()))
                .map(rowCount -> ClientResult.ofRowCount(Long.parseLong(rowCount)))
                .toList();
    }

    private boolean awaitRetry(Backoff backoff, SQLException error) {
        if ("57P03".equals(error.getSQLState())) {
            session.failOver();
        }
        boolean retry = backoff.awaitNextAttempt();
        (retry ? counters.retries : counters.abandoned).increment();
        return retry;
    }

    @Override
    public void close() {
        session.close();
    }
}
