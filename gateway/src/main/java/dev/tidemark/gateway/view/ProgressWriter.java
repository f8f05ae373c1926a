package dev.tidemark.gateway.view;

import static dev.tidemark.gateway.coordinator.SystemWrites.NO_ROW;
import static dev.tidemark.gateway.coordinator.SystemWrites.compileWrite;
import static dev.tidemark.gateway.coordinator.SystemWrites.createWholeRow;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.coordinator.SystemWrites;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;

/** Commits compare-and-set writes of {@link SystemTables#VIEW_PROGRESS}, as ordinary transactions. One thread uses it. */
final class ProgressWriter {
    private static final TableDefinition TABLE = SystemTables.VIEW_PROGRESS;
    private static final Expression KEY = new Expression.Parameter(0, SqlType.INT8);
    private static final Expression EXPECTED = new Expression.Parameter(1, SqlType.INT8);
    private static final Expression NEW_ROW =
            new Expression.Tuple(List.of(KEY, new Expression.Parameter(2, SqlType.INT8)), SqlType.RECORD);

    private static final ExecutablePlan INSERT =
            compileWrite(new Plan.Values(List.of(List.of()), List.of()), NO_ROW, NEW_ROW, TABLE.id(), Catalog.INITIAL);
    private static final ExecutablePlan UPDATE = compileReplacement(NEW_ROW);
    private static final ExecutablePlan DELETE = compileReplacement(NO_ROW);

    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final String sessionId = "view-maintenance-" + UUID.randomUUID();
    private long transactionCount;

    ProgressWriter(Coordinator coordinator, Cancellation cancellation) {
        this.coordinator = coordinator;
        this.cancellation = cancellation;
    }

    /** Returns whether {@code error} means that another gateway wrote the row first. */
    static boolean isLostRace(SqlException error) {
        return error.getState() == SqlState.SERIALIZATION_FAILURE || error.getState() == SqlState.UNIQUE_VIOLATION;
    }

    /** Sets the row {@code key} to {@code timestamp} if it holds {@code expected}, and throws otherwise. */
    void compareAndSet(int key, OptionalLong expected, long timestamp) {
        commitStatements(List.of(createStatement(expected.isPresent() ? UPDATE : INSERT, key, expected, timestamp)));
    }

    /** Like {@link #compareAndSet}, for all rows of {@code expectedByKey} in one transaction. */
    void compareAndSetAll(Map<Integer, Long> expectedByKey, long timestamp) {
        commitStatements(expectedByKey.entrySet().stream()
                .map(row -> createStatement(UPDATE, row.getKey(), OptionalLong.of(row.getValue()), timestamp))
                .toList());
    }

    /** Like {@link #compareAndSet}, and adds {@code additiveRows} to the table {@code tableId} in the same transaction. */
    void commitRows(int tableId, UpdateCursor additiveRows, OptionalLong expected, long timestamp) {
        commitStatements(List.of(
                SystemWrites.createInsertion(tableId, additiveRows),
                createStatement(expected.isPresent() ? UPDATE : INSERT, tableId, expected, timestamp)));
    }

    void deleteRow(int key, long expected) {
        commitStatements(List.of(createStatement(DELETE, key, OptionalLong.of(expected), 0)));
    }

    private void commitStatements(List<Statement> statements) {
        SystemWrites.commitStatements(
                coordinator, statements, new TransactionId.Session(sessionId, ++transactionCount), cancellation);
    }

    private static Statement createStatement(ExecutablePlan plan, int key, OptionalLong expected, long timestamp) {
        return new Statement(
                _ -> plan,
                new StatementContext(Row.of((long) key, expected.orElse(0), timestamp), 0, 0, Map.of()),
                null);
    }

    private static ExecutablePlan compileReplacement(Expression newRow) {
        List<Expression> columns = LinearPlan.createColumns(TABLE.getColumnTypes());
        Plan scan = new Plan.Scan(
                TABLE.id(),
                new AccessPath.Equal(
                        TABLE.primaryKey(), List.of(new Expression.Tuple(List.of(KEY), SqlType.INT8.toArrayType()))),
                new Expression.Comparison(ComparisonOperator.EQUAL, columns.getFirst(), KEY),
                TABLE.getColumnTypes());
        SqlError lostRace =
                SqlError.of(SqlState.SERIALIZATION_FAILURE, "another gateway advanced the materialized view");
        Expression checkedRow = new Expression.Case(
                List.of(new Expression.Comparison(ComparisonOperator.EQUAL, columns.getLast(), EXPECTED)),
                List.of(newRow),
                new Expression.Raise(lostRace, null, SqlType.RECORD));
        return compileWrite(scan, createWholeRow(scan.types()), checkedRow, TABLE.id(), Catalog.INITIAL);
    }
}
