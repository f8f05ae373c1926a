package dev.tidemark.gateway;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.sort.ResultOrdering;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.cluster.SequenceClient;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.outcome.OutcomeStore;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.transaction.Transaction;
import dev.tidemark.gateway.transaction.TransactionOptions;
import dev.tidemark.gateway.transaction.WriteOptions;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator without tables. A statement's first parameter or literal is its <em>key</em>. One with {@link #FAILING_KEY}
 * fails with 22012, and one with {@link #BLOCKING_KEY} waits; any other write affects one row and returns its key twice. A query
 * returns the rows from 1 to its key. The key of a COPY is its row count.
 */
final class FakeCoordinator implements Coordinator, OutcomeStore {
    static final long FAILING_KEY = 998;
    static final long BLOCKING_KEY = 999;
    static final long FIRST_TIMESTAMP = 101;
    private static final int BATCH_ROWS = 100;
    private static final CommitReport.Statistics STATISTICS = new CommitReport.Statistics(2, 30, 4, 5, 0, 0);

    private static final DataSource NO_TABLES = Reflection.newProxy(DataSource.class, (_, method, _) -> {
        throw new IllegalStateException("a query without tables called " + method.getName());
    });

    /** Each committed transaction as its request id, if any, and its keys. */
    final List<String> commits = new CopyOnWriteArrayList<>();

    final List<TransactionId> resolvedIds = new CopyOnWriteArrayList<>();
    final AtomicInteger roundCount = new AtomicInteger();
    final AtomicInteger bufferCount = new AtomicInteger();
    final QueryResources resources = QueryResources.createStandalone();
    final AtomicInteger openCount = new AtomicInteger();
    final AtomicInteger blockedCount = new AtomicInteger();
    final AtomicLong producedRowCount = new AtomicLong();
    final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    volatile boolean ready = true;
    volatile Topology topology = Topology.UNINITIALIZED;
    volatile long catalogDelayMillis;

    /** The failure of the next commit, after its statements have been evaluated. */
    volatile @Nullable SqlState commitFailure;

    /** What {@link #getCatalog} returns until the next refresh or read. */
    volatile Catalog cachedCatalog = Catalog.INITIAL;

    private volatile Catalog catalog = Catalog.INITIAL;
    private final AtomicLong clock = new AtomicLong(FIRST_TIMESTAMP - 1);
    private final Map<String, Long> requestTimestamps = new ConcurrentHashMap<>();

    @Override
    public QueryResources getResources() {
        return resources;
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public Catalog getCatalog() {
        return cachedCatalog;
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public Catalog getLeasedCatalog(Cancellation cancellation) {
        return getCatalog();
    }

    @Override
    public void awaitCatalogLeases() {
        cachedCatalog = catalog;
    }

    @Override
    public Catalog refreshCatalog(Cancellation cancellation) {
        if (catalogDelayMillis > 0) {
            cancellation.await(new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, catalogDelayMillis, TimeUnit.MILLISECONDS));
        }
        cachedCatalog = catalog;
        return catalog;
    }

    @Override
    public long readLatestTimestamp(Cancellation cancellation) {
        return clock.get();
    }

    @Override
    public void checkNotLost(long timestamp) {}

    @Override
    public Transaction beginTransaction(TransactionOptions options) {
        return new FakeTransaction(options);
    }

    @Override
    public synchronized @Nullable CommitReport changeCatalog(
            CatalogChange planned, Cancellation cancellation, Consumer<ClusterExecution> observer) {
        Catalog newCatalog = planned.catalog();
        if (newCatalog.version() != catalog.version() + 1) {
            return null;
        }
        catalog = newCatalog;
        cachedCatalog = newCatalog;
        return new CommitReport(List.of(), List.of(clock.get()), null, 0, STATISTICS);
    }

    @Override
    public SequenceClient getSequences() {
        throw new UnsupportedOperationException("the fake coordinator has no sequences");
    }

    @Override
    public AdvisoryLockClient getAdvisoryLocks() {
        throw new UnsupportedOperationException("the fake has no sequencer");
    }

    @Override
    public OutcomeStore getOutcomes() {
        return this;
    }

    @Override
    public LookUp lookUpPipeline(TransactionId.Request id, Cancellation cancellation) {
        Long timestamp = requestTimestamps.get(id.text());
        return new LookUp(
                timestamp == null ? List.of() : List.of(new Outcome(id, timestamp, true, List.of(), 0, null)), true, 1);
    }

    @Override
    public LookUp lookUpSession(String sessionId, boolean fence, Cancellation cancellation) {
        return new LookUp(List.of(), true, 1);
    }

    @Override
    public void resolveAttempts(List<TransactionId> ids, Cancellation cancellation) {
        resolvedIds.addAll(ids);
    }

    @Override
    public @Nullable Outcome findCommitted(TransactionId.Request id, Cancellation cancellation) {
        return null;
    }

    @Override
    public long purgeOutcomes(long timestamp, Cancellation cancellation) {
        return timestamp;
    }

    @Override
    public boolean acceptPermanentIds(Cancellation cancellation) {
        return false;
    }

    @Override
    public OutcomeHorizon getHorizon() {
        return OutcomeHorizon.INITIAL;
    }

    @Override
    public long getKnownTimestamp() {
        return clock.get();
    }

    @Override
    public ClusterSource openSource(Cancellation cancellation) {
        throw SqlException.createUnsupported("reading the fake's tables");
    }

    @Override
    public HistoryHold holdHistory(long timestamp) {
        throw SqlException.createUnsupported("holding the fake's history");
    }

    @Override
    public List<SequencerProtocol.ContendedKey> listContendedKeys(Cancellation cancellation) {
        return List.of();
    }

    private UpdateCursor generateRows(long rowCount, int width) {
        openCount.incrementAndGet();
        return new UpdateCursor() {
            private long nextValue = 1;

            @Override
            public @Nullable List<Update> next() {
                List<Update> batch = LongStream.rangeClosed(nextValue, Math.min(rowCount, nextValue + BATCH_ROWS - 1))
                        .mapToObj(value -> new Update(
                                Row.of(Collections.nCopies(width, value).toArray()), 1))
                        .toList();
                nextValue += batch.size();
                producedRowCount.addAndGet(batch.size());
                return batch.isEmpty() ? null : batch;
            }

            @Override
            public void close() {
                openCount.decrementAndGet();
            }
        };
    }

    /** An evaluated statement, and the transaction that it ends. */
    private record Evaluated(
            long key, StatementResult result, @Nullable TransactionId id) {}

    private final class FakeTransaction implements Transaction {
        private final TransactionOptions options;
        private final List<Evaluated> evaluated = new ArrayList<>();
        private long readTimestamp;

        FakeTransaction(TransactionOptions options) {
            this.options = options;
            openCount.incrementAndGet();
        }

        @Override
        public UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
            ExecutablePlan plan = statement.planner().apply(refreshCatalog(cancellation));
            if (!plan.readsTables()) {
                return querySystemRelations(plan, statement, cancellation);
            }
            readTimestamp = Objects.requireNonNullElse(
                    options.asOfTimestamp(), readTimestamp == 0 ? clock.get() : readTimestamp);
            return evaluateStatement(statement, null, cancellation).result().rows();
        }

        @Override
        public void setCatalogBuilder(UnaryOperator<Catalog> builder) {
            throw SqlException.createUnsupported("DDL in a transaction of the fake coordinator");
        }

        @Override
        public @Nullable Catalog findSnapshotCatalog() {
            return null;
        }

        @Override
        public void validatePlans() {
            throw new IllegalStateException("no plan depends on the catalog of a snapshot");
        }

        private UpdateCursor querySystemRelations(ExecutablePlan plan, Statement statement, Cancellation cancellation) {
            Environment environment = new QueryEnvironment(
                    NO_TABLES,
                    statement.context(),
                    cancellation,
                    (name, arguments) ->
                            options.systemRelations().readRelation(name, arguments, () -> refreshCatalog(cancellation)),
                    _ -> 0);
            try (Dataflow dataflow = plan.getDataflow().start(environment, DataflowPlan.Mode.ONE_SHOT)) {
                List<Update> rows = new ArrayList<>();
                ResultOrdering.sortAndProject(
                                dataflow.hydrate(0), (StatementPlan.Query) plan.getPlan(), environment.getLimits())
                        .drain(rows::add);
                return UpdateCursor.of(rows);
            }
        }

        @Override
        public StatementResult bufferWrite(Statement statement, WriteOptions writeOptions, Cancellation cancellation) {
            bufferCount.incrementAndGet();
            evaluated.add(evaluateStatement(statement, null, cancellation));
            return evaluated.getLast().result();
        }

        @Override
        public CommitReport commit(
                List<PendingTransaction> transactions,
                List<OutcomeSignature.UndoneWrite> unorderedWrites,
                Cancellation cancellation) {
            roundCount.incrementAndGet();
            int committedCount = 0;
            SqlError error = null;
            try {
                for (PendingTransaction transaction : transactions) {
                    transaction
                            .statements()
                            .forEach(statement -> evaluated.add(evaluateStatement(statement, null, cancellation)));
                    endTransaction(transaction.id());
                    committedCount = transaction.isCommitPoint() ? evaluated.size() : committedCount;
                }
            } catch (SqlException e) {
                error = e.getError();
            }
            SqlState failure = commitFailure;
            if (failure != null) {
                commitFailure = null;
                error = SqlError.of(failure, "the commit failed");
                committedCount = 0;
            }
            List<Long> timestamps = recordCommits(evaluated.subList(0, committedCount));
            long errorTimestamp = error != null && error.state() == SqlState.DIVISION_BY_ZERO ? clock.get() : 0;
            return new CommitReport(
                    Lists.transform(evaluated, Evaluated::result), timestamps, error, errorTimestamp, STATISTICS);
        }

        private List<Long> recordCommits(List<Evaluated> committed) {
            List<Long> timestamps = new ArrayList<>();
            List<Long> keys = new ArrayList<>();
            for (Evaluated statement : committed) {
                keys.add(statement.key());
                if (statement.id() != null) {
                    timestamps.add(clock.incrementAndGet());
                    String name = statement.id() instanceof TransactionId.Request(String text) ? text : "";
                    requestTimestamps.put(name, timestamps.getLast());
                    commits.add(name + keys);
                    keys.clear();
                }
            }
            return timestamps;
        }

        private Evaluated evaluateStatement(
                Statement statement, @Nullable TransactionId id, Cancellation cancellation) {
            ExecutablePlan plan = statement.planner().apply(catalog);
            long key = readKey(statement);
            if (key == FAILING_KEY) {
                throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
            }
            if (key == BLOCKING_KEY) {
                blockedCount.incrementAndGet();
                cancellation.await(unblocked);
            }
            StatementResult result = plan.getPlan() instanceof StatementPlan.Query query
                    ? new StatementResult(key, generateRows(key, query.outputWidth()))
                    : new StatementResult(
                            statement.input() == null ? 1 : key, UpdateCursor.of(List.of(new Update(Row.of(key), 2))));
            return new Evaluated(key, result, id);
        }

        private long readKey(Statement statement) {
            if (statement.input() != null) {
                AtomicLong rowCount = new AtomicLong();
                statement.input().drain(_ -> rowCount.incrementAndGet());
                return rowCount.get();
            }
            Row parameters = statement.context().parameters();
            return parameters.getWidth() > 0 && parameters.get(0) instanceof Long key ? key : 1;
        }

        @Override
        public void recordPlanningError(
                SqlError error, Function<Catalog, ?> planner, boolean mayRetain, Cancellation cancellation) {}

        @Override
        public Statement lockRows(Statement statement, WriteOptions options, Cancellation cancellation) {
            return statement;
        }

        @Override
        public void releaseLocks() {}

        private void endTransaction(TransactionId id) {
            Evaluated last = evaluated.removeLast();
            evaluated.add(new Evaluated(last.key(), last.result(), id));
        }

        @Override
        public void rollBackTo(int bufferedStatementCount) {
            evaluated.subList(bufferedStatementCount, evaluated.size()).clear();
        }

        @Override
        public Progress getProgress() {
            return new Progress(Progress.Phase.CATCHING_UP, STATISTICS);
        }

        @Override
        public long getReadTimestamp() {
            return readTimestamp;
        }

        @Override
        public void close() {
            openCount.decrementAndGet();
        }
    }

    @Override
    public Map<ReadSpec, Long> estimateRows(Collection<ReadSpec> reads, Cancellation cancellation) {
        return Maps.toMap(reads, _ -> 1L);
    }

    @Override
    public void discardEstimates() {}
}
