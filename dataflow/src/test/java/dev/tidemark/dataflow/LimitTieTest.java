package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.createConstant;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitTieTest {
    /** Ascending, with signs and lengths that order the encoded rows differently. */
    private static final List<Long> IDS = List.of(-70_000L, -300L, -1L, 0L, 2L, 129L, 256L, 70_000L, 1L << 40);

    @Test
    void limitBreaksTiesByPrimaryKey() {
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
        IDS.forEach(id -> database.upsertRow(UNINDEXED, Row.of(id, 0L, 0L, 0L)));
        for (int limit = 1; limit < IDS.size(); limit++) {
            Plan plan = new Plan.TopK(
                    createScan(UNINDEXED),
                    List.of(),
                    List.of(new SortKey(2, false, false)),
                    createConstant((long) limit),
                    null);
            assertThat(TestPlans.queryRows(plan, database).keySet())
                    .extracting(row -> row.get(0))
                    .containsExactlyInAnyOrderElementsOf(IDS.subList(0, limit));
        }
    }
}
