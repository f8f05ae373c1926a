package dev.tidemark.dataflow;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Three tables of four bigint columns with different indexes, and builders of plans over them. */
public final class TestPlans {
    /** Primary key (0); indexes (1) and (2, 3). */
    public static final int INDEXED = 100;
    /** Primary key (0); no index. */
    public static final int UNINDEXED = 101;
    /** Primary key (0, 1); index (2). */
    public static final int COMPOSITE = 102;

    public static final List<SqlType> TYPES = Collections.nCopies(4, SqlType.INT8);
    public static final Catalog CATALOG = new Catalog(
                    1,
                    200,
                    Map.of(
                            INDEXED, defineTable(INDEXED, List.of(0), List.of(List.of(1), List.of(2, 3))),
                            UNINDEXED, defineTable(UNINDEXED, List.of(0), List.of()),
                            COMPOSITE, defineTable(COMPOSITE, List.of(0, 1), List.of(List.of(2)))),
                    Map.of(),
                    Map.of(),
                    Map.of())
            .withClusterVersion(ClusterVersion.V0_6.getNumber());

    private TestPlans() {}

    private static TableDefinition defineTable(int id, List<Integer> primaryKey, List<List<Integer>> indexes) {
        return new TableDefinition(
                id,
                "t" + id,
                TableKind.BASE,
                IntStream.range(0, 4)
                        .mapToObj(index -> ColumnDefinition.of("c" + index, SqlType.INT8))
                        .toList(),
                primaryKey,
                "pkey",
                indexes.stream()
                        .map(columns -> new TableDefinition.Index(0, "index", columns))
                        .toList(),
                List.of(),
                List.of(),
                List.of());
    }

    public static Expression createColumn(int index) {
        return new Expression.Column(index, SqlType.INT8);
    }

    public static Expression createConstant(Long value) {
        return new Expression.Constant(value, SqlType.INT8);
    }

    public static Plan createScan(int tableId) {
        return new Plan.Scan(tableId, new AccessPath.Full(), null, TYPES);
    }

    /** Returns the scan of the rows whose {@code column} is one of {@code values} and that pass {@code otherConjuncts}. */
    public static Plan createEqualityScan(int tableId, int column, List<Long> values, Expression... otherConjuncts) {
        Expression array = new Expression.Constant(Row.of(values.toArray()), SqlType.INT8.toArrayType());
        List<Expression> conjuncts = new ArrayList<>(List.of(otherConjuncts));
        conjuncts.add(new Expression.AnyComparison(ComparisonOperator.EQUAL, createColumn(column), array));
        return new Plan.Scan(
                tableId,
                new AccessPath.Equal(List.of(column), List.of(array)),
                Expressions.combineConjuncts(conjuncts),
                TYPES);
    }

    public static Plan createJoin(Plan.JoinKind kind, Plan left, int leftColumn, Plan right, int rightColumn) {
        return new Plan.Join(kind, left, right, List.of(new Plan.JoinKey(leftColumn, rightColumn, false)), null);
    }

    public static AggregateCall createCall(String function, Expression... arguments) {
        return new AggregateCall(function, List.of(arguments), false, null, SqlType.INT8);
    }

    /** Adds the updates of {@code cursor} to {@code rows}, and returns {@code rows}. */
    public static Map<Row, Long> addUpdates(Map<Row, Long> rows, UpdateCursor cursor) {
        cursor.drain(update ->
                rows.merge(update.row(), update.diff(), (left, right) -> left + right == 0 ? null : left + right));
        return rows;
    }

    /** Evaluates {@code plan} at the latest timestamp, and throws its first error. */
    public static Map<Row, Long> queryRows(Plan plan, FakeDatabase database) {
        try (Dataflow dataflow =
                DataflowPlan.compile(plan, database.getCatalog()).start(database, DataflowPlan.Mode.ONE_SHOT)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), dataflow.hydrate(database.getTimestamp()));
            if (!dataflow.getErrors().isEmpty()) {
                throw dataflow.getErrors().findFirst().toException();
            }
            return rows;
        }
    }
}
