package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.FrontendMessage.Target;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the Syncs that pgJDBC sends inside one call of its application. For the session's thread only.
 *
 * <p>The driver sends Sync before the statement with which its estimate of the pending responses would reach 64,000 bytes. It
 * counts 250 bytes for a statement, plus one row if it has described that statement. A named statement belongs to one string.
 */
final class PgJdbcSyncs {
    private static final int MAX_PIPELINE_BYTES = 64_000;
    private static final int STATEMENT_BYTES = 250;
    private static final int MAX_STATEMENT_COUNT = 1_000;

    /** PgBouncer and other drivers use other names, and may share one statement among unrelated requests. */
    private static final Pattern STATEMENT_NAME = Pattern.compile("S_[0-9]{1,19}");

    private final boolean isDirect;

    /** The named statements that the driver has described, and those that have replaced them. */
    private final SequencedMap<String, DriverStatement> statementsByName = new LinkedHashMap<>(0, 0.75f, true);

    /** The statements of an unnamed string that the driver has described without running it. */
    private final Queue<DriverStatement> describedUnnamed = new ArrayDeque<>(0);

    private Pipeline pipeline = new Pipeline();
    private Pipeline previousPipeline = new Pipeline();
    private Execution execution = new Execution();

    /** How the first statement of a pipeline relates to the previous pipeline. */
    enum Continuation {
        NONE,
        /** Both belong to one string. */
        SAME_STRING,
        /** The driver would have split one call here, but two calls can send the same messages. */
        PROBABLE
    }

    /** What is known about one statement of a string, under whichever name the driver prepares it. */
    private static final class DriverStatement {
        int textHash;
        int responseBytes = STATEMENT_BYTES;
        boolean hasPredecessor;
        boolean hasSuccessor;
    }

    /** The messages up to one Execute. */
    private static final class Execution {
        @Nullable
        DriverStatement statement;

        String name = "";
        int textHash;
        int parameterCount;
        boolean isInsert;
        int responseBytes = STATEMENT_BYTES;
        int maxRowCount;
        boolean isParsed;

        /** Only a batch describes the portal of a statement that it has not just parsed. */
        boolean isBatch;

        boolean mayBeBatch() {
            return isBatch || isParsed;
        }
    }

    private static final class Pipeline {
        final Queue<DriverStatement> closedStatements = new ArrayDeque<>(0);

        @Nullable
        Execution last;

        /** Whether a different statement after {@link #last} would belong to the same string. */
        boolean isInString;

        boolean hasUnnamedDescription;
        long responseBytes;

        /** What the driver's estimate may start with, because a batch that fails at a split does not reset it. */
        int carriedBytes;
    }

    /** {@code isDirect} is whether the client is known to be pgJDBC, without a pooler. */
    PgJdbcSyncs(boolean isDirect) {
        this.isDirect = isDirect;
    }

    /** Call it before {@code message} is handled or skipped. */
    void recordMessage(FrontendMessage message) {
        if (message instanceof FrontendMessage.Bind bind) {
            recordBind(bind.statementName());
        } else if (message instanceof FrontendMessage.Parse parse) {
            recordParse(parse.statementName(), parse.text());
        } else if (message instanceof FrontendMessage.Describe) {
            execution.isBatch |= !execution.isParsed;
        } else if (message instanceof FrontendMessage.Close(Target target, String name) && target == Target.STATEMENT) {
            // A batch closes its own statement when the parameter types change.
            pipeline.isInString &= pipeline.last == null || !name.equals(pipeline.last.name);
            if (statementsByName.remove(name) instanceof DriverStatement closed
                    && pipeline.closedStatements.size() < MAX_STATEMENT_COUNT) {
                pipeline.closedStatements.add(closed);
            }
        }
    }

    /** The driver estimates a response before it prepares the statement again, which discards the description. */
    private void recordParse(String name, String text) {
        execution = new Execution();
        execution.isParsed = true;
        execution.textHash = text.hashCode();
        DriverStatement replaced = takeClosedStatement(text);
        if (replaced == null
                && !pipeline.hasUnnamedDescription
                && describedUnnamed.peek() instanceof DriverStatement described) {
            if (described.textHash == text.hashCode()) {
                replaced = describedUnnamed.remove();
                // Only with prepareThreshold=0 is a batch of several rows unnamed.
                execution.isBatch = name.isEmpty()
                        && previousPipeline.hasUnnamedDescription
                        && !described.hasPredecessor
                        && describedUnnamed.isEmpty();
            } else if (described.hasPredecessor) {
                describedUnnamed.clear();
            }
        }
        if (replaced != null) {
            execution.statement = replaced;
            execution.responseBytes = replaced.responseBytes;
            replaced.responseBytes = STATEMENT_BYTES;
            putStatement(name, replaced);
        }
    }

    private @Nullable DriverStatement takeClosedStatement(String text) {
        for (DriverStatement statement : pipeline.closedStatements) {
            if (statement.textHash == text.hashCode()) {
                pipeline.closedStatements.remove(statement);
                return statement;
            }
        }
        return null;
    }

    private void putStatement(String name, DriverStatement statement) {
        if (STATEMENT_NAME.matcher(name).matches()) {
            statementsByName.put(name, statement);
            if (statementsByName.size() > MAX_STATEMENT_COUNT) {
                statementsByName.pollFirstEntry();
            }
        }
    }

    /** Records that the statement {@code name}, which the client has just parsed, was described with {@code columns}. */
    void recordDescription(String name, @Nullable List<ResultColumn> columns) {
        if (columns == null && !name.isEmpty()) {
            return;
        }
        DriverStatement statement = execution.statement == null ? new DriverStatement() : execution.statement;
        statement.textHash = execution.textHash;
        statement.responseBytes = estimateResponseBytes(columns == null ? List.of() : columns);
        execution.statement = statement;
        putStatement(name, statement);
        if (isDirect && name.isEmpty()) {
            if (!pipeline.hasUnnamedDescription) {
                describedUnnamed.clear();
            }
            statement.hasPredecessor = pipeline.hasUnnamedDescription;
            pipeline.hasUnnamedDescription = true;
            if (describedUnnamed.size() < MAX_STATEMENT_COUNT) {
                describedUnnamed.add(statement);
            }
        }
    }

    private static int estimateResponseBytes(List<ResultColumn> columns) {
        long rowBytes = columns.stream()
                .mapToLong(column -> estimateValueBytes(column.type()))
                .sum();
        return (int) Math.min(MAX_PIPELINE_BYTES, STATEMENT_BYTES + rowBytes);
    }

    private static int estimateValueBytes(SqlType type) {
        if (type.isArray() || (type.kind().getSizeBytes() < 0 && type.precision() < 0)) {
            return MAX_PIPELINE_BYTES;
        }
        return switch (type.kind()) {
            case VARCHAR, BPCHAR -> type.precision();
            case NUMERIC -> Long.BYTES + type.precision() / 2;
            default -> type.kind().getSizeBytes();
        };
    }

    private void recordBind(String name) {
        execution.name = name;
        if (!execution.isParsed) {
            execution.statement = statementsByName.get(name);
            execution.responseBytes = execution.statement == null ? STATEMENT_BYTES : execution.statement.responseBytes;
        }
        if (pipeline.isInString && pipeline.last instanceof Execution last && !last.name.equals(name)) {
            if (last.statement != null) {
                last.statement.hasSuccessor = true;
            }
            if (execution.statement != null) {
                execution.statement.hasPredecessor = true;
            }
        }
    }

    /** Records an Execute of {@code statement}. */
    Continuation recordExecution(PreparedStatement statement, int maxRowCount) {
        execution.textHash = statement.getVisibleText().hashCode();
        execution.isInsert = statement.getLastPlan().parsed().node() instanceof DataStatement.Insert;
        execution.parameterCount = statement.getParameterTypes().size();
        execution.maxRowCount = maxRowCount;
        // The driver itself sends these at the start of a call.
        boolean isPreamble = statement.getLastPlan().parsed().node() instanceof SessionCommand.Begin
                || statement.getLastPlan().parsed().node() instanceof SessionCommand.Savepoint;
        Continuation continuation = !isPreamble && pipeline.last == null && previousPipeline.last != null
                ? findContinuation(previousPipeline.last, execution)
                : Continuation.NONE;
        execution.isBatch |= continuation == Continuation.PROBABLE
                && !execution.name.isEmpty()
                && previousPipeline.last != null
                && previousPipeline.last.isBatch;
        endExecution();
        pipeline.isInString = !isPreamble;
        return continuation;
    }

    /** Ends the messages of one statement. The caller uses it for an Execute that is skipped after an error. */
    void endExecution() {
        pipeline.last = execution;
        pipeline.isInString = true;
        pipeline.responseBytes += execution.responseBytes;
        execution = new Execution();
    }

    private Continuation findContinuation(Execution last, Execution next) {
        if ((last.statement != null && last.statement.hasSuccessor)
                || (next.statement != null && next.statement.hasPredecessor)) {
            return Continuation.SAME_STRING;
        }
        return isDirect
                        && previousPipeline.responseBytes
                                        + (last.isBatch ? 0 : previousPipeline.carriedBytes)
                                        + next.responseBytes
                                >= MAX_PIPELINE_BYTES
                        && mayShareCall(last, next)
                ? Continuation.PROBABLE
                : Continuation.NONE;
    }

    private static boolean mayShareCall(Execution last, Execution next) {
        if (last.maxRowCount != next.maxRowCount || last.name.isEmpty() != next.name.isEmpty()) {
            return false;
        }
        if (!last.isBatch && !next.isBatch) {
            return last.responseBytes == STATEMENT_BYTES && next.responseBytes == STATEMENT_BYTES;
        }
        // With reWriteBatchedInserts, the last statements of a batch insert a half of the rows, a quarter and so on.
        boolean isRewritten = last.isInsert && next.isInsert && last.parameterCount >= 2 * next.parameterCount;
        // The texts of Statement.addBatch are unnamed and fetch one row.
        return last.mayBeBatch()
                && next.mayBeBatch()
                && (last.textHash == next.textHash || (last.maxRowCount == 1 && (last.name.isEmpty() || isRewritten)));
    }

    /** Returns whether the current pipeline has exactly the number of statements after which the driver sends Sync. */
    boolean isPipelineFull() {
        return pipeline.responseBytes == MAX_PIPELINE_BYTES - STATEMENT_BYTES;
    }

    /** Returns whether the last Execute had the row limit with which only pgJDBC runs writes. */
    boolean hasUpdateRowLimit() {
        return pipeline.last != null && pipeline.last.maxRowCount == 1;
    }

    void endPipeline(boolean hasFailed) {
        previousPipeline = pipeline;
        pipeline = new Pipeline();
        if (hasFailed
                && previousPipeline.last instanceof Execution last
                && last.responseBytes < MAX_PIPELINE_BYTES
                && previousPipeline.responseBytes + last.responseBytes >= MAX_PIPELINE_BYTES) {
            pipeline.carriedBytes = last.responseBytes;
        }
        execution = new Execution();
    }
}
