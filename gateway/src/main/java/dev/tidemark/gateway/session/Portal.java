package dev.tidemark.gateway.session;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.pipeline.BoundSnapshot;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.wire.Formats;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.statement.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and the rows that it has not sent yet. */
final class Portal {
    private static final int OVERHEAD_BYTES = 256;

    /** Conditions reveal partial indexes, both reveal access paths, and the counts of those reveal further join orders. */
    private static final int MAX_PROBE_ROUND_COUNT = 5;

    private static final byte[] @Nullable [] NO_TEXTS = {};

    private final PreparedStatement statement;
    private final Row parameters;
    private final Formats resultFormats;
    private final int inputBytes;
    private byte[] @Nullable [] untypedTexts = NO_TEXTS;
    private CompiledStatement compiled;
    private @Nullable ExplainReport explainReport;
    /** They stay fixed once the portal has started, so that only DDL can change its plan. */
    private Map<Probe, Long> probeResults = Map.of();

    private State state = State.NEW;
    private Description description = Description.NONE;
    private boolean columnsPinned;
    private boolean committed;
    private boolean hasVaryingParameters;
    private long savepointNumber;
    private long startNanos;
    private @Nullable SuspendedResult suspendedResult;
    private @Nullable BoundSnapshot snapshot;

    enum State {
        NEW,
        /** Queued or running. */
        STARTED,
        SUSPENDED,
        FINISHED,
        CLOSED
    }

    /** What precedes the result. It is written late, so that it describes the plan that ran. */
    enum Description {
        NONE,
        /** RowDescription or NoData, because Describe directly preceded Execute. */
        ALWAYS,
        /** RowDescription if there are rows, as in a simple Query. */
        IF_ROWS
    }

    /** {@code affectedRowCount} is the row count of a write. */
    record SuspendedResult(RowStream rows, long affectedRowCount) {}

    Portal(PreparedStatement statement, Row parameters, Formats resultFormats, int inputBytes) {
        this.statement = statement;
        this.parameters = Objects.requireNonNullElse(statement.getLiteralValues(), parameters);
        this.resultFormats = resultFormats;
        this.inputBytes = inputBytes;
        this.compiled = checkFormats(statement.getLastPlan());
    }

    PreparedStatement getStatement() {
        return statement;
    }

    long getStartNanos() {
        return startNanos;
    }

    Row getParameters() {
        return parameters;
    }

    /** Notes that EXECUTE has computed the parameters from the time or from random values. */
    void markVaryingParameters() {
        hasVaryingParameters = true;
    }

    boolean hasVaryingParameters() {
        return hasVaryingParameters;
    }

    /** Keeps the parameters of {@code bind} that are in text format and have no declared type, for the statement's digest. */
    void retainUntypedTexts(FrontendMessage.Bind bind) {
        untypedTexts = bind.parameters().clone();
        for (int index = 0; index < untypedTexts.length; index++) {
            if (statement.isDeclared(index)
                    || bind.parameterFormats().isBinary(index)
                    || parameters.get(index) instanceof String) {
                untypedTexts[index] = null;
            }
        }
    }

    byte @Nullable [] findUntypedText(int parameterIndex) {
        return parameterIndex < untypedTexts.length ? untypedTexts[parameterIndex] : null;
    }

    Formats getResultFormats() {
        return resultFormats;
    }

    long getInputBytes() {
        return inputBytes;
    }

    long getRetainedBytes() {
        return OVERHEAD_BYTES + inputBytes;
    }

    /** Returns the plan that was last handed to the coordinator, or else the one that was bound. */
    CompiledStatement getPlan() {
        return compiled;
    }

    /** Returns the plan of one part for the catalog that the coordinator runs with. */
    ExecutablePlan getExecutable(Catalog catalog, int partIndex, int partCount) {
        List<ExecutablePlan> parts = updatePlan(catalog).executables();
        if (parts.size() != partCount) {
            // A new foreign key has changed the tables of TRUNCATE ... CASCADE.
            throw new PlanChangedException().toError().toException();
        }
        return explainReport == null
                ? parts.get(partIndex)
                : explainReport.instrumentPlan(parts.get(partIndex), catalog);
    }

    /** Makes the plans of {@link #getExecutable} count their work in {@code report}. */
    void setExplainReport(ExplainReport report) {
        explainReport = report;
    }

    /** Plans the statement again if {@code catalog} has another version, and returns the plan. */
    CompiledStatement updatePlan(Catalog catalog) {
        if (compiled.catalogVersion() != catalog.version()) {
            CompiledStatement replanned =
                    checkReplanned(statement.getVariant(statement.getPlan(catalog), probeResults, catalog));
            if (compiled.getAction() instanceof Action.CopyIn copy
                    && !copy.columns().equals(((Action.CopyIn) replanned.getAction()).columns())) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "the columns of table \"" + copy.tableName() + "\" changed during COPY");
            }
            if (columnsPinned
                    && !ResultColumn.areCompatible(
                            compiled.planned().columns(), replanned.planned().columns())) {
                throw MessageWriter.RESULT_TYPE_CHANGED.toException();
            }
            compiled = replanned;
        }
        return compiled;
    }

    /** Replaces the plan, which must be one for {@code catalog}, by that for the results of {@code prober}. */
    void choosePlan(Catalog catalog, Function<List<Probe>, Map<Probe, Long>> prober) {
        CompiledStatement base = compiled;
        for (int round = 0;
                round < MAX_PROBE_ROUND_COUNT && !compiled.planned().probes().isEmpty();
                round++) {
            Map<Probe, Long> results =
                    new HashMap<>(prober.apply(compiled.planned().probes()));
            if (results.isEmpty()) {
                return;
            }
            results.putAll(probeResults);
            probeResults = results;
            compiled = statement.getVariant(base, results, catalog);
        }
    }

    /** Replaces the plan of a portal that has not started by the last one of its statement. */
    void adoptStatementPlan() {
        compiled = checkReplanned(statement.getLastPlan());
    }

    /** Format codes that fitted at Bind show that the client relies on the number of columns. */
    private CompiledStatement checkReplanned(CompiledStatement plan) {
        List<ResultColumn> columns = plan.planned().columns();
        if (columns != null && !resultFormats.fitsCount(columns.size())) {
            throw MessageWriter.RESULT_TYPE_CHANGED.toException();
        }
        return plan;
    }

    private CompiledStatement checkFormats(CompiledStatement plan) {
        List<ResultColumn> columns = plan.planned().columns();
        if (columns != null) {
            resultFormats.checkCount(columns.size(), "result columns");
        }
        return plan;
    }

    State getState() {
        return state;
    }

    /** Makes a later plan with other columns an error, because the client knows the current ones. */
    void pinColumns() {
        columnsPinned = true;
        statement.pinColumns();
    }

    boolean hasPinnedColumns() {
        return columnsPinned;
    }

    /** Returns the number of the session's latest savepoint when the portal started, or when it was bound if it reads that state. */
    long getSavepointNumber() {
        return savepointNumber;
    }

    void setSavepointNumber(long lastSavepointNumber) {
        savepointNumber = lastSavepointNumber;
    }

    /** Returns null unless a write or SAVEPOINT has run since the portal's query was bound. */
    @Nullable
    BoundSnapshot getSnapshot() {
        return snapshot;
    }

    void setSnapshot(BoundSnapshot newSnapshot) {
        snapshot = newSnapshot;
    }

    void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    void start(long lastSavepointNumber) {
        if (snapshot == null) {
            savepointNumber = lastSavepointNumber;
        }
        state = State.STARTED;
        startNanos = System.nanoTime();
        if (description == Description.NONE && statement.hasStarted()) {
            pinColumns();
        }
        statement.markStarted();
    }

    /** Records that the result belongs to a transaction that has committed, so that neither a cancellation nor a limit may fail it. */
    void markCommitted() {
        committed = true;
    }

    boolean isCommitted() {
        return committed;
    }

    void setDescription(Description newDescription) {
        description = newDescription;
    }

    boolean awaitsDescription() {
        return description != Description.NONE;
    }

    Description takeDescription() {
        Description taken = description;
        description = Description.NONE;
        return taken;
    }

    void suspend(SuspendedResult result) {
        if (state == State.CLOSED) {
            result.rows().close();
        } else {
            state = State.SUSPENDED;
            suspendedResult = result;
        }
    }

    /** Passes the ownership of the remaining rows to the caller. */
    SuspendedResult resume() {
        SuspendedResult result = Objects.requireNonNull(suspendedResult);
        suspendedResult = null;
        state = State.STARTED;
        return result;
    }

    void finish() {
        state = State.FINISHED;
    }

    void close() {
        if (suspendedResult != null) {
            resume().rows().close();
        }
        closeSnapshot();
        state = State.CLOSED;
    }
}
