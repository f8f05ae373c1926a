package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sequence of equivalent operators, of which all but the last may give up. It then loads the next one, and corrects the output so
 * far by the difference. A query of committed rows runs only the last.
 *
 * @param alternatives the nodes of those operators
 * @param isWrite whether a dataflow that advances ends. One that does not would eventually reach the last operator.
 */
record FallbackNode(List<Node> alternatives, boolean isWrite) implements Node {
    /** Makes an operator give way to the next one. */
    static final class FallbackException extends RuntimeException {
        private static final long serialVersionUID = 1;

        FallbackException(String message) {
            super(message, null, false, false);
        }
    }

    @Override
    public Operator start(Execution execution) {
        return execution.readsCommittedSnapshot() || (execution.isLive() && !isWrite)
                ? alternatives.getLast().start(execution)
                : new FallbackOperator(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        alternatives.getLast().collectInitialReads(context, reads);
    }

    private final class FallbackOperator implements Operator {
        private final Execution execution;
        private int alternativeIndex;
        private Attempt attempt;

        /** The keys of each load whose cursor has been read. Null stands for all rows. */
        private final List<@Nullable List<Row>> loadedKeys = new ArrayList<>(1);

        private final Set<OutputCursor> openCursors = new LinkedHashSet<>(2);

        FallbackOperator(Execution execution) {
            this.execution = execution;
            attempt = new Attempt(alternatives.getFirst(), execution);
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            List<Row> copiedKeys = keys == null ? null : List.copyOf(keys);
            return new OutputCursor(operator -> operator.loadRows(copiedKeys, timestamp), timestamp, () -> {
                loadedKeys.add(copiedKeys);
                if (copiedKeys != null) {
                    execution.reserveBytes(copiedKeys.stream()
                            .mapToLong(Row::estimateHeapBytes)
                            .sum());
                }
            });
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            return new OutputCursor(operator -> operator.advance(afterTimestamp, timestamp), timestamp, () -> {});
        }

        /** Replaces the failed operator, and returns the output at {@code timestamp} minus the output so far. */
        private UpdateCursor fallBack(long timestamp) {
            openCursors.forEach(OutputCursor::discardUpdates);
            Attempt failed = attempt;
            failed.operatorMemory.close();
            do {
                attempt = new Attempt(alternatives.get(++alternativeIndex), execution);
            } while (!attempt.tryLoad(loadedKeys, timestamp));
            for (MergeReader rows = attempt.output.findRows(Bytes.EMPTY); rows.moveToNext(); ) {
                failed.output.add(Bytes.EMPTY, rows.getRow(), -rows.getDiff());
            }
            return Cursors.withCloseAction(
                    Cursors.fromIterator(Iterators.transform(
                            failed.output.findRows(Bytes.EMPTY).iterateUpdates(),
                            update -> new Update(update.row(), -update.diff()))),
                    failed.outputMemory::close);
        }

        /** The result of one call. If an earlier cursor replaces the operator, it repeats the call. */
        private final class OutputCursor implements UpdateCursor {
            private final Function<Operator, UpdateCursor> call;
            private final long timestamp;
            private @Nullable Runnable firstReadAction;
            private @Nullable UpdateCursor updates;
            private boolean isCorrection;

            OutputCursor(Function<Operator, UpdateCursor> call, long timestamp, Runnable firstReadAction) {
                this.call = call;
                this.timestamp = timestamp;
                this.firstReadAction = firstReadAction;
                updates = call.apply(attempt.operator);
                openCursors.add(this);
            }

            @Override
            public @Nullable List<Update> next() {
                if (firstReadAction != null) {
                    firstReadAction.run();
                    firstReadAction = null;
                }
                UpdateCursor current = updates == null ? call.apply(attempt.operator) : updates;
                updates = current;
                try {
                    List<Update> batch = current.next();
                    if (batch == null) {
                        close();
                    } else if (!isCorrection) {
                        batch.forEach(attempt::recordOutput);
                    }
                    return batch;
                } catch (FallbackException _) {
                    updates = fallBack(timestamp);
                    isCorrection = true;
                    return List.of();
                }
            }

            void discardUpdates() {
                if (updates != null) {
                    updates.close();
                    updates = null;
                }
            }

            @Override
            public void close() {
                discardUpdates();
                updates = Cursors.EMPTY;
                openCursors.remove(this);
            }
        }
    }

    /** One operator, and the sum of its output. */
    private static final class Attempt {
        final Execution operatorMemory;
        final Execution outputMemory;
        final Operator operator;
        final SpillStore output;

        Attempt(Node node, Execution execution) {
            operatorMemory = execution.createChild(execution.isLive());
            outputMemory = execution.createChild(false);
            operator = node.start(operatorMemory);
            output = outputMemory.createStore();
        }

        void recordOutput(Update update) {
            output.add(Bytes.EMPTY, update.row(), update.diff());
        }

        /** Returns false, and frees its resources, if the operator fails. */
        boolean tryLoad(List<@Nullable List<Row>> loadedKeys, long timestamp) {
            try {
                loadedKeys.forEach(keys -> operator.loadRows(keys, timestamp).drain(this::recordOutput));
                return true;
            } catch (FallbackException _) {
                operatorMemory.close();
                outputMemory.close();
                return false;
            }
        }
    }
}
