package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.explain.PlanPrinter;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.physical.PhysicalPlanner;
import dev.tidemark.sql.plan.Plan;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows and times of the operators of one {@link DataflowPlan}, over all its executions. Any thread may use it. */
public final class PlanProfile implements PlanPrinter.Measurements {
    private static final double NANOS_PER_MILLI = 1e6;

    private final boolean showsTimes;

    /** Both by identity, because a plan can have equal parts. */
    private final Map<Plan, PhysicalPlanner.Result> physicalPlans =
            Collections.synchronizedMap(new IdentityHashMap<>());

    private final Map<Object, Counters> countersByOperator = Collections.synchronizedMap(new IdentityHashMap<>());

    private static final class Counters {
        private final LongAdder loadCount = new LongAdder();
        private final LongAdder rowCount = new LongAdder();
        private final LongAdder changeCount = new LongAdder();
        private final LongAdder nanos = new LongAdder();

        <T extends @Nullable Object> T measureCall(Supplier<T> call) {
            long startNanos = System.nanoTime();
            try {
                return call.get();
            } finally {
                nanos.add(System.nanoTime() - startNanos);
            }
        }

        UpdateCursor measureCursor(Supplier<UpdateCursor> opener, LongAdder updateCount) {
            UpdateCursor cursor = measureCall(opener);
            return Cursors.create(
                    () -> {
                        List<Update> batch = this.<@Nullable List<Update>>measureCall(cursor::next);
                        updateCount.add(batch == null ? 0 : countRows(batch));
                        return batch;
                    },
                    cursor::close);
        }
    }

    public PlanProfile(boolean showsTimes) {
        this.showsTimes = showsTimes;
    }

    void addPlan(Plan plan, PhysicalPlanner.Result physical) {
        physicalPlans.put(plan, physical);
    }

    /** Returns {@code node} with its work counted for {@code operator}, a part of a physical plan. */
    Node measureNode(Object operator, Node node) {
        return new MeasuredNode(node, countersByOperator.computeIfAbsent(operator, _ -> new Counters()));
    }

    @Override
    public PhysicalPlanner.Result getPhysicalPlan(Plan plan) {
        return Objects.requireNonNull(physicalPlans.get(plan));
    }

    /** Returns how many rows the dataflows of {@code plan} have loaded. */
    public long getRowCount(Plan plan) {
        return countersByOperator.get(getPhysicalPlan(plan).root()) instanceof Counters counters
                ? counters.rowCount.sum()
                : 0;
    }

    @Override
    public @Nullable String formatWork(Object operator) {
        if (!(countersByOperator.get(operator) instanceof Counters counters)) {
            return null;
        }
        if (counters.loadCount.sum() == 0 && counters.changeCount.sum() == 0) {
            return "(never executed)";
        }
        return "(actual "
                + (showsTimes ? String.format(Locale.ROOT, "time=%.3f ", counters.nanos.sum() / NANOS_PER_MILLI) : "")
                + "rows=" + counters.rowCount.sum() + " loads=" + counters.loadCount.sum()
                + (counters.changeCount.sum() == 0 ? "" : " changes=" + counters.changeCount.sum())
                + ")";
    }

    private static long countRows(List<Update> updates) {
        return updates.stream().mapToLong(update -> Math.abs(update.diff())).sum();
    }

    private record MeasuredNode(Node node, Counters counters) implements Node {
        @Override
        public Operator start(Execution execution) {
            return new MeasuredOperator(counters.measureCall(() -> node.start(execution)), counters);
        }

        @Override
        public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
            node.collectInitialReads(context, reads);
        }
    }

    private record MeasuredOperator(Operator operator, Counters counters) implements Operator {
        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            counters.loadCount.increment();
            return counters.measureCursor(() -> operator.loadRows(keys, timestamp), counters.rowCount);
        }

        @Override
        public UpdateCursor loadRows(
                @Nullable List<Row> keys, long timestamp, Supplier<@Nullable ConcurrentSink> sinks) {
            counters.loadCount.increment();
            return counters.measureCursor(
                    () -> operator.loadRows(
                            keys,
                            timestamp,
                            () -> sinks.get() instanceof ConcurrentSink sink ? measureSink(sink) : null),
                    counters.rowCount);
        }

        private ConcurrentSink measureSink(ConcurrentSink sink) {
            return updates -> {
                List<Update> remaining = sink.addAll(updates);
                counters.rowCount.add(countRows(updates) - countRows(remaining));
                return remaining;
            };
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            return counters.measureCursor(() -> operator.advance(afterTimestamp, timestamp), counters.changeCount);
        }

        @Override
        public KeyTracker resumeByKeys(LookupTrackers joins) {
            return operator.resumeByKeys(joins);
        }

        @Override
        public void resume() {
            operator.resume();
        }
    }
}
