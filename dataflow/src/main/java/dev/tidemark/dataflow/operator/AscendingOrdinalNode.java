package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.operator.SpilledSlots.Slot;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.SortKey;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends a unique number to each row of a sort, such that the numbers ascend in {@code order} at every timestamp.
 *
 * <p>A new row takes a free number between those of its neighbors. If there is none, it takes the number of its successor, which is
 * renumbered in the same way. When that affects many rows, all rows are renumbered once with a free number after each, so that later
 * changes cost work in proportion to the new rows, and not to the whole input.
 *
 * <p>A load that outgrows its memory moves its rows and free numbers to {@link SpilledSlots}, where they stay.
 */
record AscendingOrdinalNode(
        Node input, List<SortKey> order, @Nullable Integer sequenceId, OrdinalSelection selection) implements Node {
    private static final int ENTRY_BYTES = 200;

    /** The most rows that one change of the input renumbers before gaps are created, besides {@link #SHIFTS_PER_NEW_ROW}. */
    private static final int MAX_SHIFTED_ROW_COUNT = 1024;

    /** With few distinct keys, such as the branches of a UNION ALL, a new row shifts one row per greater key and needs no gaps. */
    private static final int SHIFTS_PER_NEW_ROW = 4;

    private static final Comparator<NumberedRow> BY_KEY_AND_NUMBER =
            Comparator.comparing(NumberedRow::sortKey).thenComparingLong(NumberedRow::number);

    @Override
    public Operator start(Execution execution) {
        return execution.isLive()
                ? new AscendingOrdinalOperator(execution)
                : new OrdinalNode(input, sequenceId, selection).start(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }

    private record NumberedRow(Bytes sortKey, long number, Bytes encodedRow) {
        Update toUpdate(long diff) {
            return new Update(decodeRow().concat(Row.of(number)), diff);
        }

        Slot toSlot() {
            return new Slot(sortKey, number, decodeRow());
        }

        Row decodeRow() {
            return Row.wrapEncoded(encodedRow.getArray());
        }

        long estimateBytes() {
            return ENTRY_BYTES + sortKey.getLength() + encodedRow.getLength();
        }

        NumberedRow withNumber(long newNumber) {
            return new NumberedRow(sortKey, newNumber, encodedRow);
        }
    }

    private final class AscendingOrdinalOperator implements Operator {
        private final Execution execution;
        private final Operator source;
        private final PendingRowCounter pendingRows = new PendingRowCounter(selection);
        private final ByteWriter keyWriter = new ByteWriter(32);

        /** In this order, the numbers ascend too. */
        private final NavigableSet<NumberedRow> numberedRows = new TreeSet<>(BY_KEY_AND_NUMBER);

        /** The same rows by their encoding. */
        private final NavigableSet<NumberedRow> rowsByEncoding =
                new TreeSet<>(Comparator.comparing(NumberedRow::encodedRow).thenComparingLong(NumberedRow::number));

        private final Queue<NumberedRow> unnumberedRows = new PriorityQueue<>(BY_KEY_AND_NUMBER);
        private final LongSortedSet freeNumbers = new LongRBTreeSet();

        /** The account of the rows in memory. */
        private final Execution memory;

        /** While it is present it has all rows, and {@link #numberedRows} is empty. */
        private @Nullable SpilledSlots spilled;

        /** The greatest sort key and number that {@link #spilled} has had, and the greatest number of a lesser key. */
        private Bytes lastKey = Bytes.EMPTY;

        private long maxNumber;
        private long lastLowerBound;
        private long counter;
        private long shiftedRowCount;

        AscendingOrdinalOperator(Execution execution) {
            this.execution = execution;
            this.source = input.start(execution);
            this.memory = execution.createChild(false);
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return execution.mapUpdates(
                    pendingRows.countBatches(
                            OrdinalNode.splitMultiplicities(source.loadRows(keys, timestamp), selection.inputWidth())),
                    (update, output) -> {
                        if (selection.tryForward(update, output)) {
                            return;
                        }
                        for (long remaining = update.diff(); remaining > 0; remaining--) {
                            NumberedRow row = createRow(update.row());
                            long number = sequenceId == null
                                    ? ++counter
                                    : execution
                                            .getEnvironment()
                                            .allocateSequenceValue(
                                                    sequenceId,
                                                    update.row(),
                                                    getLowerBound(row),
                                                    pendingRows.takeRow());
                            output.add(addRow(row.withNumber(number)));
                            if (spilled == null && freeNumbers.isEmpty() && memory.shouldSpill()) {
                                spillRows();
                            }
                        }
                    });
        }

        private void spillRows() {
            NumberedRow last = numberedRows.getLast();
            lastKey = last.sortKey();
            maxNumber = last.number();
            lastLowerBound = getLowerBound(last);
            SpilledSlots target = new SpilledSlots(execution, this::encodeSortKey);
            spilled = target;
            memory.close();
            rowsByEncoding.clear();
            numberedRows.forEach(row -> target.addSlot(row.toSlot()));
            numberedRows.clear();
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            UpdateCursor changes = source.advance(afterTimestamp, timestamp);
            shiftedRowCount = 0;
            return Cursors.defer(
                    changes,
                    () -> Cursors.concatenate(List.of(
                            execution.mapUpdates(
                                    OrdinalNode.splitMultiplicities(
                                            UpdateCursor.of(execution.consolidateUpdates(changes)),
                                            selection.inputWidth()),
                                    this::applyChange),
                            Cursors.flatten(this::numberNextRow, () -> {}))));
        }

        private void applyChange(Update update, List<Update> output) {
            if (selection.tryForward(update, output)) {
                return;
            }
            for (long remaining = update.diff(); remaining > 0; remaining--) {
                unnumberedRows.add(createRow(update.row()));
                shiftedRowCount -= SHIFTS_PER_NEW_ROW;
            }
            if (spilled != null && update.diff() < 0) {
                for (long number : spilled.removeRows(update.row(), -update.diff())) {
                    output.add(new Update(update.row().concat(Row.of(number)), -1));
                }
                return;
            }
            for (long remaining = update.diff(); remaining < 0; remaining++) {
                Bytes encodedRow = Bytes.wrap(update.row().getEncoded());
                NumberedRow row = rowsByEncoding.floor(new NumberedRow(Bytes.EMPTY, Long.MAX_VALUE, encodedRow));
                Verify.verify(row != null && row.encodedRow().equals(encodedRow), "retraction of an absent row");
                output.add(removeRow(Objects.requireNonNull(row)));
                memory.reserveBytes(-row.estimateBytes());
            }
        }

        /** Numbers the first of {@link #unnumberedRows} and returns the resulting updates, or null if there is none. */
        private @Nullable UpdateCursor numberNextRow() {
            if (unnumberedRows.isEmpty()) {
                return null;
            }
            if (spilled instanceof SpilledSlots slots) {
                return needsGaps(slots.getFreeCount(), slots.getRowCount())
                        ? renumberSpilledRows(slots)
                        : UpdateCursor.of(numberSpilledRows(slots));
            }
            if (needsGaps(freeNumbers.size(), numberedRows.size())) {
                return renumberWithGaps();
            }
            NumberedRow row = unnumberedRows.remove();
            List<Update> output = new ArrayList<>(2);
            NumberedRow successor = numberedRows.higher(row.withNumber(Long.MAX_VALUE));
            long number = findFreeNumber(getLowerBound(row));
            if (successor != null && number > successor.number()) {
                number = successor.number();
                output.add(removeRow(successor));
                unnumberedRows.add(successor);
                shiftedRowCount++;
            }
            output.add(addRow(row.withNumber(number)));
            return UpdateCursor.of(output);
        }

        private boolean needsGaps(long freeCount, long rowCount) {
            return shiftedRowCount > MAX_SHIFTED_ROW_COUNT && freeCount < rowCount / 2;
        }

        /** Numbers at least the first of {@link #unnumberedRows}: with free slots of its key, or else with the slots that follow its key. */
        private List<Update> numberSpilledRows(SpilledSlots slots) {
            Bytes sortKey = unnumberedRows.element().sortKey();
            List<Update> output = fillSlots(slots, slots.iterateFreeSlots(sortKey));
            if (output.isEmpty() && sortKey.compareTo(lastKey) < 0) {
                output = fillSlots(slots, slots.iterateSlotsAfter(sortKey));
            }
            return output.isEmpty() ? List.of(addRow(unnumberedRows.remove().withNumber(drawNumber()))) : output;
        }

        /** Moves the first of {@link #unnumberedRows} into each of {@code candidates} while that keeps the order, and queues the rows that they displace. */
        private List<Update> fillSlots(SpilledSlots slots, Iterator<Slot> candidates) {
            List<Slot> takenSlots = new ArrayList<>();
            List<NumberedRow> movedRows = new ArrayList<>();
            long movedBytes = 0;
            long maxBytes =
                    Math.min(UpdateBatch.MAX_BYTES, execution.getLimits().sortRunBytes());
            while (movedBytes < maxBytes && !unnumberedRows.isEmpty() && candidates.hasNext()) {
                Slot slot = candidates.next();
                int comparison = unnumberedRows.element().sortKey().compareTo(slot.sortKey());
                if (comparison > 0 || (comparison == 0 && slot.row() != null)) {
                    break;
                }
                takenSlots.add(slot);
                movedRows.add(unnumberedRows.remove().withNumber(slot.number()));
                movedBytes += movedRows.getLast().estimateBytes();
                if (slot.row() instanceof Row row) {
                    NumberedRow displaced = createRow(row);
                    unnumberedRows.add(displaced);
                    movedBytes += displaced.estimateBytes();
                    shiftedRowCount++;
                }
            }
            List<Update> output = new ArrayList<>();
            for (Slot slot : takenSlots) {
                slots.removeSlot(slot);
                if (slot.row() != null) {
                    output.add(slot.toUpdate(-1));
                }
            }
            movedRows.forEach(row -> output.add(addRow(row)));
            return output;
        }

        /** As {@link #renumberWithGaps}, from {@code previous} into new slots. */
        private UpdateCursor renumberSpilledRows(SpilledSlots previous) {
            SpilledSlots slots = new SpilledSlots(execution, this::encodeSortKey);
            spilled = slots;
            Iterator<Slot> reusedSlots = previous.iterateAllSlots();
            Iterable<Slot> occupiedSlots =
                    () -> Iterators.filter(previous.iterateAllSlots(), slot -> slot.row() != null);
            Iterator<NumberedRow> rows = Iterators.mergeSorted(
                    List.of(
                            Iterators.transform(
                                    occupiedSlots.iterator(), slot -> createRow(Objects.requireNonNull(slot.row()))),
                            Iterables.consumingIterable(unnumberedRows).iterator()),
                    BY_KEY_AND_NUMBER);
            LongSupplier numbers =
                    () -> reusedSlots.hasNext() ? reusedSlots.next().number() : drawNumber();
            Iterator<Update> retractions = Iterators.transform(occupiedSlots.iterator(), slot -> slot.toUpdate(-1));
            Iterator<Update> insertions = Iterators.transform(rows, row -> {
                slots.addSlot(new Slot(row.sortKey(), numbers.getAsLong(), null));
                return addRow(row.withNumber(numbers.getAsLong()));
            });
            return Cursors.withCloseAction(
                    Cursors.fromIterator(Iterators.concat(retractions, insertions)), previous::close);
        }

        /** Retracts all rows, and adds them and {@link #unnumberedRows} with every second of twice as many numbers. */
        private UpdateCursor renumberWithGaps() {
            Iterator<Update> updates = new AbstractIterator<>() {
                private boolean isRetracting = true;
                private long lastNumber = Long.MIN_VALUE;

                @Override
                protected @Nullable Update computeNext() {
                    isRetracting &= !numberedRows.isEmpty();
                    if (isRetracting) {
                        unnumberedRows.add(numberedRows.getFirst());
                        return removeRow(numberedRows.getFirst());
                    }
                    if (unnumberedRows.isEmpty()) {
                        return endOfData();
                    }
                    lastNumber = findFreeNumber(findFreeNumber(lastNumber));
                    return addRow(unnumberedRows.remove().withNumber(lastNumber));
                }
            };
            return Cursors.fromIterator(updates);
        }

        /** Returns the least free number above {@code lowerBound}, which is newly drawn if there is none. */
        private long findFreeNumber(long lowerBound) {
            LongIterator candidates = freeNumbers.iterator(lowerBound);
            if (candidates.hasNext()) {
                return candidates.nextLong();
            }
            long number = drawNumber();
            freeNumbers.add(number);
            return number;
        }

        private long drawNumber() {
            return sequenceId == null ? ++counter : execution.getEnvironment().allocateSequenceValue(sequenceId);
        }

        /** Returns the greatest number of the rows that sort strictly before {@code row}. */
        private long getLowerBound(NumberedRow row) {
            if (spilled != null) {
                return row.sortKey().equals(lastKey) ? lastLowerBound : maxNumber;
            }
            NumberedRow predecessor = numberedRows.lower(row.withNumber(Long.MIN_VALUE));
            return predecessor == null ? Long.MIN_VALUE : predecessor.number();
        }

        private Bytes encodeSortKey(Row row) {
            keyWriter.reset();
            order.forEach(sortKey -> ExternalSort.writeSortKey(keyWriter, row, sortKey));
            return Bytes.wrap(keyWriter.toByteArray());
        }

        private NumberedRow createRow(Row row) {
            NumberedRow result = new NumberedRow(encodeSortKey(row), 0, Bytes.wrap(row.getEncoded()));
            memory.reserveBytes(result.estimateBytes());
            return result;
        }

        private Update addRow(NumberedRow row) {
            if (spilled == null) {
                indexRow(row);
            } else {
                spilled.addSlot(row.toSlot());
                memory.reserveBytes(-row.estimateBytes());
                if (row.sortKey().compareTo(lastKey) > 0) {
                    lastKey = row.sortKey();
                    lastLowerBound = maxNumber;
                }
                maxNumber = Math.max(maxNumber, row.number());
            }
            freeNumbers.remove(row.number());
            return row.toUpdate(1);
        }

        private void indexRow(NumberedRow row) {
            numberedRows.add(row);
            rowsByEncoding.add(row);
        }

        private Update removeRow(NumberedRow row) {
            numberedRows.remove(row);
            rowsByEncoding.remove(row);
            freeNumbers.add(row.number());
            return row.toUpdate(-1);
        }
    }
}
