package dev.tidemark.gateway.pipeline;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.CapacityPool;
import dev.tidemark.gateway.monitor.SessionActivity.Phase;
import dev.tidemark.gateway.outcome.OutcomeReplay;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CatalogDependencies;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.Resubmission;
import dev.tidemark.gateway.transaction.Transaction;
import dev.tidemark.gateway.transaction.WriteOptions;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Transaction} of a session that has answered statements before their commit. */
final class OpenTransaction extends AdmittedExecution {
    private static final int MAX_UNCOUNTED_TEXT_LENGTH = 8 << 10;
    private static final int MAX_PLANNING_ERROR_BYTES = 64 << 20;

    /** The most that a parse tree and a plan take for each character of their text. */
    private static final long BYTES_PER_CHARACTER = 50;

    private final Transaction transaction;
    private final SnapshotColumns columns;
    private int bufferedCount;
    private boolean hasAttemptedWrite;
    private boolean hasLockingRead;
    private boolean isUnanswered;
    private boolean mustRepeatCommit;
    private boolean isOfSession;
    private long planningErrorBytes;
    private long commitTimestamp;

    /** The version of the last shared catalog that has passed {@link #checkColumns}. */
    private long checkedCatalogVersion;

    private @Nullable SqlError fatalError;
    private @Nullable TransactionCatalog catalog;

    /** Present once it has noted a query of this transaction. */
    private @Nullable RequestQueries requestQueries;

    /** The id whose outcome a READ ONLY transaction has found to be none of its own. */
    private TransactionId.@Nullable Request unrelatedId;

    private @Nullable Outcome unrelatedOutcome;

    private OpenTransaction(SessionResources resources, Transaction transaction) {
        super(resources, transaction);
        this.transaction = transaction;
        columns = new SnapshotColumns(transaction::findSnapshotCatalog);
    }

    static OpenTransaction begin(SessionResources resources, @Nullable Long asOfTimestamp) {
        return new OpenTransaction(
                resources, resources.coordinator().beginTransaction(createOptions(resources, asOfTimestamp)));
    }

    /** Begins the transaction that the next statements of the session belong to. */
    static OpenTransaction beginForSession(SessionResources resources) {
        OpenTransaction transaction = begin(resources, null);
        transaction.isOfSession = true;
        resources.catalog().beginTransaction(transaction.columns);
        return transaction;
    }

    int getBufferedCount() {
        return bufferedCount;
    }

    /** Returns whether the transaction needs a commit timestamp in {@code mode}, because it has a write or something that counts as one. */
    boolean needsCommit(WriteOptions.Mode mode) {
        return bufferedCount > 0
                || isUnanswered
                || mustRepeatCommit
                || (hasLockingRead && mode != WriteOptions.Mode.SPLIT_PIPELINE)
                || (hasAttemptedWrite && mode == WriteOptions.Mode.ATOMIC);
    }

    /** Makes the commit compare a resubmission with its outcome even without a write, because its queries have read the past. */
    void requireRepeatedCommit() {
        mustRepeatCommit = true;
    }

    void markWriteAttempted() {
        hasAttemptedWrite = true;
    }

    /** Returns whether the transaction repeats a committed one, and could not return one of its results. */
    boolean isUnanswered() {
        return isUnanswered;
    }

    /** Makes all further writes and the commit fail with {@code error}, whatever is rolled back to a savepoint. */
    void fail(SqlError error) {
        fatalError = error;
    }

    private void throwIfFailed() {
        if (fatalError != null) {
            throw fatalError.toException();
        }
    }

    /** Counts a long {@code text} if the coordinator keeps its statement. */
    void recordPlanningError(SqlError error, Function<Catalog, ?> planner, String text, long parseTreeBytes) {
        long statementBytes = text.length() > MAX_UNCOUNTED_TEXT_LENGTH ? text.length() + parseTreeBytes : 0;
        boolean mayRetain = planningErrorBytes + statementBytes <= MAX_PLANNING_ERROR_BYTES;
        transaction.recordPlanningError(error, planner, mayRetain, getCancellation());
        if (mayRetain && transaction.retainsStatement(planner)) {
            planningErrorBytes += statementBytes;
            addRetainedBytes(statementBytes);
        }
    }

    /** Returns the current state, for a query that starts later, and after the commit if {@code mayOutliveCommit}. */
    BoundSnapshot bindSnapshot(boolean mayOutliveCommit) {
        ReadPosition position = new ReadPosition(
                bufferedCount, mayOutliveCommit ? transaction.retainSource(getCancellation()) : null, 0);
        retain();
        return new BoundSnapshot(this, position);
    }

    @Override
    StatementResult runQuery(Statement query) {
        checkColumns();
        Statement statement = lockRows(query, null);
        return runPlannedRead(statement, () -> super.runQuery(statement));
    }

    /** As {@link #runQuery(Statement)}. If the request id of {@code options} has committed, it returns the first result or an unavailable one. */
    StatementResult runQuery(Statement query, WriteOptions options) {
        if (options.requestId() == null || query.digest().callsSystemFunction()) {
            return runQuery(query);
        }
        boolean readsTables = readsTables(query);
        Statement statement = query;
        Resubmission resubmission = lookUpForQuery(options, readsTables);
        if (resubmission == null && query.locking() != null) {
            statement = lockRows(query, null);
            // The last holder of a lock may be another submission.
            resubmission = lookUpForQuery(options, readsTables);
        }
        if (resubmission != null) {
            return replayQuery(resubmission, query);
        }
        transaction.recordLiveResult(query.context().seed(), query.digest().hashSubmitter(), true);
        return runQuery(statement);
    }

    @Override
    UpdateCursor openRows(Statement query) {
        if (!(query.digest().findExecution() instanceof RequestQueries.Execution execution)) {
            return super.openRows(query);
        }
        int outputWidth = query.planner()
                .apply(resources.coordinator().getCatalog())
                .getPlan()
                .outputWidth();
        UpdateCursor rows = super.openRows(query);
        requestQueries = execution.request();
        return requestQueries.recordResult(
                execution.key(), transaction.getReadTimestamp(), query.digest().hashColumnNames(), outputWidth, rows);
    }

    private boolean readsTables(Statement query) {
        try {
            return query.planner().apply(resources.coordinator().getCatalog()).readsTables();
        } catch (SqlException _) {
            // Running the query reports the error.
            return false;
        }
    }

    StatementResult replayQuery(Resubmission resubmission, Statement query) {
        hasLockingRead |= query.locking() != null;
        boolean readsTables = readsTables(query);
        if (readsTables) {
            recordUnlistedResult(resubmission.getOutcome());
        }
        CapacityPool pool =
                readsTables ? selectQueryPool(query) : resources.admission().tableFreeQueries();
        return retainResult(resources
                .activity()
                .runQuery(() -> runAdmitted(Phase.READING, pool, () -> resubmission.replayQuery(query))));
    }

    /** Notes a query under an id with {@code outcome}. See {@link RequestQueries#recordUnlistedResult}. */
    private void recordUnlistedResult(@Nullable Outcome outcome) {
        if (outcome != null
                && !OutcomeReplay.listsQueries(outcome)
                && resources.settings().getRequestScope().findQueries() instanceof RequestQueries queries) {
            requestQueries = queries;
            queries.recordUnlistedResult(OutcomeErrors.createResultsUnavailable(
                    outcome, "an earlier query was in a transaction of its own, and may have returned other rows"));
        }
    }

    /** As {@link #lookUpResubmission}, but an id under which nothing has committed does not fail a statement that only reads. */
    @Nullable
    Resubmission lookUpForQuery(WriteOptions options, boolean needsSnapshot) {
        if (resources.settings().getValues().readOnly()
                && (findKnownResubmission() != null || !mayPrecedeCommit(options.requestId()))) {
            recordUnlistedResult(needsSnapshot ? unrelatedOutcome : null);
            return findKnownResubmission();
        }
        try {
            if (resources.mayUseRequestId()) {
                return lookUpResubmission(options, needsSnapshot);
            }
            // A later write may show that the outcome is this user's.
            recordUnlistedResult(needsSnapshot ? resources.findCommittedOutcome() : null);
            return null;
        } catch (SqlException e) {
            boolean followsCommit = resources.settings().hasCommittedRequest();
            if (e.getState() == SqlState.REQUEST_FENCED
                    || (followsCommit
                            && (e.getState() == SqlState.REQUEST_TOO_OLD
                                    || e.getState() == SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS))) {
                return null;
            }
            throw e;
        }
    }

    /** A READ ONLY transaction is not the one that has committed under {@code id}, but it may repeat one that the request ran before that. */
    private boolean mayPrecedeCommit(TransactionId.@Nullable Request id) {
        if (Objects.equals(id, unrelatedId)) {
            return false;
        }
        Outcome outcome = resources.findCommittedOutcome();
        if (outcome != null
                && outcome.signature() instanceof OutcomeSignature signature
                && signature.answeredQueries().stream().anyMatch(query -> query.readTimestamp() != 0)) {
            return true;
        }
        unrelatedId = id;
        unrelatedOutcome = outcome;
        return false;
    }

    /** See {@link Transaction#recordLiveResult}. */
    void recordUnrepeatableResult(long seed) {
        transaction.recordLiveResult(seed, resources.getSubmitter().computeHash(), false);
    }

    /** Throws 40001 if the next statement sees later columns than the snapshot has, and an earlier result has shown the difference. */
    private void checkColumns() {
        Catalog latest = resources.coordinator().getCatalog();
        if (latest.version() != checkedCatalogVersion && !resources.catalog().usesColumns(columns)) {
            if (columns.restoreColumns(latest).isPrivate()) {
                transaction.validateLatestPlans(getCancellation());
            }
            checkedCatalogVersion = latest.version();
        }
    }

    /**
     * Moves the snapshot forward if {@code planner} fails with {@code error} only because of DDL after it.
     *
     * @throws SqlException 40001 if the earlier results do not hold together with that error
     */
    void checkPlanningError(SqlError error, Function<Catalog, ?> planner) {
        Catalog latest = resources.coordinator().getCatalog();
        // A revocation takes effect at once, whatever the snapshot.
        if (transaction.findSnapshotCatalog() instanceof Catalog snapshot
                && snapshot.version() < latest.version()
                && !error.state().isRetryable()
                && error.state() != SqlState.INSUFFICIENT_PRIVILEGE
                && CatalogDependencies.hasSameError(error, planner, latest)
                && !CatalogDependencies.hasSameError(error, planner, snapshot)) {
            try {
                advanceSnapshot();
            } catch (SqlException e) {
                // A transaction that only reads would not have failed without the DDL.
                throw e.getError().equals(ReceivedResult.CONFLICT) ? TransactionCatalog.createConflict() : e;
            }
        }
    }

    /** Returns the statement to run, after the rows of its locking clauses, if any, are locked. */
    private Statement lockRows(Statement statement, @Nullable WriteOptions options) {
        if (statement.locking() == null) {
            return statement;
        }
        hasLockingRead = true;
        return runPlannedRead(
                statement,
                () -> resources
                        .activity()
                        .runQuery(() -> runAdmitted(
                                Phase.READING,
                                selectQueryPool(statement),
                                () -> transaction.lockRows(statement, options, getCancellation()))));
    }

    /** Records an error of {@code read} that comes from planning {@code statement}, which may have succeeded at Bind with an older catalog. */
    private <T> T runPlannedRead(Statement statement, Supplier<T> read) {
        try {
            return read.get();
        } catch (SqlException e) {
            e.throwIfAbort();
            checkPlanningError(e.getError(), statement.planner());
            if (CatalogDependencies.hasSameError(
                    e.getError(), statement.planner(), resources.coordinator().getCatalog())) {
                String text = statement.digest().getText();
                recordPlanningError(e.getError(), statement.planner(), text, BYTES_PER_CHARACTER * text.length());
            }
            throw e;
        }
    }

    void prefetchKeys(List<Statement> statements, WriteOptions options) {
        statements.forEach(this::recordAccess);
        admitWrites(countInputBytes(statements));
        runAdmitted(Phase.BUFFERING, selectWritePool(null), () -> {
            transaction.prefetchKeys(statements, options, getCancellation());
            return statements;
        });
    }

    boolean tryEvaluateLastStatements(List<Statement> statements, WriteOptions options) {
        throwIfFailed();
        statements.forEach(this::recordAccess);
        admitWrites(countInputBytes(statements));
        return runAdmitted(
                Phase.BUFFERING,
                selectWritePool(null),
                () -> transaction.tryEvaluateLastStatements(statements, options, getCancellation()));
    }

    /** {@code statementBytes} stay on the session's account, because the coordinator keeps the statement until the end. */
    StatementResult bufferWrite(Statement write, long statementBytes, WriteOptions options) {
        throwIfFailed();
        resources.checkMayUseRequestId();
        checkColumns();
        Statement statement = lockRows(write, options);
        hasAttemptedWrite = true;
        resources.memory().checkTransactionBytes(statementBytes);
        recordAccess(statement);
        admitWrites(statement.digest().getInputBytes());
        StatementResult result;
        try {
            result = evaluateWrite(statement, statementBytes, options);
        } catch (SqlException e) {
            e.throwIfAbort();
            checkPlanningError(e.getError(), statement.planner());
            throw e;
        }
        bufferedCount++;
        isUnanswered |= result.unavailableError() != null;
        addRetainedBytes(statementBytes);
        return retainResult(result);
    }

    private StatementResult evaluateWrite(Statement statement, long statementBytes, WriteOptions options) {
        return runAdmitted(Phase.BUFFERING, selectWritePool(statement), () -> {
            try {
                return transaction.bufferWrite(statement, options, getCancellation());
            } catch (SqlException e) {
                if (transaction.retainsStatement(statement.planner())) {
                    addRetainedBytes(statementBytes);
                }
                if (e.getState().isDataError() && transaction.getErrorTimestamp() != 0) {
                    resources.settings().setCommitTimestamp(transaction.getErrorTimestamp());
                }
                throw e;
            } finally {
                reportReadTimestamp(statement);
            }
        });
    }

    void advanceSnapshotPast(long timestamp) {
        if (transaction.getReadTimestamp() < timestamp) {
            advanceSnapshot();
        }
    }

    private void advanceSnapshot() {
        runAdmitted(Phase.READING, selectWritePool(null), () -> {
            transaction.advanceSnapshot(getCancellation());
            return transaction;
        });
    }

    /** See {@link Transaction#lookUpResubmission}. */
    @Nullable
    Resubmission lookUpResubmission(WriteOptions options, boolean needsSnapshot) {
        throwIfFailed();
        return transaction.lookUpResubmission(options, needsSnapshot, getCancellation());
    }

    @Nullable
    Resubmission findKnownResubmission() {
        return transaction.findKnownResubmission();
    }

    /** Returns the DDL of the transaction, which the session's statements see from now on. */
    TransactionCatalog openCatalog(Supplier<TransactionId> internalIds) {
        if (catalog == null) {
            catalog = new TransactionCatalog(resources.coordinator(), internalIds);
            resources.catalog().beginEdits(catalog);
        }
        return catalog;
    }

    /** Makes the commit install the DDL. */
    void markCatalogChanged() {
        transaction.setCatalogBuilder(Objects.requireNonNull(catalog)::buildCatalog);
    }

    void rollBackTo(int retainedCount) {
        if (catalog != null) {
            catalog.rollBackTo(retainedCount);
        }
        if (retainedCount < bufferedCount) {
            transaction.rollBackTo(retainedCount);
            bufferedCount = retainedCount;
        }
    }

    List<UndoneWrite> undoAllWrites() {
        return transaction.undoAllWrites();
    }

    @Override
    CommitReport commit(List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        prepareCommit();
        CommitReport report = super.commit(transactions, unorderedWrites);
        resources.catalog().endTransaction();
        return recordCommit(report);
    }

    /** From here on, the statements must have their plans under the latest columns. */
    private void prepareCommit() {
        throwIfFailed();
        if (catalog == null) {
            resources.catalog().endTransaction();
        }
        if (columns.hasRestoredColumns()) {
            transaction.validatePlans();
        }
    }

    boolean mayCommitWithDdl() {
        return transaction.findDdlCommit() != null;
    }

    /** See {@link Transaction.DdlCommit}. The results of the report are not retained. */
    Optional<CommitReport> commitWithDdl(TransactionId id, List<UndoneWrite> unorderedWrites, CatalogChange change) {
        prepareCommit();
        Transaction.DdlCommit commit = Objects.requireNonNull(transaction.findDdlCommit());
        return runCommit(
                        resources.admission().statements(),
                        () -> Optional.ofNullable(commit.commitWithDdl(id, unorderedWrites, change, getCancellation())))
                .map(this::recordCommit);
    }

    private CommitReport recordCommit(CommitReport report) {
        commitTimestamp = Iterables.getFirst(report.timestamps(), 0L);
        return report;
    }

    /** Returns the commit timestamp of the buffered writes, or 0. */
    long getCommitTimestamp() {
        return commitTimestamp;
    }

    /** Its locks end at once, even if a cursor outlives it. */
    @Override
    void end() {
        transaction.releaseLocks();
        if (requestQueries != null) {
            requestQueries.endTransaction();
        }
        release();
        if (isOfSession) {
            resources.catalog().endTransaction();
        }
        if (catalog != null) {
            catalog.removeDrafts();
        }
    }
}
