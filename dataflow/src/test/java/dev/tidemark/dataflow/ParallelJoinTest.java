package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.createCall;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createJoin;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The helper threads of a large join: their share of the result, their failures and their resources. */
class ParallelJoinTest {
    private static final long ROW_COUNT = 20_000;
    private static final int SERIAL_LOOKUP_COUNT = 15;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Plan PLAN = new Plan.Aggregate(
            createJoin(Plan.JoinKind.INNER, createScan(UNINDEXED), 1, createScan(INDEXED), 0),
            List.of(),
            List.of(createCall("count"), createCall("sum", createColumn(5)), createCall("max", createColumn(5))));

    private final MemoryPool pool = new MemoryPool(1L << 30);
    private final Set<Thread> helpers = ConcurrentHashMap.newKeySet();

    @Test
    void helpersContributeToTheResult() {
        assertThat(TestPlans.queryRows(PLAN, createDatabase(() -> {})))
                .containsOnlyKeys(Row.of(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1), 2 * (ROW_COUNT - 1)));
        assertHelpersStop();
    }

    /** The groups take several times the memory of the operator, so some are resident and the others spill. */
    @Test
    void groupsThatHelpersShareAreComplete() {
        Plan plan = new Plan.Aggregate(
                ((Plan.Aggregate) PLAN).input(), List.of(createColumn(5)), List.of(createCall("sum", createColumn(0))));
        assertThat(TestPlans.queryRows(plan, createDatabase(() -> {})))
                .isEqualTo(LongStream.range(0, ROW_COUNT)
                        .boxed()
                        .collect(Collectors.toMap(id -> Row.of(2 * id, id), _ -> 1L)));
        assertHelpersStop();
    }

    @Test
    void failedReadOfAHelperFailsTheQuery() {
        FakeDatabase database = createDatabase(() -> {
            throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "injected");
        });
        assertThatThrownBy(() -> TestPlans.queryRows(PLAN, database)).hasMessageContaining("injected");
        assertHelpersStop();
    }

    private void assertHelpersStop() {
        assertThat(helpers).isNotEmpty();
        helpers.forEach(helper -> Uninterruptibles.joinUninterruptibly(helper, TIMEOUT));
        assertThat(helpers).noneMatch(Thread::isAlive);
        assertThat(pool.getUsedBytes()).isZero();
    }

    /**
     * Returns a database that serves the driving scan in small batches, and calls {@code onHelperRead} for each read of a
     * helper. The statement's thread waits after {@link #SERIAL_LOOKUP_COUNT} look-ups until there has been such a read.
     */
    private FakeDatabase createDatabase(Runnable onHelperRead) {
        Thread statementThread = Thread.currentThread();
        CountDownLatch helperRead = new CountDownLatch(1);
        AtomicInteger lookupCount = new AtomicInteger();
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1) {
            @Override
            public synchronized UpdateCursor read(ReadSpec spec, long timestamp) {
                if (spec.tableId() == UNINDEXED) {
                    List<Update> rows = new ArrayList<>();
                    super.read(spec, timestamp).drain(rows::add);
                    return Cursors.concatenate(Lists.transform(Lists.partition(rows, 200), UpdateCursor::of));
                }
                if (Thread.currentThread() != statementThread) {
                    helpers.add(Thread.currentThread());
                    helperRead.countDown();
                    onHelperRead.run();
                } else if (lookupCount.incrementAndGet() > SERIAL_LOOKUP_COUNT) {
                    UpdateCursor rows = super.read(spec, timestamp);
                    return Cursors.defer(rows, () -> {
                        assertThat(Uninterruptibles.awaitUninterruptibly(helperRead, TIMEOUT))
                                .isTrue();
                        return rows;
                    });
                }
                return super.read(spec, timestamp);
            }
        };
        database.setLimits(new DataflowLimits(
                pool.openContext(Cancellation::new, 0), FakeDatabase.EXECUTORS, 1L << 30, 4000, 4000, 1, 1, 1 << 20));
        for (long id = 0; id < ROW_COUNT; id++) {
            database.upsertRow(UNINDEXED, Row.of(id, id, 0L, 0L));
            database.upsertRow(INDEXED, Row.of(id, 2 * id, 0L, 0L));
        }
        return database;
    }
}
