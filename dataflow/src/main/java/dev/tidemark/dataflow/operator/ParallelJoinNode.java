package dev.tidemark.dataflow.operator;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a large indexed join on several threads.
 *
 * <p>The statement's thread starts alone. Once the scan that drives the joins proves large, helper threads each run a copy
 * of {@code input} on the batches that they take from that scan, and accumulate their output or add it to the groups of the aggregate. The result is the same,
 * because {@code input} is linear in the scan.
 *
 * <p>A dataflow that advances, such as that of a write, first tries an ordinary load, which lets the sequencer fold a small one. If that
 * scans or yields many rows, it starts again as a query does, and from then on advances by index look-ups, because no thread keeps its state. The
 * threads report the keys that their joins read, so that it catches up only on those.
 *
 * @param input its first read must be the driving scan
 * @param accumulation present if {@code input} yields additive rows with a count of 1. It sums those that have equal keys.
 * @param isResumable whether {@code input} can advance without state
 */
record ParallelJoinNode(Node input, @Nullable Accumulation accumulation, boolean isResumable) implements Node {
    private static final int MAX_HELPER_COUNT = 8;

    private static final long POLL_INTERVAL_MILLIS = 50;

    /** {@code input} yields the keys of {@code layout}, the count 1 and its sums. */
    static ParallelJoinNode create(Node input, AggregateLayout layout, boolean isResumable) {
        int keyWidth = layout.keys().size();
        List<Expression> columns = LinearPlan.createColumns(Stream.of(
                        layout.keys().stream().map(Expression::type),
                        Stream.of(SqlType.INT8),
                        layout.sums().stream().map(Expression::type))
                .flatMap(types -> types)
                .toList());
        return new ParallelJoinNode(
                input,
                new Accumulation(
                        null,
                        columns.subList(0, keyWidth),
                        columns.subList(keyWidth + 1, columns.size()),
                        layout.countExtremeOnlyKeys()),
                isResumable);
    }

    @Override
    public Operator start(Execution execution) {
        if (execution.isLive() && isResumable) {
            return new LiveOperator(execution);
        }
        // The rows of a query keep their order.
        if (accumulation == null
                || !execution.readsCommittedSnapshot()
                || !execution.getSource().isThreadSafe()) {
            return input.start(execution);
        }
        return new Operator() {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                return loadRows(keys, timestamp, () -> null);
            }

            @Override
            public UpdateCursor loadRows(
                    @Nullable List<Row> keys, long timestamp, Supplier<@Nullable ConcurrentSink> sinks) {
                return new ParallelLoad(execution, accumulation, timestamp, sinks);
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                throw new IllegalStateException("a query does not advance");
            }
        };
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }

    private final class LiveOperator implements Operator {
        private final Execution execution;
        private Operator operator;
        private final Execution firstAttempt;
        private final TruncatingSource attemptSource;

        LiveOperator(Execution execution) {
            this.execution = execution;
            attemptSource = new TruncatingSource(execution.getSource());
            firstAttempt = execution.createChild(true, attemptSource);
            operator = input.start(firstAttempt);
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return loadRows(keys, timestamp, () -> null);
        }

        @Override
        public void resume() {
            operator.resume();
        }

        @Override
        public UpdateCursor loadRows(
                @Nullable List<Row> keys, long timestamp, Supplier<@Nullable ConcurrentSink> sinks) {
            DataSource sharedSource = execution.getSource().openViewSource(timestamp);
            if (sharedSource == null || !sharedSource.isThreadSafe()) {
                return operator.loadRows(keys, timestamp);
            }
            attemptSource.limitNextRead(execution.getLimits().maxJoinKeyCount());
            UpdateCursor rows = operator.loadRows(keys, timestamp);
            return Cursors.defer(rows, () -> {
                List<Update> fewRows = execution.tryCollect(rows, getSerialRowCount(execution));
                return attemptSource.finishAttempt() || fewRows == null
                        ? restartInParallel(sharedSource, timestamp, sinks)
                        : UpdateCursor.of(fewRows);
            });
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            return operator.advance(afterTimestamp, timestamp);
        }

        private UpdateCursor restartInParallel(
                DataSource sharedSource, long timestamp, Supplier<@Nullable ConcurrentSink> sinks) {
            firstAttempt.close();
            operator = input.start(execution);
            LookupTrackers joins = new LookupTrackers();
            operator.resumeByKeys(joins).trackKeys(null);
            Execution load = execution.createTrackedChild(sharedSource, joins);
            // Any value may become an extreme when others are retracted.
            Accumulation retractable =
                    accumulation == null ? null : new Accumulation(null, accumulation.keys(), accumulation.sums());
            return Cursors.withCloseAction(new ParallelLoad(load, retractable, timestamp, sinks), load::close);
        }
    }

    /** Returns the number of rows up to which helpers are not worth starting. */
    private static int getSerialRowCount(Execution execution) {
        return execution.getLimits().maxJoinKeyCount() / 4;
    }

    /** What a helper sends to the statement's thread. Its last message is {@link Finished} or {@link Failed}. */
    private sealed interface Message {}

    private record Batch(List<Update> updates) implements Message {}

    private record Finished() implements Message {}

    private record Failed(Throwable cause) implements Message {}

    private final class ParallelLoad implements UpdateCursor {
        private final Execution execution;
        private final @Nullable Accumulation partialSums;
        private final Supplier<Optional<Operator.ConcurrentSink>> sink;
        private final long timestamp;
        private final SharedScanSource.SharedScan scan = new SharedScanSource.SharedScan();
        private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>(MAX_HELPER_COUNT);
        private final UpdateCursor ownRows;
        private boolean ownRowsEnded;
        private int runningHelperCount;
        private volatile boolean closed;

        ParallelLoad(
                Execution execution,
                @Nullable Accumulation partialSums,
                long timestamp,
                Supplier<Operator.@Nullable ConcurrentSink> sinks) {
            sink = Suppliers.memoize(() -> Optional.ofNullable(sinks.get()));
            this.partialSums = partialSums;
            this.execution = execution;
            this.timestamp = timestamp;
            ownRows = execution.createChild(false, createSource()).evaluateOnce(input, null, timestamp);
        }

        private SharedScanSource createSource() {
            return new SharedScanSource(execution.getSource(), scan);
        }

        @Override
        public @Nullable List<Update> next() {
            if (ownRowsEnded && runningHelperCount == 0) {
                return null;
            }
            execution.getEnvironment().getCancellation().throwIfCancelled();
            return switch (ownRowsEnded ? awaitMessage() : messages.poll()) {
                case null -> ownRowsEnded ? List.of() : readOwnBatch();
                case Batch(List<Update> updates) -> updates;
                case Finished _ -> {
                    runningHelperCount--;
                    yield List.of();
                }
                case Failed(Throwable cause) -> {
                    Throwables.throwIfUnchecked(cause);
                    throw new IllegalStateException("a helper thread of a join failed", cause);
                }
            };
        }

        private @Nullable Message awaitMessage() {
            try {
                return messages.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the statement was interrupted");
            }
        }

        private List<Update> readOwnBatch() {
            while (runningHelperCount < MAX_HELPER_COUNT
                    && scan.continuesAfter(getSerialRowCount(execution))
                    && tryStartHelper()) {
                runningHelperCount++;
            }
            List<Update> batch = ownRows.next();
            ownRowsEnded = batch == null;
            return batch == null ? List.of() : batch;
        }

        private boolean tryStartHelper() {
            Operator.ConcurrentSink target = sink.get().orElse(updates -> updates);
            try {
                execution
                        .getLimits()
                        .executors()
                        .joinHelpers()
                        .execute(() -> execution.getLimits().memory().run(() -> runHelper(target)));
                return true;
            } catch (RejectedExecutionException _) {
                return false;
            }
        }

        private void runHelper(Operator.ConcurrentSink target) {
            Message lastMessage = new Finished();
            try (Execution helper = execution.createSibling(createSource(), MAX_HELPER_COUNT);
                    UpdateCursor rows = input.start(helper).loadRows(null, timestamp)) {
                if (partialSums == null || accumulateRows(rows, partialSums, target)) {
                    for (List<Update> batch; !closed && (batch = rows.next()) != null; ) {
                        passRows(batch, target);
                    }
                }
            } catch (RuntimeException | Error e) {
                lastMessage = new Failed(e);
            }
            sendMessage(lastMessage);
        }

        /** Returns true if it stopped early, because there are so many groups that hardly any rows merge. */
        private boolean accumulateRows(UpdateCursor rows, Accumulation sums, Operator.ConcurrentSink target) {
            Accumulator accumulator = new Accumulator(sums);
            int width = sums.keys().size() + 1 + sums.sums().size();
            long rowCount = 0;
            for (List<Update> batch; !closed && (batch = rows.next()) != null; ) {
                List<Update> errors = new ArrayList<>(0);
                for (Update update : batch) {
                    if (ErrorRows.isError(update.row(), width)) {
                        errors.add(update);
                    } else {
                        accumulator.add(update.row(), update.diff());
                    }
                }
                passRows(errors, target);
                rowCount += batch.size();
                if (accumulator.isFull()) {
                    boolean mergesFewRows = rowCount < 2L * accumulator.getGroupCount();
                    passRows(accumulator.drain(), target);
                    if (mergesFewRows) {
                        return true;
                    }
                    rowCount = 0;
                }
            }
            passRows(accumulator.drain(), target);
            return false;
        }

        private void passRows(List<Update> updates, Operator.ConcurrentSink target) {
            List<Update> rest = target.addAll(updates);
            if (!rest.isEmpty()) {
                // A cursor may reuse its list for the next batch.
                sendMessage(new Batch(List.copyOf(rest)));
            }
        }

        /** Blocks while the queue is full, and drops the message once the load is closed. */
        private void sendMessage(Message message) {
            if (!closed) {
                Uninterruptibles.putUninterruptibly(messages, message);
            }
        }

        /**
         * Does not wait for the helpers, which stop at their next batch. Each has at most one message in transit, and the
         * emptied queue has room for all of those.
         */
        @Override
        public void close() {
            closed = true;
            scan.abandon();
            messages.clear();
            ownRows.close();
        }
    }
}
