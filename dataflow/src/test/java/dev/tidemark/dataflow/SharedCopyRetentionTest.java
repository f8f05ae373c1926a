package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedCopyRetentionTest {
    @Test
    void readerAtTheOldestTimestampDoesWithoutAnEarlierSharedCopy() {
        ExpiringDatabase database = new ExpiringDatabase();
        ViewFixture views = new ViewFixture(database);
        database.beginTransaction();
        database.upsertRow(INDEXED, Row.of(1L, 1L, 1L, 7L));
        Plan definition = new Plan.Aggregate(
                TestPlans.createJoin(Plan.JoinKind.LEFT, createScan(INDEXED), 1, createScan(INDEXED), 2),
                List.of(createColumn(3)),
                List.of(TestPlans.createCall("count")));
        Plan view = views.getView(views.createView(definition)).plan();
        views.maintainCopies(() -> true, false);
        Plan query = new Plan.Filter(
                view, new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(0), createConstant(7L)));

        assertThat(TestPlans.queryRows(Optimizer.replan(query, database.getCatalog()), database))
                .isEqualTo(Map.of(Row.of(7L, 1L), 1L));
        assertThat(database.sharedCopyCount).isPositive();
    }

    /** Shares copies at the previous timestamp, and retains no history while it computes them. */
    private static final class ExpiringDatabase extends FakeDatabase {
        private long oldestTimestamp;
        private int sharedCopyCount;

        ExpiringDatabase() {
            super(TestPlans.CATALOG, 0);
        }

        @Override
        public synchronized CorrectedCopy findSharedCopy(
                int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
            oldestTimestamp = getTimestamp();
            sharedCopyCount++;
            return corrector.correctCopy(this, null, oldestTimestamp - 1);
        }

        @Override
        public synchronized UpdateCursor read(ReadSpec spec, long timestamp) {
            if (timestamp < oldestTimestamp) {
                throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "timestamp " + timestamp + " is not retained");
            }
            return super.read(spec, timestamp);
        }
    }
}
