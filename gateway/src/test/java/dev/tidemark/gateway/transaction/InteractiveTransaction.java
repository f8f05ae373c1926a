package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Runs the statements of a random BEGIN ... COMMIT in atomic mode, and replays what they answered on a model. */
final class InteractiveTransaction {
    private static final int MAX_STATEMENT_COUNT = 6;
    private static final int ID_COUNT = 4;
    private static final long MAX_THINK_NANOS = 5_000_000;

    private final SimulatedPlatform platform;
    private final SimulatedCluster cluster;
    private final Transaction transaction;
    private final Function<Operation, Statement> statements;
    private final List<Event> events = new ArrayList<>();
    private final Map<Long, Long> lockTimestamps = new HashMap<>();
    private int writeCount;
    private boolean hasAttemptedWrite;

    private sealed interface Event {}

    /** {@code rows} is null if the client received only {@code rowCount}. */
    private record Answer(Operation operation, boolean isWrite, long rowCount, List<Row> rows) implements Event {}

    private record Failure(Operation operation, SqlState state) implements Event {}

    private record Rollback(int writeCount) implements Event {}

    InteractiveTransaction(
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            Transaction transaction,
            Function<Operation, Statement> statements) {
        this.cluster = cluster;
        this.platform = platform;
        this.transaction = transaction;
        this.statements = statements;
    }

    /** Returns the 40001 of a locking read that ended the transaction, if any. */
    SqlError runStatements(OperationSource operations, Cancellation cancellation) {
        SplittableRandom random = platform.getRandom();
        // The sequencer folds a transaction row by row only if every statement allows it.
        boolean isInPlace = platform.drawChance(0.4);
        for (int remaining = random.nextInt(MAX_STATEMENT_COUNT) + 1; remaining > 0; remaining--) {
            if (platform.drawChance(0.1)) {
                if (lockAccount(random.nextInt(ID_COUNT), cancellation) instanceof SqlError error) {
                    return error;
                }
            } else if (platform.drawChance(0.35)) {
                runOperation(operations.drawQuery(random, isInPlace), false, cancellation);
            } else if (platform.drawChance(0.2)) {
                runOperation(LedgerModel.drawBlindWrite(random), true, cancellation);
            } else {
                Operation write =
                        isInPlace ? LedgerModel.drawInPlaceWrite(random) : operations.drawReadDependentWrite(random);
                runOperation(platform.drawChance(0.7) ? removeReturning(write) : write, true, cancellation);
            }
            if (writeCount > 0 && platform.drawChance(0.15)) {
                writeCount = random.nextInt(writeCount);
                transaction.rollBackTo(writeCount);
                events.add(new Rollback(writeCount));
            }
            if (platform.drawChance(0.3)) {
                platform.sleep(random.nextLong(MAX_THINK_NANOS), cancellation);
            }
        }
        return null;
    }

    boolean hasAttemptedWrite() {
        return hasAttemptedWrite;
    }

    /** Returns whether it has neither a write that is not rolled back nor a lock, so that it may take effect at its snapshot. */
    boolean isReadOnly() {
        return writeCount == 0 && lockTimestamps.isEmpty();
    }

    /** Returns, by account id, a timestamp at which the transaction had got its lock. */
    Map<Long, Long> getLockTimestamps() {
        return lockTimestamps;
    }

    /** Returns whether a statement failed. The model knows its SQLSTATE, but not the key that its detail names. */
    boolean hasFailure() {
        return events.stream().anyMatch(Failure.class::isInstance);
    }

    /** Returns the transaction as one operation, which asserts that each statement gives what the client received. */
    Operation toOperation() {
        return new Operation(toString(), List.of(), false, model -> {
            assertThat(findChangedResult(model))
                    .as("changed result in %s", this)
                    .isNull();
            return List.of();
        });
    }

    /** Applies the transaction to {@code model}, up to the first result that differs there, which it describes. */
    String findChangedResult(LedgerModel model) {
        List<LedgerModel> savepoints = new ArrayList<>();
        for (Event event : events) {
            LedgerModel previous = model.copy();
            Event replayed = switch (event) {
                case Answer answer -> replayOperation(answer.operation(), answer.isWrite(), model);
                case Failure failure -> replayOperation(failure.operation(), true, model.copy());
                case Rollback(int retainedCount) -> {
                    model.restore(savepoints.get(retainedCount));
                    savepoints.subList(retainedCount, savepoints.size()).clear();
                    yield event;
                }
            };
            if (!isSameResult(event, replayed)) {
                return "received " + event + ", but the model gives " + replayed;
            }
            if (event instanceof Answer answer && answer.isWrite()) {
                savepoints.add(previous);
            }
        }
        return null;
    }

    @Override
    public String toString() {
        return events.stream().map(Event::toString).collect(Collectors.joining("\n", "\n", "\n"));
    }

    private SqlError lockAccount(long id, Cancellation cancellation) {
        Operation query = LedgerModel.createAccountQuery(id);
        try {
            transaction.lockRows(
                    statements.apply(
                            new Operation(query.sql() + " FOR UPDATE", query.parameters(), false, query.action())),
                    null,
                    cancellation);
        } catch (SqlException e) {
            assertThat(e.getState()).as(e.getMessage()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
            return e.getError();
        }
        long timestamp = cluster.getState().lastTimestamp();
        runOperation(query, false, cancellation);
        hasAttemptedWrite = true;
        if (events.getLast() instanceof Answer answer && answer.rowCount() > 0) {
            lockTimestamps.putIfAbsent(id, timestamp);
        }
        return null;
    }

    /** Returns the committed rows of {@code model} that the transaction has locked. */
    List<Row> listLockedRows(LedgerModel model) {
        return lockTimestamps.keySet().stream()
                .flatMap(id -> LedgerModel.createAccountQuery(id).action().apply(model).stream())
                .toList();
    }

    private void runOperation(Operation operation, boolean isWrite, Cancellation cancellation) {
        Statement statement = statements.apply(operation);
        hasAttemptedWrite |= isWrite;
        try {
            if (isWrite) {
                StatementResult result = transaction.bufferWrite(statement, SimulatedClient.ATOMIC, cancellation);
                List<Row> rows = SimulatedClient.collectRows(result.rows());
                events.add(new Answer(
                        operation, true, result.rowCount(), operation.sql().contains("RETURNING") ? rows : null));
                writeCount++;
            } else {
                List<Row> rows = SimulatedClient.collectRows(transaction.executeQuery(statement, cancellation));
                events.add(new Answer(operation, false, rows.size(), rows));
            }
        } catch (SqlException e) {
            if (e.getState() != SqlState.UNIQUE_VIOLATION && e.getState() != SqlState.DIVISION_BY_ZERO) {
                throw e;
            }
            events.add(new Failure(operation, e.getState()));
        }
    }

    private static Event replayOperation(Operation operation, boolean isWrite, LedgerModel model) {
        try {
            List<Row> rows = operation.action().apply(model);
            return new Answer(operation, isWrite, rows.size(), rows);
        } catch (SqlException e) {
            return new Failure(operation, e.getState());
        }
    }

    private static boolean isSameResult(Event received, Event replayed) {
        return received instanceof Answer expected && replayed instanceof Answer actual
                ? expected.rowCount() == actual.rowCount()
                        && (expected.rows() == null
                                || HashMultiset.create(expected.rows()).equals(HashMultiset.create(actual.rows())))
                : received.equals(replayed);
    }

    private static Operation removeReturning(Operation write) {
        return new Operation(
                write.sql().substring(0, write.sql().indexOf(" RETURNING")),
                write.parameters(),
                write.isBlind(),
                write.action());
    }
}
