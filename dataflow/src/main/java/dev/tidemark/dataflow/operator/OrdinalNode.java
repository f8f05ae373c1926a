package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Appends a unique number to each occurrence of a row, and retracts the same number with it. */
record OrdinalNode(Node input, @Nullable Integer sequenceId, OrdinalSelection selection) implements Node {
    private static final int ENTRY_BYTES = 80;

    @Override
    public Operator start(Execution execution) {
        return new OrdinalOperator(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }

    /** Splits the updates of {@code input} so that each stands for at most a batch of rows, which a mapper can expand in memory. */
    static UpdateCursor splitMultiplicities(UpdateCursor input, int inputWidth) {
        return Cursors.flatten(
                () -> {
                    List<Update> batch = input.next();
                    return batch == null
                            ? null
                            : batch.stream().allMatch(update -> Math.abs(update.diff()) <= Cursors.BATCH_SIZE)
                                    ? UpdateCursor.of(batch)
                                    : Cursors.fromIterator(Iterators.concat(Iterators.transform(
                                            batch.iterator(), update -> splitUpdate(update, inputWidth))));
                },
                input::close);
    }

    private static Iterator<Update> splitUpdate(Update update, int inputWidth) {
        if (ErrorRows.isError(update.row(), inputWidth)) {
            return Iterators.singletonIterator(update);
        }
        return LongStream.iterate(
                        Math.abs(update.diff()),
                        remaining -> remaining > 0,
                        remaining -> remaining - Cursors.BATCH_SIZE)
                .mapToObj(remaining ->
                        new Update(update.row(), Long.signum(update.diff()) * Math.min(remaining, Cursors.BATCH_SIZE)))
                .iterator();
    }

    /** The numbers of the occurrences of one row, newest first. */
    private record Occurrence(long ordinal, @Nullable Occurrence previous) {}

    private final class OrdinalOperator implements Operator {
        private final Execution execution;
        private final Operator source;
        private final PendingRowCounter pendingRows = new PendingRowCounter(selection);
        private Map<Bytes, Occurrence> occurrences = new Object2ObjectOpenHashMap<>(0);

        /** The account of {@link #occurrences}, which {@link #spilled} replaces once they outgrow their memory. */
        private final Execution memory;

        private @Nullable SpilledOrdinals spilled;
        private long counter;

        OrdinalOperator(Execution execution) {
            this.execution = execution;
            this.source = input.start(execution);
            this.memory = execution.createChild(false);
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return execution.mapUpdates(
                    pendingRows.countBatches(
                            splitMultiplicities(source.loadRows(keys, timestamp), selection.inputWidth())),
                    this::numberRows);
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            UpdateCursor changes = source.advance(afterTimestamp, timestamp);
            return Cursors.defer(
                    changes,
                    () -> execution.mapUpdates(
                            pendingRows.countBatches(splitMultiplicities(
                                    UpdateCursor.of(execution.consolidateUpdates(changes)), selection.inputWidth())),
                            this::numberRows));
        }

        private void numberRows(Update update, List<Update> output) {
            Row row = update.row();
            if (selection.tryForward(update, output)) {
                return;
            }
            if (spilled != null && update.diff() < 0) {
                for (long ordinal : spilled.removeOrdinals(row, -update.diff())) {
                    output.add(new Update(row.concat(Row.of(ordinal)), -1));
                }
                return;
            }
            int sign = Long.signum(update.diff());
            for (long remaining = Math.abs(update.diff()); remaining > 0; remaining--) {
                output.add(new Update(row.concat(Row.of(sign > 0 ? addOccurrence(row) : removeOccurrence(row))), sign));
            }
        }

        private long addOccurrence(Row row) {
            long ordinal = sequenceId == null
                    ? ++counter
                    : execution
                            .getEnvironment()
                            .allocateSequenceValue(sequenceId, row, Long.MIN_VALUE, pendingRows.takeRow());
            if (spilled != null) {
                spilled.addOrdinal(row, ordinal);
            } else if (execution.isLive()) {
                memory.reserveBytes(ENTRY_BYTES + row.getEncoded().length);
                occurrences.compute(Bytes.wrap(row.getEncoded()), (_, previous) -> new Occurrence(ordinal, previous));
                if (memory.shouldSpill()) {
                    spillOccurrences();
                }
            }
            return ordinal;
        }

        private void spillOccurrences() {
            SpilledOrdinals target = new SpilledOrdinals(execution);
            spilled = target;
            memory.close();
            occurrences.forEach((encodedRow, newest) -> {
                Row row = Row.wrapEncoded(encodedRow.getArray());
                for (Occurrence occurrence = newest; occurrence != null; occurrence = occurrence.previous()) {
                    target.addOrdinal(row, occurrence.ordinal());
                }
            });
            occurrences = Map.of();
        }

        private long removeOccurrence(Row row) {
            Bytes key = Bytes.wrap(row.getEncoded());
            Occurrence newest = Verify.verifyNotNull(occurrences.remove(key), "retraction of an absent row");
            if (newest.previous() != null) {
                occurrences.put(key, newest.previous());
            }
            memory.reserveBytes(-ENTRY_BYTES - key.getLength());
            return newest.ordinal();
        }
    }
}
