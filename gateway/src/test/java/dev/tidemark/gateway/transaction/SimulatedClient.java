package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.VersionRange;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.LockingSession;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.Planner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One session on its own real coordinator. It sends random transactions and records what it is told. */
final class SimulatedClient {
    static final WriteOptions ATOMIC = new WriteOptions(WriteOptions.Mode.ATOMIC, null, List.of(), false, false);

    private static final WriteOptions SPLIT =
            new WriteOptions(WriteOptions.Mode.SPLIT_BLOCK, null, List.of(), false, false);
    private static final Planner PLANNER = new Planner(List.of(), UnaryOperator.identity());
    private static final TransactionOptions OPTIONS =
            new TransactionOptions(null, null, 0, (_, _) -> List.of(), Runnable::run, null, null, _ -> List.of());

    /** The simulations without views have the same tables, so they share plans. */
    static final Map<String, ExecutablePlan> PLANS = new ConcurrentHashMap<>();

    private static final Map<String, List<LockingClauses.Plan>> LOCK_PLANS = new ConcurrentHashMap<>();

    private final String name;
    private final SimulatedPlatform platform;
    private final SplittableRandom random;
    private final ClusterCoordinator coordinator;
    private final SimulatedHistory history;
    private final SimulatedCluster cluster;
    private final Map<String, ExecutablePlan> plans;
    private final OperationSource source;
    private long transactionCount;
    private int sessionNumber;
    private Long lastQueryTimestamp;

    SimulatedClient(
            String name,
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            RequestLimits limits,
            SimulatedHistory history) {
        this(
                name,
                platform,
                cluster,
                new SimulatedGateway(platform, cluster, limits, PLANS),
                history,
                OperationSource.TABLES);
    }

    SimulatedClient(
            String name,
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            SimulatedGateway gateway,
            SimulatedHistory history,
            OperationSource source) {
        this.source = source;
        this.name = name;
        this.platform = platform;
        this.history = history;
        this.cluster = cluster;
        random = platform.getRandom();
        coordinator = gateway.createCoordinator();
        plans = gateway.getPlans();
    }

    void executeDdl(String sql) {
        Action action = PLANNER.plan(
                        StatementParser.parse(sql).getFirst(),
                        coordinator.refreshCatalog(new Cancellation()),
                        List.of())
                .action();
        for (DdlStep step : ((Action.Ddl) action).plan().steps()) {
            CommitReport report = null;
            while (report == null) {
                Catalog newCatalog = step.apply(coordinator.refreshCatalog(new Cancellation()), StatementContext.EMPTY)
                        .catalog();
                report = coordinator.changeCatalog(
                        newCatalog,
                        List.of(),
                        new TransactionId.Session(name, ++transactionCount),
                        0,
                        new Cancellation());
            }
            history.recordCommit(report.timestamps().getFirst(), List.of(), List.of());
        }
    }

    /** Raises the cluster to the highest version that this release supports. */
    void raiseVersion() {
        Catalog raised = coordinator
                .refreshCatalog(new Cancellation())
                .withNextVersion()
                .withClusterVersion(VersionRange.SUPPORTED.max());
        CommitReport report = coordinator.changeCatalog(
                raised, List.of(), new TransactionId.Session(name, ++transactionCount), 0, new Cancellation());
        history.recordCommit(report.timestamps().getFirst(), List.of(), List.of());
    }

    void connect() {
        coordinator.refreshCatalog(new Cancellation());
    }

    /** Commits {@code sql}, a write without parameters, under a new request id. */
    CommitReport executeWrite(String sql) {
        return executeWrite(sql, createId(true));
    }

    CommitReport executeWrite(String sql, TransactionId id) {
        try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
            return PipelineStep.commitSteps(
                    transaction, List.of(new PipelineStep(createStatement(sql), id, true)), id, new Cancellation());
        }
    }

    /** Commits {@code statements} as one transaction, or if {@code isSplit} as one each. */
    CommitReport executeWrites(List<String> statements, boolean isSplit) {
        List<PipelineStep> steps = statements.stream()
                .map(sql -> new PipelineStep(createStatement(sql), isSplit ? createId(false) : null, isSplit))
                .toList();
        try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
            return PipelineStep.commitSteps(transaction, steps, createId(false), new Cancellation());
        }
    }

    /** Commits {@code sql}, a write without parameters, under the advisory locks of {@code session}. */
    CommitReport executeUnderLocks(String sql, LockingSession session) {
        TransactionId id = createId(true);
        try (Transaction transaction = coordinator.beginTransaction(new TransactionOptions(
                null, null, 0, (_, _) -> List.of(), Runnable::run, session, null, _ -> List.of()))) {
            return PipelineStep.commitSteps(
                    transaction, List.of(new PipelineStep(createStatement(sql), id, true)), id, new Cancellation());
        }
    }

    AdvisoryLockClient getAdvisoryLocks() {
        return coordinator.getAdvisoryLocks();
    }

    /** Returns an open transaction that holds the blind write {@code sql}. */
    Transaction bufferWrite(String sql) {
        Transaction transaction = coordinator.beginTransaction(OPTIONS);
        transaction
                .bufferWrite(createStatement(sql), SPLIT, new Cancellation())
                .rows()
                .close();
        return transaction;
    }

    /** Returns an open transaction in atomic mode that has answered {@code statements}. */
    Transaction runInteractively(String... statements) {
        Transaction transaction = coordinator.beginTransaction(OPTIONS);
        for (String sql : statements) {
            collectRows(
                    sql.startsWith("SELECT")
                            ? transaction.executeQuery(createStatement(sql), new Cancellation())
                            : transaction
                                    .bufferWrite(createStatement(sql), ATOMIC, new Cancellation())
                                    .rows());
        }
        return transaction;
    }

    CommitReport commitInteractively(Transaction transaction) {
        try (transaction) {
            return PipelineStep.commitSteps(transaction, List.of(), createId(false), new Cancellation());
        }
    }

    void closeCoordinator() {
        coordinator.close();
    }

    /** Runs one random transaction, and returns the error that ended it without a data-dependent cause, if any. */
    SqlError runTransaction(boolean mayCancel) {
        Cancellation cancellation = new Cancellation();
        if (mayCancel && platform.drawChance(0.1)) {
            platform.schedule(
                    random.nextLong(10_000_000),
                    () -> cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "cancelled")));
        }
        long startTimestamp = history.getLatestTimestamp();
        boolean isExplicit = platform.drawChance(0.15);
        List<Operation> operations = new ArrayList<>();
        try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
            if (isExplicit && !runInteractiveStatements(transaction, operations, cancellation)) {
                return null;
            }
            List<PipelineStep> steps = isExplicit ? List.of() : drawSteps(operations, mayCancel);
            return commit(transaction, operations, steps, startTimestamp, cancellation);
        } catch (SqlException e) {
            assertThat(e.getState()).as(e.getMessage()).isIn(SqlState.QUERY_CANCELED, SqlState.SERIALIZATION_FAILURE);
            return e.getError();
        }
    }

    /** Runs {@code query} by itself, sometimes AS OF the previous one, and returns null, as a transaction does that ends without an error. */
    SqlError runQuery(Operation query) {
        return runQuery(query, platform.drawChance(0.2) ? lastQueryTimestamp : null);
    }

    SqlError runQuery(Operation query, Long asOfTimestamp) {
        long startTimestamp = asOfTimestamp == null ? history.getLatestTimestamp() : asOfTimestamp;
        TransactionOptions options = new TransactionOptions(asOfTimestamp, null, 0, OPTIONS.systemRelations());
        try (ClusterExecution transaction = coordinator.beginDirectExecution(options)) {
            List<Row> rows = collectRows(transaction.executeQuery(createStatement(query), new Cancellation()));
            lastQueryTimestamp = transaction.getReadTimestamp();
            assertThat(lastQueryTimestamp).isGreaterThanOrEqualTo(startTimestamp);
            history.recordRead(lastQueryTimestamp, List.of(query), List.of(rows));
            return null;
        }
    }

    /** Runs {@code write} by itself, and returns the error that ended it without a data-dependent cause, if any. */
    SqlError runWrite(Operation write) {
        try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
            List<PipelineStep> steps = List.of(new PipelineStep(createStatement(write), createId(false), true));
            return commit(transaction, List.of(write), steps, history.getLatestTimestamp(), new Cancellation());
        }
    }

    /** Runs one random BEGIN ... COMMIT in atomic mode, and returns the error that ended it, if any. */
    SqlError runInteractiveTransaction() {
        Cancellation cancellation = new Cancellation();
        long startTimestamp = history.getLatestTimestamp();
        try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
            InteractiveTransaction statements =
                    new InteractiveTransaction(platform, cluster, transaction, this::createStatement);
            if (statements.runStatements(source, cancellation) instanceof SqlError lockError) {
                return lockError;
            }
            long readTimestamp = transaction.getReadTimestamp();
            assertThat(readTimestamp).isGreaterThanOrEqualTo(startTimestamp);
            List<Operation> operations = List.of(statements.toOperation());
            history.recordRead(readTimestamp, operations, null);
            if (!statements.hasAttemptedWrite()) {
                return null;
            }
            SqlError error = commit(
                    transaction,
                    operations,
                    List.of(),
                    history.getLatestTimestamp(),
                    cancellation,
                    statements.isReadOnly());
            if (error == null) {
                history.recordLocks(statements.getLockTimestamps(), history.getLastCommitTimestamp());
            }
            if (ReceivedResult.CONFLICT.equals(error) && !statements.hasFailure()) {
                history.recordAbort(readTimestamp, coordinator.readLatestTimestamp(cancellation), statements);
            }
            return error;
        }
    }

    /**
     * Runs queries and blind writes one by one, and returns whether any write remains to commit. The queries become
     * operations whose results must still hold at the commit.
     */
    private boolean runInteractiveStatements(
            Transaction transaction, List<Operation> operations, Cancellation cancellation) {
        long startTimestamp = history.getLatestTimestamp();
        int writeCount = 0;
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            if (random.nextBoolean()) {
                Operation query = source.drawQuery(random);
                List<Row> rows = collectRows(transaction.executeQuery(createStatement(query), cancellation));
                assertThat(transaction.getReadTimestamp()).isGreaterThanOrEqualTo(startTimestamp);
                operations.add(createValidation(query, rows));
                if (writeCount == 0) {
                    history.recordRead(transaction.getReadTimestamp(), List.of(query), List.of(rows));
                }
                continue;
            }
            Operation write = LedgerModel.drawBlindWrite(random);
            try {
                transaction
                        .bufferWrite(createStatement(write), SPLIT, cancellation)
                        .rows()
                        .close();
            } catch (SqlException e) {
                if (e.getState() != SqlState.UNIQUE_VIOLATION) {
                    throw e;
                }
                continue;
            }
            if (platform.drawChance(0.2)) {
                transaction.rollBackTo(writeCount);
            } else {
                operations.add(write);
                writeCount++;
            }
        }
        return writeCount > 0;
    }

    private static Operation createValidation(Operation query, List<Row> rows) {
        return new Operation(query.sql(), query.parameters(), false, model -> {
            assertThat(query.action().apply(model))
                    .as("validated read %s", query)
                    .containsExactlyInAnyOrderElementsOf(rows);
            return rows;
        });
    }

    /** Draws one statement, an atomic batch, or a pipeline in which each read-dependent write is a commit point. */
    private List<PipelineStep> drawSteps(List<Operation> operations, boolean needsRequestIds) {
        int count = random.nextBoolean() ? 1 : random.nextInt(2, 7);
        boolean isAtomic = random.nextBoolean();
        boolean isInPlace = count > 1 && platform.drawChance(0.3);
        for (int index = 0; index < count; index++) {
            boolean isQuery = isAtomic && platform.drawChance(0.1);
            operations.add(
                    isQuery
                            ? source.drawQuery(random)
                            : platform.drawChance(0.25)
                                    ? LedgerModel.drawBlindWrite(random)
                                    : isInPlace
                                            ? LedgerModel.drawInPlaceWrite(random)
                                            : source.drawReadDependentWrite(random));
        }
        List<PipelineStep> steps = new ArrayList<>();
        // As in a pipeline with a request id. Some start near the end of a block of ids that can share an outcome row.
        String pipelineId = platform.drawChance(0.3) ? createRequestText(++transactionCount) : null;
        int number = platform.drawChance(0.7) ? 1 : random.nextInt(62, 66);
        for (int index = 0; index < count; index++) {
            boolean isCommitPoint =
                    index == count - 1 || (!isAtomic && !operations.get(index).isBlind());
            boolean endsTransaction =
                    isCommitPoint || (!isAtomic && !operations.get(index + 1).isBlind());
            steps.add(new PipelineStep(
                    createStatement(operations.get(index)),
                    !endsTransaction
                            ? null
                            : pipelineId != null
                                    ? TransactionId.Request.createNumbered(pipelineId, number++)
                                    : createId(needsRequestIds && random.nextBoolean()),
                    isCommitPoint));
        }
        return steps;
    }

    private SqlError commit(
            Transaction transaction,
            List<Operation> operations,
            List<PipelineStep> steps,
            long startTimestamp,
            Cancellation cancellation) {
        return commit(transaction, operations, steps, startTimestamp, cancellation, false);
    }

    /** With {@code isReadOnly}, the commit may succeed without a timestamp. The caller has then recorded the reads at the snapshot. */
    private SqlError commit(
            Transaction transaction,
            List<Operation> operations,
            List<PipelineStep> steps,
            long startTimestamp,
            Cancellation cancellation,
            boolean isReadOnly) {
        TransactionId lastId =
                steps.isEmpty() ? createId(false) : steps.getLast().transactionId();
        CommitReport report;
        try {
            report = PipelineStep.commitSteps(transaction, steps, lastId, cancellation);
        } catch (SqlException e) {
            report = CommitReport.createFailed(e.getError(), List.of());
        }
        if (isReadOnly && report.equals(CommitReport.EMPTY)) {
            return null;
        }
        List<List<Row>> results =
                report.results().stream().map(SimulatedClient::collectRows).toList();
        SqlError error = report.error();
        boolean isUnknown = error != null && error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
        int startIndex = 0;
        int transactionIndex = 0;
        for (int index = 0; index < operations.size(); index++) {
            TransactionId id = index == operations.size() - 1
                    ? lastId
                    : steps.isEmpty() ? null : steps.get(index).transactionId();
            if (id == null) {
                continue;
            }
            boolean isAcknowledged = transactionIndex < report.timestamps().size();
            Long timestamp = isAcknowledged
                    ? report.timestamps().get(transactionIndex++)
                    : isUnknown ? findCommitTimestamp(id) : null;
            if (timestamp == null) {
                break;
            }
            assertThat(timestamp).as("commit timestamp").isGreaterThan(startTimestamp);
            history.recordCommit(
                    timestamp,
                    operations.subList(startIndex, index + 1),
                    isAcknowledged && !steps.isEmpty() ? results.subList(startIndex, index + 1) : null);
            startIndex = index + 1;
        }
        if (startIndex > 0 && !steps.isEmpty()) {
            assertThat(steps.get(startIndex - 1).commitPoint())
                    .as("the committed statements end at a commit point")
                    .isTrue();
        }
        if (error == null) {
            assertThat(startIndex).as("committed statements").isEqualTo(operations.size());
            resubmitIfNamed(steps, report, results);
        } else if (report.errorTimestamp() > 0 && error.state() != SqlState.SERIALIZATION_FAILURE) {
            assertThat(report.errorTimestamp()).as("error timestamp").isGreaterThanOrEqualTo(startTimestamp);
            history.recordFailure(
                    report.errorTimestamp(),
                    steps.isEmpty()
                            ? operations.stream().filter(Operation::isBlind).toList()
                            : operations.subList(startIndex, results.size() + 1),
                    error.state());
            return null;
        } else {
            assertThat(error.state())
                    .as(error.message())
                    .isIn(
                            SqlState.QUERY_CANCELED,
                            SqlState.SERIALIZATION_FAILURE,
                            SqlState.STATEMENT_COMPLETION_UNKNOWN);
        }
        return error;
    }

    private void resubmitIfNamed(List<PipelineStep> steps, CommitReport first, List<List<Row>> firstResults) {
        if (steps.size() == 1
                && steps.getFirst().transactionId() instanceof TransactionId.Request id
                && first.statistics().stagedChunkCount() == 0) {
            try (Transaction transaction = coordinator.beginTransaction(OPTIONS)) {
                CommitReport second = PipelineStep.commitSteps(transaction, steps, id, new Cancellation());
                SqlError error = second.error() != null
                        ? second.error()
                        : second.results().getFirst().unavailableError();
                if (error == null) {
                    assertThat(second.timestamps()).isEqualTo(first.timestamps());
                    assertThat(collectRows(second.results().getFirst()))
                            .containsExactlyInAnyOrderElementsOf(firstResults.getFirst());
                } else {
                    assertThat(error.message())
                            .contains("is already committed at timestamp "
                                    + first.timestamps().getFirst());
                }
            }
        }
    }

    /** Looks up an outcome. Fencing a session ends it, so this client continues under a new session id. */
    private Long findCommitTimestamp(TransactionId id) {
        Stream<Outcome> outcomes = switch (id) {
            case TransactionId.Request request ->
                coordinator.getOutcomes().lookUpPipeline(request, new Cancellation()).committed().stream();
            case TransactionId.Session session ->
                coordinator
                        .getOutcomes()
                        .lookUpSession(session.sessionId(), true, new Cancellation())
                        .committed()
                        .stream();
        };
        sessionNumber++;
        return outcomes.filter(outcome -> outcome.id().equals(id) && outcome.committed())
                .map(Outcome::timestamp)
                .findAny()
                .orElse(null);
    }

    /** Half of the ids are timed, by a clock that is sometimes ahead of the log. */
    private String createRequestText(long number) {
        long millis = cluster.getState().lastTimestamp() / 1_000 + (number % 16 == 0 ? 300 : 0);
        return (number % 2 == 0 ? "timed:" + millis + ":" : "") + name + "-" + number;
    }

    TransactionId createId(boolean isRequestId) {
        transactionCount++;
        return isRequestId
                ? new TransactionId.Request(createRequestText(transactionCount))
                : new TransactionId.Session(SessionIds.createId(name + "/" + sessionNumber, 1), transactionCount);
    }

    Transaction beginTransaction() {
        return coordinator.beginTransaction(OPTIONS);
    }

    private Statement createStatement(String sql) {
        return createStatement(new Operation(sql, List.of(), false, _ -> List.of()));
    }

    Statement createStatement(Operation operation) {
        StatementContext context =
                new StatementContext(Row.of(operation.parameters().toArray()), 0, random.nextLong(), Map.of());
        Statement statement = new Statement(
                catalog -> plans.computeIfAbsent(operation.sql(), _ -> {
                    Action action = planOperation(operation, catalog).action();
                    return ExecutablePlan.compile(
                            action instanceof Action.Write write ? write.plan() : ((Action.Query) action).plan(),
                            catalog);
                }),
                Map::of,
                context,
                null,
                false,
                () -> Objects.hash(operation.sql(), operation.parameters()));
        if (!operation.sql().contains(" FOR ")) {
            return statement;
        }
        Catalog catalog = coordinator.getCatalog();
        List<LockingClauses.Plan> lockPlans = LOCK_PLANS.computeIfAbsent(
                operation.sql(),
                _ -> planOperation(operation, catalog).locks().stream()
                        .map(lock -> LockingClauses.Plan.compile(lock, catalog))
                        .toList());
        return LockingClauses.addTo(
                statement, lockPlans.stream().map(LockingClauses.Plan::lock).toList(), _ -> lockPlans, 0);
    }

    private static PlannedStatement planOperation(Operation operation, Catalog catalog) {
        return PLANNER.plan(
                StatementParser.parse(operation.sql()).getFirst(),
                catalog,
                Collections.nCopies(operation.parameters().size(), SqlType.INT8));
    }

    /** Returns the rows of {@code result}, or a row that no replay yields if they disagree with its row count. */
    private static List<Row> collectRows(StatementResult result) {
        List<Row> rows = collectRows(result.rows());
        return rows.size() == result.rowCount()
                ? rows
                : List.of(Row.of("row count " + result.rowCount() + " with rows " + rows));
    }

    static List<Row> collectRows(UpdateCursor cursor) {
        List<Row> rows = new ArrayList<>();
        cursor.drain(update -> rows.addAll(Collections.nCopies((int) update.diff(), update.row())));
        return rows;
    }
}
